//! A working directory with an installation of Regrow in it.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Command, Output};
use tempfile::TempDir;

pub struct Sandbox(TempDir);

impl Sandbox {
    /// The library is an empty file, since these tests start no rank.
    pub fn new() -> Sandbox {
        let sandbox = Sandbox(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        for directory in ["bin", "lib", "lib/regrow"] {
            fs::create_dir(sandbox.path(directory)).unwrap();
        }
        // A copy could not be run while another test's child, between fork and exec, had it open.
        fs::hard_link(env!("CARGO_BIN_EXE_regrow"), sandbox.path("bin/regrow")).unwrap();
        symlink("regrow", sandbox.path("bin/mpiexec")).unwrap();
        sandbox.write("lib/libmpi.so.12", "");
        regrow_code::ALIASES.iter().for_each(|alias| sandbox.write(&format!("lib/{alias}"), ""));
        sandbox
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// `line` starts with `regrow` or `mpiexec`.
    pub fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(self.path("bin").join(words.next().unwrap()));
        let search_path = format!("{}:{}", self.path("bin").display(), std::env::var("PATH").unwrap());
        command.args(words).current_dir(self.0.path()).env("PATH", search_path);
        command
    }

    pub fn run(&self, line: &str) -> Outcome {
        self.command(line).output().unwrap().into()
    }

    pub fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(self.0.path()).status().unwrap();
        assert!(status.success(), "{script}");
    }

    /// Whether any process runs this sandbox's `regrow`.
    pub fn has_processes(&self) -> bool {
        let regrow = self.path("bin/regrow").canonicalize().unwrap();
        let mut processes = fs::read_dir("/proc").unwrap().flatten();
        processes.any(|process| fs::read_link(process.path().join("exe")).is_ok_and(|exe| exe == regrow))
    }
}

#[derive(Debug)]
pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl From<Output> for Outcome {
    fn from(output: Output) -> Outcome {
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Outcome { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
    }
}
