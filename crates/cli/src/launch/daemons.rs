//! The `regrow node` processes that `regrow run` starts, on this machine, or through ssh, another launcher or srun.
//!
//! Each is in a session of its own and writes to a file, so it notices nothing if the launcher dies.

use crate::contact::address;
use crate::launch::installation::Installation;
use crate::launch::returns::Returns;
use crate::launch::slurm::{Allocation, StepLog};
use crate::launch::{build, remote};
use crate::words::{REFUSED, Refusal, Result, refusal};
use regrow_control::Founder;
use regrow_job::{Description, JobDir, Launcher, Site};
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Time};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getrlimit, kill_process, kill_process_group, setrlimit,
};
use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

/// Follows the machine's name in the one message of a daemon that fails to start.
pub const CANNOT_START: &str = " cannot start: ";
/// How long daemons get to write their exit records and clear their stores.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
/// How long a daemon gets to act on a signal.
const GRACE: Duration = Duration::from_secs(2);
/// Enough for the console, even while it searches for the job.
pub const OWN_DESCRIPTORS: u64 = 512;

/// Dropping it ends every daemon that is still running.
#[derive(Default)]
pub struct Daemons {
    /// Not yet reaped, so each pid is still our child's.
    running: Vec<Started>,
    step: Option<StepLog>,
    returns: Returns,
    site: Site,
}

/// A child of the launcher.
struct Started {
    kind: Kind,
    /// An ssh, or another launcher in its place, has a `stdin`, through which it is told to end.
    process: Child,
    log: PathBuf,
}

enum Kind {
    Local(String),
    Ssh(String),
    /// The srun of all daemons. One for each would be 1,000 processes here, and as many steps for Slurm.
    Step,
    /// The srun or the ssh of one daemon, on the machine where this one was lost.
    Return(String, MachineId),
    StandbyLaunchers,
}

impl Daemons {
    /// Starts the job's founders: with srun if they are the nodes of `allocation`, and otherwise one by one.
    pub fn found(job: &JobDir, allocation: Option<&Allocation>) -> Result<Daemons> {
        let (regrow, description) = (Installation::find()?.executable, job.description());
        let mut daemons = Daemons::default();
        daemons.site.clone_from(&description.site);
        let Some(allocation) = allocation else {
            let is_here = |founder: &Founder| address::is_local(founder.address.ip());
            let is_simulated = description.hosts.iter().all(is_here);
            for founder in &description.hosts {
                if !is_simulated && is_here(founder) {
                    job.note_launcher(&founder.name, &Launcher::Command)?;
                }
                daemons.start_one(&regrow, job, founder, None)?;
            }
            return Ok(daemons);
        };
        allocation.this_node.iter().try_for_each(|name| job.note_launcher(name, &Launcher::Batch))?;
        let srun = allocation.daemons(&regrow, job.path(), &description.hosts, false);
        daemons.start_step(srun, job, allocation)?;
        if description.protection
            && let Some(srun) = allocation.standby_launchers(&regrow, job.path(), &description.hosts)
        {
            daemons.start(
                Kind::StandbyLaunchers,
                srun,
                log_of(job.path(), "srun-deputies"),
                Stdio::null(),
            )?;
        }
        Ok(daemons)
    }

    /// Starts spares on `machines`, which are nodes of `allocation`.
    pub fn join(job: &JobDir, allocation: &Allocation, machines: &[Founder]) -> Result<Daemons> {
        let mut daemons = Daemons::default();
        let lender = Launcher::Lender(machines.iter().map(|it| it.name.clone()).collect());
        let mut unnoted = allocation
            .this_node
            .iter()
            .filter(|name| !matches!(job.launcher_on(name), Some(Launcher::Batch)));
        unnoted.try_for_each(|name| job.note_launcher(name, &lender))?;
        let srun = allocation.daemons(&Installation::find()?.executable, job.path(), machines, true);
        daemons.start_step(srun, job, allocation)?;
        Ok(daemons)
    }

