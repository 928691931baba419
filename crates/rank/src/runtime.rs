//! Drives the protocol's engine inside a real process: waits when it is pending, and checkpoints when asked.

mod arrival;
mod interruption;
mod service;
mod sleepers;
mod threads;
mod user_signals;

pub use interruption::{through_interruptions, until_other_threads};
pub use service::Server;

use crate::checkpoint::{Checkpointer, Returned};
use crate::guest;
use crate::hold_out::HoldOut;
use crate::link::Link;
use crate::owner_lock::{OwnerLock, Taken};
use crate::program_buffer::{Outgoing, ProgramBuffer};
use crate::recorder::Recorder;
use interruption::Interrupted;
use regrow_interpose::{
    Entrance, Layer, Outside, Patience, Session, Step, Wait, entries, thread, thread_notes,
};
use regrow_protocol::rank::{Address, Answer, Engine, Pattern, Query, Request, Stall, Timing};
use regrow_shm::fd::{self, inherited};
use regrow_shm::{Board, Record};
use rustix::io::FdFlags;
use service::Service;
use std::cell::UnsafeCell;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use threads::Stay;
use user_signals::{Deliveries, before_sleep};

/// Beyond this many bytes of unexpected messages, sources that the program is not waiting for are slowed.
const UNEXPECTED_LIMIT: usize = 8 << 20;

/// A rank that has missed this many polls in a row offers its core at each further one.
const EAGER_POLLS: u32 = 16;

/// How long a diverted call that may go unrecorded waits for another thread to leave MPI.
const BRIEF: Duration = Duration::from_millis(1);

pub struct Runtime {
    engine: Engine<ProgramBuffer>,
    link: Link,
    checkpointer: Checkpointer,
    outside: Outside,
    /// What the daemon has been told of how far the program has come. A restored rank says it again.
    milestones: Vec<Record>,
    /// Where to send empty messages if the program exits without `MPI_Finalize`.
    pub last_messages: Vec<Address>,
    /// Whether the program has called `MPI_Init`. Before that, another process may yet become the rank.
    has_joined: bool,
    is_recording: bool,
    /// Whether it has a script and no checkpoint, so that a successor would start afresh, without its receipts.
    is_provisional: bool,
    /// The program's sends and receives.
    progress: u64,
    misses_in_a_row: u32,
    /// Whether receipts have made the latest poll miss, and the program has not slept since.
    has_replayed_miss: bool,
    hold_out: HoldOut,
    signals: Deliveries,
    service: Service,
    sleepers: Vec<sleepers::Sleeper>,
    /// The process that is the rank. A child that it forks has the same memory, and must keep quiet.
    pid: u32,
}

struct Global(UnsafeCell<Option<Runtime>>);

// SAFETY: only the thread that has `OWNER_LOCK` uses it.
unsafe impl Sync for Global {}

static RUNTIME: Global = Global(UnsafeCell::new(None));
static OWNER_LOCK: OwnerLock = OwnerLock::new();

/// Whether this is a copy of the process that was made while another thread was using the runtime.
static IS_TORN: AtomicBool = AtomicBool::new(false);
/// Whether it is a copy of one that had called `MPI_Init`.
static IS_RANKS_CHILD: AtomicBool = AtomicBool::new(false);
/// Whether it is also part of a job. It then shares the rank's link to the daemon, and to use that would wreck the rank.
static SHARES_LINK: AtomicBool = AtomicBool::new(false);

/// The thread whose present MPI call has sent a long message, or zero.
static LINGERER: AtomicUsize = AtomicUsize::new(0);

/// Call before returning to the program. The rank may stay for a while, to ship the long messages that it has sent.
#[inline]
pub fn end_call() {
    #[cold]
    #[inline(never)]
    fn linger() {
        // Another thread or a signal handler may make a harmless call in the middle of the one that has sent.
        if LINGERER.load(Relaxed) == thread() && !is_inside() {
            with(Runtime::linger);
        }
    }
    if LINGERER.load(Relaxed) != 0 {
        linger();
    }
}

