//! From the user's options to running daemons, and then looking after those until the job ends.

pub mod batch_hosts;
pub mod binding;
pub mod build;
pub mod checks;
#[allow(clippy::disallowed_methods, reason = "it uses only logs")]
pub mod daemons;
pub mod describe;
pub mod hosts;
pub mod input;
pub mod installation;
pub mod machines;
pub mod network;
pub mod program;
pub mod remote;
pub mod returns;
pub mod slurm;
pub mod spares;

use crate::args::MachineOptions;
use crate::console::{Console, Ending};
use crate::signals::Signals;
use crate::words::{Result, say};
use daemons::Daemons;
use regrow_job::JobDir;
use regrow_protocol::Time;
use regrow_protocol::roster::{End, Proposal};
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

/// How long a quorum gets to decide on an interruption, before the daemons are ended one by one.
const INTERRUPT_WITHIN: Duration = Duration::from_secs(4);
/// A second signal means "do not wait", unless it comes this soon: `timeout` sends each one twice.
const ECHO: Duration = Duration::from_millis(300);
const PROPOSE_EVERY: Duration = Duration::from_millis(250);
/// A store may have hung, which may be why its daemon was killed.
const CLEAR_WITHIN: Duration = Duration::from_secs(5);
const SLOW_START: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Regrow,
    /// What test suites expect: on one machine, no word of its own and nothing left behind.
    Mpiexec,
}

/// Starts the daemons of `job`, whose machines came from `on`, and is its console to the end.
pub fn launch(
    job: &JobDir,
    on: &MachineOptions,
    tag_output: bool,
    manner: Manner,
    signals: &Signals,
) -> Result<i32> {
    // A default store is this leg's alone, and of no use once its daemons are gone.
    let store = OwnStore(job);
    if job.description().protection {
        // Without this a resume leaves that log whole, or refuses.
        let _ = regrow_undo::Undo::in_job(job.path()).list_own_output();
    }
    let allocation = machines::spanning_allocation(on)?;
    allocation.iter().filter(|_| job.description().protection).for_each(|it| it.warn());
    warn_of_spares(job, on, allocation.as_ref());
    let mut console = Console::new(job, tag_output)?;
    console.is_terse = manner == Manner::Mpiexec;
    let mut daemons = Daemons::found(job, allocation.as_ref())?;
    let ending = supervise(job, allocation.as_ref(), &mut console, &mut daemons, signals, manner)?;
    console.hang_up();
    if ending.committed {
        daemons.see_off(&console.view().roster);
        console.await_bundles(Some(signals));
    }
    // Daemons that have no quorum halt by themselves. Those that have one are running a healthy job.
    if ending.is_from_silence
        && (manner == Manner::Regrow || job.description().hosts.len() > 1)
        && daemons.let_go()
    {
        std::mem::forget(store);
    }
    // They go first, because they may leave output as they go.
    daemons.end();
    let code = console.conclude(ending, Some(signals));
    Ok(console.wait_for_printer(code, Some(signals)))
}

/// Only for a job that is meant to last, since most that have no spares are over in minutes.
fn warn_of_spares(job: &JobDir, on: &MachineOptions, allocation: Option<&slurm::Allocation>) {
    let description = job.description();
    let is_lasting = on.spares.is_some() || description.archive_every.is_some();
    let is_simulated =
        allocation.is_none() && description.hosts.iter().all(|it| it.address.ip().is_loopback());
    if is_lasting && !is_simulated && description.protection && description.k > 1 {
        let warning = spares::Outlook::of(description, &job.history(&[]), allocation).warning();
        warning.inspect(|text| say(format_args!("warning: {text}")));
    }
}

