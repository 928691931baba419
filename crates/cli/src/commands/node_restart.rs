//! Starting a daemon again, in spite of errors that will pass.
//!
//! Code 2 says that a command is wrong, and one that has worked before is not. Whatever cost a machine its place in the job
//! may have taken its file server, its name server or its address too. So a daemon that has run before tries again each second,
//! for as long as the job would wait for a silent machine. Every try is a new program, which has nothing left of the last.

use crate::words::{Refusal, say};
use regrow_job::JobDir;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::ptr::null;
use std::time::Duration;
use std::{env, io};

/// The variables in which one try hands over to the next.
const STATE: &str = "REGROW_RESTART";
const EXECUTABLE: &str = "REGROW_RESTART_EXECUTABLE";
const DIRECTORY: &str = "REGROW_RESTART_DIRECTORY";

const TRY_EVERY: Duration = Duration::from_secs(1);
/// For a daemon that has not been able to read the job's `--wait-for-machines`.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(300);

pub struct Restart {
    state: State,
    /// What was open before a file system was mounted again is stale, so these are looked up by name for each try.
    executable: PathBuf,
    directory: PathBuf,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    served_leg: Option<u32>,
    served_job: Option<u64>,
    patience: Option<Duration>,
    /// Tries are counted and not timed, since one may hang for the whole of an outage and only then fail.
    failed_tries: u32,
}

impl Restart {
    /// Goes on from the last try, if this process has made one.
    pub fn inherited() -> Restart {
        let path = |variable, own: std::io::Result<PathBuf>| {
            env::var_os(variable).map_or_else(|| own.unwrap_or_default(), PathBuf::from)
        };
        Restart {
            state: env::var(STATE).ok().and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default(),
            executable: path(EXECUTABLE, env::current_exe()),
            directory: path(DIRECTORY, env::current_dir()),
        }
    }

    /// The leg of the job in which this process has been a daemon, if it has.
    pub fn served_leg(&self) -> Option<u32> {
        self.state.served_leg
    }

    /// Whether this process has been a daemon of another job, which had the same path.
    pub fn has_served_another(&self, job: &JobDir) -> bool {
        self.state.served_job.is_some_and(|id| id != job.description().id)
    }

    pub fn learn(&mut self, job: &JobDir) {
        let description = job.description();
        self.state.patience = Some(description.wait_for_machines.max(2 * description.failure_timeout));
    }

    /// Becomes a new daemon, which has a new identity and joins as a spare. Returns only if that cannot be run.
    pub fn after_serving(&mut self, job: &JobDir) -> Refusal {
        (self.state.served_leg, self.state.failed_tries) = (Some(job.leg()), 0);
        self.state.served_job = Some(job.description().id);
        self.exec()
    }

    /// Returns only once its patience has run out, with the last cause.
    pub fn after_failing(&mut self, name: &str, mut cause: Refusal) -> Refusal {
        let patience = self.state.patience.unwrap_or(DEFAULT_PATIENCE);
        if self.state.failed_tries == 0 {
            let patience = crate::words::units::as_option(patience);
            say(format_args!("machine {name} cannot start yet, and tries for {patience}: {cause}"));
        }
        while TRY_EVERY * self.state.failed_tries < patience {
            self.state.failed_tries += 1;
            for signal in [libc::SIGINT, libc::SIGTERM] {
                // SAFETY: the default action needs no handler. Nothing is left that would look at the daemon's.
                unsafe { libc::signal(signal, libc::SIG_DFL) };
            }
            std::thread::sleep(TRY_EVERY);
            cause = self.exec();
        }
        cause
    }

    fn exec(&self) -> Refusal {
        // If the command names no relative path, it works from anywhere.
        let _ = env::set_current_dir(&self.directory);
        let state = serde_json::to_string(&self.state).expect("it has no maps");
        let mut variables = BTreeMap::from_iter(env::vars_os());
        variables.insert(STATE.into(), state.into());
        variables.insert(EXECUTABLE.into(), self.executable.clone().into());
        variables.insert(DIRECTORY.into(), self.directory.clone().into());
        let variables =
            Vec::from_iter(variables.into_iter().map(|(name, value)| [name, value].join("=".as_ref())));
        let (by_name, _directory) = crate::launch::build::safe_path_of(&self.executable).unwrap_or_default();
        let [cause, _] = [by_name.as_path(), "/proc/self/exe".as_ref()].map(|it| execute(it, &variables));
        Refusal(format!("cannot run {}: {cause}.", self.executable.display()))
    }
}

/// `Command::exec` would first stop ignoring `SIGPIPE`, while the daemon's other threads may still write to dead connections.
fn execute(executable: &Path, variables: &[OsString]) -> io::Error {
    let in_c = |text: &OsStr| CString::new(text.as_bytes()).unwrap_or_default();
    let lists = [&Vec::from_iter(env::args_os())[..], variables]
        .map(|list| Vec::from_iter(list.iter().map(|it| in_c(it))));
    let [args, variables] =
        lists.each_ref().map(|list| Vec::from_iter(list.iter().map(|it| it.as_ptr()).chain([null()])));
    // SAFETY: all the strings outlive the call, and both lists end with null.
    unsafe { libc::execve(in_c(executable.as_os_str()).as_ptr(), args.as_ptr(), variables.as_ptr()) };
    io::Error::last_os_error()
}
