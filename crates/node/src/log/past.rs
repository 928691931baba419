//! The bytes that a log has freed last, kept so that a receiver's [bundle](crate::bundle) reaches back a whole interval.
//!
//! They stay in their pages, so keeping them copies nothing. Only a log that is far from its budget does so, and they go
//! as soon as their pages are wanted, so they never bring on a checkpoint or a spill. See journal/bundles.md.

use super::Extents;
use regrow_protocol::Rank;
use std::collections::BTreeMap;
use std::time::Instant;

/// Unless the user has given another limit, only a log that holds no more than this keeps its past, and no more than this
/// fraction of its budget.
const USUAL_LIMIT: (u64, u64) = (256 << 20, 4);

#[derive(Default)]
pub struct Past {
    /// `Some(0)` keeps nothing.
    limit: Option<u64>,
    /// Each with when it was freed.
    streams: BTreeMap<Rank, (Extents, Instant)>,
    size: u64,
    last_capture: Option<Instant>,
}

impl Past {
    pub fn new(limit: Option<u64>) -> Past {
        Past { limit, ..Past::default() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// `stream` is about to be freed up to `end`, in a log that has this `backlog` and this `budget`.
    pub fn keep(&mut self, to: Rank, stream: &Extents, end: u64, backlog: u64, budget: u64) {
        let range = stream.range().start..end;
        if range.is_empty() {
            return;
        }
        self.size -= self.streams.remove(&to).map_or(0, |(older, _)| older.size());
        let limit = self.limit.unwrap_or(USUAL_LIMIT.0.min(budget / USUAL_LIMIT.1));
        if backlog + self.size <= limit && stream.is_in_memory(range.clone()) {
            self.size += range.end - range.start;
            self.streams.insert(to, (stream.part(range), Instant::now()));
        }
    }

    /// Receivers capture at about the same time, and their latest checkpoints are then a whole interval old. But one that
    /// has freed something a moment ago has only got there first.
    pub fn note_capture(&mut self) {
        let now = Instant::now();
        let moment = self.last_capture.replace(now).map(|last| (now - last) / 8);
        self.streams.retain(|_, (_, freed)| moment.is_none_or(|moment| now - *freed < moment));
        self.size = self.streams.values().map(|(extents, _)| extents.size()).sum();
    }

    pub fn clear(&mut self) {
        (self.streams, self.size) = Default::default();
    }

    /// The `present` stream, with what was last freed of it.
    pub fn before(&self, to: Rank, present: &Extents) -> Extents {
        let mut all =
            self.streams.get(&to).map_or(Extents::starting_at(present.range().start), |it| it.0.clone());
        all.extend(present, present.range());
        all
    }
}
