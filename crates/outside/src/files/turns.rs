//! Threads use files in an order that timing decides. So a file call by another thread than the last begins a *turn*,
//! which is a receipt, and in replay a thread waits until the receipts have come to its turn.
//!
//! While turns are short, each call begins one. So a task may be replayed by another thread than ran it.
//!
//! A thread that waits in vain goes on. Its call is then compared with the receipts like any other.

use super::sleep;
use crate::Session;
use crate::session::Question;
use crate::threads::{self, Patience};
use regrow_protocol::receipt::{Call, GLANCE_BITS};
use regrow_shm::clock;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The first and the longest pause between two looks.
const NAPS: (Duration, Duration) = (Duration::from_micros(20), Duration::from_millis(2));
/// A thread takes the turn of one that asked the same after this long, or at once if that has been needed before.
const FOR_NAMESAKE: Duration = Duration::from_secs(1);
/// How long a thread waits while no receipt is used, if the process is idle and if it computes. It may hold a lock that
/// the awaited thread needs.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(300));
/// The patience within a long turn, once that has been in vain. Then timing picks the one thread that uses files, as in
/// OpenMP's `single`.
const FOR_STAND_IN: Duration = Duration::from_millis(100);
/// A turn of so many calls shows that the other threads have finished with files.
const LONG_TURN: u32 = 1000;

#[derive(Default)]
pub struct Turns {
    /// `None` stands for the thread whose clocks are recorded.
    thread: Option<usize>,
    /// The latest numbered call, and how many file calls have begun since. One such as `close` has no number.
    since: (Call, u64),
    /// How many more calls it takes for this turn to be long.
    left: u32,
    /// Whether a thread has replayed another's turn. No receipt depends on it.
    pub have_swapped: bool,
    /// Whether one has waited in vain within a long turn. No receipt depends on that either.
    pub have_stood_in: bool,
}

impl Turns {
    /// Whether another thread may begin a turn at any moment, and so need a new receipt.
    pub fn are_short(&self) -> bool {
        self.left > 0
    }
}

#[derive(Serialize, Deserialize)]
struct Turn {
    thread: usize,
    /// A digest of its first call.
    asked: u32,
    /// The second half of [`Turns::since`].
    after: u64,
    is_switch: bool,
}

/// What tells a call from those that other threads are likely to be making.
#[derive(Clone, Copy)]
pub enum Ask<'a> {
    Path(std::os::fd::RawFd, &'a [u8]),
    Descriptor(std::os::fd::RawFd),
}

impl Ask<'_> {
    fn digest(self) -> u32 {
        match self {
            Ask::Path(directory, path) => crc32fast::hash(path) ^ directory as u32,
            Ask::Descriptor(fd) => fd as u32,
        }
    }
}

fn question() -> Question {
    Question::about(libc::SYS_sched_yield, 0)
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// [`threads::enter`] for a file call.
pub fn enter<T>(asked: Ask, action: impl FnOnce(&mut Session) -> T) -> Option<T> {
    let (mut action, mut nap) = (Some(action), NAPS.0);
    // Where replay stands, and the two clocks when this thread first found it there.
    let mut stand: Option<(Call, Duration, Duration)> = None;
    loop {
        let entered = threads::enter(Patience::Endless, |session| {
            let call = session.recorder.position().0 | GLANCE_BITS;
            stand = stand.filter(|it| it.0 == call);
            let waited = stand.map_or(Duration::ZERO, |it| clock() - it.1);
            let is_idle = || stand.is_some_and(|it| processor_time().saturating_sub(it.2) < waited / 4);
            let is_in_vain = waited > PATIENCE.1 || waited > PATIENCE.0 && is_idle();
            if session.take_turn(call, asked, waited, is_in_vain) {
                return action.take().map(|action| action(session));
            }
            stand.get_or_insert_with(|| (call, clock(), processor_time()));
            None
        })?;
        if entered.is_some() {
            return entered;
        }
        sleep(nap);
        nap = NAPS.1.min(2 * nap);
    }
}

impl Session<'_> {
    /// False if this thread has to wait.
    fn take_turn(&mut self, call: Call, asked: Ask, waited: Duration, is_in_vain: bool) -> bool {
        let (turns, thread) = (&self.outside.files.turns, threads::thread());
        let is_last = turns.thread.map_or_else(threads::is_recorded_thread, |last| last == thread);
        let after = if turns.since.0 == call { turns.since.1 } else { 0 };
        let is_replaying = self.recorder.is_replaying_receipts();
        let stands_in = is_replaying && turns.have_stood_in && waited > FOR_STAND_IN;
        let (goes_on, takes_any) = ((is_last || stands_in) && !turns.are_short(), waited > FOR_NAMESAKE);
        let next = is_replaying.then(|| self.recorder.peek()).flatten();
        let turn = next.as_ref().and_then(|next| question().decode::<Turn>(next.as_ref()?, &mut []));
        let is_own = |turn: &Turn| {
            turn.asked == asked.digest() && (turn.thread == thread || takes_any || turns.have_swapped)
        };
        let begins = match turn {
            Some(turn) if is_own(&turn) && (turn.after <= after || is_in_vain) => true,
            Some(turn) if goes_on && after < turn.after => false,
            None if goes_on => false,
            None if !is_replaying => true,
            _ if is_in_vain => next.is_none(),
            _ => return false,
        };
        let own = |_: &mut Self| Turn { thread, asked: asked.digest(), after, is_switch: !is_last };
        let begun = begins.then(|| self.remember(question(), own));
        let now = self.recorder.position().0 | GLANCE_BITS;
        let turns = &mut self.outside.files.turns;
        turns.have_stood_in |= is_in_vain && !turns.are_short();
        turns.since = (now, if begins { 1 } else { after + 1 });
        turns.have_swapped |= begun.as_ref().is_some_and(|it| it.thread != thread);
        turns.left =
            if begun.is_some_and(|it| it.is_switch) { LONG_TURN } else { turns.left.saturating_sub(1) };
        turns.thread = Some(thread).filter(|_| !threads::is_recorded_thread());
        true
    }
}
