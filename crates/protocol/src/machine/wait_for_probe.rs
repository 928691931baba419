//! Finds out whether a forecast that a restarted rank is waiting on can ever have come true.
//!
//! The rank needs more of a source's stream than it has taken. No predecessor can have had more if that
//! source has written no more, now ships to no predecessor, and has nothing left to replay. A source that
//! is itself waiting in this way passes the question on. If it comes round to where it began, each rank on
//! the way would have had to get its message before the next, so none did.
//!
//! A rank that waits for what its receipts prove asks too. If that is in vain, some replay has diverged.

use super::{Context, Peer, World};
use crate::message::{Message, Wait};
use crate::{IncarnationId, Rank, Time};
use std::time::Duration;

/// Most waits end by themselves sooner than this.
const ASK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct WaitForProbe {
    /// The latest wait. It stays true after the rank has moved on: it sent no more without that message.
    wait: Option<Wait>,
    asked: Time,
}

impl WaitForProbe {
    pub fn begin(&mut self, by: IncarnationId, source: Rank, taken: u64, now: Time) {
        *self = WaitForProbe { wait: Some(Wait { by, source, taken }), asked: now };
    }

    pub fn is_about(&self, wait: Wait) -> bool {
        self.wait == Some(wait)
    }

    pub fn latest(&self) -> Option<Wait> {
        self.wait
    }

    pub fn tick(&mut self, received: impl FnOnce(Rank) -> u64, cx: &mut Context<impl World>) {
        if let Some(wait) = self.wait.filter(|_| cx.now >= self.asked + ASK_EVERY)
            && received(wait.source) == wait.taken
        {
            self.asked = cx.now;
            ask(wait, wait, 0, cx);
        }
    }

    /// Deals with a question about a stream to which this rank has written nothing more.
    pub fn answer(&self, first: Wait, hops: u32, is_in_replay: bool, cx: &mut Context<impl World>) {
        if !is_in_replay || self.is_about(first) {
            if let Some(placement) = cx.roster.placement(first.by.rank) {
                cx.world.send(Peer::Machine(placement.machine), &Message::InVain(first), &[]);
            }
        } else if let Some(wait) = self.wait.filter(|_| (hops as usize) < cx.roster.ranks.len()) {
            ask(first, wait, hops + 1, cx);
        }
    }
}

/// An incarnation of the source that this roster has replaced cannot speak for its successor, which
/// may not have heard yet of the asker's.
fn ask(first: Wait, last: Wait, hops: u32, cx: &mut Context<impl World>) {
    if let Some(placement) = cx.roster.placement(last.source) {
        let message = Message::Awaited { first, last, of: placement.incarnation, hops };
        cx.world.send(Peer::Machine(placement.machine), &message, &[]);
    }
}
