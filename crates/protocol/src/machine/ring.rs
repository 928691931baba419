//! What a daemon knows of the ring in which one of its ranks keeps the carried receipts that it has taken or shared.
//!
//! What a gather found for a restarted rank is its *legacy*. The receipts that it replays may depend on that, so it counts
//! as a record ahead of the ring's first. The positions that this module gives and takes include it, and the driver's do not.

use super::pool::Pool;
use super::stretches::{Stretch, Stretches};
use super::sweeps::Ends;
use super::{Assurance, Context, RingState, World};
use crate::IncarnationId;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ring {
    owner: IncarnationId,
    /// As last seen, and with all that the daemon knows to be safe.
    state: RingState,
    /// A list of stretches. Empty once it is safe.
    legacy: Vec<u8>,
    /// The positions that the legacy takes up.
    offset: u64,
    /// The list that a logger has needed since the last look, and its range. The others mostly need the same.
    listed: (Range<u64>, Vec<u8>),
    ends: Ends,
    /// What the rank is to be told, and what it has been.
    assurance: Assurance,
    assured: Option<Assurance>,
}

impl Ring {
    pub fn new(owner: IncarnationId, legacy: Vec<u8>, pool: &mut Pool) -> Ring {
        let offset = u64::from(!legacy.is_empty());
        pool.keep(owner, offset, legacy.clone());
        let (state, listed, ends, assurance) = Default::default();
        Ring { owner, state, legacy, offset, listed, ends, assurance, assured: None }
    }

    /// Call after the rank's events, which may depend on all that it had taken by then.
    pub fn look(&mut self, cx: &mut Context<impl World>) {
        let RingState { safe, end, shared } = cx.world.ring(self.owner.rank);
        let end = end.max(self.state.end);
        self.listed = Default::default();
        self.state = RingState { safe: safe.clamp(self.state.safe, end), end, shared };
    }

    pub fn safe(&self) -> u64 {
        if self.legacy.is_empty() { self.offset + self.state.safe } else { 0 }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.state.end
    }

    /// How many bytes of the rank's own receipts others may hold.
    pub fn shared(&self) -> u64 {
        self.state.shared
    }

    pub fn is_empty(&self) -> bool {
        self.assurance.freed == self.state.end
    }

    pub fn note_safe(&mut self, end: u64) {
        if let Some(end) = end.checked_sub(self.offset) {
            self.legacy = Vec::new();
            self.state.safe = end.clamp(self.state.safe, self.state.end);
        }
    }

    /// A list of what is unsafe from `start` on.
    pub fn unsafe_from(&mut self, start: u64, cx: &mut Context<impl World>) -> &[u8] {
        if self.listed.0 != (start..self.end()) {
            let range = start.saturating_sub(self.offset).max(self.state.safe)..self.state.end;
            let mut all = Stretches::default();
            if !range.is_empty() {
                cx.world.read_unsafe(self.owner.rank, range, |stretch| all.add(stretch));
            }
            let list =
                if start < self.offset { [&self.legacy[..], &all.encode()].concat() } else { all.encode() };
            self.listed = (start..self.end(), list);
        }
        &self.listed.1
    }

    /// Shuts out the replaced incarnations, and pools all that a gather may need. That is everything if the owner is one
    /// of those, since its machine stays counted as a holder.
    pub fn seal(&mut self, pool: &mut Pool, cx: &mut Context<impl World>) {
        let roster = cx.roster;
        cx.world.seal_ring(self.owner.rank, roster);
        self.look(cx);
        let is_last = roster.has_replaced(self.owner);
        let recovering = roster.ranks.runs().filter(|(_, placement)| placement.recovering);
        let recovering = Vec::from_iter(recovering.map(|(ranks, _)| ranks));
        if is_last || !recovering.is_empty() {
            let is_needed = |&Stretch { origin, .. }: &Stretch| {
                let run = recovering.get(recovering.partition_point(|ranks| ranks.end <= origin.rank));
                is_last || run.is_some_and(|ranks| ranks.contains(&origin.rank))
            };
            pool.keep(
                self.owner,
                Pool::SAFE,
                self.read(self.assurance.freed..self.state.safe, is_needed, cx),
            );
            pool.keep(self.owner, self.end(), self.read(self.state.safe..self.state.end, |_| true, cx));
        }
        if is_last && !cx.world.is_ring_damaged(self.owner.rank) {
            pool.note_end(self.owner, self.shared());
        }
    }

    pub fn begin_sweep(&mut self, number: u64, cx: &mut Context<impl World>) {
        self.look(cx);
        self.assurance.freed = self.assurance.freed.max(self.ends.turn(number, self.state.end));
        self.state.safe = self.state.safe.max(self.assurance.freed);
    }

    pub fn set_spans_racks(&mut self, spans_racks: bool) {
        self.assurance.spans_racks = spans_racks;
    }

    /// Tells the rank what is safe, given how many bytes of its own receipts are saved.
    pub fn assure(&mut self, saved: u64, cx: &mut Context<impl World>) {
        (self.assurance.saved, self.assurance.safe) = (saved, self.state.safe);
        if self.assured.replace(self.assurance) != Some(self.assurance) {
            cx.world.assure(self.owner.rank, self.assurance);
        }
    }

    fn read(
        &self,
        range: Range<u64>,
        is_needed: impl Fn(&Stretch) -> bool,
        cx: &mut Context<impl World>,
    ) -> Vec<u8> {
        let mut all = Stretches::default();
        if !range.is_empty() {
            cx.world.read_ring(self.owner.rank, range, |stretch| {
                if is_needed(&stretch) {
                    all.add(stretch);
                }
            });
        }
        all.encode()
    }
}
