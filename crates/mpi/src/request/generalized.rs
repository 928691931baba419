//! Requests for operations that the program carries out itself.

use std::cell::Cell;
use std::rc::Rc;

use super::{Outcome, Request, State, remove, with};
use crate::abi::{Callback, Language, RawStatus, Slot, Word};
use crate::constants::{ERR_ARG, ERR_REQUEST, SUCCESS};
use crate::error::{Error, Result, bail, ensure};
use crate::handle::Handle;
use crate::status::Status;

pub struct Generalized {
    query: Callback,
    free: Callback,
    cancel: Callback,
    /// In Fortran, the address of the program's variable.
    state: Word,
    complete: Cell<bool>,
    abandoned: Cell<bool>,
}

pub fn never_completes() -> Error {
    let detail = "Waiting for a generalized request would never end, as no other thread may call MPI meanwhile. \
                  Call MPI_Grequest_complete first.";
    Error::new(ERR_REQUEST, detail)
}

fn check(code: i32) -> Result<()> {
    ensure!(code == SUCCESS, code, "A function of the program's generalized request failed.");
    Ok(())
}

impl Generalized {
    pub fn is_complete(&self) -> bool {
        self.complete.get()
    }

    /// Notes that the program freed its handle. True if the request must stay until it is completed.
    pub fn abandon(&self) -> bool {
        self.abandoned.set(true);
        !self.is_complete()
    }

    pub fn finish(&self) -> Outcome {
        if !self.is_complete() {
            return Outcome { status: Status::EMPTY, error: Some(never_completes()) };
        }
        let Outcome { status, error } = self.query();
        Outcome { status, error: error.or(self.free().err()) }
    }

    pub fn query(&self) -> Outcome {
        type InC = unsafe extern "C" fn(i64, *mut u8) -> i32;
        type InFortran = unsafe extern "C" fn(i64, *mut u8, &mut i32);
        let (state, mut status, mut code) =
            (self.state.value, RawStatus::new(Status::EMPTY, SUCCESS), SUCCESS);
        let (dialect, mut foreign) = (self.query.dialect, [0_u64; 4]);
        let at: *mut u8 =
            if dialect.is_some() { foreign.as_mut_ptr().cast() } else { (&raw mut status).cast() };
        // SAFETY: not null, and these are the signatures that MPI gives the callback. No ABI has a longer status.
        unsafe {
            dialect.inspect(|it| it.write_status(at, status, None));
            match self.state.language {
                Language::C => code = self.query.function::<InC>()(state, at),
                _ => self.query.function::<InFortran>()(state, at, &mut code),
            }
            status = dialect.map_or(status, |it| it.read_status(at));
        }
        Outcome { status: status.status(), error: check(self.query.take_code(code)).err() }
    }

    pub fn free(&self) -> Result<()> {
        let (state, mut code) = (self.state.value, SUCCESS);
        // SAFETY: as in `query`.
        unsafe {
            match self.state.language {
                Language::C => code = self.free.function::<unsafe extern "C" fn(i64) -> i32>()(state),
                _ => self.free.function::<unsafe extern "C" fn(i64, &mut i32)>()(state, &mut code),
            }
        }
        check(code)
    }

    pub fn cancel(&self) -> Result<()> {
        type InC = unsafe extern "C" fn(i64, i32) -> i32;
        type InFortran = unsafe extern "C" fn(i64, &mut i32, &mut i32);
        let (state, mut complete, mut code) = (self.state.value, self.is_complete().into(), SUCCESS);
        // SAFETY: as in `query`.
        unsafe {
            match self.state.language {
                Language::C => code = self.cancel.function::<InC>()(state, complete),
                _ => self.cancel.function::<InFortran>()(state, &mut complete, &mut code),
            }
        }
        check(code)
    }
}

pub fn grequest_start(
    query: Callback,
    free: Callback,
    cancel: Callback,
    state: Word,
    out: Slot<Request>,
) -> Result<()> {
    ensure!(
        ![query, free, cancel].iter().any(|f| f.is_null()),
        ERR_ARG,
        "A request's function is a null pointer."
    );
    let generalized =
        Generalized { query, free, cancel, state, complete: false.into(), abandoned: false.into() };
    super::give(State::Generalized(Rc::new(generalized)), out)
}

pub fn grequest_complete(handle: Handle<Request>) -> Result<()> {
    let generalized = with(handle, |request| match &request.state {
        State::Generalized(generalized) => Ok(generalized.clone()),
        _ => bail!(ERR_REQUEST, "The request did not come from MPI_Grequest_start."),
    })??;
    generalized.complete.set(true);
    regrow_rank::threads::rouse(None);
    if !generalized.abandoned.get() {
        return Ok(());
    }
    remove(handle);
    generalized.free()
}
