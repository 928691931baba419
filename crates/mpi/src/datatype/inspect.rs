//! What a program may ask about a datatype, and about addresses.

use super::{Argument, Datatype, Recipe};
use crate::abi::{Buffer, Handles, Ints, Out, OutText};
use crate::constants::{COMBINER_NAMED, ERR_ARG, ERR_TYPE, MAX_OBJECT_NAME};
use crate::error::{Result, ensure};
use crate::handle::Handle;

pub fn type_size(datatype: Handle<Datatype>, size: Out) -> Result<()> {
    size.set(datatype.get()?.shape.size)
}

pub fn type_extent(datatype: Handle<Datatype>, extent: Out) -> Result<()> {
    extent.set(datatype.get()?.shape.extent())
}

pub fn type_lb(datatype: Handle<Datatype>, bound: Out) -> Result<()> {
    bound.set(datatype.get()?.shape.lower_bound())
}

pub fn type_ub(datatype: Handle<Datatype>, bound: Out) -> Result<()> {
    bound.set(datatype.get()?.shape.upper_bound())
}

pub fn type_get_extent(datatype: Handle<Datatype>, lower_bound: Out, extent: Out) -> Result<()> {
    type_lb(datatype, lower_bound)?;
    type_extent(datatype, extent)
}

pub fn type_get_true_extent(datatype: Handle<Datatype>, lower_bound: Out, extent: Out) -> Result<()> {
    let datatype = datatype.get()?;
    lower_bound.set(datatype.shape.true_lower_bound())?;
    extent.set(datatype.shape.true_extent())
}

/// A constructor's arguments, sorted into the arrays of `MPI_Type_get_contents`.
#[derive(Default)]
struct Contents {
    ints: Vec<i64>,
    addresses: Vec<i64>,
    large_counts: Vec<i64>,
}

impl Contents {
    fn of(recipe: &Recipe) -> Self {
        let too_large =
            |argument: &_| matches!(*argument, Argument::Count(count) if i32::try_from(count).is_err());
        let large = recipe.arguments.iter().any(too_large);
        let mut contents = Self::default();
        for argument in &recipe.arguments {
            match *argument {
                Argument::Count(value) | Argument::Address(value) if large => {
                    contents.large_counts.push(value)
                }
                Argument::Int(value) | Argument::Count(value) => contents.ints.push(value),
                Argument::Address(value) => contents.addresses.push(value),
            }
        }
        contents
    }

    fn classic(recipe: &Recipe) -> Result<Self> {
        let contents = Self::of(recipe);
        ensure!(
            contents.large_counts.is_empty(),
            ERR_TYPE,
            "The datatype has large counts. Use the call's _c form."
        );
        Ok(contents)
    }

    fn write(
        self,
        recipe: &Recipe,
        room: [i64; 3],
        ints: Ints,
        addresses: Ints,
        olds: Handles<Datatype>,
    ) -> Result<()> {
        ensure!(recipe.combiner != COMBINER_NAMED, ERR_TYPE, "A predefined datatype has no contents.");
        let needed = [self.ints.len(), self.addresses.len(), recipe.datatypes.len()];
        let fits = room.iter().zip(needed).all(|(&room, needed)| room >= needed as i64);
        ensure!(fits, ERR_ARG, "The arrays have room for {room:?}, and {needed:?} are needed.");
        ints.write(self.ints)?;
        addresses.write(self.addresses)?;
        recipe.datatypes.iter().enumerate().try_for_each(|(index, old)| olds.set(index, Handle::share(old)))
    }
}

pub fn type_get_envelope(
    handle: Handle<Datatype>,
    ints: Out,
    addresses: Out,
    olds: Out,
    combiner: Out,
) -> Result<()> {
    Contents::classic(&handle.get()?.recipe)?;
    // There are no large counts, so their number may be written anywhere that is overwritten later.
    type_get_envelope_c(handle, ints, addresses, combiner, olds, combiner)
}

pub fn type_get_envelope_c(
    datatype: Handle<Datatype>,
    ints: Out,
    addresses: Out,
    large_counts: Out,
    olds: Out,
    combiner: Out,
) -> Result<()> {
    let recipe = &datatype.get()?.recipe;
    let contents = Contents::of(recipe);
    ints.set(contents.ints.len())?;
    addresses.set(contents.addresses.len())?;
    large_counts.set(contents.large_counts.len())?;
    olds.set(recipe.datatypes.len())?;
    combiner.set(recipe.combiner)
}

pub fn type_get_contents(
    datatype: Handle<Datatype>,
    max_ints: i32,
    max_addresses: i32,
    max_olds: i32,
    ints: Ints,
    addresses: Ints,
    olds: Handles<Datatype>,
) -> Result<()> {
    let recipe = &datatype.get()?.recipe;
    Contents::classic(recipe)?.write(
        recipe,
        [max_ints, max_addresses, max_olds].map(i64::from),
        ints,
        addresses,
        olds,
    )
}

pub fn type_get_contents_c(
    datatype: Handle<Datatype>,
    max_ints: i64,
    max_addresses: i64,
    max_large_counts: i64,
    max_olds: i64,
    ints: Ints,
    addresses: Ints,
    large_counts: Ints,
    olds: Handles<Datatype>,
) -> Result<()> {
    let recipe = &datatype.get()?.recipe;
    let contents = Contents::of(recipe);
    let needed = contents.large_counts.len();
    ensure!(
        max_large_counts >= needed as i64,
        ERR_ARG,
        "There are {needed} large counts, and room for fewer."
    );
    large_counts.write(contents.large_counts.iter().copied())?;
    contents.write(recipe, [max_ints, max_addresses, max_olds], ints, addresses, olds)
}

pub fn type_get_name(datatype: Handle<Datatype>, name: OutText, len: Out) -> Result<()> {
    name.set_with_len(&datatype.get()?.name.borrow(), MAX_OBJECT_NAME, len)
}

pub fn type_set_name(datatype: Handle<Datatype>, name: String) -> Result<()> {
    datatype.get()?.name.replace(name);
    Ok(())
}

/// Fortran's `MPI_ADDRESS` has room for the low half only, which is enough to take differences.
pub fn get_address(location: Buffer, address: Out) -> Result<()> {
    address.set_wrapping(location.address().expose_provenance() as i64)
}

pub fn aint_add(base: i64, displacement: i64) -> i64 {
    base.wrapping_add(displacement)
}

pub fn aint_diff(later: i64, earlier: i64) -> i64 {
    later.wrapping_sub(earlier)
}
