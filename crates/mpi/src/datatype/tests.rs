//! Shapes against the standard's own definition: a type map listed element by element.

use std::ops::ControlFlow;

use proptest::prelude::*;
use regrow_rank::Payload;

use super::{Data, Datatype, Element, Shape, external, predefined};
use crate::abi::Buffer;
use crate::constants::{DOUBLE_INT, SHORT_INT};

type TypeMap = Vec<(i64, Element)>;

fn moved(map: &TypeMap, by: i64) -> TypeMap {
    map.iter().map(|&(offset, element)| (offset + by, element)).collect()
}

fn shapes() -> impl Strategy<Value = (Shape, TypeMap)> {
    let leaf = prop::sample::select(&[Element::Byte, Element::I32, Element::F64][..]);
    leaf.prop_map(|element| (Shape::of(element), vec![(0, element)])).prop_recursive(4, 24, 3, |inner| {
        let repeated = (inner.clone(), 0..4_usize, -4..5_i64).prop_map(|((shape, map), times, words)| {
            let copies = (0..times as i64).flat_map(|copy| moved(&map, copy * words * 4)).collect();
            (shape.repeated(times, words * 4).unwrap(), copies)
        });
        let scattered =
            (inner.clone(), prop::collection::vec(-3..4_i64, 0..5)).prop_map(|((shape, map), words)| {
                let places = Vec::from_iter(words.iter().map(|words| words * 4));
                let copies = places.iter().flat_map(|&place| moved(&map, place)).collect();
                (shape.scattered(places).unwrap(), copies)
            });
        let joined = prop::collection::vec((inner, -3..4_i64), 0..4).prop_map(|parts| {
            let shapes: Vec<_> = parts.iter().map(|((shape, _), words)| shape.shifted(words * 4)).collect();
            (
                Shape::joined(&shapes),
                parts.iter().flat_map(|((_, map), words)| moved(map, words * 4)).collect(),
            )
        });
        prop_oneof![repeated, scattered, joined]
    })
}

fn blocks(shape: &Shape) -> Vec<(i64, usize)> {
    let mut blocks = Vec::new();
    let _ = shape.layout.each_run(0, 1, 0, &mut |run| {
        blocks.extend((0..run.times as i64).map(|block| (run.offset + block * run.stride, run.len)));
        ControlFlow::Continue(())
    });
    blocks
}

proptest! {
    #[test]
    fn packing_may_start_and_stop_at_any_byte((shape, map) in shapes(), limit in 0..200_usize) {
        const MIDDLE: i64 = 1024;
        let mut memory: Vec<_> = (0..2 * MIDDLE).map(|at| (at % 251) as u8).collect();
        let places = map.iter().flat_map(|&(at, element)| at..at + element.size() as i64);
        let expected: Vec<_> = places.map(|at| memory[(MIDDLE + at) as usize]).take(limit).collect();
        // SAFETY: no shape here reaches as far as MIDDLE in either direction.
        let buffer = unsafe { Buffer::from_c(memory.as_mut_ptr().add(MIDDLE as usize)) };
        let data = Data::of(buffer, 1, Datatype::new(shape, 0, Vec::new(), Vec::new()).into()).unwrap();
        let mut packed = vec![0xff; expected.len() + 1];
        data.pack_into(&mut packed[..expected.len()]);
        prop_assert_eq!(packed, [&expected[..], &[0xff]].concat());
        for offset in 0..expected.len() {
            let mut rest = vec![0xff; expected.len() - offset];
            data.read(offset, &mut rest);
            prop_assert_eq!(rest, &expected[offset..]);
        }
    }

    #[test]
    fn bytes_and_bounds_are_those_of_the_type_map((shape, map) in shapes()) {
        let expected: Vec<_> = map.iter().flat_map(|&(at, element)| at..at + element.size() as i64).collect();
        let bytes: Vec<_> = blocks(&shape).into_iter().flat_map(|(at, len)| at..at + len as i64).collect();
        prop_assert_eq!(&bytes, &expected);
        prop_assert_eq!(shape.size, expected.len());
        let lowest = expected.iter().min().copied().unwrap_or(0);
        prop_assert_eq!(shape.true_lower_bound(), lowest);
        prop_assert_eq!(shape.true_extent(), expected.iter().max().map_or(0, |highest| highest + 1 - lowest));
    }

    #[test]
    fn a_partial_payload_has_a_count_only_between_elements((shape, map) in shapes()) {
        let mut bytes = 0;
        for (count, (_, element)) in map.iter().chain(&map).enumerate() {
            prop_assert_eq!(shape.signature.elements_in(bytes), Some(count as u64));
            prop_assert_eq!(shape.signature.bytes_in(count as u64), bytes);
            prop_assert!(element.size() == 1 || shape.signature.elements_in(bytes + 1).is_none());
            bytes += element.size() as u64;
        }
    }
}

#[test]
fn a_contiguous_datatype_is_one_block_however_it_was_described() {
    let row = Shape::of(Element::F64).contiguous(1000).unwrap();
    let plane = Shape::joined(&[row.repeated(999, 8000).unwrap(), row.shifted(999 * 8000)]);
    assert_eq!(blocks(&plane.contiguous(1000).unwrap()), [(0, 8_000_000_000)]);
    assert_eq!(blocks(&row.scattered(vec![8000, 16_000, 24_000]).unwrap()), [(8000, 24_000)]);
}

#[test]
fn pairs_are_laid_out_as_c_lays_out_their_structs() {
    let double_int = predefined::named(DOUBLE_INT).unwrap().shape;
    assert_eq!((double_int.size, double_int.extent()), (12, 16));
    assert_eq!(blocks(&predefined::named(SHORT_INT).unwrap().shape), [(0, 2), (4, 4)]);
}

#[test]
fn every_member_counts_for_the_bounds_beside_a_resized_one() {
    let narrow = Shape::of(Element::F64).resized(-2, 5);
    let joined = Shape::joined(&[narrow, Shape::of(Element::F64).shifted(64)]).padded();
    assert_eq!((joined.lower_bound(), joined.extent(), joined.true_extent()), (-2, 80, 72));
}

#[test]
fn an_absurd_size_is_an_error() {
    assert!(Shape::of(Element::F64).contiguous(1 << 40).unwrap().contiguous(1 << 40).is_err());
}

#[test]
fn external32_is_big_endian_with_short_longs_and_quadruple_long_doubles() {
    let signature = Shape::joined(&[Shape::of(Element::Long), Shape::of(Element::F80)]).signature;
    let x87_one = 0x3fff_8000_0000_0000_0000_u128;
    let native = [&(-2_i64).to_le_bytes()[..], &x87_one.to_le_bytes()].concat();
    let (mut portable, mut back) = (vec![0; external::size(&signature)], vec![0; native.len()]);
    external::encode(&signature, &native, &mut portable);
    assert_eq!(portable, [&(-2_i32).to_be_bytes()[..], &(0x3fff_u128 << 112).to_be_bytes()].concat());
    external::decode(&signature, &portable, &mut back);
    assert_eq!(back, native);
}
