//! Serves programs that were built for Open MPI 4, or for the standard's ABI.
//!
//! Each entry point then goes to a generated twin (`build/twins.rs`), which translates its arguments by a [`Dialect`], and calls
//! the ordinary body. The program's first call decides, by the libraries that it asks for. Open MPI's own is loaded as usual, but
//! this one comes before it.

pub mod arguments;
mod dialect;
pub mod statuses;

use super::Language;
use crate::constants::{COMM_NULL, DATATYPE_NULL, ERR_OTHER, WIN_NULL};
use crate::error::end_job;
use crate::handle::KIND;
pub use dialect::{Abi, Dialect, choose, of};
use std::cell::Cell;

thread_local! {
    /// That of the twin which is making a call that takes a function.
    static CALLER: Cell<Option<Language>> = const { Cell::new(None) };
}

/// The arguments that share a set of constants. The handles come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    Comm,
    Datatype,
    Errhandler,
    File,
    Group,
    Info,
    Message,
    Op,
    Request,
    Session,
    Win,
    // These may also be plain numbers.
    Rank,
    Tag,
    Block,
    Key,
    Error,
    Level,
    // These are sets of bits.
    Access,
    Assertions,
    // These are one of their constants, or `MPI_UNDEFINED`.
    Class,
    Combiner,
    Comparison,
    Displacement,
    Distribution,
    Flavor,
    Lock,
    Model,
    Order,
    Split,
    Topology,
    Whence,
    Limit,
}

const FAMILIES: usize = Family::Limit as usize + 1;

impl Family {
    /// For the handles that callbacks are given.
    pub fn of_object(raw: i32) -> Family {
        match raw & KIND {
            COMM_NULL => Family::Comm,
            DATATYPE_NULL => Family::Datatype,
            WIN_NULL => Family::Win,
            _ => Family::File,
        }
    }

    fn is_handle(self) -> bool {
        self <= Family::Win
    }

    fn is_open(self) -> bool {
        self <= Family::Level
    }

    fn has_flags(self) -> bool {
        matches!(self, Family::Access | Family::Assertions)
    }
}

pub fn is_in_use() -> bool {
    of(Language::C).is_some()
}

/// For a function that the program is passing now.
pub fn caller() -> Option<&'static Dialect> {
    of(CALLER.get()?)
}

/// Stands in for the twins of `mpi_f08`.
pub extern "C" fn refuse_f08() -> ! {
    end_job(
        ERR_OTHER,
        "The program uses another MPI's module mpi_f08. Rebuild it with Regrow's or MPICH's mpifort.",
    )
}

/// Runs a twin's body on the library's stack, since what it leaves there depends on timing.
#[inline(always)]
pub fn twin<T: Default>(language: Language, takes_function: bool, body: impl Fn(&'static Dialect) -> T) -> T {
    let mut result = T::default();
    run(language, takes_function, &mut |dialect| result = body(dialect));
    result
}

/// There are a thousand twins, so they share as much as they can.
#[inline(never)]
fn run(language: Language, takes_function: bool, body: &mut dyn FnMut(&'static Dialect)) {
    regrow_rank::apart_for_call(|| {
        let dialect = of(language).expect("only another ABI leads here");
        if dialect.in_fortran && dialect.abi == Abi::Standard {
            let why = "The program has the standard's ABI, for which Regrow has no Fortran. Rebuild it with mpifort.";
            end_job(ERR_OTHER, why);
        } else if takes_function {
            CALLER.set(Some(language));
        }
        body(dialect)
    })
}
