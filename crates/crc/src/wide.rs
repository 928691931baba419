//! Sums long runs in the widest registers that the processor can multiply, and copies them in the same pass if that is wanted.
//!
//! A copy to or from memory that is not cached leaves the multiplier idle, so the sum then costs nothing.
//! `crc_fast` has no such copy, and no code for processors that have these products but not AVX-512. See journal/long-messages.md.

use super::{factors, state_after};
use std::arch::x86_64::*;

/// The bytes of one turn of either loop.
pub const STRIDE: usize = 256;
pub type Stride = [u8; STRIDE];

pub fn is_supported() -> bool {
    is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("avx2")
}

/// Where the bytes are copied to, if anywhere.
pub trait Sink {
    /// # Safety
    /// A copy must have room for the register `offset` bytes from its start.
    unsafe fn put<R: Register>(&self, offset: usize, register: R);
}

impl Sink for () {
    #[inline(always)]
    unsafe fn put<R: Register>(&self, _: usize, _: R) {}
}

impl Sink for *mut u8 {
    #[inline(always)]
    unsafe fn put<R: Register>(&self, offset: usize, register: R) {
        // SAFETY: the caller's promise.
        unsafe { self.add(offset).cast::<R>().write_unaligned(register) }
    }
}

/// Several blocks side by side. Each method needs the instructions of its width.
pub trait Register: Copy {
    unsafe fn first_block(block: __m128i) -> Self;
    unsafe fn every_block(block: __m128i) -> Self;
    unsafe fn plus(self, other: Self) -> Self;
    /// Moves each block ahead by [`factors`].
    unsafe fn times(self, factors: Self) -> Self;
}

macro_rules! register {
    ($type:ty: $first:ident, $every:ident, $xor:ident, $product:ident) => {
        #[expect(unsafe_op_in_unsafe_fn, reason = "each is one instruction, which the caller has promised")]
        impl Register for $type {
            #[inline(always)]
            unsafe fn first_block(block: __m128i) -> Self {
                $first(block)
            }

            #[inline(always)]
            unsafe fn every_block(block: __m128i) -> Self {
                $every(block)
            }

            #[inline(always)]
            unsafe fn plus(self, other: Self) -> Self {
                $xor(self, other)
            }

            #[inline(always)]
            unsafe fn times(self, factors: Self) -> Self {
                $xor($product::<0x00>(self, factors), $product::<0x11>(self, factors))
            }
        }
    };
}

register!(__m256i: _mm256_zextsi128_si256, _mm256_broadcastsi128_si256, _mm256_xor_si256, _mm256_clmulepi64_epi128);
register!(__m512i: _mm512_zextsi128_si512, _mm512_broadcast_i32x4, _mm512_xor_si512, _mm512_clmulepi64_epi128);

/// Gives the state after `strides`, of which there must be one at least.
///
/// # Safety
/// The processor must be [supported](is_supported), and the sink must have room for them.
pub unsafe fn sum(state: u64, strides: &[Stride], sink: impl Sink) -> u64 {
    // SAFETY: the caller's promises.
    unsafe {
        match is_x86_feature_detected!("avx512f") {
            true => with_avx512(state, strides, sink),
            false => with_avx2(state, strides, sink),
        }
    }
}

#[target_feature(enable = "avx2,vpclmulqdq")]
pub unsafe fn with_avx2(state: u64, strides: &[Stride], sink: impl Sink) -> u64 {
    // SAFETY: as for `sum`.
    unsafe { fold::<__m256i, { STRIDE / 32 }>(state, strides, sink) }
}

#[target_feature(enable = "avx512f,vpclmulqdq")]
unsafe fn with_avx512(state: u64, strides: &[Stride], sink: impl Sink) -> u64 {
    // SAFETY: as for `sum`.
    unsafe { fold::<__m512i, { STRIDE / 64 }>(state, strides, sink) }
}

/// `N` registers hold a stride.
#[inline(always)]
unsafe fn fold<R: Register, const N: usize>(state: u64, strides: &[Stride], sink: impl Sink) -> u64 {
    #[derive(Clone, Copy)]
    #[repr(C, packed)]
    struct Unaligned<R>(R);

    // SAFETY: each register lies within a stride, and the caller promises the rest.
    unsafe {
        let stride_ahead = R::every_block(factors::<{ 8 * STRIDE as u32 }>());
        // Each holds what the strides so far add to the next.
        let mut sums = [R::every_block(_mm_setzero_si128()); N];
        sums[0] = R::first_block(_mm_cvtsi64_si128(state as i64));
        for (turn, stride) in strides.iter().enumerate() {
            for (index, sum) in sums.iter_mut().enumerate() {
                // Another thread or process may be changing the bytes. What is summed must be what is stored.
                let next = stride.as_ptr().cast::<Unaligned<R>>().add(index).read_volatile().0;
                sink.put(turn * STRIDE + index * size_of::<R>(), next);
                *sum = sum.plus(next);
            }
            if turn + 1 < strides.len() {
                for sum in &mut sums {
                    *sum = sum.times(stride_ahead);
                }
            }
        }
        let mut blocks = (&raw const sums).cast::<[__m128i; STRIDE / 16]>().read();
        halve::<{ 4 * STRIDE as u32 }>(&mut blocks);
        halve::<{ 2 * STRIDE as u32 }>(&mut blocks);
        halve::<{ STRIDE as u32 }>(&mut blocks);
        halve::<128>(&mut blocks);
        state_after(blocks[0])
    }
}

/// Adds the blocks in the first so many bits to as many that follow, and leaves the sums at the start.
#[inline]
#[target_feature(enable = "pclmulqdq")]
fn halve<const BITS: u32>(blocks: &mut [__m128i; STRIDE / 16]) {
    let (half, factors) = (BITS as usize / 128, factors::<BITS>());
    for at in 0..half {
        let low = _mm_xor_si128(_mm_clmulepi64_si128::<0x00>(blocks[at], factors), blocks[at + half]);
        blocks[at] = _mm_xor_si128(low, _mm_clmulepi64_si128::<0x11>(blocks[at], factors));
    }
}
