//! All that the two ends synchronize with. Under `--cfg loom`, `interleavings/sync.rs` takes its place.

use crate::Address;
use crate::fd;
use crate::lane::MOST_SOCKETS;
use rustix::event::{FdSetElement, PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::RecvFlags;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

pub use std::sync::atomic::{AtomicU32, AtomicU64, fence};

/// Sleeps until the rank is woken, or one of `sockets` has something. `word` is its doorbell, and was set to `value`.
pub fn sleep_while(_word: &AtomicU32, _value: u32, most: Duration, sockets: &[PollFd<'static>]) {
    // The timeout lets a capture that had to be put off be tried again.
    let timeout = Timespec { tv_sec: 0, tv_nsec: most.as_nanos().min(250_000_000) as _ };
    let wake = fd::inherited(fd::WAKE);
    let mut polled: [_; 1 + MOST_SOCKETS] = std::array::from_fn(|_| PollFd::new(&wake, PollFlags::IN));
    let len = sockets.len().min(MOST_SOCKETS);
    polled[1..][..len].clone_from_slice(&sockets[..len]);
    let is_refused = rustix::event::poll(&mut polled[..1 + len], Some(&timeout)) == Err(Errno::INVAL);
    if is_refused {
        select(&polled[..1 + len], &timeout);
    }
    if is_refused || !polled[0].revents().is_empty() {
        let _ = rustix::net::recv(wake, &mut [0; 1], RecvFlags::DONTWAIT);
    }
}

/// `poll` takes no more descriptors than the program's limit on them, however many are open. `select` does.
#[cold]
fn select(polled: &[PollFd], timeout: &Timespec) {
    const END: i32 = fd::WAKE + 1;
    const _: () = assert!(fd::LANES.end <= END);
    let mut set = [FdSetElement::default(); (END as usize).div_ceil(8 * size_of::<FdSetElement>())];
    polled.iter().for_each(|it| rustix::event::fd_set_insert(&mut set, it.as_fd().as_raw_fd()));
    // SAFETY: every descriptor in the set is borrowed, and so open.
    let _ = unsafe { rustix::event::select(END, Some(&mut set), None, None, Some(timeout)) };
}

pub fn wake_rank(rank: &Address, through: BorrowedFd) {
    rank.wake(through);
}

pub fn wake_daemon() {
    let _ = rustix::io::write(fd::inherited(fd::DOORBELL), &1u64.to_ne_bytes());
}

/// Declares a plain access to bytes of a ring, which loom could not see otherwise.
#[inline]
pub fn accessing(_ring: usize, _offset: usize, _len: usize) {}
