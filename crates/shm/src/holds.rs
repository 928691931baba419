//! A rank's counts of the forecasts that missed, and of the sends that were held.
//!
//! They change only when a receipt is made or a send is held. Nothing is ordered by them, so loom need not see them.

use regrow_protocol::lane::Clearance;
use regrow_protocol::lateness::{Foreseeable, Occasion, Reason};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Default)]
#[repr(C, align(128))]
pub struct Counts {
    pub missed: [Count; Foreseeable::COUNT],
    pub unforecast: [Count; Foreseeable::COUNT],
    pub held_sends: [Count; Reason::COUNT],
    /// The nanoseconds for which it held out for choices that it then had to give up.
    pub in_vain: Count,
}

#[derive(Default)]
#[repr(transparent)]
pub struct Count(AtomicU64);

/// A moment in the life of a rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// By [`clock`](crate::clock).
    pub time: Duration,
    /// How long the rank had waited for messages by then.
    pub waited: Duration,
}

/// The first of the sends that wait for one clearance. The daemon knows when they cease to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub reason: Reason,
    pub needs: Clearance,
    pub since: Moment,
}

/// The rank's side, which knows why each send is held.
pub struct Reasons {
    /// That of the receipts since the last send.
    pending: Option<Reason>,
    /// Whether a clock has been read since then, which counts only if a send has to wait for that.
    has_observed: bool,
    of_latest_hold: Reason,
    /// What the latest send that was held needed.
    latest: Clearance,
}

impl Count {
    pub(crate) fn add(&self, amount: u64) {
        self.0.store(self.get().wrapping_add(amount), Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Reasons {
    pub fn new() -> Reasons {
        Reasons {
            pending: Some(Reason::Start),
            has_observed: false,
            of_latest_hold: Reason::Start,
            latest: Clearance::default(),
        }
    }

    #[inline]
    pub fn note(&mut self, occasion: Occasion, counts: &Counts) {
        match occasion.reason() {
            Reason::Clock => self.has_observed = true,
            reason => add(&mut self.pending, reason),
        }
        if let Occasion::Unforeseen { outcome, was_forecast } = occasion {
            (if was_forecast { &counts.missed } else { &counts.unforecast })[outcome as usize].add(1);
        }
    }

    /// Call for each receipt that is not carried. Calls on files that [pass](regrow_protocol::rank::Engine::pass)
    /// make those with no occasion.
    pub fn note_receipt(&mut self) {
        self.pending.get_or_insert(Reason::File);
    }

    /// Call before a send that follows observations.
    #[inline]
    pub fn end_observations(&mut self, is_held: bool) {
        if std::mem::take(&mut self.has_observed) && is_held {
            add(&mut self.pending, Reason::Clock);
        }
    }

    /// Call when a send begins a new [`Report::Hold`](regrow_protocol::rank::Report::Hold).
    pub fn note_hold(&mut self) {
        self.of_latest_hold = self.pending.take().unwrap_or(Reason::Start);
    }

    /// Why a send is held that needs more than is cleared, and whether it is the first to need that much.
    pub fn explain(&mut self, needs: Clearance, cleared: Clearance) -> (Reason, bool) {
        let reason = if needs.holds > cleared.holds { self.of_latest_hold } else { Reason::Forecast };
        (reason, std::mem::replace(&mut self.latest, needs) != needs)
    }
}

#[inline]
fn add(first: &mut Option<Reason>, reason: Reason) {
    *first = Some(reason.min(first.unwrap_or(Reason::Start)));
}

impl Counts {
    pub fn note_held_send(&self, reason: Reason) {
        self.held_sends[reason as usize].add(1);
    }
}
