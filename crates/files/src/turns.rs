//! Threads use files in an order that timing decides. So each file call by a second thread begins a *turn*, which is a
//! receipt. It says how far the main thread had come: its sends and receives, and its readings of clocks.
//!
//! In replay a thread waits until the receipts have come to its turn, and the main thread as far. The main thread in turn
//! goes no further than that, until the turn has been taken.
//!
//! While turns are short, the main thread's file calls begin them too. So a task may be replayed by another thread than ran it.
//!
//! Once several threads have called MPI, there are no more turns: all these calls keep the order of [`entries`].
//!
//! A thread that waits in vain goes on. Its call is then compared with the receipts like any other. Replay has no peers to
//! wait for, so a thread may be early by as long as the first run took. No wait is in vain before that time has passed too.

use crate::session::{Layer, Question, Session};
use regrow_protocol::receipt::{Call, GLANCE_BITS};
use regrow_shm::clock;
use regrow_snapshot::running_time;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::{real_pid, sleep};
use regrow_sys::role;
use regrow_threads as threads;
use regrow_threads::order::entries::{self, Hooks, Purpose};
use regrow_threads::order::regions::is_in_region;
use regrow_threads::{Patience, end_of_long_sleep, python};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// The first and the longest pause between two looks.
const NAPS: (Duration, Duration) = (Duration::from_micros(20), Duration::from_millis(2));
/// A thread takes the turn of one that asked the same after this long, or at once if that has been needed before.
const FOR_NAMESAKE: Duration = Duration::from_secs(1);

/// How long a thread waits while replay stands still, if the process is idle and if it computes. It may hold a lock that
/// the awaited thread needs.
type Limits = (Duration, Duration);
const FOR_TURN: Limits = (Duration::from_secs(10), Duration::from_secs(300));
/// A faithful replay may read clocks more or less often, so it gives up that part of the order sooner.
const FOR_READING: Limits = (Duration::from_secs(1), FOR_TURN.1);
/// After the last receipt and the last send that is known, for a main thread that may be waiting for this one.
const FOR_NEW_GROUND: Limits = (Duration::from_millis(500), Duration::from_secs(10));
/// The patience within a long turn, once that has been in vain. Then timing picks the one thread that uses files, as in
/// OpenMP's `single`.
const FOR_STAND_IN: Duration = Duration::from_millis(100);
/// A turn of so many calls by the main thread shows that the others have finished with files.
const LONG_TURN: u32 = 1000;

/// How many file calls second threads have begun, and ended.
static BEGUN: AtomicU64 = AtomicU64::new(0);
static ENDED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static HAS_USED_FILES: Cell<bool> = const { Cell::new(false) };
}

/// Such a thread has its random numbers recorded, since they may be for the name of a temporary file.
pub fn has_thread_used_files() -> bool {
    HAS_USED_FILES.get()
}

pub struct Turns {
    /// The [`running_time`] at which the process began.
    born: Duration,
    /// The latest numbered call, and how many file calls have begun since. One such as `close` has no number.
    since: (Call, u64),
    /// How many more calls it takes for the main thread's turn to be long.
    left: u32,
    replay: Replay,
}

/// No receipt depends on this.
#[derive(Default)]
struct Replay {
    /// Whether a thread has replayed another's turn.
    have_swapped: bool,
    /// Whether one has waited in vain within a long turn.
    have_stood_in: bool,
    /// A numbered call, and the turn that follows it. To look for that means passing every reading in between.
    next: Option<(Call, Option<Turn>)>,
    /// After this call the main thread waits for a turn, and so reads no more clocks.
    halted_at: Call,
    /// The latest step at which it has waited in vain.
    gave_up: Option<(Call, Step)>,
    /// The age of the process at the latest turn in the record, or at the checkpoint.
    reached: Duration,
}

impl Default for Turns {
    fn default() -> Turns {
        Turns { born: running_time(), since: (0, 0), left: 0, replay: Replay::default() }
    }
}

impl Turns {
    fn age(&self) -> Duration {
        running_time().saturating_sub(self.born)
    }

    /// Whether another thread may begin a turn at any moment, and so need a new receipt.
    pub fn are_short(&self) -> bool {
        self.left > 0
    }

