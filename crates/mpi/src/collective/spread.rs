//! Barrier, broadcast and allgather: in a few rounds, every member hears of everything.

use std::ops::Range;

use super::blocks::Blocks;
use super::hierarchy::{Hierarchy, Level};
use super::{Link, powers_of_two_below, shares};
use crate::datatype::Data;
use crate::scratch::Scratch;

/// From here on a broadcast is cut into pieces. Whole, some members would send and log it many times.
const LONG_BROADCAST: usize = 64 << 10;
/// With shorter blocks on average, an allgather gains less by following the machines than its extra messages cost.
const LONG_BLOCK: usize = 4 << 10;

/// The binomial tree rooted at member 0, in which each member's descendants follow it.
pub fn descendants(member: usize, size: usize) -> Range<usize> {
    member..if member == 0 { size } else { size.min(member + (1 << member.trailing_zeros())) }
}

pub fn parent(member: usize) -> Option<usize> {
    Some(member & member.checked_sub(1)?)
}

/// The nearest, which has the fewest descendants, comes first.
pub fn children(member: usize, size: usize) -> impl DoubleEndedIterator<Item = usize> {
    powers_of_two_below(descendants(member, size).len()).map(move |distance| member + distance)
}

/// At each level, every member hears from each of the other parts that all of that have come.
pub async fn barrier(link: Link<'_>) {
    for level in &link.hierarchy().levels {
        level.targets.iter().for_each(|&(target, _)| link.send(target, &[]));
        link.receive_all(level.others().map(|part| (part.source, Default::default()))).await;
    }
}

/// A barrier that also tells every member the highest of their values, place by place.
pub async fn highest<const N: usize>(link: Link<'_>, mut values: [u64; N]) -> [u64; N] {
    for distance in powers_of_two_below(link.size()) {
        let mut heard = [[0; 8]; N];
        link.send(link.rank() + distance, values.map(u64::to_le_bytes).as_flattened());
        link.receive(link.rank() + link.size() - distance, heard.as_flattened_mut()).await;
        values = std::array::from_fn(|at| values[at].max(u64::from_le_bytes(heard[at])));
    }
    values
}

fn is_cut(link: Link<'_>, bytes: &[u8]) -> bool {
    bytes.len() >= LONG_BROADCAST && link.size() > 4
}

/// From member 0.
pub async fn broadcast(link: Link<'_>, bytes: &mut [u8]) {
    if link.rank() == 0 {
        return broadcast_from_root(link, bytes);
    }
    let (root, link) = (link.rank_of(0), link.rooted_at(0));
    if is_cut(link, bytes) {
        return shares::spread(link, Some(root), bytes).await;
    }
    link.receive(source_of_whole(link, root), bytes).await;
    pass_on_whole(link, root, bytes);
}

/// Member 0's part. It hears nothing, since its buffer may be a constant in read-only memory.
pub fn broadcast_from_root(link: Link<'_>, bytes: &[u8]) {
    if is_cut(link, bytes) {
        return shares::broadcast_from_root(link.rooted_at(0), bytes);
    }
    pass_on_whole(link.rooted_at(0), link.rank_of(0), bytes);
}

/// A short broadcast goes from the root to its cell. At each level the root's part then tells the first member
/// of every other cell, which tells the rest of that.
fn source_of_whole(link: Link<'_>, root: usize) -> usize {
    let Hierarchy { levels, cell } = link.hierarchy();
    if cell.contains(&root) {
        return root;
    } else if link.rank() != cell.start {
        return cell.start;
    }
    let part = levels.iter().flat_map(Level::others).find(|part| part.members.contains(&root));
    part.expect("the root is a member").source
}

fn pass_on_whole(link: Link<'_>, root: usize, bytes: &[u8]) {
    let Hierarchy { levels, cell } = link.hierarchy();
    if link.rank() == if cell.contains(&root) { root } else { cell.start } {
        cell.clone().filter(|&member| member != link.rank()).for_each(|member| link.send(member, bytes));
    }
    for level in levels.iter().filter(|level| level.own().members.contains(&root)) {
        let firsts = level.targets.iter().filter(|(target, is_first)| *is_first && !cell.contains(target));
        firsts.for_each(|&(target, _)| link.send(target, bytes));
    }
}

