//! The memfd of one lane on one machine. Pages that are never touched cost nothing, as a sender's are if it has a socket.
//!
//! ```text
//! | outlets | the rest of the header | an unfinished record | rings of stream 0 | rings of stream 1 | ... | an unfinished datagram |
//! ```
//!
//! A stream begins in a narrow ring, which takes little memory and cache. If long messages overrun that, it moves to a wide one for good.
//!
//! A lane that may get [windows](super::window) has room for one more stream, which they take.
//!
//! A record in a ring is a [frame](super::frame). Every rank on the lane can write all of this memory but the outlets,
//! so nothing in it is believed without its checksum.

use super::ends::{Inlet, Outlet};
use super::frame::{HEADER, LONGEST_PIECE};
use super::loggers::MOST_ASKED;
use super::records::LONGEST_RECORD;
use super::window::{self, WINDOWS, Window};
use crate::doorbell::Doorbell;
use crate::ring::{Positions, Ring, footprint};
use crate::sync::{AtomicU32, AtomicU64};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap, mprotect, munmap};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

pub const MOST_STREAMS: usize = 32;
pub(super) const RING: usize = 256 << 10;
pub(super) const WIDE_RING: usize = 1 << 20;
/// A logger lane has one ring, which its daemon may leave unread for a tick.
pub(super) const ASK_RING: usize = WIDE_RING;

const UNFINISHED_AT: usize = size_of::<Header>().next_multiple_of(4096);
const UNFINISHED: usize = LONGEST_RECORD.next_multiple_of(4096);

const fn rings_at(stream: usize) -> usize {
    UNFINISHED_AT + UNFINISHED + stream * (RING + WIDE_RING)
}

const fn size_for(streams: usize) -> usize {
    rings_at(streams) + UNFINISHED
}

/// Where a rank maps its lanes, away from the program's own mappings and from its link.
const ASIDE: usize = 0x2300 << 32;

const BROKEN: u32 = 1;
const RETIRED: u32 = 2;

/// What a piece costs of its stream's credit.
#[inline]
pub(super) const fn cost(len: usize) -> u64 {
    footprint(HEADER + len) as u64
}

/// The credit with which a stream starts. A ring wastes less than one record where it wraps, and the frame that
/// widens it needs no credit.
pub(super) const FIRST_CREDIT: u64 = RING as u64 - cost(LONGEST_PIECE) - cost(0);

#[repr(C, align(128))]
struct Line<T>(T);

#[repr(C, align(4096))]
struct Pages<T>(T);

#[repr(C)]
pub struct Stream {
    pub inlet: Inlet,
    pub(super) receiver: Doorbell,
    /// What all its pieces may cost together, which is zero until the receiver has the lane. A sender on another machine
    /// has been told the second figure.
    credit: Line<[AtomicU64; 2]>,
    /// Nonzero once frames go to the wide ring, if the receiver can read the sender's log, and if it reads datagrams.
    modes: Line<[AtomicU32; 3]>,
    rings: [Positions; 2],
}

#[repr(C)]
struct Header {
    outlets: Pages<[Outlet; MOST_STREAMS]>,
    state: Line<AtomicU32>,
    /// Nonzero if the latest record came as a datagram.
    is_in_run: Line<AtomicU32>,
    /// The lock on the socket, which counts and is odd while held, and the length of each [`Path`]'s unfinished record.
    reading: Line<[AtomicU64; 3]>,
    /// What has been taken that the sender has not been told of, as datagrams are counted, and the bytes of all that have arrived.
    datagrams: Line<[AtomicU64; 2]>,
    socket_positions: Line<[[AtomicU64; 2]; MOST_ASKED]>,
    streams: [Stream; MOST_STREAMS],
    /// Counts the replies in its windows.
    replies: Line<AtomicU64>,
    windows: [Window; WINDOWS],
}

pub struct LaneMemory {
    start: *mut u8,
    size: usize,
}

// SAFETY: the mapping is plain memory, and what is shared in it is reached through atomics or under its lock.
unsafe impl Send for LaneMemory {}
// SAFETY: as above.
unsafe impl Sync for LaneMemory {}

impl Stream {
    pub(super) fn credit(&self) -> &AtomicU64 {
        &self.credit.0[0]
    }

