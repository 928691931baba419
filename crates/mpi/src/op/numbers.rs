//! The numbers that predefined operations work on, read from and written to packed bytes.

use std::ops::{Add, Mul, Sub};

use rustc_apfloat::Float;
use rustc_apfloat::ieee::{BFloat, Half, Quad, X87DoubleExtended};

pub trait Number: Copy {
    const SIZE: usize;
    fn load(bytes: &[u8]) -> Self;
    fn store(self, bytes: &mut [u8]);
}

pub trait Real:
    Number + From<bool> + PartialOrd + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self>
{
    /// By a comparison that raises no floating-point exception for a quiet NaN.
    #[inline(always)]
    fn is_nan(self) -> bool {
        self.ne(&self)
    }
}
impl<T: Number + From<bool> + PartialOrd + Add<Output = T> + Sub<Output = T> + Mul<Output = T>> Real for T {}

macro_rules! primitives {
    ($($type:ty)*) => {$(
        impl Number for $type {
            const SIZE: usize = size_of::<Self>();

            #[inline(always)]
            fn load(bytes: &[u8]) -> Self {
                Self::from_ne_bytes(*bytes.first_chunk().expect("a whole number"))
            }

            #[inline(always)]
            fn store(self, bytes: &mut [u8]) {
                bytes[..Self::SIZE].copy_from_slice(&self.to_ne_bytes());
            }
        }
    )*};
}
primitives!(i8 i16 i32 i64 i128 u8 u16 u32 u64 f32 f64);

/// A complex number, or a value with its index. Packed, so there is no padding between the two.
impl<A: Number, B: Number> Number for (A, B) {
    const SIZE: usize = A::SIZE + B::SIZE;

    #[inline(always)]
    fn load(bytes: &[u8]) -> Self {
        (A::load(bytes), B::load(&bytes[A::SIZE..]))
    }

    #[inline(always)]
    fn store(self, bytes: &mut [u8]) {
        self.0.store(bytes);
        self.1.store(&mut bytes[A::SIZE..]);
    }
}

/// A format that Rust has no type for, computed in software and rounded to nearest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub struct Soft<F>(F);
pub type F16 = Soft<Half>;
pub type BF16 = Soft<BFloat>;
pub type F80 = Soft<X87DoubleExtended>;
pub type F128 = Soft<Quad>;

impl<F: Float> Number for Soft<F> {
    const SIZE: usize = F::BITS.next_power_of_two() / 8;

    fn load(bytes: &[u8]) -> Self {
        let mut bits = [0; 16];
        bits[..F::BITS / 8].copy_from_slice(&bytes[..F::BITS / 8]);
        Self(F::from_bits(u128::from_le_bytes(bits)))
    }

    fn store(self, bytes: &mut [u8]) {
        bytes[..Self::SIZE].copy_from_slice(&self.0.to_bits().to_le_bytes()[..Self::SIZE]);
    }
}

impl<F: Float> From<bool> for Soft<F> {
    fn from(value: bool) -> Self {
        Self(F::from_u128(value.into()).value)
    }
}

macro_rules! soft_operators {
    ($($operator:ident $method:ident,)*) => {$(
        impl<F: Float> $operator for Soft<F> {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                Self(self.0.$method(other.0).value)
            }
        }
    )*};
}
soft_operators!(Add add, Sub sub, Mul mul,);
