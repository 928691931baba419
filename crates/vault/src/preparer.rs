//! Turns a source into the blocks of its copies, a stripe at a time, while that is in the core's cache.
//!
//! A stripe is first *surveyed*, which tells whether a vault has its block already. Only if some vault has not is it *packed*:
//! compressed, and given its parity. The outcome depends on nothing but the source's bytes, so shares that are made at different
//! times or on different machines fit together.

use crate::Failure;
use crate::block::{BLOCK, Digest, Head, Shape};
use crate::code::Encoder;
use crate::stored_file::aligned;
use crate::window::Cursor;
use regrow_compress::{Codec, compress_zeroes};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

/// A shorter source is sent in full, which costs less than reading its earlier copy.
const LEAST_DIGESTED: u64 = 8 << 20;

/// The checksum of each block of a source that has been surveyed, unless it is all zeroes.
pub type History = Arc<[OnceLock<u32>]>;

/// Fills a buffer from an offset in the source.
pub type Read<'a> = &'a dyn Fn(&mut [u8], u64) -> Result<(), Failure>;

/// What is known of a source as a whole.
pub struct Profile {
    /// The bytes before the tails that whole copies share, which are never compressed. `None` if there are no such tails.
    tails_at: Option<u64>,
    length: u64,
    is_worthwhile: OnceLock<bool>,
    /// Held while that is found out.
    sampling: Mutex<()>,
    pub history: History,
    /// That of the rank's last checkpoint.
    earlier: History,
}

/// One deposit's part in the work on a source.
pub struct Seat {
    pub shape: Shape,
    pub profile: Arc<Profile>,
    pub cursor: Cursor<Mutex<Stripe>>,
}

#[derive(Default)]
pub struct Stripe {
    /// The numbers of the source's blocks that it is of.
    blocks: Range<usize>,
    /// Of those and then of the parity. Until it is packed, they are of the blocks as the source has them.
    heads: Vec<Head>,
    is_packed: bool,
    bodies: Bodies,
}

/// That of a block which can be sent from a file is empty. No lock is held while one is sent, since that may hang.
type Bodies = Arc<Vec<Vec<u8>>>;

pub struct Preparer<'a> {
    seat: &'a Seat,
    /// The bytes of the source that the kernel can send from a file. Others may be dear to read again, and so are kept.
    in_file: Range<u64>,
    codec: Codec,
    encoder: Encoder,
    /// The blocks that were last read, their bytes and their numbers. Some processors copy far slower to a place that is not aligned.
    buffer: Vec<u8>,
    len: usize,
    buffered: Range<usize>,
    /// The bodies of the stripe that was last packed, and the column and number of this deposit's block.
    packed: Option<(Bodies, usize, usize)>,
    /// For a stripe that has no place in the window.
    own: Arc<Mutex<Stripe>>,
}

/// Where the bytes of a packed block are.
pub enum Body<'a> {
    /// At this offset in the source, within its file.
    Source(u64),
    Memory(&'a [u8]),
}

impl Profile {
    pub fn new(length: u64, tails_at: Option<u64>, earlier: History) -> Profile {
        let history = (0..Shape::whole(length).blocks()).map(|_| OnceLock::new()).collect();
        Profile {
            tails_at,
            length,
            is_worthwhile: OnceLock::new(),
            sampling: Mutex::default(),
            history,
            earlier,
        }
    }

    fn is_before_tails(&self, number: usize, size: usize) -> bool {
        self.tails_at.is_none_or(|at| (number * BLOCK + size) as u64 <= at)
    }

    /// A digest costs six times what a checksum does, so a block that changed last time gets none.
    fn survey(&self, number: usize, bytes: &[u8]) -> Head {
        let head = Head::of(bytes);
        if let Some(noted) = self.history.get(number).filter(|_| compress_zeroes(bytes).is_none()) {
            let _ = noted.set(head.checksum);
        }
        let earlier = self.earlier.get(number).and_then(OnceLock::get);
        let is_steady = self.length >= LEAST_DIGESTED && earlier.is_none_or(|&it| it == head.checksum);
        // These decide how the bytes are stored, and parity is of what is stored.
        let form = [self.is_before_tails(number, bytes.len()), self.is_worthwhile.get() == Some(&true)];
        Head { digest: is_steady.then(|| digest(bytes, &form.map(u8::from))), ..head }
    }
}

