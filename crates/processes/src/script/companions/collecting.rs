//! The rank collects its companions before each capture. Timing decides when that is, so nothing here makes a receipt.
//!
//! It looks at them twice. If each has published the same image both times, none has moved in between, and what their pipes
//! held meanwhile belongs with those images.

use super::resting::RESTING;
use super::{Holders, Kept, Pipe};
use crate::Session;
use crate::script::image::{self, REFUSAL};
use crate::script::sharing::{are_distinct, describe, descriptors, pipe_at};
use crate::script::{board, joining, members};
use regrow_files::session::Layer;
use regrow_files::{Found, fence, locks_shown_by};
use regrow_shm::{Life, MOST_MEMBERS, Member, clock, fd};
use regrow_sys::family;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::procfs::{self, flags_and_offset};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::pipe::{self, PipeFlags, SpliceFlags};
use std::os::fd::{OwnedFd, RawFd};
use std::time::Duration;

/// How long they are given to come to rest, and how long if they did not the last time.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(100));
const NAP: Duration = Duration::from_millis(2);

/// A process and a descriptor of it.
type Where = (u32, RawFd);
/// An end of a pipe, and how much that holds.
type Level = (Where, usize);

/// What must not change from before the images are read until the rank has been captured.
pub(super) struct Sight {
    /// Each process, and the inode of its image.
    images: Vec<(u32, u64)>,
    pipes: Vec<Level>,
}

impl Sight {
    pub fn has(&self, pid: u32) -> bool {
        self.images.iter().any(|it| it.0 == pid)
    }

    pub fn is_current(&self) -> bool {
        let holds = |at| open_pipe(at).and_then(rustix::io::ioctl_fionread);
        self.pipes.iter().all(|&(at, len)| holds(at) == Ok(len as u64))
            && self.images.iter().all(|&(pid, inode)| inode_of_image(pid) == Some(inode))
    }
}

enum Obstacle {
    /// It may be gone in a moment.
    Passing(String),
    Lasting(String),
}

#[derive(Clone, Copy)]
enum Holder {
    Companion(usize, RawFd),
    Ancestor(usize, RawFd),
    Rank(RawFd),
}

impl Holders {
    fn add(&mut self, holder: Holder) {
        match holder {
            Holder::Companion(place, fd) => self.companions.push((place, fd)),
            Holder::Ancestor(place, fd) => self.ancestors.push((place, fd)),
            Holder::Rank(fd) => self.rank.push(fd),
        }
    }
}

fn inode_of_image(pid: u32) -> Option<u64> {
    rustix::fs::stat(format!("/proc/{pid}/fd/{}", fd::IMAGE)).ok().map(|it| it.st_ino)
}

pub(super) fn stamp_at(link: &str) -> Option<(u64, i64, u32)> {
    let status = rustix::fs::statx(CWD, link, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS).ok()?;
    Some((status.stx_size, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec))
}

fn open_pipe((pid, fd): Where) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(format!("/proc/{pid}/fd/{fd}"), OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
}

/// Its capacity and its contents, which stay where they are.
fn copy_pipe(at: Where) -> rustix::io::Result<(usize, Vec<u8>)> {
    let original = open_pipe(at)?;
    let capacity = pipe::fcntl_getpipe_size(&original)?;
    let mut contents = vec![0; rustix::io::ioctl_fionread(&original)? as usize];
    if !contents.is_empty() {
        let (copy, entrance) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
        pipe::fcntl_setpipe_size(&entrance, capacity)?;
        pipe::tee(&original, entrance, capacity, SpliceFlags::NONBLOCK)?;
        let len = rustix::io::read(copy, &mut contents[..])?;
        contents.truncate(len);
    }
    Ok((capacity, contents))
}

/// The rank's own commands are not among them, nor what the job is trusted to do without.
fn list() -> Vec<u32> {
    let is_command = |pid| !procfs::link(pid, &format!("fd/{}", fd::LENT_BOARD)).is_empty();
    let mut pids = family::beside(true);
    pids.retain(|&pid| !is_command(pid) && !crate::background::is_trusted_to_go(pid));
    pids
}

