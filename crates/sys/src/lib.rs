//! The lowest layer of what runs inside a rank, its script and its children: system calls, and what the kernel says of
//! paths and processes. It knows nothing of receipts or of the rules for files.
//!
//! This code runs in signal handlers, in children of `fork` and `vfork`, and inside `malloc`. So it makes its own system
//! calls, leaves `errno` alone, takes no lock and has no thread-local variable.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod buffers;
mod call;
pub mod changes;
pub mod doubt;
pub mod family;
pub mod fork;
pub mod halt;
mod kernel;
pub mod limits;
pub mod loaded;
pub mod loan;
pub mod masks;
pub mod mounts;
mod op;
pub mod paths;
pub mod process;
pub mod procfs;
pub mod role;
pub mod sockets;
pub mod table;
pub mod upcalls;

pub use call::{Returned, Syscall, at, borrow, buffer, failure, raw, returned};
pub use halt::{end_incarnation, halt_by};
pub use kernel::Kernel;
pub use op::{Edited, End, Filled, Look, Made, Op, Place, Target, Transfer, opens_for_change};
pub use role::Role;
