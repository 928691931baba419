//! Windows and one-sided calls.
//!
//! No rank touches another's memory. An [operation] is a logged message that its target applies, and an [answer] is another.
//! A window is plain memory, so checkpoints hold it.
//!
//! In an [active] epoch the target applies all operations as it closes the epoch, in order of origin, so timing decides
//! nothing. In a [passive] one it [serves](service) them in whichever wait or poll they find it, and that is a receipt.

pub mod active;
mod answer;
pub mod create;
pub mod inspect;
mod locks;
mod memory;
mod operation;
pub mod passive;
mod service;
pub mod transfer;

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

pub use answer::{Answer, keep_section};

use crate::attribute::{Attributes, HasAttributes, Value};
use crate::comm::Comm;
use crate::constants::*;
use crate::error::handler::{Errhandler, HasErrhandler};
use crate::error::{Result, ensure, index};
use crate::handle::{Handle, object};
use crate::info::Info;
use memory::{Extent, Memory};

/// Nothing here may stay borrowed across a wait, in which the window may be served.
pub struct Win {
    /// Its members, with a context of its own.
    comm: Comm,
    memory: Memory,
    /// Those of all members. Others may use the window a moment before this rank knows them.
    extents: OnceCell<Vec<Extent>>,
    active: RefCell<active::Active>,
    passive: RefCell<passive::Passive>,
    service: RefCell<service::Service>,
    name: RefCell<String>,
    hints: Info,
    errhandler: RefCell<Rc<Errhandler>>,
    attributes: Attributes,
}

object!(Win, "window", WIN_NULL, ERR_WIN, |_| None);

impl Win {
    fn len(&self) -> usize {
        self.comm.group.len()
    }

    /// `None` for `MPI_PROC_NULL`.
    fn target(&self, rank: i32) -> Result<Option<usize>> {
        (rank != PROC_NULL).then(|| index(rank, self.len(), ERR_RANK, "The target")).transpose()
    }
}

/// Assertions only promise what a program will not do, so most are of no use here.
fn check_assertions(assertions: i32) -> Result<()> {
    let known = MODE_NOCHECK | MODE_NOSTORE | MODE_NOPUT | MODE_NOPRECEDE | MODE_NOSUCCEED;
    ensure!(assertions & !known == 0, ERR_ASSERT, "{assertions} is not a set of MPI_MODE_ assertions.");
    Ok(())
}

impl HasErrhandler for Win {
    fn with_errhandler<R>(handle: Handle<Self>, visit: impl FnOnce(&mut Rc<Errhandler>) -> R) -> Result<R> {
        Ok(visit(&mut handle.get()?.errhandler.borrow_mut()))
    }
}

impl HasAttributes for Win {
    fn attributes(&self) -> &Attributes {
        &self.attributes
    }

    fn predefined_attribute(&self, key: i32) -> Option<Value> {
        Some(match key {
            WIN_BASE => Value::Pointer(self.memory.base),
            WIN_SIZE => Value::integer(self.memory.extent.len),
            WIN_DISP_UNIT => Value::integer(self.memory.extent.unit),
            WIN_CREATE_FLAVOR => Value::integer(self.memory.flavor.into()),
            WIN_MODEL => Value::integer(WIN_UNIFIED.into()),
            _ => return None,
        })
    }
}