/// Call in a child of `fork`, before anything else. Its parent's other threads are not there to give up their locks.
pub extern "C" fn after_fork() {
    if is_inside() {
        return;
    }
    guest::forget();
    let Some(_lock) = OWNER_LOCK.try_take() else { return IS_TORN.store(true, Relaxed) };
    // SAFETY: this thread holds the lock.
    let runtime = unsafe { &mut *RUNTIME.0.get() };
    runtime.iter_mut().filter_map(|it| it.link.daemon()).for_each(|daemon| daemon.close_logs_in_child());
    IS_RANKS_CHILD.store(runtime.as_ref().is_some_and(|runtime| runtime.has_joined), Relaxed);
    let is_linked = runtime.as_ref().is_some_and(|runtime| matches!(runtime.link, Link::Daemon(_)));
    SHARES_LINK.store(is_linked && is_ranks_child(), Relaxed);
}

/// A child must make no receipts, since they would be taken for the rank's.
pub fn is_ranks_child() -> bool {
    IS_RANKS_CHILD.load(Relaxed)
}

/// Runs `action` on the process's runtime, starting that if need be.
#[inline]
pub fn with<T>(action: impl FnOnce(&mut Runtime) -> T) -> T {
    if SHARES_LINK.load(Relaxed) {
        crate::abort::refuse_child();
    }
    let wait = || match () {
        () if IS_TORN.load(Relaxed) => crate::abort::refuse_child(),
        () if is_inside() => crate::abort::refuse_handler(),
        () => OWNER_LOCK.take(),
    };
    under_lock(OWNER_LOCK.try_take().unwrap_or_else(wait), action)
}

#[inline]
fn under_lock<T>(_lock: Taken, action: impl FnOnce(&mut Runtime) -> T) -> T {
    // SAFETY: this thread holds the lock, which it cannot take twice.
    let runtime = match unsafe { &mut *RUNTIME.0.get() } {
        Some(runtime) => runtime,
        empty => start_in(empty),
    };
    run(runtime, action)
}

/// Inlined, this would put room for a whole `Runtime` in the frame of every call, on the program's stack.
#[cold]
#[inline(never)]
fn start_in(empty: &mut Option<Runtime>) -> &mut Runtime {
    empty.insert(Runtime::start())
}

#[inline]
fn run<T>(runtime: &mut Runtime, action: impl FnOnce(&mut Runtime) -> T) -> T {
    crate::stack::apart(|| {
        if crate::owner_lock::has_had_threads() {
            runtime.attend_to_threads();
        }
        let result = action(runtime);
        runtime.report_handlers();
        if let Some(daemon) = runtime.link.daemon() {
            daemon.leave();
            if !daemon.is_muted() {
                daemon.note_pass(runtime.engine.unrecorded_pass());
            }
        }
        result
    })
}

pub fn is_in_use() -> bool {
    OWNER_LOCK.is_taken()
}

pub fn is_inside() -> bool {
    OWNER_LOCK.is_mine() || guest::is_me() || crate::heap::is_entered() || thread_notes::is_busy()
}

/// Like `with`, for a caller that may have interrupted Regrow itself.
pub fn try_with(patience: Patience, mut action: impl FnMut(&mut Runtime)) {
    if is_inside() || IS_TORN.load(Relaxed) {
        return;
    }
    // A thread that runs one command after another would otherwise keep the lock from one that only looks now and then.
    let is_next = patience == Patience::Brief || !guest::is_waiting();
    let lock = is_next.then(|| OWNER_LOCK.try_take()).flatten().or_else(|| match patience {
        Patience::Brief => OWNER_LOCK.take_within(BRIEF),
        Patience::Endless => guest::visit(&OWNER_LOCK, &mut |runtime| run(runtime, &mut action)),
    });
    if let Some(lock) = lock {
        under_lock(lock, action);
    }
}

