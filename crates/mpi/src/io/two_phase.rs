//! Collective buffering: in each round the ranks send their short pieces to the aggregators, each of which writes one
//! long block. Reading is the reverse.
//!
//! An aggregator leaves out what no rank has written. To fill such a hole from the file could undo somebody's write.

use std::ops::Range;

use super::Disk;
use super::aggregation::Aggregation;
use super::coverage::{Coverage, pieces};
use super::tiling::Tiling;
use super::transfer::WIDEST_GAP;
use crate::collective::{self, Link};
use crate::datatype::Run;
use crate::error::Result;

/// What a lane takes at once. Of a longer message the daemons would ship the rest.
const SEGMENT: usize = 64 << 10;

/// One rank's way through a collective access.
pub struct TwoPhase<'a> {
    link: Link<'a>,
    aggregation: Aggregation,
    tiling: &'a Tiling,
    /// The position in the view of the first byte of the rank's data.
    first: u64,
    /// The positions that no round has had yet.
    left: Range<u64>,
    has_begun: bool,
}

struct Round {
    /// Each aggregator that serves some of this rank's data, and which.
    parts: Vec<(usize, Range<usize>)>,
    /// The offsets that this rank serves.
    block: Range<u64>,
    /// What the members have in that block, in their order.
    requests: Vec<(usize, Request)>,
}

/// Runs within a block, as they are sent.
struct Request(Vec<u8>);

impl Request {
    fn new(runs: impl Iterator<Item = Run>, block: u64) -> Self {
        let mut bytes = Vec::new();
        for Run { offset, len, stride, times } in runs {
            let words = [(offset as u64 - block) as u32, len as u32, stride as u32, times as u32];
            bytes.extend_from_slice(words.map(u32::to_le_bytes).as_flattened());
        }
        Self(bytes)
    }

    fn runs(&self) -> impl Iterator<Item = Run> {
        self.0.as_chunks().0.as_chunks().0.iter().map(|words| {
            let [offset, len, stride, times] = words.map(u32::from_le_bytes);
            Run { offset: offset.into(), len: len as usize, stride: stride.into(), times: times as usize }
        })
    }

    fn len(&self) -> usize {
        self.runs().map(|run| run.len * run.times).sum()
    }
}

impl Round {
    fn len(&self) -> usize {
        if self.requests.is_empty() { 0 } else { (self.block.end - self.block.start) as usize }
    }

    fn coverage(&self) -> Coverage {
        Coverage::new(self.len(), self.requests.iter().flat_map(|(_, request)| request.runs()))
    }

    fn part_for(&self, aggregator: usize) -> Range<usize> {
        self.parts.iter().find(|part| part.0 == aggregator).map_or(0..0, |part| part.1.clone())
    }
}

impl<'a> TwoPhase<'a> {
    pub fn new(link: Link<'a>, aggregation: Aggregation, tiling: &'a Tiling, positions: Range<u64>) -> Self {
        Self { link, aggregation, tiling, first: positions.start, left: positions, has_begun: false }
    }

