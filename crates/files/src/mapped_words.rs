//! A few words of a file on this computer, in which a store takes the place of a system call.

use rustix::mm::{MapFlags, ProtFlags};
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const PAGE: usize = 4096;
/// Far from where the kernel puts the program's mappings, which replay must find at the same addresses.
const NEAR: usize = 0x1fff << 32;

/// It must be dropped before a capture, and before a child is started.
pub struct MappedWords(usize);

impl MappedWords {
    /// Those from `offset` on, which is in the first page. The file must have them by the time of a store.
    pub fn of(file: BorrowedFd, offset: usize) -> Option<MappedWords> {
        static COUNT: AtomicUsize = AtomicUsize::new(0);
        let (near, access) =
            (NEAR + COUNT.fetch_add(PAGE, Relaxed) % (1 << 31), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the address is only a hint, so nothing is overwritten.
        let page = unsafe { rustix::mm::mmap(near as *mut _, PAGE, access, MapFlags::SHARED, file, 0) };
        Some(MappedWords(page.ok()? as usize + offset))
    }

    pub fn first(&mut self) -> &mut u64 {
        // SAFETY: the word is in this mapping.
        unsafe { &mut *(self.0 as *mut u64) }
    }

    /// One instruction stores both, so no kill comes between them.
    pub fn store(&self, words: [u64; 2]) {
        // SAFETY: the words are in this mapping, and the two types have one size.
        unsafe {
            let words = std::mem::transmute::<[u64; 2], std::arch::x86_64::__m128i>(words);
            std::arch::asm!("movdqu [{}], {}", in(reg) self.0, in(xmm_reg) words, options(nostack, preserves_flags));
        }
    }
}

impl Drop for MappedWords {
    fn drop(&mut self) {
        // SAFETY: this is its own mapping.
        let _ = unsafe { rustix::mm::munmap((self.0 / PAGE * PAGE) as *mut _, PAGE) };
    }
}

/// Two words that a run of writes sets again and again.
#[derive(Default)]
pub struct BusyWords {
    mapped: Option<MappedWords>,
    uses: u32,
}

impl BusyWords {
    /// A mapping costs about as much as so many calls.
    const WORTH_MAPPING: u32 = 32;

    /// False if the caller has to write them.
    pub fn store(&mut self, words: [u64; 2], map: impl FnOnce() -> Option<MappedWords>) -> bool {
        self.uses += 1;
        if self.uses == Self::WORTH_MAPPING {
            self.mapped = map();
        }
        self.mapped.as_ref().inspect(|it| it.store(words)).is_some()
    }
}
