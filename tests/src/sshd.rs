//! A real sshd of one test's own, from `programs/sshd.sh`.
//!
//! It is in a second network, because Regrow does not use ssh for an address that it has itself.

use crate::namespaces::Namespaces;
use crate::workspace::MARK;
use crate::{Job, output_of, repository, staged_build};
use rustix::process::Signal;
use std::fs;
use std::process::{Child, Command};

pub struct Sshd(Child);

impl Sshd {
    /// With it comes a job of `ranks` that can reach it, and has not been started.
    pub fn start(ranks: usize) -> (Sshd, Job) {
        let mut job = Job::new(&staged_build(), &format!("-n {ranks}"));
        let (directory, namespaces) = (job.path("ssh"), Namespaces::new());
        fs::create_dir(&directory).unwrap();
        let mut script = namespaces.command(&directory, repository().join("tests/programs/sshd.sh"));
        script.arg(&directory).arg(format!("{MARK}={}", job.workspace.directory.display()));
        let mut sshd = Sshd(job.workspace.spawn("sshd", &mut script));
        job.workspace.namespaces = Some(namespaces);
        job.wait("sshd to listen", |job| {
            assert!(sshd.0.try_wait().unwrap().is_none(), "{}", job.workspace.read("sshd.err"));
            directory.join("listening").exists().then_some(())
        });
        (sshd, job)
    }

    /// Starts `line`, which calls `regrow run`, as the job's console.
    pub fn run(&self, job: &mut Job, line: &str) {
        job.console = Some(job.workspace.spawn("console", &mut shell(job, line)));
    }

    /// Kills every ssh, as the loss of the launcher's machine would.
    pub fn cut_connections(&self, job: &Job) {
        let clients = job.workspace.processes().into_iter().filter(|process| process.read("comm") == "ssh\n");
        assert!(clients.filter(|ssh| ssh.signal(Signal::KILL)).count() > 0);
    }

    /// Cuts the launcher off from all signs of the job until it has given up, and returns its code.
    pub fn outlast_console(&self, job: &mut Job) -> Option<i32> {
        let nft = |job: &Job, line: &str| {
            assert!(output_of(job.workspace.command("nft").arg(line)).status.success())
        };
        nft(job, "table inet cut { chain input { type filter hook input priority 0; policy drop; }; }");
        job.without_signs_of_life(|job| {
            job.wait("the console to give up", |job| job.has_ended().then_some(()))
        });
        nft(job, "delete table inet cut");
        job.console.take().unwrap().wait().unwrap().code()
    }

    /// Runs `line`, which must be refused and leave nothing running. Returns its stderr.
    pub fn refusal(&self, job: &Job, line: &str) -> String {
        let output = output_of(&mut shell(job, line));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2), "{stderr}");
        job.assert_nothing_left_running();
        stderr.into()
    }
}

fn shell(job: &Job, line: &str) -> Command {
    let (ssh, build) = (job.path("ssh"), job.workspace.build.display());
    let mut shell = job.workspace.command("sh");
    shell.args(["-c", line]).env("PATH", format!("{}:{build}/bin:/usr/bin:/bin", ssh.display()));
    shell
}

impl Drop for Sshd {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
