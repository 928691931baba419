//! Reductions, all in one order: a balanced tree over the members in rank order.
//!
//! The tree has a power of two of seats. If there are more members, the first ones share seats in pairs.
//! Six members give `((0 1) (2 3)) (4 5)`. Short operands go through the tree whole. Long ones are halved
//! at each level, so that a rank moves them twice in all. Either way each item meets the same operands
//! in the same order. So the bits do not depend on the count or the root, and no operation need commute.
//! The shortest are swapped among several members at once, each of which then works out that part of the tree.

use std::ops::Range;

use super::{Link, RADIX, powers_of_two_below};
use crate::op::Reducer;
use crate::scratch::Scratch;

/// From here on, halving saves more in bytes than it costs in twice the rounds.
const LONG_OPERAND: usize = 16 << 10;

/// Up to here, the rounds of an allreduce cost more than its bytes.
const TINY_OPERAND: usize = 1 << 10;

/// One member's view of a reduction of `len` bytes.
#[derive(Clone, Copy)]
pub struct Tree<'a> {
    link: Link<'a>,
    reducer: &'a Reducer,
    len: usize,
    seats: usize,
    shared_seats: usize,
}

impl<'a> Tree<'a> {
    pub fn new(link: Link<'a>, reducer: &'a Reducer, len: usize) -> Self {
        let seats = 1 << link.size().ilog2();
        Self { link, reducer, len, seats, shared_seats: link.size() - seats }
    }

    /// Leaves the result in every member's `operand`.
    pub async fn allreduce(self, operand: &mut [u8]) {
        if self.len <= TINY_OPERAND {
            return self.allreduce_widely(operand).await;
        }
        let Some(seat) = self.sit_down(operand).await else {
            self.link.receive(self.link.rank() - 1, operand).await;
            return;
        };
        if self.is_long() {
            self.halve(seat, operand).await;
            for bit in powers_of_two_below(self.seats).rev() {
                self.link.send(self.holder(seat ^ bit), &operand[self.share(seat, 2 * bit)]);
                self.link
                    .receive(self.holder(seat ^ bit), &mut operand[self.share(seat ^ bit, 2 * bit)])
                    .await;
            }
        } else {
            for bit in powers_of_two_below(self.seats) {
                self.link.send(self.holder(seat ^ bit), operand);
                self.absorb(self.holder(seat ^ bit), operand).await;
            }
        }
        if seat < self.shared_seats {
            self.link.send(self.link.rank() + 1, operand);
        }
    }

    /// Leaves the result in the `operand` of `root`, and rubbish in the others.
    pub async fn reduce(self, operand: &mut [u8], root: usize) {
        let target = self.seat_of(root);
        let Some(seat) = self.sit_down(operand).await else {
            if self.link.rank() == root {
                self.link.receive(root - 1, operand).await;
            }
            return;
        };
        if self.is_long() {
            self.halve(seat, operand).await;
            for bit in powers_of_two_below(self.seats).rev() {
                if (seat ^ target) & bit != 0 {
                    return self.link.send(self.holder(seat ^ bit), &operand[self.share(seat, 2 * bit)]);
                }
                self.link
                    .receive(self.holder(seat ^ bit), &mut operand[self.share(seat ^ bit, 2 * bit)])
                    .await;
            }
        } else {
            for bit in powers_of_two_below(self.seats) {
                if (seat ^ target) & bit != 0 {
                    return self.link.send(self.holder(seat ^ bit), operand);
                }
                self.absorb(self.holder(seat ^ bit), operand).await;
            }
        }
        if self.link.rank() != root {
            self.link.send(root, operand);
        }
    }

    /// Leaves in the `operand` of each member `m` the result's bytes from `boundaries[m]` to `boundaries[m + 1]`.
    pub async fn reduce_scatter(self, operand: &mut [u8], boundaries: &[usize]) {
        if !self.is_long() {
            return self.allreduce(operand).await;
        }
        let overlap = |seat, member: usize| {
            let share = self.share(seat, self.seats);
            Some(share.start.max(boundaries[member])..share.end.min(boundaries[member + 1]))
                .filter(|run| !run.is_empty())
        };
        let rank = self.link.rank();
        if let Some(seat) = self.sit_down(operand).await {
            self.halve(seat, operand).await;
            for member in (0..self.link.size()).filter(|&member| member != rank) {
                overlap(seat, member).into_iter().for_each(|run| self.link.send(member, &operand[run]));
            }
        }
        for seat in (0..self.seats).filter(|&seat| self.holder(seat) != rank) {
            if let Some(run) = overlap(seat, rank) {
                self.link.receive(self.holder(seat), &mut operand[run]).await;
            }
        }
    }

