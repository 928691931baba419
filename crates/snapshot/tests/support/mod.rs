//! Builds a subject program, and runs it through chains of kills and restores.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use tempfile::TempDir;

const NOBODY: u32 = 65534;
const PROBE: &str = "libsnapshot_probe.so";
const RESTORER: &str = "snapshot_restore";
/// As in `probe.rs`.
const IMAGE_OFFSET: &str = "1001";

/// A program in a directory of its own, where any user can run it.
pub struct Subject {
    directory: TempDir,
    /// A shell command, run in `work`.
    command: String,
    /// Shell redirections for the restoring process.
    restorer_redirections: String,
    user: Option<u32>,
}

impl Subject {
    /// Builds `tests/subjects/<source>`. When root runs the tests, the subject runs as nobody.
    pub fn new(source: &str) -> Subject {
        let directory = tempfile::tempdir().unwrap();
        let here = directory.path();
        fs::set_permissions(here, Permissions::from_mode(0o777)).unwrap();
        let examples = std::env::current_exe().unwrap().parent().unwrap().with_file_name("examples");
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/subjects").join(source);
        // By another process: a file that any thread of ours had open for writing might not execute.
        run_in(
            here,
            Command::new("cp").args([&examples.join(PROBE), &examples.join(RESTORER), &source]).arg("."),
        );

        let name = source.file_name().unwrap().to_str().unwrap();
        let compile = |compiler: &str, flags: &[&str]| {
            let mut command = Command::new(compiler);
            command.args(["-O1", "-Wall", "-o", "subject"]).arg(&source).arg(here.join(PROBE)).args(flags);
            run_in(here, &mut command);
            "../subject".to_owned()
        };
        let command = match source.extension().unwrap().to_str().unwrap() {
            "c" => compile("cc", &["-D_GNU_SOURCE", "-frounding-math", "-pthread", "-lm"]),
            "f90" => compile("gfortran", &["-fopenmp"]),
            _ => format!("/usr/bin/python3 -u ../{name}"),
        };
        let user = rustix::process::geteuid().is_root().then_some(NOBODY);
        Subject { directory, command, restorer_redirections: String::new(), user }
    }

    /// Appends arguments or redirections to the command.
    pub fn with(mut self, arguments: &str) -> Subject {
        self.command = format!("{} {arguments}", self.command);
        self
    }

    pub fn with_variable(mut self, assignment: &str) -> Subject {
        self.command = format!("env {assignment} {}", self.command);
        self
    }

    /// The shell that starts it runs `setting` first.
    pub fn under(mut self, setting: &str) -> Subject {
        self.command = format!("sh -c '{setting}; exec {}'", self.command);
        self
    }

    pub fn restored_with(self, redirections: &str) -> Subject {
        Subject { restorer_redirections: redirections.to_owned(), ..self }
    }

    pub fn run_by_this_user(self) -> Subject {
        Subject { user: None, ..self }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs the subject from its start, in an empty `work` directory. `mode` is as in `probe.rs`.
    pub fn start(&self, mode: &str) -> Output {
        let work = self.path("work");
        let _ = fs::remove_dir_all(&work);
        fs::create_dir(&work).unwrap();
        fs::set_permissions(&work, Permissions::from_mode(0o777)).unwrap();
        let mut shell =
            self.shell(&format!("exec env LD_PRELOAD={} {}", self.path(PROBE).display(), self.command));
        shell
            .current_dir(work)
            .env("PROBE_MODE", mode)
            .env("PROBE_IMAGE", self.path("image"))
            .output()
            .unwrap()
    }

    /// Restores the latest image, in a process that shares nothing with the subject's first.
    pub fn restore(&self) -> Output {
        self.restore_under("true")
    }

    /// The shell runs `setting` first.
    pub fn restore_under(&self, setting: &str) -> Output {
        let command =
            format!("{setting}; exec ./{RESTORER} image {IMAGE_OFFSET} {}", self.restorer_redirections);
        self.shell(&command).current_dir(self.path("")).env_clear().output().unwrap()
    }

    fn shell(&self, command: &str) -> Command {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", command]);
        // Whatever runs the tests may leak a pipe to us, and a capture would rightly refuse it.
        let pass_on_only_stdio = || {
            // SAFETY: this only marks descriptors to be closed by `exec`.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
            Ok(())
        };
        // SAFETY: the closure makes one system call, which is safe between `fork` and `exec`.
        unsafe { shell.pre_exec(pass_on_only_stdio) };
        if let Some(user) = self.user {
            shell.uid(user).gid(user);
        }
        shell
    }

    /// Restores after each kill, until the subject finishes. Returns its stdout, and the number of kills.
    pub fn run_with_crashes(&self) -> (String, usize) {
        let (mut latest, mut stdout, mut kills) = (self.start("crash"), String::new(), 0);
        while was_killed(&latest) {
            stdout += &String::from_utf8_lossy(&latest.stdout);
            kills += 1;
            latest = self.restore();
        }
        (stdout + &finished(latest), kills)
    }

    /// The subject passes its own checks and prints the same: left alone, captured, and killed `kills` times.
    pub fn assert_survives(&self, kills: usize) {
        let undisturbed = finished(self.start("plain"));
        assert!(undisturbed.ends_with("done\n"), "{undisturbed}");
        assert_eq!(finished(self.start("capture")), undisturbed, "capturing disturbed the original");
        assert_eq!(self.run_with_crashes(), (undisturbed, kills));
    }
}

pub fn was_killed(output: &Output) -> bool {
    output.status.signal() == Some(libc::SIGKILL)
}

/// The stdout of a process that must have succeeded.
pub fn finished(output: Output) -> String {
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(
        output.status.success(),
        "{}\n{stdout}{}",
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    stdout
}

fn run_in(directory: &Path, command: &mut Command) {
    finished(command.current_dir(directory).output().unwrap());
}
