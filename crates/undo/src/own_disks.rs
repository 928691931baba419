//! The lists of what a job has changed on its computers' own disks, and which names are lost to whom.
//!
//! ```text
//! JOB/disks/list-HOST         each name that is about to change on that computer, and each rank that arrives or ends there
//! JOB/disks/rank-7            a symbolic link to the rank's *group*: the computer on which it began
//! JOB/disks/group-GROUP/HOST  a rank of that group has arrived on that computer
//! JOB/disks/mounts-HOST       which directories near the job's that computer has to itself
//! JOB/disks/turn-DIGEST       a link, while a rank of a group makes a directory that the others may race for
//! JOB/disks/shared            on a file system of an unknown kind: another computer has seen the link `first`
//! ```
//!
//! The ranks of a group expect one disk. A name is *lost* to them if they last changed it on another computer, or another
//! group did on this one. Only its own computer appends to a list, since appends from two clients of NFS can overlap.
//!
//! A file system of an unknown kind may be either. Equal names, numbers and times prove nothing, since disks are cloned.
//! Only the job directory's is known to be shared, by these lists. A change to any other is *unproven*.
//!
//! This runs inside ranks too, so it makes its own system calls.

mod aliases;
mod authors;
mod marks;

pub use aliases::plain_name;
pub use authors::{Author, Standing};
pub use marks::Mark;

use crate::frames::{frame, frames};
use crate::identity::{OWN_DISK_NAMES, is_on_glusterfs, is_own_disk, is_shared, refresh};
use rustix::fs::{self, AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;

/// Stands for the computer, for a name beside the job directory. Whoever shares that directory shares the name.
const BESIDE_JOB: u32 = 0;
/// No disk has the whole file, because it has been changed in place on two, or by two groups.
const NOWHERE: u32 = u32::MAX;
/// A file is made within so many seconds of its entry.
const SLACK: i64 = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Nothing is left of whatever had that name.
    Made {
        is_new: bool,
    },
    Written,
    /// The group relies on it, even if it was there already.
    Directory {
        mode: u32,
        is_new: bool,
    },
    Removed,
    RenamedFrom(Vec<u8>),
    /// An earlier leg had left it here, and this one has not found it.
    Gone,
    /// It gets a second name, by which it may be changed.
    Linked,
    /// Somebody has changed or removed it, who may not have listed that.
    Noticed,
    /// It is whole on this computer again.
    PutBack,
    /// The lost file of that name is known by this one from now on.
    AliasOf(Vec<u8>),
    /// An attribute is set of something that is no regular file.
    Marked(Mark),
}

#[derive(Serialize, Deserialize)]
enum Event {
    /// `computer` is a digest of its name. `first_cut` is that of the archive from which the leg goes on.
    Arrived {
        rank: u32,
        incarnation: u32,
        computer: u32,
        first_cut: u64,
    },
    Ended {
        rank: u32,
    },
    Changed {
        path: Vec<u8>,
        change: Change,
        disk: u32,
        cut: u64,
        seconds: i64,
        author: Author,
    },
    /// A change on a file system of an unknown kind.
    Traced {
        path: Vec<u8>,
        is_removal: bool,
        has_job_mount: bool,
        cut: u64,
    },
}

#[derive(Serialize, Deserialize)]
struct Entry {
    group: u32,
    leg: u32,
    /// The length of all the group's lists, which orders its entries on different computers. Zero until it has moved.
    stamp: u64,
    event: Event,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    File,
    Directory { mode: u32 },
    Removed,
}

/// How a name was last changed.
#[derive(Clone, Copy)]
struct Name {
    kind: Kind,
    disk: u32,
    /// The computer that changed it.
    host: u32,
    /// The job has made it, and has had it on no other disk. So its removal leaves nothing to remember.
    is_new: bool,
    /// The leg and the stamp.
    order: (u32, u64),
    seconds: i64,
    author: Author,
}

type Names = BTreeMap<Vec<u8>, Name>;

/// Whether each mount in the job's first directory, and the rest of that directory, is one computer's own.
type Mounts = BTreeMap<Vec<u8>, bool>;

/// Where a rank of the group last arrived.
#[derive(Clone, Copy, Default)]
struct Stay {
    leg: u32,
    incarnation: u32,
    host: u32,
    has_ended: bool,
}

/// Why a name is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The group has left it so on another computer.
    Elsewhere(Kind),
    /// Another group has left it so on this one.
    Foreign(Kind),
}

