//! The boundary with C and Fortran: exported symbols, and types that stand for their arguments.
//!
//! Making one of these types from a raw argument is `unsafe`, and only the generated entry points do it.
//! They rely on what MPI demands of its caller: a pointer is valid for what the call's other arguments
//! describe, until the operation completes. Everything behind the boundary builds on that one promise.

mod buffer;
mod callback;
mod cxx;
mod descriptor;
mod entry;
mod extensions;
mod fortran;
mod integers;
pub mod layers;
mod objects;
mod section;
pub mod sentinel;
mod statuses;
mod text;
mod to_c;

pub use buffer::Buffer;
pub use callback::{Callback, Language, OutWord, Word};
pub use integers::{Handles, Ints, Out, Slot};
pub use section::Section;
pub use statuses::{RawStatus, Statuses};
pub use text::OutText;

#[allow(non_snake_case, non_upper_case_globals, unused, clippy::all, clippy::undocumented_unsafe_blocks)]
mod exports {
    use super::*;
    use crate::comm::Comm;
    use crate::datatype::Datatype;
    use crate::error::handler::Errhandler;
    use crate::error::{Error, Owner};
    use crate::group::Group;
    use crate::handle::Handle;
    use crate::info::Info;
    use crate::io::{File, Reading, Writing};
    use crate::op::Op;
    use crate::point::probe::Message;
    use crate::request::Request;
    use crate::window::Win;

    /// No session is ever made.
    enum Session {}

    include!(concat!(env!("OUT_DIR"), "/exports.rs"));
}
