//! CRC-64/NVME, which digests streams and checks what ranks share.
//!
//! Most of what is summed is a few bytes long, and is summed with cold caches. For that, libraries spend longer on choosing
//! a method and fetching its tables than on the sum. So short runs are folded here, with no table.
//! Long ones are summed in [`wide`] registers as they are copied, and on older processors by `crc_fast`.
//!
//! Polynomials are reflected: the lowest bit has the highest power. The processor's product of two is then one power too high.

mod wide;

use std::arch::x86_64::*;

const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;
/// From this length on, the library repays its start. That is later on a processor which multiplies a whole cache line at once.
const LONG: usize = 384;
const LONG_BY_LINES: usize = 4 << 10;
const LINE: usize = 64;
/// From this length on, one pass is quicker than a copy and then a sum.
pub const LONG_COPY: usize = 2 << 10;

/// Extends a sum, which starts at zero, so that it does not matter how the bytes are cut into pieces.
#[inline]
pub fn crc(so_far: u64, bytes: &[u8]) -> u64 {
    let has_lines = || is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("avx2");
    // SAFETY: the processor has the instructions that each needs.
    unsafe {
        if (2 * LINE..LONG_BY_LINES).contains(&bytes.len()) && has_lines() {
            !by_lines(!so_far, bytes)
        } else if bytes.len() < LONG && is_x86_feature_detected!("pclmulqdq") {
            !by_blocks(!so_far, bytes)
        } else {
            of_long_run(so_far, bytes)
        }
    }
}

#[inline(never)]
fn of_long_run(so_far: u64, bytes: &[u8]) -> u64 {
    match bytes.as_chunks() {
        (strides @ [_, ..], rest) if wide::is_supported() => {
            // SAFETY: it is supported.
            crc(!unsafe { wide::sum(!so_far, strides, ()) }, rest)
        }
        _ => by_library(so_far, bytes),
    }
}

/// Copies `from`, and extends a sum by that copy. Each byte is read once, so the two agree even if `from` is being changed.
#[inline]
pub fn copy_and_crc(so_far: u64, from: &[u8], to: &mut [u8]) -> u64 {
    if from.len() >= LONG_COPY && wide::is_supported() {
        return copy_long_run(so_far, from, to);
    }
    to.copy_from_slice(from);
    crc(so_far, to)
}

#[inline(never)]
fn copy_long_run(so_far: u64, from: &[u8], to: &mut [u8]) -> u64 {
    assert_eq!(from.len(), to.len());
    // A store that straddles two lines costs twice as much.
    let head = to.as_ptr().addr().wrapping_neg() % LINE;
    let (strides, tail) = from[head..].as_chunks();
    let state = !copy_and_crc(so_far, &from[..head], &mut to[..head]);
    let start = to[head..].as_mut_ptr();
    // SAFETY: the caller has found it supported, and the strides fit from `start`.
    let state = unsafe { wide::sum(state, strides, start) };
    copy_and_crc(!state, tail, &mut to[from.len() - tail.len()..])
}

/// The same for the eight bytes of a word, lowest first.
#[inline]
pub fn crc_of_word(so_far: u64, word: u64) -> u64 {
    if is_x86_feature_detected!("pclmulqdq") {
        // SAFETY: the processor has that instruction.
        return !unsafe { of_word(!so_far ^ word) };
    }
    by_library(so_far, &word.to_le_bytes())
}

#[inline(never)]
fn by_library(so_far: u64, bytes: &[u8]) -> u64 {
    let mut hasher = crc_fast::Digest::new_with_init_state(crc_fast::CrcAlgorithm::Crc64Nvme, !so_far);
    hasher.update(bytes);
    hasher.finalize()
}

/// The remainder of x to this power, and the lowest 64 terms of its quotient.
const fn divide_power(power: u32) -> (u64, u64) {
    let (mut remainder, mut quotient, mut done) = (1 << 63, 0, 0);
    while done < power {
        quotient = quotient >> 1 | remainder << 63;
        remainder = remainder >> 1 ^ ((remainder & 1) * POLYNOMIAL);
        done += 1;
    }
    (remainder, quotient)
}

#[inline]
#[target_feature(enable = "sse2")]
fn vector(low: u64, high: u64) -> __m128i {
    _mm_set_epi64x(high as i64, low as i64)
}

#[inline]
#[target_feature(enable = "sse2")]
fn block(bits: u128) -> __m128i {
    vector(bits as u64, (bits >> 64) as u64)
}

/// The remainder of 128 bits, by Barrett's method.
#[inline]
#[target_feature(enable = "pclmulqdq")]
fn reduce(bits: __m128i) -> u64 {
    let factors = vector(const { divide_power(127).1 }, POLYNOMIAL << 1 | 1);
    let quotient = _mm_clmulepi64_si128::<0x00>(bits, factors);
    let rest = _mm_xor_si128(_mm_clmulepi64_si128::<0x10>(quotient, factors), bits);
    _mm_cvtsi128_si64(_mm_xor_si128(_mm_srli_si128::<8>(rest), quotient)) as u64
}

#[target_feature(enable = "pclmulqdq")]
fn of_word(word: u64) -> u64 {
    reduce(vector(word, 0))
}

/// The factors that move the two halves of a block this many bits ahead.
#[inline]
#[target_feature(enable = "sse2")]
fn factors<const BITS: u32>() -> __m128i {
    vector(const { divide_power(BITS + 63).0 }, const { divide_power(BITS - 1).0 })
}

