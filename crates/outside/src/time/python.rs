//! Finds the readings that Python takes only to wait for another thread. The program never sees them, so they are not recorded.
//!
//! They cannot be told by their [`places`](super::places), since the interpreter reads a clock from the same one for all its code.

use crate::patch::extent_around;
use std::ffi::{CStr, c_char, c_int};
use std::ops::Range;
use std::sync::OnceLock;

/// The modules that read a clock for nothing else.
const WAITING: [&CStr; 3] = [c"threading", c"queue", c"concurrent.futures._base"];

type Object = *const [usize; 2];

struct Python {
    text: Range<usize>,
    has_global_lock: extern "C" fn() -> c_int,
    running_thread: extern "C" fn() -> usize,
    this_thread: extern "C" fn() -> usize,
    globals: extern "C" fn() -> Object,
    next_item: extern "C" fn(Object, &mut isize, &mut Object, &mut Object) -> c_int,
    compare: extern "C" fn(Object, *const c_char) -> c_int,
    string_type: usize,
}

static PYTHON: OnceLock<Python> = OnceLock::new();

pub fn find() {
    /// `T` must be an address.
    unsafe fn symbol<T>(name: &CStr) -> Option<T> {
        // SAFETY: the name ends with a NUL, and the rest is the caller's promise.
        unsafe {
            let address = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
            (!address.is_null()).then(|| std::mem::transmute_copy(&address))
        }
    }
    // SAFETY: these are the types that Python declares.
    let python = || unsafe {
        Some(Python {
            text: extent_around(symbol(c"PyGILState_Check")?),
            has_global_lock: symbol(c"PyGILState_Check")?,
            running_thread: symbol(c"_PyThreadState_UncheckedGet")
                .or_else(|| symbol(c"PyThreadState_GetUnchecked"))?,
            this_thread: symbol(c"PyGILState_GetThisThreadState")?,
            globals: symbol(c"PyEval_GetGlobals")?,
            next_item: symbol(c"PyDict_Next")?,
            compare: symbol(c"PyUnicode_CompareWithASCIIString")?,
            string_type: symbol(c"PyUnicode_Type")?,
        })
    };
    crate::is_interpreter().then(python).flatten().map(|python| PYTHON.set(python));
}

/// Python reads a clock without its global lock only to wait for that or another lock.
pub fn is_for_a_wait(caller: usize) -> bool {
    PYTHON.get().is_some_and(|python| {
        python.text.contains(&caller) && ((python.has_global_lock)() == 0 || python.is_in_waiting_module())
    })
}

impl Python {
    fn is_in_waiting_module(&self) -> bool {
        // Before it has started, and once it has several interpreters, Python says that every thread has the lock.
        let running = (self.running_thread)();
        if running == 0 || running != (self.this_thread)() {
            return false;
        }
        // A module's name is its first variable. To look it up would allocate, and Python may be in its allocator now.
        let (globals, mut key, mut name) = ((self.globals)(), std::ptr::null(), std::ptr::null());
        !globals.is_null()
            && (self.next_item)(globals, &mut 0, &mut key, &mut name) != 0
            && self.is_string(key, c"__name__")
            && WAITING.iter().any(|module| self.is_string(name, module))
    }

    fn is_string(&self, object: Object, text: &CStr) -> bool {
        // SAFETY: an object begins with its count and its type, and this thread has the lock.
        unsafe { (*object)[1] == self.string_type && (self.compare)(object, text.as_ptr()) == 0 }
    }
}
