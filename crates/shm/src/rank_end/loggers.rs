//! A rank's part in logger lanes: it answers for others, and *minds* its own held sends in its daemon's place.
//!
//! The daemon is not woken for a send that is minded. It hears of that and its receipts at its next tick, or when the
//! rank gives up, or when the alarm goes off. Its path then works as if there were no logger lanes.

use super::RankEnd;
use crate::lane::{AnsweringLane, AskingLanes, LaneMemory, Socket};
use crate::record::Record;
use regrow_protocol::lane::Clearance;
use regrow_protocol::lateness::Awaited;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

/// A rank that is too busy to wait looks for its answers this often.
const BUSY_LOOK: Duration = Duration::from_micros(40);
/// A rank that has left its sends to its daemon asks after all, if they are still held after this long.
const LATE_DAEMON: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct LoggerLanes {
    pub asking: Option<Box<AskingLanes>>,
    pub answering: Vec<AnsweringLane>,
    /// Whether the rank has anything to mind or to time. All else is skipped otherwise.
    is_stirred: bool,
    /// What the latest send that it minds needs.
    minded: Option<Clearance>,
    /// Since when such a send has been in no ask.
    unasked_since: Option<Duration>,
    /// What a send needs that has been left to the daemon, and since when.
    with_daemon: Option<(Clearance, Duration)>,
    /// Whether there are receipts that will hold a send, and that the daemon has not been woken for.
    has_quiet_receipts: bool,
    /// Asks from before this say nothing of the loggers, since the rank has not waited for their answers.
    timed_from: Duration,
    /// When the rank last asked, or had nothing to do but look at its sockets.
    looked: Duration,
    buffer: Vec<u8>,
}

impl LoggerLanes {
    pub fn memories(&self) -> impl Iterator<Item = &LaneMemory> + Clone {
        self.asking.iter().map(|it| &it.memory).chain(self.answering.iter().map(|it| &it.memory))
    }

    /// Those to poll.
    pub fn sockets(&self) -> impl Iterator<Item = &Socket> + Clone {
        let answering = self.answering.iter().filter(|it| it.is_polled).map(|it| &it.socket);
        answering.chain(self.asking.iter().flat_map(|it| it.polled()))
    }

    pub fn descriptors(&self) -> impl Iterator<Item = &Socket> + Clone {
        let asking = self.asking.iter().flat_map(|it| it.sockets().chain([&it.alarm.timer]));
        self.answering.iter().map(|it| &it.socket).chain(asking)
    }

    /// Whether an ask or an answer may come with nothing to wake the rank.
    pub fn must_watch_windows(&self) -> bool {
        self.answering.iter().any(AnsweringLane::may_have_window)
            || self.asking.as_ref().is_some_and(|it| it.awaits_replies())
    }

    /// Their mappings and descriptors did not come back.
    pub fn discard_after_restore(self) {
        std::mem::forget((self.asking, self.answering));
    }

    fn note_with_daemon(&mut self, needs: Clearance) {
        self.with_daemon.get_or_insert_with(|| (needs, crate::clock()));
        self.is_stirred = true;
    }

    #[inline]
    pub fn is_stirred(&self) -> bool {
        self.is_stirred || self.is_minding()
    }

    #[inline]
    pub fn is_minding(&self) -> bool {
        self.minded.is_some()
    }
}

impl RankEnd {
    /// Lets go of the logger lanes that are of no more use, and has the others polled.
    #[cold]
    pub(super) fn review_logger_lanes(&mut self) {
        if self.loggers.asking.take_if(|it| it.has_ended || it.memory.is_broken()).is_some() {
            self.leave_to_daemon();
        }
        self.loggers.answering.retain(|it| !it.has_ended && !it.memory.is_broken());
        self.receiving.poll_too(self.loggers.sockets());
    }

    /// How long an answer takes, if the rank would ask for one.
    #[inline]
    pub(super) fn usual_answer(&self) -> Option<Duration> {
        let pacing = &self.loggers.asking.as_ref()?.pacing;
        (!pacing.is_resting()).then(|| pacing.usual_answer())
    }

    /// Call for a receipt that holds sends. Says whether it can wait for the daemon's next tick.
    #[inline]
    pub(super) fn keeps_quiet(&mut self) -> bool {
        let is_quiet = self.usual_answer().is_some();
        self.loggers.has_quiet_receipts |= is_quiet;
        self.loggers.is_stirred |= is_quiet;
        is_quiet
    }

