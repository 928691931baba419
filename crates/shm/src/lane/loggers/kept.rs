//! A logger's end of a lane, as its daemon sees it.

use crate::lane::frame::Frame;
use crate::lane::memory::{ASK_RING, LaneMemory};
use crate::ring::{Corrupt, Reader};
use regrow_protocol::carry::{Entry, entries_of};

/// The asks that this machine's ranks have kept.
pub struct KeptAsks {
    ring: Reader,
    count: u64,
    memory: LaneMemory,
}

/// Asks as they came. They are decoded only if a rank has to be recovered.
pub struct CopiedAsks(Vec<u8>);

impl KeptAsks {
    pub fn new(memory: LaneMemory) -> KeptAsks {
        // SAFETY: the memory is kept beside the ring, which only the daemon reads.
        let ring = unsafe { memory.ask_ring() }.reader();
        KeptAsks { ring, count: 0, memory }
    }

    pub fn memory(&self) -> &LaneMemory {
        &self.memory
    }

    /// The next [`read`](Self::read) gives every ask that will ever be answered.
    pub fn close(&self) {
        self.memory.stream(0).inlet.close();
        self.memory.retire();
    }

    /// Copies the new asks, if there are any. One that is damaged closes the lane.
    pub fn read(&mut self) -> Option<CopiedAsks> {
        let mut frames =
            Vec::with_capacity(self.ring.refresh().then(|| self.ring.unread() as usize)?.min(ASK_RING));
        while self.copy_next(&mut frames).inspect_err(|Corrupt| self.close()) == Ok(true) {}
        (!frames.is_empty()).then_some(CopiedAsks(frames))
    }

    /// It is the copy that is checked, which no rank can change.
    fn copy_next(&mut self, frames: &mut Vec<u8>) -> Result<bool, Corrupt> {
        let start = frames.len();
        if self.ring.pop_seen(|record| frames.extend_from_slice(record))?.is_none() {
            return Ok(false);
        }
        let mut rest = &frames[start..];
        if !matches!(Frame::split_off(&mut rest, 1), Ok(Some(ask)) if ask.position == self.count + 1 && rest.is_empty())
        {
            frames.truncate(start);
            return Err(Corrupt);
        }
        self.count += 1;
        Ok(true)
    }
}

impl CopiedAsks {
    pub fn size(&self) -> usize {
        self.0.capacity()
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = &self.0[..];
        let asks = std::iter::from_fn(move || Frame::split_off(&mut rest, 1).expect("they were checked"));
        asks.flat_map(|ask| entries_of(ask.bytes).map_while(Result::ok))
    }
}