/// A round of Bruck's allgather, in which each member doubles how many members' pieces it has.
/// The piece of member `m` is the bytes from `boundary(m)` to `boundary(m + 1)`.
struct Round {
    to: usize,
    from: usize,
    pieces: usize,
}

fn rounds(link: Link<'_>) -> impl Iterator<Item = Round> {
    let (rank, size) = (link.rank(), link.size());
    powers_of_two_below(size).map(move |distance| Round {
        to: (rank + size - distance) % size,
        from: (rank + distance) % size,
        pieces: distance.min(size - distance),
    })
}

impl Round {
    /// What `sender` sends: its own piece and those after it. They make two runs if they wrap round.
    fn runs(
        &self,
        sender: usize,
        size: usize,
        boundary: impl Fn(usize) -> usize,
    ) -> impl Iterator<Item = Range<usize>> {
        let end = sender + self.pieces;
        let runs = [boundary(sender)..boundary(end.min(size)), 0..boundary(end.saturating_sub(size))];
        runs.into_iter().filter(|run| !run.is_empty())
    }

    fn send(&self, link: Link<'_>, bytes: &[u8], boundary: impl Fn(usize) -> usize) {
        self.runs(link.rank(), link.size(), boundary).for_each(|run| link.send(self.to, &bytes[run]));
    }

    async fn receive(&self, link: Link<'_>, bytes: &mut [u8], boundary: impl Fn(usize) -> usize) {
        for run in self.runs(self.from, link.size(), boundary) {
            link.receive(self.from, &mut bytes[run]).await;
        }
    }
}

async fn share_pieces(link: Link<'_>, bytes: &mut [u8], boundary: impl Fn(usize) -> usize) {
    let spans_machines = || link.hierarchy().levels.last().is_some_and(|top| !top.is_within_machine);
    if is_cut(link, bytes) && bytes.len() >= LONG_BLOCK * link.size() && spans_machines() {
        return shares::allgather(link, bytes, boundary).await;
    }
    for round in rounds(link) {
        round.send(link, bytes, &boundary);
        round.receive(link, bytes, &boundary).await;
    }
}

/// Everyone's `own`, which are equally long, in rank order.
pub async fn allgather_bytes(link: Link<'_>, own: &[u8]) -> Vec<u8> {
    let mut all = own.repeat(link.size());
    share_pieces(link, &mut all, |member| member * own.len()).await;
    all
}

/// `own` is `None` if this rank's block is in place already.
pub async fn allgather(link: Link<'_>, own: Option<&Data>, all: &Blocks) {
    let (rank, size) = (link.rank(), link.size());
    if let Some(own) = own {
        link.deliver(&own.packed(), &all.of(rank));
    }
    match all {
        Blocks::Even(first) => {
            let whole = first.items(0, first.count() * size);
            let mut bytes = whole.packed();
            share_pieces(link, &mut bytes, |member| member * first.len()).await;
            bytes.store();
        }
        Blocks::Listed(blocks) => {
            let mut boundaries = vec![0];
            boundaries.extend(blocks.iter().scan(0, |end, block| {
                *end += block.len();
                Some(*end)
            }));
            let mut bytes = Scratch::zeroed(boundaries[size]);
            blocks[rank].pack_into(&mut bytes[boundaries[rank]..]);
            share_pieces(link, &mut bytes, |member| boundaries[member]).await;
            blocks.iter().zip(&boundaries).for_each(|(block, &start)| block.unpack(&bytes[start..]));
        }
    }
}

/// On an intercommunicator, gives every member what the other group's member 0 passed as `ours`.
pub async fn swap_between_groups(link: Link<'_>, ours: &[u8], theirs: &mut [u8]) {
    if link.rank() == 0 {
        link.across().send(0, ours);
        link.across().receive(0, theirs).await;
    }
    broadcast(link, theirs).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tree_reaches_each_member_once_at_any_size() {
        for size in (1..70).chain([1000, 4096]) {
            for member in 0..size {
                let below: Vec<_> =
                    children(member, size).flat_map(|child| descendants(child, size)).collect();
                assert_eq!(below, descendants(member, size).skip(1).collect::<Vec<_>>());
                assert!(children(member, size).all(|child| parent(child) == Some(member)));
            }
        }
    }
}
