//! The C library's own locks: the loader's, which `dlopen`, `pthread_create` and unwinding take, and those of locales,
//! message catalogues and asynchronous I/O.
//!
//! They remember their owner by tid, like those in [`owners`](crate::owners), but glibc reaches them
//! without passing any interposer. All lie among its variables, which hold no data of the program's,
//! so here it is safe to recognise them by their shape.

use std::ffi::{CStr, c_void};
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
// The same for a `pthread_rwlock_t`.
const RWLOCK_FIELDS: usize = 14;
const READERS: usize = 0;
const WRITE_LOCKED: i32 = 3;
const FUTEXES: Range<usize> = 2..4;
const PADDING: Range<usize> = 4..6;
const WRITER: usize = 6;

#[derive(Clone, Copy)]
pub struct Loader {
    variables: [&'static [AtomicI32]; 2],
    /// Where the functions start and end that hold a tid in a register as they take or release a write lock.
    locking: [(usize, usize); 2],
}

static LOADER: OnceLock<Loader> = OnceLock::new();

/// Where one of the loader's structures is. Empty if it has none of that name.
pub fn loader_variable(name: &CStr) -> Range<usize> {
    symbol(libc::RTLD_DEFAULT, name)
}

fn symbol(handle: *mut c_void, name: &CStr) -> Range<usize> {
    const RTLD_DL_SYMENT: i32 = 1;
    // SAFETY: `dladdr1` points `symbol` at the entry that gives the structure's size.
    unsafe {
        let address = libc::dlsym(handle, name.as_ptr());
        let mut symbol = ptr::null_mut();
        libc::dladdr1(address, &mut mem::zeroed(), &mut symbol, RTLD_DL_SYMENT);
        let size = symbol.cast::<libc::Elf64_Sym>().as_ref().map_or(0, |symbol| symbol.st_size as usize);
        address as usize..address as usize + size
    }
}

/// The writable segment of the C library.
fn variables_of_libc() -> Range<usize> {
    unsafe extern "C" fn visit(object: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> i32 {
        // SAFETY: the loader describes an object, and `found` is the range below.
        unsafe {
            let (base, own) = ((*object).dlpi_addr, libc::gnu_get_libc_version() as usize);
            let segments = slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            let extent = |it: &libc::Elf64_Phdr| {
                (base + it.p_vaddr) as usize..(base + it.p_vaddr + it.p_memsz) as usize
            };
            let mut loaded = segments.iter().filter(|it| it.p_type == libc::PT_LOAD);
            let is_libc = loaded.clone().any(|it| extent(it).contains(&own));
            if let Some(writable) = loaded.rfind(|it| is_libc && it.p_flags & libc::PF_W != 0) {
                *found.cast() = extent(writable);
            }
            is_libc.into()
        }
    }
    let mut found = 0..0;
    // SAFETY: `visit` takes such a range.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut found).cast()) };
    found
}

fn as_fields(variables: Range<usize>) -> &'static [AtomicI32] {
    let aligned = variables.start.next_multiple_of(8)..variables.end;
    if aligned.is_empty() {
        &[]
    } else {
        // SAFETY: the C library's variables are never freed.
        unsafe { slice::from_raw_parts(aligned.start as _, aligned.len() / 4) }
    }
}

/// Whether a thread that was parked here might compare or store its old tid after a restore. It never waits here.
pub fn is_at_lock(frame: &libc::ucontext_t) -> bool {
    let next = frame.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    LOADER.get().is_some_and(|it| it.locking.iter().any(|&(start, end)| (start..end).contains(&next)))
}

impl Loader {
    /// The first call takes one of these locks, so it must come before any thread is parked.
    pub fn get() -> Loader {
        *LOADER.get_or_init(|| Loader {
            variables: [loader_variable(c"_rtld_global"), variables_of_libc()].map(as_fields),
            locking: [c"pthread_rwlock_wrlock", c"pthread_rwlock_unlock"]
                .map(|name| symbol(libc::RTLD_NEXT, name))
                .map(|it| (it.start, it.end)),
        })
    }

    /// The owner field of each lock that is held. Other threads must be parked.
    fn owners(self) -> impl Iterator<Item = &'static AtomicI32> {
        let is_held = |fields: &&[AtomicI32]| {
            matches!(fields[LOCK].load(SeqCst), 1 | 2)
                && fields[KIND].load(SeqCst) == libc::PTHREAD_MUTEX_RECURSIVE
                && fields[KIND + 1..].iter().all(|field| field.load(SeqCst) == 0)
        };
        let is_written = |fields: &&[AtomicI32]| {
            fields[READERS].load(SeqCst) & WRITE_LOCKED == WRITE_LOCKED
                && fields[FUTEXES].iter().all(|field| matches!(field.load(SeqCst), 1 | 3))
                && fields[PADDING].iter().all(|field| field.load(SeqCst) == 0)
        };
        let all = move |len| self.variables.into_iter().flat_map(move |it| it.windows(len).step_by(2));
        let writers = all(RWLOCK_FIELDS).filter(is_written).map(|fields| &fields[WRITER]);
        all(FIELDS).filter(is_held).map(|fields| &fields[OWNER]).chain(writers)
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
