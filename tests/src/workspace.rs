//! One test's directory and processes. However the test ends, none of its processes outlives it.

use crate::namespaces::Namespaces;
use crate::process::Process;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// Whatever a test starts inherits this variable, and can be found by it after it has detached.
pub const MARK: &str = "REGROW_TEST";

pub struct Workspace {
    pub directory: PathBuf,
    /// The Regrow that this test runs.
    pub build: PathBuf,
    /// Where its commands run, if not beside the test.
    pub namespaces: Option<Namespaces>,
    /// Restoring a rank replaces its memory, and may take the mark with it.
    adopted: BTreeSet<Process>,
}

impl Workspace {
    pub fn new(build: &Path) -> Workspace {
        Workspace::within(&std::env::temp_dir(), build)
    }

    pub fn within(parent: &Path, build: &Path) -> Workspace {
        let directory = tempfile::Builder::new().prefix("regrow-test-").tempdir_in(parent).unwrap().keep();
        Workspace {
            directory,
            build: build.canonicalize().unwrap(),
            namespaces: None,
            adopted: BTreeSet::new(),
        }
    }

    pub fn regrow(&self, args: &str) -> Command {
        let mut command = self.command(self.build.join("bin/regrow"));
        command.args(args.split_whitespace());
        command
    }

    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = match &self.namespaces {
            Some(namespaces) => namespaces.command(&self.directory, program),
            None => Command::new(program),
        };
        command.current_dir(&self.directory).stdin(Stdio::null());
        command.env(MARK, &self.directory);
        // Idle OpenMP threads spin by default, on cores that other ranks need.
        command.env("OMP_WAIT_POLICY", "passive");
        command
    }

    /// Its output goes to the files `name.out` and `name.err`.
    pub fn spawn(&self, name: &str, command: &mut Command) -> Child {
        let file = |extension| File::create(self.directory.join(format!("{name}.{extension}"))).unwrap();
        command.stdout(file("out")).stderr(file("err")).spawn().unwrap()
    }

    pub fn read(&self, file: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.directory.join(file)).unwrap_or_default()).into()
    }

    pub fn adopt(&mut self, process: Process) {
        self.adopted.insert(process);
    }

    pub fn processes(&self) -> Vec<Process> {
        let mark = format!("{MARK}={}\0", self.directory.display());
        let ours =
            |process: &Process| self.adopted.contains(process) || process.read("environ").contains(&mark);
        Process::all().filter(ours).collect()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        // A daemon may start a rank between being listed and being killed.
        while self.processes().into_iter().filter(|process| process.signal(Signal::KILL)).count() > 0 {
            std::thread::sleep(Duration::from_millis(20));
        }
        if std::thread::panicking() {
            let stderr = self.read("console.err");
            let last: Vec<_> = stderr.lines().rev().take(20).collect();
            last.iter().rev().for_each(|line| eprintln!("  | {line}"));
            eprintln!(
                "The output is kept in {0}, and the daemons' logs in {0}/job/logs.",
                self.directory.display()
            );
            let _ = fs::remove_dir_all(self.directory.join("store"));
        } else {
            fs::remove_dir_all(&self.directory).unwrap();
        }
    }
}
