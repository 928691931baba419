//! Locks that remember their owner by tid, which a restore changes.
//!
//! glibc's recursive, error-checking, robust and priority-inheriting mutexes, and its write locks, record the tid of
//! the thread that holds them. Searching memory for them could mistake a program's data for a lock. Instead
//! [`interpose_locks!`](crate::interpose_locks) lists those that are held, and a restore corrects them before any thread
//! goes on. That is the one moment at which a tid cannot be a new thread's. A lock that the list had no room for, or
//! that was just being taken, is corrected when it is next used.

use std::ffi::{CStr, c_void};
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};

use crate::sys::{self, syscall};

struct Former {
    thread: AtomicUsize,
    tid: AtomicI32,
    /// The tid that the same thread has now.
    present: AtomicI32,
}

/// The latest tids that restores have retired, in a ring.
static FORMER: [Former; 4096] =
    [const { Former { thread: AtomicUsize::new(0), tid: AtomicI32::new(0), present: AtomicI32::new(0) } };
        4096];
static RETIRED: AtomicUsize = AtomicUsize::new(0);

/// The other bits of a futex word that holds a tid are the kernel's flags.
const TID_BITS: i32 = 0x3fff_ffff;

fn retired() -> impl Iterator<Item = &'static Former> {
    FORMER.iter().take(RETIRED.load(Relaxed))
}

/// The calling thread had `tid` until this restore.
pub(crate) fn note_former_tid(tid: i32) {
    let (me, now) = (sys::thread_pointer(), sys::tid());
    let new = &FORMER[RETIRED.fetch_add(1, Relaxed) % FORMER.len()];
    new.thread.store(me, Relaxed);
    new.tid.store(tid, Relaxed);
    new.present.store(tid, Relaxed);
    for former in retired().filter(|it| it.thread.load(Relaxed) == me && it.present.load(Relaxed) == tid) {
        former.present.store(now, Relaxed);
    }
}

/// The tid of the thread that had `tid` before a restore, unless some thread has that now.
pub fn present_tid(tid: i32) -> Option<i32> {
    // SAFETY: signal 0 only asks whether the thread exists.
    let exists = |tid: i32| unsafe { syscall!(SYS_tgkill, sys::pid(), tid, 0) }.is_ok();
    let heirs = retired().filter(|former| former.tid.load(Relaxed) == tid).map(|it| it.present.load(Relaxed));
    // Threads of different incarnations may have had the same, and the caller is the likeliest to be meant.
    heirs.filter(|&heir| exists(heir)).max_by_key(|&heir| heir == sys::tid()).filter(|_| !exists(tid))
}

/// A caller that `is_releasing` the lock must be its owner, even if its former tid has gone to another thread.
fn adopt(owner: &AtomicI32, is_releasing: bool) {
    let tid = owner.load(Relaxed) & TID_BITS;
    let was_callers = |former: &Former| {
        former.tid.load(Relaxed) == tid && former.thread.load(Relaxed) == sys::thread_pointer()
    };
    if tid != 0
        && let Some(present) =
            (is_releasing && retired().any(was_callers)).then(sys::tid).or_else(|| present_tid(tid))
    {
        replace(owner, tid, present);
    }
}

fn replace(owner: &AtomicI32, former: i32, present: i32) {
    let renamed = |word| (word & TID_BITS == former).then_some(word & !TID_BITS | present);
    let _ = owner.fetch_update(Relaxed, Relaxed, renamed);
}

// The 32-bit fields of a `pthread_mutex_t`, whose positions are part of glibc's ABI.
const WORD: usize = 0;
const OWNER: usize = 2;
const KIND: usize = 4;
const ROBUST: i32 = 16;
const INHERITING: i32 = 32;
/// The same for a `pthread_rwlock_t`.
const CURRENT_WRITER: usize = 6;

/// The addresses of the locks that are held or awaited, once for each call that takes one. A lock hashes to a row.
static HELD: [[AtomicUsize; 8]; 512] = [const { [const { AtomicUsize::new(0) }; 8] }; 512];
/// Marks the address of a write lock.
const WRITE_LOCK: usize = 1;

/// A lock's entry in the list of those that are held.
#[derive(Clone, Copy)]
pub struct Entry(usize);

impl Entry {
    /// `None` if it has no owner, or is robust: the C library lists those itself.
    ///
    /// # Safety
    /// `mutex` points to an initialised `pthread_mutex_t`.
    #[inline]
    pub unsafe fn of_mutex(mutex: *mut c_void) -> Option<Entry> {
        // SAFETY: as promised.
        let kind = unsafe { &*mutex.cast::<AtomicI32>().add(KIND) }.load(Relaxed);
        has_owner(kind).then_some(Entry(mutex.expose_provenance()))
    }

