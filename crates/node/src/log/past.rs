//! The bytes that a log has freed last, kept so that a receiver's [bundle](crate::bundle) reaches further back.
//!
//! They stay in their pages, so keeping them copies nothing. They go at the next capture, or once they would raise the
//! log's peak by too much, or as soon as their pages are wanted. So they never bring on a checkpoint or a spill.
//! See journal/bundles.md.

use super::Extents;
use regrow_protocol::Rank;
use std::collections::BTreeMap;
use std::time::Instant;

/// Unless the user has given a size, the peak may rise by a half, within these bounds.
const USUAL_RISE: (u64, u64) = (32 << 20, 256 << 20);

#[derive(Default)]
pub struct Past {
    /// By how much it may raise the peak. `Some(0)` keeps nothing.
    rise: Option<u64>,
    /// Each with when it was freed.
    streams: BTreeMap<Rank, (Extents, Instant)>,
    size: u64,
    /// The most that the log has held without it: before the latest capture, and since.
    peaks: [u64; 2],
    last_capture: Option<Instant>,
}

impl Past {
    pub fn new(rise: Option<u64>) -> Past {
        Past { rise, ..Past::default() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// `stream` is about to be freed up to `end`.
    pub fn keep(&mut self, to: Rank, stream: &Extents, end: u64) {
        let range = stream.range().start..end;
        if range.is_empty() || self.rise == Some(0) {
            return;
        }
        self.size -= self.streams.remove(&to).map_or(0, |(older, _)| older.size());
        if stream.is_in_memory(range.clone()) {
            self.size += range.end - range.start;
            self.streams.insert(to, (stream.part(range), Instant::now()));
        }
    }

    /// Call whenever the log may have grown, and before it is freed.
    #[inline]
    pub fn note_backlog(&mut self, backlog: u64) {
        self.peaks[1] = self.peaks[1].max(backlog);
        let peak = self.peaks[0].max(self.peaks[1]);
        let rise = self.rise.unwrap_or((peak / 2).clamp(USUAL_RISE.0, USUAL_RISE.1));
        if backlog + self.size > peak.saturating_add(rise) {
            self.clear();
        }
    }

    /// Receivers capture at about the same time, and their latest checkpoints are then a whole interval old. But one that
    /// has freed something a moment ago has only got there first.
    pub fn note_capture(&mut self) {
        let now = Instant::now();
        let moment = self.last_capture.replace(now).map(|last| (now - last) / 8);
        self.streams.retain(|_, (_, freed)| moment.is_none_or(|moment| now - *freed < moment));
        self.size = self.streams.values().map(|(extents, _)| extents.size()).sum();
        self.peaks = [self.peaks[1], 0];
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{Page, Place};

    #[test]
    fn the_past_lasts_only_while_it_raises_the_peak_by_no_more_than_it_may() {
        let (mut stream, mut past) = (Extents::starting_at(0), Past::new(Some(50)));
        stream.push(&Page::new(Place::Heap(vec![0; 110])), 0, 110);
        past.note_backlog(110);
        past.keep(1, &stream, 100);
        stream.free_before(100);
        past.note_backlog(60);
        assert_eq!(past.before(1, &stream).range(), 0..110);
        past.note_backlog(61);
        assert_eq!((past.before(1, &stream).range(), past.size()), (100..110, 0));
    }
}
