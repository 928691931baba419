//! Every member has something different for every other.

use super::blocks::Blocks;
use super::{Link, WINDOW, powers_of_two_below};
use crate::datatype::Data;
use crate::scratch::Scratch;

/// Up to this, forwarding a block log2(members) / 2 times costs less than a message and a receipt of its own.
const LONGEST_FORWARDED: usize = 256;

/// Where blocks are sent from.
pub enum Source<'a> {
    Each(&'a Blocks),
    /// The same block for every peer.
    Same(&'a Data),
    /// The blocks that are about to be overwritten.
    InPlace,
}

pub async fn all_to_all(link: Link<'_>, source: Source<'_>, to: &Blocks) {
    if let Blocks::Even(first) = to
        && (1..=LONGEST_FORWARDED).contains(&first.len())
        && link.size() > 4
        && !link.is_inter()
    {
        let from = if let Source::Each(from) = source { from } else { to };
        let mut bytes = vec![0; first.len() * link.size()];
        for (peer, room) in bytes.chunks_mut(first.len()).enumerate() {
            link.fit(from.of(peer).len(), room.len());
            from.of(peer).pack_into(room);
        }
        forward(link, &mut bytes).await;
        return first.items(0, first.count() * link.size()).unpack(&bytes);
    }
    pairwise(link, source, to).await;
}

/// Bruck's algorithm: in round k, the blocks whose distance to go has bit k set move 2^k members on.
async fn forward(link: Link<'_>, bytes: &mut [u8]) {
    let (rank, size) = (link.rank(), link.size());
    let len = bytes.len() / size;
    let mut by_distance = bytes.to_vec();
    by_distance.rotate_left(rank * len);
    for bit in powers_of_two_below(size) {
        let moving = || {
            (0..size)
                .filter(|distance| distance & bit != 0)
                .map(|distance| distance * len..(distance + 1) * len)
        };
        let mut bundle = Vec::with_capacity(bytes.len() / 2);
        moving().for_each(|block| bundle.extend_from_slice(&by_distance[block]));
        link.send(rank + bit, &bundle);
        link.receive(rank + size - bit, &mut bundle).await;
        moving()
            .zip(bundle.chunks(len))
            .for_each(|(block, arrived)| by_distance[block].copy_from_slice(arrived));
    }
    for (distance, block) in by_distance.chunks(len).enumerate() {
        bytes[(rank + size - distance) % size * len..][..len].copy_from_slice(block);
    }
}

/// In step s each member sends s ahead and hears from s behind, a window of steps at a time.
/// Empty blocks are not sent, so a sparse exchange costs only what it moves.
async fn pairwise(link: Link<'_>, source: Source<'_>, to: &Blocks) {
    let (rank, peers) = (link.rank(), link.across());
    let ring = link.size().max(peers.size());
    let saved: Vec<Scratch> = match source {
        Source::InPlace => (0..peers.size()).map(|peer| to.of(peer).to_scratch()).collect(),
        _ => Vec::new(),
    };
    let is_self = |peer| peer == rank && !link.is_inter();
    let send = |peer, payload: &[u8]| match payload {
        [] => {}
        _ if is_self(peer) => link.deliver(payload, &to.of(peer)),
        _ => peers.send(peer, payload),
    };
    for first in (0..ring).step_by(WINDOW) {
        let steps = first..ring.min(first + WINDOW);
        let behind = steps.clone().map(|step| (rank + ring - step) % ring);
        let expected = behind.filter(|&peer| peer < peers.size() && !is_self(peer) && to.of(peer).len() > 0);
        let posted: Vec<_> = expected.map(|peer| peers.post(peer, &to.of(peer))).collect();
        for peer in steps.map(|step| (rank + step) % ring).filter(|&peer| peer < peers.size()) {
            match source {
                Source::Each(blocks) => send(peer, &blocks.of(peer).packed()),
                Source::Same(block) => send(peer, &block.packed()),
                Source::InPlace => send(peer, &saved[peer]),
            }
        }
        peers.finish(posted).await;
    }
}

/// Sends each member its bytes, and returns what each sent here. For setting up, where few have any.
pub async fn exchange_bytes(link: Link<'_>, outgoing: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut lengths: Vec<_> = outgoing.iter().map(|bytes| (bytes.len() as u64).to_le_bytes()).collect();
    forward(link, lengths.as_flattened_mut()).await;
    for (peer, bytes) in outgoing.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty()) {
        link.send(peer, bytes);
    }
    let mut incoming: Vec<_> =
        lengths.into_iter().map(|len| vec![0; u64::from_le_bytes(len) as usize]).collect();
    for (peer, bytes) in incoming.iter_mut().enumerate().filter(|(_, bytes)| !bytes.is_empty()) {
        link.receive(peer, bytes).await;
    }
    incoming
}
