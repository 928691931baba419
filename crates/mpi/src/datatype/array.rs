//! Datatypes for a part of a multidimensional array.

use super::Argument::{Count, Int};
use super::shape::product;
use super::{Datatype, Shape};
use crate::abi::{Ints, Slot};
use crate::constants::*;
use crate::error::{Result, bail, ensure, index};
use crate::handle::Handle;
use std::rc::Rc;

/// The indices taken along one dimension: `block` of them from `start`, and again every `period`.
struct Selection {
    size: i64,
    start: i64,
    block: i64,
    period: i64,
}

fn select(element: &Shape, mut dimensions: Vec<Selection>, order: i32) -> Result<Shape> {
    ensure!(!dimensions.is_empty(), ERR_ARG, "An array needs at least one dimension.");
    match order {
        ORDER_FORTRAN => {}
        ORDER_C => dimensions.reverse(),
        _ => bail!(ERR_ARG, "The order is {order}, and must be MPI_ORDER_C or MPI_ORDER_FORTRAN."),
    }
    dimensions.into_iter().try_fold(element.clone(), |inner, Selection { size, start, block, period }| {
        let step = inner.extent();
        let (rest, extent) = ((size - start).max(0), product(size, step)?);
        let (periods, left_over) = (rest / period, rest % period);
        let whole = inner.contiguous(block as usize)?.repeated(periods as usize, product(period, step)?)?;
        let last = inner.contiguous(left_over.min(block) as usize)?.shifted(periods * period * step);
        Ok(Shape::joined(&[whole, last]).shifted(product(start, step)?).resized(0, extent))
    })
}

pub fn type_create_subarray(
    dimensions: i32,
    sizes: Ints,
    subsizes: Ints,
    starts: Ints,
    order: i32,
    old: Handle<Datatype>,
    new: Slot<Datatype>,
) -> Result<()> {
    let old = old.get()?;
    new.create(subarray(
        [sizes.read(dimensions)?, subsizes.read(dimensions)?, starts.read(dimensions)?],
        order,
        old,
    )?)
}

pub(super) fn subarray(
    [sizes, subsizes, starts]: [Vec<i64>; 3],
    order: i32,
    old: Rc<Datatype>,
) -> Result<Datatype> {
    let mut selections = Vec::new();
    for ((&size, &block), &start) in sizes.iter().zip(&subsizes).zip(&starts) {
        let inside = size >= 0 && (0..=size).contains(&block) && (0..=size - block).contains(&start);
        ensure!(inside, ERR_ARG, "{block} indices from {start} are not within a dimension of {size}.");
        selections.push(Selection { size, start, block, period: size.max(1) });
    }
    let shape = select(&old.shape, selections, order)?;
    let mut arguments = vec![Int(sizes.len() as i64)];
    arguments.extend([sizes, subsizes, starts].concat().into_iter().map(Count));
    arguments.push(Int(order.into()));
    Ok(Datatype::new(shape, COMBINER_SUBARRAY, arguments, vec![old]))
}

pub fn type_create_darray(
    ranks: i32,
    rank: i32,
    dimensions: i32,
    sizes: Ints,
    distributions: Ints,
    blocks: Ints,
    grid: Ints,
    order: i32,
    old: Handle<Datatype>,
    new: Slot<Datatype>,
) -> Result<()> {
    let old = old.get()?;
    let lists = [
        sizes.read(dimensions)?,
        distributions.read(dimensions)?,
        blocks.read(dimensions)?,
        grid.read(dimensions)?,
    ];
    new.create(darray(ranks, rank, lists, order, old)?)
}

pub(super) fn darray(
    ranks: i32,
    rank: i32,
    [sizes, distributions, blocks, grid]: [Vec<i64>; 4],
    order: i32,
    old: Rc<Datatype>,
) -> Result<Datatype> {
    let cells = grid.iter().try_fold(1_i64, |cells, &side| cells.checked_mul(side).filter(|_| side > 0));
    ensure!(cells == Some(ranks.into()), ERR_ARG, "A grid of {grid:?} does not have {ranks} ranks.");
    index(rank, ranks as usize, ERR_RANK, "The rank")?;

    let (mut selections, mut stride) = (Vec::new(), i64::from(ranks));
    for (dimension, (&size, &side)) in sizes.iter().zip(&grid).enumerate() {
        ensure!(size >= 0, ERR_ARG, "A dimension has the size {size}.");
        let even_share = ((size + side - 1) / side).max(1);
        let block = match (distributions[dimension] as i32, blocks[dimension] as i32) {
            (DISTRIBUTE_NONE, _) | (DISTRIBUTE_BLOCK, DISTRIBUTE_DFLT_DARG) => even_share,
            (DISTRIBUTE_CYCLIC, DISTRIBUTE_DFLT_DARG) => 1,
            (DISTRIBUTE_BLOCK, block) if i64::from(block) >= even_share => block.into(),
            (DISTRIBUTE_CYCLIC, block) if block > 0 => block.into(),
            (how, block) => {
                bail!(ERR_ARG, "Distribution {how} with blocks of {block} cannot cover {size} indices.")
            }
        };
        // The grid of ranks is row-major, whatever the array's order.
        stride /= side;
        let coordinate = i64::from(rank) / stride % side;
        selections.push(Selection { size, start: coordinate * block, block, period: side * block });
    }
    let shape = select(&old.shape, selections, order)?;
    let mut arguments = vec![Int(ranks.into()), Int(rank.into()), Int(sizes.len() as i64)];
    arguments.extend(sizes.into_iter().map(Count));
    arguments.extend([distributions, blocks, grid, vec![order.into()]].concat().into_iter().map(Int));
    Ok(Datatype::new(shape, COMBINER_DARRAY, arguments, vec![old]))
}
