//! The receivers' rings. Within a machine they are the whole wire. Otherwise whoever reads the socket fills them.

use super::{Broken, StraightWay, Wire};
use crate::lane::frame::{CARRIED, Frame, HEADER};
use crate::lane::memory::LaneMemory;
use crate::ring::Writer;
use crate::sync::fence;
use crate::{Address, fd};
use std::sync::atomic::Ordering::{Acquire, SeqCst};

/// A stream whose receiver keeps up uses about this much of its narrow ring. A whole lap takes so many steps that each page would
/// by then have left the caches, and the TLBs of all ranks that touch it.
const USUAL_SPAN: usize = 6 << 10;
const MOST_PREFETCHED: usize = 2 << 10;

/// For each stream, its narrow and its wide ring, and how to wake its receiver.
pub struct Rings(Vec<([Writer; 2], Address)>);

/// The streams that have their bits set.
#[inline]
fn each(mut streams: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let first = (streams != 0).then(|| streams.trailing_zeros() as usize)?;
        streams &= streams - 1;
        Some(first)
    })
}

impl Rings {
    /// # Safety
    /// They must not outlive `memory`. Only the lane's sender may use them, or else a rank within `try_reading`.
    pub unsafe fn new(memory: &LaneMemory, doorbells: Vec<Address>) -> Rings {
        // SAFETY: the caller's promise.
        let writers = |index| [false, true].map(|is_wide| unsafe { memory.ring(index, is_wide) }.writer());
        Rings((0..).zip(doorbells).map(|(index, doorbell)| (writers(index), doorbell)).collect())
    }

    pub fn streams(&self) -> usize {
        self.0.len()
    }

    /// Goes on from where other ranks have left off.
    #[inline]
    pub fn resume(&mut self, streams: u64) {
        each(streams).for_each(|index| self.0[index].0.iter_mut().for_each(Writer::resume));
    }

    /// That of the ring which this stream is in. A push must follow.
    #[inline(always)]
    pub fn writer(&mut self, index: usize, memory: &LaneMemory) -> &mut Writer {
        let is_wide = memory.stream(index).is_wide();
        let ring = &mut self.0[index].0[usize::from(is_wide)];
        if !is_wide {
            ring.rewind(USUAL_SPAN);
        }
        ring
    }

    /// Copies a frame to the ring of each stream that it is for, but for those that have a bit in `skipped`.
    ///
    /// A reader that saw a carried frame by itself would take the ring's lines just before they are written again. So that waits
    /// for the next frame, and meanwhile its streams have bits in `staged`. Those that are left must be [published](Self::publish).
    #[inline(always)]
    pub fn push(
        &mut self,
        header: &[u8; HEADER],
        frame: &Frame,
        skipped: u64,
        staged: &mut u64,
        memory: &LaneMemory,
    ) -> Result<(), Broken> {
        for index in each(frame.streams()) {
            let shared = memory.stream(index);
            if skipped >> index & 1 == 0 {
                let ring = self.writer(index, memory);
                ring.stage([header, frame.bytes]).then_some(()).ok_or(Broken)?;
                *staged |= 1 << index;
                if frame.stream != CARRIED {
                    ring.publish();
                    *staged ^= 1 << index;
                }
            }
            if frame.is_widening() {
                shared.widen();
            }
        }
        Ok(())
    }

    #[inline]
    pub fn publish(&mut self, streams: u64, memory: &LaneMemory) {
        each(streams)
            .for_each(|index| self.0[index].0[usize::from(memory.stream(index).is_wide())].publish());
    }

    /// Publishes a piece together with the carried frame that it follows. The piece must have been claimed since the last fence.
    #[inline]
    pub fn post_piece(&mut self, carried: &[u8], piece: Frame, memory: &LaneMemory) -> Result<(), Broken> {
        // The claim is the notice that the doorbell needs, and has left this fence nothing to wait for.
        fence(SeqCst);
        let (shared, (rings, address)) = (memory.stream(piece.stream), &mut self.0[piece.stream]);
        let span = if shared.is_wide() { usize::MAX } else { USUAL_SPAN };
        let ring = &mut rings[usize::from(span != USUAL_SPAN)];
        ring.rewind(span);
        let first = Frame::new(CARRIED, piece.streams(), carried);
        if !((carried.is_empty() || ring.stage([&first.header(), carried]))
            && ring.push([&piece.header(), piece.bytes]))
        {
            return Err(Broken);
        }
        if shared.receiver.ring_after_notice() {
            crate::sync::wake_rank(address, fd::inherited(fd::WAKE));
        }
        ring.prefetch(MOST_PREFETCHED.min(2 * HEADER + carried.len() + piece.bytes.len()), span);
        Ok(())
    }

    /// Wakes the receivers of these streams, if they sleep.
    #[inline]
    pub fn wake(&self, streams: u64, memory: &LaneMemory) {
        for index in each(streams).filter(|&index| memory.stream(index).receiver.ring()) {
            crate::sync::wake_rank(&self.0[index].1, fd::inherited(fd::WAKE));
        }
    }
}

impl Wire for Rings {
    #[inline]
    fn post<'a>(
        &mut self,
        mut frames: impl Iterator<Item = Frame<'a>>,
        memory: &LaneMemory,
    ) -> Result<(), Broken> {
        frames.try_for_each(|frame| {
            let mut staged = 0;
            self.push(&frame.header(), &frame, 0, &mut staged, memory)?;
            self.publish(staged, memory);
            self.wake(frame.streams(), memory);
            Ok(())
        })
    }

    fn flush(&mut self, _: &LaneMemory) -> Result<bool, Broken> {
        Ok(true)
    }

    fn credit(&mut self, stream: usize, memory: &LaneMemory) -> Result<u64, Broken> {
        Ok(memory.stream(stream).credit().load(Acquire))
    }

    fn straight_way(&mut self) -> Option<StraightWay<'_>> {
        Some(StraightWay::Rings(self))
    }

    fn discard_after_restore(self: Box<Self>) {}
}