/// The way in for the program's diverted calls.
fn enter(patience: Patience, action: &mut dyn FnMut(&mut Session)) {
    try_with(patience, |runtime| {
        let is_supplanted = !runtime.has_joined
            && runtime.link.daemon().is_some_and(|daemon| daemon.is_muted())
            && Board(inherited(fd::BOARD)).rank_process().is_some();
        if !is_supplanted {
            // A call that might have gone unrecorded reads no file.
            runtime.look_outside(patience == Patience::Endless, &mut *action);
        } else {
            runtime.session(|session| session.stop_intercepting());
        }
    });
}

impl Runtime {
    #[cold]
    fn start() -> Runtime {
        let mut link = Link::open();
        let setup = link.daemon().map(|daemon| daemon.setup().clone());
        let is_protected = setup.as_ref().is_some_and(|setup| setup.protected);
        let timing = if is_protected { Timing::Ahead } else { Timing::After };
        link.daemon().into_iter().for_each(|daemon| daemon.set_muted(is_protected));
        Runtime {
            engine: Engine::new(link.place().1, UNEXPECTED_LIMIT).with_timing(timing).with_carrying(true),
            checkpointer: Checkpointer::new(),
            outside: Outside::new(setup.as_ref().map(|it| it.created), link.place()),
            milestones: Vec::new(),
            last_messages: Vec::new(),
            has_joined: false,
            is_recording: false,
            is_provisional: false,
            link,
            progress: 0,
            misses_in_a_row: 0,
            has_replayed_miss: false,
            hold_out: HoldOut::default(),
            signals: Deliveries::default(),
            service: Service::default(),
            sleepers: Vec::new(),
            pid: own_pid(),
        }
    }

    /// Call as the program starts if it has no script, and otherwise in `MPI_Init`.
    pub fn begin_recording(&mut self) {
        if std::mem::replace(&mut self.is_recording, true) {
            return;
        }
        let Some(daemon) = self.link.daemon() else { return };
        let is_protected = daemon.setup().protected;
        self.engine.skip_to(daemon.take_over());
        self.is_provisional = is_protected && Board(inherited(fd::BOARD)).has_script();
        self.begin_incarnation(!self.is_provisional);
        if is_protected {
            self.session(|session| {
                regrow_interpose::intercept(
                    session,
                    Entrance { enter, runtime: regrow_interpose::Runtime { is_inside, before_sleep } },
                )
            });
        }
    }

    pub fn init(&mut self) -> (u32, u32) {
        extern "C" fn note_exit() {
            try_with(Patience::Brief, |runtime| {
                // Other handlers have yet to write what is left. If its calls are seen, the rank leaves only by the last,
                // unless its parent will report a kill.
                if runtime.pid == own_pid()
                    && (!regrow_interpose::is_rank() || regrow_interpose::is_awaited())
                {
                    runtime.reach(Record::Exiting);
                }
            });
        }
        // SAFETY: the handlers live as long as the process, since this library is never unloaded.
        unsafe {
            libc::atexit(note_exit);
            // With protection off, Regrow does not make the call that copies the process.
            libc::pthread_atfork(None, None, Some(after_fork));
        }
        regrow_interpose::note_recorded_thread();
        // With protection off the daemon checks this, and a board can only be that of an outer job.
        if self.link.daemon().is_none_or(|daemon| daemon.setup().protected) {
            crate::lost_link::refuse_second();
        }
        self.pid = own_pid();
        self.begin_recording();
        self.join();
        self.link.place()
    }

    /// A script that ran again after the program had changed a file could decide otherwise, and nothing would show it.
    /// So a rank that has one goes no further until it has a durable checkpoint.
    pub fn outlive_script(&mut self) {
        let mut nap = Duration::from_millis(1);
        while let Some(daemon) = self.link.daemon().filter(|daemon| daemon.setup().protected)
            && Board(inherited(fd::BOARD)).awaits_checkpoint()
        {
            daemon.wake_daemon();
            let _ = rustix::thread::nanosleep(&nap.try_into().expect("it is short"));
            nap = (nap + nap / 4).min(Duration::from_millis(50));
            self.checkpoint_if_due();
        }
        self.is_provisional = false;
    }

    pub fn has_daemon(&mut self) -> bool {
        self.link.daemon().is_some()
    }

