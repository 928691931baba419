//! Bruck's algorithm: short blocks reach any member by way of others, so that each has few partners.
//!
//! A block's distance, from its sender up to its receiver, is written in base `RADIX`. In each round it moves on
//! by one digit of that. The partners are those of a barrier. Members pass on blocks whose lengths they do not
//! know, so a bundle describes itself, with one frame for each block that is not empty:
//!
//! ```text
//!  | distance: u32 | length: u16 | the block |
//! ```

use super::{Link, RADIX, powers_of_two_below};
use crate::scratch::Scratch;

const HEADER: usize = size_of::<u32>() + size_of::<u16>();

/// Up to this, passing a block on a few times costs less than a message and a receipt of its own. Among
/// hundreds of members it also spares a stream between every two, and a connection between their machines.
pub fn longest_relayed(link: Link<'_>) -> usize {
    link.size().clamp(256, 1024)
}

/// The blocks that are with one member.
pub struct Relay<'a> {
    link: Link<'a>,
    frames: Vec<u8>,
}

impl<'a> Relay<'a> {
    pub fn new(link: Link<'a>) -> Self {
        Self { link, frames: Vec::new() }
    }

    pub fn add(&mut self, to: usize, block: &[u8]) {
        assert!(block.len() <= longest_relayed(self.link), "a long block goes directly");
        let distance = (to + self.link.size() - self.link.rank()) % self.link.size();
        self.frames.extend((distance as u32).to_le_bytes());
        self.frames.extend((block.len() as u16).to_le_bytes());
        self.frames.extend_from_slice(block);
    }

    /// Every member takes part. `arrive` is given each block for this one, and its sender.
    pub async fn run(mut self, mut arrive: impl FnMut(usize, &[u8])) {
        let (link, rank, size) = (self.link, self.link.rank(), self.link.size());
        // No digit but zero is shared by more than half of the distances.
        let mut room = Scratch::zeroed(size / 2 * (HEADER + longest_relayed(link)));
        for reach in powers_of_two_below(size).step_by(RADIX.ilog2() as usize) {
            let mut bundles: [Vec<u8>; RADIX] = Default::default();
            for (distance, frame) in frames(&self.frames) {
                bundles[distance / reach % RADIX].extend_from_slice(frame);
            }
            self.frames = std::mem::take(&mut bundles[0]);
            let hops = (reach..size.min(reach * RADIX)).step_by(reach);
            hops.clone().for_each(|hop| link.send(rank + hop, &bundles[hop / reach]));
            for hop in hops {
                let len = link.receive_up_to(rank + size - hop, &mut room).await;
                self.frames.extend_from_slice(&room[..len]);
            }
        }
        for (distance, frame) in frames(&self.frames) {
            match size.checked_sub(distance) {
                Some(ahead) => arrive((rank + ahead) % size, &frame[HEADER..]),
                None => link.spoil(),
            }
        }
    }
}

/// Each frame, with its distance.
fn frames(mut bundle: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    std::iter::from_fn(move || {
        let (distance, rest) = bundle.split_first_chunk()?;
        let len = usize::from(u16::from_le_bytes(*rest.first_chunk()?));
        Some((u32::from_le_bytes(*distance) as usize, bundle.split_off(..HEADER + len)?))
    })
}
