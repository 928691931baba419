//! Gather and scatter, with the root as member 0.
//!
//! Short blocks travel along a binomial tree in bundles, so that the root has log2(members) partners.
//! Long ones go directly, since every rank that forwarded one would log it again. Only the root knows
//! all the lengths, so a bundle describes itself, with one frame for each descendant:
//!
//! ```text
//!  | length: u16 | the block |     or     | DIRECT: u16 |
//! ```

use super::blocks::Blocks;
use super::spread::{children, descendants, parent};
use super::{Link, WINDOW};
use crate::datatype::Data;

const LONGEST_BUNDLED: usize = 1024;
const DIRECT: u16 = u16::MAX;
const HEADER: usize = size_of::<u16>();

fn goes_directly(block: &Data) -> bool {
    block.len() > LONGEST_BUNDLED
}

fn add_frame(bundle: &mut Vec<u8>, block: &Data) {
    if goes_directly(block) {
        return bundle.extend(DIRECT.to_le_bytes());
    }
    bundle.extend((block.len() as u16).to_le_bytes());
    bundle.extend_from_slice(&block.packed());
}

/// The block in a bundle's first frame unless it goes directly, and the rest of the bundle.
fn split_frame<'a>(link: Link<'_>, bundle: &'a [u8]) -> (Option<&'a [u8]>, &'a [u8]) {
    let split = bundle.split_first_chunk().and_then(|(header, rest)| match u16::from_le_bytes(*header) {
        DIRECT => Some((None, rest)),
        len => rest.split_at_checked(len.into()).map(|(block, rest)| (Some(block), rest)),
    });
    split.unwrap_or_else(|| {
        link.spoil();
        (Some(&[]), &[])
    })
}

/// Receives the frames of `member` and its descendants.
async fn receive_bundle(link: Link<'_>, from: usize, member: usize) -> Vec<u8> {
    let mut bundle = vec![0; descendants(member, link.size()).len() * (HEADER + LONGEST_BUNDLED)];
    let len = link.receive_up_to(from, &mut bundle).await;
    bundle.truncate(len);
    bundle
}

/// The first few members send long blocks unasked. The rest wait their turn, or all would arrive at once.
fn waits_for_turn(member: usize) -> bool {
    member > WINDOW
}

pub async fn gather_as_member(link: Link<'_>, own: &Data) {
    let mut bundle = Vec::new();
    add_frame(&mut bundle, own);
    for child in children(link.rank(), link.size()) {
        bundle.extend(receive_bundle(link, child, child).await);
    }
    link.send(parent(link.rank()).expect("not the root"), &bundle);
    if goes_directly(own) {
        if waits_for_turn(link.rank()) {
            link.receive(0, &mut []).await;
        }
        link.send_data(0, own);
    }
}

pub async fn gather_as_root(link: Link<'_>, all: &Blocks) {
    let mut direct = Vec::new();
    for child in children(0, link.size()) {
        let bundle = receive_bundle(link, child, child).await;
        let mut rest = &bundle[..];
        for member in descendants(child, link.size()) {
            let block;
            (block, rest) = split_frame(link, rest);
            match block {
                Some(block) => link.deliver(block, &all.of(link.rank_of(member))),
                None => direct.push(member),
            }
        }
    }
    for members in direct.chunks(WINDOW) {
        let posted: Vec<_> =
            members.iter().map(|&member| link.post(member, &all.of(link.rank_of(member)))).collect();
        members.iter().filter(|&&member| waits_for_turn(member)).for_each(|&member| link.send(member, &[]));
        link.finish(posted).await;
    }
}

pub fn scatter_as_root(link: Link<'_>, all: &Blocks) {
    for child in children(0, link.size()).rev() {
        let mut bundle = Vec::new();
        descendants(child, link.size())
            .for_each(|member| add_frame(&mut bundle, &all.of(link.rank_of(member))));
        link.send(child, &bundle);
    }
    for member in 1..link.size() {
        let block = all.of(link.rank_of(member));
        if goes_directly(&block) {
            link.send_data(member, &block);
        }
    }
}

pub async fn scatter_as_member(link: Link<'_>, own: &Data) {
    let bundle = receive_bundle(link, parent(link.rank()).expect("not the root"), link.rank()).await;
    let (block, mut rest) = split_frame(link, &bundle);
    for child in children(link.rank(), link.size()) {
        let after = descendants(child, link.size()).fold(rest, |rest, _| split_frame(link, rest).1);
        link.send(child, &rest[..rest.len() - after.len()]);
        rest = after;
    }
    match block {
        Some(block) => link.deliver(block, own),
        None => link.finish([link.post(0, own)]).await,
    }
}