    /// Each round joins `RADIX` subtrees. Members that share a seat take part like any other.
    async fn allreduce_widely(self, operand: &mut [u8]) {
        let seat = self.seat_of(self.link.rank());
        let around = |width: usize| seat / width * width..(seat / width + 1) * width;
        let members = |seats: Range<usize>| self.holder(seats.start)..self.holder(seats.end);

        let mut width = self.seats.min(RADIX);
        let mut values = self.swap(members(around(width)).map(|member| member..member + 1), operand).await;
        for shared in 0..self.shared_seats.saturating_sub(around(width).start).min(width) {
            let left = values.remove(shared);
            self.reducer.combine(&left, &mut values[shared]);
        }
        self.join(values, operand);
        while width < self.seats {
            let part = width;
            width = self.seats.min(part * RADIX);
            let subtrees = around(width).step_by(part).map(|first| members(first..first + part));
            self.join(self.swap(subtrees, operand).await, operand);
        }
    }

    /// The operand of each group, which all of its members have. Where groups differ in size, some send twice.
    async fn swap(self, groups: impl Iterator<Item = Range<usize>> + Clone, operand: &[u8]) -> Vec<Scratch> {
        let rank = self.link.rank();
        let own = groups.clone().find(|group| group.contains(&rank)).expect("a member is in its own subtree");
        let place = rank - own.start;
        for group in groups.clone().filter(|group| *group != own) {
            group.skip(place).step_by(own.len()).for_each(|to| self.link.send(to, operand));
        }
        let mut values = Vec::with_capacity(2 * RADIX);
        for group in groups {
            let mut value = Scratch::zeroed(self.len);
            if group == own {
                value.copy_from_slice(operand);
            } else {
                self.link.receive(group.start + place % group.len(), &mut value).await;
            }
            values.push(value);
        }
        values
    }

    /// Combines a power of two of neighbouring subtrees.
    fn join(self, mut values: Vec<Scratch>, result: &mut [u8]) {
        for bit in powers_of_two_below(values.len()) {
            for subtree in values.chunks_mut(2 * bit) {
                let (left, right) = subtree.split_at_mut(bit);
                self.reducer.combine(&left[bit - 1], &mut right[bit - 1]);
            }
        }
        result.copy_from_slice(values.last().expect("a tree has a seat"));
    }

    fn is_long(self) -> bool {
        self.len >= LONG_OPERAND && self.seats > 2
    }

    fn seat_of(self, member: usize) -> usize {
        if member < 2 * self.shared_seats { member / 2 } else { member - self.shared_seats }
    }

    fn holder(self, seat: usize) -> usize {
        seat + seat.min(self.shared_seats)
    }

    /// This member's seat, or `None` if it gave its operand to the member before it.
    async fn sit_down(self, operand: &mut [u8]) -> Option<usize> {
        let (rank, seat) = (self.link.rank(), self.seat_of(self.link.rank()));
        if self.holder(seat) != rank {
            self.link.send(rank - 1, operand);
            return None;
        }
        if seat < self.shared_seats {
            self.absorb(rank + 1, operand).await;
        }
        Some(seat)
    }

    /// Combines what `from` sends into `operand`, with the lower rank's on the left.
    async fn absorb(self, from: usize, operand: &mut [u8]) {
        let mut theirs = Scratch::zeroed(operand.len());
        self.link.receive(from, &mut theirs).await;
        if from < self.link.rank() {
            self.reducer.combine(&theirs, operand);
        } else {
            self.reducer.combine(operand, &mut theirs);
            operand.copy_from_slice(&theirs);
        }
    }

    /// Leaves each seat with its share of the result.
    async fn halve(self, seat: usize, operand: &mut [u8]) {
        for bit in powers_of_two_below(self.seats) {
            self.link.send(self.holder(seat ^ bit), &operand[self.share(seat ^ bit, 2 * bit)]);
            self.absorb(self.holder(seat ^ bit), &mut operand[self.share(seat, 2 * bit)]).await;
        }
    }

    /// The bytes that `seat` is responsible for once the operand has been cut into `parts`.
    fn share(self, seat: usize, parts: usize) -> Range<usize> {
        let item = self.reducer.item_len();
        let items = powers_of_two_below(parts).fold(0..self.len / item, |items, bit| {
            let middle = items.start.midpoint(items.end);
            if seat & bit == 0 { items.start..middle } else { middle..items.end }
        });
        items.start * item..items.end * item
    }
}

/// Makes `operand` the reduction up to and including this member. If `exclusive`, returns that of the
/// members before it, if there are any. The reach doubles in each round.
pub async fn scan(link: Link<'_>, reducer: &Reducer, operand: &mut [u8], exclusive: bool) -> Option<Scratch> {
    let mut before: Option<Scratch> = None;
    for distance in powers_of_two_below(link.size()) {
        if link.rank() + distance < link.size() {
            link.send(link.rank() + distance, operand);
        }
        let Some(from) = link.rank().checked_sub(distance) else { continue };
        let mut earlier = Scratch::zeroed(operand.len());
        link.receive(from, &mut earlier).await;
        reducer.combine(&earlier, operand);
        match &mut before {
            Some(before) => reducer.combine(&earlier, before),
            None => before = exclusive.then_some(earlier),
        }
    }
    before
}