    pub fn appnum(&mut self) -> u32 {
        self.link.daemon().map_or(0, |daemon| daemon.setup().appnum)
    }

    pub fn first_placement(&mut self) -> regrow_protocol::FirstPlacement {
        self.link.daemon().map(|daemon| daemon.setup().first_placement.clone()).unwrap_or_default()
    }

    /// Tells the daemon that this process is the rank for good.
    fn join(&mut self) {
        self.has_joined = true;
        let Some(daemon) = self.link.daemon() else {
            crate::lost_link::refuse();
            return crate::foreign_launcher::refuse();
        };
        self.is_provisional |= daemon.is_muted();
        daemon.set_muted(false);
        // If a script stands between this process and its daemon, it must not outlive the script.
        regrow_interpose::die_with_parent();
        // With protection off, only the pipes show the daemon a child whose output is redirected.
        for fd in fd::ALL.into_iter().filter(|fd| daemon.setup().protected || !fd::OUTPUTS.contains(fd)) {
            let _ = rustix::io::fcntl_setfd(inherited(fd), FdFlags::CLOEXEC);
        }
        let parent = rustix::process::getppid().map(|pid| pid.as_raw_nonzero().get() as u32);
        self.outside.processes.join(&mut self.outside.files, parent != Some(daemon.setup().daemon));
        daemon.tell(&Record::Initialized { pid: self.pid });
        regrow_snapshot::launcher_gave(regrow_shm::Board::inherited().and_then(|it| it.input()), fd::OUTPUTS);
        self.milestones.iter().for_each(|milestone| daemon.tell(milestone));
        self.note_outside_use(false);
    }

    pub fn reach(&mut self, milestone: Record) {
        self.tell(milestone.clone());
        self.milestones.push(milestone);
    }

    pub fn tell(&mut self, record: Record) {
        if let Some(daemon) = self.link.daemon() {
            daemon.tell(&record);
        }
    }

    pub fn send(&mut self, address: Address, payload: Outgoing, synchronous: bool) -> Option<Request> {
        let payload = &payload;
        self.prepare_to_communicate();
        // Replay may have ended since this call began.
        self.report_threads();
        let mut sending = self.engine.start_send(address, payload, synchronous);
        self.drive(
            Stay::Send,
            None,
            None,
            |_| None,
            |engine, link| engine.poll_send(link, &mut sending, payload),
        );
        // Replay may end in a visit, and what follows that must not get ahead of this message.
        while self.replays_threads() && self.repeat_visit(Stay::Send) {}
        if self.link.daemon().is_some_and(|daemon| daemon.will_linger()) {
            LINGERER.store(thread(), Relaxed);
        }
        sending.request
    }

    fn linger(&mut self) {
        LINGERER.store(0, Relaxed);
        while self.link.daemon().is_some_and(|daemon| daemon.linger()) {
            self.engine.take_arrivals(&mut self.link).unwrap_or_else(|stall| self.stalled(stall));
        }
    }

    pub fn send_last_messages(&mut self) {
        if self.pid == own_pid() {
            for address in std::mem::take(&mut self.last_messages) {
                self.send(address, Outgoing::Contiguous(&[]), false);
            }
        }
    }

    pub fn receive(&mut self, pattern: Pattern, buffer: ProgramBuffer) -> Request {
        self.prepare_to_communicate();
        self.engine.receive(&mut self.link, pattern, buffer)
    }

    pub fn forget(&mut self, request: Request) {
        self.engine.forget(request);
    }

