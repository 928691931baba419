//! Gives the program the user's `SIGUSR1` and `SIGUSR2` where replay can give them again: as it waits, polls or sleeps.
//!
//! Each is a receipt. A wait that it interrupts ends with that receipt, and begins anew once the handler has run.
//! The handler runs outside the runtime, so what it does with files and clocks is recorded as usual.

use super::{Interrupted, Runtime, own_pid, try_with};
use crate::link::Link;
use crate::owner_lock::has_had_threads;
use crate::recorder::finish_recall;
use regrow_interpose::Patience;
use regrow_interpose::Sleep;
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::{Call, GLANCE_BITS, Outcome, Receipt};
use regrow_shm::USER_SIGNALS;
use std::collections::VecDeque;

/// What the receipts begin with. All other answers begin with a digest of their question, or are a name.
const MARK: &[u8] = b"\0the user's signal";
/// In place of a number of sleeps.
const IN_WAIT: u64 = u64::MAX;

#[derive(Default)]
pub struct Deliveries {
    /// The number of the latest of each kind, for a checkpoint to hold.
    taken: [u64; 2],
    to_replay: VecDeque<(Call, Delivery)>,
    /// The next numbered call, and how often the program has slept since the one before it.
    sleeps: (Call, u64),
}

#[derive(Clone, Copy)]
struct Delivery {
    kind: usize,
    number: u64,
    sleeps: u64,
}

impl Delivery {
    fn encode(self) -> Outcome {
        let words = [self.kind as u64, self.number, self.sleeps].map(u64::to_le_bytes);
        Outcome::Bytes([MARK, words.as_flattened()].concat())
    }

    fn decode(receipt: Receipt) -> Option<(Call, Delivery)> {
        let Receipt::Decided { call, outcome: Outcome::Bytes(bytes) } = receipt else { return None };
        let words: [[u8; 8]; 3] = bytes.strip_prefix(MARK)?.as_chunks().0.try_into().ok()?;
        let [kind, number, sleeps] = words.map(u64::from_le_bytes);
        Some((call, Delivery { kind: kind as usize, number, sleeps }))
    }
}

impl Deliveries {
    /// Call before a capture, since the daemon may have taken some too.
    pub fn agree_with(&mut self, link: &mut Link) {
        if let Some(daemon) = link.daemon() {
            self.taken = [0, 1].map(|kind| daemon.user_signals().skip_to(kind, self.taken[kind]));
        }
    }

    /// Call as a later incarnation begins, with the receipts that it is to replay.
    pub fn inherit(&mut self, receipts: &[u8], link: &mut Link) {
        self.to_replay =
            Receipt::all(receipts).filter_map(|(receipt, _)| Delivery::decode(receipt)).collect();
        for &(_, Delivery { kind, number, .. }) in &self.to_replay {
            self.taken[kind] = self.taken[kind].max(number);
        }
        self.agree_with(link);
    }
}

/// With threads, timing may decide how often the program sleeps, and a sleep may be for another thread.
pub fn before_sleep() -> Sleep {
    let (mut due, mut sleep) = (None, Sleep::AsAsked);
    if !has_had_threads() {
        try_with(Patience::Brief, |runtime| {
            due = runtime.signal_before_sleep();
            // Only the receipt of a later call shows that a predecessor has slept this time away.
            if std::mem::take(&mut runtime.has_replayed_miss) && runtime.engine.peek().is_some() {
                sleep = Sleep::Needless;
            }
        });
    }
    due.map(Interrupted::handle).map_or(sleep, |()| Sleep::Interrupted)
}

impl Runtime {
    /// Ends the present call if a signal is due in it.
    #[inline]
    pub(super) fn signal_in_wait(&mut self) -> Option<Interrupted> {
        if !self.has_signals() || self.engine.is_holding_out() {
            return None;
        }
        let delivery = self.due_signal(self.engine.position().0, IN_WAIT)?;
        Some(self.note_signal(delivery))
    }

    fn signal_before_sleep(&mut self) -> Option<Interrupted> {
        let (next, (counted, sleeps)) = ((self.engine.position().0 | GLANCE_BITS) + 1, self.signals.sleeps);
        self.signals.sleeps = (next, if counted == next { sleeps + 1 } else { 0 });
        if !self.has_signals() || !self.has_joined || self.pid != own_pid() {
            return None;
        }
        let delivery = self.due_signal(next, self.signals.sleeps.1)?;
        self.engine.begin();
        Some(self.note_signal(delivery))
    }

    #[inline]
    fn has_signals(&mut self) -> bool {
        let is_pending = |signals: &regrow_shm::UserSignals| signals.is_pending(0) || signals.is_pending(1);
        !self.signals.to_replay.is_empty()
            || self.link.daemon().is_some_and(|it| is_pending(it.user_signals()))
    }

    #[cold]
    fn due_signal(&mut self, call: Call, sleeps: u64) -> Option<Delivery> {
        // A predecessor may have passed this point without one, and let that be seen.
        if self.engine.may_trail_predecessor() {
            let due = self.signals.to_replay.pop_front_if(|(at, it)| (*at, it.sleeps) == (call, sleeps));
            return due.map(|(_, delivery)| delivery);
        }
        let signals = self.link.daemon()?.user_signals();
        (0..USER_SIGNALS.len()).filter(|&kind| signals.is_pending(kind)).find_map(|kind| {
            let (handler, is_blocked) = disposition(USER_SIGNALS[kind]);
            signals.set_fatal(kind, handler == libc::SIG_DFL && !is_blocked);
            // Another thread would take a blocked one at a moment of its own. Only a handler ends a sleep.
            let is_due = match handler {
                _ if is_blocked => sleeps == IN_WAIT && !has_had_threads(),
                libc::SIG_IGN => sleeps == IN_WAIT,
                _ => handler != libc::SIG_DFL,
            };
            Some(Delivery { kind, number: is_due.then(|| signals.take(kind))??, sleeps })
        })
    }

    #[cold]
    fn note_signal(&mut self, delivery: Delivery) -> Interrupted {
        if finish_recall(&mut self.engine, &mut self.link) == Recalled::Live {
            self.engine.note(&mut self.link, Some(delivery.encode()));
        }
        Interrupted::Signal(USER_SIGNALS[delivery.kind])
    }
}

/// The program's handler, and whether this thread blocks the signal.
fn disposition(signal: i32) -> (libc::sighandler_t, bool) {
    // SAFETY: zeroes are valid for both structures, and with no new values the calls only fill them.
    unsafe {
        let (mut action, mut mask) = std::mem::zeroed::<(libc::sigaction, libc::sigset_t)>();
        libc::sigaction(signal, std::ptr::null(), &raw mut action);
        libc::pthread_sigmask(libc::SIG_BLOCK, std::ptr::null(), &raw mut mask);
        (action.sa_sigaction, libc::sigismember(&raw const mask, signal) == 1)
    }
}
