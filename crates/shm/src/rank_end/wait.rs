//! How a rank waits and polls, and times that.

use super::RankEnd;
use crate::doorbell::ASLEEP;
use crate::spin::Pause;
use crate::sync;
use regrow_protocol::lateness::Awaited;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A rank counts as waiting from this many missed polls in a row. One is how a program helps its messages along.
const POLLS_OF_A_WAIT: u32 = 2;

/// From then on the rank tells its daemon what it waits for.
const LONG_WAIT: Duration = Duration::from_millis(100);
const POLLS_OF_A_LONG_WAIT: u32 = 1000;

const LOOKS_AT_RINGS: usize = 16;
/// The longest sleep of a rank that may not be woken for a message which is being written.
const NAP: Duration = Duration::from_micros(200);
/// A write to a window wakes nobody. A rank that may get one sleeps for this part of the time that it has waited, within these bounds.
const PART_NAPPED: u32 = 16;
const WINDOW_NAP: Range<Duration> = Duration::from_micros(20)..Duration::from_millis(4);

impl RankEnd {
    /// Does what the lanes need of a rank that waits, and says whether anything has arrived.
    #[inline]
    pub(super) fn has_mail(&mut self) -> bool {
        self.ship();
        self.receiving.has_mail() || self.inbox.refresh() || {
            self.read_sockets();
            self.receiving.has_mail() || {
                self.mind_in_wait(true);
                false
            }
        }
    }

    /// Waits for something that could let a pending call go on, or for a capture to be wanted and
    /// the [`clock`](crate::clock) to have reached `capture_from`.
    pub fn wait(&mut self, capture_from: Duration) {
        while self.wait_unless(capture_from, || false) {}
    }

    /// The same, or until `is_wanted`. The thread that makes that true must keep calling [`wake_self`].
    ///
    /// Returns early, with true, when the wait has become long enough to [describe](Self::describe_wait).
    pub fn wait_unless(&mut self, capture_from: Duration, is_wanted: fn() -> bool) -> bool {
        self.end_polling();
        let began = crate::clock();
        let deadline = if self.is_wait_described { Duration::MAX } else { began + LONG_WAIT };
        let awaited = if self.needs_page { Awaited::Page } else { Awaited::Message };
        // A rank whose long messages are leaving begins its wait anew, since its sleep would leave them to the daemon.
        let progress = self.will_linger().then(|| self.sending.progress());
        let has_ended = self.wait_at_most(began..deadline, awaited, |end| {
            end.has_mail()
                || progress.is_some_and(|progress| progress != end.sending.progress())
                || end.needs_page && end.empty_pages.refresh()
                || end.is_capture_wanted() && crate::clock() >= capture_from
                || end.user_signals().has_news()
                || is_wanted()
        });
        self.user_signals().clear_news();
        if !self.is_capture_wanted() {
            self.end_wait();
        }
        !has_ended
    }

    #[cold]
    pub fn describe_wait(&mut self, blocked: regrow_protocol::rank::Blocked) {
        self.is_wait_described = !blocked.is_polling;
        self.mention(&crate::Record::Blocked(Some(blocked)));
    }

    /// Call when a call has its answer.
    #[inline]
    pub fn end_wait(&mut self) {
        if std::mem::take(&mut self.is_wait_described) {
            self.mention(&crate::Record::Blocked(None));
        }
    }

    #[inline]
    pub fn user_signals(&self) -> &crate::UserSignals {
        &self.header().user_signals
    }

    /// Holds out for a forecast outcome: waits for mail or for a capture, and says whether either has come by `deadline`.
    pub fn hold_out(&mut self, deadline: Duration, capture_from: Duration) -> bool {
        let is_ready =
            |end: &mut RankEnd| end.has_mail() || end.is_capture_wanted() && crate::clock() >= capture_from;
        let began = crate::clock();
        began < deadline && self.wait_at_most(began..deadline, Awaited::Choice, is_ready)
    }

    pub fn note_held_out_in_vain(&self, time: Duration) {
        self.header().counts.in_vain.add(time.as_nanos() as u64);
    }

    /// Call after each poll. True when there have been enough to [describe](Self::describe_wait).
    #[inline]
    pub fn note_poll(&mut self, has_missed: bool) -> bool {
        if !has_missed {
            self.end_polling();
            return false;
        }
        self.mind_in_wait(true);
        self.vain_polls = self.vain_polls.saturating_add(1);
        if self.vain_polls == POLLS_OF_A_WAIT {
            self.header().waits[Awaited::Poll].start(crate::clock());
        }
        if self.vain_polls >= POLLS_OF_A_WAIT {
            self.sending.tend(crate::clock());
        }
        self.vain_polls == POLLS_OF_A_LONG_WAIT
    }