/// The state after a block, from a state of zero.
#[inline]
#[target_feature(enable = "pclmulqdq")]
fn state_after(sum: __m128i) -> u64 {
    reduce(_mm_xor_si128(_mm_clmulepi64_si128::<0x10>(sum, factors::<128>()), _mm_srli_si128::<8>(sum)))
}

#[target_feature(enable = "pclmulqdq")]
fn by_blocks(state: u64, bytes: &[u8]) -> u64 {
    let (sum, carried) = fold(state, bytes);
    state_after(sum) ^ _mm_cvtsi128_si64(carried) as u64
}

/// A line takes two registers, since many processors that have this instruction lack AVX-512.
#[target_feature(enable = "avx2,vpclmulqdq")]
fn by_lines(state: u64, bytes: &[u8]) -> u64 {
    let (head, lines) = bytes.as_rchunks::<LINE>();
    let (sum, carried) = fold(state, head);
    let zero = _mm256_setzero_si256();
    let (mut first, mut second) = (zero, _mm256_inserti128_si256::<1>(zero, sum));
    let mut carried = _mm256_zextsi128_si256(carried);
    let moved = |sums, factors, next| {
        let factors = _mm256_broadcastsi128_si256(factors);
        let low = _mm256_xor_si256(_mm256_clmulepi64_epi128::<0x00>(sums, factors), next);
        _mm256_xor_si256(low, _mm256_clmulepi64_epi128::<0x11>(sums, factors))
    };
    for line in lines {
        // SAFETY: a line is as long as two registers.
        let next = [0, LINE / 2].map(|at| unsafe { _mm256_loadu_si256(line.as_ptr().add(at).cast()) });
        first = moved(first, factors::<512>(), _mm256_xor_si256(next[0], carried));
        (second, carried) = (moved(second, factors::<512>(), next[1]), zero);
    }
    let sums = moved(first, factors::<256>(), second);
    let last = _mm256_zextsi128_si256(_mm256_extracti128_si256::<1>(sums));
    state_after(_mm256_castsi256_si128(moved(sums, factors::<128>(), last)))
}

/// Gives one block with the remainder of all the bytes, and what they have not covered of the state. That belongs to whatever
/// follows. Zeros in front change no remainder, so the bytes that fill no block are made the end of a first one.
#[inline]
#[target_feature(enable = "pclmulqdq")]
fn fold(state: u64, bytes: &[u8]) -> (__m128i, __m128i) {
    let (head, blocks) = bytes.as_rchunks::<16>();
    let first = match (bytes.first_chunk(), head.first_chunk(), head.last_chunk()) {
        (Some(&first), ..) => u128::from_le_bytes(first),
        (_, Some(&low), Some(&high)) => {
            u128::from(u64::from_le_bytes(low))
                | u128::from(u64::from_le_bytes(high)) << (8 * head.len() - 64)
        }
        _ => head.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)).into(),
    };
    let bits = 8 * head.len() as u32;
    let mut sum = block((first ^ u128::from(state)).unbounded_shl(128 - bits));
    let mut carried = vector(state.unbounded_shr(bits), 0);
    let factors = factors::<128>();
    for &next in blocks {
        let next = _mm_xor_si128(block(u128::from_le_bytes(next)), carried);
        let low = _mm_clmulepi64_si128::<0x00>(sum, factors);
        sum = _mm_xor_si128(_mm_xor_si128(low, next), _mm_clmulepi64_si128::<0x11>(sum, factors));
        carried = vector(0, 0);
    }
    (sum, carried)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn the_sum_has_the_published_check_value() {
        assert_eq!(crc(0, b"123456789"), 0xae8b_1486_0a79_9888);
    }

    proptest! {
        #[test]
        fn a_long_run_is_copied_whole_and_has_the_librarys_sum_wherever_it_lies(
            so_far: u64,
            bytes in proptest::collection::vec(any::<u8>(), LONG_COPY - LINE..2 * LONG_BY_LINES),
            (skipped, place) in (0..LINE, 0..LINE),
        ) {
            let (run, mut room) = (&bytes[skipped..], vec![7; bytes.len() + 2 * LINE]);
            let (expected, end) = (by_library(so_far, run), place + run.len());
            prop_assert_eq!(crc(so_far, run), expected);
            prop_assert_eq!(copy_and_crc(so_far, run, &mut room[place..end]), expected);
            prop_assert_eq!(&room[place..end], run);
            prop_assert!(room[..place].iter().chain(&room[end..]).all(|&byte| byte == 7));
            if wide::is_supported() {
                let (strides, rest) = run.as_chunks();
                // SAFETY: it is supported.
                let state = unsafe { wide::with_avx2(!so_far, strides, ()) };
                prop_assert_eq!(by_library(!state, rest), expected);
            }
        }

        #[test]
        fn a_run_of_any_length_has_the_librarys_sum(
            so_far: u64,
            bytes in proptest::collection::vec(any::<u8>(), LONG + 2),
        ) {
            for run in (0..bytes.len()).map(|len| &bytes[..len]) {
                let expected = by_library(so_far, run);
                prop_assert_eq!(crc(so_far, run), expected, "{}", run.len());
                if is_x86_feature_detected!("pclmulqdq") {
                    // SAFETY: the processor has that instruction.
                    prop_assert_eq!(!unsafe { by_blocks(!so_far, run) }, expected, "{}", run.len());
                }
            }
            let word = *bytes.first_chunk().unwrap();
            prop_assert_eq!(crc_of_word(so_far, u64::from_le_bytes(word)), by_library(so_far, &word));
        }
    }
}
