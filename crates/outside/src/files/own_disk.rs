//! Files on a disk that only one machine has. They do not follow a rank to another.

use super::claims::frames;
use super::names::unless_absent;
use super::paths::Place;
use super::table::{Found, Kind, State, Version, examine, inode_of, version};
use super::{Files, join, moved, parent, show};
use crate::Session;
use crate::session::Question;
use crate::syscall::Syscall;
use regrow_undo::identity::FileId;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Bounds the memory of a program that leaves ever more files on its machine's own disk.
const MOST_REMEMBERED: usize = 1 << 16;
/// Bounds the bytes of the paths in one receipt, which has to fit in one record.
const MOST_AT_ONCE: usize = 32 << 10;
/// Bounds the bytes in the list of what children have changed, which nobody empties while one runs.
pub(super) const MOST_LISTED: usize = 1 << 26;
/// Stands for whatever that list, or the rank's, had no room for. Nothing deletes it.
const UNLISTED: &[u8] = b"more files than can be listed";

/// A path on the own disk of this host that a child has written, or `None` if it has deleted it.
pub(super) type Change = (Vec<u8>, Option<u32>);

/// Bound the search of a directory for what a program that cannot be watched has written.
const MOST_SEARCHED: usize = 10_000;
const DEEPEST_SEARCH: u32 = 4;

/// What a child says of a path on its machine's own disk.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) enum Listed {
    Deleted,
    Written,
    /// A program that cannot be watched may have written to it, or within it, since that time.
    Place {
        since: (i64, u32),
    },
}

/// A digest of this kernel's boot id, or zero if that has to be read again.
static HOST: AtomicU32 = AtomicU32::new(0);

/// This process has just been restored.
pub fn forget_host() {
    HOST.store(0, Relaxed);
}

pub fn this_host() -> u32 {
    if HOST.load(Relaxed) == 0 {
        let mut id = [0; 36];
        let _ = rustix::fs::open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty())
            .and_then(|file| rustix::io::read(file, &mut id));
        HOST.store(regrow_shm::host_of(&id), Relaxed);
    }
    HOST.load(Relaxed)
}

/// This host, if `file` is on a file system that only this host has.
pub fn own_host(file: BorrowedFd) -> Option<u32> {
    regrow_undo::is_on_own_disk(file).then(this_host)
}

/// The files that the rank has written to disks that other machines cannot see.
#[derive(Default)]
pub struct OwnDisk {
    pub(super) spans_hosts: bool,
    /// The same, or other computers could yet join.
    pub(super) may_move: bool,
    /// Each with the host that has it.
    pub(super) written: BTreeMap<Vec<u8>, u32>,
    /// Those that were out of reach when the job was resumed. To halt for them would leave no way to go on.
    forgone: BTreeSet<Vec<u8>>,
    /// The same, once they have been reported.
    left: BTreeMap<Vec<u8>, u32>,
    /// Of files that the rank has opened for reading, so that each is read for this only once.
    digests: BTreeMap<FileId, (Version, u128)>,
}

impl OwnDisk {
    /// A run of the job begins. `host_now` says which host has a file, if it is still within reach.
    pub fn resume(&mut self, spans_hosts: bool, host_now: impl Fn(&[u8]) -> Option<Option<u32>>) {
        self.spans_hosts = spans_hosts;
        self.written
            .retain(|path, host| host_now(path).unwrap_or(Some(*host)).map(|now| *host = now).is_some());
        let elsewhere = self.written.iter().filter(|(_, host)| **host != this_host());
        self.forgone = elsewhere.map(|(path, _)| path.clone()).collect();
    }

    /// What proves that another machine's copy of `file` is as good.
    pub fn digest(&mut self, id: FileId, file: BorrowedFd) -> Option<u128> {
        let now = version(file)?;
        if self.digests.get(&id).is_none_or(|&(then, _)| then != now) {
            let (mut hasher, mut piece, mut at) =
                (xxhash_rust::xxh3::Xxh3Default::new(), vec![0; 1 << 18], 0);
            while let len @ 1.. = rustix::io::pread(file, &mut piece[..], at).ok()? {
                hasher.update(&piece[..len]);
                at += len as u64;
            }
            if at < piece.len() as u64 || self.digests.len() >= MOST_REMEMBERED {
                return Some(hasher.digest128());
            }
            self.digests.insert(id, (now, hasher.digest128()));
        }
        Some(self.digests[&id].1)
    }

