//! Turns a source into the blocks of its copies, a stripe at a time, while that is in the core's cache.
//!
//! A block is first *surveyed*, which tells whether a vault has it already. Only if some vault has not is it *packed*:
//! compressed, and given its parity. The bytes depend on nothing but the capture's, so shares that are made at different
//! times or on different machines fit together.

use crate::block::{BLOCK, Digest, Head, Shape};
use crate::code::Encoder;
use crate::stored_file::aligned;
use crate::{Capture, Failure};
use regrow_compress::{Codec, compress_zeroes};
use std::io;
use std::sync::{Arc, Mutex, OnceLock};

/// A shorter source is sent in full, which costs less than reading its earlier copy.
const LEAST_DIGESTED: u64 = 8 << 20;

/// Fills a buffer from an offset in the source.
pub type Read<'a> = &'a dyn Fn(&mut [u8], u64) -> Result<(), Failure>;

#[derive(Clone, Copy)]
struct Survey {
    checksum: u32,
    is_zero: bool,
    digest: Digest,
}

/// Of each whole block of a source.
type Surveys = Arc<[OnceLock<Survey>]>;

/// What is known of a source as a whole.
#[derive(Default)]
pub struct Profile {
    capture: Option<Capture>,
    /// The bytes before the tails that whole copies share, which are never compressed. `None` if there are no such tails.
    tails_at: Option<u64>,
    length: u64,
    /// Random. The names of its blocks are made from it.
    name: u128,
    is_worthwhile: OnceLock<bool>,
    /// Held while that is found out.
    sampling: Mutex<()>,
    surveys: Surveys,
    /// Those of the rank's last capture.
    earlier: Surveys,
}

pub struct Preparer {
    profile: Arc<Profile>,
    shape: Shape,
    codec: Codec,
    encoder: Encoder,
    /// The blocks of the stripe as the source has them. Some processors copy far slower to a place that is not aligned.
    buffer: Vec<u8>,
    /// Of those and then of the parity, where they are needed.
    heads: Vec<Head>,
    /// Empty for a block that is stored as it is.
    bodies: Vec<Vec<u8>>,
}

impl Profile {
    /// `last` is that of the rank's last source. If that was of the same capture, vaults may have the image already.
    pub fn new(length: u64, tails_at: Option<u64>, capture: Option<Capture>, last: &Profile) -> Profile {
        let surveys: Surveys = (0..length / BLOCK as u64).map(|_| OnceLock::new()).collect();
        let (is_worthwhile, mut earlier) = (OnceLock::new(), Arc::clone(&last.surveys));
        if let Some(Capture { image, .. }) = capture.as_ref().filter(|_| capture == last.capture) {
            earlier = Arc::clone(&last.earlier);
            if let Some(&known) = last.is_worthwhile.get() {
                is_worthwhile.get_or_init(|| known);
                for number in image.start.div_ceil(BLOCK as u64) as usize..image.end as usize / BLOCK {
                    last.surveys[number].get().into_iter().for_each(|&it| _ = surveys[number].set(it));
                }
            }
        }
        let (name, sampling) = (u128::from_le_bytes(regrow_transport::random()), Mutex::default());
        Profile { capture, tails_at, length, name, is_worthwhile, sampling, surveys, earlier }
    }

    /// Finds out whether the source is worth compressing. That must come before any of it is prepared.
    pub fn sample(&self, read: Read) -> Result<(), Failure> {
        let _sampling = self.sampling.lock().unwrap();
        if self.is_worthwhile.get().is_none() {
            let length = self.tails_at.unwrap_or(self.length);
            let _ = self.is_worthwhile.set(Codec::default().is_worthwhile(length, read)?);
        }
        Ok(())
    }

    fn is_before_tails(&self, number: usize, size: usize) -> bool {
        self.tails_at.is_none_or(|at| (number * BLOCK + size) as u64 <= at)
    }

    /// The last block of a whole copy may be only a part of the same block of the shares.
    fn place(&self, number: usize, size: usize) -> Option<&OnceLock<Survey>> {
        self.surveys.get(number).filter(|_| size == BLOCK)
    }

    /// Digesting costs six times what a checksum does, so a block that changed last time only gets a name that no other has.
    fn survey(&self, number: usize, bytes: &[u8]) -> Result<Survey, Failure> {
        let checksum = crc32fast::hash(bytes);
        let new = || {
            let earlier = self.earlier.get(number).and_then(OnceLock::get).filter(|it| !it.is_zero);
            let is_steady = self.length >= LEAST_DIGESTED && earlier.is_none_or(|it| it.checksum == checksum);
            let is_zero = compress_zeroes(bytes).is_some();
            // These decide how the bytes are stored, and parity is of what is stored.
            let is_worthwhile = self.is_worthwhile.get() == Some(&true);
            let form = [self.is_before_tails(number, bytes.len()), is_worthwhile, is_zero].map(u8::from);
            let digest = match is_steady {
                true if is_zero => digest(&bytes.len().to_le_bytes(), form),
                true => digest(bytes, form),
                false => (self.name ^ ((number as u128) << 64 | bytes.len() as u128)).to_le_bytes(),
            };
            Survey { checksum, is_zero, digest }
        };
        let survey = self.place(number, bytes.len()).map_or_else(new, |place| *place.get_or_init(new));
        let changed = || Failure::Read(io::Error::other("it has changed since it was captured"));
        (survey.checksum == checksum).then_some(survey).ok_or_else(changed)
    }
}

