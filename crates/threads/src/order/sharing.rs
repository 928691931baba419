//! The functions of the C library, of gfortran's and of OpenMP's runtimes in which threads race, and what each means for
//! [their order](super::uses).

use super::regions::is_in_region;
use super::timers;
use super::uses::{self, Shared};
use crate::is_recorded_thread;
use std::ops::Range;
use std::sync::OnceLock;

/// Says whether a descriptor leads to the console, which takes lines in any order.
pub static IS_UNORDERED: OnceLock<fn(i32) -> bool> = OnceLock::new();
/// The code in whose regions threads have their [timers] recorded.
pub static TIMED_CODE: OnceLock<Vec<Range<usize>>> = OnceLock::new();

/// What a function uses.
#[derive(Clone, Copy)]
pub enum Object {
    Fixed(Shared),
    // These name an argument.
    Section(usize),
    Stream(usize),
    Stdout,
    /// The first argument points to 32-bit words, and this one is the unit's number.
    Unit(usize),
}

#[derive(Clone, Copy)]
pub enum Role {
    Uses(Object),
    Locks(Object),
    Unlocks(Object),
    /// Its result counts as its second argument.
    Opens(Object),
    /// It runs a parallel region. This argument is the address of its code.
    Forks(usize),
}

/// What has to follow a call.
#[derive(Clone, Copy)]
pub enum Sequel {
    EndOfUse(Shared),
    /// With the first argument.
    Opened(Object, usize),
    Joined,
}

const WORK: Object = Object::Fixed(Shared::Work);
const CRITICAL: Object = Object::Fixed(Shared::Section(0));
/// GCC adds up a region's reductions here, if there are several.
const ATOMIC: Object = Object::Fixed(Shared::Section(1));

pub fn role_of(function: &str) -> Option<Role> {
    use {Object::*, Role::*};
    // The other loops have no choice, or wait for another thread in these calls.
    let is_dynamic_loop = |it: &str| {
        (it.ends_with("start") || it.ends_with("next"))
            && !["static", "ordered", "doacross"].iter().any(|kind| it.contains(kind))
    };
    Some(match function {
        "printf" | "vprintf" | "__printf_chk" | "__vprintf_chk" | "puts" | "putchar" => Uses(Stdout),
        "fprintf" | "vfprintf" | "__fprintf_chk" | "__vfprintf_chk" | "fflush" => Uses(Stream(0)),
        "fputs" | "fputc" | "putc" => Uses(Stream(1)),
        "fwrite" => Uses(Stream(3)),
        "fopen" | "fopen64" | "fdopen" => Opens(Stream(1)),
        "flockfile" => Locks(Stream(0)),
        "funlockfile" => Unlocks(Stream(0)),

        "_gfortran_st_open" => Opens(Unit(1)),
        "_gfortran_st_write" => Locks(Unit(1)),
        "_gfortran_st_write_done" => Unlocks(Unit(1)),
        "_gfortran_st_flush" => Uses(Unit(1)),
        "_gfortran_flush_i4" => Uses(Unit(0)),

        "GOMP_critical_start" => Locks(CRITICAL),
        "GOMP_critical_end" => Unlocks(CRITICAL),
        "GOMP_critical_name_start" => Locks(Section(0)),
        "GOMP_critical_name_end" => Unlocks(Section(0)),
        "GOMP_atomic_start" => Locks(ATOMIC),
        "GOMP_atomic_end" => Unlocks(ATOMIC),
        "GOMP_single_start" | "GOMP_sections_start" | "GOMP_sections_next" => Uses(WORK),
        _ if function.starts_with("GOMP_parallel")
            && !function.ends_with("_start")
            && !function.ends_with("_end") =>
        {
            Forks(0)
        }
        _ if function.strip_prefix("GOMP_loop_").is_some_and(is_dynamic_loop) => Uses(WORK),

        "__kmpc_critical" | "__kmpc_critical_with_hint" => Locks(Section(2)),
        "__kmpc_end_critical" => Unlocks(Section(2)),
        "__kmpc_single" => Uses(WORK),
        "__kmpc_fork_call" => Forks(2),
        _ if ["__kmpc_dispatch_init_", "__kmpc_dispatch_next_"].iter().any(|it| function.starts_with(it)) => {
            Uses(WORK)
        }
        _ => return None,
    })
}

