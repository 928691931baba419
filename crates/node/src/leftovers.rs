//! What a rank or its script has left running when it exits, such as `tee` or a `gzip` in the background.
//!
//! The exit is reported only once those have ended, so that the job's output and files are whole. MPICH waits too, even
//! for a process whose output goes elsewhere. But the wait has an end, and a process that is idle then may be a monitor, or
//! may be waiting for a queue or a tape. Nothing tells which, so the job ends with 0 only if all that is left is
//! known to have no work. A filter shows what it still has only at the end of its input, so it is given that first.
//!
//! Each such process is one of the daemon's [`orphans`], or descends from one. An orphan that shows no sign of any rank counts
//! for all of them.

use crate::blocking::{self, Blocking};
use crate::orphans;
use regrow_shm::{Board, fd};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::FlockOperation;
use rustix::process::{Pid, PidfdFlags, Signal};
use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

/// How long any such process is given, even after a rank that has failed.
const GRACE: Duration = Duration::from_secs(2);
/// The least time for which they must all have been idle before they are taken for helpers that never end.
/// It is all that is given to servers such as `ssh-agent`.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
/// How long they are waited for if they stay busy, unless they may be idle for longer than that.
const LONGEST_WAIT: Duration = Duration::from_secs(6 * 3600);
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
        let (mut nap, mut since, exited, mut has_closed) = (GRACE, None, Instant::now(), false);
        while !self.are_gone_within(std::mem::replace(&mut nap, LOOK_EVERY), blocking) {
            let found = self.find(blocking);
            let name = found.iter().min_by_key(|it| it.kind).map_or("?", |it| &it.name).to_owned();
            let has = |kind| found.iter().any(|it| it.kind == kind);
            let are_servers = has(Kind::Server) && !has(Kind::Worker) && !has(Kind::Waiter);
            let patience = if are_servers || has_closed { LEAST_PATIENCE } else { patience };
            let work = found
                .iter()
                .fold((0, 0, 0), |sum, it| (sum.0 + it.work.0, sum.1 + it.work.1, sum.2 + it.written));
            let (began, before): (Instant, (u64, u64, u64)) = *since.get_or_insert((Instant::now(), work));
            let seconds = patience.as_secs();
            // One that waits for the console to take its output is not idle.
            let is_busy = work.0.abs_diff(before.0) > BUSY.0.saturating_mul(seconds)
                || work.1.abs_diff(before.1) > BUSY.1.saturating_mul(seconds)
                || work.2 != before.2
                || self
                    .pipes
                    .iter()
                    .any(|pipe| rustix::io::ioctl_fionread(pipe).is_ok_and(|len| len >= 4096));
            let is_late = exited.elapsed() > longest;
            if is_late || !is_busy && began.elapsed() > patience {
                if !is_busy && !has(Kind::Worker) {
                    orphans::dismiss(&self.orphans(blocking));
                    return Report::Left(name);
                } else if is_late || has_closed || !end_waiters(&found) {
                    orphans::dismiss(&self.orphans(blocking));
                    return Report::Unfinished(name);
                }
                (has_closed, since) = (true, None);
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
    fn are_gone_within(&self, time: Duration, blocking: &Blocking) -> bool {
        let began = Instant::now();
        while self.are_held() || !self.orphans(blocking).is_empty() {
            if began.elapsed() > time {
                return false;
            }
            std::thread::sleep(NAP);
        }
        true
    }

    /// Those that are not known to be another rank's, or an earlier incarnation's.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn orphans(&self, blocking: &Blocking) -> Vec<u32> {
        let is_ours = |&pid: &u32| {
            let board = [fd::BOARD, fd::LENT_BOARD].map(|fd| PathBuf::from(format!("/proc/{pid}/fd/{fd}")));
            let board =
                board.into_iter().find(|link| fs::read_link(link).is_ok_and(|target| is_board(&target)));
            match (board.and_then(|link| fs::metadata(link).ok()), field(pid, GROUP, blocking)) {
                (Some(board), _) => board.ino() == inode(self.board),
                (_, Some(group)) if orphans::is_ranks_group(group) => {
                    Some(group) == Board(self.board).first_process()
                }
                _ => true,
            }
        };
        orphans::list().into_iter().filter(is_ours).collect()
    }

    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn find(&self, blocking: &Blocking) -> Vec<Leftover> {
        let pipes = self.pipes.map(|pipe| PathBuf::from(format!("pipe:[{}]", inode(pipe))));
        let list = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
        let field = |pid, at| field(pid, at, blocking);
        let (own_session, group) = (field(std::process::id(), SESSION), Board(self.board).first_process());
        let orphans = self.orphans(blocking);
        let examine = |process: PathBuf| {
            let pid = process.file_name()?.to_str()?.parse().ok().filter(|&pid| pid != std::process::id())?;
            let held = Vec::from_iter(
                list(&process.join("fd")).filter_map(|link| Some((fs::read_link(&link).ok()?, link))),
            );
            let is_trace = |(target, link): &(PathBuf, PathBuf)| {
                pipes.contains(target)
                    || is_board(target) && fs::metadata(link).is_ok_and(|it| it.ino() == inode(self.board))
            };
            let mut line = std::iter::successors(Some(pid), |&pid| field(pid, PARENT));
            let is_in_group = || group.is_some() && field(pid, GROUP) == group;
            (held.iter().any(is_trace) || is_in_group() || line.any(|pid| orphans.contains(&pid)))
                .then_some(())?;
            // What is read below is of this process, or else a signal through this reaches nobody.
            let pidfd = rustix::process::pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok();
            let read = |name| read(&process.join(name), blocking);
            let (name, stat, command) = (read("comm").trim().to_owned(), read("stat"), read("cmdline"));
            let stat = stat.rsplit(')').next().unwrap_or("").trim_start();
            let sum = |text: &str, skipped, count| -> u64 {
                let numbers = text.split_whitespace().skip(skipped).take(count);
                numbers.filter_map(|it| it.parse::<u64>().ok()).sum()
            };
            let has_own_session = ![own_session, group].contains(&field(pid, SESSION));
            // The kernel hides the descriptors of a program that is set-group-ID, as `ssh-agent` is.
            let is_hidden = || fs::read_dir(process.join("fd")).is_err();
            // MPICH waits for whatever has not let go of the job's output, as a true daemon does.
            let is_attached = held.iter().any(|(target, link)| {
                let is_passed_on =
                    ["pipe:", "/memfd:"].iter().any(|it| target.to_string_lossy().starts_with(it));
                is_passed_on && (link.ends_with("1") || link.ends_with("2"))
            });
            let has_output_file = || held.iter().any(|(_, link)| is_output_file(link, blocking));
            let kind = match &*name {
                _ if stat.is_empty() || stat.starts_with('Z') && field(pid, THREADS) == Some(1) => {
                    return None;
                }
                _ if stat.starts_with(['T', 't']) => Kind::Worker,
                "sleep" => Kind::Waiter,
                "tail" if follows(&command) && !read("wchan").contains("pipe") => Kind::Waiter,
                "cat" if command == "/bin/cat\0" && held.len() == 2 => Kind::Relay,
                _ if is_attached && has_output_file() => Kind::Worker,
                _ if has_own_session && (is_hidden() || listens(&process, &held, blocking)) => Kind::Server,
                _ => Kind::Worker,
            };
            let work = (sum(stat, 11, 4), sum(&read("io"), 0, 4));
            let written = if kind == Kind::Server && is_attached { sum(&read("io"), 10, 2) } else { 0 };
            Some(Leftover { name, kind, pid, parent: sum(stat, 1, 1) as u32, pidfd, work, written })
        };
        list("/proc".as_ref()).filter_map(examine).collect()
    }
}

