//! What a rank or its script has left running when it exits, such as `tee` or a `gzip` in the background.
//!
//! The exit is reported only once those have ended, so that the job's output and files are whole. MPICH waits too, even
//! for a process whose output goes elsewhere. But the wait has an end, and a process that is idle then may be a monitor, or
//! may be waiting for a queue or a tape. Nothing tells which, so the job does not end with 0.

use crate::blocking::{self, Blocking};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::FlockOperation;
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

/// How long any such process is given, even after a rank that has failed.
const GRACE: Duration = Duration::from_secs(2);
/// The least time for which they must all have been idle before they are taken for helpers that never end.
/// It is all that is given to those with a session of their own, which are servers such as `ssh-agent`.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
/// How long they are waited for if they stay busy, unless they may be idle for longer than that.
const LONGEST_WAIT: Duration = Duration::from_secs(6 * 3600);
/// These do no work of their own, unless `cat` is copying into a file.
const PASSIVE: [&str; 3] = ["sleep", "tail", "cat"];
const NAP: Duration = Duration::from_millis(10);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Less than this in each second is idle: a twentieth of a core, in the kernel's ticks, or so many bytes.
const BUSY: (u64, u64) = (5, 100_000);

pub enum Report {
    /// The grace has passed, and the named process is still there.
    Awaited(String),
    /// The named process is not worth waiting for.
    Left(String),
    /// It has been waited for long enough, though it may have a file to finish.
    Unfinished(String),
    Gone,
}

/// What only processes of the rank have open: its pipes for output, and its board.
pub struct Traces<F> {
    pub pipes: [F; 2],
    pub board: F,
}

impl Traces<&File> {
    /// The script's processes cannot close the pipes, and the rank's descendants hold a lock on the board.
    pub fn are_held(&self) -> bool {
        let mut pipes = self.pipes.map(|pipe| PollFd::new(pipe, PollFlags::empty()));
        let _ = rustix::event::poll(&mut pipes, Some(&Timespec::default()));
        let locked = rustix::fs::flock(self.board, FlockOperation::NonBlockingLockExclusive);
        let _ = rustix::fs::flock(self.board, FlockOperation::Unlock);
        locked == Err(rustix::io::Errno::WOULDBLOCK)
            || pipes.iter().any(|pipe| !pipe.revents().contains(PollFlags::HUP))
    }

    /// Has a thread wait, since reading about a process can wait for that process.
    pub fn watch(&self, patience: Duration) -> io::Result<Receiver<Report>> {
        let (pipes, board) =
            ([self.pipes[0].try_clone()?, self.pipes[1].try_clone()?], self.board.try_clone()?);
        let (sender, reports) = mpsc::channel();
        blocking::spawn("leftovers", move |blocking| {
            let traces = Traces { pipes: pipes.each_ref(), board: &board };
            let (idle, busy) = (patience.max(LEAST_PATIENCE), patience.max(LONGEST_WAIT));
            let _ = sender.send(traces.wait(idle, busy, &sender, blocking));
        })?;
        Ok(reports)
    }

