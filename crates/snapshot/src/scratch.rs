//! Memory for a capture's own use: it grows without `malloc`, and is no part of the image.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::slice;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::io::{Errno, Result};
use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap, mremap, munmap};

/// Mappings and descriptors whose name contains this are left out of images.
pub const LEFT_OUT: &[u8] = b"memfd:regrow-";

/// Windows lie away from the program's mappings, so that when a capture is taken has no bearing on
/// where those land. Each has room to grow in place.
const ASIDE: u64 = 0x3000 << 32;
const SPACING: u64 = 1 << 40;

static WINDOWS: AtomicU64 = AtomicU64::new(0);
static RESTORES: AtomicU64 = AtomicU64::new(0);

/// Tells every [`Window`] that its mapping did not come back.
pub fn note_restore() {
    RESTORES.fetch_add(1, Relaxed);
}

/// A shared mapping of the start of a memfd.
pub struct Window {
    address: usize,
    len: usize,
    restores_when_mapped: u64,
}

impl Window {
    pub fn new(fd: BorrowedFd) -> Result<Self> {
        let len = 1 << 16;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let aside = ASIDE + WINDOWS.fetch_add(1, Relaxed) % 16 * SPACING;
        // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten.
        let address = unsafe { mmap(aside as *mut _, len, access, MapFlags::SHARED, fd, 0)? } as usize;
        Ok(Self { address, len, restores_when_mapped: RESTORES.load(Relaxed) })
    }

    pub fn survives(&self) -> bool {
        self.restores_when_mapped == RESTORES.load(Relaxed)
    }

    pub fn start(&self) -> *mut u8 {
        self.address as *mut u8
    }

    /// Makes at least `len` bytes addressable, perhaps elsewhere. Page tables move along.
    pub fn widen(&mut self, len: usize) -> Result<()> {
        if len > self.len {
            let len = (len + len / 8).next_multiple_of(1 << 16);
            // SAFETY: the mapping is ours, and `&mut self` shows that nothing borrows from it.
            self.address =
                unsafe { mremap(self.start().cast(), self.len, len, MremapFlags::MAYMOVE)? } as usize;
            self.len = len;
        }
        Ok(())
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // After a restore the same addresses may belong to something else.
        if self.survives() {
            // SAFETY: the mapping is ours, and nothing borrows from it any more.
            let _ = unsafe { munmap(self.start().cast(), self.len) };
        }
    }
}

/// A `Vec` in a [`Window`]. It must not be read after a restore.
pub struct Table<T> {
    window: Window,
    len: usize,
    items: PhantomData<T>,
}

impl<T: Copy> Table<T> {
    /// The size of the sparse file behind a table, fixed so that no descriptor need stay open.
    const MOST_BYTES: usize = 1 << 28;

    pub fn new() -> Result<Self> {
        let fd = memfd_create(c"regrow-scratch", MemfdFlags::CLOEXEC)?;
        ftruncate(&fd, Self::MOST_BYTES as u64)?;
        Ok(Self { window: Window::new(fd.as_fd())?, len: 0, items: PhantomData })
    }

    pub fn clear(&mut self) {
        self.len = 0;
    }

    pub fn push(&mut self, item: T) -> Result<()> {
        self.extend(&[item])
    }

    pub fn extend(&mut self, items: &[T]) -> Result<()> {
        let bytes = (self.len + items.len()) * size_of::<T>();
        if bytes > Self::MOST_BYTES {
            return Err(Errno::NOMEM);
        }
        self.window.widen(bytes)?;
        // SAFETY: the window is page-aligned and has just been made wide enough.
        unsafe { self.window.start().cast::<T>().add(self.len).copy_from(items.as_ptr(), items.len()) };
        self.len += items.len();
        Ok(())
    }
}

impl<T> Deref for Table<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: `extend` has written the first `len` items.
        unsafe { slice::from_raw_parts(self.window.start().cast(), self.len) }
    }
}

impl<T> DerefMut for Table<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as above, and `&mut self` shows that nothing else borrows them.
        unsafe { slice::from_raw_parts_mut(self.window.start().cast(), self.len) }
    }
}
