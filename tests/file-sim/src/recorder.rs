//! A rank's receipts and its lease, as its engine and its daemon would keep them. It reads no clocks, so it has no glances.

use crate::processes::{me, with_world};
use crate::rank::{end, incarnation, sleep_until, tell_daemon};
use crate::world::{LEASE, Receipt};
use regrow_interpose::Recorder;
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::{Call, GLANCE_BITS, Outcome};
use std::collections::VecDeque;
use std::time::Duration;

const LEASE_SLACK: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Receipts {
    call: Call,
    to_replay: VecDeque<Receipt>,
    is_in_replay: bool,
    /// The latest call that was passed, if no receipt says so yet.
    missed: Option<Call>,
    has_unsaved: bool,
    lease: Duration,
}

impl Receipts {
    /// Call as each incarnation begins.
    pub fn inherit(&mut self) {
        let rank = incarnation().rank;
        // SAFETY: no other process runs until they have been copied.
        let all = unsafe { &*with_world(|world| &raw const world.ranks[rank].receipts) };
        let to_replay = all.iter().filter(|it| it.0 > self.call).cloned().collect();
        *self = Receipts {
            call: self.call,
            to_replay,
            is_in_replay: incarnation().number > 0,
            ..Receipts::default()
        };
    }

    fn record(&mut self, receipt: Receipt) {
        tell_daemon("makes a receipt");
        self.has_unsaved = true;
        with_world(|world| {
            if !world.is_replaced(me()) {
                world.ranks[world.incarnations[me()].rank].receipts.push(receipt.clone());
            }
        });
    }

    fn record_misses(&mut self) {
        self.missed.take().into_iter().for_each(|through| self.record((through, None)));
    }

    /// The loggers refuse one that has been replaced, and that is the end of it.
    pub fn save(&mut self) {
        tell_daemon("has its receipts saved");
        if with_world(|world| world.is_replaced(me())) {
            end();
        }
        self.has_unsaved = false;
        with_world(|world| {
            let rank = &mut world.ranks[world.incarnations[me()].rank];
            rank.saved = rank.receipts.len();
        });
    }

    pub fn save_for_capture(&mut self) {
        self.record_misses();
        self.save();
    }
}

impl Recorder for Receipts {
    fn recall(&mut self) -> Recalled {
        self.call = (self.call | GLANCE_BITS) + 1;
        self.is_in_replay &= !self.to_replay.is_empty();
        match self.to_replay.pop_front_if(|it| it.0 == self.call) {
            Some((_, Some(outcome))) => Recalled::Found(outcome),
            _ if self.is_in_replay => Recalled::Missed,
            _ => Recalled::Live,
        }
    }

    fn glance(&mut self, _: bool) -> Recalled {
        unreachable!("the programs read no clock")
    }

    fn peek(&self) -> Option<Option<Outcome>> {
        let (call, outcome) = self.to_replay.front()?;
        Some(outcome.clone().filter(|_| *call == (self.call | GLANCE_BITS) + 1))
    }

    fn peek_at_glances(&self, _: &mut dyn FnMut(Call, Outcome) -> bool) -> bool {
        true
    }

    fn position(&self) -> (Call, u64) {
        (self.call, 0)
    }

    fn progress(&self) -> u64 {
        0
    }

    fn take_skipped_glances(&mut self) -> Vec<(Call, Outcome)> {
        Vec::new()
    }

    fn note(&mut self, outcome: Option<Outcome>) {
        self.record_misses();
        self.record((self.call, outcome));
    }

    fn pass(&mut self) {
        self.missed = Some(self.call);
    }

    fn is_replaying_receipts(&self) -> bool {
        !self.to_replay.is_empty()
    }

    fn is_in_replay(&self) -> bool {
        self.is_in_replay
    }

    fn owes_sends(&mut self) -> bool {
        false
    }

    fn has_joined(&self) -> bool {
        true
    }

    fn await_lease(&mut self) {
        while self.has_unsaved || regrow_shm::clock() + LEASE_SLACK >= self.lease {
            if regrow_shm::clock() < incarnation().free_from {
                sleep_until(incarnation().free_from);
            }
            self.save();
            self.lease = regrow_shm::clock() + LEASE;
            with_world(|world| world.ranks[world.incarnations[me()].rank].lease = self.lease);
        }
    }

    fn lease_end(&mut self) -> Option<Duration> {
        Some(self.lease)
    }

    fn cut(&mut self) -> u64 {
        0
    }

    fn mute(&mut self) {}

    fn warn(&mut self, _: String) {}

    fn forbid_moves(&mut self, _: String) {}

    fn halt(&mut self, reason: String) -> ! {
        with_world(|world| {
            if !world.is_replaced(me()) {
                world.halt = Some(format!("rank {}: {reason}", world.incarnations[me()].rank));
            }
        });
        end()
    }

    fn leave_machine(&mut self, reason: String) -> ! {
        self.halt(reason)
    }
}