    /// # Safety
    /// It is as unsafe as [`Entry::of_mutex`] only so that either can be called alike.
    pub unsafe fn of_rwlock(lock: *mut c_void) -> Option<Entry> {
        Some(Entry(lock.expose_provenance() | WRITE_LOCK))
    }

    pub fn add(self) {
        self.exchange(0, self.0);
    }

    pub fn remove(self) {
        self.exchange(self.0, 0);
    }

    fn exchange(self, old: usize, new: usize) {
        let row = &HELD[(self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) % HELD.len()];
        row.iter()
            .any(|it| it.load(Relaxed) == old && it.compare_exchange(old, new, Relaxed, Relaxed).is_ok());
    }
}

fn has_owner(kind: i32) -> bool {
    let is_checked = matches!(kind & 3, libc::PTHREAD_MUTEX_RECURSIVE | libc::PTHREAD_MUTEX_ERRORCHECK);
    kind & ROBUST == 0 && (is_checked || kind & INHERITING != 0)
}

/// Gives each lock that is held the `present` tid of its owner. No other thread may run.
pub(crate) fn rename_owners(present: impl Fn(i32) -> Option<i32>) {
    for row in &HELD {
        let entries = row.each_ref().map(|it| it.load(Relaxed));
        // To rename one twice would take a present tid for a former one.
        for (_, &entry) in
            entries.iter().enumerate().filter(|&(at, it)| *it != 0 && !entries[..at].contains(it))
        {
            let (address, mut fields) = (entry & !WRITE_LOCK, [0i32; 8]);
            let [own, theirs] = [fields.as_mut_ptr() as usize, address].map(|it| [it, size_of::<[i32; 8]>()]);
            // SAFETY: the kernel fills `fields`. It refuses if the program has unmapped the lock without releasing it.
            if unsafe { syscall!(SYS_process_vm_readv, sys::pid(), own.as_ptr(), 1, theirs.as_ptr(), 1, 0) }
                .is_err()
            {
                continue;
            }
            let owners: &[usize] = match fields[KIND] {
                _ if entry & WRITE_LOCK != 0 => &[CURRENT_WRITER],
                kind if !has_owner(kind) || fields[WORD] == 0 => &[],
                kind if kind & INHERITING != 0 => &[WORD, OWNER],
                _ => &[OWNER],
            };
            for &field in owners {
                let former = fields[field] & TID_BITS;
                if let Some(present) = present(former) {
                    // SAFETY: a lock was taken there and never released, and it still names a thread of this process.
                    replace(unsafe { &*(address as *const AtomicI32).add(field) }, former, present);
                }
            }
        }
    }
}

/// If a thread locked `mutex` before a restore, makes glibc and the kernel see that it still holds it.
/// `was_refused` says that the caller has just tried to release it, and was not taken for its owner.
///
/// # Safety
/// `mutex` points to an initialised `pthread_mutex_t`.
pub unsafe fn adopt_mutex(mutex: *mut c_void, was_refused: bool) {
    // SAFETY: as promised.
    let fields = unsafe { &*mutex.cast::<[AtomicI32; 5]>() };
    let kind = fields[KIND].load(Relaxed);
    if kind & (ROBUST | INHERITING) != 0 {
        adopt(&fields[WORD], was_refused);
        adopt(&fields[OWNER], was_refused);
    } else if matches!(kind & 3, libc::PTHREAD_MUTEX_RECURSIVE | libc::PTHREAD_MUTEX_ERRORCHECK) {
        adopt(&fields[OWNER], was_refused);
    }
}

/// Corrects the robust mutexes of the calling thread, since the kernel looks for its tid in them when it ends.
///
/// # Safety
/// `head` is null, or the thread's `struct robust_list_head`.
pub(crate) unsafe fn adopt_robust_list(head: usize, former: i32) {
    /// The kernel goes no further either.
    const LONGEST: usize = 2048;
    // SAFETY: glibc keeps the list fit for the kernel to walk at any moment. The lowest bit of a link is a flag.
    unsafe {
        let Some(&[first, offset, pending]) = (head as *const [usize; 3]).as_ref() else { return };
        let next =
            |&entry: &usize| Some(*(entry as *const usize) & !1).filter(|&next| next != head && next != 0);
        let held = std::iter::successors(Some(first & !1).filter(|&first| first != head), next).take(LONGEST);
        for entry in held.chain([pending & !1]).filter(|&entry| entry != 0) {
            replace(&*(entry.wrapping_add(offset) as *const AtomicI32), former, sys::tid());
        }
    }
}

