//! Machines that stop, for a while or for good.

use super::{Cluster, Way};
use crate::job::patience;
use crate::process::Process;
use rustix::process::Signal;
use std::ops::Range;
use std::time::{Duration, Instant};

impl Cluster {
    /// The machines vanish with their disks. No connection is closed, and their addresses answer nothing.
    /// Their ranks must be restarted.
    pub fn lose(&mut self, names: &[&str]) -> &mut Cluster {
        self.expect_to_lose(names).cut_power(names);
        for name in names {
            self.wipe(name);
        }
        self
    }

    /// The machines fall silent, and keep their disks.
    pub fn cut_power(&mut self, names: &[&str]) -> &mut Cluster {
        self.pause(names).isolate(names, Way::Both).crash(names)
    }

    /// Their processes are killed, and the kernel closes their connections.
    pub fn crash(&mut self, names: &[&str]) -> &mut Cluster {
        self.pause(names);
        for name in names {
            let machine = self.machines.get_mut(*name).unwrap();
            for process in std::mem::take(&mut machine.paused) {
                process.signal(Signal::KILL);
            }
            machine.daemon.take().unwrap_or_else(|| panic!("{name} is off already")).wait().unwrap();
        }
        self
    }

    pub fn pause(&mut self, names: &[&str]) -> &mut Cluster {
        let daemons: Vec<_> = names.iter().map(|name| self.daemon(name)).collect();
        for daemon in daemons.iter().flatten() {
            daemon.signal(Signal::STOP);
        }
        let parents: Vec<_> = Process::all().map(|process| (process, process.parent())).collect();
        for (name, daemon) in names.iter().zip(daemons) {
            let Some(daemon) = daemon else { continue };
            let children = parents.iter().filter(|(_, parent)| *parent == Some(daemon.pid));
            let stopped = children.map(|&(child, _)| child).filter(|child| child.signal(Signal::STOP));
            self.machines.get_mut(*name).unwrap().paused = stopped.chain([daemon]).collect();
        }
        self
    }

    pub fn resume(&mut self, name: &str) -> &mut Cluster {
        for process in std::mem::take(&mut self.machines.get_mut(name).unwrap().paused) {
            process.signal(Signal::CONT);
        }
        self
    }

    /// Kills the console outright.
    pub fn lose_console(&mut self) -> &mut Cluster {
        let mut console = self.job.console.take().expect("a console is attached");
        console.kill().unwrap();
        console.wait().unwrap();
        self
    }

    /// Stops the rank when it has copied so many `bytes` of itself. If one capture slips by, it waits for the next.
    ///
    /// Every capture is copied over the last, so one shows only by what it changes. The program must keep changing its memory.
    pub fn stop_in_capture(&mut self, rank: usize, bytes: Range<u64>) -> &mut Cluster {
        let process = self.status().ranks[rank].pid.and_then(Process::find).expect("the rank runs");
        let deadline = Instant::now() + patience();
        let mut before = None;
        // The rank moves only between looks.
        while Instant::now() < deadline && process.signal(Signal::STOP) {
            while process.is_alive() && !process.is_stopped() {
                std::thread::yield_now();
            }
            let now = process.sample_memfd("regrow-staging");
            let before = before.replace(now.clone()).unwrap_or_else(|| now.clone());
            let last_changed =
                (0..now.len()).rfind(|&at| now[at] != before.get(at).copied().unwrap_or_default());
            if last_changed.is_some_and(|mebibyte| bytes.contains(&((mebibyte as u64) << 20))) {
                return self;
            }
            process.signal(Signal::CONT);
            std::thread::sleep(Duration::from_micros(500));
        }
        panic!("rank {rank} was never seen in its capture");
    }

    pub fn daemon(&self, name: &str) -> Option<Process> {
        Process::find(self.machines[name].daemon.as_ref()?.id())
    }
}
