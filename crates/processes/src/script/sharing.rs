//! The named files and working directories of a script's processes.
//!
//! An image has only their paths, which may lead elsewhere by the time it is restored. It would also get a description of
//! its own, at a stale offset, where several processes shared one: `exec >log`. So the rank notes each as it does its own,
//! opens it again once, where it was left, and `regrow __finish` gives that to all who had it.

use crate::Session;
use libc::AT_FDCWD;
use regrow_files::session::Layer;
use regrow_files::{Found, Kept, keep_for_script, locks_shown_by};
use regrow_shm::fd;
use regrow_sys::paths::show;
use regrow_sys::process::real_pid;
use regrow_sys::procfs::{self, flags_and_offset, path_of};
use regrow_sys::{Syscall, borrow, raw};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, OFlags, SeekFrom};
use std::os::fd::{OwnedFd, RawFd};

const KCMP_FILE: usize = 0;

/// An open file description, or a working directory.
pub struct Named {
    /// As it was when the script was captured, but for the offset, which is that of the latest capture.
    pub found: Found,
    /// The rank's number for the description, if it has it too.
    pub own: Option<u64>,
    /// Places in the line of ancestors, each with a descriptor or `AT_FDCWD`.
    pub holders: Vec<(usize, RawFd)>,
    /// Where `/proc` shows it, while the script lives.
    link: String,
    /// What it held at the latest capture, if it is an input that had been deleted.
    remains: Option<Kept>,
    /// The rank has been resumed with those.
    is_copy: bool,
    /// It was written at its end, perhaps by a process that no restore brings back, and that may have gone on since.
    follows_end: bool,
}

impl Named {
    fn new(found: Found, own: Option<u64>, (place, pid, fd): (usize, u32, RawFd)) -> Named {
        let link = if fd == AT_FDCWD { format!("/proc/{pid}/cwd") } else { format!("/proc/{pid}/fd/{fd}") };
        Named {
            found,
            own,
            holders: vec![(place, fd)],
            link,
            remains: None,
            is_copy: false,
            follows_end: false,
        }
    }

    /// A process beside the rank may have moved the offset, and ended. `at` has the description now.
    pub(super) fn follow_offset(&mut self, at: (u32, RawFd), has_lost_writer: bool) {
        let len = rustix::fs::stat(format!("/proc/{}/fd/{}", at.0, at.1)).map(|it| it.st_size as u64);
        if let Some((flags, offset)) = flags_and_offset(at).filter(|_| self.own.is_none()) {
            let is_written = flags as i32 & libc::O_ACCMODE == libc::O_WRONLY;
            self.found.offset = offset;
            self.follows_end |= has_lost_writer && is_written && len.is_ok_and(|len| len <= offset);
        }
    }

    /// Call at each capture while the script lives.
    pub(super) fn keep_if_deleted(&mut self) {
        self.remains = keep_for_script(&self.link, &self.found);
    }

    pub fn is_kept(&self) -> bool {
        self.remains.is_some()
    }

    /// Only an archive shows that no rank has gone on to change it.
    pub(super) fn take_up_copy(&mut self) {
        self.is_copy = self.remains.is_some();
    }

    /// The name of a file that the script may write, if that can no longer be found. The rank looks after those that it has too.
    pub(super) fn look_for_loss(&mut self) -> Option<String> {
        let is_lost =
            self.own.is_none() && !regrow_files::session::Session::can_find_for_script(&mut self.found);
        is_lost.then(|| show(&self.found.at.path).into_owned())
    }
}

pub fn descriptors(pid: u32) -> impl Iterator<Item = RawFd> {
    procfs::list(&format!("/proc/{pid}/fd")).map(|fd| fd as RawFd).filter(|fd| !fd::UNCAPTURED.contains(fd))
}

/// The flags and offset of a directory, or of a regular file that has a name.
pub fn describe((pid, fd): (u32, RawFd)) -> Option<(u32, u64)> {
    let status = rustix::fs::stat(format!("/proc/{pid}/fd/{fd}")).ok()?;
    let kind = FileType::from_raw_mode(status.st_mode);
    let has_name = !regrow_files::is_deleted(&status, &procfs::link(pid, &format!("fd/{fd}")));
    ((kind.is_file() || kind.is_dir()) && has_name).then(|| flags_and_offset((pid, fd)))?
}

