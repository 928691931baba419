//! Running jobs as a lab's users would: without privilege, from an installation of their own.
//!
//! When the tests run as root the user is `nobody`, who may not be able to read the checkout. So all
//! that a job needs is copied to a temporary home, whoever runs the tests.

use crate::{Job, Outcome, Program, repository, staged_build, succeed};
use std::fs;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

const NOBODY: u32 = 65534;

pub struct User {
    home: TempDir,
}

impl User {
    pub fn with_regrow() -> User {
        let user = User { home: tempfile::Builder::new().prefix("regrow-user-").tempdir().unwrap() };
        hand_over(user.home());
        for part in ["bin", "lib"] {
            user.copy(&staged_build().join(part));
        }
        user
    }

    pub fn home(&self) -> &Path {
        self.home.path()
    }

    /// Copies a file or a directory into the home, and returns the copy.
    pub fn copy(&self, original: &Path) -> PathBuf {
        let copy = self.home().join(original.file_name().unwrap());
        succeed(Command::new("cp").arg("--archive").arg(original).arg(&copy));
        succeed(Command::new("chmod").args(["--recursive", "a+rX"]).arg(&copy));
        copy
    }

    /// Gives the user the environment of `scripts/install-python-packages`, and returns its directory.
    pub fn install_python(&self) -> PathBuf {
        let environment = staged_build().join("python");
        // Downloads take as long as the network does, so this has no time limit.
        let mut install = Command::new(repository().join("scripts/install-python-packages"));
        let output = install.arg(&environment).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        self.copy(&environment)
    }

    /// `regrow run OPTIONS -- PROGRAM`, in a fresh directory that has a copy of each of `inputs`.
    pub fn run(&self, options: &str, program: &Program, inputs: &[PathBuf]) -> Job {
        let mut job = Job::new(self.home(), options);
        let directory = job.workspace.directory.clone();
        for input in inputs {
            succeed(Command::new("cp").arg(input).arg(&directory));
        }
        let mut run = job.describe("run --job job", options, program);
        job.console = Some(job.workspace.spawn("console", self.take_over(&mut run, &directory)));
        job
    }

    /// The user's own `regrow`, in the home.
    pub fn regrow(&self, args: &[&str]) -> Command {
        let mut regrow = Command::new(self.home().join("bin/regrow"));
        self.take_over(regrow.args(args), self.home());
        regrow
    }

    /// Runs `program` under MPICH in `directory`, and returns its stdout.
    pub fn run_under_mpich(&self, ranks: usize, program: &Program, directory: &Path) -> String {
        let _cores = crate::cores::Reservation::wait_for(ranks);
        let mut mpiexec = Command::new("mpiexec.mpich");
        mpiexec.args(["-n", &ranks.to_string()]).arg(&program.path).args(program.args.split_whitespace());
        // mpi4py knows MPICH's library by its upstream name alone, and prefers the system's default MPI.
        let names = tempfile::tempdir_in(self.home()).unwrap();
        hand_over(names.path());
        symlink(system_libraries().join("libmpich.so.12"), names.path().join("libmpi.so.12")).unwrap();
        mpiexec.env("LD_LIBRARY_PATH", names.path()).env("MPI4PY_MPIABI", "mpich");
        succeed(self.take_over(&mut mpiexec, directory))
    }

    pub(crate) fn take_over<'a>(&self, command: &'a mut Command, directory: &Path) -> &'a mut Command {
        hand_over(directory);
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.current_dir(directory).env("HOME", self.home()).env("TMPDIR", directory);
        // By default each rank would start a thread for every core of the machine.
        command.env("OPENBLAS_NUM_THREADS", "2").env("OMP_NUM_THREADS", "2")
    }
}

/// A daemon that joins a user's job has to be that user's too.
pub(crate) fn as_owner_of(directory: &Path, command: &mut Command) {
    if is_root() && fs::metadata(directory).unwrap().uid() == NOBODY {
        command.uid(NOBODY).gid(NOBODY);
    }
}

impl Outcome {
    /// The job ran without privilege, and its messages went through Regrow's library and no other.
    #[track_caller]
    pub fn assert_regrow_ran_unprivileged(&self) {
        assert_ne!(fs::metadata(self.file("job")).unwrap().uid(), 0, "root ran the job");
        let ranks = &self.status.ranks;
        assert!(ranks.iter().all(|rank| rank.deliveries > 0), "a rank did not use Regrow: {ranks:?}");
    }
}

/// Where Debian keeps them.
pub fn system_libraries() -> PathBuf {
    format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH).into()
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn hand_over(directory: &Path) {
    if is_root() {
        chown(directory, Some(NOBODY), Some(NOBODY)).unwrap();
    }
}
