//! Lanes as the system shows them, and the faults that are aimed at them. `programs/lane_faults.c` is the other half.

use crate::process::Process;
use crate::{Job, Program, succeed};
use rustix::process::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::process::Command;

/// Only a lane whose rings have carried messages has this much memory.
const USED: u64 = 128 << 10;

/// The start of each address at which the mock of an adapter maps the windows of other machines.
const ANNEX: &str = "2280";

/// Where in its use of a lane a rank is struck.
#[derive(Clone, Copy, Debug)]
pub enum InLane {
    /// It has taken bytes from a socket, and holds the lock that its neighbours need for that. Over verbs it has just taken the lock.
    Read,
    /// The socket has taken only part of a frame, or only part of it has landed in the window.
    Write,
}

impl Process {
    /// Such a lane has memory though it brings nothing. Its sender maps it in one piece, and the daemon twice.
    fn sends_by_window(self, inode: u64) -> bool {
        let pieces =
            |it: Process| it.read("maps").lines().filter(|it| it.contains(&format!(" {inode} "))).count();
        pieces(self) == 1 && self.parent().and_then(Process::find).is_some_and(|daemon| pieces(daemon) == 2)
    }

    /// The resident bytes of each lane that it has mapped, by inode.
    pub fn lanes(self) -> BTreeMap<u64, u64> {
        let maps = self.read("smaps");
        let mut lines = maps.lines();
        let word = |line: &str, index| line.split_whitespace().nth(index)?.parse::<u64>().ok();
        let next = || {
            let inode =
                word(lines.find(|line| line.contains("/memfd:regrow-lane") && !line.starts_with(ANNEX))?, 4)?;
            Some((inode, word(lines.find(|line| line.starts_with("Rss:"))?, 1)? << 10))
        };
        std::iter::from_fn(next).collect()
    }
}

impl Job {
    pub fn process_of(&mut self, rank: usize) -> Process {
        self.wait("the rank's process", |job| Process::find(job.look()?.ranks.get(rank)?.pid?))
    }

    /// Waits until `count` lanes that are not among `old` have brought messages to the rank's machine, or from the rank
    /// to its neighbours. Gives all the lanes that it has then. Short messages take long to fill them, so each eighth is a step.
    pub fn wait_for_lanes(&mut self, rank: usize, count: usize, old: &BTreeSet<u64>) -> BTreeSet<u64> {
        let (process, is_over_verbs) = (self.process_of(rank), self.status().is_over_verbs());
        self.wait_by_steps(&format!("rank {rank} to use {count} new lanes"), |job| {
            let lanes = process.lanes();
            let is_new = |inode| !(old.contains(inode) || is_over_verbs && process.sends_by_window(*inode));
            let new = lanes.iter().filter(|(inode, _)| is_new(inode));
            let mut sizes = Vec::from_iter(new.map(|(_, &bytes)| bytes.min(USED)));
            sizes.sort_unstable();
            let used: u64 = sizes.iter().rev().take(count).sum();
            let is_ready = used == count as u64 * USED
                && (!is_over_verbs || job.look().is_some_and(|it| it.lanes_by_network().1 == 0));
            if is_ready {
                Ok(lanes.into_keys().collect())
            } else {
                Err(8 * used / (count as u64 * USED).max(1))
            }
        })
    }

    /// Waits until some rank of the same machine has shared a safe mark.
    pub fn wait_for_shared_marks(&mut self, rank: usize) -> &mut Job {
        let process = self.process_of(rank);
        self.wait(&format!("rank {rank} to be shown a safe mark"), |_| {
            let (maps, mut marks) = (process.read("maps"), [0; 4096]);
            let (start, _) =
                maps.lines().find(|line| line.contains("/memfd:regrow-marks"))?.split_once('-')?;
            let memory = std::fs::File::open(format!("/proc/{}/mem", process.pid)).ok()?;
            memory.read_exact_at(&mut marks, u64::from_str_radix(start, 16).ok()?).ok()?;
            marks.into_iter().find(|&byte| byte != 0)
        });
        self
    }

    /// Waits until the rank may ask its loggers. It then has a timer, to wake its daemon with.
    pub fn wait_for_logger_lanes(&mut self, rank: usize) -> &mut Job {
        let descriptors = format!("/proc/{}/fd", self.process_of(rank).pid);
        self.wait(&format!("rank {rank} to have logger lanes"), |_| {
            let mut targets =
                std::fs::read_dir(&descriptors).ok()?.flatten().flat_map(|it| it.path().read_link());
            targets.find(|target| target.as_os_str() == "anon_inode:[timerfd]")
        });
        if self.status().is_over_verbs() {
            self.wait_for_verbs(1);
        }
        self
    }

    pub fn wait_for_deliveries(&mut self, ranks: &[usize]) -> &mut Job {
        let before = self.status();
        self.wait_until("ranks to receive more", |now| {
            ranks.iter().all(|&rank| now.ranks[rank].deliveries > before.ranks[rank].deliveries + 200)
        });
        self
    }

    pub fn kill_in_lane(&mut self, rank: usize, moment: InLane) -> &mut Job {
        self.expect_restart_of(&[rank]).signal_in_lane(rank, moment, Signal::KILL)
    }

    /// Stops it until [`resume_rank`](Self::resume_rank).
    pub fn pause_in_lane(&mut self, rank: usize, moment: InLane) -> &mut Job {
        let process = self.signal_in_lane(rank, moment, Signal::STOP).process_of(rank);
        self.wait("the rank to stop", |_| process.is_stopped().then_some(()));
        self
    }

    pub fn reset_lanes(&mut self, rank: usize) -> &mut Job {
        succeed(self.lane_fault(rank).arg("reset"));
        self
    }

    pub fn damage_lanes(&mut self, rank: usize) -> &mut Job {
        succeed(self.lane_fault(rank).arg("damage"));
        self
    }

    /// Makes the queue pairs from the rank and to its machine fail.
    pub fn fail_queue_pairs(&mut self, rank: usize) -> &mut Job {
        succeed(self.lane_fault(rank).arg("fail"));
        self
    }

    /// Leaves the daemons that have ranks no descriptors to spare, so that there are lanes only within machines. They can then start no rank.
    pub fn rule_out_lanes_between_machines(&mut self) -> &mut Job {
        self.wait_until("all ranks to start", |now| now.ranks.iter().all(|rank| rank.pid.is_some()));
        let status = self.status();
        for pid in
            status.machines.iter().filter(|it| !status.ranks_on(&it.name).is_empty()).filter_map(|it| it.pid)
        {
            succeed(Command::new("prlimit").args([&format!("--pid={pid}"), "--nofile=229:"]));
        }
        self
    }

    fn signal_in_lane(&mut self, rank: usize, moment: InLane, signal: Signal) -> &mut Job {
        let args = [format!("{moment:?}").to_lowercase(), signal.as_raw().to_string()];
        let mut tracer = self.lane_fault(rank).args(args).spawn().unwrap();
        assert!(self.wait("the rank to be caught", |_| tracer.try_wait().unwrap()).success());
        self
    }

    fn lane_fault(&mut self, rank: usize) -> Command {
        let mut command = Command::new(Program::new("lane_faults.c", "").path);
        command.arg(self.process_of(rank).pid.to_string());
        if self.status().is_over_verbs() {
            command.env("FABRIC", crate::verbs::home_of_mock().join("fabric"));
        }
        command
    }
}
