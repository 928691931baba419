//! Errors, and their way from a failed call to the program's handler.

pub mod codes;
pub mod handler;

use std::rc::Rc;

use crate::comm::Comm;
use crate::constants::{COMM_SELF, COMM_WORLD, ERR_UNSUPPORTED_OPERATION};
use crate::environment::{self, Phase};
use crate::global::Global;
use crate::handle::Handle;
use crate::io::File;
use crate::window::Win;
use handler::{Errhandler, HasErrhandler};

pub type Result<T> = std::result::Result<T, Error>;

/// Boxed, so that success costs one word.
#[derive(Clone)]
pub struct Error(Box<Failure>);

#[derive(Clone)]
struct Failure {
    /// One of MPI's classes, or any code that a callback of the program returned.
    class: i32,
    detail: String,
    comm: Option<Rc<Comm>>,
    /// Whether the call is valid MPI that Regrow cannot carry out.
    is_unsupported: bool,
}

impl Error {
    /// `detail` is in whole sentences.
    #[cold]
    pub fn new(class: i32, detail: impl Into<String>) -> Self {
        Self(Box::new(Failure { class, detail: detail.into(), comm: None, is_unsupported: false }))
    }

    /// `why` is in whole sentences.
    #[cold]
    pub fn unsupported(why: &str) -> Self {
        let mut error =
            Self::new(ERR_UNSUPPORTED_OPERATION, format!("Regrow does not support this call. {why}"));
        error.0.is_unsupported = true;
        error
    }

    /// Sends the error to `comm`'s handler, though the call that reports it names only a request.
    pub fn on(mut self, comm: &Rc<Comm>) -> Self {
        self.0.comm = Some(comm.clone());
        self
    }

    pub fn class(&self) -> i32 {
        self.0.class
    }

    pub fn with_class(mut self, class: i32) -> Self {
        self.0.class = class;
        self
    }
}

impl std::fmt::Debug for Error {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", codes::describe(self.0.class), self.0.detail)
    }
}

/// Returns an error of a class, with a formatted detail.
macro_rules! bail {
    ($class:expr, $($detail:tt)*) => {
        return Err($crate::error::Error::new($class, format!($($detail)*)))
    };
}

/// Bails unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $class:expr, $($detail:tt)*) => {
        if !$condition {
            $crate::error::bail!($class, $($detail)*);
        }
    };
}
pub(crate) use {bail, ensure};

/// Checks an argument that may not be negative.
#[inline]
pub fn natural(value: impl Into<i64>, class: i32, what: &str) -> Result<usize> {
    let value = value.into();
    usize::try_from(value)
        .map_err(|_| Error::new(class, format!("{what} is {value}, and may not be negative.")))
}

/// Checks an argument that picks one of `len` things.
#[inline]
pub fn index(value: impl Into<i64>, len: usize, class: i32, what: &str) -> Result<usize> {
    let value = value.into();
    ensure!(
        (0..len as i64).contains(&value),
        class,
        "{what} is {value}, and must be from 0 to {}.",
        len as i64 - 1
    );
    Ok(value as usize)
}

/// The object whose handler hears of a call's failure.
#[derive(Clone, Copy)]
pub enum Owner {
    Nobody,
    Comm(Handle<Comm>),
    Win(Handle<Win>),
    File(Handle<File>),
}

/// Tells the right handler that the call `name` failed, and returns the code for the program.
#[cold]
pub fn raise(name: &'static str, owner: Owner, error: Error) -> i32 {
    // There is no handler yet. Threads may come here at once, each to start a session, so no state is touched.
    if environment::phase() == Phase::Unstarted {
        end_job(error.0.class, &format!("{name} failed: {}", error.0.detail));
    }
    if error.0.is_unsupported {
        warn_once(name, &error.0.detail);
    }
    let code = codes::remember(error.0.class, format!("{name} failed: {error:?}"));
    let handler = match (&error.0.comm, owner) {
        (Some(comm), _) => Some((comm.errhandler.borrow().clone(), comm.handle.get().raw())),
        (None, Owner::Comm(handle)) => handler_of(handle),
        (None, Owner::Win(handle)) => handler_of(handle),
        (None, Owner::File(handle)) => handler_of(handle).or_else(|| handler_of(Handle::<File>::NULL)),
        (None, Owner::Nobody) => None,
    };
    let handler = match handler {
        Some((handler, _)) if matches!(*handler, Errhandler::Unset) => {
            handler_of(Handle::<Comm>::new(COMM_WORLD))
        }
        handler => handler.or_else(handler_of_nobody),
    };
    match handler {
        Some((handler, object)) => handler.invoke(object, code),
        None => end_job(error.0.class, &codes::describe(code)),
    }
}

/// The call would have worked under MPICH, so the program may well ignore the code and go on without its effect.
fn warn_once(name: &'static str, detail: &str) {
    static WARNED: Global<Vec<&str>> = Global::new(Vec::new());
    if !WARNED.with(|warned| warned.contains(&name)) {
        WARNED.with(|warned| warned.push(name));
        regrow_rank::warn(format!("called {name}, which failed. {}", detail.trim_end_matches('.')));
    }
}

fn handler_of<T: HasErrhandler>(handle: Handle<T>) -> Option<(Rc<Errhandler>, i32)> {
    Some((T::with_errhandler(handle, |handler| handler.clone()).ok()?, handle.raw()))
}

/// MPI 3 gives errors that belong to no object to the world, and MPI 4 to `MPI_COMM_SELF`. Programs expect either.
fn handler_of_nobody() -> Option<(Rc<Errhandler>, i32)> {
    let mut handlers =
        [COMM_WORLD, COMM_SELF].into_iter().filter_map(|raw| handler_of(Handle::<Comm>::new(raw)));
    handlers.find(|(handler, _)| !handler.is_fatal())
}

pub fn end_job(code: i32, why: &str) -> ! {
    if environment::phase() == Phase::Unstarted {
        eprintln!("regrow: {why}");
        std::process::exit(code);
    }
    eprintln!("regrow: rank {}: {why}", environment::world_rank());
    regrow_rank::abort(code)
}
