//! Ending a whole job in mid-run, and going on from its archive.

use crate::{Job, repository};
use rustix::process::Signal;
use std::process::Command;
use std::time::Duration;

impl Job {
    /// Every process of the job dies, and none sees another go.
    pub fn cut_power(&mut self) -> &mut Job {
        self.status();
        for process in self.workspace.processes() {
            process.signal(Signal::STOP);
        }
        while self.workspace.processes().into_iter().filter(|process| process.signal(Signal::KILL)).count()
            > 0
        {
            std::thread::sleep(Duration::from_millis(20));
        }
        let exit = self.console.take().expect("a console is attached").wait().unwrap();
        assert_eq!(exit.code(), None, "the job had ended already");
        self
    }

    /// `regrow stop`.
    pub fn stop_for_now(&mut self) -> &mut Job {
        let stop = self.workspace.regrow("stop job").output().unwrap();
        assert_eq!(stop.status.code(), Some(75), "{}", String::from_utf8_lossy(&stop.stderr));
        assert_eq!(self.console.take().expect("a console is attached").wait().unwrap().code(), Some(75));
        self
    }

    /// `regrow resume JOB OPTIONS`. From here on, the job's output is what this prints.
    pub fn resume(&mut self, options: &str) -> &mut Job {
        self.resume_by(self.workspace.regrow(&format!("resume job {options}")))
    }

    /// The same, as if the computer had been started again: with another boot id.
    pub fn resume_after_reboot(&mut self) -> &mut Job {
        let mut command = self.workspace.command(repository().join("tests/programs/elsewhere.sh"));
        command.arg("0").arg(self.workspace.build.join("bin/regrow")).args(["resume", "job"]);
        self.resume_by(command)
    }

    /// What `regrow resume` says as it refuses.
    pub fn refuse_to_resume(&mut self) -> String {
        let resume = self.workspace.regrow("resume job").output().unwrap();
        assert_eq!(resume.status.code(), Some(2));
        String::from_utf8_lossy(&resume.stderr).into()
    }

    fn resume_by(&mut self, mut command: Command) -> &mut Job {
        assert!(self.console.is_none(), "the job has not ended");
        self.console = Some(self.workspace.spawn("console", &mut command));
        self.victims.clear();
        self.endangered = (0..self.ranks).collect();
        self.wait_for_warning("going on from the archive")
    }

    /// Waits for an archive that is newer than any there is now.
    pub fn wait_for_archive(&mut self) -> &mut Job {
        let count = |job: &Job| {
            let events = job.workspace.regrow("events job --json").output().unwrap().stdout;
            String::from_utf8_lossy(&events).matches("\"archived\"").count()
        };
        let before = count(self);
        self.wait("an archive", |job| (count(job) > before).then_some(()));
        self
    }
}
