//! The one range of addresses for all that the annex allocates or maps. No child of `fork` has it.

use dlmalloc::Dlmalloc;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

/// Far from the program's mappings. A daemon's thousand queue pairs take a third of it.
const RANGE: Range<usize> = 0x2280 << 32..(0x2280 << 32) + (64 << 20);
pub const PAGE: usize = 4096;

static IS_MAPPED: AtomicBool = AtomicBool::new(false);
static BLOCKS: Mutex<Dlmalloc<Unused>> = Mutex::new(Dlmalloc::new_with_allocator(Unused));
static IS_HANDED_OUT: AtomicBool = AtomicBool::new(false);

/// It is empty until an adapter is looked for.
pub fn range() -> Range<usize> {
    if IS_MAPPED.load(Relaxed) { RANGE } else { 0..0 }
}

pub fn forget() {
    IS_MAPPED.store(false, Relaxed);
}

pub fn map() -> rustix::io::Result<()> {
    // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten.
    unsafe { fill(RANGE.start, RANGE.len(), MapFlags::empty()) }?;
    with(|blocks| *blocks = Dlmalloc::new_with_allocator(Unused));
    IS_HANDED_OUT.store(false, Relaxed);
    IS_MAPPED.store(true, Relaxed);
    Ok(())
}

/// # Safety
/// With `MAP_FIXED`, nothing may be using what is there.
pub unsafe fn fill(start: usize, len: usize, flags: MapFlags) -> rustix::io::Result<()> {
    let flags = flags | MapFlags::PRIVATE | MapFlags::NORESERVE;
    // SAFETY: the caller's promise. The rest concerns only the new mapping.
    unsafe {
        let made = mmap_anonymous(start as *mut _, len, ProtFlags::READ | ProtFlags::WRITE, flags)?;
        if made.addr() != start {
            return munmap(made, len).and(Err(rustix::io::Errno::EXIST));
        }
        madvise(made, len, Advice::LinuxDontFork)
    }
}

pub fn with<T>(action: impl FnOnce(&mut Dlmalloc<Unused>) -> T) -> T {
    action(&mut BLOCKS.lock().unwrap_or_else(PoisonError::into_inner))
}

/// Gives the allocator the whole range at once.
pub struct Unused;

// SAFETY: the range is mapped, and is handed out once.
unsafe impl dlmalloc::Allocator for Unused {
    fn alloc(&self, len: usize) -> (*mut u8, usize, u32) {
        let is_free = len <= range().len() && !IS_HANDED_OUT.swap(true, Relaxed);
        if is_free { (RANGE.start as *mut u8, RANGE.len(), 0) } else { (null_mut(), 0, 0) }
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        PAGE
    }
}
