//! The calls that move data. They check their arguments, and leave an operation to the epoch that covers its target.

use std::rc::Rc;

use regrow_rank::Payload;

use super::operation::{Change, Operation, Region};
use super::{Win, active, passive};
use crate::abi::{Buffer, Slot};
use crate::constants::*;
use crate::datatype::{Data, Datatype, Element, Shape, product};
use crate::error::{Result, bail, ensure, natural};
use crate::handle::Handle;
use crate::op::{self, Op};
use crate::request::{self, Request, State};

type Type = Handle<Datatype>;

/// A call's arguments that describe its target.
struct Target {
    win: Rc<Win>,
    /// `None` for `MPI_PROC_NULL`.
    rank: Option<usize>,
    region: Region,
}

impl Target {
    fn new(rank: i32, displacement: i64, count: i64, datatype: Type, win: Handle<Win>) -> Result<Self> {
        let win = win.get()?;
        let (rank, count) = (win.target(rank)?, natural(count, ERR_COUNT, "The target's count")?);
        let shape = Datatype::of_items(count, datatype)?.shape.clone();
        for bytes in [shape.size as i64, shape.extent()] {
            product(count as i64, bytes).map_err(|error| error.with_class(ERR_COUNT))?;
        }
        let mut region = Region { offset: 0, count, shape };
        if let Some(rank) = rank.filter(|_| region.len() > 0) {
            let extent = win.extents.get().expect("the program has its handle")[rank];
            region.offset = product(displacement, extent.unit).map_err(|it| it.with_class(ERR_RMA_RANGE))?;
            if !win.memory.is_dynamic() {
                natural(displacement, ERR_DISP, "The displacement")?;
                let span = region.span();
                ensure!(
                    span.start >= 0 && span.end <= extent.len,
                    ERR_RMA_RANGE,
                    "The operation names bytes {} to {} of rank {rank}'s window, which has {}.",
                    span.start,
                    span.end - 1,
                    extent.len
                );
            }
        }
        Ok(Self { win, rank, region })
    }

    /// The change that `op` makes here with an operand of this shape.
    fn accumulation(&self, op: Handle<Op>, operand: Option<&Data>) -> Result<Change> {
        let Op::Predefined(op) = *op.get()? else {
            bail!(ERR_OP, "One-sided calls take only predefined operations.");
        };
        let shape = &self.region.shape;
        if self.region.len() == 0 {
            return Ok(Change::Accumulate(op));
        }
        op::kernel(op, shape)?;
        let kind = |shape: &Shape| shape.signature.element().map(|it| (it.size(), it.part().is_real()));
        let operand = operand.filter(|it| op != REPLACE && it.len() > 0);
        ensure!(
            operand.is_none_or(|operand| kind(&operand.datatype().shape) == kind(shape)),
            ERR_TYPE,
            "The origin's and the target's datatypes are not made of the same predefined one."
        );
        Ok(Change::Accumulate(op))
    }

    fn begin(
        self,
        change: Change,
        operand: &dyn Payload,
        result: Option<Data>,
        request: Option<Slot<Request>>,
    ) -> Result<()> {
        let (Self { win, rank, region }, mut answer) = (self, None);
        if let Some(target) = rank {
            let (len, operand_len) = (region.len(), operand.size());
            ensure!(
                operand_len <= len || change == Change::Swap,
                ERR_TRUNCATE,
                "The origin gives {operand_len} bytes, and the target has room for {len}."
            );
            let room = result.as_ref().map_or(len, Data::len);
            ensure!(
                len <= room,
                ERR_TRUNCATE,
                "The target gives {len} bytes, and the origin has room for {room}."
            );
            let is_passive = win.passive.borrow().covers(target);
            ensure!(
                is_passive || request.is_none(),
                ERR_RMA_SYNC,
                "An operation with a request needs a lock on its target, rank {target}."
            );
            ensure!(
                is_passive || win.active.borrow().covers(target),
                ERR_RMA_SYNC,
                "No epoch gives access to rank {target}. Open one with a fence, a lock or MPI_Win_start."
            );
            let operation = Operation { region, change, fetches: result.is_some(), operand_len };
            if len > 0 && is_passive {
                answer = passive::begin(&win, target, &operation, operand, result)?;
            } else if len > 0 {
                active::begin(&win, target, &operation, operand, result);
            }
        }
        request.map_or(Ok(()), |out| request::give(answer.map_or(State::DONE, State::Fetching), out))
    }
}

