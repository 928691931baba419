//! Reduction operations.

mod kernels;
mod numbers;

use std::cell::RefCell;
use std::rc::Rc;

use crate::abi::{Buffer, Callback, Closure, Out, Slot, Word};
use crate::constants::*;
use crate::datatype::{Data, Datatype, Shape};
use crate::error::{Error, Result, ensure};
use crate::handle::{Handle, object};
use crate::scratch::Scratch;
use kernels::Kernel;

/// C++'s way in: the operands, their count and datatype, and the program's function.
pub type OpProxy = unsafe extern "C" fn(*const u8, *mut u8, i32, i32, *mut u8);
/// The count is an `int` unless the function came from `MPI_Op_create_c`.
type Function = unsafe extern "C" fn(*const u8, *mut u8, &mut i64, &mut i64);
/// The operands, their count and datatype, and the state.
type WithState = unsafe extern "C" fn(*const u8, *mut u8, i64, i32, i64);

pub enum Op {
    Predefined(i32),
    Program { function: Callback, commutes: bool, convention: RefCell<Convention> },
}

/// How a program's function is called.
#[derive(Clone)]
pub enum Convention {
    Standard,
    Proxy(OpProxy),
    Closure(Rc<Closure>),
}

object!(Op, "operation", OP_NULL, ERR_OP, |raw| (MAX..=NO_OP).contains(&raw).then_some(Op::Predefined(raw)));

impl Op {
    pub fn call_through(&self, through: OpProxy) {
        if let Self::Program { convention, .. } = self {
            convention.replace(Convention::Proxy(through));
        }
    }
}

/// The loop of a predefined operation.
pub fn kernel(op: i32, shape: &Shape) -> Result<Kernel> {
    kernels::find(op, shape)
        .ok_or_else(|| Error::new(ERR_OP, "MPI does not define this operation on this datatype."))
}

/// An operation that suits a datatype, ready to apply to packed bytes.
pub struct Reducer {
    datatype: Rc<Datatype>,
    method: Method,
}

enum Method {
    Kernel(Kernel),
    /// The function is given the datatype's handle, so this has a copy of it. The program may free its own meanwhile.
    Program {
        function: Callback,
        convention: Convention,
        datatype: Handle<Datatype>,
    },
}

impl Reducer {
    pub fn new(op: Handle<Op>, handle: Handle<Datatype>) -> Result<Self> {
        let datatype = Datatype::committed(handle)?;
        let method = match &*op.get()? {
            Op::Program { function, convention, .. } => Method::Program {
                function: *function,
                convention: convention.borrow().clone(),
                datatype: handle.retain(),
            },
            Op::Predefined(op) => Method::Kernel(kernel(*op, &datatype.shape)?),
        };
        Ok(Self { datatype, method })
    }

    /// A program's function may count pairs as numbers or structs as bytes, so it gets whole operands, as under MPICH.
    pub fn may_split(&self) -> bool {
        matches!(self.method, Method::Kernel(_))
    }

    /// The bytes of one packed item. Operands may be split only between items.
    pub fn item_len(&self) -> usize {
        self.datatype.shape.size
    }

    /// Makes `right` into `left op right`.
    pub fn combine(&self, left: &[u8], right: &mut [u8]) {
        if left.is_empty() {
            return;
        }
        match self.method {
            Method::Kernel(kernel) => kernel(left, right),
            Method::Program { function, ref convention, datatype } => {
                // So that the count fits in an int.
                let most = self.item_len().saturating_mul(i32::MAX as usize);
                for (left, right) in left.chunks(most).zip(right.chunks_mut(most)) {
                    self.as_laid_out(left, right, |left, right, mut count| {
                        regrow_rank::wipe_for_callback();
                        // SAFETY: the function is not null, and gets `count` items laid out as its datatype
                        // says. An int is the first half of a wide count on a little-endian machine.
                        unsafe {
                            match convention {
                                Convention::Closure(closure) => function.function::<WithState>()(
                                    left,
                                    right,
                                    count,
                                    datatype.raw(),
                                    closure.state,
                                ),
                                Convention::Proxy(proxy) => {
                                    proxy(left, right, count as i32, datatype.raw(), function.address())
                                }
                                Convention::Standard => function.function::<Function>()(
                                    left,
                                    right,
                                    &mut count,
                                    &mut function.show(datatype.raw()),
                                ),
                            }
                        }
                    });
                }
            }
        }
    }

