//! The windows of a lane, as the receivers' daemon has them.

use super::{EXPECTED, OPEN};
use crate::lane::memory::LaneMemory;
use regrow_verbs::{Adapter, Failure, Target, Ticket};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Mutex, PoisonError};

/// It has its own mapping, which stays for as long as an adapter can reach it. Dropping it revokes the keys, and may take milliseconds.
pub struct Exposed {
    targets: Mutex<Vec<Target>>,
    memory: LaneMemory,
    /// The tests' mock of an adapter reaches the memory by this.
    _file: OwnedFd,
}

impl Exposed {
    /// Call before the receivers are granted the lane.
    pub fn new(file: OwnedFd) -> io::Result<Exposed> {
        let memory = LaneMemory::map_again(file.as_fd())?;
        memory.window(0).state.store(EXPECTED, Relaxed);
        Ok(Exposed { targets: Mutex::default(), memory, _file: file })
    }

    pub fn is_broken(&self) -> bool {
        self.memory.is_broken()
    }

    /// Opens one window to the sender whose ticket this is. It may take milliseconds.
    pub fn open(&self, index: usize, adapter: &Adapter, sender: &Ticket) -> Result<Ticket, Failure> {
        // SAFETY: the target is dropped before the memory, and receivers believe nothing in a window without its tag.
        let target = unsafe { Target::new(adapter, self.memory.window_bytes(index), sender) }?;
        let ticket = target.ticket();
        self.targets.lock().unwrap_or_else(PoisonError::into_inner).push(target);
        self.memory.window(index).state.store(OPEN, Release);
        Ok(ticket)
    }
}
