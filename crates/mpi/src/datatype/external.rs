//! MPI's portable representation, `external32`: big-endian, with a `long` of four bytes, a `wchar_t` of two, and a
//! `long double` in IEEE's quadruple format.

use rustc_apfloat::ieee::{Quad, X87DoubleExtended};
use rustc_apfloat::{Float, FloatConvert};

use super::Element;
use super::signature::Signature;

fn size_of_part(part: Element) -> usize {
    match part {
        Element::Long | Element::UnsignedLong => 4,
        Element::WideChar => 2,
        _ => part.size(),
    }
}

fn parts_in(element: Element) -> usize {
    element.size() / element.part().size()
}

fn size_in_file(element: Element) -> u64 {
    (parts_in(element) * size_of_part(element.part())) as u64
}

fn size_in_memory(element: Element) -> u64 {
    element.size() as u64
}

pub fn size(signature: &Signature) -> usize {
    signature.total(size_in_file) as usize
}

/// The bytes in memory of the whole elements in the first `len` of a file.
pub fn len_in_memory(signature: &Signature, len: u64) -> u64 {
    (0..=len).rev().find_map(|len| signature.convert(len, size_in_file, size_in_memory)).unwrap_or(0)
}

/// The reverse, for whole elements.
pub fn len_in_file(signature: &Signature, len: u64) -> u64 {
    signature.convert(len, size_in_memory, size_in_file).unwrap_or(0)
}

/// Gives `visit` each real number or integer, with its place in the native and in the external bytes.
fn each_part(signature: &Signature, mut visit: impl FnMut(Element, usize, usize)) {
    let (mut native, mut external) = (0, 0);
    signature.each_element(&mut |element| {
        for _ in 0..parts_in(element) {
            visit(element.part(), native, external);
            native += element.part().size();
            external += size_of_part(element.part());
        }
    });
}

fn convert<From: FloatConvert<To>, To: Float>(bits: u128) -> u128 {
    From::from_bits(bits).convert(&mut false).value.to_bits()
}

pub fn encode(signature: &Signature, native: &[u8], external: &mut [u8]) {
    each_part(signature, |part, from, to| {
        let mut bits =
            native[from..][..part.size()].iter().rfold(0, |bits, &byte| bits << 8 | u128::from(byte));
        if part == Element::F80 {
            bits = convert::<X87DoubleExtended, Quad>(bits & ((1 << 80) - 1));
        }
        let len = size_of_part(part);
        external[to..][..len].copy_from_slice(&bits.to_be_bytes()[16 - len..]);
    });
}

pub fn decode(signature: &Signature, external: &[u8], native: &mut [u8]) {
    each_part(signature, |part, to, from| {
        let bits =
            external[from..][..size_of_part(part)].iter().fold(0, |bits, &byte| bits << 8 | u128::from(byte));
        let bits = match part {
            Element::F80 => convert::<Quad, X87DoubleExtended>(bits),
            Element::Long => i128::from(bits as i32) as u128,
            _ => bits,
        };
        native[to..][..part.size()].copy_from_slice(&bits.to_le_bytes()[..part.size()]);
    });
}