/// Whether threads may take their work by this function, in an order that is not recorded.
pub fn hides_choices(function: &str) -> bool {
    [
        "GOMP_task",
        "__kmpc_omp_task",
        "__kmpc_taskloop",
        "omp_set_lock",
        "omp_set_nest_lock",
        "omp_test_",
        "pthread_mutex_",
        "pthread_spin_",
        "__kmpc_atomic_fixed",
    ]
    .iter()
    .any(|it| function.starts_with(it))
}

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    fn ftrylockfile(stream: *mut libc::FILE) -> i32;
    fn funlockfile(stream: *mut libc::FILE);
}

impl Object {
    fn stream(self, arguments: &[usize; 6]) -> Option<*mut libc::FILE> {
        match self {
            Object::Stream(argument) => Some(arguments[argument] as _),
            // SAFETY: the C library defines it.
            Object::Stdout => Some(unsafe { stdout }),
            _ => None,
        }
    }

    /// # Safety
    /// As for [`Object::find`].
    unsafe fn begin_use(self, arguments: &[usize; 6]) -> Option<Shared> {
        // SAFETY: the caller's promise. The function itself would take the stream's lock.
        unsafe {
            let may_be_stuck = || match self.stream(arguments) {
                Some(stream) => (ftrylockfile(stream) == 0).then(|| funlockfile(stream)).is_some(),
                // LLVM's runtime holds up a thread that is several loops ahead of another.
                None => matches!(self, Object::Fixed(Shared::Work)),
            };
            self.find(arguments).filter(|&it| uses::is_kept(it)).inspect(|&it| uses::begin(it, may_be_stuck))
        }
    }

    /// # Safety
    /// These must be the arguments of a function that has this object.
    unsafe fn find(self, arguments: &[usize; 6]) -> Option<Shared> {
        /// In the C library's `FILE`, whose layout is part of its interface. `fileno` would set `errno`.
        const DESCRIPTOR_AT: usize = 28;
        // SAFETY: the function itself would read this.
        let word = |address: usize, at| (address != 0).then(|| unsafe { *(address as *const i32).add(at) });
        let is_file = |&fd: &i32| fd >= 0 && IS_UNORDERED.get().is_some_and(|is_unordered| !is_unordered(fd));
        match self {
            _ if !regrow_sys::process::has_had_threads() => None,
            Object::Fixed(shared) => Some(shared),
            Object::Section(argument) => Some(Shared::Section(arguments[argument])),
            Object::Stream(_) | Object::Stdout => {
                word(self.stream(arguments)? as usize, DESCRIPTOR_AT).filter(is_file).map(Shared::Descriptor)
            }
            Object::Unit(at) => word(arguments[0], at).map(Shared::Unit).filter(|unit| match unit {
                // Those are strings.
                Shared::Unit(-2 | -1) => false,
                Shared::Unit(6) => is_file(&libc::STDOUT_FILENO),
                Shared::Unit(0) => is_file(&libc::STDERR_FILENO),
                _ => true,
            }),
        }
    }
}

impl Role {
    /// # Safety
    /// These must be the arguments of a function that has this role.
    pub unsafe fn before_call(self, arguments: &[usize; 6]) -> Option<Sequel> {
        // SAFETY: the caller's promise.
        let (find, begin_use) =
            unsafe { (|it: Object| it.find(arguments), |it: Object| it.begin_use(arguments)) };
        match self {
            Role::Uses(object) => return begin_use(object).map(Sequel::EndOfUse),
            Role::Locks(object) => _ = begin_use(object),
            Role::Unlocks(object) => uses::end(find(object)?),
            Role::Opens(object) => return Some(Sequel::Opened(object, arguments[0])),
            Role::Forks(code) => {
                let is_timed = TIMED_CODE.get()?.iter().any(|it| it.contains(&arguments[code]));
                return (is_timed && is_recorded_thread() && timers::begin_region())
                    .then_some(Sequel::Joined);
            }
        }
        None
    }
}

impl Sequel {
    pub fn after_call(self, result: usize) {
        match self {
            Sequel::EndOfUse(shared) => uses::end(shared),
            Sequel::Joined => timers::end_region(),
            Sequel::Opened(object, argument) => {
                // SAFETY: the argument outlasts the call, and the result is null or a stream.
                if let Some(shared) = unsafe { object.find(&[argument, result, 0, 0, 0, 0]) } {
                    uses::note_opened(shared, !is_recorded_thread() || is_in_region());
                }
            }
        }
    }
}
