//! A daemon's life: it serves until the job ends, it is given up for lost or drained, or it is told to go.

pub mod disowning;

use crate::archivist::Fence;
use crate::blocking::Blocking;
use crate::counters::{costs, reports};
use crate::event_loop::EventLoop;
use crate::heap::Holes;
use crate::late_close::LateClose;
use crate::lookout::Lookout;
use crate::outages::OutageWatch;
use crate::rank_process::RankProcess;
use crate::rehearsal::Rehearsal;
use crate::start::{NodeOptions, StartError, start};
use disowning::disown_calls;
use regrow_control::{JobState, Standing, What};
use regrow_job::{ExitRecord, JobDir, Reply};
use regrow_protocol::roster::{End, Proposal};
use regrow_undo::outage::outlast;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

/// How long the last output may stand still on its way to a console, before it is left in the job's directory.
const LINGER: Duration = Duration::from_secs(3);
/// After a failure, other machines may need this one as a logger to release their last output.
const LINGER_AS_LOGGER: Duration = Duration::from_millis(200);
/// How long other machines get to hear of the end from this one.
const SPREAD: Duration = Duration::from_secs(10);
/// How long a daemon that has got a signal may take to have that written into the history.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// As for a halt: this daemon's part of the job has come to nothing.
const SUPERSEDED: i32 = 70;

enum Parting {
    Ended(End),
    /// The others ended the job while this machine was away.
    Missed(End),
    CutOff(End),
    Lost,
    /// The job has been resumed on other daemons, or another job has taken its directory.
    Superseded,
    Drained,
    Signalled(i32),
}

/// Runs this machine's daemon, and returns the code to exit with, or `None` if it is to start again as a spare.
pub fn run(job: &JobDir, options: NodeOptions) -> Result<Option<i32>, StartError> {
    let signal = Arc::new(AtomicUsize::new(0));
    for number in [SIGINT, SIGTERM].into_iter().chain((!is_ignored(SIGHUP)).then_some(SIGHUP)) {
        signal_hook::flag::register_usize(number, signal.clone(), number as usize)?;
    }
    let user_signals = crate::SignalRelay::catch(crate::user_signals::DAEMONS_ECHO)?;
    // A file that outgrows `ulimit -f` then gives an error to report. Unlike ignoring the signal, ranks do not inherit this.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    #[expect(clippy::disallowed_methods, reason = "it is not passed to anything that serves")]
    let blocking = Blocking::outside_the_loop();
    crate::orphans::adopt()?;
    let first_sign = options.has_served.then(|| job.sign_of_life()).flatten();
    let (mut event_loop, serving) = start(job, &options, &blocking)?;
    (event_loop.signal, event_loop.user_signals) = (signal.clone(), user_signals);
    let watchdog = crate::watchdog::watch_this_thread(job.description().failure_timeout)?;
    tracing::info!("machine {} is up as {:?}", options.name, event_loop.state.me);

    disown_calls(&event_loop.state);
    let mut outages = OutageWatch::new(&event_loop.state.job);
    let mut parting = serve(&mut event_loop, &mut outages, &signal)?;
    event_loop.state.rank_processes.values_mut().for_each(RankProcess::evict);
    let disowning = disown_calls(&event_loop.state);
    let has_served = options.has_served || event_loop.view.roster.version > 0;
    if matches!(parting, Parting::CutOff(_))
        && has_served
        && is_outlived(&mut event_loop, first_sign, &signal)?
    {
        parting = Parting::Lost;
    }
    let code = match parting {
        Parting::Ended(end) => {
            let (are_written, deadline) = crate::bundle::see_written(&mut event_loop);
            linger(&mut event_loop, &end)?;
            let code = write_exit_record(&mut event_loop, end, true, &signal)?;
            serve_until(&mut event_loop, deadline, &signal, are_written)?;
            relay_for_others(&mut event_loop, &signal)?;
            Some(code)
        }
        Parting::CutOff(end) => Some(write_exit_record(&mut event_loop, end, false, &signal)?),
        Parting::Missed(end) => Some(end.code),
        Parting::Signalled(number) => {
            let name = signal_hook::low_level::signal_name(number).unwrap_or("a signal");
            tracing::warn!("this daemon got {name}, and exits");
            tell_of_signal(&mut event_loop, number)?;
            Some(128 + number)
        }
        Parting::Drained => {
            tracing::info!("this machine has been drained, and leaves the job");
            Some(0)
        }
        Parting::Lost => {
            tracing::warn!(
                "the others have declared this machine lost, and replaced its ranks. It returns as a spare"
            );
            // Nobody waits for this machine any more, so it can wait for a file server that it has lost too.
            drop(watchdog);
            let signalled = await_file_systems(&mut outages, &event_loop, &signal, &blocking);
            signalled.is_none().then(|| leave_contacts(&event_loop, &blocking));
            signalled
        }
        Parting::Superseded => {
            tracing::warn!(
                "the job has been resumed without this daemon, or another has taken its directory, or that has gone, so the daemon leaves"
            );
            Some(SUPERSEDED)
        }
    };
    event_loop.state.member.stop();
    disowning.wait_for(LINGER, &blocking);
    crate::code::clear_store(&event_loop.state.store);
    let late_close = LateClose::of_store(&event_loop.state.store, &blocking);
    event_loop.state.vault.close();
    drop((event_loop, serving, late_close));
    Ok(code)
}