/// The name of the pipe, unless it has one in a directory or is the daemon's.
pub fn pipe_at((pid, fd): (u32, RawFd)) -> Option<Vec<u8>> {
    let name = Some(procfs::link(pid, &format!("fd/{fd}"))).filter(|it| it.starts_with(b"pipe:"))?;
    let is_input =
        super::board().input().is_some_and(|[_, inode]| name == format!("pipe:[{inode}]").as_bytes());
    (!is_input && !fd::OUTPUTS.map(path_of).contains(&name)).then_some(name)
}

/// Its descriptors of such pipes that it only writes to. An ancestor's image leaves those to the rank.
pub fn outlets(pid: u32) -> Vec<RawFd> {
    let pipes = Vec::from_iter(descriptors(pid).filter_map(|fd| Some((fd, pipe_at((pid, fd))?))));
    let writes =
        |fd| flags_and_offset((pid, fd)).is_some_and(|it| it.0 as i32 & libc::O_ACCMODE == libc::O_WRONLY);
    let is_outlet = |name| pipes.iter().filter(|it| &it.1 == name).all(|it| writes(it.0));
    let has_reader = |fd| {
        let end = rustix::fs::open(
            format!("/proc/{pid}/fd/{fd}"),
            OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC,
            rustix::fs::Mode::empty(),
        );
        end.is_ok_and(|end| {
            poll(&mut [PollFd::new(&end, PollFlags::empty())], Some(&Default::default())) == Ok(0)
        })
    };
    pipes.iter().filter(|it| is_outlet(&it.1) && has_reader(it.0)).map(|it| it.0).collect()
}

/// A flag that means nothing to a regular file shows through every descriptor of its description.
fn is_shared_with_rank(own: RawFd, other: (u32, RawFd)) -> bool {
    let (Ok(flags), before) = (rustix::fs::fcntl_getfl(borrow(own)), describe(other)) else { return false };
    let _ = rustix::fs::fcntl_setfl(borrow(own), flags ^ OFlags::NONBLOCK);
    let seen = describe(other);
    let _ = rustix::fs::fcntl_setfl(borrow(own), flags);
    seen != before
}

/// Whether they have two descriptions. `None` where a sandbox forbids asking.
pub fn are_distinct(one: (u32, RawFd), other: (u32, RawFd)) -> Option<bool> {
    let args = [one.0 as usize, other.0 as usize, KCMP_FILE, one.1 as usize, other.1 as usize, 0];
    let order = Syscall { number: libc::SYS_kcmp, args }.execute_for_regrow();
    (order >= 0).then_some(order > 0)
}

/// In the rank: a file that `pid` may write at the rank's own offset.
pub fn output_shared_with_rank(pid: u32) -> Option<String> {
    let outputs = |pid| {
        descriptors(pid).filter_map(move |fd| {
            let flags = describe((pid, fd))?.0 as i32;
            let has_place = flags & libc::O_ACCMODE != libc::O_RDONLY && flags & libc::O_APPEND == 0;
            has_place.then(|| ((pid, fd), procfs::link(pid, &format!("fd/{fd}"))))
        })
    };
    let own = Vec::from_iter(outputs(real_pid() as u32));
    let is_shared = |(at, path): &(_, Vec<u8>)| {
        own.iter().any(|it| it.1 == *path && are_distinct(it.0, *at) != Some(true))
    };
    outputs(pid).find(is_shared).map(|it| show(&it.1).into())
}

