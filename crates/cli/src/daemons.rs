//! The `regrow node` processes that `regrow run` starts, on this machine or through ssh.
//!
//! Each is in a session of its own and writes to a file, so it notices nothing if the launcher dies.

use crate::installation::Installation;
use crate::node::CANNOT_START;
use crate::report::{REFUSED, Refusal, Result, refusal};
use crate::{address, machines};
use regrow_control::Founder;
use regrow_job::JobDir;
use regrow_protocol::roster::Roster;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process_group, setrlimit};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// How long daemons get to write their farewells and clear their stores.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
/// How long a daemon gets to act on a signal.
const GRACE: Duration = Duration::from_secs(2);
/// Enough for the console, even while it searches for the job.
const OWN_DESCRIPTORS: u64 = 512;

/// Dropping it ends every daemon that is still running.
#[derive(Default)]
pub struct Daemons {
    /// Not yet reaped, so each pid is still the daemon's own.
    running: Vec<Daemon>,
}

struct Daemon {
    name: String,
    /// The daemon itself, or the ssh that runs it. Only an ssh has a `stdin`.
    process: Child,
    log: PathBuf,
}

impl Daemons {
    pub fn start(&mut self, job: &JobDir, founder: &Founder) -> Result<()> {
        let log = job.path().join("logs").join(format!("{}.log", founder.name));
        let mut command = command(&Installation::find()?.executable, job.path(), founder);
        if !address::is_local(founder.address.ip()) {
            allow_descriptors(self.running.len() as u64 + OWN_DESCRIPTORS);
        }
        let process = spawn(&mut command, &log).map_err(|cause| {
            refusal!(
                "machine {}{CANNOT_START}cannot run {}: {cause}.",
                founder.name,
                command.get_program().display()
            )
        })?;
        self.running.push(Daemon { name: founder.name.clone(), process, log });
        Ok(())
    }

    /// Whether a daemon is running on this machine. An ssh that lingers proves nothing.
    pub fn any_local(&self) -> bool {
        self.running.iter().any(|daemon| daemon.process.stdin.is_none())
    }

    /// Forgets daemons that have exited. Tells why, for those that never got as far as joining the job.
    pub fn reap(&mut self) -> Vec<Refusal> {
        let mut failures = Vec::new();
        self.running.retain_mut(|daemon| {
            let is_remote = daemon.process.stdin.is_some();
            let Ok(Some(status)) = daemon.process.try_wait() else { return true };
            let last_line = || fs::read_to_string(&daemon.log).ok()?.lines().last().map(String::from);
            failures.extend(match status.code() {
                // A daemon also exits with 2 if the program did, but then without this line.
                Some(REFUSED) => last_line()
                    .filter(|line| line.contains(CANNOT_START))
                    .map(|line| refusal!("{}", line.trim_start_matches("regrow: "))),
                // The codes of ssh itself, and of a shell that cannot find or run `regrow`.
                Some(126 | 127 | 255) if is_remote => Some(refusal!(
                    "ssh could not run a daemon on {}: {}. It needs a login without a password, and Regrow at the same path as here.",
                    daemon.name,
                    last_line().unwrap_or_else(|| status.to_string()).trim_end_matches(['.', '\r']),
                )),
                _ => None,
            });
            false
        });
        failures
    }

    /// Lets the members of `roster` leave by themselves. The rest are killed: a machine that was
    /// replaced while it was stopped or cut off has nothing to hand over, and its ranks must not wake.
    pub fn see_off(&mut self, roster: &Roster) {
        let members: HashSet<&str> =
            roster.machines.values().filter(|machine| !machine.lost).map(|machine| &*machine.name).collect();
        let is_member = |daemon: &Daemon| members.contains(&*daemon.name);
        for daemon in self.running.iter_mut().filter(|daemon| !is_member(daemon)) {
            daemon.signal(Signal::KILL);
        }
        self.wait(LEAVE_WITHIN, is_member);
    }

    fn wait(&mut self, patience: Duration, is_awaited: impl Fn(&Daemon) -> bool) {
        let deadline = Instant::now() + patience;
        self.reap();
        while self.running.iter().any(&is_awaited) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
            self.reap();
        }
    }

    /// Returns once all are gone, including any that are stopped or cut off.
    pub fn end(&mut self) {
        for signal in [Signal::TERM, Signal::KILL] {
            for daemon in &mut self.running {
                daemon.signal(signal);
            }
            self.wait(GRACE, |_| true);
        }
        for mut daemon in self.running.drain(..) {
            let _ = daemon.process.kill();
            let _ = daemon.process.wait();
        }
    }
}

impl Drop for Daemons {
    fn drop(&mut self) {
        self.end();
    }
}

impl Daemon {
    /// Failure means that it has gone already.
    fn signal(&mut self, signal: Signal) {
        match &mut self.process.stdin {
            Some(ssh) => drop(ssh.write_all(&[signal.as_raw() as u8])),
            None => {
                let group = Pid::from_child(&self.process);
                let _ = kill_process_group(group, signal);
                // A stopped daemon acts on nothing but SIGKILL until it is continued.
                let _ = kill_process_group(group, Signal::CONT);
            }
        }
    }
}

/// Each ssh takes one, so the usual limit of 1,024 is too few for 1,000 machines. It is raised no
/// further than need be, because daemons and their ranks inherit it.
fn allow_descriptors(needed: u64) {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    if current.is_some_and(|current| current < needed) {
        // If this fails, whatever does not fit fails with an error of its own.
        let _ = setrlimit(
            Resource::Nofile,
            Rlimit { current: Some(needed.min(maximum.unwrap_or(needed))), maximum },
        );
    }
}

fn command(regrow: &Path, job: &Path, founder: &Founder) -> Command {
    if address::is_local(founder.address.ip()) {
        let mut command = Command::new(regrow);
        command.arg("node").arg(job).args(["--name", &founder.name]).stdin(Stdio::null());
        return command;
    }
    // ssh hands its words to a shell.
    let quote = |path: &Path| format!("'{}'", path.display().to_string().replace('\'', r"'\''"));
    let mut command = Command::new("ssh");
    command.args([machines::ssh_host(founder), &quote(regrow), "node", &quote(job)]);
    command.args(["--name", &founder.name, "--signals-on-stdin"]).stdin(Stdio::piped());
    command
}

fn spawn(command: &mut Command, log: &Path) -> io::Result<Child> {
    log.parent().map_or(Ok(()), fs::create_dir_all)?;
    let log = File::options().create(true).append(true).open(log)?;
    command.stdout(log.try_clone()?).stderr(log);
    // SAFETY: `setsid` is one system call, which allocates nothing and takes no lock.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
    command.spawn()
}
