//! The dynamic loader's own locks, which `dlopen`, `pthread_create` and unwinding take.
//!
//! They remember their owner by tid, like those in [`owners`](crate::owners), but glibc reaches them
//! without passing any interposer. All lie in one small structure that holds no data of the program's,
//! so here it is safe to recognise them by their shape.

use std::ffi::CStr;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::{mem, ptr, slice};

use crate::park::Parked;

// The 32-bit fields of a `pthread_mutex_t`.
const FIELDS: usize = 10;
const LOCK: usize = 0;
const OWNER: usize = 2;
const KIND: usize = 4;

#[derive(Clone, Copy)]
pub struct Loader {
    state: &'static [AtomicI32],
}

/// Where one of the loader's structures is. Empty if it has none of that name.
pub fn loader_variable(name: &CStr) -> Range<usize> {
    const RTLD_DL_SYMENT: i32 = 1;
    // SAFETY: `dladdr1` points `symbol` at the entry that gives the structure's size.
    unsafe {
        let address = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        let mut symbol = ptr::null_mut();
        libc::dladdr1(address, &mut mem::zeroed(), &mut symbol, RTLD_DL_SYMENT);
        let size = symbol.cast::<libc::Elf64_Sym>().as_ref().map_or(0, |symbol| symbol.st_size as usize);
        address as usize..address as usize + size
    }
}

impl Loader {
    /// The first call takes one of these locks, so it must come before any thread is parked.
    pub fn get() -> Loader {
        static LOADER: OnceLock<Loader> = OnceLock::new();
        *LOADER.get_or_init(|| match loader_variable(c"_rtld_global") {
            state if state.is_empty() => Loader { state: &[] },
            // SAFETY: the structure is aligned and is never freed.
            state => Loader { state: unsafe { slice::from_raw_parts(state.start as _, state.len() / 4) } },
        })
    }

    /// The owner field of each lock that is held. Other threads must be parked.
    fn owners(self) -> impl Iterator<Item = &'static AtomicI32> {
        let is_held = |fields: &&[AtomicI32]| {
            matches!(fields[LOCK].load(SeqCst), 1 | 2)
                && fields[KIND].load(SeqCst) == libc::PTHREAD_MUTEX_RECURSIVE
                && fields[KIND + 1..].iter().all(|field| field.load(SeqCst) == 0)
        };
        self.state.windows(FIELDS).step_by(2).filter(is_held).map(|fields| &fields[OWNER])
    }

    /// A thread that is parked while it takes or drops a lock may have its tid in a register, where
    /// [`Self::hand_over`] cannot reach it. So it is better to let that thread move on.
    pub fn is_locked_by_other_than(self, tid: i32) -> bool {
        self.owners().any(|owner| owner.load(SeqCst) != tid)
    }

    /// Gives each lock to the revived thread that held it.
    pub fn hand_over(self, parked: &Parked) {
        for owner in self.owners() {
            if let Some(thread) = parked.threads().find(|thread| thread.captured_tid == owner.load(SeqCst)) {
                owner.store(thread.tid.load(SeqCst), SeqCst);
            }
        }
    }
}
