//! Compresses the blocks of a checkpoint, where a sample shows that it pays.
//!
//! ```text
//! | method, u8 | length of the body, u32 | CRC-32 of the original, u32 | body | zeroes, to a multiple of 64 |
//! ```
//!
//! A compressed block is always shorter than its original. So whoever knows both lengths knows whether a block is
//! compressed, and one that is not needs no header.
#![deny(unsafe_code)]

#[expect(unsafe_code, reason = "uses SSE2")]
mod shuffle;

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use shuffle::{shuffle, unshuffle};

const HEADER: usize = 9;
/// Blocks that are written one after another then start on cache lines.
const ALIGNMENT: usize = 64;

/// A block's sample is this many pieces, evenly spread.
const PIECES: usize = 8;
const PIECE: usize = 512;

/// A whole checkpoint's sample is at most this many pages.
const PROBES: u64 = 64;
const PAGE: u64 = 4096;

const ZEROES: u8 = 0;
const LZ4: u8 = 1;
const SHUFFLED_LZ4: u8 = 2;

/// The bytes are not what [`Codec::compress`] gave for a block of that size.
#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

/// The buffers for one block, which are used again for the next.
#[derive(Default)]
pub struct Codec {
    shuffled: Vec<u8>,
    output: Vec<u8>,
}

/// Saving less than an eighth is not worth the time that every restore would spend on it.
fn pays(compressed: usize, original: usize) -> bool {
    compressed < original - original / 8
}

impl Codec {
    /// Gives `None` for a block that is better left as it is.
    pub fn compress(&mut self, block: &[u8]) -> Option<&[u8]> {
        if let Some(zeroes) = compress_zeroes(block) {
            return Some(zeroes);
        } else if block.len() < PIECES * PIECE {
            return None;
        }
        let mut sample = [[0; PIECE]; PIECES];
        for (index, piece) in sample.iter_mut().enumerate() {
            piece.copy_from_slice(&block[block.len() / PIECES / 8 * 8 * index..][..PIECE]);
        }
        let (len, method) = self.best_method(sample.as_flattened());
        let (len, checksum) =
            pays(len, PIECES * PIECE).then(|| (self.encode(method, block), crc32fast::hash(block)))?;
        let end = (HEADER + len).next_multiple_of(ALIGNMENT);
        let output = at_least(&mut self.output, end);
        output[0] = method;
        output[1..5].copy_from_slice(&u32::try_from(len).ok()?.to_le_bytes());
        output[5..HEADER].copy_from_slice(&checksum.to_le_bytes());
        output[HEADER + len..].fill(0);
        pays(end, block.len()).then_some(output)
    }

    /// Gives the `size` bytes of a block that is `stored` compressed or as it is. Any bytes at all may be passed.
    pub fn expand<'a>(&'a mut self, stored: &'a [u8], size: usize) -> Result<&'a [u8], Malformed> {
        if stored.len() == size {
            return Ok(stored);
        }
        let (&[method, a, b, c, d, checksum @ ..], rest) =
            stored.split_first_chunk::<HEADER>().ok_or(Malformed)?;
        let body = rest.get(..u32::from_le_bytes([a, b, c, d]) as usize).ok_or(Malformed)?;
        let output = at_least(&mut self.output, size);
        let decode =
            |to: &mut [u8]| decompress_into(body, to).ok().filter(|&len| len == size).ok_or(Malformed);
        match method {
            ZEROES if is_zeroes(stored, size) => {
                output.fill(0);
                return Ok(output);
            }
            LZ4 => _ = decode(output)?,
            SHUFFLED_LZ4 => {
                let shuffled = at_least(&mut self.shuffled, size);
                decode(shuffled)?;
                unshuffle(shuffled, output);
            }
            _ => return Err(Malformed),
        }
        if crc32fast::hash(output).to_le_bytes() == checksum { Ok(output) } else { Err(Malformed) }
    }

    /// Whether `length` bytes, which `read_at` gives, are worth compressing at all. It reads a few pages of them.
    pub fn is_worthwhile<E>(
        &mut self,
        length: u64,
        mut read_at: impl FnMut(&mut [u8], u64) -> Result<(), E>,
    ) -> Result<bool, E> {
        let (pages, mut page, mut total) = (length / PAGE, [0; PAGE as usize], 0);
        let probes = pages.min(PROBES);
        for probe in 1..=probes {
            read_at(&mut page, spread(probe, pages) * PAGE)?;
            total += self.shortest(&page);
        }
        Ok(pays(total, (probes * PAGE) as usize))
    }

    /// The length that is left of a sample, compressed or not.
    pub fn shortest(&mut self, sample: &[u8]) -> usize {
        self.best_method(sample).0.min(sample.len())
    }

    /// The shortest length that a method gives, and that method.
    fn best_method(&mut self, sample: &[u8]) -> (usize, u8) {
        (self.encode(LZ4, sample), LZ4).min((self.encode(SHUFFLED_LZ4, sample), SHUFFLED_LZ4))
    }

