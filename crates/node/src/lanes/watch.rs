//! Finds the lanes that no longer work.

use super::connection::LaneConnection;
use regrow_shm::lane::LaneMemory;
use rustix::event::{PollFd, PollFlags, Timespec};

/// A read that has been under way for this many ticks is that of a frozen rank.
const STUCK: u32 = 3;

/// The read of a lane's socket that was under way at the last tick, and for how many it has been.
#[derive(Default)]
pub struct ReadWatch(Option<u64>, u32);

impl ReadWatch {
    /// Call at each tick.
    pub fn is_stuck(&mut self, memory: &LaneMemory) -> bool {
        let read = memory.current_read();
        *self = ReadWatch(read, if read.is_some() && read == self.0 { self.1 + 1 } else { 0 });
        self.1 >= STUCK
    }
}

/// Marks the lanes whose sockets have been closed at the other end.
pub fn break_ended<'a>(lanes: impl Iterator<Item = (&'a LaneMemory, &'a LaneConnection)> + Clone) {
    lanes.clone().filter(|(_, socket)| socket.is_over()).for_each(|(memory, _)| memory.note_broken());
    let mut polled =
        Vec::from_iter(lanes.clone().map(|(_, socket)| PollFd::new(&socket.tcp, PollFlags::RDHUP)));
    if !polled.is_empty() && rustix::event::poll(&mut polled, Some(&Timespec::default())) != Ok(0) {
        let ended = lanes.zip(&polled).filter(|(_, polled)| !polled.revents().is_empty());
        ended.for_each(|((memory, _), _)| memory.note_broken());
    }
}