fn supervise(
    job: &JobDir,
    allocation: Option<&slurm::Allocation>,
    console: &mut Console,
    daemons: &mut Daemons,
    signals: &Signals,
    manner: Manner,
) -> Result<Ending> {
    let mut interruption: Option<(i32, Time)> = None;
    let (mut next_chores, mut told_of_wait, mut proposed) = (Time::ZERO, false, None);
    allocation.inspect(|_| slurm::watch_for_reboots(job.path()));
    let mut borrower = allocation.and_then(|it| slurm::Borrower::start(job, it, say));
    loop {
        // Slurm may take any time to grant a step, and ends the wait itself at the time limit.
        if !daemons.has_step() {
            console.note_start();
        }
        // A port also refuses before its daemon has come.
        let may_yet_come = console.view().roster.machines.is_empty() && daemons.any_launching();
        if let Some(ending) = console.turn(daemons.any_local() || may_yet_come) {
            return Ok(match interruption {
                // Slurm signals the daemons too. That they went before they could agree is no halt.
                Some((signal, _)) if !ending.committed => interrupted(signal),
                _ => ending,
            });
        }
        let (now, is_placed) = (console.now(), !console.view().roster.ranks.is_empty());
        let reader_has_gone =
            manner == Manner::Mpiexec && console.printer.failure() == Some(ErrorKind::BrokenPipe);
        match (signals.take(), interruption) {
            (Some(_), Some((first, since))) if now - since >= ECHO && !console.is_ending() => {
                return Ok(interrupted(first));
            }
            (Some(signal), None) => (interruption, next_chores) = (Some((signal, now)), now),
            (None, None) if reader_has_gone => interruption = Some((libc::SIGPIPE, now)),
            _ => {}
        }
        let for_ranks = signals.for_ranks(&console.view().roster, now).filter(|_| is_placed);
        if now >= next_chores || for_ranks != proposed {
            for_ranks.iter().for_each(|proposal| console.propose(proposal));
            proposed = for_ranks;
        }
        if now < next_chores {
            continue;
        }
        next_chores = now + PROPOSE_EVERY;
        if !console.has_started() && now >= SLOW_START && !std::mem::replace(&mut told_of_wait, true) {
            console.printer.say("waiting for srun to start the daemons");
        }
        let failures = daemons.reap();
        // Once ranks are running, a daemon's exit is a failure like any other, and the job's to deal with.
        if !is_placed {
            daemons.absences().into_iter().for_each(say);
            failures.into_iter().next().map_or_else(|| daemons.check_absences(), Err)?;
        }
        match interruption {
            _ if console.is_ending() => {}
            Some((signal, since)) if now - since >= INTERRUPT_WITHIN => return Ok(interrupted(signal)),
            Some((signal, _)) => console.propose(&Proposal::Interrupt { signal }),
            None => {
                daemons.bring_back(job, allocation, &console.view().roster, now);
                borrower.iter_mut().for_each(|it| it.follow(&console.view().roster));
            }
        }
    }
}

fn interrupted(signal: i32) -> Ending {
    let report = format!(
        "interrupted by signal {signal}. The machines did not agree on it in time, so their daemons were ended one by one."
    );
    Ending {
        end: End { code: 128 + signal, halted: false, report },
        committed: false,
        is_from_silence: false,
    }
}

/// A directory that is removed when `run` returns. If `run` is killed it stays, and so does the job.
pub struct Litter(pub Option<PathBuf>);

impl Drop for Litter {
    fn drop(&mut self) {
        let _ = self.0.as_ref().map(fs::remove_dir_all);
    }
}

/// The same for the store that Regrow has chosen for a leg.
struct OwnStore<'a>(&'a JobDir);

impl Drop for OwnStore<'_> {
    fn drop(&mut self) {
        self.0.remove_own_store();
        // A store that the user chose stays. But a daemon that was killed here has left its checkpoints in it.
        let job = self.0.description();
        let local = job.hosts.iter().filter(|host| crate::contact::address::is_local(host.address.ip()));
        let stores =
            Vec::from_iter(local.filter(|_| !job.has_own_store).map(|host| job.store_of(&host.name, None)));
        let (done, wait) = std::sync::mpsc::channel::<()>();
        let _ = std::thread::Builder::new().spawn(move || {
            stores.iter().for_each(|store| regrow_node::clear_store_after_daemon(store));
            drop(done);
        });
        let _ = wait.recv_timeout(CLEAR_WITHIN);
    }
}