    /// Leaves the body in `output`, after the room for a header, and gives its length.
    fn encode<'a>(&'a mut self, method: u8, mut bytes: &'a [u8]) -> usize {
        if method == SHUFFLED_LZ4 {
            let shuffled = at_least(&mut self.shuffled, bytes.len());
            shuffle(bytes, shuffled);
            bytes = shuffled;
        }
        let output = at_least(&mut self.output, HEADER + get_maximum_output_size(bytes.len()));
        compress_into(bytes, &mut output[HEADER..]).expect("there is room for the worst case")
    }
}

/// Which of so many pages a probe reads. Multiples of the golden ratio are evenly spread, and do not fall into step with a program's arrays.
pub fn spread(probe: u64, pages: u64) -> u64 {
    ((u128::from(probe.wrapping_mul(0x9e37_79b9_7f4a_7c15)) * u128::from(pages)) >> 64) as u64
}

/// What [`Codec::compress`] gives for a block of zeroes. Any other is soon told apart.
pub fn compress_zeroes(block: &[u8]) -> Option<&'static [u8]> {
    let is_zero = |piece: &[u8]| *piece == [0; PIECE][..piece.len()];
    (block.len() >= PIECES * PIECE && block.chunks(PIECE).all(is_zero)).then_some(&[ZEROES; ALIGNMENT])
}

/// Whether `stored` stands for `size` zeroes, which a new file has already.
pub fn is_zeroes(stored: &[u8], size: usize) -> bool {
    stored.len() < size && *stored == [ZEROES; ALIGNMENT]
}

/// The first `len` bytes of a buffer that never shrinks, and so is not cleared again and again.
pub fn at_least(buffer: &mut Vec<u8>, len: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(len), 0);
    &mut buffer[..len]
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const SIZE: usize = 128 << 10;

    fn noise(size: usize) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(1);
        (0..size).map(|_| rng.u8(..)).collect()
    }

    fn field(size: usize) -> Vec<u8> {
        (0..).flat_map(|at| (15.0 + (f64::from(at) / 9e3).sin()).to_le_bytes()).take(size).collect()
    }

    fn text(size: usize) -> Vec<u8> {
        let words = ["checkpoint ", "vault ", "receipt ", "incarnation ", "forecast "];
        noise(size).into_iter().flat_map(|pick| words[usize::from(pick) % 5].bytes()).take(size).collect()
    }

    fn zeroes(size: usize) -> Vec<u8> {
        vec![0; size]
    }

    fn block() -> impl Strategy<Value = Vec<u8>> {
        let part = (0..4usize, 0..SIZE / 3).prop_map(|(kind, size)| [noise, field, text, zeroes][kind](size));
        prop::collection::vec(part, 1..4).prop_map(|parts| parts.concat())
    }

    #[test]
    fn each_kind_of_memory_gets_its_method() {
        let method = |block: Vec<u8>| Codec::default().compress(&block).map(|stored| stored[0]);
        let methods = [noise, field, text, zeroes].map(|kind| method(kind(SIZE)));
        assert_eq!(methods, [None, Some(SHUFFLED_LZ4), Some(LZ4), Some(ZEROES)]);
        assert!(is_zeroes(Codec::default().compress(&zeroes(SIZE)).unwrap(), SIZE));
    }

    #[test]
    fn noise_with_a_little_else_is_not_worthwhile() {
        let is_worthwhile = |bytes: Vec<u8>| {
            Codec::default().is_worthwhile(bytes.len() as u64, |page, at| {
                page.copy_from_slice(&bytes[at as usize..][..page.len()]);
                Ok::<_, ()>(())
            })
        };
        assert_eq!(is_worthwhile([zeroes(SIZE), noise(30 * SIZE)].concat()), Ok(false));
        assert_eq!(is_worthwhile([noise(20 * SIZE), zeroes(10 * SIZE)].concat()), Ok(true));
        assert_eq!(is_worthwhile(Vec::new()), Ok(false));
    }

    proptest! {
        #[test]
        fn every_block_comes_back(blocks in prop::collection::vec(block(), 1..4)) {
            let (mut writer, mut reader) = (Codec::default(), Codec::default());
            for block in blocks {
                let stored = writer.compress(&block).unwrap_or(&block);
                prop_assert!(reader.expand(stored, block.len()) == Ok(&block));
            }
        }

        #[test]
        fn damage_never_gives_other_bytes(block in block(), at: prop::sample::Index, flip in 1..=255u8, cut: bool) {
            let mut codec = Codec::default();
            if let Some(mut stored) = codec.compress(&block).map(<[u8]>::to_vec) {
                let at = at.index(stored.len());
                if cut { stored.truncate(at) } else { stored[at] ^= flip }
                prop_assert!(codec.expand(&stored, block.len()).ok().is_none_or(|bytes| bytes == block));
            }
        }
    }
}
