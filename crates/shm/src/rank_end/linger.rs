//! Keeps a rank in its MPI call while its long messages are leaving.
//!
//! What a rank leaves behind goes through two daemons, which take several times as long, and take that time from the ranks'
//! cores. So it waits for its receivers, but for no longer than the daemons would cost. See journal/long-messages.md.

use super::RankEnd;
use regrow_protocol::lateness::Awaited;
use std::time::Duration;

/// What the daemons' path costs for each message, and for each byte.
const COST_OF_MESSAGE: Duration = Duration::from_micros(100);
const NANOSECONDS_FOR_A_BYTE: u64 = 1;
/// A receiver that takes nothing for this long is computing.
const LONGEST_STANDSTILL: Duration = Duration::from_millis(20);
const LEAST_TURN: Duration = Duration::from_micros(2);

impl RankEnd {
    pub(super) fn allow_lingering(&mut self, len: usize) {
        self.may_linger += COST_OF_MESSAGE + Duration::from_nanos(NANOSECONDS_FOR_A_BYTE * len as u64);
    }

    /// Whether a long message has been sent. Then [`linger`](Self::linger) must be called until it is false, before the
    /// program goes on. Until then [`leave`](Self::leave) gives the daemon nothing to ship.
    #[inline]
    pub fn will_linger(&self) -> bool {
        !self.may_linger.is_zero()
    }

    /// Ships for a while. True if it should be called again, once the rank has taken its mail: its receivers may be lingering too.
    pub fn linger(&mut self) -> bool {
        let goes_on = self.sending.progress().is_some_and(|progress| self.await_change(progress));
        if !goes_on {
            self.sending.end_long_messages(self.sending.progress().is_some());
            self.may_linger = Duration::ZERO;
        }
        goes_on
    }

    fn await_change(&mut self, progress: u64) -> bool {
        self.end_polling();
        self.set_away(false);
        self.wake_daemon();
        let began = crate::clock();
        let (mut now, deadline) = (began, began + self.may_linger.min(LONGEST_STANDSTILL));
        self.header().waits[Awaited::Message].start(began);
        while now < deadline && !self.has_mail() && self.sending.progress() == Some(progress) {
            // The receiver may need this core.
            rustix::thread::sched_yield();
            now = crate::clock();
        }
        self.header().waits[Awaited::Message].stop(now);
        // Every turn costs something, or a flood of mail could keep the rank here.
        self.may_linger = self.may_linger.saturating_sub(LEAST_TURN.max(now - began));
        now < deadline && !self.is_capture_wanted()
    }
}
