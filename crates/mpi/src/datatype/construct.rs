//! The constructors of derived datatypes.

use std::rc::Rc;

use super::Argument::{Address, Count};
use super::shape::product;
use super::signature::Signature;
use super::{Argument, Datatype, Recipe, Shape};
use crate::abi::{Handles, Ints, Slot};
use crate::attribute;
use crate::constants::*;
use crate::error::{Result, natural};
use crate::handle::Handle;

type Old = Handle<Datatype>;
type New = Slot<Datatype>;

/// What strides and displacements are counted in.
#[derive(Clone, Copy)]
pub(super) enum Unit {
    Extents,
    Bytes,
}

impl Unit {
    fn bytes(self, value: i64, old: &Datatype) -> Result<i64> {
        product(value, if matches!(self, Self::Extents) { old.shape.extent() } else { 1 })
    }

    fn argument(self, value: i64) -> Argument {
        if matches!(self, Self::Extents) { Count(value) } else { Address(value) }
    }
}

enum Lengths {
    Same(i64),
    Each(Ints),
}

fn block(old: &Datatype, len: i64) -> Result<Shape> {
    match natural(len, ERR_ARG, "A block's length")? {
        0 => Ok(old.shape.none()),
        len => old.shape.contiguous(len),
    }
}

/// The datatype that this one is only another name for.
fn original(mut datatype: &Datatype) -> &Datatype {
    while let Recipe { combiner, arguments, datatypes } = &datatype.recipe
        && let [old] = &datatypes[..]
        && match (*combiner, &arguments[..]) {
            (COMBINER_DUP, _) | (COMBINER_CONTIGUOUS, [Count(1)]) => true,
            (COMBINER_VECTOR | COMBINER_HVECTOR, [Count(1), Count(1), _]) => true,
            (COMBINER_RESIZED | COMBINER_SUBARRAY, _) => {
                let bounds = |it: &Shape| (it.size, it.lower_bound(), it.extent(), it.true_lower_bound());
                bounds(&datatype.shape) == bounds(&old.shape)
            }
            _ => false,
        }
    {
        datatype = old;
    }
    datatype
}

/// Whether MPICH takes them for one datatype, as it does all integers of one size but `MPI_WCHAR`.
fn are_alike(one: &Datatype, other: &Datatype) -> bool {
    let [one, other] = [one, other].map(original);
    let wide = Old::new(WCHAR).get();
    let kind = |datatype: &Datatype| match datatype.shape.signature {
        _ if wide.as_deref().is_ok_and(|wide| std::ptr::eq(datatype, wide)) => None,
        Signature::Uniform { element, .. } if datatype.recipe.datatypes.is_empty() => {
            let part = element.part();
            Some((part.is_real().then_some(part), part.size(), datatype.shape.size))
        }
        _ => None,
    };
    std::ptr::eq(one, other) || kind(one).is_some() && kind(one) == kind(other)
}

pub fn type_contiguous(count: i64, old: Old, new: New) -> Result<()> {
    let old = old.get()?;
    let shape = old.shape.contiguous(natural(count, ERR_COUNT, "The count")?)?;
    new.create(Datatype::new(shape.unless_empty(), COMBINER_CONTIGUOUS, vec![Count(count)], vec![old]))
}

pub(super) fn vector(
    combiner: i32,
    unit: Unit,
    count: i64,
    len: i64,
    stride: i64,
    old: Rc<Datatype>,
) -> Result<Datatype> {
    let distance = if count > 1 { unit.bytes(stride, &old)? } else { 0 };
    let shape = block(&old, len)?.repeated(natural(count, ERR_COUNT, "The count")?, distance)?;
    Ok(Datatype::new(
        if old.shape.size == 0 { shape.unless_empty() } else { shape },
        combiner,
        vec![Count(count), Count(len), unit.argument(stride)],
        vec![old],
    ))
}

pub fn type_vector(count: i64, len: i64, stride: i64, old: Old, new: New) -> Result<()> {
    new.create(vector(COMBINER_VECTOR, Unit::Extents, count, len, stride, old.get()?)?)
}

pub fn type_create_hvector(count: i64, len: i64, stride: i64, old: Old, new: New) -> Result<()> {
    new.create(vector(COMBINER_HVECTOR, Unit::Bytes, count, len, stride, old.get()?)?)
}

/// Blocks at listed places. There is one length and one datatype for each block, or one for all.
fn listed(
    combiner: i32,
    unit: Unit,
    count: i64,
    lengths: Lengths,
    places: Ints,
    olds: Vec<Rc<Datatype>>,
) -> Result<Datatype> {
    let places = places.read(count)?;
    let lengths = match lengths {
        Lengths::Same(len) => vec![len],
        Lengths::Each(lengths) => lengths.read(count)?,
    };
    blocks(combiner, unit, lengths, places, olds)
}

