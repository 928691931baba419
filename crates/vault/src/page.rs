//! A huge page of the daemon's own memory, which a socket or a disk fills directly.

use crate::stored_file::aligned;
use regrow_huge_pages::HUGE;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use std::io;
use std::ops::{Deref, DerefMut};

pub const PAGE: usize = HUGE as usize;

pub struct Page(*mut u8);

// SAFETY: it owns its bytes as a box does.
unsafe impl Send for Page {}
// SAFETY: likewise.
unsafe impl Sync for Page {}

impl Page {
    pub fn new() -> io::Result<Page> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the place, and only parts of that are unmapped or given advice.
        unsafe {
            let mapped: *mut u8 =
                mmap_anonymous(std::ptr::null_mut(), 2 * PAGE, access, MapFlags::PRIVATE)?.cast();
            // The last aligned place adjoins the page that was made before, so the kernel merges their mappings.
            let before = PAGE - mapped.addr() % PAGE;
            let page = Page(mapped.add(before));
            let _ = munmap(mapped.cast(), before);
            if before < PAGE {
                let _ = munmap(page.0.add(PAGE).cast(), PAGE - before);
            }
            // Small pages only cost more. Starting a rank would make each copy-on-write. And they hold other ranks' memory.
            for advice in [Advice::LinuxHugepage, Advice::LinuxDontFork, Advice::LinuxDontDump] {
                let _ = madvise(page.0.cast(), PAGE, advice);
            }
            Ok(page)
        }
    }

    /// Has the kernel give it its memory now.
    pub fn touch(&mut self) {
        self.iter_mut().step_by(4096).for_each(|byte| *byte = 1);
    }

    /// Lets the kernel take the memory if it runs short, until the next write. No byte may be read before it is written again.
    pub fn discard(&mut self) -> io::Result<()> {
        // SAFETY: nothing borrows the bytes, and those that are written later keep their values.
        Ok(unsafe { madvise(self.0.cast(), PAGE, Advice::LinuxFree) }?)
    }
}

impl Deref for Page {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: they are mapped for as long as this lives.
        unsafe { std::slice::from_raw_parts(self.0, PAGE) }
    }
}

impl DerefMut for Page {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: likewise, and nothing else refers to them.
        unsafe { std::slice::from_raw_parts_mut(self.0, PAGE) }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and no reference into it outlives `self`.
        let _ = unsafe { munmap(self.0.cast(), PAGE) };
    }
}

/// Aligned memory for direct reads. A long one costs a third as much in a huge page, which short ones would waste.
#[derive(Default)]
pub struct ReadBuffer {
    small: Vec<u8>,
    huge: Option<Page>,
}

impl ReadBuffer {
    pub fn bytes(&mut self, len: usize) -> &mut [u8] {
        if len > PAGE / 2 && self.huge.is_none() {
            self.huge = Page::new().ok();
        }
        let in_page = self.huge.as_mut().and_then(|page| page.get_mut(..len));
        in_page.unwrap_or_else(|| aligned(&mut self.small, len))
    }
}
