//! What a lane over a fabric has in place of a socket: two rings of bytes between ranks and their machine's proxy.
//!
//! ```text
//! | positions, outward and inward | state | the proxy's doorbell | the ranks' doorbells | outward bytes | inward bytes |
//! ```
//!
//! Nobody believes this memory. Whatever is written over it, no access leaves it, and the frames within have their own checks.

mod entrance;

pub(crate) use entrance::{Entrance, PolledTunnels};

use super::MOST_STREAMS;
use crate::Address;
use crate::doorbell::Doorbell;
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

/// In each direction.
pub const TUNNEL_CAPACITY: u64 = 256 << 10;
/// The proxy tells its peer of new room whenever the ranks have read past a multiple of this.
pub const TUNNEL_STEP: u64 = TUNNEL_CAPACITY / 4;

const CAPACITY: usize = TUNNEL_CAPACITY as usize;
const BYTES_AT: usize = size_of::<Header>().next_multiple_of(4096);
const SIZE: usize = BYTES_AT + 2 * CAPACITY;

const JOINED: u64 = 1;
const CLOSED: u64 = 2;

#[repr(C, align(128))]
struct Word(AtomicU64);

#[repr(C)]
struct Sleeper {
    doorbell: Doorbell,
    address: [AtomicU64; 2],
}

#[repr(C)]
struct Header {
    /// How much has been written and read.
    positions: [[Word; 2]; 2],
    state: Word,
    proxy: Sleeper,
    entered: Word,
    ranks: [Sleeper; MOST_STREAMS],
}

pub struct Tunnel(*mut u8);

// SAFETY: the mapping is plain memory, which is only copied, or reached through atomics.
unsafe impl Send for Tunnel {}
// SAFETY: as above.
unsafe impl Sync for Tunnel {}

/// One direction of a tunnel.
pub struct Direction<'a> {
    positions: &'a [Word; 2],
    bytes: *mut u8,
}

impl Direction<'_> {
    #[inline]
    pub fn written(&self) -> u64 {
        self.positions[0].0.load(Acquire)
    }

    #[inline]
    pub fn read(&self) -> u64 {
        self.positions[1].0.load(Acquire)
    }

    pub fn set_written(&self, position: u64) {
        self.positions[0].0.store(position, Release);
    }

    pub fn set_read(&self, position: u64) {
        self.positions[1].0.store(position, Release);
    }

    pub fn copy_in(&self, position: u64, from: &[u8]) {
        for (at, part) in parts(position, from.len()) {
            // SAFETY: each part lies within the ring.
            unsafe { self.bytes.add(at).copy_from_nonoverlapping(from[part.clone()].as_ptr(), part.len()) };
        }
    }

    pub fn copy_out(&self, position: u64, into: &mut [u8]) {
        for (at, part) in parts(position, into.len()) {
            // SAFETY: each part lies within the ring.
            unsafe { self.bytes.add(at).copy_to_nonoverlapping(into[part.clone()].as_mut_ptr(), part.len()) };
        }
    }

    /// The position of the first unread byte, and how many there are.
    fn unread(&self) -> Result<(u64, usize), Errno> {
        let read = self.read();
        let len = self.written().wrapping_sub(read);
        if len > TUNNEL_CAPACITY { Err(Errno::CONNRESET) } else { Ok((read, len as usize)) }
    }
}

/// For the bytes before the ring's end and those after it, where they are in the ring and among the `len`.
fn parts(position: u64, len: usize) -> [(usize, std::ops::Range<usize>); 2] {
    assert!(len <= CAPACITY, "no more is copied than a tunnel holds");
    let at = position as usize % CAPACITY;
    let first = len.min(CAPACITY - at);
    [(at, 0..first), (0, first..len)]
}

impl Sleeper {
    fn set_address(&self, address: &Address) {
        self.address.iter().zip(address.to_words()).for_each(|(word, value)| word.store(value, Release));
    }