/// Who looks at the lists.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Viewer {
    pub job: Vec<u8>,
    pub leg: u32,
    /// What stands for the computer's boot id.
    pub host: u32,
    pub group: u32,
}

/// What one group has read of the lists.
#[derive(Default)]
pub struct Lists {
    pub viewer: Viewer,
    /// Of the changes that are listed from now on.
    pub author: Author,
    /// For each computer: how much of its list has been read, and the group's latest stamp there.
    read: BTreeMap<u32, (u64, u64)>,
    computers: BTreeMap<u32, u32>,
    /// Of the group's computers, and of those on which the groups that it has met there began.
    mounts: BTreeMap<u32, Mounts>,
    first_cuts: BTreeMap<u32, u64>,
    stays: BTreeMap<u32, Stay>,
    own: Names,
    /// Other groups' names on this computer.
    foreign: Names,
    /// The group's, and those of others on this computer.
    marks: marks::Marks,
    /// The groups in the order in which they first came to this computer, each with the latest leg in which it did.
    arrivals: Vec<(u32, u32)>,
    /// Digests of the names that the group has ever changed here, and of the new files that each other group has made.
    changed_here: BTreeSet<u64>,
    made_here: BTreeSet<(u32, u64)>,
    /// The directories in which the group has put a file back.
    refilled: BTreeSet<Vec<u8>>,
    /// The directories on this computer that this group and another have each been told they made.
    joint: BTreeSet<Vec<u8>>,
    /// A name that has been removed, and was one of those or above one.
    pub removed_joint: Option<Vec<u8>>,
    /// The group's files on file systems of unknown kinds.
    pub traces: BTreeSet<Vec<u8>>,
    /// Each group's unproven names on this group's computers.
    unproven: BTreeMap<u32, BTreeSet<Vec<u8>>>,
}

/// Stands for a set of ranks and their incarnations. It is never zero.
pub fn digest(ranks: impl Iterator<Item = (u32, u32)>) -> u64 {
    let hash = |(rank, incarnation): (u32, u32)| {
        xxhash_rust::xxh3::xxh3_64(&(u64::from(rank) << 32 | u64::from(incarnation)).to_le_bytes())
    };
    ranks.map(hash).fold(0, u64::wrapping_add) | 1
}

fn digest_of(path: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(path)
}

/// The path itself, and then each directory above it but the root.
pub(crate) fn upwards(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::once(path).chain((1..path.len()).rev().filter(|&at| path[at] == b'/').map(|at| &path[..at]))
}

fn above(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    upwards(path).skip(1).chain([&b"/"[..]])
}

fn within<'a, T>(
    names: &'a BTreeMap<Vec<u8>, T>,
    directory: &[u8],
) -> impl Iterator<Item = (&'a Vec<u8>, &'a T)> + use<'a, T> {
    let directory = directory.strip_suffix(b"/").unwrap_or(directory);
    // That is the byte after the slash.
    names.range([directory, b"/"].concat()..[directory, b"0"].concat())
}

/// Says whether any of `names` was `top`, or below it.
fn remove_tree(names: &mut BTreeSet<Vec<u8>>, top: &[u8]) -> bool {
    let below = names.extract_if([top, b"/"].concat()..[top, b"0"].concat(), |_| true).count();
    names.remove(top) || below > 0
}

fn exists(path: &[u8]) -> bool {
    fs::lstat(path).is_ok()
}

/// Whether the umask applies to a new name at `path`. A default ACL of its directory would take its place.
pub fn heeds_umask(path: &[u8]) -> bool {
    above(path).next().is_none_or(|it| fs::getxattr(it, c"system.posix_acl_default", &mut [0; 0]).is_err())
}

fn unless(harmless: Errno, result: Result<()>) -> Result<()> {
    result.or_else(|errno| if errno == harmless { Ok(()) } else { Err(errno) })
}

/// The nearest directory above `path` that is there, and the kind of its file system.
fn system_above(path: &[u8]) -> Option<(&[u8], i64)> {
    let mut systems = above(path).map(|it| (it, fs::statfs(it)));
    let (directory, system) =
        systems.find(|(_, it)| !matches!(it, Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS)))?;
    Some((directory, system.ok()?.f_type))
}

