//! Memory that all the processes of a run share, so that the world can be ordinary Rust. Only one of them runs at a time.
//!
//! Whatever is allocated within [`shared`] lies there. It must not be given anything that was allocated outside, or hand
//! out anything that is changed outside.

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const LEN: usize = 1 << 30;

static START: AtomicUsize = AtomicUsize::new(0);
static IS_SHARING: AtomicBool = AtomicBool::new(false);

/// It comes first in the arena.
struct Head {
    used: usize,
    /// For each power of two, a list of free blocks that are linked by their first words.
    free: [usize; 32],
}

fn head() -> &'static mut Head {
    // SAFETY: `clear` has mapped it, and nothing else runs.
    unsafe { &mut *(START.load(Relaxed) as *mut Head) }
}

/// Comes before each run. Nothing of the last one may be used again.
pub fn clear() {
    // SAFETY: the kernel chooses the address, and the pages that are dropped are no longer used.
    unsafe {
        if START.load(Relaxed) == 0 {
            let (access, flags) =
                (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
            START.store(mmap_anonymous(std::ptr::null_mut(), LEN, access, flags).unwrap() as usize, Relaxed);
        }
        madvise(START.load(Relaxed) as *mut _, LEN, Advice::LinuxDontDump).unwrap();
    }
    *head() = Head { used: size_of::<Head>(), free: [0; 32] };
}

pub fn contains(address: usize) -> bool {
    START.load(Relaxed) != 0 && address.wrapping_sub(START.load(Relaxed)) < LEN
}

pub fn shared<T>(action: impl FnOnce() -> T) -> T {
    let was_sharing = IS_SHARING.swap(true, Relaxed);
    let result = action();
    IS_SHARING.store(was_sharing, Relaxed);
    result
}

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn class_of(layout: Layout) -> usize {
    layout.size().max(layout.align()).max(16).next_power_of_two().ilog2() as usize
}

// SAFETY: each block is aligned to its size, up to a page, and is either in one list or given out.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if !IS_SHARING.load(Relaxed) {
            // SAFETY: the caller's promise.
            return unsafe { System.alloc(layout) };
        }
        let (head, class) = (head(), class_of(layout));
        if let block @ 1.. = head.free[class] {
            // SAFETY: a free block begins with its link.
            head.free[class] = unsafe { *(block as *const usize) };
            return block as *mut u8;
        }
        let start = head.used.next_multiple_of(4096.min(1 << class));
        head.used = start + (1 << class);
        if head.used > LEN { std::ptr::null_mut() } else { (START.load(Relaxed) + start) as *mut u8 }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        unsafe {
            match contains(block as usize) {
                true => *block.cast() = std::mem::replace(&mut head().free[class_of(layout)], block as usize),
                false => System.dealloc(block, layout),
            }
        }
    }
}
