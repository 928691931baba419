//! The ways by which the frames of a lane leave a rank, which are [`Wire`]s, and by which those from another machine reach its rings,
//! which is an [`Inflow`](inflow::Inflow). What may leave and be taken, and when, is decided above them.

pub mod datagrams;
pub mod inflow;
pub mod ring;
pub mod tcp;
#[cfg(all(test, not(loom)))]
mod tests;
pub mod verbs;

use super::frame::Frame;
use super::grant::Socket;
use super::memory::LaneMemory;
use super::window::Writer;
use std::time::Duration;

/// The lane is of no more use. Whatever was posted may or may not have left.
pub struct Broken;

pub enum StraightWay<'a> {
    Rings(&'a mut ring::Rings),
    Window(&'a mut Writer, &'a Socket),
}

/// None of its calls may wait, and none may refer to the sender log once it has returned.
pub trait Wire: Send {
    /// Takes as many of `frames` as suit it, but at least one, and sends them in order. Call only once all has been flushed.
    fn post<'a>(
        &mut self,
        frames: impl Iterator<Item = Frame<'a>>,
        memory: &LaneMemory,
    ) -> Result<(), Broken>
    where
        Self: Sized;

    /// Goes on with what has been posted, and says whether all of that has left.
    fn flush(&mut self, memory: &LaneMemory) -> Result<bool, Broken>;

    /// The latest that is known of what all frames of this stream may cost together.
    fn credit(&mut self, stream: usize, memory: &LaneMemory) -> Result<u64, Broken>;

    /// Whether each post costs so much that sends should wait for each other.
    fn is_dear(&self) -> bool {
        false
    }

    /// If it can take one short piece now, with nothing to flush or to decide.
    fn straight_way(&mut self) -> Option<StraightWay<'_>> {
        None
    }

    /// For a wire that has to look for lost frames. Call now and then while waiting. False if there is then something to [flush](Self::flush).
    fn tend(&mut self, _now: Duration, _memory: &LaneMemory) -> Result<bool, Broken> {
        Ok(true)
    }

    /// If so, the rank must not sleep for long.
    fn needs_tending(&self) -> bool {
        false
    }

    /// The descriptor that it needs, and one that it [can do without](Self::set_datagrams).
    fn sockets(&self) -> [Option<&Socket>; 2] {
        [None; 2]
    }

    /// There may then be something to flush.
    fn set_datagrams(&mut self, _socket: Option<Socket>) {}

    /// Whatever it had outside the heap did not come back.
    fn discard_after_restore(self: Box<Self>);
}