    pub(super) fn credit_told(&self) -> &AtomicU64 {
        &self.credit.0[1]
    }

    #[inline]
    pub(super) fn is_wide(&self) -> bool {
        self.modes.0[0].load(Relaxed) != 0
    }

    pub(super) fn takes_loans(&self) -> &AtomicU32 {
        &self.modes.0[1]
    }

    pub(super) fn takes_datagrams(&self) -> &AtomicU32 {
        &self.modes.0[2]
    }

    pub(super) fn widen(&self) {
        self.modes.0[0].store(1, Relaxed);
    }
}

impl LaneMemory {
    /// Also returns the file, for the [`Grant`](super::Grant)s.
    pub fn create(streams: usize) -> io::Result<(LaneMemory, OwnedFd)> {
        let file = crate::layout::shared_file("regrow-lane", size_for(streams) as u64)?;
        Ok((LaneMemory::map(file.as_fd(), 0)?, file))
    }

    /// In a rank, whose own mappings must land in the same places whichever lanes it has. `others` are its other lanes.
    pub(crate) fn open<'a>(
        file: BorrowedFd,
        others: impl Iterator<Item = &'a LaneMemory> + Clone,
    ) -> io::Result<LaneMemory> {
        let is_free = |&address: &usize| others.clone().all(|other| other.start.addr() != address);
        LaneMemory::map(
            file,
            (ASIDE..).step_by(size_for(MOST_STREAMS + 1)).find(is_free).expect("there are few lanes"),
        )
    }

    /// In a daemon, for a mapping that has to outlive the lane.
    pub fn map_again(file: BorrowedFd) -> io::Result<LaneMemory> {
        LaneMemory::map(file, 0)
    }

    fn map(file: BorrowedFd, address: usize) -> io::Result<LaneMemory> {
        let (size, access) = (rustix::fs::fstat(file)?.st_size as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten.
        let start = unsafe { mmap(address as *mut _, size, access, MapFlags::SHARED, file, 0) }?.cast();
        Ok(LaneMemory { start, size })
    }

    #[inline]
    fn header(&self) -> &Header {
        // SAFETY: the mapping starts with a header, for which any bytes are valid.
        unsafe { &*self.start.cast() }
    }

    #[inline]
    pub fn stream(&self, index: usize) -> &Stream {
        &self.header().streams[index]
    }

    #[inline]
    pub fn outlet(&self, index: usize) -> &Outlet {
        &self.header().outlets.0[index]
    }

    /// How many bytes of [records](super::records) this machine has written to one of the lane's sockets, and has read from it.
    #[inline]
    pub(super) fn socket_positions(&self, socket: usize) -> &[AtomicU64; 2] {
        &self.header().socket_positions.0[socket]
    }

    #[inline]
    pub(super) fn unconfirmed(&self) -> &AtomicU64 {
        &self.header().datagrams.0[0]
    }

    #[inline]
    pub(super) fn arrived(&self) -> &AtomicU64 {
        &self.header().datagrams.0[1]
    }

    #[inline]
    pub fn window(&self, index: usize) -> &Window {
        &self.header().windows[index]
    }

    #[inline]
    pub fn window_bytes(&self, index: usize) -> *mut [u8] {
        let (room, place) = (self.size - UNFINISHED - RING - WIDE_RING, window::place(index));
        std::ptr::slice_from_raw_parts_mut(self.start.wrapping_add(room + place.start), place.len())
    }

    pub(super) fn replies(&self) -> &AtomicU64 {
        &self.header().replies.0
    }

    #[inline]
    pub(super) fn is_in_run(&self) -> bool {
        self.header().is_in_run.0.load(Relaxed) != 0
    }

    /// Each look reads that line, so it is written only for a change.
    #[inline]
    pub(super) fn set_in_run(&self, is_in_run: bool) {
        if self.is_in_run() != is_in_run {
            self.header().is_in_run.0.store(is_in_run.into(), Relaxed);
        }
    }

    /// For a receiver. An outlet has no checksum, and a daemon that believed a wild one would let replay wait for bytes
    /// that were never sent.
    pub(crate) fn protect_outlets(&self) -> io::Result<()> {
        let outlets = &self.header().outlets;
        // SAFETY: these are whole pages of the mapping, which a receiver never uses.
        Ok(unsafe {
            mprotect((&raw const *outlets).cast_mut().cast(), size_of_val(outlets), MprotectFlags::READ)
        }?)
    }

    /// Asks the daemon to retire the lane.
    pub fn note_broken(&self) {
        self.header().state.0.fetch_or(BROKEN, Release);
    }

    #[inline]
    pub fn is_broken(&self) -> bool {
        self.header().state.0.load(Acquire) != 0
    }

    /// Tells the ranks to let go of it.
    pub fn retire(&self) {
        self.header().state.0.fetch_or(RETIRED, Release);
    }

    pub(super) fn is_retired(&self) -> bool {
        self.header().state.0.load(Acquire) & RETIRED != 0
    }

    /// Identifies the read of the socket that is under way, if any is.
    pub fn current_read(&self) -> Option<u64> {
        Some(self.header().reading.0[0].load(Relaxed)).filter(|count| count % 2 == 1)
    }

    /// Runs `action` unless another rank is using the socket. On the kernel's own lock, the second to come would sleep.
    pub(super) fn try_locked(&self, action: impl FnOnce()) {
        let [lock, ..] = &self.header().reading.0;
        let count = lock.load(Relaxed);
        if count.is_multiple_of(2) && lock.compare_exchange(count, count + 1, Acquire, Relaxed).is_ok() {
            action();
            lock.store(count + 2, Release);
        }
    }

    /// Likewise lets `read` read the sockets.
    #[inline]
    pub(super) fn try_reading(&self, read: impl FnOnce(&mut Reading)) {
        self.try_locked(|| read(&mut Reading(self)));
    }

    /// # Safety
    /// It must not outlive the mapping. Only the stream's receiver may read it. Only its sender may write it, or else
    /// a rank within [`try_reading`](Self::try_reading).
    pub(super) unsafe fn ring(&self, index: usize, is_wide: bool) -> Ring {
        assert!(size_for(index + 1) <= self.size, "the lane has no such stream");
        let (offset, capacity) = if is_wide { (RING, WIDE_RING) } else { (0, RING) };
        let positions = &self.stream(index).rings[usize::from(is_wide)];
        // SAFETY: that lies within the mapping, and the caller promises the rest.
        unsafe { Ring::new(positions, self.start.add(rings_at(index) + offset), capacity) }
    }

    /// The one ring of a logger lane.
    ///
    /// # Safety
    /// Likewise, but only the daemon may read it.
    pub(super) unsafe fn ask_ring(&self) -> Ring {
        // SAFETY: the caller's promise.
        unsafe { self.ring(0, true) }
    }
}