/// A thread that was parked in its wait for a priority-inheriting mutex goes back into the kernel, past any interposer.
/// If the kernel did not know the owner, glibc would wait for ever.
pub(crate) fn adopt_awaited(frame: &libc::ucontext_t) {
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    let register = |name: i32| frame.uc_mcontext.gregs[name as usize];
    let is_locking = register(libc::REG_RAX) == libc::SYS_futex
        && matches!(
            register(libc::REG_RSI) as i32 & libc::FUTEX_CMD_MASK,
            libc::FUTEX_LOCK_PI | libc::FUTEX_LOCK_PI2
        );
    let next = register(libc::REG_RIP) as *const u8;
    // SAFETY: the thread is about to run the instruction, which has a second byte if it begins so. If it is this
    // system call, its first argument is a futex word.
    unsafe {
        if is_locking && *next == SYSCALL[0] && *next.add(1) == SYSCALL[1] {
            adopt(&*(register(libc::REG_RDI) as *const AtomicI32), false);
        }
    }
}

/// As [`adopt_mutex`], before the release of a lock that may be held for writing. glibc never refuses that.
///
/// # Safety
/// `lock` points to an initialised `pthread_rwlock_t`.
pub unsafe fn adopt_rwlock(lock: *mut c_void, _was_refused: bool) {
    // SAFETY: the position of this field is part of glibc's ABI.
    adopt(unsafe { &*lock.cast::<AtomicI32>().add(CURRENT_WRITER) }, true);
}

/// For a call that takes a write lock, which is refused only to its owner.
///
/// # Safety
/// As for [`adopt_rwlock`].
pub unsafe fn adopt_writer(lock: *mut c_void, _was_refused: bool) {
    // SAFETY: as above.
    adopt(unsafe { &*lock.cast::<AtomicI32>().add(CURRENT_WRITER) }, false);
}

/// What a call does with its lock, if it succeeds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    Takes,
    Releases,
    Keeps,
}

/// What pthread calls, and those of C11, return to a thread that is not the owner.
#[doc(hidden)]
pub const NOT_OWNER: i32 = libc::EPERM;
#[doc(hidden)]
pub const THRD_ERROR: i32 = 2;

/// The address of the definition of `name` that ours hides.
#[doc(hidden)]
pub fn hidden_definition(name: &CStr, cache: &AtomicUsize) -> usize {
    if cache.load(Relaxed) == 0 {
        // SAFETY: the names end with a NUL.
        let found = unsafe {
            // Before glibc 2.36, `dlsym` finds the obsolete versions of these.
            if name == c"pthread_cond_wait" || name == c"pthread_cond_timedwait" {
                libc::dlvsym(libc::RTLD_NEXT, name.as_ptr(), c"GLIBC_2.3.2".as_ptr())
            } else {
                libc::dlsym(libc::RTLD_NEXT, name.as_ptr())
            }
        };
        cache.store(found as usize, Relaxed);
    }
    cache.load(Relaxed)
}

