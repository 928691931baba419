//! Makes the receipts by which a successor's messages and output are judged, and says when this rank's output can be.

use super::{News, RankProcess};
use regrow_protocol::Time;
use regrow_protocol::machine::{RankEvent, TICK};
use regrow_protocol::receipt::Receipt;
use std::time::Duration;

/// A survivor that lacks a message waits for at most this much more of a replay than it needs.
const WROTE_EVERY: Duration = Duration::from_secs(1);
/// Output may pass through a thread of the program's on its way.
const OUTPUT_GRACE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Witness {
    next_look: Time,
    /// The digest that the receipts since the latest capture end with, or zero.
    pub wrote: u64,
    /// When replay ended, until its output has been judged.
    pub replayed_at: Option<Time>,
}

impl RankProcess {
    pub fn witness(&mut self, is_allowed: impl FnOnce() -> bool, now: Time, news: &mut News) {
        if now < self.witness.next_look || self.process.is_none() {
        } else if !is_allowed() {
            self.witness.next_look = now + TICK;
            news.events.extend(self.board.is_output_unplaced().then_some(RankEvent::OutputIsUnplaced));
        } else {
            self.witness.next_look = now + WROTE_EVERY;
            let wrote = self.link.wrote();
            if std::mem::replace(&mut self.witness.wrote, wrote) != wrote {
                news.events.push(RankEvent::Inserted(Receipt::Wrote(wrote)));
            }
        }
    }

    /// What goes just before stdout, if that has a place among the rank's calls.
    pub(super) fn place_output(&self, pass: u64) -> Option<RankEvent> {
        (!self.board.is_output_unplaced()).then_some(RankEvent::Inserted(Receipt::Placed { pass }))
    }

    pub(super) fn is_output_due(&self, now: Time) -> bool {
        self.witness.replayed_at.is_some_and(|at| now >= at + OUTPUT_GRACE)
    }

    /// Call when that is due, and the pipes have been emptied.
    pub(super) fn end_replayed_output(&mut self, news: &mut News) {
        self.witness.replayed_at = None;
        news.events.extend(self.board.is_output_unplaced().then_some(RankEvent::OutputIsUnplaced));
        news.events.push(RankEvent::ReplayHasPrinted);
    }
}
