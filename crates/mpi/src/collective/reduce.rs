//! Reductions, level by level of the [`Hierarchy`](super::hierarchy), and all in its one order.
//!
//! Short operands go through the levels whole. Long ones are cut into smaller shares at each level, so that a rank
//! moves them twice in all, and mostly within its machine. Either way each item meets the same operands in the same
//! order. So the bits depend on neither the count, the root nor the placement, and no operation need commute.
//! A program's own operation always gets its operands whole.

use std::ops::Range;

use super::hierarchy::{Level, Owners};
use super::{Link, broadcast, powers_of_two_below};
use crate::datatype::Data;
use crate::op::Reducer;
use crate::scratch::Scratch;

/// From here on, a reduction to one member is worth cutting into shares.
const LONG_OPERAND: usize = 16 << 10;

/// Up to here, the messages of an allreduce cost more than its bytes.
const TINY_OPERAND: usize = 1 << 10;

/// Up to this many bytes from each member, one round between machines costs less than two with fewer bytes.
const ONE_ROUND: usize = 96 << 10;

/// A lane's wide ring has room for nearly two messages of this length. Shorter ones would only add rounds.
const SEGMENT: usize = 512 << 10;

/// A portion has this much for each member, so that its messages are long, but stays within these bounds.
const SHARE_OF_PORTION: usize = 64 << 10;
const PORTION: Range<usize> = 1 << 20..8 << 20;

/// Cuts a long operand into portions to be reduced one after another, so that their scratch memory is small and is used again.
/// Gives the first item and the count of each.
pub fn portions(link: Link<'_>, reducer: &Reducer, operand: &Data) -> impl Iterator<Item = (usize, usize)> {
    let (count, longest) =
        (operand.count(), (SHARE_OF_PORTION * link.size()).clamp(PORTION.start, PORTION.end));
    let is_cut = operand.len() > longest && reducer.may_split() && !link.is_inter();
    let each = if is_cut { count.div_ceil(operand.len().div_ceil(longest)) } else { count };
    let firsts = std::iter::successors(Some(0), move |first| Some(first + each).filter(|&next| next < count));
    firsts.map(move |first| (first, each.min(count - first)))
}

/// One member's view of a reduction.
#[derive(Clone, Copy)]
pub struct Reduction<'a> {
    link: Link<'a>,
    levels: &'a [Level],
    reducer: &'a Reducer,
    operand: &'a Data,
}

/// The values of a group, for some run of items. They are in some of the equally long slots of `bytes`.
struct Values<'a> {
    bytes: Scratch,
    slots: &'a [usize],
    len: usize,
}

impl Values<'_> {
    fn get(&self, value: usize) -> &[u8] {
        &self.bytes[self.slots[value] * self.len..][..self.len]
    }
}

impl<'a> Reduction<'a> {
    pub fn new(link: Link<'a>, reducer: &'a Reducer, operand: &'a Data) -> Self {
        Self { link, levels: &link.hierarchy().levels, reducer, operand }
    }

    /// Gives every member the result.
    pub async fn allreduce(self, result: &Data) {
        let len = self.operand.len();
        let Some((top, lower)) = self.levels.split_last().filter(|_| len > TINY_OPERAND) else {
            return result.unpack(self.allreduce_whole().await.get(0));
        };
        if !self.reducer.may_split() {
            let mut bytes = result.room();
            self.reduce_and_broadcast(&mut bytes).await;
            return bytes.store();
        }
        // If every part works out the result for itself, none has to be told it. With two, that moves no more bytes.
        let parts = top.parts.len();
        let is_repeated =
            parts == 2 || !top.is_within_machine && len * parts * parts / self.link.size() <= ONE_ROUND;
        let values = self.reduce_shares(is_repeated).await;
        let (levels, owners) =
            if is_repeated { (lower, &top.own().owners) } else { (self.levels, &top.whole) };
        let mut bytes = result.room();
        bytes[self.share(owners)].copy_from_slice(values.get(0));
        for level in levels.iter().rev() {
            self.hand_down(level, 0..level.parts.len(), &mut bytes).await;
        }
        bytes.store();
    }

    /// Returns the result on `root`, and rubbish or nothing on the others.
    pub async fn reduce(self, root: usize) -> Scratch {
        let len = self.operand.len();
        let is_split = len >= LONG_OPERAND && self.link.size() > 2 && self.reducer.may_split();
        let Some(top) = self.levels.last().filter(|_| is_split) else {
            return self.reduce_whole(root).await;
        };
        let values = self.reduce_shares(false).await;
        let mut bytes = Scratch::zeroed(len);
        bytes[self.share(&top.whole)].copy_from_slice(values.get(0));
        for level in self.levels.iter().rev() {
            let part = level.parts.partition_point(|part| part.members.end <= root);
            self.hand_down(level, part..part + 1, &mut bytes).await;
            if part != level.own {
                break;
            }
        }
        bytes
    }