    pub fn remember(&mut self, path: Vec<u8>, host: u32) {
        self.left.remove(&path);
        self.forgone.remove(&path);
        let has_room = self.written.len() < MOST_REMEMBERED || self.written.contains_key(&path);
        if !has_room {
            self.forgone.remove(UNLISTED);
        }
        self.written.insert(if has_room { path } else { UNLISTED.into() }, host);
    }

    /// A file that was out of reach at a resume has turned out to be here.
    pub(super) fn find_again(&mut self, path: &[u8]) {
        if self.forgone.contains(path) && self.written.contains_key(path) || self.left.contains_key(path) {
            self.remember(path.to_vec(), this_host());
        }
    }

    pub fn forget(&mut self, path: &[u8]) {
        self.written.remove(path);
        self.left.remove(path);
    }

    pub fn rename(&mut self, from: &[u8], to: &[u8]) {
        self.forget(to);
        let inside = self.written.range(from.to_vec()..).take_while(|(path, _)| path.starts_with(from));
        let renamed: Vec<_> =
            inside.filter_map(|(path, _)| Some((path.clone(), moved(path, from, to)?))).collect();
        for (old, new) in renamed {
            self.written.remove(&old).map(|host| self.written.insert(new, host));
        }
    }
}

impl Files {
    /// Why moving the rank would halt the job or lose something. Timing decides when this is asked, so it makes no receipt.
    pub fn roots(&self) -> Option<String> {
        let open = self.table.descriptors().map(|fd| &self.table[fd]).filter(|file| {
            file.state == State::Attached
                && file.found.kind != Kind::Directory
                && file.found.at.host.is_some()
        });
        let written = self.own_disk.written.keys().filter(|path| !is_pythons_cache(path));
        let mut paths = open.map(|file| &file.found.at.path).chain(written);
        let path = self.own_disk.may_move.then(|| paths.next().or_else(|| self.inventory.root()))??;
        Some(format!("has {} on its machine's own disk", show(path)))
    }
}

/// Python makes those again.
fn is_pythons_cache(path: &[u8]) -> bool {
    path.windows(11).any(|part| part == b"__pycache__")
}

/// There once a child of any rank has run on this computer that cannot be watched.
pub(super) fn unwatched_child() -> Vec<u8> {
    format!("own-disk-{:x}", this_host()).into()
}

/// Lists the paths on a machine's own disk that the children of `rank` have set out to write or to delete since it last looked.
pub(super) fn changed_by_child(rank: u32) -> Vec<u8> {
    format!("changed-{rank}").into()
}

/// Whether a daemon gives such a name to what it keeps in its store, which may lie anywhere.
fn is_of_a_store(name: &[u8]) -> bool {
    let parts = str::from_utf8(name).ok().and_then(|name| name.strip_prefix("rank-")?.split_once('.'));
    name == b"regrow-kept-code"
        || parts.is_some_and(|(numbers, extension)| {
            ["partial", "checkpoint", "tails", "blank"].contains(&extension)
                && numbers.split('-').map(|number| number.parse::<u64>().is_ok()).eq([true; 4])
        })
}

