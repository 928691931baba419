//! MPI-IO, as plain file calls.
//!
//! They go through the C library, where they are recorded like the program's own. No data is read, changed and written
//! back, so writing again after a failure can never undo what another rank has written since. Collective calls gather
//! short pieces into long blocks (`two_phase`).

pub mod access;
mod aggregation;
mod coverage;
mod disk;
pub mod open;
pub mod pointer;
pub mod settings;
mod shared_pointer;
mod striping;
mod tiling;
mod transfer;
mod two_phase;
pub mod view;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

pub use transfer::{Reading, Writing};

use crate::collective;
use crate::comm::Comm;
use crate::constants::{ERR_FILE, ERR_UNSUPPORTED_OPERATION, ERRORS_RETURN, FILE_NULL, MODE_SEQUENTIAL};
use crate::error::handler::{Errhandler, HasErrhandler};
use crate::error::{Result, ensure};
use crate::global::Global;
use crate::handle::{Handle, object};
use crate::info::Info;
use disk::Disk;
use shared_pointer::SharedPointer;
use view::View;

/// The handler of `MPI_FILE_NULL`, which new files inherit.
static DEFAULT_ERRHANDLER: Global<Option<Rc<Errhandler>>> = Global::new(None);

pub struct File {
    disk: Disk,
    /// The ranks that opened the file, with a context of its own.
    comm: Comm,
    mode: i32,
    view: RefCell<View>,
    /// Both pointers count elementary types of the view.
    own_pointer: Cell<u64>,
    shared_pointer: SharedPointer,
    is_atomic: Cell<bool>,
    /// The bytes moved by a split collective that has begun and not ended.
    split: Cell<Option<u64>>,
    hints: Info,
    errhandler: RefCell<Rc<Errhandler>>,
}

object!(File, "file", FILE_NULL, ERR_FILE, |_| None);

impl File {
    fn check_seekable(&self) -> Result<()> {
        ensure!(
            self.mode & MODE_SEQUENTIAL == 0,
            ERR_UNSUPPORTED_OPERATION,
            "{} was opened with MPI_MODE_SEQUENTIAL, so only the shared pointer can be used.",
            self.disk.path().display()
        );
        Ok(())
    }
}

impl HasErrhandler for File {
    fn with_errhandler<R>(handle: Handle<Self>, visit: impl FnOnce(&mut Rc<Errhandler>) -> R) -> Result<R> {
        if !handle.is_null() {
            return Ok(visit(&mut handle.get()?.errhandler.borrow_mut()));
        }
        Ok(DEFAULT_ERRHANDLER
            .with(|default| visit(default.get_or_insert_with(|| Errhandler::named(ERRORS_RETURN)))))
    }
}

/// The highest of the members' values. No member returns before all have called.
fn highest(comm: &Comm, value: u64) -> Result<u64> {
    collective::run(comm, async |link| collective::highest(link, [value]).await[0])
}

/// Waits for all members, and fails on each if `own` failed on any. A program that went on with a file
/// on only some of its ranks would hang.
fn together<T>(comm: &Comm, own: Result<T>) -> Result<T> {
    let failure = own.as_ref().err().map_or(0, |error| (error.class() as u64) << 32 | comm.rank as u64);
    let worst = highest(comm, failure)?;
    let value = own?;
    ensure!(
        worst == 0,
        (worst >> 32) as i32,
        "It failed on rank {} of those that share the file.",
        worst as u32
    );
    Ok(value)
}

/// Has the first member act for all, after all have come and before any goes on.
fn once<T: Default>(comm: &Comm, act: impl FnOnce() -> Result<T>) -> Result<T> {
    together(comm, Ok(()))?;
    together(comm, if comm.rank == 0 { act() } else { Ok(T::default()) })
}

pub fn file_c2f(file: Handle<File>) -> i32 {
    file.raw()
}

pub fn file_f2c(file: i32) -> i32 {
    file
}