/// Its mount, and its first directory.
fn place(path: &[u8]) -> Option<(u64, Vec<u8>)> {
    let opened = fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let mount = fs::statx(&opened, c"", flags, StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&opened));
    Some((mount, upwards(fs::readlink(link, Vec::new()).ok()?.as_bytes()).last()?.to_vec()))
}

/// It goes by the kernel's table, since a look at a mount could wait for its server. Only the daemon calls this.
fn mounts_near(job: &[u8]) -> Option<Mounts> {
    let ((job_mount, first), table) = (place(job)?, regrow_nfs::read("/proc/self/mountinfo").ok()?);
    let mount = |line: &str| {
        let (fields, kind) = (Vec::from_iter(line.split(' ')), line.split_once(" - ")?.1.split(' ').next()?);
        let point =
            if *fields.get(4)? == "/" { first.clone() } else { fields[4].replace(r"\040", " ").into() };
        let is_own = OWN_DISK_NAMES.contains(&kind) && fields[0].parse() != Ok(job_mount);
        (upwards(&point).last()? == first).then_some((fields[4] != "/", point, is_own))
    };
    let mut mounts = Vec::from_iter(String::from_utf8_lossy(&table).lines().filter_map(mount));
    mounts.sort_by_key(|&(is_below_root, ..)| is_below_root);
    Some(mounts.into_iter().map(|(_, point, is_own)| (point, is_own)).collect())
}

impl Viewer {
    fn path(&self, name: &str) -> Vec<u8> {
        [&self.job[..], b"/disks/", name.as_bytes()].concat()
    }

    fn list(&self, host: u32) -> Vec<u8> {
        self.path(&format!("list-{host:x}"))
    }

    fn mounts(&self, host: u32) -> Vec<u8> {
        self.path(&format!("mounts-{host:x}"))
    }

    fn arrivals(&self) -> Vec<u8> {
        self.path(&format!("group-{:x}", self.group))
    }

    /// The disk that has `path`, or would have it. `None` unless that is an own disk.
    ///
    /// A computer that serves the job directory sees it on an own disk. The others may share all that has the same mount and
    /// the same first directory. Their [`Mounts`] say what they do not.
    pub fn disk_of(&self, path: &[u8]) -> Option<u32> {
        let (directory, _) = system_above(path).filter(|&(_, system)| is_own_disk(system))?;
        let is_beside_job = place(directory).is_some_and(|it| Some(it) == place(&self.job));
        Some(if is_beside_job { BESIDE_JOB } else { self.host })
    }

    /// Whether changes to `path` are listed.
    pub fn may_be_own(&self, path: &[u8]) -> bool {
        system_above(path).is_some_and(|(directory, system)| {
            let is_proven = || {
                self.has_job_mount(path) && exists(&self.path("shared")) || is_on_glusterfs(system, directory)
            };
            is_own_disk(system) || !(is_shared(system) || path.starts_with(b"/sys/") || is_proven())
        })
    }

    fn has_job_mount(&self, path: &[u8]) -> bool {
        above(path).find_map(place).zip(place(&self.job)).is_some_and(|(own, jobs)| own.0 == jobs.0)
    }

    /// Whether the name goes wherever the job directory goes.
    pub fn is_beside_job(&self, path: &[u8]) -> bool {
        above(path).find_map(place).is_some_and(|it| Some(it) == place(&self.job))
    }

    /// Whether the name is on this computer's own disk, and not beside the job directory.
    pub fn is_private(&self, path: &[u8]) -> bool {
        self.disk_of(path) == Some(self.host)
    }
}

impl Lists {
    pub fn new(viewer: Viewer) -> Lists {
        Lists { viewer, ..Lists::default() }
    }

