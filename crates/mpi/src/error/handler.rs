//! Error handlers.

use std::cell::Cell;
use std::rc::Rc;

use super::{Result, codes, end_job, ensure};
use crate::abi::{Callback, Closure, Slot, Word};
use crate::constants::*;
use crate::handle::{Handle, KIND, Object, object};

/// C++'s way in: the kind of object, its handle, the code, and the program's function.
pub type ErrhandlerProxy = unsafe extern "C" fn(i32, *mut i64, *mut i32, *mut u8);

/// MPICH's handler for C++, whose bindings throw when a code is returned.
const ERRORS_THROW_EXCEPTIONS: i32 = 0x5400_0002;

pub enum Errhandler {
    /// Of a communicator or window that has neither been given one nor inherited one. As in MPICH, the program sees
    /// `MPI_ERRORS_ARE_FATAL`, but errors go to the handler that `MPI_COMM_WORLD` has at the time.
    Unset,
    Fatal,
    Return,
    Program {
        function: Callback,
        proxy: Cell<Option<ErrhandlerProxy>>,
    },
    Closure(Closure),
}

object!(Errhandler, "error handler", ERRHANDLER_NULL, ERR_ARG, |raw| match raw {
    ERRORS_ARE_FATAL | ERRORS_ABORT => Some(Errhandler::Fatal),
    ERRORS_RETURN | ERRORS_THROW_EXCEPTIONS => Some(Errhandler::Return),
    _ => None,
});

pub trait HasErrhandler: Object {
    fn with_errhandler<R>(handle: Handle<Self>, visit: impl FnOnce(&mut Rc<Errhandler>) -> R) -> Result<R>;
}

impl Errhandler {
    /// `MPI_ERRORS_ARE_FATAL` or `MPI_ERRORS_RETURN`.
    pub fn named(raw: i32) -> Rc<Self> {
        Handle::new(raw).get().expect("a predefined error handler")
    }

    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Fatal | Self::Unset)
    }

    pub fn call_through(&self, through: ErrhandlerProxy) {
        if let Self::Program { proxy, .. } = self {
            proxy.set(Some(through));
        }
    }

    /// Returns the code for the call to return. As in MPICH, the program's function may change it.
    pub fn invoke(&self, object: i32, mut code: i32) -> i32 {
        let (function, proxy) = match self {
            Self::Fatal | Self::Unset => end_job(codes::class_of(code).clamp(1, 127), &codes::describe(code)),
            Self::Return => return code,
            Self::Program { function, proxy } => (function, proxy.get()),
            Self::Closure(Closure { function, state, .. }) => {
                // SAFETY: it is not null, and takes these by value. A handle that is an int is the first half of a wide one.
                regrow_rank::threads::outside(|| unsafe {
                    function.function::<unsafe extern "C" fn(i64, i32, i64)>()(object.into(), code, *state)
                });
                // As for a proxy, below.
                return SUCCESS;
            }
        };
        let kind_for_proxy = match object & KIND {
            FILE_NULL => 1,
            WIN_NULL => 2,
            _ => 0,
        };
        // Wide enough for C's MPI_File. Read as an int, it gives any other handle on a little-endian machine.
        let mut object = function.show(object);
        code = function.show_code(code);
        // SAFETY: a handler takes a handle and a code by reference in every language, and is not null.
        regrow_rank::threads::outside(|| unsafe {
            match proxy {
                Some(proxy) => proxy(kind_for_proxy, &mut object, &mut code, function.address()),
                None => function.function::<unsafe extern "C" fn(*mut i64, *mut i32, ...)>()(
                    &mut object,
                    &mut code,
                ),
            }
        });
        // C++'s bindings would take any other code for an error that has yet to be handled.
        if proxy.is_some() { SUCCESS } else { function.take_code(code) }
    }
}

pub fn create_errhandler(function: Callback, errhandler: Slot<Errhandler>) -> Result<()> {
    ensure!(!function.is_null(), ERR_ARG, "The handler's function is a null pointer.");
    errhandler.create(Errhandler::Program { function, proxy: Cell::new(None) })
}

pub fn create_errhandler_x(
    function: Callback,
    destructor: Callback,
    state: Word,
    errhandler: Slot<Errhandler>,
) -> Result<()> {
    ensure!(!function.is_null(), ERR_ARG, "The handler's function is a null pointer.");
    errhandler.create(Errhandler::Closure(Closure { function, destructor, state: state.value }))
}

pub fn set_errhandler<T: HasErrhandler>(object: Handle<T>, errhandler: Handle<Errhandler>) -> Result<()> {
    let errhandler = errhandler.get()?;
    T::with_errhandler(object, |current| *current = errhandler)
}

pub fn get_errhandler<T: HasErrhandler>(object: Handle<T>, errhandler: Slot<Errhandler>) -> Result<()> {
    errhandler.set(T::with_errhandler(object, |current| match **current {
        Errhandler::Unset => Handle::new(ERRORS_ARE_FATAL),
        _ => Handle::share(current),
    })?)
}

pub fn call_errhandler<T: HasErrhandler>(object: Handle<T>, code: i32) -> Result<()> {
    T::with_errhandler(object, |current| current.clone())?.invoke(object.raw(), code);
    Ok(())
}

pub fn errhandler_free(errhandler: Slot<Errhandler>) -> Result<()> {
    let handle = errhandler.handle()?;
    handle.get()?;
    // What `get_errhandler` returns is to be freed, and it may be predefined.
    if handle.is_predefined() { errhandler.set(Handle::NULL) } else { errhandler.free() }
}