    /// Call for bytes on a lane that are held. Says whether the rank sees to them.
    pub(super) fn mind(&mut self, needs: Clearance, cleared: Clearance) -> bool {
        let may_ask = self.gate.askable(self.cleared_by_daemon()).is_some();
        let time_to_saved =
            Duration::from_micros(self.header().from_daemon.time_to_saved.load(Relaxed).into());
        let Some(lanes) = &mut self.loggers.asking else { return false };
        if lanes.pacing.rests() || !may_ask {
            self.leave_to_daemon();
            self.loggers.note_with_daemon(needs);
            return false;
        }
        lanes.pacing.set_time_to_saved(time_to_saved);
        if self.loggers.minded != Some(needs) {
            lanes.pacing.note_hold(self.loggers.minded.is_some_and(|earlier| !cleared.covers(earlier)));
        }
        if !lanes.asks.would_clear(needs) {
            self.loggers.unasked_since.get_or_insert_with(crate::clock);
        }
        (self.loggers.minded, self.loggers.has_quiet_receipts, self.loggers.is_stirred) =
            (Some(needs), false, true);
        true
    }

    fn leave_to_daemon(&mut self) {
        self.is_urgent |= std::mem::take(&mut self.loggers.has_quiet_receipts);
        if let Some(needs) = self.loggers.minded.take() {
            self.loggers.note_with_daemon(needs);
            (self.is_urgent, self.loggers.unasked_since) = (true, None);
        }
    }

    /// Call after each poll of the sockets.
    #[inline]
    pub(super) fn read_logger_lanes(&mut self) {
        let LoggerLanes { asking, answering, buffer, .. } = &mut self.loggers;
        let (mut has_changed, mut has_answer, mut ready) = (false, false, self.receiving.others_ready());
        for lane in answering {
            let is_ready = lane.is_polled && ready.next() == Some(true);
            if is_ready || lane.has_work_in_window() {
                has_changed |= lane.answer(is_ready, buffer);
                self.is_urgent |= lane.is_filling();
            }
        }
        if let Some(lanes) = asking {
            has_answer = lanes.read(&mut ready);
            has_changed |= lanes.has_ended || std::mem::take(&mut lanes.has_left_socket);
        }
        drop(ready);
        if has_answer {
            self.use_answers();
        }
        if has_changed {
            self.review_logger_lanes();
        }
        if self.is_urgent {
            self.wake_daemon();
        }
    }

    fn use_answers(&mut self) {
        // Either a daemon that withdraws these loggers sees what was asked, and has it saved, or we see that it has.
        crate::sync::fence(SeqCst);
        let Some(lanes) = self.loggers.asking.as_mut().filter(|it| !it.memory.is_broken()) else { return };
        let mut now = None;
        while let Some(asked) = self.carrying.settle(&mut lanes.asks, &mut self.gate) {
            let now = now.get_or_insert_with(|| self.mapping.header().moment());
            if asked >= self.loggers.timed_from {
                lanes.pacing.note_answer(now.time.saturating_sub(asked));
            }
        }
        if let Some(at) = now {
            self.ship_cleared();
            self.mention(&Record::Answered { cleared: self.cleared(), at });
        }
    }

    /// Call in each wait or poll. It `is_idle` if it has looked at its sockets and has no mail.
    #[inline]
    pub(super) fn mind_in_wait(&mut self, is_idle: bool) {
        if self.loggers.is_stirred {
            self.loggers.asking.iter_mut().for_each(|lanes| lanes.pacing.note_wait());
            self.tend_asks(crate::clock(), is_idle);
        }
    }

    /// Call before the rank returns to its program. If that will compute, its sends cannot be left until it is back.
    #[inline]
    pub(super) fn mind_before_leaving(&mut self) {
        if self.loggers.is_stirred {
            self.prepare_to_leave();
        }
    }

    /// Call before a sleep. Returns how long that may be.
    pub(super) fn mind_before_sleeping(&mut self) -> Duration {
        let LoggerLanes { asking, minded, with_daemon, .. } = &mut self.loggers;
        asking.iter_mut().filter(|_| minded.is_none()).for_each(|lanes| lanes.alarm.cancel());
        with_daemon.filter(|_| asking.is_some()).map_or(Duration::MAX, |_| LATE_DAEMON)
    }