fn lasting(pid: u32, what: &str) -> Obstacle {
    Obstacle::Lasting(format!("`{}` {what}", procfs::name(pid)))
}

fn look(request: u32) -> Result<Vec<(u32, u64)>, Obstacle> {
    let is_answer = |pid, kind| image::published(pid, kind) == Some(request.to_string());
    let look_at = |pid| match inode_of_image(pid) {
        Some(inode) if is_answer(pid, RESTING) => Ok((pid, inode)),
        _ if is_answer(pid, REFUSAL) => {
            Err(lasting(pid, &format!("cannot be captured ({})", String::from_utf8_lossy(&image::read(pid)))))
        }
        _ => Err(Obstacle::Passing(format!("`{}` does not come to rest", procfs::name(pid)))),
    };
    list().into_iter().map(look_at).collect()
}

fn unsettled() -> Obstacle {
    Obstacle::Passing("its processes do not come to rest".into())
}

/// Those that live come first. The `line` is the rank and its live ancestors.
fn describe_members(pids: &[u32], line: &[u32]) -> Result<Vec<Member>, Obstacle> {
    let listed = Vec::from_iter(board().members());
    let restored = |pid| listed.iter().find(|it| it.life == Life::Running(pid));
    let shown = |pid| restored(pid).map_or(pid, |it| it.first);
    let ranks_groups = Vec::from_iter(line.iter().map(|&pid| procfs::group(pid)));
    let describe = |pid, life| {
        let parent = procfs::parent(pid).filter(|it| pids.contains(it) || line[1..].contains(it));
        let group = procfs::group(pid).filter(|&it| !ranks_groups.contains(&Some(it))).map_or(0, shown);
        let parent = restored(pid).map_or(parent.map_or(0, shown), |it| it.parent);
        Member { first: shown(pid), parent, group, life }
    };
    let mut members = Vec::from_iter(pids.iter().map(|&pid| describe(pid, Life::Starting)));
    for child in pids.iter().chain(&line[1..]).flat_map(|&pid| procfs::children(pid)) {
        if let Some(status) = procfs::status_of_zombie(child) {
            members.push(describe(child, Life::Ended(status)));
        } else if !pids.contains(&child)
            && !line.contains(&child)
            && !crate::background::is_trusted_to_go(child)
        {
            return Err(unsettled());
        }
    }
    for member in &listed {
        match member.life {
            Life::Running(pid) if !pids.contains(&pid) && pid != line[0] => return Err(unsettled()),
            Life::Ended(_) => members.push(*member),
            _ => {}
        }
    }
    Ok(members)
}

/// Also gives what [`Sight::pipes`] has.
fn describe_pipes(held: &[(Holder, Where)]) -> Result<(Vec<Pipe>, Vec<Level>), Obstacle> {
    let held = Vec::from_iter(held.iter().filter_map(|&(holder, at)| Some((pipe_at(at)?, holder, at))));
    let (mut seen, mut pipes, mut watched) = (Vec::new(), Vec::new(), Vec::new());
    for (name, holder, first) in &held {
        // What an ancestor writes to may have lost its reader.
        let is_spare = matches!(holder, Holder::Ancestor(..)) && first.0 == real_pid() as u32;
        let is_kept = matches!(holder, Holder::Companion(..)) || is_spare;
        if !is_kept || seen.contains(&name) {
            continue;
        }
        seen.push(name);
        let mut ends = <[Holders; 2]>::default();
        for &(_, holder, at) in held.iter().filter(|it| it.0 == *name) {
            let flags = flags_and_offset(at).ok_or_else(unsettled)?.0;
            let end = match (flags as i32 & libc::O_ACCMODE, holder) {
                (libc::O_WRONLY, _) => &mut ends[1],
                (libc::O_RDONLY, Holder::Companion(..)) => &mut ends[0],
                _ => return Err(lasting(first.0, "has a pipe that the program or its script reads")),
            };
            end.flags = flags;
            end.add(holder);
        }
        let (capacity, contents) = copy_pipe(*first).map_err(|_| unsettled())?;
        watched.push((*first, contents.len()));
        pipes.push(Pipe { capacity, contents, ends });
    }
    Ok((pipes, watched))
}

