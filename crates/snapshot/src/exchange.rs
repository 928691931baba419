//! Puts another file behind a mapping, so that the program cannot tell.

use std::os::fd::BorrowedFd;

use rustix::io::{Errno, Result};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::capture::pagemap::{Pagemap, Zeroes};
use crate::capture::{while_parked, while_readable};
use crate::sys::{PAGE, syscall};

/// The arguments of an `mmap` that would replace a mapping.
#[derive(Clone, Copy)]
pub struct Replacement<'f> {
    pub address: u64,
    pub len: u64,
    pub protection: i32,
    pub flags: i32,
    pub file: BorrowedFd<'f>,
    pub offset: u64,
}

/// Whether the process has stored into a private mapping of a file there.
pub fn has_private_pages(addresses: std::ops::Range<u64>) -> Result<bool> {
    let mut has_any = false;
    let mut note = |_| {
        has_any = true;
        Ok(())
    };
    Pagemap::open()?.for_each_run(addresses, Zeroes::Needed, &mut note).map(|()| has_any)
}

impl Replacement<'_> {
    /// The pages that the program has stored into stay its own, whatever they hold. No thread runs while they move.
    ///
    /// # Safety
    /// A file is mapped there with this protection, and nothing but the program relies on what it holds.
    pub unsafe fn make(self) -> Result<()> {
        let addresses = self.address..self.address + self.len.next_multiple_of(PAGE);
        let (len, flags) =
            (addresses.end - self.address, self.flags & !(libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE));
        let map = |address: u64, protection: i32, flags: i32| {
            let (protection, flags) =
                (ProtFlags::from_bits_retain(protection as u32), MapFlags::from_bits_retain(flags as u32));
            // SAFETY: it replaces nothing, or what the caller has promised.
            unsafe { mmap(address as _, len as usize, protection, flags, self.file, self.offset) }
        };
        if flags & libc::MAP_SHARED != 0
            || self.protection & libc::PROT_WRITE == 0 && !has_private_pages(addresses.clone())?
        {
            return map(self.address, self.protection, flags | libc::MAP_FIXED).map(drop);
        }
        let pagemap = Pagemap::open()?;
        while_parked(&mut || {
            let new = map(0, libc::PROT_READ | libc::PROT_WRITE, flags & !libc::MAP_POPULATE)? as u64;
            let copied = pagemap.for_each_run(addresses.clone(), Zeroes::Needed, &mut |run| {
                let to = new + (run.start - self.address);
                while_readable(run.clone(), self.protection, || copy(run, to))
            });
            // SAFETY: the new mapping is ours until it replaces what the caller has promised.
            unsafe {
                (copied.and_then(|()| syscall!(SYS_mprotect, new, len, self.protection)))
                    .and_then(|_| {
                        syscall!(
                            SYS_mremap,
                            new,
                            len,
                            len,
                            libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED,
                            self.address
                        )
                    })
                    .inspect_err(|_| _ = syscall!(SYS_munmap, new, len))
                    .map(drop)
            }
        })
    }
}

/// Through the kernel, so that a page beyond the end of the file gives an error, and not a signal.
fn copy(mut from: std::ops::Range<u64>, mut to: u64) -> Result<()> {
    while !from.is_empty() {
        let [into, out_of] = [to, from.start].map(|address| [address, from.end - from.start]);
        // SAFETY: the kernel checks both, and nothing else uses the memory at `to` yet.
        match unsafe {
            syscall!(SYS_process_vm_readv, crate::sys::tid(), into.as_ptr(), 1, out_of.as_ptr(), 1, 0)?
        } {
            0 => return Err(Errno::FAULT),
            len => (from.start, to) = (from.start + len as u64, to + len as u64),
        }
    }
    Ok(())
}
