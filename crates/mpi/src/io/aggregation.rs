//! Whether a collective access goes through a few ranks, the aggregators, and which part of the file each serves.
//!
//! It depends only on the ranks' arguments and hints, so replay decides the same.

use std::ops::Range;

use super::tiling::Outline;
use crate::collective::{self, Link};
use crate::error::Result;
use crate::info::Info;

/// Each rank may need a stream to each aggregator, and a file server gains little from more clients.
const AGGREGATORS: u64 = 16;
const LONGEST_BLOCK: u64 = 8 << 20;
/// Offsets within a block are sent as 32 bits.
const LONGEST_HINTED: u64 = 1 << 30;
/// Blocks begin and end at multiples of this, which is also Lustre's usual stripe.
const ALIGNMENT: u64 = 1 << 20;
/// A stretch of this length is worth a call of its own.
const LONG_STRETCH: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub struct Aggregation {
    /// The lowest offset that any rank has.
    pub start: u64,
    end: u64,
    aggregators: u64,
    block: u64,
    alignment: u64,
}

impl Aggregation {
    /// Collective, and a barrier. `None` if each rank is to move its own bytes. `switch` is the hint that overrules that.
    pub async fn agree(
        link: Link<'_>,
        own: Result<Option<Outline>>,
        hints: &Info,
        switch: &str,
    ) -> Option<Self> {
        let (is_mistaken, own) = (own.is_err(), own.unwrap_or_default());
        let number =
            |key| hints.value(key).and_then(|it| it.trim().parse().ok()).unwrap_or(0).min(LONGEST_HINTED);
        let says = |key, word| hints.value(key).is_some_and(|it| it.trim().eq_ignore_ascii_case(word));
        let of_own = |value: &dyn Fn(&Outline) -> u64| own.as_ref().map_or(0, value);
        let is_refused = is_mistaken
            || says(switch, "disable")
            || says("collective_buffering", "false")
            || own.as_ref().is_some_and(|own| !own.is_rising);
        let is_wanted = says(switch, "enable")
            || own.as_ref().is_some_and(|own| own.stretches > 1 && own.len / own.stretches < LONG_STRETCH);
        // The highest of the complements gives the lowest.
        let own = [
            is_refused.into(),
            is_wanted.into(),
            of_own(&|own| own.len),
            of_own(&|own| !own.span.start),
            of_own(&|own| own.span.end),
            of_own(&|_| !(link.rank() as u64)),
            of_own(&|_| link.rank() as u64),
            number("cb_nodes"),
            number("cb_buffer_size"),
            number("striping_unit"),
        ];
        let [is_refused, is_wanted, longest, not_start, end, not_first, last, nodes, buffer, stripe] =
            collective::highest(link, own).await;
        let are_several = !not_first < last;
        if !are_several || is_refused != 0 || is_wanted == 0 && longest >= LONG_STRETCH {
            return None;
        }
        let or = |hint, default| if hint == 0 { default } else { hint };
        let (aggregators, longest_block) =
            (or(nodes, AGGREGATORS).min(link.size() as u64), or(buffer, LONGEST_BLOCK));
        let (start, alignment) = (!not_start, or(stripe, ALIGNMENT.min(longest_block)));
        let share = end.saturating_sub(start - start % alignment).div_ceil(aggregators);
        let block = share.clamp(1, longest_block).next_multiple_of(alignment);
        Some(Self { start, end, aggregators, block, alignment })
    }

    /// The blocks of the round that begins with the byte at `from`, each with the one of `members` that serves it.
    pub fn blocks(self, from: u64, members: usize) -> impl Iterator<Item = (usize, Range<u64>)> {
        let base = from - from % self.alignment;
        (0..self.aggregators).filter_map(move |index| {
            let start = base + index * self.block;
            let block = start.max(from)..self.end.min(start + self.block);
            (!block.is_empty()).then_some(((index * members as u64 / self.aggregators) as usize, block))
        })
    }
}