    /// Returns the result's bytes from `boundaries[m]` to `boundaries[m + 1]` on each member `m`.
    pub async fn reduce_scatter(self, boundaries: &[usize]) -> Scratch {
        let rank = self.link.rank();
        let block = boundaries[rank]..boundaries[rank + 1];
        let mut bytes = Scratch::zeroed(block.len());
        let Some(top) = self.levels.last().filter(|_| self.operand.len() > TINY_OPERAND) else {
            bytes.copy_from_slice(&self.allreduce_whole().await.get(0)[block]);
            return bytes;
        };
        if !self.reducer.may_split() {
            let mut whole = Scratch::zeroed(self.operand.len());
            self.reduce_and_broadcast(&mut whole).await;
            bytes.copy_from_slice(&whole[block]);
            return bytes;
        }
        let (values, share) = (self.reduce_shares(false).await, self.share(&top.whole));
        for member in 0..self.link.size() {
            let run = share.start.max(boundaries[member])..share.end.min(boundaries[member + 1]);
            if member != rank && !run.is_empty() {
                self.link.send(member, &values.get(0)[from(share.start, run)]);
            }
        }
        let pieces = self.pieces(&top.whole, block, &mut bytes);
        self.link.receive_all(pieces.filter_map(|piece| self.unless_own(piece, values.get(0), &share))).await;
        bytes
    }