    /// Starts a spare on each founder that the job has lost, if it is back. It never waits for Slurm or for a login.
    pub fn bring_back(&mut self, job: &JobDir, allocation: Option<&Allocation>, roster: &Roster, now: Time) {
        let Description { hosts, site, .. } = job.description();
        for (lost, node) in self.returns.due(roster, hosts, now) {
            let is_tried = |started: &Started| matches!(started.kind, Kind::Return(_, id) if id == lost);
            let Ok(regrow) = Installation::find().map(|it| it.executable) else { continue };
            // A failure is like a machine that is not back yet.
            let _ = match allocation {
                _ if self.running.iter().any(is_tried) => continue,
                Some(allocation) => {
                    let (name, log) =
                        (node.name.clone(), log_of(job.path(), &format!("srun-{}-returns", allocation.name)));
                    let srun = allocation.daemons(&regrow, job.path(), &[node], true);
                    self.start(Kind::Return(name, lost), srun, log, Stdio::null())
                }
                // Nothing repairs a machine within this computer.
                None if remote::is_child(site, &node) => continue,
                None => self.start_one(&regrow, job, &node, Some(lost)),
            };
        }
    }

    /// It founds the job, unless it succeeds a `lost` daemon.
    fn start_one(
        &mut self,
        regrow: &Path,
        job: &JobDir,
        founder: &Founder,
        lost: Option<MachineId>,
    ) -> Result<()> {
        let (name, is_child) = (founder.name.clone(), remote::is_child(&self.site, founder));
        let mut args =
            vec!["node".as_ref(), job.path().as_os_str(), "--name".as_ref(), founder.name.as_ref()];
        args.extend(lost.is_none().then_some(OsStr::new("--launched")));
        args.extend((!is_child).then_some(OsStr::new("--signals-on-stdin")));
        let (command, log) = (remote::command(&self.site, founder, regrow, &args), log_of(job.path(), &name));
        if is_child {
            return self.start(Kind::Local(name), command, log, Stdio::null());
        }
        allow_descriptors(self.running.len() as u64 + OWN_DESCRIPTORS);
        let kind = if let Some(lost) = lost { Kind::Return(name, lost) } else { Kind::Ssh(name) };
        self.start(kind, command, log, Stdio::piped())
    }

    fn start_step(&mut self, srun: Command, job: &JobDir, allocation: &Allocation) -> Result<()> {
        let log = log_of(job.path(), &format!("srun-{}", allocation.name));
        self.step = Some(StepLog::follow(&log, job));
        self.start(Kind::Step, srun, log, Stdio::null())
    }

    fn start(&mut self, kind: Kind, mut command: Command, log: PathBuf, stdin: Stdio) -> Result<()> {
        command.stdin(stdin);
        let process = spawn(&mut command, &log).map_err(|cause| {
            let whom = kind.machine().map_or("the daemons".to_owned(), |name| format!("machine {name}"));
            refusal!("{whom}{CANNOT_START}cannot run {}: {cause}.", command.get_program().display())
        })?;
        self.running.push(Started { kind, process, log });
        Ok(())
    }

    pub fn any_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Whether a daemon is running on this machine. An ssh or an srun that lingers proves nothing.
    pub fn any_local(&self) -> bool {
        self.running.iter().any(|started| matches!(started.kind, Kind::Local(_)))
    }

    /// Whether an ssh or an srun is running that may yet bring up a daemon.
    pub fn any_launching(&self) -> bool {
        self.running.iter().any(|started| matches!(started.kind, Kind::Ssh(_) | Kind::Step))
    }

    /// Whether the srun of the daemons is running.
    pub fn has_step(&self) -> bool {
        self.running.iter().any(|started| matches!(started.kind, Kind::Step))
    }

