//! A real Slurm of one test's own, from `scripts/private-slurm`. It and its jobs belong to a user without privilege.

use crate::process::Process;
use crate::{Job, User, repository, staged_build, succeed};
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

pub struct Slurm {
    user: User,
    directory: PathBuf,
}

impl Slurm {
    /// Nodes `n1`, `n2` and so on, of two CPUs each, and two to a rack.
    pub fn start(nodes: usize) -> Slurm {
        Slurm::start_with(nodes, &[])
    }

    /// Each of `settings` replaces a line of its configuration.
    pub fn start_with(nodes: usize, settings: &[&str]) -> Slurm {
        let user = User::with_regrow();
        user.copy(&repository().join("scripts/private-slurm"));
        user.copy(&staged_build().join("include"));
        let slurm = Slurm { directory: user.home().join("slurm"), user };
        succeed(slurm.manage("start").arg(nodes.to_string()).args(settings));
        slurm
    }

    /// A directory for a job of `ranks`, with a copy of the example in it. Nothing is submitted yet.
    pub fn prepare(&self, ranks: usize) -> Job {
        let job = Job::new(self.user.home(), &format!("-n {ranks}"));
        self.user.copy(&repository().join("examples/coast"));
        self.shell(&job, "cp ~/coast/{*.f90,Makefile,*.sbatch,ask-for-node} .");
        job
    }

    /// Runs `line` as the user, in the directory of `job`, and returns its stdout.
    pub fn shell(&self, job: &Job, line: &str) -> String {
        let mut bash = job.workspace.command("bash");
        succeed(self.as_user(bash.args(["-c", line]), &job.workspace.directory))
    }

    /// Runs `line`, which calls sbatch. The job's directory and name are `job`, and it has ended once the queue is empty.
    pub fn submit(&self, job: &mut Job, line: &str) {
        let names = "SBATCH_JOB_NAME=job SBATCH_OUTPUT=console.out SBATCH_ERROR=console.err";
        eprintln!("{line}");
        self.shell(job, &format!("export {names}; {line}"));
        let mut watch = job.workspace.command("bash");
        watch.args(["-c", "while ! queue=$(squeue --noheader) || [ \"$queue\" ]; do sleep 0.2; done"]);
        job.console = Some(self.as_user(&mut watch, &job.workspace.directory).spawn().unwrap());
    }

    /// A crash: ends its slurmd and all that runs there, and closes none of their connections.
    pub fn kill(&self, node: &str) {
        succeed(self.manage("kill").arg(node));
    }

    /// Leaves it silent, with its connections open.
    pub fn freeze(&self, node: &str) {
        succeed(self.manage("freeze").arg(node));
    }

    /// Sends `signal` to all that runs there.
    pub fn signal(&self, node: &str, signal: Signal) {
        let keeper = fs::read_to_string(self.directory.join("keepers").join(node)).unwrap();
        let keeper: u32 = keeper.split(' ').next().unwrap().parse().unwrap();
        let parents =
            |process: Process| std::iter::successors(process.parent(), |&pid| Process::find(pid)?.parent());
        let there = Vec::from_iter(Process::all().filter(|&it| parents(it).any(|pid| pid == keeper)));
        there.into_iter().for_each(|process| _ = process.signal(signal));
    }

    /// Kills it, and spares the test the wait for Slurm to notice.
    pub fn kill_and_report(&self, job: &Job, node: &str) {
        self.kill(node);
        self.shell(job, &format!("scontrol update NodeName={node} State=DOWN Reason=dead"));
    }

    pub fn reboot(&self, node: &str) {
        succeed(self.manage("reboot").arg(node));
    }

    /// One field of `scontrol show job`.
    pub fn field(&self, number: u32, name: &str) -> String {
        let mut scontrol = Command::new("scontrol");
        let record =
            succeed(self.as_user(scontrol.args(["show", "job", &number.to_string()]), self.user.home()));
        let value = record.split_whitespace().find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
        value.unwrap_or_else(|| panic!("there is no {name} in {record}")).to_owned()
    }

    /// Waits until that field is `value`.
    pub fn wait_for(&self, job: &mut Job, number: u32, name: &str, value: &str) {
        job.wait(&format!("{name}={value}"), |_| (self.field(number, name) == value).then_some(()));
    }

    /// Waits until job 1 is back in the queue, where it needs no cores.
    pub fn wait_for_requeue(&self, job: &mut Job) {
        self.wait_for(job, 1, "Restarts", "1");
        job.give_cores_back();
    }

    /// Waits until the queue is empty. After a node has failed, Slurm takes an idle minute over that.
    pub fn wait_for_end(&self, job: &mut Job) {
        job.give_cores_back();
        job.wait("the queue to empty", |job| job.has_ended().then_some(()));
    }

    /// Kills the `regrow run` in the batch script, and nothing else.
    pub fn kill_launcher(&self, job: &Job) {
        let is_launcher = |process: &Process| process.read("cmdline").starts_with("regrow\0run\0");
        assert!(job.workspace.processes().into_iter().find(is_launcher).unwrap().signal(Signal::KILL));
    }

    fn manage(&self, verb: &str) -> Command {
        let mut command = Command::new(self.user.home().join("private-slurm"));
        self.as_user(command.arg(verb).arg(&self.directory), self.user.home());
        command
    }

    fn as_user<'a>(&self, command: &'a mut Command, directory: &Path) -> &'a mut Command {
        let path = format!("{}/bin:/usr/bin:/bin", self.user.home().display());
        self.user
            .take_over(command, directory)
            .env("PATH", path)
            .env("SLURM_CONF", self.directory.join("slurm.conf"))
    }
}

impl Drop for Slurm {
    fn drop(&mut self) {
        let _ = self.manage("stop").status();
        if std::thread::panicking() {
            let log = fs::read_to_string(self.directory.join("logs/slurmctld.log")).unwrap_or_default();
            log.lines()
                .filter(|line| line.contains("JobId") || line.contains("DOWN"))
                .for_each(|line| eprintln!("  | {line}"));
        }
    }
}
