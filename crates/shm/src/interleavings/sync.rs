//! Loom's stand-ins for `src/sync.rs`. No sleep has a timeout here, so a lost wake-up is a deadlock.
//!
//! Each execution has one link. Its header is on the heap, because loom's atomics cannot be mapped.

use crate::layout::{Header, Mapping};
use loom::cell::UnsafeCell;
use loom::sync::{Condvar, Mutex};
use std::collections::HashMap;
use std::ops::Deref;
use std::sync::atomic::Ordering::{self, Relaxed};
use std::time::Duration;

pub use loom::sync::atomic::{AtomicU64, fence};

/// Both sides write a doorbell. Loom leaves a store unordered against a concurrent swap, so that each side
/// may read its own value for ever, which C11 forbids. Making stores swaps gives them their one order.
#[derive(Default)]
pub struct AtomicU32(loom::sync::atomic::AtomicU32);

impl AtomicU32 {
    pub fn store(&self, value: u32, order: Ordering) {
        self.0.swap(value, order);
    }
}

impl Deref for AtomicU32 {
    type Target = loom::sync::atomic::AtomicU32;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

struct Kernel {
    header: Header,
    futex: (Mutex<()>, Condvar),
    eventfd: (Mutex<bool>, Condvar),
    /// A cell for each word that has been accessed. Loom does not see this lock, so it orders nothing.
    words: std::sync::Mutex<HashMap<(usize, usize), UnsafeCell<()>>>,
}

loom::lazy_static! {
    static ref KERNEL: Kernel = Kernel {
        header: Header {
            user_signals: Default::default(),
            version: 0,
            setup: [0; _],
            from_daemon: Default::default(),
            from_rank: Default::default(),
            counters: Default::default(),
            waits: Default::default(),
            counts: Default::default(),
            rank_doorbell: Default::default(),
            daemon_doorbell: Default::default(),
            rings: Default::default(),
        },
        futex: Default::default(),
        eventfd: Default::default(),
        words: Default::default(),
    };
}

impl Mapping {
    pub fn header(&self) -> &Header {
        &KERNEL.header
    }
}

pub fn sleep_while(word: &AtomicU32, value: u32, _most: Duration, _: &[rustix::event::PollFd]) {
    let queue = KERNEL.futex.0.lock().unwrap();
    if word.load(Relaxed) == value {
        drop(KERNEL.futex.1.wait(queue));
    }
}

pub fn wake_rank(_: &crate::Address, _: std::os::fd::BorrowedFd) {
    let _queue = KERNEL.futex.0.lock().unwrap();
    KERNEL.futex.1.notify_one();
}

pub fn wake_daemon() {
    *KERNEL.eventfd.0.lock().unwrap() = true;
    KERNEL.eventfd.1.notify_one();
}

/// The daemon's `epoll_wait`.
pub fn await_doorbell() {
    let mut has_rung = KERNEL.eventfd.0.lock().unwrap();
    while !std::mem::take(&mut *has_rung) {
        has_rung = KERNEL.eventfd.1.wait(has_rung).unwrap();
    }
}

/// Fails unless every earlier access to these bytes happened before this one.
pub fn accessing(ring: usize, offset: usize, len: usize) {
    let mut words = KERNEL.words.lock().unwrap();
    for word in (offset..offset + len).step_by(8) {
        words.entry((ring, word)).or_insert_with(|| UnsafeCell::new(())).with_mut(|_| {});
    }
}