/// As SIGHUP is under `nohup`.
#[expect(unsafe_code, reason = "there is no safe way to ask")]
fn is_ignored(signal: i32) -> bool {
    // SAFETY: zeroes are a valid action, and without a new one the call only fills it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

fn serve(event_loop: &mut EventLoop, outages: &mut OutageWatch, signal: &AtomicUsize) -> io::Result<Parting> {
    let (mut lookout, mut holes) = (Lookout::new(), Holes::default());
    let mut rehearsal = Rehearsal::default();
    loop {
        event_loop.run_for_a_tick_or_until(|it| it.view.roster.end.is_some())?;
        holes.tend(&event_loop.view.roster, event_loop.state.clock.now());
        rehearsal.tick(&event_loop.state, &event_loop.view);
        match (&event_loop.view.standing, &event_loop.view.roster.end, signal.load(Ordering::Relaxed)) {
            (Standing::Drained, ..) => return Ok(Parting::Drained),
            (Standing::Lost, Some(end), _) => return Ok(Parting::Missed(end.clone())),
            (_, Some(end), _) => return Ok(Parting::Ended(end.clone())),
            (_, None, number @ 1..) => return Ok(Parting::Signalled(number as i32)),
            (Standing::Lost, ..) => return Ok(Parting::Lost),
            (Standing::CutOff(end), ..) => return Ok(Parting::CutOff(end.clone())),
            _ => {}
        }
        if event_loop.state.fence.as_ref().is_some_and(Fence::is_superseded)
            || lookout.has_lost_directory(&event_loop.state, &event_loop.clients.mesh)
        {
            return Ok(Parting::Superseded);
        }
        outages.tick(&event_loop.state, &event_loop.view);
        lookout.count_marks(&event_loop.state, &event_loop.view);
        lookout.give_heartbeat(&event_loop.state, &event_loop.view);
        lookout.tell_of_losses(&event_loop.state, &event_loop.view, &event_loop.clients.mesh);
        lookout.give_sign_of_life(&event_loop.state, &event_loop.view, &event_loop.clients.mesh);
        if let Some(end) = lookout.poll(&event_loop.state, event_loop.view.has_quorum) {
            return Ok(Parting::Missed(end));
        }
    }
}

/// Slurm ends a job by signalling all of its processes. The daemons that go first must not seem to have failed.
fn tell_of_signal(event_loop: &mut EventLoop, signal: i32) -> io::Result<()> {
    let (since, earlier) = (Instant::now(), event_loop.view.events.last().map_or(0, |event| event.number));
    event_loop.state.member.propose(Proposal::Signalled { machine: event_loop.state.me, signal });
    loop {
        let (view, name) = (&event_loop.view, &event_loop.state.name);
        let mut new = view.events.iter().rev().take_while(|event| event.number > earlier);
        let is_told =
            new.any(|event| matches!(&event.what, What::MachineSignalled { machine, .. } if machine == name));
        let may_be_told = view.standing == Standing::Member && view.has_quorum && view.roster.end.is_none();
        if is_told || !may_be_told || since.elapsed() >= LAST_WORDS {
            return Ok(());
        }
        event_loop.run_for_a_tick()?;
    }
}

fn linger(event_loop: &mut EventLoop, end: &End) -> io::Result<()> {
    let since = Instant::now();
    // All that was printed before a stop's captures has been released with them.
    let least = if end.code == 0 || event_loop.view.state == JobState::Stopped {
        Duration::ZERO
    } else {
        LINGER_AS_LOGGER
    };
    loop {
        let has_output = event_loop.machine.has_output()
            || event_loop.state.rank_processes.values().any(RankProcess::is_running);
        let is_needed = event_loop.view.standing == Standing::Member;
        let most = if is_needed {
            SPREAD
        } else if has_output {
            LINGER
        } else {
            least
        };
        let is_flowing = has_output && event_loop.state.clock.now() < event_loop.state.last_output + LINGER;
        if since.elapsed() >= most && !is_flowing {
            return Ok(());
        }
        event_loop.run_for_a_tick()?;
    }
}

/// The console hangs up once it has everything, and the relays then leave from the trunk outwards.
fn relay_for_others(event_loop: &mut EventLoop, signal: &AtomicUsize) -> io::Result<()> {
    while event_loop.clients.is_needed_as_relay(event_loop.state.clock.now())
        && signal.load(Ordering::Relaxed) == 0
    {
        event_loop.run_for_a_tick()?;
    }
    Ok(())
}

/// Serves on while the job directory takes its time. After a signal, that has only as long as output has to reach a console.
fn serve_until(
    event_loop: &mut EventLoop,
    deadline: Instant,
    signal: &AtomicUsize,
    mut is_done: impl FnMut(&mut EventLoop) -> bool,
) -> io::Result<()> {
    let (mut has_finished, least) = (is_done(event_loop), Instant::now() + LINGER);
    while !has_finished && Instant::now() < if signal.load(Ordering::Relaxed) == 0 { deadline } else { least }
    {
        event_loop.run_for_a_tick_or_until(|event_loop| {
            has_finished = is_done(event_loop);
            has_finished
        })?;
    }
    Ok(())
}

/// Whether the job has gone on without this machine, as far as the job directory tells. If it does not answer, this
/// machine is most likely cut off from that too, and the next daemon looks again when it does.
///
/// A daemon that has waited in vain to join also needs another sign of life than the `first_sign`, which it found as it started.
fn is_outlived(
    event_loop: &mut EventLoop,
    first_sign: Option<Vec<u8>>,
    signal: &AtomicUsize,
) -> io::Result<bool> {
    let (job, name) = (event_loop.state.job.clone(), event_loop.state.name.clone());
    let known = event_loop.view.events.clone();
    let patience = crate::timeouts::call_timeout(job.description().failure_timeout);
    let has_joined = event_loop.view.roster.version > 0;
    let looking = event_loop.state.workers.run("lookout", move |blocking| {
        let job = job.directory(blocking);
        Ok(job.goes_on_without(&name, &known) && (has_joined || job.sign_of_life() != first_sign))
    });
    let mut found = None;
    serve_until(event_loop, Instant::now() + patience, signal, |_| {
        found = looking.poll();
        found.is_some()
    })?;
    Ok(signal.load(Ordering::Relaxed) == 0 && found.is_none_or(|found| found.unwrap_or(false)))
}

fn write_exit_record(
    event_loop: &mut EventLoop,
    end: End,
    committed: bool,
    signal: &AtomicUsize,
) -> io::Result<i32> {
    let description = event_loop.state.job.description();
    let patience = crate::timeouts::call_timeout(description.failure_timeout);
    let deadline = Instant::now() + patience.max(description.wait_for_machines);
    // A console that is still there has had its chance.
    serve_until(event_loop, deadline, signal, EventLoop::leave_output)?;
    let (code, state) = (end.code, &event_loop.state);
    if end.report.is_empty() {
        tracing::info!("the job has ended with code {code}");
    } else {
        tracing::warn!("{}", end.report);
    }
    let ranks = reports(&event_loop.machine, state);
    let costs = [(state.name.clone(), costs(&event_loop.machine, state))].into();
    let exit_record = ExitRecord {
        machine: state.name.clone(),
        view: event_loop.view.clone(),
        ranks,
        costs,
        end,
        committed,
        leases_left: state.leases_left(),
    };
    let job = state.job.clone();
    let writing = state
        .workers
        .run("farewell", move |blocking| outlast(|| job.directory(blocking).write_exit_record(&exit_record)));
    let mut outcome = Err(io::ErrorKind::TimedOut.into());
    serve_until(event_loop, deadline, signal, |_| writing.poll().map(|written| outcome = written).is_some())?;
    if let Err(error) = outcome {
        tracing::warn!("cannot note the job's end in {}: {error}", event_loop.state.job.path().display());
    }
    event_loop.clients.tell_console(&event_loop.state, &Reply::Goodbye);
    Ok(code)
}

/// Gives the code to exit with, if a signal has come first.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn await_file_systems(
    outages: &mut OutageWatch,
    event_loop: &EventLoop,
    signal: &AtomicUsize,
    _: &Blocking,
) -> Option<i32> {
    while !outages.is_mended(&event_loop.state.workers) {
        if let number @ 1.. = signal.load(Ordering::Relaxed) {
            return Some(128 + number as i32);
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    None
}

/// Its successor must find the job, and a copy of the job's directory names only the founders.
fn leave_contacts(event_loop: &EventLoop, blocking: &Blocking) {
    let (job, machines) = (event_loop.state.job.directory(blocking), &event_loop.view.roster.machines);
    let known = job.addresses();
    for machine in machines.values().filter(|machine| !machine.lost && !known.contains(&machine.address)) {
        // Any one of the addresses will do, and the founders' may yet.
        let _ = job.announce(machine.address);
    }
}