/// Defines the calls that check a lock's owner, so that locks can be held across a restore.
/// Use it once, in the library that is preloaded.
#[macro_export]
macro_rules! interpose_locks {
    () => {
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_mutex_lock(lock));
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_mutex_trylock(lock));
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_mutex_timedlock(lock, deadline));
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_mutex_clocklock(lock, clock, deadline));
        $crate::interpose_locks!(Releases of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_mutex_unlock(lock));
        $crate::interpose_locks!(Keeps of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_cond_wait(condition, lock));
        $crate::interpose_locks!(Keeps of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_cond_timedwait(condition, lock, deadline));
        $crate::interpose_locks!(Keeps of_mutex, adopt_mutex(lock), NOT_OWNER, pthread_cond_clockwait(condition, lock, clock, deadline));
        $crate::interpose_locks!(Takes of_rwlock, adopt_writer(lock), NOT_OWNER, pthread_rwlock_wrlock(lock));
        $crate::interpose_locks!(Takes of_rwlock, adopt_writer(lock), NOT_OWNER, pthread_rwlock_trywrlock(lock));
        $crate::interpose_locks!(Takes of_rwlock, adopt_writer(lock), NOT_OWNER, pthread_rwlock_timedwrlock(lock, deadline));
        $crate::interpose_locks!(Takes of_rwlock, adopt_writer(lock), NOT_OWNER, pthread_rwlock_clockwrlock(lock, clock, deadline));
        $crate::interpose_locks!(Releases of_rwlock, adopt_rwlock(lock), NOT_OWNER, pthread_rwlock_unlock(lock));
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), THRD_ERROR, mtx_lock(lock));
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), THRD_ERROR, mtx_trylock(lock));
        $crate::interpose_locks!(Takes of_mutex, adopt_mutex(lock), THRD_ERROR, mtx_timedlock(lock, deadline));
        $crate::interpose_locks!(Releases of_mutex, adopt_mutex(lock), THRD_ERROR, mtx_unlock(lock));
        $crate::interpose_locks!(Keeps of_mutex, adopt_mutex(lock), THRD_ERROR, cnd_wait(condition, lock));
        $crate::interpose_locks!(Keeps of_mutex, adopt_mutex(lock), THRD_ERROR, cnd_timedwait(condition, lock, deadline));
    };
    ($use:ident $entry:ident, $adopt:ident($lock:ident), $not_owner:ident, $name:ident($($argument:ident),*)) => {
        const _: () = {
            use ::std::ffi::{CStr, c_int, c_void};
            use ::std::sync::atomic::AtomicUsize;
            use $crate::owners::{Entry, Use};

            extern "C" fn hidden() -> usize {
                static HIDDEN: AtomicUsize = AtomicUsize::new(0);
                const NAME: &[u8] = concat!(stringify!($name), "\0").as_bytes();
                // SAFETY: its only NUL is its last byte.
                $crate::owners::hidden_definition(unsafe { CStr::from_bytes_with_nul_unchecked(NAME) }, &HIDDEN)
            }

            // Looking it up takes the loader's lock, which a constructor may hold while it waits for another thread.
            #[used]
            #[unsafe(link_section = ".init_array")]
            static AT_START_UP: extern "C" fn() -> usize = hidden;

            // Each argument is passed on in its register, whatever its type.
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name($($argument: *mut c_void),*) -> c_int {
                type Call = unsafe extern "C" fn($($argument: *mut c_void),*) -> c_int;
                // SAFETY: the caller passes what glibc's function of this name expects. A thread that is cancelled
                // in it unwinds through this frame, which has nothing to drop.
                unsafe {
                    let hidden = hidden();
                    let call = |was_refused| {
                        $crate::owners::$adopt($lock, was_refused);
                        ::std::mem::transmute::<usize, Call>(hidden)($($argument),*)
                    };
                    let entry = Entry::$entry($lock).filter(|_| Use::$use != Use::Keeps);
                    entry.into_iter().filter(|_| Use::$use == Use::Takes).for_each(Entry::add);
                    // "Not the owner" may mean that a restore came between those two lines.
                    let result = match call(false) {
                        $crate::owners::$not_owner => call(true),
                        result => result,
                    };
                    entry.into_iter().filter(|_| (Use::$use == Use::Takes) == (result != 0)).for_each(Entry::remove);
                    result
                }
            }
        };
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls `check` with a recursive mutex that the caller locked under a tid which another thread has now.
    fn with_reused_tid(check: impl FnOnce(*mut libc::pthread_mutex_t) + Send) {
        let reused = sys::tid();
        let owner = move || {
            let mut fields = [0i32; 10];
            (fields[WORD], fields[1], fields[OWNER]) = (1, 1, reused);
            fields[KIND] = libc::PTHREAD_MUTEX_RECURSIVE;
            // SAFETY: those are the fields of a mutex that is held once.
            let mut mutex = unsafe { std::mem::transmute::<[i32; 10], libc::pthread_mutex_t>(fields) };
            note_former_tid(reused);
            check(&raw mut mutex);
        };
        std::thread::scope(|scope| {
            scope.spawn(owner).join().unwrap_or_else(|it| std::panic::resume_unwind(it))
        });
    }

    #[test]
    fn an_owner_whose_former_tid_is_in_use_can_release_its_mutex() {
        // SAFETY: the mutex is initialised. These are the steps of the interposer.
        with_reused_tid(|mutex| unsafe {
            adopt_mutex(mutex.cast(), false);
            assert_eq!(libc::pthread_mutex_unlock(mutex), NOT_OWNER);
            adopt_mutex(mutex.cast(), true);
            assert_eq!(libc::pthread_mutex_unlock(mutex), 0);
        });
    }

    #[test]
    fn an_owner_whose_former_tid_is_in_use_can_lock_its_recursive_mutex_again() {
        let reused = sys::tid();
        // SAFETY: as above. The first steps are the interposer's before the restore, for a mutex that is taken twice.
        with_reused_tid(|mutex| unsafe {
            let entries = [Entry::of_mutex(mutex.cast()).unwrap(); 2];
            entries.into_iter().for_each(Entry::add);
            rename_owners(|former| Some(if former == reused { sys::tid() } else { reused }));
            entries.into_iter().for_each(Entry::remove);
            adopt_mutex(mutex.cast(), false);
            assert_eq!(libc::pthread_mutex_trylock(mutex), 0, "its owner cannot lock it again");
        });
    }
}
