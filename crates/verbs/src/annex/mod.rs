//! The annex: a namespace of the dynamic loader's, with libibverbs, its drivers and a C library of their own.
//!
//! All that they allocate or map lies in one [range](heap), which a capture leaves out. Their system calls are in no record.
//! A restored process closes nothing. It [forgets](forget) its adapter, and the libraries' variables are put back as they were
//! when just loaded.

mod heap;
mod objects;
mod stand_ins;

use crate::Failure;
use crate::sys::Functions;
use objects::Object;
use std::ffi::{CStr, CString, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

pub use heap::range as heap;

/// In a job's environment, it names a library to load in place of the usual one. The tests give a mock.
pub const VARIABLE: &str = "REGROW_VERBS_LIBRARY";
const USUAL_LIBRARY: &str = "libibverbs.so.1";

/// Those that have reliable queue pairs and need no connection manager. The list is the same on every machine, and all are
/// loaded at once, since loading changes the program's heap.
const DRIVERS: [&str; 10] =
    ["mlx5", "mlx4", "bnxt_re", "irdma", "qedr", "hns", "hfi1verbs", "ionic", "vmw_pvrdma", "rxe"];

struct Annex {
    functions: Functions,
    code: Vec<Range<usize>>,
    /// The address and the first contents of each library's variables.
    fresh: Vec<(usize, Vec<u8>)>,
}

static ANNEX: OnceLock<Result<Annex, Failure>> = OnceLock::new();
static ERA: AtomicU32 = AtomicU32::new(0);

/// The time between two calls of [`forget`]. Whatever the libraries made in an earlier one is gone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Era(u32);

impl Era {
    #[inline]
    pub fn now() -> Era {
        Era(ERA.load(Relaxed))
    }
}

/// Only the first call does anything. It uses the program's heap, so in a rank it must come at the same point in every incarnation.
pub fn load(library: Option<&str>) -> Result<(), Failure> {
    ANNEX
        .get_or_init(|| Annex::load(library.unwrap_or(USUAL_LIBRARY)).map_err(Failure::NoLibrary))
        .as_ref()
        .map(drop)
        .map_err(Clone::clone)
}

pub fn has_been_sought() -> bool {
    ANNEX.get().is_some()
}

/// Call in a child of `fork`, and after a restore. Neither has the heap.
pub fn forget() {
    ERA.fetch_add(1, Relaxed);
    heap::forget();
}

pub fn has_code_at(address: usize) -> bool {
    matches!(ANNEX.get(), Some(Ok(annex)) if annex.code.iter().any(|code| code.contains(&address)))
}

fn open(namespace: libc::Lmid_t, name: &str) -> Result<*mut c_void, String> {
    let name = CString::new(name).map_err(|error| error.to_string())?;
    // SAFETY: it is a string, and so is what `dlerror` gives after a failure.
    unsafe {
        let handle = libc::dlmopen(namespace, name.as_ptr(), libc::RTLD_NOW);
        if handle.is_null() {
            Err(CStr::from_ptr(libc::dlerror()).to_string_lossy().into())
        } else {
            Ok(handle)
        }
    }
}

fn find(handle: *mut c_void, name: &str) -> Result<usize, String> {
    let symbol = CString::new(name).expect("a name has no zero");
    // SAFETY: the handle is open.
    let address = unsafe { libc::dlsym(handle, symbol.as_ptr()) }.addr();
    if address == 0 { Err(format!("it has no {name}")) } else { Ok(address) }
}

impl Annex {
    fn load(library: &str) -> Result<Annex, String> {
        let (handle, mut namespace) = (open(libc::LM_ID_NEWLM, library)?, 0 as libc::Lmid_t);
        // SAFETY: that request stores a namespace.
        unsafe { libc::dlinfo(handle, libc::RTLD_DI_LMID, (&raw mut namespace).cast()) };
        // SAFETY: these are the functions of those names.
        let functions = unsafe { Functions::find(|name| find(handle, name)) }?;
        let pattern =
            Object::all(handle).find_map(|it| it.pattern_of_drivers()).ok_or("it names no drivers")?;
        for driver in DRIVERS {
            let _ = open(namespace, &pattern.replace("%s", driver));
        }
        let c_library = open(namespace, "libc.so.6")?;
        let replacements = stand_ins::all().map(|(name, own)| Ok((find(c_library, name)?, own)));
        let replacements = replacements.into_iter().collect::<Result<Vec<_>, String>>()?;
        Object::all(handle).try_for_each(|it| it.replace_addresses(&replacements))?;
        // Drivers print warnings, which would be taken for the program's output.
        for stream in ["stdout", "stderr"] {
            const DESCRIPTOR_IN_FILE: usize = 112;
            let stream = find(c_library, stream)? as *const usize;
            // SAFETY: it points to a `FILE`, whose layout is part of the C library's ABI.
            unsafe { *((*stream + DESCRIPTOR_IN_FILE) as *mut c_int) = -1 };
        }
        Ok(Annex {
            functions,
            code: Object::all(handle).flat_map(|it| it.code()).collect(),
            fresh: Object::all(handle).flat_map(|it| it.copy_variables()).collect(),
        })
    }
}

fn functions() -> &'static Functions {
    &ANNEX.get().and_then(|it| it.as_ref().ok()).expect("it has been loaded").functions
}

/// Leave to make the calls that may allocate or enter the kernel. No handler of the program's runs meanwhile.
pub(crate) struct Inside {
    signals: u64,
    _lock: MutexGuard<'static, ()>,
}

fn set_blocked_signals(mut mask: u64) -> u64 {
    let mask_at = (&raw mut mask).addr();
    // SAFETY: it reads and writes that word.
    unsafe {
        stand_ins::system_call(libc::SYS_rt_sigprocmask, [libc::SIG_SETMASK as usize, mask_at, mask_at, 8])
    };
    mask
}

pub(crate) fn enter() -> Result<Inside, Failure> {
    static LOCK: Mutex<()> = Mutex::new(());
    const GLOBAL_LOCALE: isize = -1;
    let annex = ANNEX.get().ok_or(Failure::NotLoaded)?.as_ref().map_err(Clone::clone)?;
    let _lock = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    // A rank's gate traps each of these calls before it lets it pass.
    let traps = [libc::SIGSYS, libc::SIGSEGV].map(|signal| 1 << (signal - 1));
    let inside = Inside { signals: set_blocked_signals(!traps.iter().sum::<u64>()), _lock };
    if heap::range().is_empty() {
        heap::map().map_err(|errno| Failure::refused("mmap", errno.raw_os_error()))?;
        for (address, bytes) in &annex.fresh {
            // SAFETY: those are the libraries' variables, and no thread is using them.
            unsafe { (*address as *mut u8).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
        }
    }
    // SAFETY: this only gives the thread the tables of characters, which a second C library sets up in no thread but its first.
    unsafe { (inside.uselocale)(GLOBAL_LOCALE) };
    Ok(inside)
}

impl Inside {
    /// For a call that has just returned `made`, which is null if it failed.
    pub fn check<T>(&self, call: &str, made: *mut T) -> Result<*mut T, Failure> {
        if made.is_null() {
            // SAFETY: that is this thread's own.
            Err(Failure::refused(call, unsafe { *(self.__errno_location)() }))
        } else {
            Ok(made)
        }
    }
}

impl std::ops::Deref for Inside {
    type Target = Functions;

    fn deref(&self) -> &Functions {
        functions()
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        set_blocked_signals(self.signals);
    }
}