    pub fn ask(&mut self, query: Query) -> Result<Answer, Interrupted> {
        if let Some(daemon) = self.link.daemon().filter(|_| !query.blocking) {
            daemon.ship();
            // Receipts answer the next poll too, and it waits for any message that they name.
            if !self.has_replayed_miss {
                daemon.read_sockets();
            }
        }
        let is_choice = query.blocking && query.probe.is_none();
        if is_choice {
            self.hold_out.begin_choice(query.requests.len(), self.engine.has_requests_left());
        }
        let answer = self.wait(&query, |engine, link| engine.poll_query(link, query))?;
        if is_choice {
            self.hold_out.end_choice(if let Answer::Several(given) = &answer { given.len() } else { 1 });
        }
        let missed = answer == Answer::Missed && !self.engine.is_replaying_receipts();
        self.has_replayed_miss = answer == Answer::Missed && !missed;
        self.misses_in_a_row = if missed { self.misses_in_a_row.saturating_add(1) } else { 0 };
        if self.link.daemon().is_some_and(|daemon| daemon.note_poll(missed)) {
            self.describe_wait(Some(&query));
        }
        if let Some(daemon) = self.link.daemon().filter(|_| self.misses_in_a_row > EAGER_POLLS) {
            // What it polls for has to come through a daemon, which may need this core.
            daemon.offer_core(regrow_shm::clock());
            self.slow_idle_polls();
        }
        Ok(answer)
    }

    /// `MPI_Wtime`. `None` if another thread's file call has to be replayed first.
    pub fn time(&mut self, wait: &mut Wait) -> Option<Duration> {
        self.look_outside(false, |session| {
            session.files().may_take(Step::Reading, wait).then(|| session.clocks().job_time())
        })
    }

    /// A checkpoint can be taken before a session, and never inside one.
    fn look_outside<T>(&mut self, may_use_files: bool, action: impl FnOnce(&mut Session) -> T) -> T {
        self.checkpoint_if_due();
        if self.engine.is_replaying_receipts() {
            self.prepare_look();
        }
        if may_use_files {
            self.note_outside_use(true);
        }
        let result = self.session(action);
        self.check_mappings(false);
        result
    }

    #[cold]
    fn prepare_look(&mut self) {
        loop {
            match self.engine.poll_prepare_look(&mut self.link) {
                Ok(()) => return,
                Err(Stall::Pending) => _ = self.link.wait(self.checkpointer.not_before, || false),
                Err(stall) => self.stalled(stall),
            }
            self.checkpoint_if_due();
        }
    }

    #[inline]
    fn check_mappings(&mut self, may_have_received: bool) {
        if self.outside.files.has_mappings() {
            rarely(|| self.session(|session| session.files().check_mappings(may_have_received)));
        }
    }

    pub fn session<T>(&mut self, action: impl FnOnce(&mut Session) -> T) -> T {
        let Runtime { ref mut engine, ref mut link, progress, has_joined, is_provisional, .. } = *self;
        let mut recorder = Recorder { engine, link, progress, has_joined, is_provisional };
        let result = action(&mut self.outside.session(&mut recorder));
        self.note_outside_use(false);
        result
    }

    fn note_outside_use(&mut self, is_in_call: bool) {
        let is_using =
            is_in_call || !self.has_joined || self.outside.files.may_change_unasked(&self.outside.processes);
        if let Some(daemon) = self.link.daemon() {
            daemon.note_outside_use(is_using);
        }
    }

    /// Makes one of the engine's numbered calls.
    pub fn call<T>(
        &mut self,
        poll: impl FnMut(&mut Engine<ProgramBuffer>, &mut Link) -> Result<T, Stall>,
    ) -> T {
        self.call_unless(None, None, |_| None, poll)
    }

    /// The same for a wait or a poll of the program's, which a signal or one-sided messages can interrupt.
    pub fn wait<T>(
        &mut self,
        query: &Query,
        mut poll: impl FnMut(&mut Engine<ProgramBuffer>, &mut Link) -> Result<T, Stall>,
    ) -> Result<T, Interrupted> {
        let server = self.service.server;
        self.call_unless(
            Some(query),
            query.blocking.then_some(Err),
            |runtime| runtime.signal_in_wait().map(Err),
            |engine, link| {
                let ended = engine.poll_or_serve(link, query.blocking, &mut poll)?;
                Ok(ended.map_err(|messages| Interrupted::OneSided(server, messages)))
            },
        )
    }