    pub fn note_restore(&mut self) {
        self.replay = Replay { reached: self.age(), ..Replay::default() };
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Turn {
    thread: usize,
    /// A digest of its first call.
    asked: u32,
    /// The second half of [`Turns::since`].
    after: u64,
    /// The rank's sends and receives.
    progress: u64,
    /// The main thread's readings since the latest numbered call, unless timing decides its share of a parallel region.
    glances: Option<u16>,
    is_second_thread: bool,
    /// That of the process.
    age: Duration,
}

/// What has to keep its place among the turns, and is none itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A send, a receive, or any numbered call.
    Call,
    Reading,
}

/// What tells a call from those that other threads are likely to be making.
#[derive(Clone, Copy)]
pub enum Ask<'a> {
    Path(std::os::fd::RawFd, &'a [u8]),
    Descriptor(std::os::fd::RawFd),
    Randomness,
    Mapping,
    /// The first call to MPI by a second thread.
    Mpi,
}

impl Ask<'_> {
    fn digest(self) -> u32 {
        match self {
            Ask::Path(directory, path) => crc32fast::hash(path) ^ directory as u32,
            Ask::Descriptor(fd) => fd as u32,
            Ask::Randomness => u32::MAX,
            Ask::Mapping => u32::MAX - 1,
            Ask::Mpi => u32::MAX - 2,
        }
    }
}

