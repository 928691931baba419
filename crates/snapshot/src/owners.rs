//! Locks that remember their owner by tid, which a restore changes.
//!
//! glibc's recursive and error-checking mutexes, and its write locks, record the tid of the thread
//! that holds them. Searching memory for them could mistake a program's data for a lock. Instead
//! [`interpose_locks!`](crate::interpose_locks) corrects each lock when its owner next uses it.

use std::ffi::{CStr, c_void};
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};

use crate::sys::{self, syscall};

/// The latest (thread pointer, tid) pairs that restores have retired, in a ring.
static FORMER: [(AtomicUsize, AtomicI32); 4096] = [const { (AtomicUsize::new(0), AtomicI32::new(0)) }; 4096];
static RETIRED: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn note_former_tid(tid: i32) {
    let (thread, former) = &FORMER[RETIRED.fetch_add(1, Relaxed) % FORMER.len()];
    thread.store(sys::thread_pointer(), Relaxed);
    former.store(tid, Relaxed);
}

/// Replaces a tid that the calling thread once had with the one that it has now.
fn adopt(owner: &AtomicI32) {
    let (tid, me) = (owner.load(Relaxed), sys::thread_pointer());
    let mut retired = FORMER.iter().take(RETIRED.load(Relaxed));
    if tid != 0 && retired.any(|(thread, former)| former.load(Relaxed) == tid && thread.load(Relaxed) == me) {
        // SAFETY: signal 0 only asks whether the thread exists. If it does, the lock may be its own.
        if unsafe { syscall!(SYS_tgkill, sys::pid(), tid, 0) }.is_err() {
            let _ = owner.compare_exchange(tid, sys::tid(), Relaxed, Relaxed);
        }
    }
}

/// If the calling thread locked `mutex` before a restore, makes glibc see that it still holds it.
///
/// # Safety
/// `mutex` points to an initialised `pthread_mutex_t`.
pub unsafe fn adopt_mutex(mutex: *mut c_void) {
    const OWNER: usize = 2;
    const KIND: usize = 4;
    // SAFETY: the position of these fields is part of glibc's ABI.
    let fields = unsafe { &*mutex.cast::<[AtomicI32; 5]>() };
    if matches!(
        fields[KIND].load(Relaxed) & 127,
        libc::PTHREAD_MUTEX_RECURSIVE | libc::PTHREAD_MUTEX_ERRORCHECK
    ) {
        adopt(&fields[OWNER]);
    }
}

/// As [`adopt_mutex`], for a lock held for writing.
///
/// # Safety
/// `lock` points to an initialised `pthread_rwlock_t`.
pub unsafe fn adopt_rwlock(lock: *mut c_void) {
    const CURRENT_WRITER: usize = 6;
    // SAFETY: the position of this field is part of glibc's ABI.
    adopt(unsafe { &*lock.cast::<AtomicI32>().add(CURRENT_WRITER) });
}

#[doc(hidden)]
pub const NOT_OWNER: i32 = libc::EPERM;

/// The address of the definition of `name` that ours hides.
#[doc(hidden)]
pub fn hidden_definition(name: &CStr, cache: &AtomicUsize) -> usize {
    if cache.load(Relaxed) == 0 {
        // SAFETY: the name ends with a NUL.
        cache.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) } as usize, Relaxed);
    }
    cache.load(Relaxed)
}

/// Defines the pthread calls that check a lock's owner, so that locks can be held across a restore.
/// Use it once, in the library that is preloaded.
#[macro_export]
macro_rules! interpose_locks {
    () => {
        $crate::interpose_locks!(adopt_mutex, pthread_mutex_lock);
        $crate::interpose_locks!(adopt_mutex, pthread_mutex_trylock);
        $crate::interpose_locks!(adopt_mutex, pthread_mutex_timedlock, deadline: *const ::std::ffi::c_void);
        $crate::interpose_locks!(adopt_mutex, pthread_mutex_unlock);
        $crate::interpose_locks!(adopt_rwlock, pthread_rwlock_unlock);
    };
    ($adopt:ident, $name:ident $(, $argument:ident: $type:ty)*) => {
        const _: () = {
            use ::std::ffi::{CStr, c_int, c_void};
            use ::std::sync::atomic::AtomicUsize;

            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name(lock: *mut c_void $(, $argument: $type)*) -> c_int {
                type Call = unsafe extern "C" fn(*mut c_void $(, $type)*) -> c_int;
                static HIDDEN: AtomicUsize = AtomicUsize::new(0);
                // SAFETY: the caller passes what glibc's function of this name and type expects.
                unsafe {
                    let name = CStr::from_bytes_with_nul_unchecked(concat!(stringify!($name), "\0").as_bytes());
                    let hidden = $crate::owners::hidden_definition(name, &HIDDEN);
                    let call = || {
                        $crate::owners::$adopt(lock);
                        ::std::mem::transmute::<usize, Call>(hidden)(lock $(, $argument)*)
                    };
                    // EPERM, "not the owner", may mean that a restore came between those two lines.
                    match call() {
                        $crate::owners::NOT_OWNER => call(),
                        result => result,
                    }
                }
            }
        };
    };
}