impl Session<'_> {
    /// The ancestors must be waiting.
    pub(super) fn find_named(&mut self, ancestors: &[u32]) -> Result<Vec<Named>, String> {
        let (own, mut all) = (self.files.placeholders(), Vec::<Named>::new());
        for (place, &pid) in ancestors.iter().enumerate() {
            let unknown = |what| format!("{what} of `{}` cannot be identified", procfs::name(pid));
            let found = self.files().identify_for_script(&format!("/proc/{pid}/cwd"), libc::O_PATH, 0);
            let found = found.ok_or_else(|| unknown("the working directory"))?;
            all.push(Named::new(found, None, (place, pid, AT_FDCWD)));
            for fd in descriptors(pid) {
                let Some((flags, offset)) = describe((pid, fd)) else {
                    if locks_shown_by(pid, fd).is_empty() {
                        continue;
                    }
                    return Err(unknown("a locked file"));
                };
                let found =
                    self.files().identify_for_script(&format!("/proc/{pid}/fd/{fd}"), flags as i32, offset);
                let found = found.ok_or_else(|| unknown("an open file"))?;
                let own = own.iter().find(|&&own| is_shared_with_rank(own, (pid, fd)));
                let own = own.map(|&own| self.files().watch_description(own));
                let mut is_known = true;
                let same = all.iter_mut().find(|Named { found: other, own: others_own, holders, .. }| {
                    let first = (ancestors[holders[0].0], holders[0].1);
                    first.1 != AT_FDCWD
                        && (&other.at.path, other.flags, other.offset, *others_own)
                            == (&found.at.path, found.flags, offset, own)
                        && (own.is_some() || {
                            let answer = are_distinct(first, (pid, fd));
                            is_known &= answer.is_some();
                            answer != Some(true)
                        })
                });
                if !is_known {
                    let name = show(&found.at.path);
                    return Err(format!(
                        "the system does not say whether its descriptors of {name} share an offset"
                    ));
                }
                match same {
                    Some(same) => same.holders.push((place, fd)),
                    None => all.push(Named::new(found, own, (place, pid, fd))),
                }
            }
        }
        // An image knows best what its process has open in its own directory in `/proc`.
        all.retain(|Named { found, own, holders, .. }| {
            let is_private = own.is_none() && holders.iter().all(|holder| holder.0 == holders[0].0);
            !(is_private && holders[0].1 != AT_FDCWD && found.at.path.starts_with(b"/proc/"))
        });
        for Named { found, own, holders, .. } in &all {
            let holders = holders.iter().map(|&(place, fd)| (place, ancestors[place], fd));
            self.files().note_script_file(found, *own, holders);
        }
        Ok(all)
    }

    /// `None` if the file is gone. Nothing can stand in for a working directory, so without that the job halts.
    pub(super) fn open_named(&mut self, named: &Named) -> Option<OwnedFd> {
        let mut found = named.found.clone();
        if let Some(own) = named.own {
            (found.at.path, found.offset) = self.files().last_known(own);
        }
        if let Some(remains) = named.remains.as_ref().filter(|_| named.is_copy) {
            return remains.copy(&found).ok();
        }
        let name = show(&found.at.path).into_owned();
        match self.files().open_for_script(found) {
            Err(reason) if named.holders[0].1 == AT_FDCWD => self.recorder.halt(format!(
                "the script that started it had {name} as its working directory, and that cannot be opened \
                 again: {reason}"
            )),
            Ok(file) if named.follows_end => rustix::fs::seek(&file, SeekFrom::End(0)).ok().map(|_| file),
            opened => opened.ok(),
        }
    }
}

/// An argument of `regrow __finish`: `FILE:PLACE FD PLACE FD ...`.
pub fn argument(file: RawFd, holders: &[(usize, RawFd)]) -> Vec<u8> {
    let holders = Vec::from_iter(holders.iter().map(|(place, fd)| format!("{place} {fd}")));
    format!("{file}:{}", holders.join(" ")).into_bytes()
}

/// The `regrow` command with its arguments, ready for a process that may not allocate.
pub struct Command {
    _words: Vec<Vec<u8>>,
    arguments: Vec<usize>,
}

impl Command {
    pub fn new(mut words: Vec<Vec<u8>>) -> Command {
        words.insert(0, super::board().regrow());
        words.iter_mut().for_each(|word| word.push(0));
        let arguments = words.iter().map(|word| word.as_ptr() as usize).chain([0]).collect();
        Command { _words: words, arguments }
    }

    pub fn exec(&self) -> rustix::io::Errno {
        let (list, empty) = (self.arguments.as_ptr(), &raw const self.arguments[self.arguments.len() - 1]);
        let failed = raw(libc::SYS_execve, [self.arguments[0], list as usize, empty as usize, 0]);
        rustix::io::Errno::from_raw_os_error(-failed as i32)
    }
}