    fn call_unless<T>(
        &mut self,
        query: Option<&Query>,
        stepped_aside: Option<fn(Interrupted) -> T>,
        end_early: impl Fn(&mut Runtime) -> Option<T>,
        poll: impl FnMut(&mut Engine<ProgramBuffer>, &mut Link) -> Result<T, Stall>,
    ) -> T {
        self.link.daemon().into_iter().for_each(|daemon| daemon.ship());
        self.await_turns();
        self.attend_to_files();
        self.engine.begin();
        let result = self.drive(Stay::Call, query, stepped_aside, end_early, poll);
        self.check_mappings(true);
        result
    }

    fn drive<T>(
        &mut self,
        stay: Stay,
        query: Option<&Query>,
        stepped_aside: Option<fn(Interrupted) -> T>,
        end_early: impl Fn(&mut Runtime) -> Option<T>,
        mut poll: impl FnMut(&mut Engine<ProgramBuffer>, &mut Link) -> Result<T, Stall>,
    ) -> T {
        let mut kept_since = None;
        loop {
            self.checkpoint_if_due();
            if stay == Stay::Call && self.replays_threads() {
                if self.repeat_visit(stay) {
                    continue;
                } else if let Some((query, end)) =
                    query.zip(stepped_aside).filter(|_| self.stepped_aside_here())
                {
                    return end(self.step_aside(query));
                }
            }
            if let Some(result) = end_early(self) {
                return result;
            }
            match poll(&mut self.engine, &mut self.link) {
                Ok(result) => {
                    self.link.daemon().into_iter().for_each(|daemon| daemon.end_wait());
                    return result;
                }
                Err(stall @ (Stall::Diverged(_) | Stall::Damaged(_))) => self.stalled(stall),
                Err(Stall::Pending) if self.engine.is_holding_out() => self.hold_out(),
                Err(Stall::Pending) if self.may_host(stay) && guest::is_waiting() => {
                    self.host_guest(stay, &mut kept_since)
                }
                Err(Stall::Pending) => {
                    if let Some((query, end)) = query.zip(stepped_aside).filter(|_| self.must_step_aside()) {
                        return end(self.step_aside(query));
                    }
                    let is_wanted = match self.may_host(stay) {
                        true if stepped_aside.is_some() => || {
                            guest::is_waiting()
                                || regrow_interpose::has_handler_news()
                                || entries::is_wanted()
                        },
                        true => || guest::is_waiting() || regrow_interpose::has_handler_news(),
                        false => regrow_interpose::has_handler_news,
                    };
                    thread_notes::set_awaits_peers(self.replays_threads());
                    if self.link.wait(self.checkpointer.not_before, is_wanted) {
                        self.describe_wait(query);
                    }
                    thread_notes::set_awaits_peers(false);
                    self.report_handlers();
                }
            }
        }
    }

    #[cold]
    fn describe_wait(&mut self, query: Option<&Query>) {
        let blocked = crate::call_name::blocked(
            query.map(|query| self.engine.needs(query)).unwrap_or_default(),
            query.is_some_and(|query| !query.blocking),
        );
        if let Some(daemon) = self.link.daemon() {
            daemon.describe_wait(blocked);
        }
    }

    fn hold_out(&mut self) {
        let Some(daemon) = self.link.daemon() else { return self.engine.stop_holding_out() };
        let Range { start, end } = self.hold_out.span(daemon.cost_of_correction(), self.engine.patience());
        if !daemon.hold_out(end, self.checkpointer.not_before) {
            // The rest of the wait was earned by a program that has been waiting for all its requests anyway.
            daemon.note_held_out_in_vain(daemon.cost_of_correction().min(end - start));
            self.engine.stop_holding_out();
        }
    }

    #[inline]
    fn report_handlers(&mut self) {
        if regrow_interpose::has_handler_news() {
            rarely(|| self.session(|session| session.files().report_handlers()));
        }
    }

    #[inline(always)]
    fn checkpoint_if_due(&mut self) {
        if let Some(daemon) = self.link.daemon()
            && daemon.is_capture_wanted()
            && self.checkpointer.is_due(daemon)
            && self.has_joined
        {
            self.checkpoint();
        }
    }

