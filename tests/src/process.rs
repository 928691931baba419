//! Processes as `/proc` shows them. Daemons detach, so most of a job's are not the test's children.

use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Pids are reused, so the start time is part of a process's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub pid: u32,
    started: u64,
}

impl Process {
    /// `None` if it has exited, even if it has not been reaped.
    pub fn find(pid: u32) -> Option<Process> {
        let stat = stat(pid)?;
        (!matches!(&*stat[STATE], "Z" | "X"))
            .then(|| Process { pid, started: stat[STARTED].parse().unwrap() })
    }

    pub fn all() -> impl Iterator<Item = Process> {
        let entries = fs::read_dir("/proc").unwrap().flatten();
        entries.filter_map(|entry| Process::find(entry.file_name().to_str()?.parse().ok()?))
    }

    pub fn is_alive(self) -> bool {
        Process::find(self.pid) == Some(self)
    }

    pub fn is_stopped(self) -> bool {
        stat(self.pid).is_some_and(|stat| stat[STATE] == "T")
    }

    /// False if it was no longer there.
    pub fn signal(self, signal: Signal) -> bool {
        self.is_alive() && kill_process(Pid::from_raw(self.pid as i32).unwrap(), signal).is_ok()
    }

    pub fn parent(self) -> Option<u32> {
        stat(self.pid)?[PARENT].parse().ok()
    }

    /// The time for which it has had a core.
    pub fn cpu_time(self) -> Duration {
        let ticks = |stat: Vec<String>| stat[TIMES].iter().map(|ticks| ticks.parse::<u64>().unwrap()).sum();
        Duration::from_millis(10 * stat(self.pid).map_or(0, ticks))
    }

    /// For how long its main thread has been ready to run, and has had no core.
    pub fn starved_time(self) -> Duration {
        Duration::from_nanos(self.read("schedstat").split(' ').nth(1).map_or(0, |it| it.parse().unwrap()))
    }

    /// One of its files under `/proc`, or nothing once it has gone.
    pub fn read(self, file: &str) -> String {
        String::from_utf8_lossy(&fs::read(format!("/proc/{}/{file}", self.pid)).unwrap_or_default()).into()
    }

    /// Its command, and what each of its threads is waiting in.
    pub fn describe(self) -> String {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        let waits = threads.map(|thread| {
            let read = |file| self.read(&format!("task/{}/{file}", thread.file_name().display()));
            format!("\n    {} in {}", read("comm").trim(), read("wchan"))
        });
        format!("{} {}{}", self.pid, self.read("cmdline").replace('\0', " "), waits.collect::<String>())
    }

    /// The entries in one of its directories under `/proc`.
    pub fn count(self, directory: &str) -> u64 {
        fs::read_dir(format!("/proc/{}/{directory}", self.pid)).map_or(0, |entries| entries.count() as u64)
    }

    /// The word at this address in its memory.
    pub fn peek(self, address: u64) -> u64 {
        let (memory, mut word) = (fs::File::open(format!("/proc/{}/mem", self.pid)).unwrap(), [0; 8]);
        memory.read_exact_at(&mut word, address).unwrap();
        u64::from_ne_bytes(word)
    }

    /// The first word of each MiB of its open memfd whose name contains `name`.
    pub fn sample_memfd(self, name: &str) -> Vec<[u8; 8]> {
        let mut files = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten().flatten();
        let sample = |file: fs::DirEntry| {
            fs::read_link(file.path()).ok()?.to_str()?.strip_prefix("/memfd:")?.find(name)?;
            let (file, mut word) = (fs::File::open(file.path()).ok()?, [0; 8]);
            let mebibytes = 0..file.metadata().ok()?.len() >> 20;
            mebibytes.map(|at| file.read_exact_at(&mut word, at << 20).ok().map(|()| word)).collect()
        };
        files.find_map(sample).unwrap_or_default()
    }

    /// Resident bytes that are in no file.
    pub fn private_memory(self) -> u64 {
        let status = self.read("status");
        let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        kib.map_or(0, |kib| kib.trim().parse::<u64>().unwrap() * 1024)
    }

    /// Resident bytes, with each shared page divided among those that share it.
    pub fn memory(self) -> u64 {
        let summary = self.read("smaps_rollup");
        let kib = summary.lines().find_map(|line| line.strip_prefix("Pss:")?.strip_suffix("kB"));
        kib.map_or(0, |kib| kib.trim().parse::<u64>().unwrap() * 1024)
    }
}

const STATE: usize = 0;
const PARENT: usize = 1;
const TIMES: std::ops::Range<usize> = 11..13;
const STARTED: usize = 19;

/// The fields of `/proc/PID/stat` that follow the name.
fn stat(pid: u32) -> Option<Vec<String>> {
    let line = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(line.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}
