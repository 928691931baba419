//! `regrow run`: `init`, then one `node` per machine, then a console that can end the job.

use crate::args::{MachineOptions, RunOptions};
use crate::console::{Console, Ending};
use crate::daemons::Daemons;
use crate::report::{Result, refusal, say};
use crate::signals::Signals;
use crate::{address, attach, init, input, machines};
use regrow_job::{Description, JobDir};
use regrow_protocol::Time;
use regrow_protocol::roster::{End, Proposal};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How long a quorum gets to decide on an interruption, before the daemons are ended one by one.
const INTERRUPT_WITHIN: Duration = Duration::from_secs(4);
/// A second signal means "do not wait", unless it comes this soon: `timeout` sends each one twice.
const ECHO: Duration = Duration::from_millis(300);
const PROPOSE_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Regrow,
    /// What test suites expect: on one machine, no word of its own and nothing left behind.
    Mpiexec,
}

pub fn run(run: &RunOptions, manner: Manner) -> Result<i32> {
    let (options, id) = (&run.options, init::new_id()?);
    let on_one_machine =
        !options.on.names_machines() && machines::spanning_allocation(&options.on)?.is_none();
    let is_throwaway = manner == Manner::Mpiexec && on_one_machine && run.job.is_none();
    let path = match &run.job {
        Some(path) => path.clone(),
        None if is_throwaway => std::env::temp_dir().join(format!("regrow-job-{id:016x}")),
        None => default_directory(&options.command[0], id),
    };
    let description = init::describe(options, id, &init::absolute(&path)?)?;
    check_ports(&description)?;
    if options.store.is_some() {
        check_store(&description)?;
    }

    let input = input::read()?;
    let signals = Signals::catch()?;
    let job = init::create(&path, description, input)?;
    let _directory = Litter(is_throwaway.then(|| path.clone()));
    if !is_throwaway {
        init::warn_of_one_machine(job.description());
        if run.job.is_none() {
            say(format_args!("the job directory is {}", path.display()));
        }
    }
    launch(&job, &options.on, run.tag_output, manner, &signals)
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
    let _store = Litter(job.description().has_own_store.then(|| job.description().store.clone()));
    let allocation = machines::spanning_allocation(on)?;
    allocation.iter().filter(|_| job.description().protection).filter_map(|it| it.warning()).for_each(say);
    let mut console = Console::new(job, tag_output)?;
    console.is_terse = manner == Manner::Mpiexec;
    let mut daemons = Daemons::found(job, allocation.as_ref())?;
    console.note_start();
    let ending = supervise(&mut console, &mut daemons, signals, manner)?;
    console.hang_up();
    if ending.committed {
        daemons.see_off(&console.view().roster);
    }
    // They go first, because they may leave output as they go.
    daemons.end();
    let code = console.conclude(ending);
    Ok(attach::wait_for_printer(&console, code, Some(signals)))
}

fn supervise(
    console: &mut Console,
    daemons: &mut Daemons,
    signals: &Signals,
    manner: Manner,
) -> Result<Ending> {
    let mut interruption: Option<(i32, Time)> = None;
    let mut next_chores = Time::ZERO;
    loop {
        if let Some(ending) = console.turn(daemons.any_local()) {
            return Ok(ending);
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
        if now < next_chores {
            continue;
        }
        next_chores = now + PROPOSE_EVERY;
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
            None => {}
        }
    }
}

fn interrupted(signal: i32) -> Ending {
    let report = format!(
        "interrupted by signal {signal}. The machines did not agree on it in time, so their daemons were ended one by one."
    );
    Ending { end: End { code: 128 + signal, halted: false, report }, committed: false }
}

pub fn default_directory(program: &str, id: u64) -> PathBuf {
    let program = Path::new(program).file_name().unwrap_or_default();
    format!("regrow-{}-{:08x}", program.display(), id as u32).into()
}

/// The daemons would find this out too, but only after some of them had started.
pub fn check_ports(description: &Description) -> Result<()> {
    for host in description.hosts.iter().filter(|host| address::is_local(host.address.ip())) {
        address::check_free(host.address).map_err(|cause| {
            let (name, address) = (&host.name, host.address);
            match cause.kind() {
                ErrorKind::AddrInUse => refusal!(
                    "the port of machine {name}, {address}, is in use, perhaps by another job. End that program, or choose another with `port=`."
                ),
                _ => refusal!("machine {name} cannot listen on {address}: {cause}. Choose another port with `port=`."),
            }
        })?;
    }
    Ok(())
}

pub fn check_store(description: &Description) -> Result<()> {
    let is_used_here = description.hosts.iter().any(|host| address::is_local(host.address.ip()));
    if is_used_here { init::check_store(&description.store) } else { Ok(()) }
}

/// A directory that is removed when `run` returns. If `run` is killed it stays, and so does the job.
struct Litter(Option<PathBuf>);

impl Drop for Litter {
    fn drop(&mut self) {
        let _ = self.0.as_ref().map(fs::remove_dir_all);
    }
}
