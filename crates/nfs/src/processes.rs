//! Whether a process of this computer may still be inside a call. All of it comes from `/proc`, without the C library.

use rustix::fs::{self, Dir, Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::time::Timespec;
use serde::{Deserialize, Serialize};

/// `PF_EXITING`, among a thread's flags.
const EXITING: u64 = 4;
/// `SIGKILL`, among the signals that wait for it.
const KILLED: u64 = 1 << 8;
/// How often a thread that runs is looked at, and the pause after each look.
const LOOKS: (u32, Timespec) = (10, Timespec { tv_sec: 0, tv_nsec: 10_000_000 });

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub id: u32,
    /// The namespace in which it has that id. Zero if that is not known.
    pub space: u64,
    /// Tells it from a later one with its id. A namespace of time shifts that, so it comes with the one that it was read in.
    start: (u64, u64),
}

/// Of a process, that of its busiest thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Activity {
    Dead,
    /// By a signal, which a thread takes only between calls.
    Stopped,
    /// So that a signal would wake it. No call to a local disk sleeps so, but one to a file server may.
    Asleep,
    /// It runs, waits for a disk, or is held by a debugger or a freezer.
    Busy,
}

struct Thread {
    activity: Activity,
    is_killed: bool,
    start: u64,
}

fn namespace(kind: &str) -> u64 {
    fs::stat(format!("/proc/self/ns/{kind}")).map_or(0, |it| it.st_ino)
}

fn unless_gone<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Errno::NOENT | Errno::SRCH) => Ok(None),
        result => result.map(Some),
    }
}

fn numbers_in(directory: &str) -> Result<Vec<u32>> {
    let directory = Dir::new(fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?;
    let number = |entry: fs::DirEntry| entry.file_name().to_str().ok()?.parse().ok();
    directory.filter_map(|entry| entry.map(number).transpose()).collect()
}

impl Thread {
    fn at(directory: &str) -> Result<Thread> {
        let mut line = [0; 1024];
        let file = fs::open(format!("{directory}/stat"), OFlags::CLOEXEC, Mode::empty())?;
        let len = rustix::io::read(file, &mut line)?;
        // Only the program's name, in brackets, may have spaces. The third field follows it.
        let rest = line[..len].rsplit(|&byte| byte == b')').next().unwrap_or_default();
        let fields = Vec::from_iter(str::from_utf8(rest).map_err(|_| Errno::IO)?.split_whitespace());
        let number = |nth: usize| fields.get(nth - 3).and_then(|it| it.parse::<u64>().ok()).ok_or(Errno::IO);
        let (flags, start, signals) = (number(9)?, number(22)?, number(31)?);
        let activity = match fields[0] {
            _ if flags & EXITING != 0 => Activity::Dead,
            "T" => Activity::Stopped,
            "S" => Activity::Asleep,
            _ => Activity::Busy,
        };
        Ok(Thread { activity, is_killed: signals & KILLED != 0, start })
    }

    /// Those of a process that has gone are none.
    fn all_of(process: u32) -> Result<Vec<(u32, Thread)>> {
        let ids = unless_gone(numbers_in(&format!("/proc/{process}/task")))?.unwrap_or_default();
        let look =
            |id| Ok(unless_gone(Thread::at(&format!("/proc/{process}/task/{id}")))?.map(|it| (id, it)));
        ids.into_iter().filter_map(|id| look(id).transpose()).collect()
    }
}

impl Process {
    /// The default if `/proc` cannot be read, which nobody will take for dead.
    pub fn this() -> Process {
        let look = || {
            let id = fs::readlink("/proc/self", Vec::new()).ok()?.to_str().ok()?.parse().ok()?;
            let start = (Thread::at("/proc/self").ok()?.start, namespace("time"));
            Some(Process { id, space: namespace("pid"), start })
        };
        look().unwrap_or_default()
    }

    /// Each of its threads has just been seen this quiet. `None` if the process cannot be seen from this one.
    /// The caller must know that both are under one kernel.
    pub fn activity(self) -> Option<Activity> {
        (self.space != 0 && self.space == namespace("pid")).then_some(())?;
        let is_another = |it: Thread| self.start.1 == namespace("time") && self.start.0 != it.start;
        if unless_gone(Thread::at(&format!("/proc/{}", self.id))).ok()?.is_none_or(is_another) {
            return Some(Activity::Dead);
        }
        let mut threads = Thread::all_of(self.id).ok()?;
        for _ in 0..LOOKS.0 {
            if threads.iter().all(|it| it.1.activity < Activity::Busy) {
                break;
            }
            let _ = rustix::thread::nanosleep(&LOOKS.1);
            let now = Thread::all_of(self.id).ok()?;
            for (id, thread) in &mut threads {
                let found = now.iter().find(|it| it.0 == *id).map_or(Activity::Dead, |it| it.1.activity);
                thread.activity = thread.activity.min(found);
            }
        }
        Some(threads.iter().map(|it| it.1.activity).max().unwrap_or(Activity::Dead))
    }
}

/// The ids of this user's processes that are not dead, and whether any of them has been killed.
pub fn living() -> Result<(Vec<u32>, bool)> {
    let (user, mut all, mut is_one_killed) = (rustix::process::geteuid().as_raw(), Vec::new(), false);
    for id in numbers_in("/proc")? {
        if unless_gone(fs::stat(format!("/proc/{id}")))?.is_some_and(|it| it.st_uid == user) {
            let mut threads = Thread::all_of(id)?;
            threads.retain(|it| it.1.activity != Activity::Dead);
            is_one_killed |= threads.iter().any(|it| it.1.is_killed);
            all.extend((!threads.is_empty()).then_some(id));
        }
    }
    Ok((all, is_one_killed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::{Pid, Signal, kill_process};
    use std::process::{Command, Stdio};

    #[test]
    fn a_process_is_seen_asleep_then_stopped_and_dead_before_it_is_reaped() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let start = (Thread::at(&format!("/proc/{}", child.id())).unwrap().start, namespace("time"));
        let process = Process { id: child.id(), start, ..Process::this() };
        let becomes = |activity| while process.activity() != Some(activity) {};
        becomes(Activity::Asleep);
        assert_eq!(Process { start: (start.0 - 1, start.1), ..process }.activity(), Some(Activity::Dead));
        kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
        becomes(Activity::Stopped);
        assert!(living().unwrap().0.contains(&process.id));
        child.kill().unwrap();
        becomes(Activity::Dead);
        assert!(!living().unwrap().0.contains(&process.id));
        child.wait().unwrap();
    }

    #[test]
    fn a_process_that_runs_is_busy_and_one_in_another_namespace_is_not_seen() {
        assert_eq!(Process::this().activity(), Some(Activity::Busy));
        assert_eq!(
            [Process::default(), Process { space: 1, ..Process::this() }].map(Process::activity),
            [None; 2]
        );
    }
}