    #[inline]
    pub(super) fn end_polling(&mut self) {
        if self.vain_polls >= POLLS_OF_A_LONG_WAIT {
            self.mention(&crate::Record::Blocked(None));
        }
        if std::mem::take(&mut self.vain_polls) >= POLLS_OF_A_WAIT {
            self.header().waits[Awaited::Poll].stop(crate::clock());
        }
    }

    pub(super) fn wait_until(&mut self, awaited: Awaited, is_ready: impl FnMut(&mut RankEnd) -> bool) {
        self.wait_at_most(crate::clock()..Duration::MAX, awaited, is_ready);
    }

    fn wait_at_most(
        &mut self,
        Range { start: began, end: deadline }: Range<Duration>,
        awaited: Awaited,
        is_ready: impl FnMut(&mut RankEnd) -> bool,
    ) -> bool {
        let serves_lanes = matches!(awaited, Awaited::Message | Awaited::Choice | Awaited::Page);
        self.end_polling();
        self.set_away(!serves_lanes && self.sending.is_stuck());
        self.wake_daemon();
        self.header().waits[awaited].start(began);
        self.displacement.settle(self.own_core(), began);
        let (is_in_time, ended) = self.spin_then_sleep(began, deadline, serves_lanes, is_ready);
        self.header().waits[awaited].stop(ended.unwrap_or_else(crate::clock));
        is_in_time
    }

    /// Also gives the time, if that has just been read.
    fn spin_then_sleep(
        &mut self,
        began: Duration,
        deadline: Duration,
        serves_lanes: bool,
        mut is_ready: impl FnMut(&mut RankEnd) -> bool,
    ) -> (bool, Option<Duration>) {
        let mut just_now = Some(began);
        let spin = Duration::from_micros(self.header().from_daemon.spin.load(Relaxed).into());
        while !is_ready(self) {
            let now = crate::clock();
            if now >= deadline {
                return (false, Some(now));
            }
            self.log_growth.use_wait(began, now, &self.mapping, self.setup.page_size as usize);
            self.sending.tend(now);
            if serves_lanes && self.receiving.found_socket_ready() {
                self.spin.note_work(began, now);
            }
            let pause = self.spin.pause(began, now, spin);
            match pause {
                Pause::Spin => self.watch_rings(),
                Pause::Yield => self.offer_core(now),
                Pause::Sleep if serves_lanes && self.must_watch_windows() => {
                    let nap = ((now - began) / PART_NAPPED).clamp(WINDOW_NAP.start, WINDOW_NAP.end);
                    self.sleep(nap.min(deadline - now), serves_lanes, &mut is_ready)
                }
                Pause::Sleep => self.sleep(deadline - now, serves_lanes, &mut is_ready),
            }
            just_now = (pause == Pause::Spin).then_some(now);
        }
        (true, just_now)
    }

    fn must_watch_windows(&self) -> bool {
        self.receiving.may_have_windows() || self.loggers.must_watch_windows()
    }

    /// For a rank that has looked in vain until `now`.
    pub fn offer_core(&mut self, now: Duration) {
        self.displacement.offer_core(self.own_core(), now);
    }

    #[inline]
    fn own_core(&self) -> Option<usize> {
        (self.header().from_daemon.own_core.load(Relaxed) as usize).checked_sub(1)
    }

    /// A whole look takes several times as long as one at the rings, and a message would have to wait for its end.
    #[inline]
    fn watch_rings(&mut self) {
        for _ in 0..if self.receiving.has_sockets() { 1 } else { LOOKS_AT_RINGS } {
            if self.receiving.has_mail() || self.receiving.has_mail_in_window() {
                return;
            }
            std::hint::spin_loop();
        }
    }

    fn sleep(&mut self, most: Duration, serves_lanes: bool, mut is_ready: impl FnMut(&mut RankEnd) -> bool) {
        let most = most.min(self.mind_before_sleeping()).min(self.sending.longest_sleep());
        self.step_away();
        self.header().rank_doorbell.doze();
        let most = if self.receiving.doze() { most } else { most.min(NAP) };
        let lane_changes = self.lane_changes;
        // A lane that is new since then would not wake it.
        if !is_ready(self) && self.lane_changes == lane_changes {
            let sockets = if serves_lanes { self.receiving.polled() } else { &[] };
            sync::sleep_while(&self.mapping.header().rank_doorbell.0, ASLEEP, most, sockets);
        }
        self.header().rank_doorbell.rise();
        self.receiving.rise();
    }
}
