//! Finds the readings that Python takes only to wait for another thread. The program never sees them, so they are not recorded.
//!
//! It also gives up Python's global lock for a thread that waits in replay for its turn.
//!
//! The readings cannot be told by their [`places`](regrow_clocks), since the interpreter reads a clock from the same one for all its code.

use regrow_sys::loaded::extent_around;
use regrow_sys::paths::file_name;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;

/// The modules that read a clock for nothing else.
const WAITING: [&CStr; 3] = [c"threading", c"queue", c"concurrent.futures._base"];

/// Their extensions keep the global lock in some file calls or readings, and do not rely on it there. h5py has a lock of
/// its own, and NumPy gives it up in other calls on the same file.
const TOLERANT: [&str; 3] = ["/h5py/", "/mpi4py/", "/numpy/"];

type Object = *const [usize; 2];

struct Python {
    text: Range<usize>,
    has_global_lock: extern "C" fn() -> c_int,
    running_thread: extern "C" fn() -> usize,
    this_thread: extern "C" fn() -> usize,
    release: extern "C" fn() -> usize,
    retake: extern "C" fn(usize),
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
            release: symbol(c"PyEval_SaveThread")?,
            retake: symbol(c"PyEval_RestoreThread")?,
            globals: symbol(c"PyEval_GetGlobals")?,
            next_item: symbol(c"PyDict_Next")?,
            compare: symbol(c"PyUnicode_CompareWithASCIIString")?,
            string_type: symbol(c"PyUnicode_Type")?,
        })
    };
    is_interpreter().then(python).flatten().map(|python| PYTHON.set(python));
}

/// Python reads a clock without its global lock only to wait for that or another lock.
pub fn is_for_a_wait(caller: usize) -> bool {
    PYTHON.get().is_some_and(|python| {
        python.text.contains(&caller) && ((python.has_global_lock)() == 0 || python.is_in_waiting_module())
    })
}

/// Lets Python's other threads run during `wait`, if the interpreter itself has read a clock: they could have run just
/// before. An extension may rely on the global lock, so there it is kept unless that is known not to.
pub fn beside_other_threads(wait: impl FnOnce()) {
    let is_tolerant = |library: &CStr| {
        Some(library) == library_at(find as *const () as usize)
            || TOLERANT.iter().any(|package| library.to_string_lossy().contains(package))
    };
    let may_release = |python: &&Python| python.is_running_here() && python.callee().is_some_and(is_tolerant);
    let released = PYTHON.get().filter(may_release).map(|python| (python.retake, (python.release)()));
    wait();
    released.into_iter().for_each(|(retake, state)| retake(state));
}

/// `address` must be in code that is on the stack.
fn library_at<'a>(address: usize) -> Option<&'a CStr> {
    // SAFETY: the name lasts for as long as the library is loaded.
    unsafe {
        let mut info: libc::Dl_info = std::mem::zeroed();
        (libc::dladdr(address as _, &mut info) != 0).then(|| CStr::from_ptr(info.dli_fname))
    }
}

impl Python {
    /// The library that the interpreter has called last on this thread's stack.
    fn callee(&self) -> Option<&CStr> {
        /// The interpreter, the latest frame below it, and whether it has been reached.
        type Walk<'a> = (&'a Range<usize>, usize, bool);
        unsafe extern "C" {
            fn _Unwind_Backtrace(visit: extern "C" fn(usize, &mut Walk) -> c_int, walk: *mut c_void)
            -> c_int;
            fn _Unwind_GetIP(frame: usize) -> usize;
        }
        extern "C" fn visit(frame: usize, (text, below, is_reached): &mut Walk) -> c_int {
            // SAFETY: the unwinder has passed the frame.
            match unsafe { _Unwind_GetIP(frame) } {
                address if text.contains(&address) => *is_reached = true,
                address => *below = address,
            }
            (*is_reached).into()
        }
        let mut walk: Walk = (&self.text, 0, false);
        // SAFETY: `visit` takes what is passed here.
        unsafe { _Unwind_Backtrace(visit, (&raw mut walk).cast()) };
        walk.2.then(|| library_at(walk.1))?
    }

    fn is_running_here(&self) -> bool {
        // Before it has started, and once it has several interpreters, Python says that every thread has the lock.
        let running = (self.running_thread)();
        running != 0 && running == (self.this_thread)()
    }

    fn is_in_waiting_module(&self) -> bool {
        if !self.is_running_here() {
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

/// These load MPI only when the script asks for it.
pub const INTERPRETERS: [&[u8]; 3] = [b"python", b"pypy", b"julia"];

/// It is asked as the process starts, since a restored one may run the `regrow` command as far as the kernel knows.
pub fn is_interpreter() -> bool {
    static IS_INTERPRETER: OnceLock<bool> = OnceLock::new();
    *IS_INTERPRETER.get_or_init(|| {
        let path = rustix::fs::readlink(c"/proc/self/exe", Vec::new()).unwrap_or_default();
        let name = file_name(path.as_bytes());
        INTERPRETERS.iter().any(|interpreter| name.starts_with(interpreter))
    })
}
