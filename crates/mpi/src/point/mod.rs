//! Point-to-point communication.

pub mod buffers;
mod incoming;
pub mod probe;
pub mod receive;
pub mod send;
pub mod to_self;

use regrow_rank::{Address, Pattern};

pub use incoming::{Incoming, truncated};

use crate::comm::Comm;
use crate::constants::{ANY_SOURCE, ANY_TAG, ERR_RANK, ERR_TAG, PROC_NULL};
use crate::error::{Result, index, natural};
use crate::status::Status;

/// `None` for `MPI_PROC_NULL`.
#[inline(always)]
fn address(comm: &Comm, destination: i32, tag: i32) -> Result<Option<Address>> {
    if destination == PROC_NULL {
        return Ok(None);
    }
    natural(tag, ERR_TAG, "The tag")?;
    let to = comm.peers().world_rank(index(destination, comm.peers().len(), ERR_RANK, "The destination")?);
    Ok(Some(Address { to, context: comm.context.get().point_to_point(), tag }))
}

/// `None` for `MPI_PROC_NULL`.
#[inline(always)]
fn pattern(comm: &Comm, source: i32, tag: i32) -> Result<Option<Pattern>> {
    let source = match source {
        PROC_NULL => return Ok(None),
        ANY_SOURCE => None,
        _ => Some(comm.peers().world_rank(index(source, comm.peers().len(), ERR_RANK, "The source")?)),
    };
    let tag = if tag == ANY_TAG { None } else { Some(natural(tag, ERR_TAG, "The tag")? as i32) };
    Ok(Some(Pattern { source, context: comm.context.get().point_to_point(), tag }))
}

#[inline(always)]
fn status(comm: &Comm, matched: regrow_rank::Status) -> Status {
    if matched.cancelled {
        return Status { cancelled: true, ..Status::EMPTY };
    }
    let source = comm.peers().rank_of(matched.source).expect("only peers send in a communicator's context");
    Status { source: source as i32, tag: matched.tag, bytes: matched.len, cancelled: false }
}