    /// A rank that fails plays its part to the end, or the others would wait for ever.
    pub async fn write(mut self, disk: &Disk, data: &[u8]) -> Result<()> {
        let (link, me, mut outcome) = (self.link, self.link.rank(), Ok(()));
        let (mut block, mut arrived) = (Vec::new(), Vec::new());
        while let Some(round) = self.next_round().await {
            let others = round.requests.iter().filter(|(from, _)| *from != me);
            let lengths = Vec::from_iter(others.map(|(from, request)| (*from, request.len())));
            arrived.resize(lengths.iter().map(|(_, len)| len).sum(), 0);
            let mut room = &mut arrived[..];
            let buffers =
                lengths.iter().map(|&(from, len)| (from, room.split_off_mut(..len).expect("summed")));
            let parts = round.parts.iter().filter(|(to, _)| *to != me);
            let payloads = Vec::from_iter(parts.map(|(to, part)| (*to, &data[part.clone()])));
            link.exchange(&payloads, buffers.collect(), SEGMENT).await;

            block.resize(round.len(), 0);
            let (mut own, mut arrived) = (&data[round.part_for(me)], &arrived[..]);
            for (from, request) in &round.requests {
                let source = if *from == me { &mut own } else { &mut arrived };
                request.runs().flat_map(pieces).for_each(|piece| {
                    let bytes = source.split_off(..piece.len()).expect("as long as the request");
                    block[piece].copy_from_slice(bytes);
                });
            }
            if outcome.is_ok() && !link.is_spoiled() {
                let write =
                    |it: Range<usize>| disk.write(&block[it.clone()], round.block.start + it.start as u64);
                outcome = round.coverage().stretches(0).try_for_each(write);
            }
        }
        outcome
    }

    /// Returns how much of `data` was filled, which is all of it unless the file ends.
    pub async fn read(mut self, disk: &Disk, data: &mut [u8]) -> Result<usize> {
        let (link, me, mut outcome, mut done) = (self.link, self.link.rank(), Ok(()), 0);
        let (mut block, mut answer) = (Vec::new(), Vec::new());
        while let Some(round) = self.next_round().await {
            block.resize(round.len(), 0);
            for stretch in round.coverage().stretches(WIDEST_GAP as usize) {
                let read = disk.read(&mut block[stretch.clone()], round.block.start + stretch.start as u64);
                let found = read.map_err(|error| outcome = Err(error)).unwrap_or(0);
                if found < stretch.len() {
                    block.truncate(stretch.start + found);
                    break;
                }
            }
            for (from, request) in &round.requests {
                answer.clear();
                let found =
                    |piece: Range<usize>| &block[piece.start.min(block.len())..piece.end.min(block.len())];
                request.runs().flat_map(pieces).for_each(|piece| answer.extend_from_slice(found(piece)));
                if *from == me {
                    data[round.part_for(me)][..answer.len()].copy_from_slice(&answer);
                    done += answer.len();
                } else {
                    link.send(*from, &answer);
                }
            }
            for (aggregator, part) in round.parts.into_iter().filter(|(it, _)| *it != me) {
                done += link.receive_up_to(aggregator, &mut data[part]).await;
            }
        }
        outcome.map(|()| done)
    }

    /// Collective: passes over what nobody has, and tells the aggregators what is wanted of their blocks.
    async fn next_round(&mut self) -> Option<Round> {
        let (link, tiling) = (self.link, self.tiling);
        let mut from = self.aggregation.start;
        if std::mem::replace(&mut self.has_begun, true) {
            let next = if self.left.is_empty() { u64::MAX } else { tiling.locate(self.left.start) };
            from = !collective::highest(link, [!next]).await[0];
        }
        if from == u64::MAX || link.is_spoiled() {
            return None;
        }
        let (mut parts, mut own_block, mut outgoing) = (Vec::new(), 0..0, vec![Vec::new(); link.size()]);
        for (aggregator, block) in self.aggregation.blocks(from, link.size()) {
            let part = self.left.start..tiling.first_from(block.end, self.left.clone(), 1);
            self.left.start = part.end;
            if !part.is_empty() {
                parts
                    .push((aggregator, (part.start - self.first) as usize..(part.end - self.first) as usize));
                outgoing[aggregator] = Request::new(tiling.runs(part), block.start).0;
            }
            if aggregator == link.rank() {
                own_block = block;
            }
        }
        let own = std::mem::take(&mut outgoing[link.rank()]);
        let mut incoming = collective::exchange_bytes(link, &outgoing).await;
        incoming[link.rank()] = own;
        let requests = incoming.into_iter().map(Request).enumerate().filter(|(_, it)| !it.0.is_empty());
        Some(Round { parts, block: own_block, requests: requests.collect() })
    }
}
