//! The boundary with C and Fortran: exported symbols, and types that stand for their arguments.
//!
//! Making one of these types from a raw argument is `unsafe`, and only the generated entry points do it.
//! They rely on what MPI demands of its caller: a pointer is valid for what the call's other arguments
//! describe, until the operation completes. Everything behind the boundary builds on that one promise.

pub mod buffer;
pub mod callback;
pub mod compilers;
mod cxx;
pub mod descriptor;
pub mod entry;
pub mod extensions;
pub mod foreign;
pub mod fortran;
pub mod integers;
pub mod layers;
pub mod objects;
pub mod queries;
pub mod section;
pub mod sentinel;
pub mod span;
mod statuses;
pub mod text;
pub mod to_c;

pub use buffer::Buffer;
pub use callback::{Callback, Closure, Language, OutWord, Word};
pub use integers::{Handles, Ints, Out, Slot};
pub use section::Section;
pub use statuses::{RawStatus, Statuses};
pub use text::OutText;