    fn prepare_to_leave(&mut self) {
        let now = crate::clock();
        self.tend_asks(now, false);
        let LoggerLanes { asking: Some(lanes), minded, has_quiet_receipts, .. } = &mut self.loggers else {
            return;
        };
        if minded.is_none() && !*has_quiet_receipts && !lanes.alarm.is_set() || lanes.pacing.leave(now) {
            return;
        }
        let stay = lanes.pacing.stay();
        if let Some(stay) = stay.filter(|_| minded.is_some()) {
            self.stay_for_answers(now, now + stay);
        }
        // An answer that is quick can be fetched when a send needs it. A slow one should come while the program computes.
        if stay.is_none() {
            self.leave_to_daemon();
        }
        if let Some(lanes) = &mut self.loggers.asking {
            lanes.alarm.cancel();
            lanes.pacing.leave_again(crate::clock());
            self.loggers.is_stirred = true;
        }
    }

    fn stay_for_answers(&mut self, began: Duration, until: Duration) {
        self.header().waits[Awaited::Message].start(began);
        let mut now = began;
        if self.loggers.unasked_since.is_some() {
            self.ask(now);
        }
        while self.loggers.minded.is_some_and(|needs| !self.cleared().covers(needs)) {
            if now >= until {
                self.give_up_asks(began, now);
            }
            // The rank that would answer may need this core.
            rustix::thread::sched_yield();
            self.read_sockets();
            now = crate::clock();
        }
        self.loggers.minded = None;
        self.ship_cleared();
        self.header().waits[Awaited::Message].stop(now);
    }

    fn tend_asks(&mut self, now: Duration, is_idle: bool) {
        let cleared = self.cleared();
        let LoggerLanes { asking, minded, unasked_since, timed_from, looked, is_stirred, .. } =
            &mut self.loggers;
        let Some(lanes) = asking else { return *is_stirred = false };
        if lanes.pacing.come_back(now) {
            *timed_from = now;
        }
        if minded.take_if(|needs| cleared.covers(*needs)).is_some() {
            *unasked_since = None;
        }
        if is_idle {
            *looked = now;
        }
        let (oldest, patience) = (lanes.asks.oldest().copied(), lanes.pacing.patience());
        if oldest.is_some() && minded.is_some() && now >= *looked + BUSY_LOOK {
            *looked = now;
            self.read_sockets();
        } else if let Some(asked) = oldest.filter(|&asked| minded.is_some() && now >= asked + patience) {
            self.give_up_asks(asked, now);
        } else if unasked_since.is_some_and(|since| {
            lanes.pacing.should_ask(now.saturating_sub(since), oldest.is_some(), is_idle)
        }) {
            self.ask(now);
        }
        self.watch_daemon(now);
        let LoggerLanes { asking, minded, with_daemon, has_quiet_receipts, is_stirred, .. } =
            &mut self.loggers;
        if let Some(lanes) = asking {
            lanes.alarm.tend(minded.is_some(), now, patience);
            *is_stirred = lanes.alarm.is_set() || *has_quiet_receipts || with_daemon.is_some();
        }
    }

    /// Each path stands in for the other. A daemon may be short of a core, or its connections may be behind a checkpoint.
    fn watch_daemon(&mut self, now: Duration) {
        let cleared = self.cleared();
        let is_over = |&mut (needs, since): &mut _| cleared.covers(needs) || now >= since + LATE_DAEMON;
        let Some((needs, _)) = self.loggers.with_daemon.take_if(is_over) else { return };
        if !cleared.covers(self.gate.needed()) && self.loggers.minded.is_none() {
            self.loggers.with_daemon = Some((self.gate.needed(), now));
            if !cleared.covers(needs)
                && self.loggers.asking.as_ref().is_some_and(|it| it.asks.oldest().is_none())
            {
                self.ask(now);
            }
        }
    }

    fn ask(&mut self, now: Duration) {
        let by_daemon = self.cleared_by_daemon();
        let Some(lanes) = &mut self.loggers.asking else { return };
        (self.loggers.unasked_since, self.loggers.looked) = (None, now);
        if !lanes.write(|asks| self.carrying.ask(asks, &self.gate, by_daemon, now)) {
            self.leave_to_daemon();
            self.wake_daemon();
        }
    }

    fn give_up_asks(&mut self, asked: Duration, now: Duration) {
        if let Some(lanes) = &mut self.loggers.asking {
            lanes.pacing.note_given_up(now.saturating_sub(asked));
        }
        self.loggers.timed_from = now;
        self.leave_to_daemon();
        self.wake_daemon();
    }
}