fn question() -> Question {
    Question::about(libc::SYS_sched_yield, 0)
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// One thread's wait in replay.
#[derive(Default)]
pub struct Wait {
    /// Where replay stands and in which process, and the two clocks when this thread first found it there.
    stand: Option<((Call, u64, i32), Duration, Duration)>,
    nap: Duration,
    /// The [`running_time`] until which the awaited thread is not late.
    due: Duration,
}

impl Wait {
    fn lasted(&self) -> Duration {
        self.stand.map_or(Duration::ZERO, |it| clock().saturating_sub(it.1))
    }

    fn exceeds(&self, (if_idle, if_busy): Limits) -> bool {
        let waited = self.lasted();
        let is_idle = || self.stand.is_some_and(|it| processor_time().saturating_sub(it.2) < waited / 4);
        waited > if_busy || waited > if_idle && is_idle()
    }

    fn is_in_vain(&self, limits: Limits) -> bool {
        self.exceeds(limits) && running_time() > self.due.saturating_add(limits.0)
    }

    /// Call outside a session.
    pub fn nap(&mut self) {
        self.nap = (2 * self.nap).clamp(NAPS.0, NAPS.1);
        python::beside_other_threads(|| sleep(self.nap));
    }
}

/// [`Session::enter`] for a file call.
pub fn enter<T>(asked: Ask, action: impl FnOnce(&mut Session) -> T) -> Option<T> {
    enter_under_limits(asked, |session| {
        let _lifted = lift_limits();
        action(session)
    })
}

/// Likewise [`Session::enter_under_limits`].
pub fn enter_under_limits<T>(asked: Ask, action: impl FnOnce(&mut Session) -> T) -> Option<T> {
    let enter = || {
        enter_when::<Session, T>(
            Some(Purpose::Call),
            Patience::Endless,
            |session, wait| session.take_turn(asked, wait),
            action,
        )
    };
    if threads::is_recorded_thread() {
        return enter();
    }
    HAS_USED_FILES.set(true);
    BEGUN.fetch_add(1, SeqCst);
    let result = enter();
    ENDED.fetch_add(1, SeqCst);
    result
}

/// [`Session::enter`] for any other call that has a receipt.
pub fn enter_for<L: Layer, T>(
    step: Step,
    patience: Patience,
    action: impl FnOnce(&mut L::Of<'_>) -> T,
) -> Option<T> {
    enter_when::<L, T>(
        Some(if step == Step::Call { Purpose::Call } else { Purpose::Reading }),
        patience,
        |session, wait| session.may_take(step, wait),
        |session| {
            let _lifted = (patience == Patience::Endless).then(lift_limits);
            action(session)
        },
    )
}

/// `wake_holder` ends the sleep of a thread that waits in MPI.
pub fn enable_entries(wake_holder: fn()) {
    entries::enable(Hooks { wake_holder, beside_others: |wait| python::beside_other_threads(wait) });
}

/// Call before any thread but the main one enters MPI. For the first to do so, that is the last turn.
#[inline]
pub fn share_entries() {
    #[cold]
    fn share() {
        let take_turn = |session: &mut Session, wait: &mut Wait| session.take_turn(Ask::Mpi, wait);
        enter_when::<Session, ()>(None, Patience::Endless, take_turn, |_| entries::share())
            .unwrap_or_else(entries::share)
    }
    if !threads::is_recorded_thread() && !entries::is_shared() {
        share();
    }
}

#[inline]
fn enter_when<L: Layer, T>(
    purpose: Option<Purpose>,
    mut patience: Patience,
    is_due: impl Fn(&mut Session, &mut Wait) -> bool,
    action: impl FnOnce(&mut L::Of<'_>) -> T,
) -> Option<T> {
    let (mut action, mut wait) = (Some(action), Wait::default());
    let mut entry = None;
    loop {
        let (ended, is_shared) = (ENDED.load(SeqCst), entries::is_shared());
        if is_shared && entry.is_none() && role::is_rank() && !threads::lookups::is_under_way() {
            entry = purpose.and_then(entries::enter);
        }
        match L::enter_under_limits(patience, |it| {
            action
                .take_if(|_| is_shared == entries::is_shared() && is_due(&mut it.files(), &mut wait))
                .map(|action| action(it))
        }) {
            Some(None) => wait.nap(),
            // A slow file call must not cost the main thread a receipt.
            None if patience == Patience::Brief && BEGUN.load(SeqCst) != ended => {
                patience = Patience::Endless
            }
            entered => return entered.flatten(),
        }
    }
}

impl Session<'_> {
    fn latest_call(&self) -> Call {
        self.recorder.position().0 | GLANCE_BITS
    }

    fn glances(&self) -> u16 {
        (self.recorder.position().0 & GLANCE_BITS) as u16
    }

    fn next_turn(&mut self) -> Option<Turn> {
        let (call, next) = (self.latest_call(), self.files.turns.replay.next);
        let peek = || question().decode(&self.recorder.peek()??, &mut []);
        let turn = next.filter(|it| it.0 == call).map_or_else(peek, |it| it.1);
        self.files.turns.replay.next = Some((call, turn));
        turn
    }

    /// A main thread that looks now and then whether this one has finished sleeps for ever, so that excuses it only for a while.
    fn due(&mut self, wait: &Wait) -> Duration {
        let by_record = self.next_turn().map(|turn| {
            let (turns, began) = (&self.files.turns, running_time().saturating_sub(wait.lasted()));
            (turns.born + turn.age).max(began + turn.age.saturating_sub(turns.replay.reached))
        });
        let awaits_main = !threads::is_recorded_thread() && wait.lasted() < FOR_TURN.1;
        by_record
            .max(awaits_main.then(end_of_long_sleep))
            .unwrap_or_default()
            .max(regrow_threads::order::uses::held_up_at())
    }

    /// Starts `wait` anew if replay has moved.
    fn time(&mut self, wait: &mut Wait) {
        let here = (self.latest_call(), self.recorder.progress(), real_pid());
        if wait.stand.is_none_or(|it| it.0 != here) {
            *wait = Wait { stand: Some((here, clock(), processor_time())), ..Wait::default() };
        }
        wait.due = self.due(wait);
        if wait.is_in_vain((3 * FOR_TURN.0, 3 * FOR_TURN.0)) {
            self.warn_once("turn", || {
                "waits in replay for its threads to use files in the same order as before. If they have not in five \
                 minutes, the job may halt"
                    .into()
            });
        }
    }

    /// False if a turn has to be replayed first.
    #[inline]
    pub fn may_take(&mut self, step: Step, wait: &mut Wait) -> bool {
        !self.recorder.is_replaying_receipts() || !self.awaits_turn(step, wait)
    }

    fn awaits_turn(&mut self, step: Step, wait: &mut Wait) -> bool {
        let (call, glances, progress) = (self.latest_call(), self.glances(), self.recorder.progress());
        let comes_first = self.next_turn().is_some_and(|turn| {
            turn.progress <= progress && (step == Step::Call || turn.glances.is_some_and(|it| it <= glances))
        });
        if !comes_first || self.files.turns.replay.gave_up == Some((call, step)) {
            return false;
        }
        self.time(wait);
        let replay = &mut self.files.turns.replay;
        replay.halted_at = call;
        if wait.is_in_vain(if step == Step::Call { FOR_TURN } else { FOR_READING }) {
            replay.gave_up = Some((call, step));
        }
        true
    }

    /// False if this thread has to wait.
    fn take_turn(&mut self, asked: Ask, wait: &mut Wait) -> bool {
        if entries::is_shared() {
            return true;
        }
        let (call, turns) = (self.latest_call(), &self.files.turns);
        let after = if turns.since.0 == call { turns.since.1 } else { 0 };
        if wait.stand.is_some() {
            self.time(wait);
        }
        let Some(begins) = self.begins_turn(asked, after, wait) else {
            self.time(wait);
            if threads::is_recorded_thread() {
                self.files.turns.replay.halted_at = call;
            }
            return false;
        };
        let (thread, is_second_thread) = (regrow_sys::process::thread(), !threads::is_recorded_thread());
        let begun = begins.then(|| {
            let glances = (is_second_thread && !is_in_region()).then(|| self.glances());
            let (progress, age) = (self.recorder.progress(), self.files.turns.age());
            let own = Turn { thread, asked: asked.digest(), after, progress, glances, is_second_thread, age };
            self.remember(question(), |_| own)
        });
        let now = self.latest_call();
        let turns = &mut self.files.turns;
        turns.replay.have_stood_in |= wait.is_in_vain(FOR_TURN) && !turns.are_short();
        turns.replay.have_swapped |= begun.is_some_and(|it| it.thread != thread);
        turns.replay.reached = begun.map_or(turns.replay.reached, |it| it.age);
        turns.since = (now, if begins { 1 } else { after + 1 });
        turns.left = if begun.is_some_and(|it| it.is_second_thread) {
            LONG_TURN
        } else {
            turns.left.saturating_sub(1)
        };
        true
    }

    /// Whether this file call begins a turn. `None` if it has to wait.
    fn begins_turn(&mut self, asked: Ask, after: u64, wait: &Wait) -> Option<bool> {
        let (is_main, are_short) = (threads::is_recorded_thread(), self.files.turns.are_short());
        if !self.recorder.is_replaying_receipts() {
            // A predecessor's main thread may have sent and written more before this call, with no receipt to show it.
            let may_trail = self.recorder.is_in_replay() || self.files.run.is_in_doubt;
            let goes_first =
                wait.exceeds(FOR_NEW_GROUND) && (!self.recorder.owes_sends() || wait.is_in_vain(FOR_TURN));
            return (is_main || !may_trail || goes_first).then_some(!is_main || are_short);
        }
        let (turn, replay) = (self.next_turn(), &self.files.turns.replay);
        let goes_on = !are_short && (is_main || replay.have_stood_in && wait.lasted() > FOR_STAND_IN);
        let is_own = |turn: &Turn| {
            turn.asked == asked.digest()
                && (turn.thread == regrow_sys::process::thread()
                    || replay.have_swapped
                    || wait.lasted() > FOR_NAMESAKE)
        };
        let has_read_clocks = |turn: &Turn| {
            turn.glances <= Some(self.glances())
                || replay.halted_at == self.latest_call()
                || wait.is_in_vain(FOR_READING)
        };
        let is_due = |turn: &Turn| {
            turn.after <= after
                && turn.progress <= self.recorder.progress()
                && (is_main || has_read_clocks(turn))
        };
        match turn {
            Some(turn) if is_own(&turn) && (is_due(&turn) || wait.is_in_vain(FOR_TURN)) => Some(true),
            Some(turn) if goes_on && after < turn.after => Some(false),
            None if goes_on => Some(false),
            // Only deliveries and the like are left, which this call replays.
            None if is_main && self.recorder.peek().is_none() => Some(true),
            _ => wait.is_in_vain(FOR_TURN).then(|| self.recorder.peek().is_none()),
        }
    }
}