/// The user's files in `place` that have changed `since` then, other than those in the directory `job`.
fn changed_within(place: Vec<u8>, since: (i64, u32), job: &[u8]) -> Vec<Vec<u8>> {
    let (job, user) = (examine(CWD, job).ok().map(|it| inode_of(&it)), rustix::process::getuid().as_raw());
    let (mut queue, mut changed, mut room) = (VecDeque::from([(place, 0)]), Vec::new(), MOST_SEARCHED);
    while let Some((path, depth)) = queue.pop_front() {
        // A file system that is mounted within may hang.
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
        let Ok(status) = rustix::fs::statx(CWD, &path[..], flags, StatxFlags::BASIC_STATS) else { continue };
        if depth > 0 && status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) {
            continue;
        }
        match u32::from(status.stx_mode) & libc::S_IFMT {
            libc::S_IFREG
                if status.stx_uid == user && (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec) >= since =>
            {
                changed.push(path)
            }
            libc::S_IFDIR if depth < DEEPEST_SEARCH && Some(inode_of(&status)) != job => {
                let opened = rustix::fs::open(&path[..], OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
                for entry in opened.and_then(rustix::fs::Dir::new).into_iter().flatten().flatten().take(room)
                {
                    let name = entry.file_name().to_bytes();
                    room -= 1;
                    if !matches!(name, b"." | b"..") && !is_of_a_store(name) {
                        queue.push_back((join(&path, name), depth + 1));
                    }
                }
            }
            _ => {}
        }
    }
    changed
}

