//! The ways in which a test breaks a job. Each insists that it hit a job in mid-run.

use crate::process::Process;
use crate::{Job, Program, Rank, Status, succeed};
use rustix::process::Signal;
use std::process::Command;
use std::time::Duration;

impl Job {
    /// Meanwhile the job directory does not show that the job is running, as if the console had only a copy.
    pub fn without_signs_of_life(&mut self, meanwhile: impl FnOnce(&mut Job)) {
        let sign = self.path("job/sign-of-life");
        while std::fs::create_dir(&sign).is_err() {
            std::fs::remove_file(&sign).unwrap();
        }
        meanwhile(self);
        std::fs::remove_dir(sign).unwrap();
    }

    pub fn kill_rank(&mut self, rank: usize) -> &mut Job {
        let status = self.status();
        let process = self.take_victim(&status, rank);
        self.kill(&[process])
    }

    /// Crashes the machines together: each one's daemon, its ranks, and whatever they have forked.
    pub fn kill_machines(&mut self, names: &[&str]) -> &mut Job {
        let processes = self.freeze_machines(names);
        self.kill(&processes)
    }

    /// Kills a rank or a whole machine, `count` times. Half the time it is rank 0, which writes most files.
    ///
    /// Before each kill the job has got on since the last, and a killed machine has come back as a spare.
    pub fn kill_at_random(&mut self, count: usize, mut seed: u64) -> &mut Job {
        let mut draw = |choices: usize| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 33) as usize % choices
        };
        for _ in 0..count {
            let before = self.status();
            self.wait_until("the job to get on, with two machines to spare", |status| {
                let has_got_on = |(now, then): (&Rank, &Rank)| now.deliveries > then.deliveries + 10;
                status.can_lose == 2 && status.ranks.iter().zip(&before.ranks).all(has_got_on)
            });
            std::thread::sleep(Duration::from_millis(draw(300) as u64));
            let rank = draw(2) * draw(before.ranks.len());
            if draw(2) == 0 {
                self.kill_rank(rank).wait_for_recovery();
            } else {
                let name = before.ranks[rank].machine.as_ref().expect("a rank that runs has a machine");
                self.kill_machines(&[name]).wait_for_recovery();
                self.start_node(name, "").wait_until("the machine to return", |status| status.is_up(name));
            }
        }
        self
    }

    /// Kills a rank inside its next call to `create`, `write`, `rename` or `delete` in its own `directory`.
    pub fn ambush(&mut self, rank: usize, directory: &str, change: &str) -> &mut Job {
        let status = self.status();
        let pid = self.take_victim(&status, rank).pid.to_string();
        succeed(
            Command::new(Program::new("ambush.c", "").path).arg(pid).arg(self.path(directory)).arg(change),
        );
        self
    }

    /// Stops one rank's process, until it is killed.
    pub fn pause_rank(&mut self, rank: usize) -> &mut Job {
        let process = self.status().ranks[rank].pid.and_then(Process::find).expect("every rank runs");
        assert!(process.signal(Signal::STOP));
        self.wait("the rank to stop", |_| process.is_stopped().then_some(()));
        self
    }

    /// Does nothing if it has been killed meanwhile.
    pub fn resume_rank(&mut self, rank: usize) -> &mut Job {
        let status = self.wait_to_see("a status", |_| true);
        status.ranks[rank].pid.and_then(Process::find).map(|process| process.signal(Signal::CONT));
        self
    }

    /// Loses the disk of a machine that has crashed.
    pub fn wipe_store(&mut self, name: &str) -> &mut Job {
        let store = self.workspace.directory.join("store").join(name);
        // A killed daemon's sweeper may get there first.
        let outcome = std::fs::remove_dir_all(&store);
        assert!(!store.exists(), "{outcome:?}");
        self
    }

    /// The machine falls silent with its connections open, and stays so until the job has replaced it.
    pub fn pause_machine(&mut self, name: &str) -> &mut Job {
        let processes = self.freeze_machines(&[name]);
        self.paused.extend(processes);
        self
    }

    /// Crashes a machine after `meanwhile`, by the end of which its daemon need not answer any more.
    pub fn kill_machine_after(&mut self, name: &str, meanwhile: impl FnOnce(&mut Job)) -> &mut Job {
        let processes = self.freeze_machines(&[name]);
        processes.iter().for_each(|process| _ = process.signal(Signal::CONT));
        meanwhile(self);
        self.kill(&processes)
    }

    /// Lets a held job end while its console is paused.
    pub fn stop_with_console_paused_for(&mut self, pause: Duration) -> &mut Job {
        self.with_console_paused(|job| {
            job.tell("stop");
            std::thread::sleep(pause);
        })
    }

    pub fn with_console_paused(&mut self, meanwhile: impl FnOnce(&mut Job)) -> &mut Job {
        let pid = self.console.as_ref().expect("a console is attached").id();
        let console = Process::find(pid).expect("it has not been waited for");
        console.signal(Signal::STOP);
        meanwhile(self);
        console.signal(Signal::CONT);
        self
    }

    pub fn wait_until_only_the_console_is_left(&mut self) -> &mut Job {
        self.wait("the daemons to leave", |job| (job.workspace.processes().len() == 1).then_some(()));
        self
    }

    pub fn wait_until_nothing_is_left(&mut self) -> &mut Job {
        self.wait("the daemons to leave", |job| job.workspace.processes().is_empty().then_some(()));
        self
    }

    pub fn resume_machines(&mut self) -> &mut Job {
        // Afterwards a job that was waiting only for these may end at once.
        self.assert_in_mid_run();
        for process in std::mem::take(&mut self.paused) {
            process.signal(Signal::CONT);
        }
        self
    }

    /// Kills `regrow run` outright, and returns what it had printed.
    pub fn kill_launcher(&mut self) -> String {
        let mut launcher = self.console.take().expect("the job has a launcher");
        launcher.kill().unwrap();
        assert_eq!(launcher.wait().unwrap().code(), None, "the launcher had exited already");
        self.assert_in_mid_run();
        self.stdout()
    }

    /// What a scheduler does when the time is up.
    pub fn terminate_launcher(&mut self) -> &mut Job {
        self.assert_in_mid_run();
        self.signal_launcher(Signal::TERM)
    }

    pub fn signal_launcher(&mut self, signal: Signal) -> &mut Job {
        let launcher = Process::find(self.console.as_ref().expect("the job has a launcher").id());
        assert!(launcher.is_some_and(|launcher| launcher.signal(signal)));
        self
    }

    pub fn terminate_daemon(&mut self, name: &str) -> &mut Job {
        let daemon = self.status().machine(name).and_then(|machine| Process::find(machine.pid?));
        assert!(daemon.is_some_and(|daemon| daemon.signal(Signal::TERM)));
        self
    }

    /// Sends SIGTERM to a rank alone.
    pub fn terminate_rank(&mut self, rank: usize) -> &mut Job {
        let status = self.status();
        assert!(self.take_victim(&status, rank).signal(Signal::TERM));
        self
    }

    /// Sends SIGTERM to all processes of a machine. Its ranks are gone before its daemon can act on that.
    pub fn shut_down(&mut self, name: &str) -> &mut Job {
        let processes = self.freeze_machines(&[name]);
        let (daemon, ranks) = processes.split_first().expect("it has a daemon");
        self.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
        for process in &processes {
            assert!(process.signal(Signal::TERM));
        }
        for rank in ranks {
            rank.signal(Signal::CONT);
        }
        self.wait("its ranks to leave", |_| ranks.iter().all(|rank| !rank.is_alive()).then_some(()));
        assert!(daemon.signal(Signal::CONT));
        self
    }

    /// Stopping comes before killing, so that no process can see another die and tell the rest.
    fn freeze_machines(&mut self, names: &[&str]) -> Vec<Process> {
        let status = self.status();
        let mut processes = Vec::new();
        for name in names {
            let daemon = status.machine(name).and_then(|machine| Process::find(machine.pid?));
            processes.push(daemon.unwrap_or_else(|| panic!("{name} has no daemon: {status:?}")));
            processes.extend(status.ranks_on(name).into_iter().map(|rank| self.take_victim(&status, rank)));
        }
        for process in &processes {
            assert!(process.signal(Signal::STOP), "process {} had gone before the fault", process.pid);
        }
        let is_theirs = |child: &Process| processes.iter().any(|process| child.parent() == Some(process.pid));
        let forked: Vec<_> =
            Process::all().filter(|child| !processes.contains(child) && is_theirs(child)).collect();
        processes.extend(forked.into_iter().filter(|child| child.signal(Signal::STOP)));
        self.assert_in_mid_run();
        processes
    }

    fn take_victim(&mut self, status: &Status, rank: usize) -> Process {
        self.victims.insert(rank, status.ranks[rank].incarnation);
        let process = status.ranks[rank].pid.and_then(Process::find);
        process.unwrap_or_else(|| panic!("rank {rank} had gone before the fault"))
    }

    fn kill(&mut self, processes: &[Process]) -> &mut Job {
        self.assert_in_mid_run();
        for process in processes {
            process.signal(Signal::KILL);
        }
        self.wait("the killed to die", |_| processes.iter().all(|process| !process.is_alive()).then_some(()));
        self
    }

    fn assert_in_mid_run(&mut self) {
        // A repeated program prints an answer after each run.
        let is_answer = |line: &str| line.starts_with("PASS") || line.starts_with("RESULT") && !self.repeats;
        let answered = self.stdout().lines().any(is_answer);
        assert!(!answered && !self.has_ended(), "the job was over before the fault");
    }
}