/// In the order in which they are worth naming.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// It may have work left, as anything may that is not known to have none.
    Worker,
    /// It has a session of its own, and listens on a socket or hides its descriptors.
    Server,
    /// `sleep`, or a `tail` that follows a file.
    Waiter,
    /// Regrow's own, which passes on what the others print.
    Relay,
}

struct Leftover {
    name: String,
    kind: Kind,
    pid: u32,
    parent: u32,
    pidfd: Option<OwnedFd>,
    /// The ticks of processor time that it and its children have used, and the bytes that they have read and written.
    work: (u64, u64),
    /// The bytes that it has written to files, if it is a server that still has the job's output. However few, they keep it from being idle.
    written: u64,
}

/// They may be all that keeps the input of a filter open. Says whether there were any.
fn end_waiters(found: &[Leftover]) -> bool {
    // A parent would take the end for its cue, as a watchdog does.
    let is_orphan = |it: &Leftover| found.iter().all(|other| other.pid != it.parent);
    let waiters = found.iter().filter(|it| it.kind == Kind::Waiter && is_orphan(it));
    let pidfds = waiters.filter_map(|it| it.pidfd.as_ref());
    pidfds.filter(|pidfd| rustix::process::pidfd_send_signal(pidfd, Signal::KILL).is_ok()).count() > 0
}