impl Session<'_> {
    /// Live, after a child: the files that it has left, and those that it has deleted or moved. It is not enough that one
    /// has gone, since anybody may have renamed it. If a child could not be watched, it may live on under another name.
    pub(super) fn changes_by_child(&mut self) -> Vec<Change> {
        let name = changed_by_child(self.outside.files.claims.rank);
        let Some((mut list, _)) = self.in_job_directory(|log| log.read(&name, u64::MAX)) else {
            return Vec::new();
        };
        let may_live_on = self.in_job_directory(|log| log.read(&unwatched_child(), 0)).is_some();
        let mut changes =
            Vec::from_iter((list.len() > MOST_LISTED).then(|| (UNLISTED.into(), Some(this_host()))));
        let mut listed = BTreeMap::<Vec<u8>, [bool; 2]>::new();
        let mut places = BTreeMap::new();
        for (path, what) in frames::<(Vec<u8>, Listed)>(&mut list) {
            match what {
                Listed::Deleted => listed.entry(path).or_default()[0] = true,
                Listed::Written => listed.entry(path).or_default()[1] = true,
                Listed::Place { since } => _ = places.entry(path).or_insert(since),
            }
        }
        let job = parent(&self.outside.files.claims.directory);
        for path in places.into_iter().flat_map(|(place, since)| changed_within(place, since, job)) {
            listed.entry(path).or_default()[1] = true;
        }
        for (path, [is_deleted, is_written]) in listed {
            let is_known = self.outside.files.own_disk.written.get(&path) == Some(&this_host());
            // A socket or a pipe holds nothing.
            let holds_data =
                |mode: u16| ![libc::S_IFSOCK, libc::S_IFIFO].contains(&(u32::from(mode) & libc::S_IFMT));
            match examine(CWD, &path) {
                Ok(it) if is_written && crate::script::is_a_file(&path) && holds_data(it.stx_mode) => {
                    changes.push((path, Some(this_host())))
                }
                Err(rustix::io::Errno::NOENT) if is_deleted && is_known && !may_live_on => {
                    changes.push((path, None))
                }
                _ => {}
            }
        }
        changes
    }

    pub(super) fn follow_child(&mut self, changes: Vec<Change>) {
        for (path, host) in changes {
            match host {
                Some(host) => self.note_on_own_disk(path, host),
                None => self.outside.files.own_disk.forget(&path),
            }
        }
    }

    /// Records `count` changes, of which a rank that is live has `changes`, and follows them.
    pub(super) fn record_changes_by_child(
        &mut self,
        question: Question,
        mut count: usize,
        changes: Vec<Change>,
    ) {
        let mut changes = changes.into_iter();
        while count > 0 {
            let piece: Vec<Change> = self.remember(question, |session| {
                let (mut piece, mut len) = (Vec::new(), 0);
                while len < MOST_AT_ONCE
                    && let Some(change) = changes.next()
                {
                    len += change.0.len() + 8;
                    piece.push(change);
                }
                if piece.is_empty() { session.halt_for_child() } else { piece }
            });
            count -= piece.len();
            self.follow_child(piece);
        }
    }

    /// Live. An old entry would say nothing of the file that has its path later.
    pub(super) fn empty_list_of_changes(&mut self) {
        self.in_job_directory(|log| unless_absent(rustix::fs::unlink(log.path(&changed_by_child(log.rank)))));
    }

    /// Live, before a capture: the last process in the background has gone. The list stays, for the next receipt.
    pub(crate) fn follow_descendants(&mut self) {
        let changes = self.changes_by_child();
        self.follow_child(changes);
    }

    /// Live, before a capture. Whoever has only renamed such a file has put its new name in the inventory, unless it
    /// could not be watched.
    pub(super) fn forget_what_has_gone(&mut self) {
        let Files { own_disk, claims, .. } = &mut self.outside.files;
        let has_gone = |path: &Vec<u8>, host: &u32| {
            *host == this_host()
                && path != UNLISTED
                && rustix::fs::lstat(&path[..]).err() == Some(rustix::io::Errno::NOENT)
        };
        if own_disk.may_move
            && own_disk.written.iter().any(|(path, host)| has_gone(path, host))
            && claims.read(&unwatched_child(), 0) == Ok(None)
        {
            own_disk.written.retain(|path, host| !has_gone(path, host));
        }
    }

    pub(super) fn note_written(&mut self, found: &Found) {
        self.note_if_in_system(&found.at.path);
        if let Some(host) = found.at.host {
            self.note_on_own_disk(found.at.path.clone(), host);
        }
    }

    fn note_on_own_disk(&mut self, path: Vec<u8>, host: u32) {
        let own_disk = &mut self.outside.files.own_disk;
        own_disk.remember(path.clone(), host);
        if !own_disk.spans_hosts {
            return;
        }
        self.warn_once("own disk", || {
            format!(
                "writes {} on its machine's own disk. If that machine is lost, so is the file. Keep a job's \
                 files on a file system that every machine shares",
                show(&path)
            )
        });
    }

    pub(super) fn report_left_behind(&mut self) {
        const NAMED: usize = 5;
        let OwnDisk { written, left, forgone, .. } = &mut self.outside.files.own_disk;
        let mut gone: BTreeMap<_, _> = written.extract_if(.., |_, host| *host != this_host()).collect();
        gone.retain(|path, _| !is_pythons_cache(path));
        if !gone.is_empty() {
            let names: Vec<_> = gone.keys().take(NAMED).map(|path| show(path)).collect();
            let more =
                if gone.len() > NAMED { format!(" and {} more", gone.len() - NAMED) } else { String::new() };
            // A command, a listing or the user would miss them, and nothing would show that.
            if !gone.keys().all(|path| forgone.contains(path)) {
                self.recorder.halt(format!(
                    "it had written {}{more} to the own disk of a lost machine. Keep a job's files on a file system \
                     that every machine shares",
                    names.join(", ")
                ));
            }
            self.recorder.warn(format!(
                "left {}{more} on the disk of a lost machine. The job will halt if it needs what was there",
                names.join(", ")
            ));
        }
        left.append(&mut gone);
    }

    pub(super) fn refuse_if_left_behind(&mut self, call: Syscall, place: Place, flags: i32) {
        self.refuse_if_missed(call);
        if self.outside.files.own_disk.left.is_empty() || flags & libc::O_TRUNC != 0 {
            return;
        }
        let path = self.look_up(place.directory, call.path(place.argument)).path();
        if self.outside.files.own_disk.left.contains_key(&path) {
            self.recorder.halt(format!(
                "it needs {}, which it had written to the disk of a lost machine. Keep a job's files on a \
                 file system that every machine shares",
                show(&path)
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_written_among_very_many_still_counts_when_those_have_been_deleted() {
        let mut disk = OwnDisk::default();
        let many = Vec::from_iter((0..MOST_REMEMBERED).map(|at| format!("/many.{at}").into_bytes()));
        many.iter().for_each(|path| disk.remember(path.clone(), 1));
        disk.remember(b"/result".into(), 1);
        many.iter().for_each(|path| disk.forget(path));
        assert!(!disk.written.is_empty(), "there is no trace of the result");
    }
}