impl Session<'_> {
    pub(in crate::script) fn keep_companions(&mut self) {
        let companions = &mut self.processes.companions;
        // The script's images may still expect one that has ended.
        let was_any = self.processes.background.hindrance().is_some() && self.processes.script.has_images();
        let is_any = self.processes.detached.is_some() || !companions.spares.is_empty() || was_any;
        if !is_any && board().companions_epoch() == 0 {
            return companions.refusal = None;
        }
        members::require_keeper();
        self.note_line();
        let companions = &mut self.processes.companions;
        companions.request += 1;
        let request = companions.request;
        board().set_image_request(request);
        let deadline = clock() + if companions.refusal.is_some() { PATIENCE.1 } else { PATIENCE.0 };
        let (kept, refusal) = loop {
            match self.collect(request) {
                Ok(kept) => break (Some(kept), None),
                Err(Obstacle::Passing(_)) if clock() < deadline => {}
                Err(Obstacle::Passing(reason) | Obstacle::Lasting(reason)) => break (None, Some(reason)),
            }
            sleep(NAP);
        };
        let kept = kept.filter(|kept| !kept.members.is_empty() || !kept.pipes.is_empty());
        if kept.is_some() || board().companions_epoch() != 0 {
            fence::begin_epoch_of_companions(request);
        }
        if refusal.is_some() {
            board().set_image_request(0);
            self.processes
                .detached
                .get_or_insert_with(|| "it has left a process running beside the rank".into());
        }
        super::feeding::note(kept.as_ref());
        self.processes.companions.unconfirmed = board().unconfirmed_files();
        (self.processes.companions.kept, self.processes.companions.refusal) = (kept, refusal);
    }

    fn collect(&mut self, request: u32) -> Result<Kept, Obstacle> {
        let (seen, rank) = (look(request)?, real_pid() as u32);
        let (pids, ancestors) = (Vec::from_iter(seen.iter().map(|it| it.0)), family::ancestors(rank));
        // The program might wait for it.
        if let Some(&child) =
            pids.iter().find(|&&pid| procfs::parent(pid) == Some(rank) && joining::has_forked())
        {
            return Err(lasting(child, "is a child of the program"));
        }
        if let Some(&pid) = pids.first().filter(|_| board().is_companion_watched()) {
            return Err(lasting(pid, "may be watched by another rank"));
        }
        let members = describe_members(&pids, &[&[rank], &ancestors[..]].concat())?;
        if self.processes.script.hindrance().is_some() {
            return Err(Obstacle::Lasting("its script does not simply wait".into()));
        } else if !self.refresh_ancestors() {
            return Err(unsettled());
        } else if members.len() + self.processes.companions.line.len() > MOST_MEMBERS {
            return Err(Obstacle::Lasting("there are too many processes".into()));
        }
        let held = self.list_descriptors(&pids, &ancestors);
        let (pipes, watched) = describe_pipes(&held)?;
        let files = self.describe_files(&pids, &held);
        let images = Vec::from_iter(pids.iter().map(|&pid| image::read(pid)));
        let is_still = look(request)? == seen
            && describe_members(&pids, &[&[rank], &ancestors[..]].concat())? == members;
        is_still.then_some(()).ok_or_else(unsettled)?;
        Ok(Kept {
            members,
            images,
            files: files?,
            pipes,
            has_looked_late: board().has_looked_late(),
            sight: Sight { images: seen, pipes: watched },
        })
    }

    /// The companions' come first.
    fn list_descriptors(&self, pids: &[u32], ancestors: &[u32]) -> Vec<(Holder, Where)> {
        let (rank, spares) = (real_pid() as u32, &self.processes.companions.spares);
        let mut held = Vec::new();
        for (line, holder) in [(pids, Holder::Companion as fn(_, _) -> _), (ancestors, Holder::Ancestor)] {
            for (place, &pid) in line.iter().enumerate() {
                held.extend(descriptors(pid).map(|fd| (holder(place, fd), (pid, fd))));
            }
        }
        for own in descriptors(rank) {
            match spares.iter().find(|spare| spare.0 == own) {
                Some((_, all)) => {
                    held.extend(all.iter().map(|&(place, fd)| (Holder::Ancestor(place, fd), (rank, own))))
                }
                None => held.push((Holder::Rank(own), (rank, own))),
            }
        }
        held
    }

    /// The companions' named files and working directories.
    fn describe_files(
        &mut self,
        pids: &[u32],
        held: &[(Holder, Where)],
    ) -> Result<Vec<(Found, Holders)>, Obstacle> {
        let mut files: Vec<(Found, Holders)> = Vec::new();
        for (place, &pid) in pids.iter().enumerate() {
            let found = self.files().identify_for_script(&format!("/proc/{pid}/cwd"), libc::O_PATH, 0);
            let found = found.ok_or_else(|| lasting(pid, "has lost its working directory"))?;
            files.push((found, Holders { companions: vec![(place, libc::AT_FDCWD)], ..Holders::default() }));
        }
        let path_at = |(pid, fd): Where| procfs::link(pid, &format!("fd/{fd}"));
        for &(holder, at @ (pid, fd)) in held {
            let Holder::Companion(place, _) = holder else { break };
            let (path, link) = (path_at(at), format!("/proc/{pid}/fd/{fd}"));
            // It has yet to close the descriptor by which it made its image.
            if path.strip_prefix(b"/memfd:").is_some_and(|it| it.starts_with(RESTING.as_bytes())) {
                return Err(unsettled());
            } else if !locks_shown_by(pid, fd).is_empty() {
                return Err(lasting(pid, "has a lock"));
            }
            let Some((flags, offset)) = describe(at) else {
                let status = rustix::fs::stat(&link).map_err(|_| unsettled())?;
                let is_input = board().input() == Some([status.st_dev, status.st_ino]);
                if is_input || regrow_files::is_deleted(&status, &path) || path.starts_with(b"anon_inode:") {
                    return Err(lasting(pid, "has the job's stdin, or a file that has no name"));
                }
                continue;
            };
            let is_generated = path.starts_with(b"/proc/") || path.starts_with(b"/sys/");
            if is_generated || files.iter().any(|it| it.1.companions.contains(&(place, fd))) {
                continue;
            }
            let is_written = flags as i32 & libc::O_ACCMODE != 0 && flags as i32 & libc::O_APPEND == 0;
            let stamp = stamp_at(&link).filter(|_| is_written);
            let mut holders = Holders { flags, stamp, ..Holders::default() };
            let is_like =
                |it: &&(Holder, Where)| path_at(it.1) == path && describe(it.1) == Some((flags, offset));
            for &(other, there) in held.iter().filter(is_like) {
                // An offset means nothing to those who append.
                let is_apart =
                    flags as i32 & (libc::O_APPEND | libc::O_ACCMODE) == libc::O_APPEND | libc::O_WRONLY;
                match (are_distinct(at, there), other) {
                    _ if there == at => holders.add(other),
                    _ if is_apart => {}
                    (Some(true), _) => {}
                    (None, _) | (_, Holder::Rank(_)) => {
                        return Err(lasting(pid, "may share its place in a file with the program"));
                    }
                    _ => holders.add(other),
                }
            }
            let found = self.files().identify_for_script(&link, flags as i32, offset);
            files.push((found.ok_or_else(|| lasting(pid, "has a file that cannot be identified"))?, holders));
        }
        Ok(files)
    }
}