fn digest(bytes: &[u8], suffix: &[u8; 2]) -> Digest {
    let hash = blake3::Hasher::new().update(bytes).update(suffix).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

impl<'a> Preparer<'a> {
    pub fn new(seat: &'a Seat, in_file: Range<u64>, read: Read) -> Result<Preparer<'a>, Failure> {
        let (profile, mut codec) = (&seat.profile, Codec::default());
        let _sampling = profile.sampling.lock().unwrap();
        if profile.is_worthwhile.get().is_none() {
            let length = profile.tails_at.unwrap_or(profile.length);
            let _ = profile.is_worthwhile.set(codec.is_worthwhile(length, read)?);
        }
        let (encoder, buffer, own) = Default::default();
        Ok(Preparer { seat, in_file, codec, encoder, buffer, len: 0, buffered: 0..0, packed: None, own })
    }

    /// The digest of this deposit's block of a stripe.
    pub fn digest(&mut self, number: usize, read: Read) -> Result<Option<Digest>, Failure> {
        self.prepare(number, false, read).map(|head| head.digest)
    }

    pub fn pack(&mut self, number: usize, read: Read) -> Result<Head, Failure> {
        self.prepare(number, true, read)
    }

    /// Where the block that was last packed is.
    pub fn body(&self) -> Body<'_> {
        let (bodies, column, number) = self.packed.as_ref().expect("a block has been packed");
        match &bodies[*column][..] {
            [] => Body::Source((number * BLOCK) as u64),
            bytes => Body::Memory(bytes),
        }
    }

    fn prepare(&mut self, number: usize, is_to_pack: bool, read: Read) -> Result<Head, Failure> {
        let Seat { shape, cursor, .. } = self.seat;
        let ((data, parity), column) = (shape.code(), shape.column());
        self.packed = None;
        let (slot, first) = (cursor.advance_to(number), number * data);
        // One that is on its own needs no other block, unless it is of parity.
        let (blocks, parity, column) = match slot {
            None if column < data => (first + column..first + column + 1, 0, 0),
            _ => (first..first + data, parity, column),
        };
        let slot = slot.unwrap_or_else(|| Arc::clone(&self.own));
        let stripe = &mut *slot.lock().unwrap();
        if stripe.blocks != blocks {
            self.load(&blocks, read)?;
            self.survey(stripe, parity);
        }
        // A block with no digest will be needed, and is in this core's cache now.
        if !stripe.is_packed && (is_to_pack || stripe.heads.iter().any(|head| head.digest.is_none())) {
            self.load(&blocks, read)?;
            self.pack_all(stripe);
        }
        if is_to_pack {
            self.packed = Some((Arc::clone(&stripe.bodies), column, blocks.start + column));
        }
        Ok(stripe.heads[column])
    }

    fn load(&mut self, blocks: &Range<usize>, read: Read) -> Result<(), Failure> {
        if std::mem::take(&mut self.buffered) != *blocks {
            self.len = blocks.clone().map(|number| self.seat.shape.size(number)).sum();
            read(
                aligned(&mut self.buffer, self.len),
                self.seat.shape.length.min((blocks.start * BLOCK) as u64),
            )?;
        }
        self.buffered = blocks.clone();
        Ok(())
    }

    fn survey(&mut self, stripe: &mut Stripe, parity: usize) {
        let blocks = numbered(&self.buffered, aligned(&mut self.buffer, self.len));
        let mut heads = Vec::from_iter(blocks.map(|(number, bytes)| self.seat.profile.survey(number, bytes)));
        let digests: Option<Vec<_>> = heads.iter().map(|head| head.digest).collect();
        let digest = digests.map(|digests| digest(digests.as_flattened(), &[u8::MAX; 2]));
        heads.resize(heads.len() + parity, Head { digest, ..Head::of(&[]) });
        (stripe.blocks, stripe.heads, stripe.is_packed) = (self.buffered.clone(), heads, false);
    }

    fn pack_all(&mut self, stripe: &mut Stripe) {
        let (profile, data) = (&self.seat.profile, self.buffered.len());
        let bodies = Arc::make_mut(&mut stripe.bodies);
        bodies.resize(stripe.heads.len(), Vec::new());
        let ((bodies, parity), (heads, parity_heads)) =
            (bodies.split_at_mut(data), stripe.heads.split_at_mut(data));
        let mut stored = Vec::new();
        for (((number, bytes), head), body) in
            numbered(&self.buffered, aligned(&mut self.buffer, self.len)).zip(heads).zip(bodies)
        {
            let compressed = match profile.is_worthwhile.get() {
                _ if !profile.is_before_tails(number, bytes.len()) => None,
                Some(true) => self.codec.compress(bytes),
                _ => compress_zeroes(bytes),
            };
            let start = (number * BLOCK) as u64;
            let is_in_file = self.in_file.start <= start && start + bytes.len() as u64 <= self.in_file.end;
            compressed.unwrap_or(if is_in_file { &[] } else { bytes }).clone_into(body);
            if compressed.is_some() {
                *head = Head { digest: head.digest, ..Head::of(body) };
            }
            stored.push((*head, if body.is_empty() { bytes } else { &body[..] }));
        }
        if !parity.is_empty() {
            self.encoder.encode(&stored, parity);
        }
        for (head, body) in parity_heads.iter_mut().zip(parity) {
            *head = Head { digest: head.digest, ..Head::of(body) };
        }
        stripe.is_packed = true;
    }
}

/// Each of the blocks in a buffer. Those beyond the source's end are empty.
fn numbered<'a>(numbers: &Range<usize>, buffer: &'a [u8]) -> impl Iterator<Item = (usize, &'a [u8])> {
    numbers.clone().zip(buffer.chunks(BLOCK).chain(std::iter::repeat(&[][..])))
}
