//! Where a datatype's elements are in a file in `external32`.
//!
//! The standard has it made again from elements of the file's sizes. What was given in extents is scaled, and what was given
//! in bytes is not.

use super::construct::{Unit, blocks, vector};
use super::{Argument, Datatype, Element, Recipe, Shape, array, external};
use crate::constants::*;
use crate::error::Result;
use std::rc::Rc;

pub fn in_file(datatype: &Rc<Datatype>) -> Result<Rc<Datatype>> {
    if external::size(&datatype.shape.signature) == datatype.shape.size {
        return Ok(datatype.clone());
    }
    let &Recipe { combiner, ref arguments, ref datatypes } = &datatype.recipe;
    let number = |&(Argument::Int(it) | Argument::Count(it) | Argument::Address(it)): &Argument| it;
    let numbers = Vec::from_iter(arguments.iter().map(number));
    let olds = datatypes.iter().map(in_file).collect::<Result<Vec<_>>>()?;
    let unit =
        if matches!(arguments.last(), Some(Argument::Address(_))) { Unit::Bytes } else { Unit::Extents };
    let of_shape = |shape| Datatype::new(shape, COMBINER_DUP, Vec::new(), olds.clone());
    // The list with this index, of those that follow the number of dimensions.
    let list = |dimensions_at: usize, index: usize| {
        let len = numbers[dimensions_at] as usize;
        numbers[dimensions_at + 1 + index * len..][..len].to_vec()
    };
    Ok(Rc::new(match (combiner, &numbers[..], olds.first().cloned()) {
        (_, _, None) => of_shape(match datatype.shape.signature.element() {
            Some(Element::WideChar) => Shape::of(Element::I16),
            Some(_) => Shape::of(Element::I32),
            // `MPI_LONG_INT`.
            None => Shape::of(Element::I32).contiguous(2)?,
        }),
        (COMBINER_DUP, _, Some(old)) => return Ok(old),
        (COMBINER_CONTIGUOUS, &[count], Some(old)) => vector(COMBINER_VECTOR, unit, 1, count, 0, old)?,
        (COMBINER_RESIZED, &[lower_bound, extent], Some(old)) => {
            of_shape(old.shape.resized(lower_bound, extent))
        }
        (COMBINER_VECTOR | COMBINER_HVECTOR, &[count, len, stride], Some(old)) => {
            vector(combiner, unit, count, len, stride, old)?
        }
        (COMBINER_SUBARRAY, &[.., order], Some(old)) => {
            array::subarray(std::array::from_fn(|index| list(0, index)), order as i32, old)?
        }
        (COMBINER_DARRAY, &[ranks, rank, .., order], Some(old)) => array::darray(
            ranks as i32,
            rank as i32,
            std::array::from_fn(|index| list(2, index)),
            order as i32,
            old,
        )?,
        _ => {
            let (lengths, places) = numbers[1..].split_at(numbers.len() - 1 - numbers[0] as usize);
            blocks(combiner, unit, lengths.into(), places.into(), olds.clone())?
        }
    }))
}
