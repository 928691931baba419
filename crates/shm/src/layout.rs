//! The one memfd that a rank and its daemon share.
//!
//! ```text
//! | header | empty pages     | inbox           | outbox          | receipts        | repeats | sender log              |
//! | 4 KiB  | ring, to rank   | ring, to rank   | ring, to daemon | ring, to daemon | table   | pages, written by rank  |
//! ```
//!
//! The daemon hands out empty pages. The rank fills them as `runs` says, and describes each
//! append in the outbox, in order with its receipts. The daemon sends straight from the pages.
//! The [ring of carried receipts](crate::carrying::ring) follows, and is mapped apart.

use crate::carrying::ring::{self, KeptRing};
use crate::doorbell::Doorbell;
use crate::holds::{Counts, Moment};
use crate::ring::{Positions, Ring};
use crate::stopwatch::Stopwatches;
use crate::sync::{AtomicU32, AtomicU64};
use crate::tally::Counters;
use regrow_protocol::carry::{Mode, Settings};
use regrow_protocol::lateness::Awaited;
use regrow_protocol::{Incarnation, Rank};
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{MapFlags, MremapFlags, ProtFlags, mmap, mremap, munmap};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed};

const HEADER: usize = 4 << 10;
const EMPTY_PAGES: usize = 4 << 10;
/// Loom has to try every way of filling it.
pub const INBOX: usize = if cfg!(loom) { 128 } else { 1 << 20 };
const OUTBOX: usize = 1 << 20;
pub const OUTBOX_START: usize = HEADER + EMPTY_PAGES + INBOX;
pub const RECEIPT_RING: usize = 256 << 10;
const RECEIPT_RING_START: usize = OUTBOX_START + OUTBOX;
const REPEATS_START: usize = RECEIPT_RING_START + RECEIPT_RING;
const REPEATS: usize = 1 << 20;
/// The log is aligned to this, in the file and in memory, so that huge pages can back it.
pub const HUGE_PAGE: usize = regrow_huge_pages::HUGE as usize;
/// The least that the kernel takes back.
pub const SMALL_PAGE: usize = 4 << 10;
pub const LOG_START: usize = (REPEATS_START + REPEATS).next_multiple_of(HUGE_PAGE);

/// A rank maps its log this far beyond the pages that it has begun. That is more than it is ever given in advance.
pub const MAPPED_AHEAD: usize = 64 << 20;

/// Away from the program's own mappings, which must land in the same places in every incarnation.
const ASIDE: usize = 0x2400 << 32;
const ASIDE_SPAN: usize = 0x1000 << 32;

/// Changes with the layout or the records, so that a daemon and a library from different builds part at once.
pub const VERSION: u64 = u64::from_le_bytes(*b"regrow27");

/// What the daemon tells a rank before it starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Setup {
    pub rank: Rank,
    pub incarnation: Incarnation,
    pub ranks: u32,
    /// Which of the job's programs the rank runs.
    pub appnum: u32,
    pub first_placement: regrow_protocol::FirstPlacement,
    pub protected: bool,
    /// Whether lanes may go over verbs.
    pub has_verbs: bool,
    pub carrying: Settings,
    /// Whether this is the first incarnation since the job was resumed.
    pub is_resumed: bool,
    pub machine: String,
    /// When the job was created, since 1970.
    pub created: std::time::Duration,
    /// The daemon's process.
    pub daemon: u32,
    /// The size of a page of the sender log, and how many there are.
    pub page_size: u32,
    pub pages: u32,
}

#[derive(Default)]
#[repr(C, align(128))]
pub struct FromDaemon {
    /// Counts requests for a capture.
    pub captures_wanted: AtomicU32,
    /// Counts the [`Record::Paused`](crate::Record::Paused) that have been dealt with.
    pub pauses_heard: AtomicU32,
    /// Counts the [`Record::Effect`](crate::Record::Effect) that have been permitted.
    pub effects_permitted: AtomicU32,
    /// Nonzero while the daemon has more for the inbox than fits.
    pub inbox_is_full: AtomicU32,
    /// How many microseconds a waiting rank keeps looking, and offering its core to others, before it sleeps.
    pub spin: AtomicU32,
    /// One more than the number of the rank's [own core](crate::displacement), or zero if it has none.
    pub own_core: AtomicU32,
    /// How many microseconds it usually costs that a receipt holds a send, or zero before the first.
    pub cost_of_hold: AtomicU32,
    /// How many of those the daemon takes to have it saved.
    pub time_to_saved: AtomicU32,
    /// When the lease ends, in nanoseconds of [`clock`](crate::clock).
    pub lease: AtomicU64,
    /// The number of the latest cut that the job had passed when that lease was given.
    pub cut: AtomicU64,
    /// The rank's [`Clearance`](regrow_protocol::lane::Clearance): its holds, and its forecasts.
    pub cleared: [AtomicU64; 2],
    /// Counts the lanes that have been granted or retired.
    pub lane_changes: AtomicU32,
    /// Counts the times that free pages of the log were about to lose their memory.
    pub releases: AtomicU32,
    /// Counts the bytes that have been taken from the [ring of receipts](crate::receipt_ring).
    pub receipts_taken: AtomicU32,
    /// How many pages of the log are in circulation. The rank takes no memory for any beyond those.
    pub log_pages: AtomicU32,
    /// The size that staging should have, before the capture that is wanted.
    pub staging_len: AtomicU64,
    pub staging_gate: crate::StagingGate,
}