    /// Why daemons under srun cannot start, for those that have failed since the last call.
    pub fn absences(&mut self) -> Vec<String> {
        self.step.as_mut().map(StepLog::absences).unwrap_or_default()
    }

    /// Fails if there have been more of those than the job can start without.
    pub fn check_absences(&self) -> Result<()> {
        self.step.as_ref().map_or(Ok(()), StepLog::check)
    }

    /// Forgets daemons that have exited. Tells why, for those that never got as far as joining the job.
    pub fn reap(&mut self) -> Vec<Refusal> {
        let mut failures = Vec::new();
        self.running.retain_mut(|started| {
            let Ok(Some(status)) = started.process.try_wait() else { return true };
            failures.extend(started.failure(status, &self.site));
            false
        });
        failures
    }

    /// Lets the members of `roster` leave by themselves. The rest are killed: a machine that was
    /// replaced while it was stopped or cut off has nothing to hand over, and its ranks must not wake.
    pub fn see_off(&mut self, roster: &Roster) {
        let members: HashSet<&str> =
            roster.machines.values().filter(|machine| !machine.lost).map(|machine| &*machine.name).collect();
        let is_member = |daemon: &Started| {
            matches!(daemon.kind, Kind::Step)
                || daemon.kind.machine().is_some_and(|name| members.contains(name))
        };
        for daemon in self.running.iter_mut().filter(|daemon| !is_member(daemon)) {
            daemon.signal(Signal::KILL);
        }
        self.wait(LEAVE_WITHIN, is_member);
    }

    /// Leaves the daemons to themselves, as if this process had been killed. Says whether any may be running.
    ///
    /// One that is stopped runs no job, and would never leave. So it is still for [`end`](Self::end) to end.
    pub fn let_go(&mut self) -> bool {
        self.reap();
        let is_stopped = |daemon: &Started| {
            let stat = fs::read_to_string(format!("/proc/{}/stat", daemon.process.id())).unwrap_or_default();
            matches!(daemon.kind, Kind::Local(_))
                && stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('T'))
        };
        let mut any = false;
        for mut daemon in self.running.extract_if(.., |daemon| !is_stopped(daemon)) {
            any = true;
            // It would wait long for a machine that is dead, and one that lives does not need it.
            if daemon.process.stdin.is_some() {
                let _ = daemon.process.kill();
                let _ = daemon.process.wait();
            }
        }
        any
    }

    fn wait(&mut self, patience: Duration, is_awaited: impl Fn(&Started) -> bool) {
        let deadline = Instant::now() + patience;
        self.reap();
        while self.running.iter().any(&is_awaited) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
            self.reap();
        }
    }

    /// Returns once all are gone, including any that are stopped or cut off. One that is in a hung disk goes when that wakes.
    pub fn end(&mut self) {
        for signal in [Signal::TERM, Signal::KILL] {
            for daemon in &mut self.running {
                daemon.signal(signal);
            }
            self.wait(GRACE, |_| true);
        }
        // An srun that is killed has Slurm kill what is left of its step.
        self.running.iter_mut().for_each(|daemon| _ = daemon.process.kill());
        self.wait(GRACE, |_| true);
        self.running.clear();
    }
}

impl Drop for Daemons {
    fn drop(&mut self) {
        self.end();
    }
}

impl Kind {
    fn machine(&self) -> Option<&str> {
        match self {
            Kind::Local(name) | Kind::Ssh(name) | Kind::Return(name, _) => Some(name),
            Kind::Step | Kind::StandbyLaunchers => None,
        }
    }
}