    /// A program's function expects its operands as they lie in the program's memory, gaps and all.
    fn as_laid_out(&self, left: &[u8], right: &mut [u8], call: impl FnOnce(*const u8, *mut u8, i64)) {
        let (shape, count) = (&self.datatype.shape, left.len() / self.item_len());
        let last = (count as i64 - 1) * shape.extent();
        let lowest = (shape.true_lower_bound() + last.min(0)) & !15;
        let len = shape.true_lower_bound() + shape.true_extent() + last.max(0) - lowest;
        // Room for a whole last item, since a function that assigns structs also writes their padding.
        let len = (len + shape.extent().abs()) as usize;
        let place = |start: *mut u8| {
            // SAFETY: only used on memory that spans the items, while that memory lives.
            let buffer = unsafe { Buffer::from_c(start) };
            (start, Data::of(buffer, count, self.datatype.clone()).expect("the buffer is not null"))
        };
        if shape.extent() == shape.size as i64
            && place(right.as_mut_ptr()).1.contiguous() == Some(right.as_mut_ptr())
        {
            return call(left.as_ptr(), right.as_mut_ptr(), count as i64);
        }
        let mut memory = [Scratch::zeroed(len), Scratch::zeroed(len)];
        let [(left_start, left_data), (right_start, right_data)] =
            memory.each_mut().map(|memory| place(memory.as_mut_ptr().wrapping_offset(-lowest as isize)));
        left_data.unpack(left);
        right_data.unpack(right);
        call(left_start, right_start, count as i64);
        right_data.pack_into(right);
    }
}

impl Drop for Reducer {
    fn drop(&mut self) {
        if let Method::Program { datatype, .. } = self.method
            && !datatype.is_predefined()
        {
            // No call is left that could report the failure of an attribute's callback.
            let _ = Datatype::release(datatype);
        }
    }
}

pub fn op_create(function: Callback, commutes: bool, op: Slot<Op>) -> Result<()> {
    create(function, commutes, Convention::Standard, op)
}

pub fn op_create_x(
    function: Callback,
    destructor: Callback,
    commutes: bool,
    state: Word,
    op: Slot<Op>,
) -> Result<()> {
    let closure = Closure { function, destructor, state: state.value };
    create(function, commutes, Convention::Closure(closure.into()), op)
}

fn create(function: Callback, commutes: bool, convention: Convention, op: Slot<Op>) -> Result<()> {
    ensure!(!function.is_null(), ERR_ARG, "The operation's function is a null pointer.");
    // It may be of a library that has been loaded since the start.
    regrow_rank::allow_trampolines();
    op.create(Op::Program { function, commutes, convention: convention.into() })
}

pub fn op_free(op: Slot<Op>) -> Result<()> {
    op.free()
}

pub fn op_commutative(op: Handle<Op>, flag: Out) -> Result<()> {
    flag.set(match *op.get()? {
        Op::Predefined(op) => !matches!(op, REPLACE | NO_OP),
        Op::Program { commutes, .. } => commutes,
    })
}

pub fn reduce_local(
    left: Buffer,
    right: Buffer,
    count: i64,
    datatype: Handle<Datatype>,
    op: Handle<Op>,
) -> Result<()> {
    let (left, right) = (Data::new(left, count, datatype)?, Data::new(right, count, datatype)?);
    left.check_apart(&right)?;
    let mut result = right.packed();
    Reducer::new(op, datatype)?.combine(&left.packed(), &mut result);
    result.store();
    Ok(())
}
