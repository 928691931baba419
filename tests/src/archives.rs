//! Ending a job early in every way, and going on with it.

use crate::process::Process;
use crate::{Job, Status, output_of};
use rustix::process::Signal;
use std::path::PathBuf;
use std::process::Command;

impl Job {
    /// A `regrow` command's exit code and stderr. The job's directory is called `job`.
    pub fn command(&self, args: &str) -> (i32, String) {
        let output = output_of(&mut self.workspace.regrow(args));
        (output.status.code().expect("it was not killed"), String::from_utf8_lossy(&output.stderr).into())
    }

    #[track_caller]
    pub fn assert_refuses(&mut self, args: &str, naming: &str) -> &mut Job {
        let (code, stderr) = self.command(args);
        assert!(code == 2 && stderr.contains(naming), "`regrow {args}` ended with {code}: {stderr}");
        self
    }

    /// Waits for an archive whose cut comes after this call, and gives its number.
    pub fn wait_for_archive(&mut self) -> u64 {
        let latest = |status: &Status| status.archive.map_or(0, |archive| archive.archive);
        let before = self.status();
        let begun = before.archiving.unwrap_or(latest(&before));
        latest(&self.wait_until("an archive", |status| latest(status) > begun))
    }

    /// The directories of the job's valid archives, oldest first.
    pub fn archives(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.path("job/archives")).into_iter().flatten().flatten();
        let mut archives: Vec<_> =
            entries.map(|entry| entry.path()).filter(|it| it.join("index").exists()).collect();
        archives.sort_by_key(|path| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap());
        archives
    }

    /// `regrow stop`. Gives what the leg has printed.
    #[track_caller]
    pub fn stop_with_archive(&mut self) -> String {
        let (code, stderr) = self.command("stop job");
        assert_eq!(code, 75, "{stderr}");
        let [stdout, stderr] = self.end_leg(75);
        assert!(stderr.ends_with("with: regrow resume job\n"), "{stderr}");
        assert_eq!(self.look().unwrap().state, "stopped");
        stdout
    }

    /// Waits for the console to exit with `code`, leaving nothing running. Gives its stdout and stderr.
    #[track_caller]
    pub fn end_leg(&mut self, code: i32) -> [String; 2] {
        let exit = self.wait("the leg to end", |job| job.console.as_mut().unwrap().try_wait().unwrap());
        assert_eq!(exit.code(), Some(code));
        self.console = None;
        self.assert_nothing_left_running();
        ["console.out", "console.err"].map(|file| self.workspace.read(file))
    }

    /// Every process dies at once, the console included, and every store is lost.
    pub fn cut_all_power(&mut self) -> &mut Job {
        self.pause_everything();
        while std::mem::take(&mut self.paused).into_iter().filter(|it| it.signal(Signal::KILL)).count() > 0 {
            self.paused = self.workspace.processes();
        }
        // A process that is dying is no longer listed, but may still have its locks.
        self.nodes.iter_mut().for_each(|node| _ = node.kill().and_then(|()| node.wait()));
        let _ = std::fs::remove_dir_all(self.path("store"));
        self
    }

    /// Until [`Job::wake_everything`]. The console counts as gone.
    pub fn pause_everything(&mut self) -> &mut Job {
        self.look();
        assert!(!self.has_ended(), "the job was over before the fault");
        self.paused = self.workspace.processes();
        // A daemon may start a rank between being listed and being stopped.
        for _ in 0..2 {
            self.paused.retain(|process| process.signal(Signal::STOP));
            let is_theirs = |child: &Process| self.paused.iter().any(|it| child.parent() == Some(it.pid));
            let forked =
                Vec::from_iter(Process::all().filter(|it| !self.paused.contains(it) && is_theirs(it)));
            self.paused.extend(forked);
        }
        self.nodes.extend(self.console.take());
        self
    }

    /// Lets all that was paused go on. [`Job::wake_everything`] can still wait for it to leave.
    pub fn let_everything_go_on(&mut self) -> &mut Job {
        self.paused.iter().for_each(|process| _ = process.signal(Signal::CONT));
        self
    }

    /// Waits until all that was paused has found out that the job goes on without it, and has left.
    pub fn wake_everything(&mut self) -> &mut Job {
        let woken = std::mem::take(&mut self.paused);
        woken.iter().for_each(|process| _ = process.signal(Signal::CONT));
        self.wait("the old leg to leave", |_| woken.iter().all(|process| !process.is_alive()).then_some(()));
        self
    }

    /// A machine that has its own copy of the job's directory.
    pub fn start_node_from_copy(&mut self, name: &str) -> &mut Job {
        crate::succeed(self.workspace.command("cp").args(["-a", "job", "copy"]));
        self.nodes.push(
            self.workspace.spawn(name, &mut self.workspace.regrow(&format!("node copy --name {name}"))),
        );
        self
    }

    /// `regrow resume job OPTIONS`. From here on, the job's output is what this prints.
    pub fn resume(&mut self, options: &str) -> &mut Job {
        self.resume_by(self.workspace.regrow(&format!("resume job {options}")))
    }

    /// The same, with a command that is changed first.
    pub fn resume_with(&mut self, change: impl FnOnce(&mut Command) -> &mut Command) -> &mut Job {
        let mut resume = self.workspace.regrow("resume job");
        change(&mut resume);
        self.resume_by(resume)
    }

    pub(crate) fn resume_by(&mut self, mut resume: Command) -> &mut Job {
        assert!(self.console.is_none(), "a console is attached already");
        // An old console may still have them open.
        let _ = ["console.out", "console.err"].map(|file| std::fs::remove_file(self.path(file)));
        self.console = Some(self.workspace.spawn("console", &mut resume));
        self.victims = (0..self.ranks).map(|rank| (rank, 0)).collect();
        self
    }
}