    /// At each level, every member learns the values of the other parts, and works out those of the whole.
    async fn allreduce_whole(self) -> Values<'a> {
        let mut values = self.own_value();
        for level in self.levels {
            let mut bytes = place(level, &values);
            let own = &bytes[level.own().slots.start * values.len..level.own().slots.end * values.len];
            level.targets.iter().for_each(|&(target, _)| self.link.send(target, own));
            self.gather(level, &mut bytes, |part| level.parts[part].source).await;
            values = self.join(level, bytes, values.len);
        }
        values
    }

    /// At each level, one member of the group learns the values of its parts: the root, or else the first.
    async fn reduce_whole(self, root: usize) -> Scratch {
        let leader = |members: &Range<usize>| if members.contains(&root) { root } else { members.start };
        let mut values = self.own_value();
        for level in self.levels {
            let mut bytes = place(level, &values);
            if leader(&level.members()) != self.link.rank() {
                let own = &bytes[level.own().slots.start * values.len..level.own().slots.end * values.len];
                self.link.send(leader(&level.members()), own);
                return Scratch::default();
            }
            self.gather(level, &mut bytes, |part| leader(&level.parts[part].members)).await;
            values = self.join(level, bytes, values.len);
        }
        let mut result = Scratch::zeroed(values.len);
        result.copy_from_slice(values.get(0));
        result
    }

    /// For a long operand that must stay whole. Unlike `allreduce_whole`, this has most members send and hold it only once.
    async fn reduce_and_broadcast(self, result: &mut [u8]) {
        let reduced = self.reduce_whole(0).await;
        result[..reduced.len()].copy_from_slice(&reduced);
        broadcast(self.link, result).await;
    }

    fn own_value(self) -> Values<'a> {
        Values { bytes: self.operand.to_scratch(), slots: &[0], len: self.operand.len() }
    }

    /// Fills the slots of the other parts with whole values.
    async fn gather(self, level: &Level, mut slots: &mut [u8], source: impl Fn(usize) -> usize) {
        let rooms = level.parts.iter().map(|part| take(&mut slots, part.slots.len() * self.operand.len()));
        let others = rooms.enumerate().filter(|&(part, _)| part != level.own);
        self.link.receive_all(others.map(|(part, room)| (source(part), room))).await;
    }

    /// Leaves each member with the result for its share. That is its share within its part of the highest level
    /// if `is_repeated`, and otherwise its share within the communicator.
    async fn reduce_shares(self, is_repeated: bool) -> Values<'a> {
        let (operand, mut values) = (self.operand.packed(), None::<Values>);
        for (height, level) in (1..).zip(self.levels) {
            let value = |value| values.as_ref().map_or(&*operand, |values| values.get(value));
            let had = self.share(&level.own().owners);
            let mut payloads = Vec::with_capacity(level.slots());
            let mut send_to = |owners: &Owners| {
                for (member, run) in self.owners(owners, had.clone()).filter(|it| it.0 != self.link.rank()) {
                    let run = from(had.start, run);
                    payloads.extend((0..level.own().slots.len()).map(|it| (member, &value(it)[run.clone()])));
                }
            };
            let share = if is_repeated && height == self.levels.len() {
                level.others().for_each(|part| send_to(&part.owners));
                had.clone()
            } else {
                send_to(&level.whole);
                self.share(&level.whole)
            };
            let mut bytes = Scratch::zeroed(level.slots() * share.len());
            let (mut rest, mut awaited) = (&mut *bytes, Vec::with_capacity(level.slots()));
            for part in &level.parts {
                for index in 0..part.slots.len() {
                    let pieces = self.pieces(&part.owners, share.clone(), take(&mut rest, share.len()));
                    let own = if part.members == level.own().members { value(index) } else { &[] };
                    awaited.extend(pieces.filter_map(|piece| self.unless_own(piece, own, &had)));
                }
            }
            self.link.exchange(&payloads, awaited, segment(level)).await;
            values = Some(self.join(level, bytes, share.len()));
        }
        values.expect("there is more than one member")
    }

    /// The members of the whole group have their shares of the result. This gives the members of `parts` theirs.
    async fn hand_down(self, level: &Level, parts: Range<usize>, result: &mut [u8]) {
        let (had, is_other) = (self.share(&level.whole), |member| member != self.link.rank());
        let (before, rest) = result.split_at_mut(had.start);
        let (own, after) = rest.split_at_mut(had.len());
        let runs = level.parts[parts.clone()].iter().flat_map(|part| self.owners(&part.owners, had.clone()));
        let payloads =
            runs.filter(|it| is_other(it.0)).map(|(member, run)| (member, &own[from(had.start, run)]));
        let wanted = if parts.contains(&level.own) { self.share(&level.own().owners) } else { 0..0 };
        let mut awaited = Vec::with_capacity(level.parts.len());
        for (start, side) in [(0, before), (had.end, after)] {
            let [first, end] = [wanted.start, wanted.end].map(|at| at.clamp(start, start + side.len()));
            let pieces = self.pieces(&level.whole, first..end, &mut side[from(start, first..end)]);
            awaited.extend(pieces.map(|(member, _, room)| (member, room)));
        }
        self.link.exchange(&Vec::from_iter(payloads), awaited, segment(level)).await;
    }

    fn join(self, level: &'a Level, mut bytes: Scratch, len: usize) -> Values<'a> {
        for &(left, right) in &level.joins {
            let (before, after) = bytes.split_at_mut(right * len);
            self.reducer.combine(&before[left * len..][..len], &mut after[..len]);
        }
        Values { bytes, slots: &level.joined, len }
    }

    /// The bytes of the operand that this member owns.
    fn share(self, owners: &Owners) -> Range<usize> {
        let (share, item) = (owners.share(self.operand.count()), self.reducer.item_len());
        share.start * item..share.end * item
    }

    /// The owners of a run of the operand's bytes, each with those that it owns.
    fn owners(self, owners: &Owners, run: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
        let item = self.reducer.item_len();
        let runs = owners.of(run.start / item..run.end / item, self.operand.count());
        runs.map(move |(member, run)| (member, run.start * item..run.end * item))
    }

    /// Cuts up the `room` for a run of bytes by their owners.
    fn pieces<'b>(
        self,
        owners: &Owners,
        run: Range<usize>,
        mut room: &'b mut [u8],
    ) -> impl Iterator<Item = Piece<'b>> {
        self.owners(owners, run).map(move |(member, run)| (member, run.clone(), take(&mut room, run.len())))
    }

    /// Fills a piece of this member's from `own`, which is its `share`, and returns any other to be received.
    fn unless_own<'b>(
        self,
        (member, run, room): Piece<'b>,
        own: &[u8],
        share: &Range<usize>,
    ) -> Option<(usize, &'b mut [u8])> {
        if member != self.link.rank() {
            return Some((member, room));
        }
        room.copy_from_slice(&own[from(share.start, run)]);
        None
    }
}

/// A member, a run of the operand's bytes that it owns, and room for them.
type Piece<'a> = (usize, Range<usize>, &'a mut [u8]);

/// Between machines, to wait for each segment would leave a link idle for much of the time.
fn segment(level: &Level) -> usize {
    if level.is_within_machine { SEGMENT } else { usize::MAX }
}

/// The slots of a level, with the whole values of this member's part in theirs.
fn place(level: &Level, values: &Values) -> Scratch {
    let mut bytes = Scratch::zeroed(level.slots() * values.len);
    for (value, slot) in level.own().slots.clone().enumerate() {
        bytes[slot * values.len..][..values.len].copy_from_slice(values.get(value));
    }
    bytes
}

/// `run`, counted from `origin`.
fn from(origin: usize, run: Range<usize>) -> Range<usize> {
    run.start - origin..run.end - origin
}

fn take<'a>(bytes: &mut &'a mut [u8], len: usize) -> &'a mut [u8] {
    bytes.split_off_mut(..len).expect("there is room for all")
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
