//! A huge page of the daemon's own memory, which a disk reads or fills directly.

use crate::stored_file::aligned;
use memmap2::{Advice, MmapMut, UncheckedAdvice};
use regrow_huge_pages::HUGE;
use std::io;

pub const PAGE: usize = HUGE as usize;

/// An aligned huge page lies somewhere in it.
pub struct Page(MmapMut);

impl Page {
    pub fn new() -> io::Result<Page> {
        let page = Page(MmapMut::map_anon(2 * PAGE)?);
        // Small pages only cost more. Advice for the whole lets the kernel merge neighbours, of which there are thousands.
        let _ = page.0.advise(Advice::HugePage);
        // Starting a rank would otherwise make each page copy-on-write.
        let _ = page.0.advise(Advice::DontFork);
        Ok(page)
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        let start = self.0.as_ptr().addr().wrapping_neg() % PAGE;
        &mut self.0[start..][..PAGE]
    }

    /// Lets the kernel take the memory if it runs short, until the next write. No byte may be read before it is written again.
    pub fn discard(&mut self) -> io::Result<()> {
        // SAFETY: nothing borrows the bytes, and those that are written later keep their values.
        unsafe { self.0.unchecked_advise(UncheckedAdvice::Free) }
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
        let in_page = self.huge.as_mut().and_then(|page| page.bytes().get_mut(..len));
        in_page.unwrap_or_else(|| aligned(&mut self.small, len))
    }
}
