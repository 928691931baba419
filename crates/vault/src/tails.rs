//! Tails that a rank's checkpoints have in common are sent and stored once.
//!
//! ```text
//!   copy 7:  | image 7 |  a  |  b  |             a, b and c are in three segments, which are
//!   copy 8:  | image 8 |  a  |  b  |  c  |       files that last as long as any copy has a piece of them
//! ```
//!
//! While a receiver takes no checkpoint, each of its sender's has the tail of the one before, and a little more.
//! So a vault asks only for the bytes that it lacks, and writes those to a new segment.

use crate::block::{BLOCK, Blocks, Head, Shape};
use crate::stored_file::StoredFile;
use crate::{Failure, Tail};
use regrow_protocol::Destination;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

/// Fewer bytes than this are sent again, since a file of their own would cost more.
pub const LEAST_SHARED: u64 = BLOCK as u64;

/// So many tails, or ranges that are missing, are sure to fit in a frame.
pub const MOST_LISTED: usize = 32 << 10;

/// Part of a tail, and where it lies in a segment.
#[derive(Clone)]
struct Piece {
    tail: Tail,
    segment: Arc<StoredFile>,
    offset: u64,
}

/// The tails of one copy, in order. Each piece comes with its offset among them.
#[derive(Default)]
pub struct Pieces(Vec<(u64, Piece)>);

/// The tails of a copy that is about to be written, each part with the piece that has it already.
pub struct Plan(Vec<(Tail, Option<Piece>)>);

impl Tail {
    fn part(&self, range: Range<u64>) -> Tail {
        Tail { stream: self.stream, range }
    }

    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The bytes in all of them, unless that is no number.
pub fn total<'a>(ranges: impl IntoIterator<Item = &'a Range<u64>>) -> Option<u64> {
    ranges.into_iter().try_fold(0u64, |sum, range| sum.checked_add(range.end.checked_sub(range.start)?))
}

impl Plan {
    /// `earlier` must be of the same incarnation, since another may have sent other bytes.
    pub fn new(tails: &[Tail], earlier: &Pieces) -> Plan {
        let plan = Plan::reusing(tails, &earlier.reusable_in(tails));
        if plan.missing().len() <= MOST_LISTED { plan } else { Plan::reusing(tails, &BTreeMap::new()) }
    }

    fn reusing(tails: &[Tail], reusable: &BTreeMap<Destination, Vec<Piece>>) -> Plan {
        let mut parts = Vec::new();
        for tail in tails {
            let mut at = tail.range.start;
            for piece in reusable.get(&tail.stream).into_iter().flatten() {
                let Some(piece) = piece.within(at..tail.range.end) else { continue };
                parts.push((tail.part(at..piece.tail.range.start), None));
                at = piece.tail.range.end;
                parts.push((piece.tail.clone(), Some(piece)));
            }
            parts.push((tail.part(at..tail.range.end), None));
        }
        parts.retain(|(part, _)| part.len() > 0);
        Plan(parts)
    }

    /// What has to be sent, as offsets among the tails.
    pub fn missing(&self) -> Vec<Range<u64>> {
        let (mut missing, mut at) = (Vec::<Range<u64>>::new(), 0);
        for (part, piece) in &self.0 {
            match missing.last_mut() {
                _ if piece.is_some() => {}
                Some(last) if last.end == at => last.end += part.len(),
                _ => missing.push(at..at + part.len()),
            }
            at += part.len();
        }
        missing
    }

    /// `segment` has what was missing, if anything was.
    pub fn complete(self, segment: Option<Arc<StoredFile>>) -> Pieces {
        let (mut pieces, mut at, mut offset) = (Vec::new(), 0, 0);
        for (tail, piece) in self.0 {
            let len = tail.len();
            let piece = piece.unwrap_or_else(|| {
                offset += len;
                Piece { tail, segment: segment.clone().expect("it was written"), offset: offset - len }
            });
            pieces.push((at, piece));
            at += len;
        }
        Pieces(pieces)
    }
}

impl Piece {
    fn within(&self, range: Range<u64>) -> Option<Piece> {
        let own = &self.tail.range;
        let common = own.start.max(range.start)..own.end.min(range.end);
        let offset = self.offset + (common.start - own.start).min(self.tail.len());
        (!common.is_empty()).then(|| Piece { tail: self.tail.part(common), offset, ..self.clone() })
    }
}

impl Pieces {
    pub fn length(&self) -> u64 {
        self.0.last().map_or(0, |(at, piece)| at + piece.tail.len())
    }

    /// Each once, and always in the same order.
    pub fn segments(&self) -> impl Iterator<Item = &StoredFile> {
        let mut seen = HashSet::new();
        self.0
            .iter()
            .map(|(_, piece)| &*piece.segment)
            .filter(move |&segment| seen.insert(std::ptr::from_ref(segment)))
    }