#[derive(Default)]
#[repr(C, align(128))]
pub struct FromRank {
    /// The latest poll that missed.
    pub missed: AtomicU64,
    /// The latest call that was passed, if it has no receipt yet. Otherwise zero.
    pub pass: AtomicU64,
    /// A digest of all its messages.
    pub wrote: AtomicU64,
    /// Counts the program's sends and receives. It tells one crash from another.
    pub progress: AtomicU64,
    /// The bytes of receipts that replay had left at the latest of those, or zero before the first.
    pub left_to_replay: AtomicU64,
    /// Odd while neither the rank nor a program that it has started can be using a file. It only ever grows.
    pub outside: AtomicU64,
    /// Counts the news that should not wait for the daemon's next tick.
    pub urgent: AtomicU32,
    /// Nonzero if the rank has bytes for a lane that it could not ship, and has stopped trying.
    pub is_away: AtomicU32,
    /// Nonzero while the rank may be reading its log, to ship from it.
    pub is_shipping: AtomicU32,
    /// How many pages of its log the rank can map, or zero while it has met no limit.
    pub most_pages: AtomicU32,
}

#[repr(C)]
pub struct Header {
    pub version: u64,
    /// A [`Setup`], encoded. It never changes once the rank has started.
    pub setup: [u8; 512],
    pub from_daemon: FromDaemon,
    pub from_rank: FromRank,
    pub counters: Counters,
    pub waits: Stopwatches,
    pub counts: Counts,
    pub rank_doorbell: Doorbell,
    pub daemon_doorbell: Doorbell,
    pub user_signals: crate::UserSignals,
    pub rings: [Positions; 3],
}

const _: () = assert!(size_of::<Header>() <= HEADER);

impl Header {
    pub fn moment(&self) -> Moment {
        let mut time = std::time::Duration::ZERO;
        let waited = self.waits[Awaited::Message].read(|| {
            time = crate::clock();
            time
        });
        Moment { time, waited }
    }
}

pub struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: the mapping is plain memory, and what is shared in it is reached through atomics.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

/// A file in memory that a daemon shares with ranks.
pub fn shared_file(name: &str, size: u64) -> io::Result<OwnedFd> {
    let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    rustix::fs::fchmod(&file, rustix::fs::Mode::RUSR | rustix::fs::Mode::WUSR)?;
    rustix::fs::ftruncate(&file, size)?;
    // A rank that shrank the file would make the others fault.
    rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK)?;
    Ok(file)
}

impl Setup {
    /// Cuts `budget` bytes into pages, small enough that one begun for every rank takes a quarter at most.
    pub fn paging(budget: u64, ranks: u32) -> (u32, u32) {
        let page_size = 1 << (budget / 4 / u64::from(ranks.max(16))).clamp(1 << 10, 64 << 10).ilog2();
        (page_size, (budget / u64::from(page_size)) as u32)
    }

    pub(crate) fn file_size(&self) -> u64 {
        self.ring_start() + (ring::HEADER + self.ring_capacity()) as u64
    }

    pub(crate) fn map_ring(&self, file: BorrowedFd, address: usize) -> io::Result<KeptRing> {
        KeptRing::map(file, self.ring_start(), self.ring_capacity(), address)
    }

    pub(crate) fn ring_start(&self) -> u64 {
        self.log_end().next_multiple_of(HUGE_PAGE as u64)
    }

    /// It is no larger than the log may be, so that a job which is short of memory stays small.
    fn ring_capacity(&self) -> usize {
        let is_used = self.protected && self.carrying.mode != Mode::Daemon;
        let log = self.page_size as usize * self.pages as usize;
        if is_used { 1 << log.clamp(1, ring::LARGEST).ilog2() } else { 0 }
    }

