//! Cartesian topologies: grids in row-major order.

use std::rc::Rc;

use super::{Neighbors, Topology};
use crate::abi::fortran::is_true;
use crate::abi::{Ints, Out, Slot};
use crate::comm::{Comm, create};
use crate::constants::*;
use crate::error::{Result, bail, ensure, index, natural};
use crate::handle::Handle;

pub struct Grid(Vec<Axis>);

#[derive(Clone, Copy)]
struct Axis {
    len: usize,
    periodic: bool,
}

impl Axis {
    /// The coordinate on the axis that `coordinate` stands for, if any.
    fn wrap(self, coordinate: i64) -> Option<usize> {
        let wrapped = coordinate.rem_euclid(self.len as i64);
        (self.periodic || wrapped == coordinate).then_some(wrapped as usize)
    }
}

impl Grid {
    /// The grid and its size, which must fit in `comm`.
    fn read(comm: &Comm, dimensions: i32, lens: Ints, periodic: Ints) -> Result<(Self, usize)> {
        let lens = lens.read(natural(dimensions, ERR_DIMS, "The number of dimensions")?)?;
        ensure!(lens.iter().all(|&len| len > 0), ERR_DIMS, "The dimensions {lens:?} are not all positive.");
        let (size, ranks) =
            (lens.iter().fold(1_usize, |size, &len| size.saturating_mul(len as usize)), comm.group.len());
        ensure!(
            size <= ranks,
            ERR_ARG,
            "A grid of {lens:?} is larger than the communicator's {ranks} ranks."
        );
        let axes = lens.into_iter().zip(periodic.read(dimensions)?);
        Ok((
            Self(
                axes.map(|(len, periodic)| Axis { len: len as usize, periodic: is_true(periodic) }).collect(),
            ),
            size,
        ))
    }

    fn of(comm: &Comm) -> Result<&Self> {
        match Topology::of(comm)? {
            Topology::Cartesian(grid) => Ok(grid),
            _ => bail!(ERR_TOPOLOGY, "The communicator's topology is not Cartesian."),
        }
    }

    /// How far apart in rank two neighbours along an axis are.
    fn stride(&self, axis: usize) -> usize {
        self.0[axis + 1..].iter().map(|axis| axis.len).product()
    }

    fn coordinate(&self, rank: usize, axis: usize) -> usize {
        rank / self.stride(axis) % self.0[axis].len
    }

    fn coordinates(&self, rank: usize) -> impl Iterator<Item = usize> {
        (0..self.0.len()).map(move |axis| self.coordinate(rank, axis))
    }

    fn shift(&self, rank: usize, axis: usize, by: i64) -> Option<usize> {
        let here = self.coordinate(rank, axis);
        let there = self.0[axis].wrap(here as i64 + by)?;
        Some(rank + there * self.stride(axis) - here * self.stride(axis))
    }

    pub(super) fn neighbors(&self, rank: usize) -> Neighbors {
        let along = |axis| [-1, 1].map(|by| self.shift(rank, axis, by));
        let destinations: Vec<_> = (0..self.0.len()).flat_map(along).collect();
        // One rank may be both neighbours on a short ring. It sends downwards first, which arrives from above.
        let sources = (0..destinations.len()).map(|block| (block ^ 1, destinations[block ^ 1])).collect();
        Neighbors { sources, destinations }
    }

    fn check_room(&self, room: i32) -> Result<()> {
        let needed = self.0.len();
        ensure!(
            i64::from(room) >= needed as i64,
            ERR_ARG,
            "The grid has {needed} dimensions, and there is room for {room}."
        );
        Ok(())
    }
}

/// Extends the rising factors in `chosen` by `count` more, whose product is `rest`, in every way that could be
/// as balanced as `best`. Of equally balanced ways the last wins, which has the greatest small factors.
fn balance(rest: usize, count: usize, divisors: &[usize], chosen: &mut Vec<usize>, best: &mut Vec<usize>) {
    if count == 1 {
        let smallest = chosen.first().copied().unwrap_or(rest);
        if best.is_empty() || rest - smallest <= best[0] - best[best.len() - 1] {
            *best = std::iter::once(rest).chain(chosen.iter().rev().copied()).collect();
        }
        return;
    }
    for (index, &factor) in divisors.iter().enumerate() {
        if factor.saturating_pow(count as u32) > rest {
            break;
        }
        if rest.is_multiple_of(factor) {
            chosen.push(factor);
            balance(rest / factor, count - 1, &divisors[index..], chosen, best);
            chosen.pop();
        }
    }
}

/// `count` factors of `product` in falling order, with the first and the last as close as they can be.
/// They are those that MPICH chooses, since a model's results depend on its grid of ranks.
fn factorize(product: usize, count: usize) -> Option<Vec<usize>> {
    if product == 1 || count == 0 {
        return (product == 1).then(|| vec![1; count]);
    }
    let divisors: Vec<_> = (1..=product.isqrt()).filter(|&divisor| product.is_multiple_of(divisor)).collect();
    let (mut primes, mut rest) = (Vec::new(), product);
    for &divisor in &divisors[1..] {
        while rest.is_multiple_of(divisor) {
            primes.push(divisor);
            rest /= divisor;
        }
    }
    // What is left is a prime above the square root. It is the first factor, and the others are balanced alone.
    if rest > 1 && count > 1 {
        return Some([vec![rest], factorize(product / rest, count - 1)?].concat());
    }
    let mut best = Vec::new();
    if rest == 1 && primes.len() <= count {
        best.extend(primes.into_iter().rev());
        best.resize(count, 1);
    } else {
        balance(product, count, &divisors, &mut Vec::new(), &mut best);
    }
    Some(best)
}