    /// Lists that a rank starts on this computer. The viewer gets its group.
    ///
    /// A computer `is_users` if the job runs only on loopback. Its disks then hold the output, which may be taken away.
    pub fn arrive(&mut self, rank: u32, incarnation: u32, first_cut: u64, is_users: bool) -> Result<()> {
        let viewer = &mut self.viewer;
        let (link, host) = (viewer.path(&format!("rank-{rank}")), format!("{:x}", viewer.host));
        unless(Errno::EXIST, fs::mkdir(viewer.path(""), Mode::RWXU))?;
        let (flags, mode) = (OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        // Each arrival on a computer writes the same bytes.
        let mounts = [frame(&mounts_near(&viewer.job).unwrap_or_default()), vec![0]].concat();
        rustix::io::write(fs::open(viewer.mounts(viewer.host), flags, mode)?, &mounts)?;
        unless(Errno::EXIST, fs::symlink(&host, &link[..]))?;
        if system_above(&link).is_some_and(|(_, system)| !is_own_disk(system) && !is_shared(system)) {
            unless(Errno::EXIST, fs::symlink(&host, viewer.path("first")))?;
            if fs::readlink(viewer.path("first"), Vec::new()).is_ok_and(|it| it.as_bytes() != host.as_bytes())
            {
                fs::open(viewer.path("shared"), OFlags::CREATE | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?;
            }
        }
        let group = fs::readlink(link, Vec::new())?;
        viewer.group = u32::from_str_radix(&group.to_string_lossy(), 16).map_err(|_| Errno::BADMSG)?;
        unless(Errno::EXIST, fs::mkdir(viewer.arrivals(), Mode::RWXU))?;
        for path in [viewer.list(viewer.host), [&viewer.arrivals()[..], b"/", host.as_bytes()].concat()] {
            fs::open(path, OFlags::CREATE | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?;
        }
        let computer = xxhash_rust::xxh3::xxh3_64(rustix::system::uname().nodename().to_bytes()) as u32;
        self.append(Event::Arrived { rank, incarnation, computer, first_cut })?;
        if self.viewer.leg == 0 {
            return Ok(());
        }
        self.keep_through_reboot(computer, first_cut, is_users)?;
        if !is_users {
            // A batch system may clear a computer's disks between allocations.
            return self.list_what_is_gone(first_cut, |name| name.disk == self.viewer.host);
        }
        // The job directory may have come from another computer without all that was beside it.
        self.list_what_is_gone(first_cut, |name| {
            name.disk == BESIDE_JOB && self.computers.get(&name.host).is_some_and(|&it| it != computer)
        })
    }

    fn list_what_is_gone(&self, cut: u64, is_missed: impl Fn(&Name) -> bool) -> Result<()> {
        let leg = self.viewer.leg;
        let left =
            self.own.iter().filter(|(_, it)| is_missed(it) && it.order.0 < leg && it.kind != Kind::Removed);
        left.filter(|(path, _)| !exists(path)).try_for_each(|(path, _)| self.list(path, Change::Gone, cut))
    }

    /// An archive has synced what is on this computer from an earlier boot. But a tmpfs may have been filled anew.
    fn keep_through_reboot(&mut self, computer: u32, cut: u64, is_users: bool) -> Result<()> {
        self.follow()?;
        let is_kept = |(path, name): &(&Vec<u8>, &Name)| {
            let status = fs::statx(CWD, &path[..], AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BTIME);
            name.kind == Kind::File
                && name.disk != self.viewer.host
                && name.order.0 < self.viewer.leg
                && self.computers.get(&name.disk) == Some(&computer)
                && (is_users || status.is_ok_and(|it| it.stx_btime.tv_sec <= name.seconds + SLACK))
        };
        let kept = Vec::from_iter(self.own.iter().filter(is_kept).map(|(path, _)| path.clone()));
        // It holds whichever archive a later leg goes on from.
        let cut = cut.saturating_sub(1);
        kept.iter().try_for_each(|path| self.list(path, Change::Made { is_new: false }, cut))?;
        if is_users { self.keep_marks(computer, cut) } else { Ok(()) }
    }

    /// Comes before the change. If the group may have moved, the lists must have been followed.
    pub fn list(&self, path: &[u8], change: Change, cut: u64) -> Result<()> {
        let seconds = rustix::time::clock_gettime(rustix::time::ClockId::Realtime).tv_sec;
        if let Some(disk) = self.viewer.disk_of(path) {
            return self.append(Event::Changed {
                path: path.into(),
                change,
                disk,
                cut,
                seconds,
                author: self.author,
            });
        }
        let has_job_mount = self.viewer.has_job_mount(path);
        let note = |path: &[u8], is_removal| {
            self.append(Event::Traced { path: path.into(), is_removal, has_job_mount, cut })
        };
        match change {
            Change::Directory { .. }
            | Change::Gone
            | Change::Linked
            | Change::Noticed
            | Change::AliasOf(_) => Ok(()),
            Change::Removed => note(path, true),
            Change::RenamedFrom(from) => note(&from, true).and_then(|()| note(path, false)),
            Change::Made { .. } | Change::Written | Change::PutBack | Change::Marked(_) => note(path, false),
        }
    }

    fn append(&self, event: Event) -> Result<()> {
        let Viewer { group, leg, host, .. } = self.viewer;
        let entry = Entry { group, leg, stamp: self.read.values().map(|&(len, _)| len).sum(), event };
        let bytes = frame(&entry);
        let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CLOEXEC;
        let list = fs::open(self.viewer.list(host), flags, Mode::empty())?;
        if rustix::io::write(&list, &bytes)? != bytes.len() {
            return Err(Errno::NOSPC);
        }
        if crate::is_on_own_disk(list.as_fd()) { Ok(()) } else { fs::fdatasync(list) }
    }

    /// Reads what has been added to the lists of the group's computers, and applies it in the order in which it happened.
    pub fn follow(&mut self) -> Result<()> {
        let (mut read, mut news) = (self.read.clone(), Vec::new());
        for host in numbers_in(&self.viewer.arrivals(), "")? {
            let (at, stamp) = read.entry(host).or_default();
            for entry in entries::<Entry>(&self.viewer.list(host), at)? {
                // Another group's stamps are of another clock.
                *stamp = if entry.group == self.viewer.group { entry.stamp.max(*stamp) } else { *stamp };
                if let Event::Arrived { first_cut, .. } = entry.event {
                    self.first_cuts.insert(entry.leg, first_cut);
                }
                for host in [host, entry.group] {
                    if !self.mounts.contains_key(&host) {
                        let read = crate::recording::found(entries(&self.viewer.mounts(host), &mut 0))?;
                        self.mounts.insert(host, read.into_iter().flatten().next().unwrap_or_default());
                    }
                }
                news.push(((entry.leg, *stamp), host, entry));
            }
        }
        self.read = read;
        news.sort_by_key(|&(order, ..)| order);
        news.into_iter().for_each(|(order, host, entry)| self.apply(order, host, entry));
        Ok(())
    }

    /// Of an entry of this computer's, even if a resume has gone back to before it.
    fn remember(&mut self, group: u32, leg: u32, event: &Event) {
        match event {
            Event::Arrived { .. } => match self.arrivals.iter_mut().find(|it| it.0 == group) {
                Some(arrival) => arrival.1 = leg,
                None => self.arrivals.push((group, leg)),
            },
            Event::Changed { change: Change::Linked | Change::Noticed | Change::Marked(_), .. } => {}
            Event::Changed { path, .. } if group == self.viewer.group => {
                _ = self.changed_here.insert(digest_of(path))
            }
            Event::Changed { path, change: Change::Made { is_new: true }, .. } => {
                self.made_here.insert((group, digest_of(path)));
            }
            _ => {}
        }
    }

    fn apply(&mut self, order: (u32, u64), host: u32, Entry { group, leg, event, .. }: Entry) {
        let is_own = group == self.viewer.group;
        if host == self.viewer.host {
            self.remember(group, leg, &event);
        }
        match event {
            Event::Arrived { rank, incarnation, computer, .. } if is_own => {
                self.computers.insert(host, computer);
                let stay = self.stays.entry(rank).or_default();
                if (stay.leg, stay.incarnation) <= (leg, incarnation) {
                    *stay = Stay { leg, incarnation, host, has_ended: false };
                }
            }
            Event::Ended { rank } if is_own => {
                let stay = self.stays.get_mut(&rank).filter(|it| (it.leg, it.host) == (leg, host));
                stay.into_iter().for_each(|stay| stay.has_ended = true);
            }
            // A resume has gone back to before it.
            Event::Changed { cut, .. } | Event::Traced { cut, .. }
                if self.first_cuts.range(leg + 1..).any(|(_, &first)| cut >= first) => {}
            Event::Traced { path, is_removal, has_job_mount, .. } => {
                if is_own && is_removal {
                    remove_tree(&mut self.traces, &path);
                } else if is_own {
                    self.traces.insert(path.clone());
                }
                // A temporary file that never left the group's first computer is no loss.
                let unproven = self.unproven.entry(group).or_default();
                if !(has_job_mount || is_removal && host == group && remove_tree(unproven, &path)) {
                    unproven.insert(path);
                }
            }
            // A neighbour that arrived earlier may have changed it since the look.
            Event::Changed { path, change: Change::Gone, .. } => {
                let names = if is_own { &mut self.own } else { &mut self.foreign };
                names
                    .get_mut(&path)
                    .filter(|it| it.order.0 < leg)
                    .into_iter()
                    .for_each(|it| it.disk = NOWHERE);
            }
            Event::Changed { path, change: Change::Linked, .. } => {
                self.own.get_mut(&path).into_iter().for_each(|it| it.author = Author::Others)
            }
            Event::Changed { path, change: Change::Noticed, author, .. } => {
                self.own.get_mut(&path).into_iter().for_each(|it| it.author = it.author.and_then(author))
            }
            Event::Changed { path, change: Change::AliasOf(name), .. } => {
                if is_own && let Some(lost) = self.own.get_mut(&name) {
                    let lost = std::mem::replace(lost, Name { kind: Kind::Removed, disk: NOWHERE, ..*lost });
                    self.own.insert(path, lost);
                }
            }
            Event::Changed { path, change, disk, seconds, author, .. } => {
                if is_own && change == Change::PutBack {
                    self.refilled.extend(above(&path).next().map(Vec::from));
                }
                let is_unshared =
                    |mounts: &Mounts| upwards(&path).find_map(|it| mounts.get(it)) == Some(&true);
                let disk =
                    if disk == BESIDE_JOB && self.mounts.values().any(is_unshared) { host } else { disk };
                if is_own || host == self.viewer.host && disk != BESIDE_JOB {
                    self.marks.apply(group, disk, &path, &change);
                }
                if let Change::Marked(_) = change {
                    return;
                }
                let name = Name { kind: Kind::File, disk, host, is_new: false, order, seconds, author };
                let (other, is_here) =
                    (if is_own { &mut self.foreign } else { &mut self.own }, host == self.viewer.host);
                let mut is_mixed = false;
                if disk != BESIDE_JOB && (is_here || !is_own) {
                    let from = if let Change::RenamedFrom(from) = &change { Some(from) } else { None };
                    let removed = from.or((change == Change::Removed).then_some(&path));
                    if let Some(removed) = removed.filter(|it| is_here && remove_tree(&mut self.joint, it)) {
                        self.removed_joint = Some(removed.clone());
                    }
                    for path in from.into_iter().chain([&path]) {
                        match other.get_mut(path).filter(|it| it.disk == disk) {
                            Some(Name { kind: Kind::Directory { .. }, .. })
                                if let Change::Directory { is_new, .. } = change =>
                            {
                                self.joint.extend((is_new && is_here).then(|| path.clone()));
                            }
                            Some(_) if is_own && change != Change::Written => _ = other.remove(path),
                            Some(it) if it.kind == Kind::File => {
                                (it.disk, it.author, is_mixed) = (NOWHERE, Author::Others, true)
                            }
                            Some(it) if change == Change::Removed || from == Some(path) => it.disk = NOWHERE,
                            _ => {}
                        }
                    }
                }
                let is_mixed = is_mixed && change == Change::Written;
                let (disk, author) = if is_mixed { (NOWHERE, Author::Others) } else { (disk, author) };
                if is_own {
                    change_name(&mut self.own, path, change, Name { disk, author, ..name });
                } else if is_here && disk != BESIDE_JOB {
                    change_name(&mut self.foreign, path, change, name);
                }
            }
            _ => {}
        }
    }

    /// Whether these ranks, as a [`digest`], are the whole group, and all here. Nothing more is lost while that lasts.
    pub fn is_group_alone(&self, ranks_here: u64) -> bool {
        self.stays.values().all(|stay| (stay.leg, stay.host) == (self.viewer.leg, self.viewer.host))
            && digest(self.stays.iter().map(|(&rank, stay)| (rank, stay.incarnation))) == ranks_here
            && !self.stays.is_empty()
    }

    /// Whether the group's ranks have arrived on several computers in this leg, and stay there.
    pub fn is_group_parted(&self) -> bool {
        self.stays.values().any(|stay| stay.leg == self.viewer.leg && stay.host != self.viewer.host)
    }

    /// An unproven name that the group may have left behind, or met. A computer that `is_users` keeps them through a reboot.
    pub fn unproven_after_move(&self, is_users: bool) -> Option<&[u8]> {
        let places = self.computers.iter().map(|(host, name)| if is_users { name } else { host });
        let has_moved = BTreeSet::from_iter(places).len() > 1;
        self.unproven.values().flatten().next().filter(|_| has_moved).map(Vec::as_slice)
    }

    /// False if the job directory is only a copy, which lacks what was listed there.
    pub fn knows(&self, host: u32) -> bool {
        self.read.contains_key(&host)
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.foreign.is_empty()
    }

    fn loss(&self, path: &[u8]) -> Option<Loss> {
        let foreign = self.foreign.get(path).map(|name| name.kind);
        if let Some(kind @ (Kind::File | Kind::Removed)) = foreign {
            return Some(Loss::Foreign(kind));
        } else if self.present_alias(path).is_some() {
            return Some(Loss::Foreign(Kind::File));
        }
        let name = self.own.get(path).filter(|name| name.disk != self.viewer.host)?;
        let is_lost = match name.kind {
            Kind::File => true,
            Kind::Directory { .. } => !exists(path),
            Kind::Removed => foreign.is_none() && exists(path),
        };
        (is_lost && self.viewer.disk_of(path)? != name.disk).then_some(Loss::Elsewhere(name.kind))
    }

    /// Whether the group has made this directory, or has tried to.
    pub fn has_directory(&self, path: &[u8]) -> bool {
        self.own.get(path).is_some_and(|name| matches!(name.kind, Kind::Directory { .. }))
    }

    /// Whether another group has made it here, where there had been none.
    pub fn is_anothers_directory(&self, path: &[u8]) -> bool {
        self.foreign.get(path).is_some_and(|name| name.is_new && matches!(name.kind, Kind::Directory { .. }))
    }

    /// The name at `path` or above it that is lost, if one is.
    pub fn lost_at<'a>(&self, path: &'a [u8]) -> Option<(&'a [u8], Loss)> {
        upwards(path).find_map(|path| Some((path, self.loss(path)?)))
    }

    /// The names below `directory` that are lost.
    pub fn lost_within(&self, directory: &[u8]) -> impl Iterator<Item = (&[u8], Loss)> {
        let names = within(&self.own, directory).chain(within(&self.foreign, directory));
        let with_plain =
            names.flat_map(|(path, _)| [Some(plain_name(path)).filter(|it| it != path), Some(path)]);
        with_plain.flatten().filter_map(|path| Some((path, self.loss(path)?)))
    }

    /// Makes the group's directories that are missing here: those down to `path`, and `depth` levels of those below it.
    pub fn make_directories(&self, path: &[u8], depth: usize, cut: u64) -> Result<()> {
        let mut names = Vec::from_iter(upwards(path).filter_map(|path| self.own.get_key_value(path)));
        names.reverse();
        let level = |below: &[u8]| below[path.len()..].iter().skip(1).filter(|&&byte| byte == b'/').count();
        let below = (depth > 0).then(|| within(&self.own, path)).into_iter().flatten();
        for (path, name) in names.into_iter().chain(below.filter(|(below, _)| level(below) < depth)) {
            if let Kind::Directory { mode } = name.kind
                && self.loss(path) == Some(Loss::Elsewhere(name.kind))
                && fs::mkdir(&path[..], Mode::from_raw_mode(mode)).is_ok()
            {
                // This process may have another umask than the one that made it first.
                let made = fs::lstat(&path[..])?.st_mode;
                if made & 0o777 != mode & 0o777 && heeds_umask(path) {
                    fs::chmod(&path[..], Mode::from_raw_mode(made & 0o7000 | mode & 0o777))?;
                }
                self.list(path, Change::Directory { mode, is_new: true }, cut)?;
            }
        }
        Ok(())
    }

    /// The group's files on this computer, each with whether it is beside the job directory.
    pub fn files_here(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let is_here = |name: &Name| [self.viewer.host, BESIDE_JOB].contains(&name.disk);
        let files =
            self.own.iter().filter(move |(path, it)| it.kind == Kind::File && is_here(it) && exists(path));
        files.map(|(path, name)| (&path[..], name.disk == BESIDE_JOB))
    }

    /// Lists that a rank has ended. If it is the group's last, the result is the files that are on none of the computers on
    /// which its ranks have ended. `has_exited` knows of those that ended before any moved, and so have not said so.
    pub fn end(&mut self, rank: u32, has_exited: impl Fn(u32) -> bool) -> Result<Vec<Vec<u8>>> {
        self.follow()?;
        self.append(Event::Ended { rank })?;
        self.follow()?;
        let is_last = self.stays.iter().all(|(&rank, stay)| stay.has_ended || has_exited(rank));
        Ok(if is_last { self.lost_files() } else { Vec::new() })
    }

    /// The same for every group, wherever its ranks are now.
    pub fn abort(&mut self) -> Result<Vec<Vec<u8>>> {
        self.follow()?;
        let mut lost = Vec::new();
        for group in numbers_in(&self.viewer.path(""), "group-")? {
            let mut lists = Lists::new(Viewer { group, ..self.viewer.clone() });
            lists.follow()?;
            lost.extend(lists.lost_files());
        }
        Ok(lost)
    }

    fn lost_files(&self) -> Vec<Vec<u8>> {
        let disks = BTreeSet::from_iter(self.stays.values().map(|stay| stay.host).chain([BESIDE_JOB]));
        let lost = self.own.iter().filter(|(path, it)| {
            it.kind == Kind::File && (!disks.contains(&it.disk) || plain_name(path) != *path)
        });
        lost.map(|(path, _)| path.clone()).collect()
    }
}

/// Those that follow `prefix` in the names of a directory.
fn numbers_in(directory: &[u8], prefix: &str) -> Result<Vec<u32>> {
    let names = fs::Dir::new(fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?;
    let number = |name: fs::DirEntry| {
        u32::from_str_radix(name.file_name().to_str().ok()?.strip_prefix(prefix)?, 16).ok()
    };
    names.filter_map(|name| name.map(number).transpose()).collect()
}

/// Those that are whole after `at`, which moves on.
fn entries<T: DeserializeOwned>(list: &[u8], at: &mut u64) -> Result<Vec<T>> {
    let list = fs::open(list, OFlags::CLOEXEC, Mode::empty())?;
    let mut bytes = vec![0; refresh(&list)?.saturating_sub(*at) as usize];
    let len = rustix::io::pread(&list, &mut bytes[..], *at)?;
    let whole = bytes[..len].iter().rposition(|&byte| byte == 0).map_or(0, |last| last + 1);
    *at += whole as u64;
    Ok(frames(&mut [&[0], &bytes[..whole]].concat()))
}

/// `now` is a file that has been changed at that place and time.
fn change_name(names: &mut Names, path: Vec<u8>, change: Change, now: Name) {
    let old = names.get(&path).copied();
    // One list may have been read just before an entry came, and the next just after a later one.
    if old.is_some_and(|old| old.order > now.order) && change != Change::Written {
        return names.get_mut(&path).into_iter().for_each(|it| it.author = Author::Others);
    }
    let author = now.author;
    let after = |earlier: Option<Name>| {
        earlier.filter(|it| it.kind != Kind::Removed).map_or(author, |it| it.author.and_then(author))
    };
    let is_new = |is_absent| old.map_or(is_absent, |old| old.is_new && old.disk == now.disk);
    let inside = |names: &Names, path: &[u8]| {
        Vec::from_iter(within(names, path).map(|(path, it)| (path.clone(), *it)))
    };
    let name = match change {
        Change::Made { is_new: is_absent } => Name { is_new: is_new(is_absent), author: after(old), ..now },
        Change::Directory { mode, is_new: is_absent } => {
            Name { kind: Kind::Directory { mode }, is_new: is_new(is_absent), ..now }
        }
        Change::Gone | Change::Linked | Change::Noticed | Change::AliasOf(_) | Change::Marked(_) => return,
        Change::PutBack => Name { author: after(old), ..now },
        Change::Written if old.is_some_and(|old| old.disk != now.disk) => {
            Name { disk: NOWHERE, author: after(old), ..now }
        }
        Change::Written => Name { is_new: is_new(false), author: after(old), ..now },
        Change::Removed => {
            // A directory looks empty if its files are lost.
            inside(names, &path)
                .into_iter()
                .for_each(|(path, _)| change_name(names, path, Change::Removed, now));
            if is_new(false) {
                names.remove(&path);
                return;
            }
            Name { kind: Kind::Removed, ..now }
        }
        Change::RenamedFrom(from) => {
            let (moved, below) = (names.get(&from).copied().unwrap_or(now), inside(names, &from));
            change_name(names, from.clone(), Change::Removed, now);
            for (old, name) in below.into_iter().filter(|(_, name)| name.kind != Kind::Removed) {
                names.insert(
                    [&path[..], &old[from.len()..]].concat(),
                    Name { kind: name.kind, author: after(Some(name)), ..now },
                );
            }
            // An older directory may hold files that are not listed, so it cannot be made again.
            Name {
                kind: if moved.is_new { moved.kind } else { Kind::File },
                author: after(Some(moved)),
                ..now
            }
        }
    };
    names.insert(path, name);
}
