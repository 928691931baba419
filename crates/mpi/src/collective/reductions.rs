//! The collectives that combine data.

use super::calls::{Role, check_in_place};
use super::plan::{Plan, Steps};
use super::reduce::{self, Reduction};
use super::{Link, spread};
use crate::abi::{Buffer, Ints};
use crate::comm::Comm;
use crate::constants::ERR_COUNT;
use crate::datatype::{Data, Datatype};
use crate::error::{Result, natural};
use crate::handle::Handle;
use crate::op::{Op, Reducer};
use crate::scratch::Scratch;

type Type = Handle<Datatype>;

/// The bytes from which MPICH takes a reduce-scatter to be long.
const LONG_IN_MPICH: usize = 512 << 10;

/// This rank's operand, which `MPI_IN_PLACE` leaves in the buffer for the result.
fn operand(from: Buffer, to: Buffer, count: i64, datatype: Type, comm: &Comm) -> Result<Data> {
    if check_in_place(comm, from.is_in_place())? {
        return Data::new(to, count, datatype);
    }
    let operand = Data::new(from, count, datatype)?;
    if from == to && comm.remote.is_none() {
        operand.check_apart(&operand)?;
    }
    Ok(operand)
}

/// The reduction of the other group's operands, which each group gets on an intercommunicator.
async fn reduce_across(link: Link<'_>, reducer: &Reducer, operand: &Data) -> Scratch {
    let mut theirs = Scratch::zeroed(operand.len());
    let ours = Reduction::new(link, reducer, operand).reduce(0).await;
    spread::swap_between_groups(link, &ours, &mut theirs).await;
    theirs
}

pub fn reduce(
    from: Buffer,
    to: Buffer,
    count: i64,
    datatype: Type,
    op: Handle<Op>,
    root: i32,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let role = Role::of(&comm, root)?;
    let result = role.is_root().then(|| Data::new(to, count, datatype)).transpose()?;
    let own = match role {
        Role::Root => Some(operand(from, to, count, datatype, &comm)?),
        Role::Member { .. } | Role::RemoteMember { .. } => Some(Data::new(from, count, datatype)?),
        Role::RemoteRoot | Role::Bystander => result.clone(),
    };
    let own = own.map(|own| Reducer::new(op, datatype).map(|reducer| (own, reducer))).transpose()?;
    Ok(Plan::new(comm, async move |link| {
        let Some((own, reducer)) = own.as_ref().filter(|(own, _)| own.len() > 0) else { return };
        let gatherer = match role {
            Role::Root => link.rank(),
            Role::Member { root } => root,
            Role::RemoteMember { .. } => 0,
            Role::RemoteRoot | Role::Bystander => {
                let mut bytes = own.room();
                link.across().receive(0, &mut bytes).await;
                return bytes.store();
            }
        };
        for (first, count) in reduce::portions(link, reducer, own) {
            let bytes = Reduction::new(link, reducer, &own.items(first, count)).reduce(gatherer).await;
            match (role, &result) {
                (Role::RemoteMember { root }, _) if link.rank() == 0 => link.across().send(root, &bytes),
                (_, Some(result)) => result.items(first, count).unpack(&bytes),
                _ => {}
            }
        }
    }))
}

pub fn allreduce(
    from: Buffer,
    to: Buffer,
    count: i64,
    datatype: Type,
    op: Handle<Op>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let (own, result) = (operand(from, to, count, datatype, &comm)?, Data::new(to, count, datatype)?);
    let reducer = Reducer::new(op, datatype)?;
    Ok(Plan::new(comm, async move |link| {
        if link.is_inter() {
            result.unpack(&reduce_across(link, &reducer, &own).await);
        } else if result.len() > 0 {
            for (first, count) in reduce::portions(link, &reducer, &own) {
                let [own, result] = [&own, &result].map(|whole| whole.items(first, count));
                Reduction::new(link, &reducer, &own).allreduce(&result).await;
            }
        }
    }))
}

fn reduce_and_scatter(
    from: Buffer,
    to: Buffer,
    count_of: impl Fn(usize) -> Result<i64>,
    datatype: Type,
    op: Handle<Op>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = comm.get()?;
    let reducer = Reducer::new(op, datatype)?;
    let (mut total, mut boundaries) = (0, vec![0]);
    for member in 0..comm.group.len() {
        total += natural(count_of(member)?, ERR_COUNT, "A count")?;
        boundaries.push(total * reducer.item_len());
    }
    let own = operand(from, to, total as i64, datatype, &comm)?;
    let result = Data::new(to, count_of(comm.rank)?, datatype)?;
    let first = boundaries[comm.rank] / reducer.item_len().max(1);
    Ok(Plan::new(comm, async move |link| {
        let (bytes, start) = match link.is_inter() {
            true => (reduce_across(link, &reducer, &own).await, boundaries[link.rank()]),
            false => (Reduction::new(link, &reducer, &own).reduce_scatter(&boundaries).await, 0),
        };
        let block = &bytes[start..];
        // MPICH leaves a long result in its place among the operand's blocks too, and programs have come to look there.
        if from.is_in_place() && own.len() >= LONG_IN_MPICH {
            own.items(first, result.count()).unpack(block);
        }
        result.unpack(block);
    }))
}

pub fn reduce_scatter(
    from: Buffer,
    to: Buffer,
    counts: Ints,
    datatype: Type,
    op: Handle<Op>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    reduce_and_scatter(from, to, move |member| counts.get(member), datatype, op, comm)
}

pub fn reduce_scatter_block(
    from: Buffer,
    to: Buffer,
    count: i64,
    datatype: Type,
    op: Handle<Op>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    reduce_and_scatter(from, to, move |_| Ok(count), datatype, op, comm)
}

pub fn scan(
    from: Buffer,
    to: Buffer,
    count: i64,
    datatype: Type,
    op: Handle<Op>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = Comm::intra(comm)?;
    let (own, result) = (operand(from, to, count, datatype, &comm)?, Data::new(to, count, datatype)?);
    let reducer = Reducer::new(op, datatype)?;
    Ok(Plan::new(comm, async move |link| {
        let mut bytes = own.to_scratch();
        reduce::scan(link, &reducer, &mut bytes, false).await;
        result.unpack(&bytes);
    }))
}

pub fn exscan(
    from: Buffer,
    to: Buffer,
    count: i64,
    datatype: Type,
    op: Handle<Op>,
    comm: Handle<Comm>,
) -> Result<Plan<impl Steps>> {
    let comm = Comm::intra(comm)?;
    let own = operand(from, to, count, datatype, &comm)?;
    // Rank 0 gets no result, and need not have a buffer for one.
    let result = Data::new(to, if comm.rank == 0 { 0 } else { count }, datatype)?;
    let reducer = Reducer::new(op, datatype)?;
    Ok(Plan::new(comm, async move |link| {
        if let Some(before) = reduce::scan(link, &reducer, &mut own.to_scratch(), true).await {
            result.unpack(&before);
        }
    }))
}
