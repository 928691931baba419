//! libmpi: MPI with MPICH's ABI, on top of `regrow_rank`, which knows only world ranks and bytes.
//!
//! The entry points are generated from `table/calls.txt`, which also says which module serves each call.
//!
//! Replay runs this code again, so it must be deterministic given `regrow_rank`'s answers: no clock, no
//! hash order, no address in any decision. All of its state is ordinary memory, which checkpoints capture.
//! The library is preloaded into programs that never use MPI, so it does nothing until it is called.

#![allow(clippy::too_many_arguments, reason = "the MPI standard fixes the signatures")]

mod abi;
mod attribute;
mod collective;
mod comm;
mod datatype;
mod environment;
mod error;
mod exports;
mod global;
mod group;
mod handle;
mod info;
mod io;
mod op;
mod point;
mod progress;
mod request;
mod scratch;
mod status;
mod topology;
mod window;

/// MPI's named constants, without `MPI_`.
#[allow(dead_code, reason = "the table also has those that only programs use")]
mod constants {
    include!(concat!(env!("OUT_DIR"), "/constants.rs"));
}