impl Started {
    fn failure(&self, status: ExitStatus, site: &Site) -> Option<Refusal> {
        // What a daemon says as it comes up and as it leaves has its module's name, unless `REGROW_LOG` has silenced it.
        let has_started = || {
            std::env::var_os("REGROW_LOG").is_some()
                || regrow_nfs::read(&self.log)
                    .is_ok_and(|it| String::from_utf8_lossy(&it).contains("regrow_node::"))
        };
        let last_words = || {
            last_line(&self.log)
                .unwrap_or_else(|| status.to_string())
                .trim_end_matches(['.', '\r'])
                .to_owned()
        };
        match (&self.kind, status.code()) {
            (Kind::StandbyLaunchers | Kind::Return(..), _) | (_, Some(0)) => None,
            (Kind::Step, _) => Some(refusal!(
                "srun could not run the daemons: {}. Every node needs Regrow and the job directory at the same paths as here. See {}.",
                last_words(),
                self.log.display()
            )),
            // A daemon also exits with 2 if the program did, but then without this line.
            (_, Some(REFUSED)) if let Some(why) = why_it_cannot_start(&self.log) => Some(Refusal(why)),
            // The codes of ssh itself, and of a shell that cannot find or run `regrow`. Other launchers fail with any.
            (Kind::Ssh(name), Some(code))
                if matches!(code, 126 | 127 | 255) || site.launcher.is_some() && !has_started() =>
            {
                Some(refusal!(
                    "{} could not run a daemon on {name}: {}. {}.",
                    remote::name(site),
                    last_words(),
                    remote::needs(site)
                ))
            }
            // A daemon that has run ends its log otherwise, whatever the program's code.
            (Kind::Local(name), Some(126)) if last_words().ends_with(build::NOT_ALONE) => {
                Some(refusal!("machine {name}{CANNOT_START}{}.", last_words()))
            }
            _ => None,
        }
    }

    /// Failure means that it has gone already.
    fn signal(&mut self, signal: Signal) {
        let pid = Pid::from_child(&self.process);
        match (&self.kind, &mut self.process.stdin) {
            (_, Some(relay)) => drop(relay.write_all(&[signal.as_raw() as u8])),
            (Kind::Local(_), _) => {
                let _ = kill_process_group(pid, signal);
                // A stopped daemon acts on nothing but SIGKILL until it is continued.
                let _ = kill_process_group(pid, Signal::CONT);
            }
            // An srun turns SIGTERM into SIGKILL. It passes on SIGINT, which a daemon takes like SIGTERM.
            (Kind::Step | Kind::Return(..), _) if signal == Signal::KILL => {
                _ = kill_process(pid, Signal::TERM)
            }
            _ => _ = kill_process(pid, Signal::INT),
        }
    }
}

/// Each ssh takes one, so the usual limit of 1,024 is too few for 1,000 machines. It is raised no
/// further than need be, because daemons and their ranks inherit it.
pub fn allow_descriptors(needed: u64) {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    if current.is_some_and(|current| current < needed) {
        // If this fails, whatever does not fit fails with an error of its own.
        let _ = setrlimit(
            Resource::Nofile,
            Rlimit { current: Some(needed.min(maximum.unwrap_or(needed))), maximum },
        );
    }
}

fn last_line(log: &Path) -> Option<String> {
    String::from_utf8_lossy(&regrow_nfs::read(log).ok()?).lines().last().map(String::from)
}

/// What the daemon with this log has said, if it could not start.
pub fn why_it_cannot_start(log: &Path) -> Option<String> {
    let line = last_line(log).filter(|line| line.contains(CANNOT_START))?;
    Some(line.trim_start_matches("regrow: ").into())
}

pub fn log_of(job: &Path, name: &str) -> PathBuf {
    job.join("logs").join(format!("{name}.log"))
}

fn spawn(command: &mut Command, log: &Path) -> io::Result<Child> {
    log.parent().map_or(Ok(()), |logs| fs::DirBuilder::new().recursive(true).mode(0o755).create(logs))?;
    let log = File::options().create(true).append(true).open(log)?;
    command.stdout(log.try_clone()?).stderr(log);
    // SAFETY: `setsid` is one system call, which allocates nothing and takes no lock.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
    command.spawn()
}