    /// A segment is kept only while half of it is needed. That bounds the room that segments take
    /// at twice the tails, and what is sent again by what has been freed.
    fn reusable_in(&self, tails: &[Tail]) -> BTreeMap<Destination, Vec<Piece>> {
        let wanted: BTreeMap<_, _> = tails.iter().map(|tail| (tail.stream, &tail.range)).collect();
        let cut_to_size =
            |(_, piece): &(u64, Piece)| piece.within((*wanted.get(&piece.tail.stream)?).clone());
        let pieces: Vec<Piece> = self.0.iter().filter_map(cut_to_size).collect();

        let mut needed = HashMap::new();
        for Piece { tail, segment, .. } in &pieces {
            needed.entry(Arc::as_ptr(segment)).or_insert((segment.clone(), 0)).1 += tail.len();
        }
        needed.retain(|_, (segment, bytes)| {
            *bytes >= LEAST_SHARED.max(segment.index.end() / 2) && segment.seems_sound()
        });
        let mut reusable = BTreeMap::<_, Vec<_>>::new();
        for piece in pieces.into_iter().filter(|piece| needed.contains_key(&Arc::as_ptr(&piece.segment))) {
            reusable.entry(piece.tail.stream).or_default().push(piece);
        }
        reusable
    }
}

/// Reads a copy's tails, and checks them as it goes.
#[derive(Default)]
pub struct TailReader {
    /// The block that has been begun in each segment, by its address, and where that block starts.
    /// Each segment is read forwards.
    begun: HashMap<usize, (u64, Vec<u8>)>,
}

impl TailReader {
    pub fn read(&mut self, pieces: &Pieces, mut at: u64, mut buffer: &mut [u8]) -> Result<(), Failure> {
        while !buffer.is_empty() {
            let (start, piece) = &pieces.0[pieces.0.partition_point(|&(start, _)| start <= at) - 1];
            let Piece { tail, segment, offset } = piece;
            let (offset, left) = (offset + (at - start), tail.len() - (at - start));
            let (block_start, skipped) = (offset - offset % BLOCK as u64, offset as usize % BLOCK);
            let entry = match self.begun.entry(Arc::as_ptr(segment).addr()) {
                Entry::Occupied(entry) if entry.get().0 == block_start => entry,
                entry => entry.insert_entry((block_start, block_of(segment, block_start)?)),
            };
            let rest = &entry.get().1[skipped..];
            let len = rest.len().min(buffer.len()).min(left as usize);
            buffer.split_off_mut(..len).expect("it fits").copy_from_slice(&rest[..len]);
            at += len as u64;
            if len == rest.len() {
                entry.remove();
            }
        }
        Ok(())
    }
}

/// No block of tails is compressed.
fn block_of(segment: &StoredFile, offset: u64) -> Result<Vec<u8>, Failure> {
    segment.read(&segment.open()?, offset as usize / BLOCK, &mut Vec::new()).map(<[u8]>::to_vec)
}

/// The parts of a source's tails that a vault lacks, one after another.
pub struct Missing<R> {
    /// Reads at an offset among the tails.
    read_at: R,
    ranges: std::vec::IntoIter<Range<u64>>,
    begun: Range<u64>,
    length: u64,
    buffer: Vec<u8>,
}

impl<R: Fn(&mut [u8], u64) -> Result<(), Failure>> Missing<R> {
    /// The ranges are another machine's word.
    pub fn new(tails: &[Tail], ranges: Vec<Range<u64>>, read_at: R) -> Result<Missing<R>, Failure> {
        let all = tails.iter().map(Tail::len).sum();
        let length = total(&ranges).filter(|&sum| sum <= all && ranges.iter().all(|range| range.end <= all));
        let length = length.ok_or(Failure::Unexpected)?;
        Ok(Missing { read_at, ranges: ranges.into_iter(), begun: 0..0, length, buffer: Vec::new() })
    }
}

impl<R: Fn(&mut [u8], u64) -> Result<(), Failure> + Send> Blocks for Missing<R> {
    fn shape(&self) -> Shape {
        Shape::whole(self.length)
    }

    fn advance(&mut self, number: usize) -> Result<Head, Failure> {
        self.buffer.resize(self.shape().size(number), 0);
        let mut rest = &mut self.buffer[..];
        while !rest.is_empty() {
            if self.begun.is_empty() {
                self.begun = self.ranges.next().expect("they add up to the length");
            }
            let len = (self.begun.end - self.begun.start).min(rest.len() as u64);
            (self.read_at)(rest.split_off_mut(..len as usize).expect("it fits"), self.begun.start)?;
            self.begun.start += len;
        }
        Ok(Head::of(&self.buffer))
    }

    fn bytes(&mut self, _: Head) -> Result<&[u8], Failure> {
        Ok(&self.buffer)
    }
}
