//! The loops of the predefined operations.

use super::numbers::{BF16, F16, F80, F128, Number, Real};
use crate::abi::fortran::is_true;
use crate::constants::*;
use crate::datatype::{Element, Shape};

/// Makes the second operand into `first op second`, element by element.
pub type Kernel = fn(&[u8], &mut [u8]);

#[inline(always)]
fn apply<T: Number>(left: &[u8], right: &mut [u8], op: impl Fn(T, T) -> T) {
    for (left, right) in left.chunks_exact(T::SIZE).zip(right.chunks_exact_mut(T::SIZE)) {
        op(T::load(left), T::load(right)).store(right);
    }
}

macro_rules! kernel {
    ($type:ty, $op:expr) => {
        Some((|left, right| apply::<$type>(left, right, $op)) as Kernel)
    };
}

macro_rules! integer {
    ($type:ty, $op:expr) => {
        match $op {
            SUM => kernel!($type, <$type>::wrapping_add),
            PROD => kernel!($type, <$type>::wrapping_mul),
            MAX => kernel!($type, Ord::max),
            MIN => kernel!($type, Ord::min),
            LAND => kernel!($type, |a, b| (a != 0 && b != 0).into()),
            LOR => kernel!($type, |a, b| (a != 0 || b != 0).into()),
            LXOR => kernel!($type, |a, b| ((a != 0) != (b != 0)).into()),
            BAND => kernel!($type, |a, b| a & b),
            BOR => kernel!($type, |a, b| a | b),
            BXOR => kernel!($type, |a, b| a ^ b),
            _ => None,
        }
    };
}

/// Of two NaNs the processor keeps the first, and the compiler may swap operands in one part of a loop and not in another.
/// So a NaN on the left takes the right operand's place too, and the bits do not depend on where an item lies in its share.
#[inline(always)]
fn right_operand<T: Real>(left: T, right: T) -> T {
    if left.is_nan() { left } else { right }
}

#[inline(always)]
fn sum<T: Real>(left: T, right: T) -> T {
    left + right_operand(left, right)
}

#[inline(always)]
fn product<T: Real>(left: T, right: T) -> T {
    left * right_operand(left, right)
}

fn logical(op: i32) -> Option<Kernel> {
    match op {
        LAND => kernel!(i32, |a, b| (is_true(a) && is_true(b)).into()),
        LOR => kernel!(i32, |a, b| (is_true(a) || is_true(b)).into()),
        LXOR => kernel!(i32, |a, b| (is_true(a) != is_true(b)).into()),
        _ => None,
    }
}

fn real<T: Real>(op: i32) -> Option<Kernel> {
    match op {
        SUM => kernel!(T, sum),
        PROD => kernel!(T, product),
        MAX => kernel!(T, |a, b| if a > b { a } else { b }),
        MIN => kernel!(T, |a, b| if a < b { a } else { b }),
        // MPI defines these for integers only, but MPICH takes reals too.
        LAND => kernel!(T, |a, b| T::from(a != T::from(false) && b != T::from(false))),
        LOR => kernel!(T, |a, b| T::from(a != T::from(false) || b != T::from(false))),
        LXOR => kernel!(T, |a, b| T::from((a != T::from(false)) != (b != T::from(false)))),
        _ => None,
    }
}

fn complex<T: Real>(op: i32) -> Option<Kernel> {
    match op {
        SUM => real::<T>(SUM),
        PROD => kernel!((T, T), |a, b| (
            product(a.0, b.0) - product(a.1, b.1),
            sum(product(a.0, b.1), product(a.1, b.0))
        )),
        _ => None,
    }
}

/// Of equal values, the one with the lower index wins.
fn located<V: Number + PartialOrd, I: Number + PartialOrd>(op: i32) -> Option<Kernel> {
    match op {
        MAXLOC => kernel!((V, I), |a, b| if a.0 > b.0 || (a.0 == b.0 && a.1 < b.1) { a } else { b }),
        _ => kernel!((V, I), |a, b| if a < b { a } else { b }),
    }
}

pub fn find(op: i32, shape: &Shape) -> Option<Kernel> {
    match op {
        REPLACE => Some(|left, right| right.copy_from_slice(left)),
        NO_OP => Some(|_, _| {}),
        _ if shape.size == 0 => Some(|_, _| {}),
        MINLOC | MAXLOC => match shape.signature.pair()? {
            (Element::I16, Element::I32) => located::<i16, i32>(op),
            (Element::I32, Element::I32) => located::<i32, i32>(op),
            (Element::Long, Element::I32) => located::<i64, i32>(op),
            (Element::F32, Element::I32) => located::<f32, i32>(op),
            (Element::F64, Element::I32) => located::<f64, i32>(op),
            (Element::F80, Element::I32) => located::<F80, i32>(op),
            (Element::F128, Element::I32) => located::<F128, i32>(op),
            (Element::F32, Element::F32) => located::<f32, f32>(op),
            (Element::F64, Element::F64) => located::<f64, f64>(op),
            _ => None,
        },
        _ => match shape.signature.element()? {
            Element::Byte if !matches!(op, BAND | BOR | BXOR) => None,
            Element::Logical => logical(op),
            Element::Bool if !matches!(op, LAND | LOR | LXOR) => None,
            Element::I8 => integer!(i8, op),
            Element::I16 => integer!(i16, op),
            Element::I32 | Element::WideChar => integer!(i32, op),
            Element::I64 | Element::Long => integer!(i64, op),
            Element::I128 => integer!(i128, op),
            Element::U8 | Element::Byte | Element::Bool => integer!(u8, op),
            Element::U16 => integer!(u16, op),
            Element::U32 => integer!(u32, op),
            Element::U64 | Element::UnsignedLong => integer!(u64, op),
            Element::F16 => real::<F16>(op),
            Element::BF16 => real::<BF16>(op),
            Element::F32 => real::<f32>(op),
            Element::F64 => real::<f64>(op),
            Element::F80 => real::<F80>(op),
            Element::F128 => real::<F128>(op),
            Element::ComplexF16 => complex::<F16>(op),
            Element::ComplexF32 => complex::<f32>(op),
            Element::ComplexF64 => complex::<f64>(op),
            Element::ComplexF80 => complex::<F80>(op),
            Element::ComplexF128 => complex::<F128>(op),
        },
    }
}
