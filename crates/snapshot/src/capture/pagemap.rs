//! Finds the pages that exist only in this process: written, and so in no file.

use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::io::{Errno, Result};

use crate::procfs;
use crate::sys::{PAGE, syscall};

pub struct Pagemap {
    file: OwnedFd,
    /// The kinds of page that `PAGEMAP_SCAN` is to skip, or `None` if the kernel has no such call.
    skipped: Option<u64>,
}

/// The kernel may put its page of zeroes in the place of any that holds only those, or that has only been read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Zeroes {
    /// The memory has a file behind it, whose contents would show through.
    Needed,
    /// It is anonymous, and they are left out if the kernel says which they are.
    Needless,
    /// It is also readable, and no thread runs that could change that. So they can be found by looking.
    Visible,
}

const PAGEMAP_SCAN: u64 = 0xc060_6610;
const IS_FILE: u64 = 1 << 2;
const IS_PRESENT: u64 = 1 << 3;
const IS_SWAPPED: u64 = 1 << 4;
const IS_ZERO_PAGE: u64 = 1 << 5;
const IS_GUARD: u64 = 1 << 8;

/// The kernel's `struct pm_scan_arg`.
#[derive(Default)]
#[repr(C)]
struct Scan {
    size: u64,
    flags: u64,
    start: u64,
    end: u64,
    walk_end: u64,
    found: u64,
    found_len: u64,
    max_pages: u64,
    inverted: u64,
    all_of: u64,
    any_of: u64,
    reported: u64,
}

impl Pagemap {
    pub fn open() -> Result<Pagemap> {
        let mut pagemap = Pagemap { file: procfs::open(c"/proc/thread-self/pagemap")?, skipped: None };
        // Linux has had the call since 6.7, and has told of guard pages since 6.15.
        pagemap.skipped = [IS_FILE | IS_GUARD, IS_FILE]
            .into_iter()
            .find(|&skipped| pagemap.scan(0..PAGE, skipped, &mut |_| Ok(())).is_ok());
        Ok(pagemap)
    }

    pub fn for_each_run(
        &self,
        within: Range<u64>,
        zeroes: Zeroes,
        visit: &mut dyn FnMut(Range<u64>) -> Result<()>,
    ) -> Result<()> {
        match self.skipped {
            Some(skipped) if zeroes == Zeroes::Needed => self.scan(within, skipped, visit),
            Some(skipped) => self.scan(within, skipped | IS_ZERO_PAGE, visit),
            None => self.read(within, zeroes, visit),
        }
    }

    /// Costs nothing for addresses that were never touched.
    fn scan(
        &self,
        mut within: Range<u64>,
        skipped: u64,
        visit: &mut dyn FnMut(Range<u64>) -> Result<()>,
    ) -> Result<()> {
        let mut found = [[0u64; 3]; 128];
        while !within.is_empty() {
            let mut scan = Scan {
                size: size_of::<Scan>() as u64,
                start: within.start,
                end: within.end,
                found: found.as_mut_ptr() as u64,
                found_len: found.len() as u64,
                inverted: skipped,
                all_of: skipped,
                any_of: IS_PRESENT | IS_SWAPPED,
                reported: IS_PRESENT,
                ..Scan::default()
            };
            // SAFETY: the kernel writes to `scan`, and to at most `found_len` entries of `found`.
            let count = unsafe { syscall!(SYS_ioctl, self.file.as_raw_fd(), PAGEMAP_SCAN, &raw mut scan)? };
            within.start = scan.walk_end;
            for &[start, end, _] in &found[..count] {
                visit(start..end)?;
                within.start = within.start.max(end);
            }
        }
        Ok(())
    }

    /// For older kernels: eight bytes for every page, touched or not. They do not mark the page of zeroes, but that is
    /// never this process's alone. Nor is a page that a child still shares, so what it holds decides.
    fn read(
        &self,
        within: Range<u64>,
        zeroes: Zeroes,
        visit: &mut dyn FnMut(Range<u64>) -> Result<()>,
    ) -> Result<()> {
        const PRESENT_OR_SWAPPED: u64 = 3 << 62;
        const FILE_OR_GUARD: u64 = 1 << 61 | 1 << 58;
        const PRESENT: u64 = 1 << 63;
        const EXCLUSIVE: u64 = 1 << 56;
        let is_blank = |entry: u64, address: u64| {
            // SAFETY: the page is present, and the caller has said that it can be read.
            let words = || unsafe { &*(address as *const [[u64; 8]; PAGE as usize / 64]) };
            zeroes == Zeroes::Visible
                && entry & (PRESENT | EXCLUSIVE) == PRESENT
                && words().iter().all(|line| line.iter().fold(0, |all, word| all | word) == 0)
        };
        let mut entries = [[0u8; 8]; 1024];
        let (mut address, mut run_start) = (within.start, None);
        while address < within.end {
            let wanted = entries.len().min(((within.end - address) / PAGE) as usize);
            let entries = &mut entries[..wanted];
            if rustix::io::pread(&self.file, entries.as_flattened_mut(), address / PAGE * 8)? != wanted * 8 {
                return Err(Errno::IO);
            }
            for entry in entries.iter().map(|entry| u64::from_ne_bytes(*entry)) {
                if entry & PRESENT_OR_SWAPPED != 0 && entry & FILE_OR_GUARD == 0 && !is_blank(entry, address)
                {
                    run_start.get_or_insert(address);
                } else if let Some(start) = run_start.take() {
                    visit(start..address)?;
                }
                address += PAGE;
            }
        }
        run_start.map_or(Ok(()), |start| visit(start..address))
    }
}

#[cfg(test)]
mod tests {
    use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

    use super::*;

    #[test]
    fn old_and_new_kernels_find_exactly_the_written_pages_though_all_have_been_read() {
        const PAGES: u64 = 3000;
        let written: Vec<u64> =
            (0..PAGES).filter(|page| page % 3 != 1 || (1000..1100).contains(page)).collect();
        let (len, access) = ((PAGES * PAGE) as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: a new mapping, written within its bounds.
        let start = unsafe {
            let start = mmap_anonymous(std::ptr::null_mut(), len, access, MapFlags::PRIVATE).unwrap();
            let _ = madvise(start, len, Advice::LinuxNoHugepage);
            let end_of = |page| start.cast::<u8>().add(((page + 1) * PAGE - 1) as usize);
            (0..PAGES).for_each(|page| _ = end_of(page).read_volatile());
            written.iter().for_each(|&page| end_of(page).write_volatile(1));
            start as u64
        };
        let (pipe, keeps_child) = std::io::pipe().unwrap();
        // SAFETY: the child makes only system calls. It shares the written pages until the pipe is closed.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::dup2(pipe.as_raw_fd(), 0);
                libc::close_range(1, u32::MAX, 0);
                libc::_exit(libc::read(0, [0u8].as_mut_ptr().cast(), 1) as i32);
            }
            child
        };
        for pagemap in [Pagemap::open().unwrap(), Pagemap { skipped: None, ..Pagemap::open().unwrap() }] {
            let mut found = Vec::new();
            let mut note = |run: Range<u64>| {
                found.extend((run.start - start) / PAGE..(run.end - start) / PAGE);
                Ok(())
            };
            pagemap.for_each_run(start..start + PAGES * PAGE, Zeroes::Visible, &mut note).unwrap();
            assert_eq!(found, written);
        }
        drop(keeps_child);
        // SAFETY: no status is asked for.
        assert_eq!(unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) }, child);
    }
}
