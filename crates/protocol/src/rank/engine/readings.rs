//! Looks at the world outside the process.

use super::replay::{Missing, Recorded};
use super::{Engine, OTHER_CALLS, WhenFull};
use crate::lateness::{Occasion, Reason};
use crate::rank::{Buffer, Port, Recalled, Stall};
use crate::receipt::{Call, Outcome, Receipt, is_glance};
use crate::short_receipt::Short;

impl<B: Buffer> Engine<B> {
    /// Records what `read` finds outside the process, or repeats what it found the first time.
    /// Finding nothing new costs no receipt of its own.
    pub fn poll_read(
        &mut self,
        port: &mut impl Port,
        read: impl FnOnce() -> Option<Outcome>,
    ) -> Result<Option<Outcome>, Stall> {
        Ok(match self.poll_recall(port)? {
            Recalled::Missed => None,
            Recalled::Found(outcome) => Some(outcome),
            Recalled::Live => {
                let found = read();
                self.note(port, found.clone());
                found
            }
        })
    }

    /// Takes the messages that the receipts need before any look outside. Their senders may need a checkpoint of this rank first,
    /// which cannot be taken within such a look.
    pub fn poll_prepare_look(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        while self.is_replaying_receipts()
            && self.progress_or(port, WhenFull::Leave)? == Some(Missing::Message)
        {
            self.take_missing(port)?;
        }
        Ok(())
    }

    /// The first half of `poll_read`. If the call is live, `note` or `pass` must come next.
    pub fn poll_recall(&mut self, port: &mut impl Port) -> Result<Recalled, Stall> {
        self.recall(port, WhenFull::Leave)
    }

    pub(super) fn recall(&mut self, port: &mut impl Port, when_full: WhenFull) -> Result<Recalled, Stall> {
        let was_in_replay = self.is_in_replay();
        let recorded = self.recorded(port, when_full);
        self.has_only_passed |= was_in_replay && !self.is_in_replay();
        match recorded? {
            Recorded::Missed => Ok(Recalled::Missed),
            Recorded::Decided(outcome @ (Outcome::Number(_) | Outcome::Bytes(_))) => {
                self.pop_and_replay(port)?;
                Ok(Recalled::Found(outcome))
            }
            Recorded::Decided(_) => Err(OTHER_CALLS),
            Recorded::Nothing => Ok(Recalled::Live),
        }
    }

    pub fn note(&mut self, port: &mut impl Port, found: Option<Outcome>) {
        let reason = if is_glance(self.call) { Reason::Clock } else { Reason::File };
        self.note_for(Occasion::Other(reason), port, found);
    }

    pub(super) fn note_for(&mut self, occasion: Occasion, port: &mut impl Port, found: Option<Outcome>) {
        port.explain(occasion);
        self.has_only_passed &= is_glance(self.call);
        self.has_missed_other |= found.is_none() && !is_glance(self.call);
        match found {
            Some(outcome) if is_glance(self.call) => self.record_reading(port, outcome),
            Some(outcome) => self.record(port, Receipt::Decided { call: self.call, outcome }),
            None => self.miss(port),
        }
    }

    /// No tally of sends comes before it, which would be longer than the reading. Receivers' digests check those sends.
    fn record_reading(&mut self, port: &mut impl Port, outcome: Outcome) {
        self.record_misses(port);
        self.report_reliance(port);
        let receipt = match outcome {
            Outcome::Number(number) => Short::receipt(&mut self.short_base, self.call, Some(number)),
            outcome => Receipt::Decided { call: self.call, outcome },
        };
        port.report(self.report_of(receipt, true));
    }

    /// Makes a [`Receipt::Threads`]. No receipts may be left to replay.
    pub fn note_threads(&mut self, port: &mut impl Port, bytes: Vec<u8>) {
        port.explain(Occasion::Other(Reason::Clock));
        self.report_reliance(port);
        port.report(self.report_of(Receipt::Threads(bytes), true));
    }

    /// The outcome that the next call will find, if it has one. `None` if no later call has a receipt.
    pub fn peek(&self) -> Option<Option<Outcome>> {
        self.outcome_of((self.call | crate::receipt::GLANCE_BITS) + 1)
    }

    /// The same for the current call or a later one.
    pub fn outcome_of(&self, wanted: Call) -> Option<Option<Outcome>> {
        let mut bounds = self.replay_log.bounds(wanted).map(|(_, receipt)| receipt);
        let first = bounds.next()?;
        let is_preamble = |it: &Receipt| matches!(it, Receipt::Acknowledged { call } if *call == wanted);
        Some(match std::iter::once(first).chain(bounds).find(|it| !is_preamble(it)) {
            Some(Receipt::Decided { call, outcome }) if call == wanted => Some(outcome),
            _ => None,
        })
    }

    /// The glances that have outcomes, from here to the next numbered call.
    pub fn glances_ahead(&self) -> impl Iterator<Item = (Call, Outcome)> {
        let decided = self.replay_log.ahead().filter_map(|receipt| match receipt {
            Receipt::Decided { call, outcome } if call > self.call => Some((call, Some(outcome))),
            Receipt::Missed { through: call } | Receipt::Acknowledged { call } => Some((call, None)),
            _ => None,
        });
        let last = self.call | crate::receipt::GLANCE_BITS;
        decided.take_while(move |it| it.0 <= last).filter_map(|(call, outcome)| Some((call, outcome?)))
    }

    /// The current call, and how many sends have begun. Both are the same in replay.
    pub fn position(&self) -> (Call, u64) {
        (self.call, self.sends.count)
    }

    /// The outcomes of the glances that replay has left out since this was last asked. Later ones may build on them.
    pub fn take_skipped_glances(&mut self) -> Vec<(Call, Outcome)> {
        std::mem::take(&mut self.skipped_glances)
    }

    /// Whether a predecessor may have got further than this, and let something out there. No message can have left beyond
    /// the end of replay. But output and writes to files do not wait for a [`pass`](Self::pass), so those can have.
    pub fn may_trail_predecessor(&self) -> bool {
        self.is_in_replay() || self.has_only_passed
    }

    /// The latest call that was passed, if it has no receipt yet. Otherwise zero.
    #[inline]
    pub fn unrecorded_pass(&self) -> Call {
        self.missed.filter(|_| self.has_passed).unwrap_or(0)
    }

    /// A miss that timing did not decide, so that nothing need wait for it to be saved.
    pub fn pass(&mut self) {
        (self.missed, self.has_passed) = (Some(self.call), true);
        self.has_missed_other |= !is_glance(self.call);
    }
}