/// The ways by which records come.
#[derive(Clone, Copy)]
pub(super) enum Path {
    Stream,
    Datagrams,
}

/// The lock on a lane's sockets.
pub(super) struct Reading<'a>(&'a LaneMemory);

impl Reading<'_> {
    fn unfinished(&self, path: Path) -> &AtomicU64 {
        &self.0.header().reading.0[1 + path as usize]
    }

    /// `read` gets `buffer` and the length of the unfinished record at its start, and returns what is unfinished afterwards.
    #[inline]
    pub fn go_on(
        &mut self,
        path: Path,
        buffer: &mut [u8],
        read: impl FnOnce(&mut [u8], usize) -> Range<usize>,
    ) {
        let at = match path {
            Path::Stream => UNFINISHED_AT,
            Path::Datagrams => self.0.size - UNFINISHED,
        };
        // SAFETY: this lies within the mapping, and only the holder of the lock uses it.
        let kept = unsafe { std::slice::from_raw_parts_mut(self.0.start.add(at), LONGEST_RECORD) };
        let len = LONGEST_RECORD.min(self.unfinished(path).load(Relaxed) as usize);
        buffer[..len].copy_from_slice(&kept[..len]);
        let rest = read(buffer, len);
        kept[..rest.len()].copy_from_slice(&buffer[rest.clone()]);
        self.unfinished(path).store(rest.len() as u64, Relaxed);
    }

    pub fn drop_unfinished(&mut self, path: Path) {
        self.unfinished(path).store(0, Relaxed);
    }
}

impl Drop for LaneMemory {
    fn drop(&mut self) {
        // SAFETY: whatever points into the mapping is owned together with it.
        let _ = unsafe { munmap(self.start.cast(), self.size) };
    }
}
