//! The calls on groups. None of them communicates.

use super::Group;
use crate::abi::{Ints, Out, Slot};
use crate::constants::*;
use crate::environment;
use crate::error::{Result, ensure, index};
use crate::handle::Handle;

fn give(members: impl Iterator<Item = u32>, out: Slot<Group>) -> Result<()> {
    let group: Group = members.collect();
    if group.len() == 0 { out.set(Handle::new(GROUP_EMPTY)) } else { out.create(group) }
}

fn rank_or_undefined(group: &Group, world_rank: u32) -> i32 {
    group.rank_of(world_rank).map_or(UNDEFINED, |rank| rank as i32)
}

/// Checks that `ranks` are distinct members, and says for each member whether it is among them.
fn mark(group: &Group, ranks: &[i64]) -> Result<Vec<bool>> {
    let mut marked = vec![false; group.len()];
    for &rank in ranks {
        let again = std::mem::replace(&mut marked[index(rank, group.len(), ERR_RANK, "A rank")?], true);
        ensure!(!again, ERR_RANK, "Rank {rank} is listed twice.");
    }
    Ok(marked)
}

fn include(group: &Group, ranks: &[i64], out: Slot<Group>) -> Result<()> {
    mark(group, ranks)?;
    give(ranks.iter().map(|&rank| group.world_rank(rank as usize)), out)
}

fn exclude(group: &Group, ranks: &[i64], out: Slot<Group>) -> Result<()> {
    give(
        group.members().zip(mark(group, ranks)?).filter(|(_, marked)| !marked).map(|(member, _)| member),
        out,
    )
}

fn expand(group: &Group, count: i32, ranges: Ints) -> Result<Vec<i64>> {
    let mut ranks = Vec::new();
    for &[first, last, stride] in ranges.read(i64::from(count) * 3)?.as_chunks().0 {
        let leads_there = stride != 0 && (last - first) * stride >= 0;
        ensure!(leads_there, ERR_ARG, "A stride of {stride} does not lead from {first} to {last}.");
        for step in 0..=(last - first) / stride {
            ranks.push(index(first + step * stride, group.len(), ERR_RANK, "A rank")? as i64);
        }
    }
    Ok(ranks)
}

pub fn group_size(group: Handle<Group>, size: Out) -> Result<()> {
    size.set(group.get()?.len())
}

pub fn group_rank(group: Handle<Group>, rank: Out) -> Result<()> {
    rank.set(rank_or_undefined(&*group.get()?, environment::world_rank()))
}

pub fn group_translate_ranks(
    from: Handle<Group>,
    count: i32,
    ranks: Ints,
    to: Handle<Group>,
    out: Ints,
) -> Result<()> {
    let (from, to) = (from.get()?, to.get()?);
    let translate = |rank: i64| match rank as i32 {
        PROC_NULL => Ok(PROC_NULL),
        _ => Ok(rank_or_undefined(&to, from.world_rank(index(rank, from.len(), ERR_RANK, "A rank")?))),
    };
    out.write(ranks.read(count)?.into_iter().map(translate).collect::<Result<Vec<_>>>()?)
}

pub fn group_compare(first: Handle<Group>, second: Handle<Group>, result: Out) -> Result<()> {
    result.set(match first.get()?.compare(&*second.get()?) {
        CONGRUENT => IDENT,
        other => other,
    })
}

pub fn group_union(first: Handle<Group>, second: Handle<Group>, out: Slot<Group>) -> Result<()> {
    let (first, second) = (first.get()?, second.get()?);
    give(first.members().chain(second.members().filter(|&member| !first.contains(member))), out)
}

pub fn group_intersection(first: Handle<Group>, second: Handle<Group>, out: Slot<Group>) -> Result<()> {
    let (first, second) = (first.get()?, second.get()?);
    give(first.members().filter(|&member| second.contains(member)), out)
}

pub fn group_difference(first: Handle<Group>, second: Handle<Group>, out: Slot<Group>) -> Result<()> {
    let (first, second) = (first.get()?, second.get()?);
    give(first.members().filter(|&member| !second.contains(member)), out)
}

pub fn group_incl(group: Handle<Group>, count: i32, ranks: Ints, out: Slot<Group>) -> Result<()> {
    include(&*group.get()?, &ranks.read(count)?, out)
}

pub fn group_excl(group: Handle<Group>, count: i32, ranks: Ints, out: Slot<Group>) -> Result<()> {
    exclude(&*group.get()?, &ranks.read(count)?, out)
}

pub fn group_range_incl(group: Handle<Group>, count: i32, ranges: Ints, out: Slot<Group>) -> Result<()> {
    let group = group.get()?;
    include(&group, &expand(&group, count, ranges)?, out)
}

pub fn group_range_excl(group: Handle<Group>, count: i32, ranges: Ints, out: Slot<Group>) -> Result<()> {
    let group = group.get()?;
    exclude(&group, &expand(&group, count, ranges)?, out)
}

pub fn group_free(group: Slot<Group>) -> Result<()> {
    // The constructors return it, and programs free whatever they return.
    if group.handle()?.raw() == GROUP_EMPTY { group.set(Handle::NULL) } else { group.free() }
}
