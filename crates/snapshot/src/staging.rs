//! The memfd that images are copied into, and the fastest way into each part of it.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use rustix::fs::fstat;
use rustix::io::{Errno, Result};
use rustix::mm::{Advice, madvise};

use crate::capture::Workspace;
use crate::process::Limit;
use crate::scratch::Window;
use crate::sys::{self, PAGE, syscall};

/// Where [`capture`](crate::capture) puts an image. Keep it: later captures are much faster than the first.
///
/// After a restore it may be dropped, or used again if the same descriptor number was inherited.
pub struct Staging {
    fd: RawFd,
    workspace: Option<Workspace>,
}

impl Staging {
    /// `fd` is a memfd whose name starts with `regrow-`. It stays the caller's, to be kept open.
    /// The file never shrinks, so it may be longer than the image in it.
    pub fn new(fd: RawFd) -> Staging {
        Staging { fd, workspace: None }
    }

    pub(crate) fn workspace(&mut self) -> Result<&mut Workspace> {
        let workspace = match self.workspace.take().filter(|workspace| workspace.sink.window.survives()) {
            Some(workspace) => workspace,
            None => Workspace::new(Sink::new(sys::borrow(self.fd))?)?,
        };
        Ok(self.workspace.insert(workspace))
    }
}

/// Copies into the memfd. Pages that an earlier image used are overwritten through a mapping. New
/// pages are written with `pwrite`, which neither faults on them nor zeroes them first.
pub(crate) struct Sink {
    fd: BorrowedFd<'static>,
    window: Window,
    /// Below this, pages exist and are in our page tables.
    mapped: u64,
}

impl Sink {
    fn new(fd: BorrowedFd<'static>) -> Result<Self> {
        Ok(Self { fd, window: Window::new(fd)?, mapped: 0 })
    }

    /// Maps the pages that the file has gained. Call it before each image, while threads still run.
    pub fn prepare(&mut self) -> Result<()> {
        let status = fstat(self.fd)?;
        // A file that was sized but never written has no pages to map.
        let existing = (status.st_size as u64).min(status.st_blocks as u64 * 512) / PAGE * PAGE;
        // A limit on address space is for the program to use up.
        if Limit::get(libc::RLIMIT_AS as usize).soft != u64::MAX
            || self.window.widen(existing as usize).is_err()
        {
            if std::mem::take(&mut self.mapped) > 0 {
                self.window = Window::new(self.fd)?;
            }
            return Ok(());
        } else if existing > self.mapped {
            let start = self.window.start().wrapping_add(self.mapped as usize);
            // Read faults map many pages at a time, and map those of a memfd writable.
            // SAFETY: populating changes no contents. If the kernel is too old, the copy faults instead.
            let _ = unsafe {
                madvise(start.cast(), (existing - self.mapped) as usize, Advice::LinuxPopulateRead)
            };
        }
        self.mapped = existing;
        Ok(())
    }

    /// # Safety
    /// `len` bytes at the address `from` must be readable.
    unsafe fn copy(&mut self, at: u64, from: u64, len: u64) -> Result<()> {
        let direct = len.min(self.mapped.saturating_sub(at));
        if direct > 0 {
            // SAFETY: the source is readable, and window and file both reach `mapped`.
            unsafe {
                // A sanitizer has its own `memmove`, which refuses to read its shadow and the program's freed blocks.
                std::arch::asm!(
                    "rep movsb",
                    inout("rdi") self.window.start().add(at as usize) => _,
                    inout("rsi") from => _,
                    inout("rcx") direct => _,
                    options(nostack, preserves_flags),
                );
            }
        }
        let rest = len - direct;
        if self.copy_readable(at + direct, from + direct, rest)? == rest { Ok(()) } else { Err(Errno::FAULT) }
    }

    /// Copies up to the first page that cannot be read, and returns how much that was.
    fn copy_readable(&mut self, at: u64, from: u64, len: u64) -> Result<u64> {
        let mut done = 0;
        while done < len {
            // SAFETY: the kernel only reads our memory, and reports a bad address.
            match unsafe { syscall!(SYS_pwrite64, self.fd.as_raw_fd(), from + done, len - done, at + done) } {
                Ok(0) | Err(Errno::FAULT) => break,
                Ok(written) => done += written as u64,
                Err(errno) => return Err(errno),
            }
        }
        Ok(done)
    }
}

/// Waits until an image may be written at a position, and says up to where, or `None` if it never may. Positions only
/// grow, except that the header is written last. It is called while threads are parked, so it must not allocate.
pub type WaitForRoom<'a> = &'a dyn Fn(u64) -> Option<u64>;

/// A sink that is written no further than there is room.
pub(crate) struct BoundedSink<'a> {
    pub sink: &'a mut Sink,
    pub room: Option<WaitForRoom<'a>>,
}

impl BoundedSink<'_> {
    pub fn write(&mut self, at: u64, bytes: &[u8]) -> Result<()> {
        // SAFETY: a slice is readable.
        unsafe { self.copy(at, bytes.as_ptr() as u64, bytes.len() as u64) }
    }

    /// # Safety
    /// `len` bytes at the address `from` must be readable.
    pub unsafe fn copy(&mut self, at: u64, from: u64, len: u64) -> Result<()> {
        // SAFETY: each piece is part of those bytes.
        let copy =
            |sink: &mut Sink, done, len| unsafe { sink.copy(at + done, from + done, len) }.map(|()| len);
        self.in_pieces(at, len, copy).map(drop)
    }

    /// Copies up to the first page that cannot be read, and returns how much that was.
    pub fn copy_readable(&mut self, at: u64, from: u64, len: u64) -> Result<u64> {
        self.in_pieces(at, len, |sink, done, len| sink.copy_readable(at + done, from + done, len))
    }

    fn in_pieces(
        &mut self,
        at: u64,
        len: u64,
        copy: impl Fn(&mut Sink, u64, u64) -> Result<u64>,
    ) -> Result<u64> {
        let mut done = 0;
        while done < len {
            let end = self.room.map_or(Some(u64::MAX), |wait| wait(at + done)).ok_or(Errno::NOMEM)?;
            let piece = len.min(end - at) - done;
            let copied = copy(self.sink, done, piece)?;
            done += copied;
            if copied < piece {
                break;
            }
        }
        Ok(done)
    }
}