    fn wake(&self, through: BorrowedFd) {
        if self.doorbell.ring() {
            Address::from_words(self.address.each_ref().map(|word| word.load(Acquire))).wake(through);
        }
    }
}

impl Tunnel {
    /// Also returns the file, for the proxy and the [`Grant`](super::Grant)s.
    pub fn create() -> io::Result<(Tunnel, OwnedFd)> {
        let file = crate::layout::shared_file("regrow-tunnel", SIZE as u64)?;
        Ok((Tunnel::open(file.as_fd())?, file))
    }

    pub fn open(file: BorrowedFd) -> io::Result<Tunnel> {
        Tunnel::map(file, 0)
    }

    fn map(file: BorrowedFd, address: usize) -> io::Result<Tunnel> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten.
        Ok(Tunnel(unsafe { mmap(address as *mut _, SIZE, access, MapFlags::SHARED, file, 0) }?.cast()))
    }

    #[inline]
    fn header(&self) -> &Header {
        // SAFETY: the mapping starts with a header, for which any bytes are valid.
        unsafe { &*self.0.cast() }
    }

    /// From the ranks to the proxy.
    #[inline]
    pub fn outward(&self) -> Direction<'_> {
        Direction { positions: &self.header().positions[0], bytes: self.0.wrapping_add(BYTES_AT) }
    }

    #[inline]
    pub fn inward(&self) -> Direction<'_> {
        Direction { positions: &self.header().positions[1], bytes: self.0.wrapping_add(BYTES_AT + CAPACITY) }
    }

    /// Like a write to a socket that never waits, but for waking the proxy.
    pub fn write(&self, slices: &[IoSlice]) -> Result<usize, Errno> {
        let outward = self.outward();
        let (start, before) = if self.is_closed() { Err(Errno::PIPE) } else { outward.unread() }?;
        let mut len = before;
        for slice in slices {
            let part = &slice[..slice.len().min(CAPACITY - len)];
            outward.copy_in(start.wrapping_add(len as u64), part);
            len += part.len();
        }
        outward.set_written(start.wrapping_add(len as u64));
        if before == CAPACITY { Err(Errno::AGAIN) } else { Ok(len - before) }
    }

    /// Likewise.
    pub fn read(&self, into: &mut [u8]) -> Result<usize, Errno> {
        let inward = self.inward();
        let (start, unread @ 1..) = inward.unread()? else {
            return if self.is_closed() { Ok(0) } else { Err(Errno::AGAIN) };
        };
        let len = unread.min(into.len());
        inward.copy_out(start, &mut into[..len]);
        inward.set_read(start.wrapping_add(len as u64));
        Ok(len)
    }

    /// The proxy has heard from the other end.
    pub fn note_joined(&self) {
        self.header().state.0.fetch_or(JOINED, Release);
    }

    pub fn is_joined(&self) -> bool {
        self.header().state.0.load(Acquire) & JOINED != 0
    }

    pub fn close(&self) {
        self.header().state.0.fetch_or(CLOSED, Release);
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.header().state.0.load(Acquire) & CLOSED != 0
    }

    pub fn set_proxy(&self, address: &Address) {
        self.header().proxy.set_address(address);
    }

    /// Asks to be woken by the ranks. Look once more after this.
    pub fn proxy_dozes(&self) {
        self.header().proxy.doorbell.doze();
    }

    pub fn proxy_rises(&self) {
        self.header().proxy.doorbell.rise();
    }

    /// Wakes those that sleep. `through` is any socket for datagrams.
    pub fn wake_ranks(&self, through: BorrowedFd) {
        // Either this sees a rank that is just entering, or that rank sees what has been written.
        std::sync::atomic::fence(SeqCst);
        let entered = self.header().entered.0.load(Relaxed) as usize;
        self.header().ranks.iter().take(entered).for_each(|rank| rank.wake(through));
    }
}

impl Drop for Tunnel {
    fn drop(&mut self) {
        // SAFETY: whatever points into the mapping borrows it.
        let _ = unsafe { munmap(self.0.cast(), SIZE) };
    }
}