    #[cold]
    fn checkpoint(&mut self) {
        if regrow_interpose::is_starting_child() {
            return;
        }
        let _lifted = regrow_interpose::lift_limits();
        if self.session(|session| session.bury_vanished_children()) {
            // That took numbers, so a pending call begins anew, as it does after a guest.
            self.engine.begin();
        }
        self.signals.agree_with(&mut self.link);
        self.session(|session| session.before_capture());
        thread_notes::hold();
        self.report_threads();
        let capture = self.engine.capture(&mut self.link).unwrap_or_else(|stall| self.stalled(stall));
        let daemon = self.link.daemon().expect("a daemon asked for it");
        let returned = self.checkpointer.take(daemon, capture, &self.outside);
        let returned =
            returned.unwrap_or_else(|error| self.link.halt(format!("it cannot be checkpointed: {error}")));
        let is_restored = matches!(returned, Returned::Restored);
        self.outside.files.has_writable_mapping &= !self.checkpointer.is_sound();
        // The link's memory did not come back, and every session uses it.
        if is_restored && let Link::Daemon(stale) = std::mem::replace(&mut self.link, Link::open()) {
            stale.discard_after_restore();
        }
        self.session(|session| session.after_capture(is_restored));
        if is_restored {
            // Its times are another machine's.
            self.hold_out = HoldOut::default();
            self.begin_incarnation(true);
            if crate::solo::is_solo() {
                crate::solo::go_without_script();
            } else {
                self.session(|session| session.lose_script());
            }
            self.join();
        }
        thread_notes::release();
    }

    fn begin_incarnation(&mut self, replays: bool) {
        self.pid = own_pid();
        let Some(daemon) = self.link.daemon() else { return };
        daemon.note_progress(self.progress);
        if daemon.setup().incarnation > 0 {
            let resume = if daemon.setup().is_resumed { Engine::resume_from_cut } else { Engine::resume };
            self.session(regrow_interpose::require_recording);
            let receipts = if replays { read_all(inherited(fd::RECEIPTS)) } else { Ok(Vec::new()) };
            let receipts = receipts
                .unwrap_or_else(|error| self.link.halt(format!("its receipts cannot be read: {error}")));
            thread_notes::inherit(&receipts);
            self.signals.inherit(&receipts, &mut self.link);
            resume(&mut self.engine, &mut self.link, receipts).unwrap_or_else(|stall| self.stalled(stall));
            crate::solo::hold_threads_at_end();
            crate::solo::meet_debugger();
        }
    }

    #[inline(always)]
    fn attend_to_files(&mut self) {
        if self.outside.files.needs_attention() {
            rarely(|| self.look_outside(true, |session| session.files().prepare_to_communicate()));
        }
    }

    #[inline(always)]
    fn prepare_to_communicate(&mut self) {
        self.await_turns();
        if regrow_interpose::may_lose_children() {
            rarely(|| self.session(|session| session.look_for_vanished_children()));
            self.check_mappings(false);
        }
        self.attend_to_files();
        self.progress += 1;
        if let Some(daemon) = self.link.daemon() {
            daemon.note_progress(self.progress);
            if self.engine.is_replaying_receipts() {
                daemon.note_replay(self.engine.left_to_replay());
            }
        }
    }

    fn stalled(&mut self, stall: Stall) -> ! {
        crate::solo::await_other_threads();
        self.link.halt(stall.reason())
    }
}

/// Keeps what few calls need out of the way of all the others.
#[cold]
#[inline(never)]
fn rarely(action: impl FnOnce()) {
    action();
}

pub fn own_pid() -> u32 {
    rustix::process::getpid().as_raw_nonzero().get() as u32
}

fn read_all(file: BorrowedFd) -> rustix::io::Result<Vec<u8>> {
    let mut bytes = vec![0; rustix::fs::fstat(file)?.st_size as usize];
    let mut filled = 0;
    while filled < bytes.len() {
        match rustix::io::pread(file, &mut bytes[filled..], filled as u64)? {
            0 => return Err(rustix::io::Errno::IO),
            read => filled += read,
        }
    }
    Ok(bytes)
}