pub fn dims_create(size: i32, dimensions: i32, lens: Ints) -> Result<()> {
    ensure!(size > 0, ERR_ARG, "The number of ranks is {size}, and must be positive.");
    let given = lens.read(natural(dimensions, ERR_DIMS, "The number of dimensions")?)?;
    let mut rest = size as usize;
    for &len in given.iter().filter(|&&len| len != 0) {
        ensure!(
            len > 0 && rest.is_multiple_of(len as usize),
            ERR_DIMS,
            "{size} ranks do not fit a grid of {given:?}."
        );
        rest /= len as usize;
    }
    let free: Vec<_> = (0..given.len()).filter(|&axis| given[axis] == 0).collect();
    let Some(factors) = factorize(rest, free.len()) else {
        bail!(ERR_DIMS, "{size} ranks do not fit a grid of {given:?}.");
    };
    free.into_iter().zip(factors).try_for_each(|(axis, len)| lens.set(axis, len))
}

pub fn cart_create(
    comm: Handle<Comm>,
    dimensions: i32,
    lens: Ints,
    periodic: Ints,
    _reorder: bool,
    out: Slot<Comm>,
) -> Result<()> {
    let comm = Comm::intra(comm)?;
    let (grid, size) = Grid::read(&comm, dimensions, lens, periodic)?;
    Topology::Cartesian(grid).create(&comm, size, out)
}

pub fn cart_map(comm: Handle<Comm>, dimensions: i32, lens: Ints, periodic: Ints, rank: Out) -> Result<()> {
    let comm = Comm::intra(comm)?;
    super::map(&comm, Grid::read(&comm, dimensions, lens, periodic)?.1, rank)
}

pub fn cartdim_get(comm: Handle<Comm>, dimensions: Out) -> Result<()> {
    dimensions.set(Grid::of(&*comm.get()?)?.0.len())
}

pub fn cart_get(comm: Handle<Comm>, room: i32, lens: Ints, periodic: Ints, coordinates: Ints) -> Result<()> {
    let comm = comm.get()?;
    let grid = Grid::of(&comm)?;
    grid.check_room(room)?;
    lens.write(grid.0.iter().map(|axis| axis.len))?;
    periodic.write(grid.0.iter().map(|axis| axis.periodic))?;
    coordinates.write(grid.coordinates(comm.rank))
}

pub fn cart_rank(comm: Handle<Comm>, coordinates: Ints, out: Out) -> Result<()> {
    let comm = comm.get()?;
    let mut rank = 0;
    for (position, axis) in Grid::of(&comm)?.0.iter().enumerate() {
        let coordinate = coordinates.get(position)?;
        let Some(wrapped) = axis.wrap(coordinate) else {
            bail!(
                ERR_ARG,
                "Coordinate {coordinate} is outside a dimension of {} that is not periodic.",
                axis.len
            );
        };
        rank = rank * axis.len + wrapped;
    }
    out.set(rank)
}

pub fn cart_coords(comm: Handle<Comm>, rank: i32, room: i32, coordinates: Ints) -> Result<()> {
    let comm = comm.get()?;
    let grid = Grid::of(&comm)?;
    grid.check_room(room)?;
    coordinates.write(grid.coordinates(index(rank, comm.group.len(), ERR_RANK, "The rank")?))
}

pub fn cart_shift(comm: Handle<Comm>, axis: i32, by: i32, source: Out, destination: Out) -> Result<()> {
    let comm = comm.get()?;
    let grid = Grid::of(&comm)?;
    let axis = index(axis, grid.0.len(), ERR_ARG, "The direction")?;
    let shifted = |by| grid.shift(comm.rank, axis, by).map_or(PROC_NULL, |rank| rank as i32);
    source.set(shifted(-i64::from(by)))?;
    destination.set(shifted(by.into()))
}

pub fn cart_sub(comm: Handle<Comm>, keep: Ints, out: Slot<Comm>) -> Result<()> {
    let comm = comm.get()?;
    let grid = Grid::of(&comm)?;
    let keep = keep.read(grid.0.len())?;
    let (kept, dropped): (Vec<_>, Vec<_>) = (0..keep.len()).partition(|&axis| is_true(keep[axis]));
    if kept.is_empty() {
        // As in MPICH, a grid of no dimensions has one rank, and the others get no communicator.
        return Topology::Cartesian(Grid(Vec::new())).create(&comm, 1, out);
    }
    let with_us = |&rank: &usize| {
        dropped.iter().all(|&axis| grid.coordinate(rank, axis) == grid.coordinate(comm.rank, axis))
    };
    let group = (0..comm.group.len()).filter(with_us).map(|rank| comm.group.world_rank(rank)).collect();
    let topology = Topology::Cartesian(Grid(kept.into_iter().map(|axis| grid.0[axis]).collect()));
    let child = comm.child(create::agree_on_context(&comm)?, Rc::new(group));
    Comm::give(child.map(|child| child.with_topology(topology)), out)
}

#[cfg(test)]
mod tests {
    use super::factorize;

    #[test]
    fn grids_are_as_square_as_they_can_be() {
        assert_eq!(factorize(4096, 2), Some(vec![64, 64]));
        assert_eq!(factorize(72, 2), Some(vec![9, 8]));
        assert_eq!(factorize(1000, 3), Some(vec![10, 10, 10]));
        assert_eq!(factorize(5040, 3), Some(vec![21, 16, 15]));
        assert_eq!(factorize(7, 3), Some(vec![7, 1, 1]));
        assert_eq!(factorize(2, 0), None);
    }
}