fn digest(bytes: &[u8], suffix: [u8; 3]) -> Digest {
    let hash = blake3::Hasher::new().update(bytes).update(&suffix).finalize();
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

impl Preparer {
    pub fn new(profile: Arc<Profile>, shape: Shape) -> Preparer {
        let ((data, parity), (codec, encoder, buffer)) = (shape.code(), Default::default());
        let (heads, bodies) = (vec![Head::of(&[]); data + parity], vec![Vec::new(); data + parity]);
        Preparer { profile, shape, codec, encoder, buffer, heads, bodies }
    }

    /// `takers` are the columns that vaults take, each with the digest of the block that its vault has there.
    pub fn prepare(
        &mut self,
        stripe: usize,
        takers: &[(usize, Option<Digest>)],
        read: Read,
    ) -> Result<(), Failure> {
        let Preparer { profile, shape, codec, heads, bodies, .. } = self;
        let (data, first) = (shape.code().0, stripe * shape.code().0);
        let buffer = aligned(&mut self.buffer, (data * BLOCK).min(shape.length as usize));
        let empty = std::iter::repeat_with(<&mut [u8]>::default);
        let places = buffer.chunks_mut(BLOCK).chain(empty).zip(first..first + data);
        let mut blocks = Vec::from_iter(places.map(|(it, number)| (&mut it[..shape.size(number)], false)));
        let mut load = |column: usize| {
            let (bytes, is_loaded) = &mut blocks[column];
            if std::mem::replace(is_loaded, true) {
                return Ok(None);
            }
            read(bytes, shape.length.min(((first + column) * BLOCK) as u64))?;
            profile.survey(first + column, bytes).map(Some)
        };

        let needs = |takers: &[(usize, _)], column| takers.iter().any(|it| it.0 == column || it.0 >= data);
        for column in (0..data).filter(|&column| needs(takers, column)) {
            let len = shape.size(first + column);
            let Survey { checksum, digest, .. } =
                match profile.place(first + column, len).and_then(OnceLock::get) {
                    Some(&known) => known,
                    None => load(column)?.expect("it is the first load"),
                };
            heads[column] = Head { len, checksum, digest: Some(digest) };
        }
        let (heads, parity_heads) = heads.split_at_mut(data);
        if needs(takers, data) {
            let digests = Vec::from_iter(heads.iter().filter_map(|head| head.digest));
            let digest = Some(digest(digests.as_flattened(), [u8::MAX; 3]));
            parity_heads.iter_mut().for_each(|head| head.digest = digest);
        }

        let digest_of = |column: usize| heads.get(column).unwrap_or_else(|| &parity_heads[0]).digest;
        let lacking =
            Vec::from_iter(takers.iter().copied().filter(|&(column, has)| has != digest_of(column)));
        let columns = (0..data).filter(|&column| needs(&lacking, column));
        columns.clone().try_for_each(|column| load(column).map(drop))?;
        let (bodies, parity) = bodies.split_at_mut(data);
        for column in columns {
            let bytes = &*blocks[column].0;
            let compressed = match profile.is_worthwhile.get() {
                _ if !profile.is_before_tails(first + column, bytes.len()) => None,
                Some(true) => codec.compress(bytes),
                _ => compress_zeroes(bytes),
            };
            compressed.unwrap_or_default().clone_into(&mut bodies[column]);
            if let Some(body) = compressed {
                heads[column] = Head { digest: heads[column].digest, ..Head::of(body) };
            }
        }
        if needs(&lacking, data) {
            let stored = |column: usize| match &bodies[column][..] {
                [] => (heads[column], &*blocks[column].0),
                body => (heads[column], body),
            };
            self.encoder.encode(&Vec::from_iter((0..data).map(stored)), parity);
            for (head, body) in parity_heads.iter_mut().zip(parity) {
                *head = Head { digest: head.digest, ..Head::of(body) };
            }
        }
        Ok(())
    }

    /// The block of a taker of the last stripe, unless its vault has that.
    pub fn block(&mut self, (column, has): (usize, Option<Digest>)) -> Option<(Head, &[u8])> {
        let head = Some(self.heads[column]).filter(|head| head.digest != has)?;
        Some(match &self.bodies[column][..] {
            [] if head.len > 0 => {
                (head, &aligned(&mut self.buffer, column * BLOCK + head.len)[column * BLOCK..])
            }
            body => (head, body),
        })
    }
}