pub(super) fn blocks(
    combiner: i32,
    unit: Unit,
    lengths: Vec<i64>,
    places: Vec<i64>,
    olds: Vec<Rc<Datatype>>,
) -> Result<Datatype> {
    let has_one_length = matches!(combiner, COMBINER_INDEXED_BLOCK | COMBINER_HINDEXED_BLOCK);
    let blocks = places.iter().zip(lengths.iter().cycle()).zip(olds.iter().cycle());
    // An empty block has no place, so programs leave any number there. In MPICH it has one if all
    // blocks have one length, or if it is of `MPI_LB` or `MPI_UB`.
    let blocks = blocks.filter(|&((_, &len), old)| len != 0 || has_one_length || old.shape.is_marker());
    // As in MPICH, a struct whose members are all alike gets no padding.
    let mut members = olds.iter().filter(|old| !old.shape.is_marker());
    let is_mixed = members.next().is_some_and(|first| members.any(|old| !are_alike(old, first)));
    let shape = if let ([old], Some(len @ 1..)) = (&olds[..], lengths.first().copied())
        && !places.is_empty()
        && lengths.iter().all(|&other| other == len)
    {
        let (mut distances, scale) = (places.clone(), unit.bytes(1, old)?);
        distances.iter_mut().try_for_each(|place| product(*place, scale).map(|bytes| *place = bytes))?;
        block(old, len)?.scattered(distances)?
    } else {
        let mut outcome = Ok(());
        let blocks =
            blocks.map(|((&place, &len), old)| Ok(block(old, len)?.shifted(unit.bytes(place, old)?)));
        let shape =
            Shape::joined_one_by_one(blocks.map_while(|it| it.map_err(|error| outcome = Err(error)).ok()));
        outcome.map(|()| shape)?
    };
    let shape = if is_mixed { shape.padded() } else { shape };
    let shape = if has_one_length && olds[0].shape.size > 0 { shape } else { shape.unless_empty() };
    let shape = shape.resized(shape.lower_bound(), shape.extent());
    let counts = std::iter::once(places.len() as i64).chain(lengths).map(Count);
    let arguments = counts.chain(places.into_iter().map(|place| unit.argument(place))).collect();
    Ok(Datatype::new(shape, combiner, arguments, olds))
}

pub fn type_indexed(count: i64, lengths: Ints, places: Ints, old: Old, new: New) -> Result<()> {
    new.create(listed(
        COMBINER_INDEXED,
        Unit::Extents,
        count,
        Lengths::Each(lengths),
        places,
        vec![old.get()?],
    )?)
}

pub fn type_create_hindexed(count: i64, lengths: Ints, places: Ints, old: Old, new: New) -> Result<()> {
    new.create(listed(
        COMBINER_HINDEXED,
        Unit::Bytes,
        count,
        Lengths::Each(lengths),
        places,
        vec![old.get()?],
    )?)
}

pub fn type_create_indexed_block(count: i64, len: i64, places: Ints, old: Old, new: New) -> Result<()> {
    new.create(listed(
        COMBINER_INDEXED_BLOCK,
        Unit::Extents,
        count,
        Lengths::Same(len),
        places,
        vec![old.get()?],
    )?)
}

pub fn type_create_hindexed_block(count: i64, len: i64, places: Ints, old: Old, new: New) -> Result<()> {
    new.create(listed(
        COMBINER_HINDEXED_BLOCK,
        Unit::Bytes,
        count,
        Lengths::Same(len),
        places,
        vec![old.get()?],
    )?)
}

pub fn type_create_struct(
    count: i64,
    lengths: Ints,
    places: Ints,
    olds: Handles<Datatype>,
    new: New,
) -> Result<()> {
    let olds = (0..natural(count, ERR_COUNT, "The count")?).map(|index| olds.get(index)?.get());
    let olds = olds.collect::<Result<_>>()?;
    new.create(listed(COMBINER_STRUCT, Unit::Bytes, count, Lengths::Each(lengths), places, olds)?)
}

pub fn type_create_resized(old: Old, lower_bound: i64, extent: i64, new: New) -> Result<()> {
    let old = old.get()?;
    let shape = old.shape.resized(product(lower_bound, 1)?, product(extent, 1)?);
    new.create(Datatype::new(shape, COMBINER_RESIZED, vec![Address(lower_bound), Address(extent)], vec![old]))
}

pub fn type_dup(handle: Old, new: New) -> Result<()> {
    let old = handle.get()?;
    let duplicate = Datatype::new(old.shape.clone(), COMBINER_DUP, Vec::new(), vec![old.clone()]);
    duplicate.committed.set(old.committed.get());
    attribute::copy_all(handle, &duplicate)?;
    new.create(duplicate)
}

pub fn type_commit(datatype: Slot<Datatype>) -> Result<()> {
    datatype.handle()?.get()?.committed.set(true);
    Ok(())
}

pub fn type_free(datatype: Slot<Datatype>) -> Result<()> {
    Datatype::release(datatype.handle()?)?;
    datatype.set(Handle::NULL)
}
