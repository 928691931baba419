//! The rank's side of a capture.

use super::RankEnd;
use crate::StagingGate;
use crate::record::Record;
use crate::runs::{Cutter, Run};
use regrow_protocol::lateness::{Awaited, Occasion, Reason};
use regrow_protocol::rank::{Capture, Port};
use std::sync::atomic::Ordering::Acquire;
use std::time::Duration;

const SOURCES_IN_A_RECORD: usize = 16;

impl RankEnd {
    #[inline]
    pub fn is_capture_wanted(&self) -> bool {
        self.header().from_daemon.captures_wanted.load(Acquire) != self.captures
    }

    pub fn is_capture_put_off(&self) -> bool {
        self.header().from_daemon.staging_gate.is_put_off()
    }

    pub fn is_capture_for_stop(&self) -> bool {
        self.header().from_daemon.staging_gate.is_for_stop()
    }

    /// The size to which the rank should grow its staging first.
    pub fn staging_wanted(&self) -> u64 {
        let from_daemon = &self.header().from_daemon;
        from_daemon.staging_len.load(Acquire).min(from_daemon.staging_gate.kept().unwrap_or(0))
    }

    /// Runs one attempt at a capture, which is given the gate, and [`pause`](Self::pause). It must use neither once it
    /// has returned in a restored process.
    pub fn attempt_capture<T>(&mut self, attempt: impl FnOnce(&StagingGate, &mut dyn FnMut()) -> T) -> T {
        // SAFETY: only an append moves the mapping, and the gate is reached through atomics alone.
        let gate = unsafe { &*std::ptr::from_ref(&self.header().from_daemon.staging_gate) };
        gate.begin_attempt();
        attempt(gate, &mut || self.pause())
    }

    /// Times a capture, until the end of its [`pause`](Self::pause) or until it is given up.
    pub fn begin_capture(&mut self, now: Duration) {
        self.ship();
        self.leave();
        self.end_polling();
        self.header().waits[Awaited::Capture].start(now);
    }

    pub fn give_up_capture(&self) {
        self.header().from_daemon.staging_gate.begin_attempt();
        self.header().waits[Awaited::Capture].stop(crate::clock());
    }

    /// Tells the daemon that no thread runs, and waits until it has read all output. Allocates nothing.
    pub fn pause(&mut self) {
        self.captures += 1;
        self.gate.note_capture();
        self.explain(Occasion::Other(Reason::Checkpoint));
        // The capture may be for an archive, and a change after it must then wait for all other ranks'.
        self.has_unsaved = true;
        self.tell(&Record::Paused);
        self.wait_until(Awaited::Capture, |end| {
            end.header().from_daemon.pauses_heard.load(Acquire) == end.captures
        });
    }

    /// Follows [`pause`](Self::pause), in the process that was captured.
    pub fn finish_capture(&mut self, capture: Capture, image_len: u64) {
        let Capture { taken, unreplayed, deliveries } = capture;
        taken.chunks(SOURCES_IN_A_RECORD).for_each(|few| self.tell(&Record::Taken(few.to_vec())));
        self.tell(&Record::Captured { unreplayed, deliveries, image_len });
        self.cutter = Cutter::new(self.setup.page_size);
        self.runs.fill(Run::default());
    }
}