    pub(crate) fn log_end(&self) -> u64 {
        LOG_START as u64 + u64::from(self.page_size) * u64::from(self.pages)
    }
}

impl Mapping {
    /// A rank's one mapping. `ulimit -v` counts all of it, so it begins small where it has the room to grow.
    pub fn new(file: BorrowedFd) -> io::Result<Mapping> {
        let small = Mapping::near(file, LOG_START + 2 * MAPPED_AHEAD, |_| ASIDE)?;
        if small.start.addr() == ASIDE { Ok(small) } else { Mapping::near(file, usize::MAX, |_| 0) }
    }

    /// Maps the log up to `log_len`, and says whether it could.
    pub fn grow(&mut self, log_len: usize) -> bool {
        let len = self.len.max(LOG_START + log_len);
        // SAFETY: without `MAYMOVE` the mapping stays where it is, and grows only into addresses that are free.
        let has_grown = unsafe { mremap(self.start.cast(), self.len, len, MremapFlags::empty()) }.is_ok();
        if has_grown {
            self.len = len;
        }
        has_grown
    }

    /// One of a daemon's many. The kernel would not align them.
    pub fn among_others(file: BorrowedFd, len: usize) -> io::Result<Mapping> {
        static MAPPED: AtomicUsize = AtomicUsize::new(0);
        Mapping::near(file, len, |len| {
            ASIDE + MAPPED.fetch_add(len.next_multiple_of(HUGE_PAGE), Relaxed) % ASIDE_SPAN
        })
    }

    fn near(file: BorrowedFd, most: usize, address: impl FnOnce(usize) -> usize) -> io::Result<Mapping> {
        let len = most.min(rustix::fs::fstat(file)?.st_size as usize);
        if len < LOG_START {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: without `MAP_FIXED` the address is only a hint, so nothing is overwritten.
        let start = unsafe { mmap(address(len) as *mut _, len, access, MapFlags::SHARED, file, 0) }?;
        Ok(Mapping { start: start.cast(), len })
    }

    #[cfg(not(loom))]
    #[inline]
    pub fn header(&self) -> &Header {
        // SAFETY: the mapping starts with a header, for which any bytes are valid.
        unsafe { &*self.start.cast() }
    }

    /// The rings of empty pages, the inbox and the outbox.
    ///
    /// # Safety
    /// They must not outlive the mapping, and each end of each may have only one user.
    pub unsafe fn rings(&self) -> [Ring; 3] {
        let ring = |index: usize, offset, capacity| {
            // SAFETY: these offsets lie before `LOG_START`, and the caller promises the rest.
            unsafe { Ring::new(&self.header().rings[index], self.start.add(offset), capacity) }
        };
        [ring(0, HEADER, EMPTY_PAGES), ring(1, HEADER + EMPTY_PAGES, INBOX), ring(2, OUTBOX_START, OUTBOX)]
    }

    #[inline]
    pub fn receipt_ring(&self) -> &[AtomicU8; RECEIPT_RING] {
        // SAFETY: it lies before `LOG_START`, and any bytes are valid.
        unsafe { &*self.start.add(RECEIPT_RING_START).cast() }
    }

    /// For each receiver, how many of this incarnation's bytes it has from a predecessor. Only a restarted rank touches it.
    #[inline]
    pub fn repeats(&self) -> &[std::sync::atomic::AtomicU64; REPEATS / size_of::<u64>()] {
        // SAFETY: it lies before `LOG_START`, and any bytes are valid.
        unsafe { &*self.start.add(REPEATS_START).cast() }
    }

    pub fn log_len(&self) -> usize {
        self.len - LOG_START
    }

    /// Bytes of the sender log, in the rank that has written them.
    #[inline]
    pub fn written(&self, range: std::ops::Range<usize>) -> &[u8] {
        // SAFETY: `log` checks the bounds, and any bytes are valid.
        unsafe { std::slice::from_raw_parts(self.log(range.start, range.len()), range.len()) }
    }

    /// The address of `len` bytes of the sender log.
    #[inline]
    pub fn log(&self, offset: usize, len: usize) -> *mut u8 {
        assert!(LOG_START + offset + len <= self.len, "outside the sender log");
        self.start.wrapping_add(LOG_START + offset)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: whatever points into the mapping is owned together with it.
        let _ = unsafe { munmap(self.start.cast(), self.len) };
    }
}
