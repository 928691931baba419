//! Keeps the code that a job runs, so that rebuilding or deleting it changes nothing for the job.
//!
//! **A rank never maps a program or a library from where it was installed. It maps a copy that is kept in the
//! job directory under the digest of its contents.** The first use of a path *pins* it to that copy, for
//! every start of a rank, in every leg. Once a rank runs, the job itself may have made or replaced a file. So
//! it is given a copy of what is there now, and a receipt says which.
//!
//! | Module | What it does |
//! |---|---|
//! | `name`, `form` | name a kept file, and say how it is made from the original |
//! | `store`, `probe` | keep files and pins in the job directory, and notice when that does not answer |
//! | `resolver` | decides what a path stands for |
//! | `aliases`, `bindings` | keep the libraries of the MPI that a program was built against out of its ranks |
//! | `preload` | names files to the loader, though their paths have spaces |
//! | `mapped` | says which copy of a library a process has already |
//! | `server`, `acceptors`, `client` | carry the questions of a rank's processes to their daemon |
//! | `loader` | makes the kept dynamic loader ask about every file that it looks for |
//! | `debugger` | shows gdb the kept libraries |
//! | `unwatched` | says which programs run without Regrow's library, and marks their computers |
//!
//! The loader still sees the original paths, so `$ORIGIN`, `dladdr` and the order of its search are as ever.
#![deny(unsafe_code)]

mod acceptors;
mod aliases;
mod bindings;
mod client;
mod debugger;
mod form;
#[expect(unsafe_code, reason = "holds machine code, and writes to the loader's memory")]
pub mod loader;
mod mapped;
mod name;
mod preload;
mod probe;
mod resolver;
mod server;
mod store;
pub mod unwatched;

pub use aliases::{ALIASES, LIBRARY};
pub use bindings::{is_cxx_bindings, is_network_library};
pub use client::{Client, Launch};
pub use debugger::lay_out_for_debugger;
pub use form::{Alteration, Form, Interpreter, interpreter, is_go};
pub use name::Name;
pub use preload::Preload;
pub use resolver::{Found, Loaded, Resolver, Runnable};
pub use server::{address, serve};
pub use store::{Store, allows_programs};