    fn wait(
        &self,
        patience: Duration,
        longest: Duration,
        reports: &Sender<Report>,
        blocking: &Blocking,
    ) -> Report {
        let (mut nap, mut since, exited) = (GRACE, None, Instant::now());
        while !self.are_gone_within(std::mem::replace(&mut nap, LOOK_EVERY), blocking) {
            let found = self.find(blocking);
            // The relay of a child's output is a `cat`, which would tell the user nothing.
            let order = |it: &&Leftover| PASSIVE.iter().position(|&name| name == it.name);
            let name = found.iter().min_by_key(order).map_or("?", |it| &it.name).to_owned();
            let are_servers = !found.is_empty() && found.iter().all(|it| it.has_own_session);
            let patience = if are_servers { LEAST_PATIENCE } else { patience };
            let work = found.iter().fold((0, 0), |sum, it| (sum.0 + it.work.0, sum.1 + it.work.1));
            let (began, before): (Instant, (u64, u64)) = *since.get_or_insert((Instant::now(), work));
            let seconds = patience.as_secs();
            // One that waits for the console to take its output is not idle.
            let is_busy = work.0.abs_diff(before.0) > BUSY.0.saturating_mul(seconds)
                || work.1.abs_diff(before.1) > BUSY.1.saturating_mul(seconds)
                || self
                    .pipes
                    .iter()
                    .any(|pipe| rustix::io::ioctl_fionread(pipe).is_ok_and(|len| len >= 4096));
            if exited.elapsed() > longest || !is_busy && began.elapsed() > patience {
                let may_have_work = is_busy || found.iter().any(|it| !it.has_own_session && !it.is_passive);
                return if may_have_work { Report::Unfinished(name) } else { Report::Left(name) };
            } else if is_busy {
                since = None;
            }
            if reports.send(Report::Awaited(name)).is_err() {
                break;
            }
        }
        Report::Gone
    }

    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn are_gone_within(&self, time: Duration, _: &Blocking) -> bool {
        let began = Instant::now();
        while self.are_held() {
            if began.elapsed() > time {
                return false;
            }
            std::thread::sleep(NAP);
        }
        true
    }

    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn find(&self, _: &Blocking) -> Vec<Leftover> {
        let inode = |file: &File| file.metadata().map_or(0, |status| status.ino());
        let pipes = self.pipes.map(|pipe| PathBuf::from(format!("pipe:[{}]", inode(pipe))));
        let list = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
        let number = |path: &Path| path.file_name()?.to_str()?.parse::<i32>().ok();
        // `getsid` cannot give the session of a kernel thread, which is zero.
        let session = |process: &Path| {
            let stat = fs::read_to_string(process.join("stat")).ok()?;
            stat.rsplit(')').next()?.split_whitespace().nth(3)?.parse::<u32>().ok()
        };
        let ours = session("/proc/self".as_ref());
        // The pipes into which something may yet be written, by any process of this machine.
        let mut live_pipes = HashSet::new();
        let examine = |process: PathBuf| {
            number(&process).filter(|&pid| pid as u32 != std::process::id())?;
            let (mut is_ours, mut held) = (false, Vec::new());
            for descriptor in list(&process.join("fd")) {
                let Ok(target) = fs::read_link(&descriptor) else { continue };
                is_ours |= pipes.contains(&target)
                    || target.to_string_lossy().starts_with("/memfd:regrow-board")
                        && fs::metadata(&descriptor).is_ok_and(|it| it.ino() == inode(self.board));
                held.extend(Some(target).filter(|it| it.to_string_lossy().starts_with("pipe:")));
            }
            let read = |name| fs::read_to_string(process.join(name)).unwrap_or_default();
            let sum = |text: &str, skipped, count| -> u64 {
                text.split_whitespace()
                    .skip(skipped)
                    .take(count)
                    .filter_map(|it| it.parse::<u64>().ok())
                    .sum()
            };
            let is_passive =
                |name: &str| PASSIVE.contains(&name) && !(name == "cat" && process.join("fd/1").is_file());
            let name = read("comm").trim().to_owned();
            let has_own_session = session(&process) != ours;
            // One that is held up anywhere else may still have something to write.
            let is_waiting_tee =
                name == "tee" && is_ours && !has_own_session && read("wchan").contains("pipe_read");
            let awaited = is_waiting_tee.then(|| fs::read_link(process.join("fd/0")).ok()).flatten();
            let awaited = awaited.filter(|input| held.contains(input));
            if awaited.is_none() && name != "sleep" && name != "tail" {
                live_pipes.extend(held);
            }
            is_ours.then(|| Leftover {
                is_passive: is_passive(&name),
                awaited,
                name,
                has_own_session,
                work: (sum(read("stat").rsplit(')').next().unwrap_or(""), 11, 4), sum(&read("io"), 0, 4)),
            })
        };
        let mut found: Vec<Leftover> = list("/proc".as_ref()).filter_map(examine).collect();
        for it in &mut found {
            it.is_passive |= it.awaited.as_ref().is_some_and(|pipe| !live_pipes.contains(pipe));
        }
        found
    }
}

struct Leftover {
    name: String,
    has_own_session: bool,
    is_passive: bool,
    /// The pipe on which it waits, if it is a `tee` that has written all that it was given.
    awaited: Option<PathBuf>,
    /// The ticks of processor time that it and its children have used, and the bytes that they have read and written.
    work: (u64, u64),
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::fd::OwnedFd;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "a test may wait")]
    fn the_wait_for_a_process_that_is_never_idle_has_an_end() {
        let (pipe, entrance) = io::pipe().unwrap();
        let mut busy = std::process::Command::new("yes").stdout(entrance).spawn().unwrap();
        let (pipe, board) = (File::from(OwnedFd::from(pipe)), tempfile::tempfile().unwrap());
        let (sender, reports) = mpsc::channel();
        let wait = move |blocking: &Blocking| {
            let (traces, (awaited, _kept)) = (Traces { pipes: [&pipe; 2], board: &board }, mpsc::channel());
            let _ = sender.send(traces.wait(LONGEST_WAIT, Duration::ZERO, &awaited, blocking));
        };
        blocking::spawn("leftovers", wait).unwrap();
        let report = reports.recv_timeout(Duration::from_secs(120));
        let _ = busy.kill();
        busy.wait().unwrap();
        assert!(matches!(report, Ok(Report::Unfinished(_))));
    }
}
