//! The library's own heap, apart from the program's.
//!
//! What Regrow allocates depends on timing, and on whether it is replaying. On the program's heap that
//! would move the program's own blocks about, and some programs hash their addresses. Besides, Regrow
//! is called from inside `malloc`, when that asks the system for something.

use crate::owner_lock::OwnerLock;
use dlmalloc::Dlmalloc;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

// Far from where the kernel puts the program's mappings.
const SMALL_FROM: usize = 0x2000 << 32;
const LARGE_FROM: usize = 0x2100 << 32;
const LARGE_SPAN: usize = 0x0100 << 32;

/// A block of this size is a mapping of its own, and goes back to the kernel when it is freed.
const LARGE: usize = 32 << 20;
const PAGE: usize = 4096;
/// Smaller gaps are not worth giving back.
const LEAST_RELEASED: usize = 128 << 10;

#[global_allocator]
static HEAP: Heap = Heap {
    lock: OwnerLock::new(),
    small: UnsafeCell::new(Dlmalloc::new_with_allocator(Arena { may_grow: true })),
};

/// How much the arena has mapped.
static ARENA_SIZE: AtomicUsize = AtomicUsize::new(0);
/// Where the arena ended when this process, or one that it was forked from, began anew. Zero if none has.
static ABANDONED_END: AtomicUsize = AtomicUsize::new(0);

struct Heap {
    lock: OwnerLock,
    small: UnsafeCell<Dlmalloc<Arena>>,
}

// SAFETY: `small` is used only by the thread that holds the lock.
unsafe impl Sync for Heap {}

/// True if a signal has interrupted this thread inside the allocator.
pub fn is_entered() -> bool {
    HEAP.lock.is_mine()
}

/// Call in a child of `fork`, before anything else. A thread that was inside the allocator is not there to finish, so
/// the child begins anew. The blocks that it has inherited stay as they are, and are never freed.
///
/// To hold the lock across `fork` instead would make that wait for a thread which a signal has interrupted.
pub fn after_fork() {
    if HEAP.lock.is_taken() && !is_entered() {
        ABANDONED_END.store(SMALL_FROM + ARENA_SIZE.load(Relaxed), Relaxed);
        // SAFETY: this is the only thread, and it is not inside the allocator.
        unsafe { HEAP.small.get().write(Dlmalloc::new_with_allocator(Arena { may_grow: true })) };
        HEAP.lock.force_open();
    }
}

/// It errs towards true if the kernel has put part of the arena elsewhere, which only wastes memory.
fn is_abandoned(block: *mut u8) -> bool {
    let end = ABANDONED_END.load(Relaxed);
    end != 0 && !(end..LARGE_FROM).contains(&block.addr())
}

/// Gives the pages of free blocks back to the kernel, so that no checkpoint has to carry what one burst of
/// unexpected messages once needed. The allocator cannot list those blocks, so they are all allocated for a moment.
pub fn release_unused() {
    type Link = (*mut u8, usize);
    HEAP.with_small(|small| {
        small.allocator_mut().may_grow = false;
        let (mut taken, mut size): (Link, usize) = ((null_mut(), 0), LARGE);
        // SAFETY: each block is ours from `malloc` to `free`. It holds the link to the one before, and only whole
        // pages behind that link are dropped.
        unsafe {
            while size >= LEAST_RELEASED {
                let block = small.malloc(size, align_of::<Link>());
                if block.is_null() {
                    size /= 2;
                    continue;
                }
                block.cast::<Link>().write(std::mem::replace(&mut taken, (block, size)));
                let first = block.map_addr(|start| (start + size_of::<Link>()).next_multiple_of(PAGE));
                let len = (block.addr() + size - first.addr()) / PAGE * PAGE;
                let _ = madvise(first.cast(), len, Advice::LinuxDontNeed);
            }
            while let (block, size @ 1..) = taken {
                taken = block.cast::<Link>().read();
                small.free(block, size, align_of::<Link>());
            }
        }
        small.allocator_mut().may_grow = true;
    });
}

impl Heap {
    #[inline]
    fn with_small<T>(&self, action: impl FnOnce(&mut Dlmalloc<Arena>) -> T) -> T {
        if regrow_snapshot::is_copying() {
            refuse_during_capture();
        }
        let _lock = self.lock.take();
        // SAFETY: this thread holds the lock.
        action(unsafe { &mut *self.small.get() })
    }
}

/// The image would hold a corrupt heap. A panic would allocate.
#[cold]
fn refuse_during_capture() -> ! {
    // SAFETY: at worst the descriptor is closed, and the write fails.
    let stderr = unsafe { std::os::fd::BorrowedFd::borrow_raw(2) };
    let _ = rustix::io::write(
        stderr,
        b"regrow: internal error: the heap was used while a capture was copying it\n",
    );
    std::process::abort()
}

/// A signal handler that has interrupted the allocator gets no session, so it frees just what it has allocated.
fn is_mapped_apart(layout: Layout) -> bool {
    (layout.size() >= LARGE || is_entered()) && layout.align() <= PAGE
}

// SAFETY: each block comes from dlmalloc or is a fresh mapping, and `is_mapped_apart` says which.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        static MAPPED: AtomicUsize = AtomicUsize::new(0);
        if is_mapped_apart(layout) {
            let len = layout.size().next_multiple_of(PAGE);
            return map(LARGE_FROM + MAPPED.fetch_add(len, Relaxed) % LARGE_SPAN, len);
        }
        // SAFETY: the caller's promise about the layout.
        self.with_small(|small| unsafe { small.malloc(layout.size(), layout.align()) })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `alloc` made this block for the same layout.
        unsafe {
            if is_mapped_apart(layout) {
                let _ = munmap(block.cast(), layout.size());
            } else if !is_abandoned(block) {
                self.with_small(|small| small.free(block, layout.size(), layout.align()));
            }
        }
    }
}

fn map(near: usize, len: usize) -> *mut u8 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten.
    unsafe { mmap_anonymous(near as *mut _, len, access, MapFlags::PRIVATE) }
        .map_or(null_mut(), <*mut _>::cast)
}

/// It never shrinks by itself: a collective that needs a large buffer will need it again in the next step.
struct Arena {
    may_grow: bool,
}

// SAFETY: what it hands out is fresh memory that nothing else uses.
unsafe impl dlmalloc::Allocator for Arena {
    fn alloc(&self, len: usize) -> (*mut u8, usize, u32) {
        if !self.may_grow {
            return (null_mut(), 0, 0);
        }
        (map(SMALL_FROM + ARENA_SIZE.fetch_add(len, Relaxed), len), len, 0)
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
