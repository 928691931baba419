//! Files.

use std::cell::RefCell;
use std::rc::Rc;

use crate::constants::{ERR_FILE, ERRORS_RETURN, FILE_NULL};
use crate::error::Result;
use crate::error::handler::{Errhandler, HasErrhandler};
use crate::global::Global;
use crate::handle::{Handle, object};

/// The handler of `MPI_FILE_NULL`, which new files inherit.
static DEFAULT_ERRHANDLER: Global<Option<Rc<Errhandler>>> = Global::new(None);

pub struct File {
    errhandler: RefCell<Rc<Errhandler>>,
}

object!(File, "file", FILE_NULL, ERR_FILE, |_| None);

impl HasErrhandler for File {
    fn with_errhandler<R>(handle: Handle<Self>, visit: impl FnOnce(&mut Rc<Errhandler>) -> R) -> Result<R> {
        if !handle.is_null() {
            return Ok(visit(&mut handle.get()?.errhandler.borrow_mut()));
        }
        Ok(DEFAULT_ERRHANDLER
            .with(|default| visit(default.get_or_insert_with(|| Errhandler::named(ERRORS_RETURN)))))
    }
}

pub fn file_c2f(file: Handle<File>) -> i32 {
    file.raw()
}

pub fn file_f2c(file: i32) -> i32 {
    file
}