/// Whether the descriptor at this link in `/proc` can write to a file that has a name.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn is_output_file(link: &Path, _: &Blocking) -> bool {
    fs::symlink_metadata(link).is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
        && fs::metadata(link).is_ok_and(|it| it.is_file() && it.nlink() > 0)
}

fn is_board(target: &Path) -> bool {
    target.to_string_lossy().starts_with("/memfd:regrow-board")
}

#[expect(clippy::disallowed_methods, reason = "the file is in memory")]
fn inode(file: &File) -> u64 {
    file.metadata().map_or(0, |status| status.ino())
}

const PARENT: usize = 1;
const GROUP: usize = 2;
const SESSION: usize = 3;
const THREADS: usize = 17;

/// One of the numbers that follow a process's name, which may contain anything.
fn field(pid: u32, at: usize, blocking: &Blocking) -> Option<u32> {
    let stat = read(format!("/proc/{pid}/stat").as_ref(), blocking);
    stat.rsplit(')').next()?.split_whitespace().nth(at)?.parse().ok()
}

/// Empty if the process has gone.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn read(path: &Path, _: &Blocking) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

/// Whether this command line of `tail` makes it write at once, and never end.
fn follows(command: &str) -> bool {
    let mut options = command.split('\0').filter_map(|word| word.strip_prefix('-'));
    options.any(|it| it.starts_with("-follow") || !it.starts_with('-') && it.contains(['f', 'F']))
}

/// Whether any of the descriptors that the process has `held` is a socket that waits for connections.
fn listens(process: &Path, held: &[(PathBuf, PathBuf)], blocking: &Blocking) -> bool {
    // Each table has the socket's state in its fourth column, and its inode in this one.
    let tables = [("net/unix", "00010000", 6), ("net/tcp", "0A", 9), ("net/tcp6", "0A", 9)];
    tables.into_iter().any(|(table, listening, column)| {
        read(&process.join(table), blocking).lines().any(|line| {
            let field = |at| line.split_whitespace().nth(at).unwrap_or("");
            field(3) == listening
                && held.iter().any(|(target, _)| *target == Path::new(&format!("socket:[{}]", field(column))))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This process holds the pipe in its place. Root could see the descriptors of any process, so it has none.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "a test may wait")]
    fn a_process_whose_descriptors_cannot_be_seen_may_have_work() {
        use std::os::unix::process::CommandExt;
        let (pipe, _entrance) = io::pipe().unwrap();
        let mut command = std::process::Command::new("sh");
        let script = "exec <&- >&- 2>&-; kill -STOP $$";
        let mut unseen = command.args(["-c", script]).process_group(0).spawn().unwrap();
        let (pipe, board) = (File::from(OwnedFd::from(pipe)), tempfile::tempfile().unwrap());
        regrow_shm::Board(&board).set_first_process(unseen.id());
        let traces = Traces { pipes: [&pipe; 2], board: &board };
        let (awaited, _kept) = mpsc::channel();
        let report = traces.wait(LONGEST_WAIT, Duration::ZERO, &awaited, &Blocking::outside_the_loop());
        let _ = unseen.kill();
        unseen.wait().unwrap();
        assert!(matches!(report, Report::Unfinished(_)));
    }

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
