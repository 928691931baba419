//! Every member has something different for every other.

use super::blocks::Blocks;
use super::relay::{Relay, longest_relayed};
use super::{Link, RADIX, WINDOW};
use crate::datatype::Data;
use crate::scratch::Scratch;

/// Where blocks differ in length, nobody knows whether others have short ones, and finding that none has costs
/// a barrier. Among more members than this, a stream between every two would cost far more.
const MANY_MEMBERS: usize = 64;

/// Where blocks are sent from.
pub enum Source<'a> {
    Each(&'a Blocks),
    /// The same block for every peer.
    Same(&'a Data),
    /// The blocks that are about to be overwritten.
    InPlace,
}

pub async fn all_to_all(link: Link<'_>, source: Source<'_>, to: &Blocks) {
    let peers = link.across().size();
    let saved: Vec<Scratch> = match source {
        Source::InPlace => (0..peers).map(|peer| to.of(peer).to_scratch()).collect(),
        _ => Vec::new(),
    };
    let len = |peer| match source {
        Source::Each(blocks) => blocks.of(peer).len(),
        Source::Same(block) => block.len(),
        Source::InPlace => to.of(peer).len(),
    };
    let with_block = |peer, action: &mut dyn FnMut(&[u8])| match source {
        Source::Each(blocks) => action(&blocks.of(peer).packed()),
        Source::Same(block) => action(&block.packed()),
        Source::InPlace => action(&saved[peer]),
    };

    // Empty blocks are not sent, so a sparse exchange costs little more than what it moves.
    let mut unsent: Vec<_> = (0..peers).map(|peer| len(peer) > 0).collect();
    let mut expected: Vec<_> = (0..peers).map(|peer| to.of(peer).len() > 0).collect();
    if is_worth_relaying(link, to) {
        let mut relay = Relay::new(link);
        for peer in (0..peers).filter(|&peer| (1..=longest_relayed(link)).contains(&len(peer))) {
            with_block(peer, &mut |block| relay.add(peer, block));
            unsent[peer] = false;
        }
        let arrive = |peer, block: &[u8]| {
            link.deliver(block, &to.of(peer));
            expected[peer] = false;
        };
        relay.run(arrive).await;
    }
    if !link.is_inter() {
        expected[link.rank()] = false;
        if std::mem::take(&mut unsent[link.rank()]) {
            with_block(link.rank(), &mut |block| link.deliver(block, &to.of(link.rank())));
        }
    }
    let send = |peer| match source {
        Source::Each(blocks) => link.across().send_data(peer, &blocks.of(peer)),
        Source::Same(block) => link.across().send_data(peer, block),
        Source::InPlace => link.across().send(peer, &saved[peer]),
    };
    pairwise(link, &unsent, send, &expected, to).await;
}

/// Every member must come to the same answer.
fn is_worth_relaying(link: Link<'_>, to: &Blocks) -> bool {
    !link.is_inter()
        && match to {
            Blocks::Even(first) => link.size() > RADIX && (1..=longest_relayed(link)).contains(&first.len()),
            Blocks::Listed(_) => link.size() > MANY_MEMBERS,
        }
}

/// In step s each member sends s ahead and hears from s behind. It waits once it has a window of receives.
async fn pairwise(link: Link<'_>, unsent: &[bool], send: impl Fn(usize), expected: &[bool], to: &Blocks) {
    let (rank, peers) = (link.rank(), link.across());
    let ring = link.size().max(peers.size());
    let mut posted = Vec::new();
    for step in 0..ring {
        let (behind, ahead) = ((rank + ring - step) % ring, (rank + step) % ring);
        if expected.get(behind) == Some(&true) {
            posted.push(peers.post(behind, &to.of(behind)));
        }
        if unsent.get(ahead) == Some(&true) {
            send(ahead);
        }
        if posted.len() == WINDOW {
            peers.finish(posted.drain(..)).await;
        }
    }
    peers.finish(posted).await;
}

/// Sends each member its bytes, and returns what each sent here. For setting up, where few have any.
pub async fn exchange_bytes(link: Link<'_>, outgoing: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let wanted = || outgoing.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty());
    let mut lengths = Relay::new(link);
    wanted().for_each(|(peer, bytes)| lengths.add(peer, &bytes.len().to_le_bytes()));
    let mut incoming = vec![Vec::new(); link.size()];
    let make_room = |peer: usize, len: &[u8]| match len.try_into() {
        Ok(len) => incoming[peer] = vec![0; usize::from_le_bytes(len)],
        Err(_) => link.spoil(),
    };
    lengths.run(make_room).await;
    wanted().for_each(|(peer, bytes)| link.send(peer, bytes));
    for (peer, bytes) in incoming.iter_mut().enumerate().filter(|(_, bytes)| !bytes.is_empty()) {
        link.receive(peer, bytes).await;
    }
    incoming
}