/// Defines a call and its form with a request, from a body that begins the operation.
macro_rules! with_and_without_request {
    ($plain:ident, $requesting:ident, ($($name:ident: $kind:ty),* $(,)?), $request:ident => $body:expr) => {
        pub fn $plain($($name: $kind),*) -> Result<()> {
            let $request = None;
            $body
        }

        pub fn $requesting($($name: $kind,)* request: Slot<Request>) -> Result<()> {
            let $request = Some(request);
            $body
        }
    };
}

with_and_without_request!(put, rput, (
    origin: Buffer, origin_count: i64, origin_type: Type,
    rank: i32, displacement: i64, count: i64, datatype: Type, win: Handle<Win>,
), request => {
    let target = Target::new(rank, displacement, count, datatype, win)?;
    target.begin(Change::Put, &Data::new(origin, origin_count, origin_type)?, None, request)
});

with_and_without_request!(get, rget, (
    result: Buffer, result_count: i64, result_type: Type,
    rank: i32, displacement: i64, count: i64, datatype: Type, win: Handle<Win>,
), request => {
    let target = Target::new(rank, displacement, count, datatype, win)?;
    target.begin(Change::None, &[], Some(Data::new(result, result_count, result_type)?), request)
});

with_and_without_request!(accumulate, raccumulate, (
    origin: Buffer, origin_count: i64, origin_type: Type,
    rank: i32, displacement: i64, count: i64, datatype: Type, op: Handle<Op>, win: Handle<Win>,
), request => {
    let target = Target::new(rank, displacement, count, datatype, win)?;
    ensure!(op.raw() != NO_OP, ERR_OP, "MPI_NO_OP is only for calls that fetch.");
    let operand = Data::new(origin, origin_count, origin_type)?;
    let change = target.accumulation(op, Some(&operand))?;
    target.begin(change, &operand, None, request)
});

with_and_without_request!(get_accumulate, rget_accumulate, (
    origin: Buffer, origin_count: i64, origin_type: Type, result: Buffer, result_count: i64, result_type: Type,
    rank: i32, displacement: i64, count: i64, datatype: Type, op: Handle<Op>, win: Handle<Win>,
), request => {
    let target = Target::new(rank, displacement, count, datatype, win)?;
    let operand = (op.raw() != NO_OP).then(|| Data::new(origin, origin_count, origin_type)).transpose()?;
    let (change, result) = (target.accumulation(op, operand.as_ref())?, Data::new(result, result_count, result_type)?);
    target.begin(change, operand.as_ref().map_or(&[], |operand| operand), Some(result), request)
});

pub fn fetch_and_op(
    origin: Buffer,
    result: Buffer,
    datatype: Type,
    rank: i32,
    displacement: i64,
    op: Handle<Op>,
    win: Handle<Win>,
) -> Result<()> {
    ensure!(datatype.get()?.is_predefined(), ERR_TYPE, "This call takes only a predefined datatype.");
    get_accumulate(origin, 1, datatype, result, 1, datatype, rank, displacement, 1, datatype, op, win)
}

pub fn compare_and_swap(
    origin: Buffer,
    expected: Buffer,
    result: Buffer,
    datatype: Type,
    rank: i32,
    displacement: i64,
    win: Handle<Win>,
) -> Result<()> {
    let target = Target::new(rank, displacement, 1, datatype, win)?;
    let shape = &target.region.shape;
    let is_whole = |element: Element| element.size() == shape.size && !element.part().is_real();
    ensure!(
        datatype.get()?.is_predefined() && shape.signature.element().is_some_and(is_whole),
        ERR_TYPE,
        "This call takes only a predefined integer, logical or byte."
    );
    let [origin, expected, result] = [origin, expected, result].map(|buffer| Data::new(buffer, 1, datatype));
    let operand = [&*origin?.packed(), &*expected?.packed()].concat();
    target.begin(Change::Swap, &operand, Some(result?), None)
}
