//! The memory that a rank and its daemon share, and what they say to each other through it.
//!
//! Each word has one writer, apart from the two flags that say who is asleep. The daemon treats
//! what it reads as untrusted: a program with a wild pointer may crash itself, but not its machine.
#![deny(unsafe_code)]

#[expect(unsafe_code, reason = "borrows an inherited descriptor")]
mod board;
#[expect(unsafe_code, reason = "maps shared memory")]
mod carrying;
#[expect(unsafe_code, reason = "reads shared memory")]
mod daemon_end;
mod displacement;
mod doorbell;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod holds;
mod home;
#[cfg(all(test, loom))]
mod interleavings;
#[expect(unsafe_code, reason = "maps shared memory, and renumbers sockets")]
pub mod lane;
#[expect(unsafe_code, reason = "maps shared memory")]
mod layout;
#[expect(unsafe_code, reason = "asks for huge pages")]
mod log_growth;
#[expect(unsafe_code, reason = "writes shared memory")]
mod rank_end;
mod receipt_ring;
mod record;
#[expect(unsafe_code, reason = "lives in shared memory")]
mod ring;
mod runs;
mod spin;
mod staging_gate;
mod stopwatch;
#[cfg_attr(loom, path = "interleavings/sync.rs")]
#[cfg_attr(not(loom), expect(unsafe_code, reason = "sleeps in `select`"))]
mod sync;
mod tally;
mod user_signals;
#[expect(unsafe_code, reason = "sets a socket's filter")]
mod wake_socket;

pub use board::{
    Board, CODE_SERVER_AT, FENCE_KINDS, Glance, Life, MOST_FORMER_IDS, MOST_MEMBERS, Member,
    PASSING_FENCE_KINDS, Solo, WRITES_MADE_AT, Want, doubt_of_leftover, host_of, is_plain_output, start_of,
};
pub use carrying::marks::create as create_marks;
pub use carrying::reader::RingReader;
pub use carrying::ring::LARGEST as LARGEST_RING;
pub use daemon_end::{DaemonEnd, Pages, RankFiles};
pub use displacement::on_core;
pub use holds::{Counts, Hold, Moment};
pub use home::{FirstIds, HOME_FILES, Home};
pub use layout::{HUGE_PAGE, LOG_START, MAPPED_AHEAD, SMALL_PAGE, Setup};
pub use rank_end::{RankEnd, wake_self};
pub use record::{Record, Span};
pub use ring::Corrupt;
pub use runs::{Cutter, Run};
pub use staging_gate::{STAGING_POLL, StagingGate, StagingPosition};
pub use user_signals::{USER_SIGNALS, UserSignals};
pub use wake_socket::Address;

use std::os::fd::RawFd;

/// The descriptors that a rank inherits. They are high, so that the program's own are numbered as usual.
pub mod fd {
    use super::RawFd;
    use std::ops::Range;

    /// The receipts to replay.
    pub const RECEIPTS: RawFd = 959;
    /// For the sockets of lanes. Those that are not in use are copies of the [`DOORBELL`].
    pub const LANES: Range<RawFd> = 960..998;
    /// The socket on which the daemon hands over lanes.
    pub const GRANTS: RawFd = 998;
    /// The socket that wakes the rank.
    pub const WAKE: RawFd = 999;

    /// The shared memory.
    pub const LINK: RawFd = 1000;
    /// An eventfd that wakes the daemon.
    pub const DOORBELL: RawFd = 1001;
    /// Where the rank puts its captures.
    pub const STAGING: RawFd = 1002;
    /// The file of the socket at which the daemon answers questions about code. Whoever has the board needs this too.
    pub const CODE: RawFd = 1003;
    /// The [`Board`](crate::Board).
    pub const BOARD: RawFd = 1004;
    /// The daemon's pipes for stdout and stderr, whatever a script has put in their places.
    pub const OUTPUTS: [RawFd; 2] = [1005, 1006];
    /// All of the above, which have consecutive numbers.
    pub const ALL: [RawFd; 48] = {
        let (mut all, mut index) = ([OUTPUTS[1]; _], 0);
        while index < all.len() {
            (all[index], index) = (RECEIPTS + index as RawFd, index + 1);
        }
        assert!(all[index - 1] == OUTPUTS[1]);
        all
    };
    /// The checkpoint to restore, if there is one. The restored process does not have it.
    pub const CHECKPOINT: RawFd = 1007;
    /// Where a process of the script that started the rank leaves its own image.
    pub const IMAGE: RawFd = 1008;
    /// A rank that has called `MPI_Init` has no other use for those two, and keeps there the files in which it claims changes.
    pub const CLAIMS: [RawFd; 2] = [CHECKPOINT, IMAGE];
    /// The board again, as a rank's children have it once the job has passed a cut.
    pub const LENT_BOARD: RawFd = 1009;
    /// The kept dynamic loader, and the directory of a kept program. They are open only while that is being started.
    pub const LOADER: RawFd = 1020;
    pub const PROGRAM_DIRECTORY: RawFd = 1021;
    /// In between, a rank that uses locks keeps there the file which shows that its process is alive.
    pub const HOLDER: RawFd = LOADER;
    /// A rank keeps these taken while it has no use for them, so that the program is never given one.
    pub const RESERVED: [RawFd; 5] = [CHECKPOINT, IMAGE, LENT_BOARD, LOADER, PROGRAM_DIRECTORY];
    /// What a capture leaves out: [`ALL`] and [`RESERVED`].
    pub const UNCAPTURED: [RawFd; ALL.len() + RESERVED.len()] = {
        let mut both = [0; _];
        let (all, reserved) = both.split_at_mut(ALL.len());
        all.copy_from_slice(&ALL);
        reserved.copy_from_slice(&RESERVED);
        both
    };
    /// A lower limit on open files would leave no room for these.
    pub const LEAST_LIMIT: u64 = 1024;

    /// One of [`ALL`], in a rank.
    #[expect(unsafe_code, reason = "borrows an inherited descriptor")]
    pub fn inherited(fd: RawFd) -> std::os::fd::BorrowedFd<'static> {
        // SAFETY: these descriptors were inherited with the link, and are never closed.
        unsafe { std::os::fd::BorrowedFd::borrow_raw(fd) }
    }
}

/// The machine's own clock, which goes on while it is suspended. Both ends measure leases by it.
pub fn clock() -> std::time::Duration {
    // A model must take the same steps each time that it is run.
    if cfg!(loom) {
        return std::time::Duration::ZERO;
    }
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    std::time::Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
