//! Turns what a rank does, through three different channels, into one ordered list of events.

use super::passing_fence::PassingFence;
use super::{Phase, RankProcess};
use crate::bundle::Fate;
use crate::process::{Death, Process};
use crate::tokens;
use mio::Registry;
use regrow_protocol::machine::{Exit, RankEvent, TICK, Verdict};
use regrow_protocol::rank::{Capture, Report};
use regrow_protocol::receipt::{Deliveries, Receipt};
use regrow_protocol::roster::{Circumstance, Doubt, Proposal};
use regrow_protocol::{Destination, Rank, Time};
use regrow_shm::{Corrupt, Record, Span};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Whether the board of any rank here has said so. The others need not ask the job directory until then.
static IS_OWN_DISK_IN_USE: AtomicBool = AtomicBool::new(false);

/// What a rank has done since the last look.
#[derive(Default)]
pub struct News {
    pub events: Vec<RankEvent>,
    pub proposals: Vec<Proposal>,
    /// Set if its program has just brought it to an end.
    pub fate: Option<Fate>,
}

/// The line with which the dynamic loader gives up for an error of a file server. It has words for only one of those,
/// and the others have numbers above 100.
fn loaders_outage(stderr: &[u8]) -> Option<String> {
    let is_outage = |line: &&str| {
        let number = line.rsplit_once(": Error ").and_then(|(_, number)| number.parse::<u8>().ok());
        line.contains(": error while loading shared libraries: ")
            && (line.ends_with(": Input/output error") || number.is_some_and(|number| number > 100))
    };
    String::from_utf8_lossy(stderr).lines().find(is_outage).map(Into::into)
}

impl RankProcess {
    /// Whether `attend` has something to do that no further event will announce, and that cannot wait for a tick.
    pub fn has_news(&self) -> bool {
        self.process.is_some() && (self.link.has_urgent_news() || self.may_read())
            || self.link.inbox_has_emptied()
    }

    pub fn attend(&mut self, now: Time, news: &mut News, registry: &Registry) {
        if self.link.inbox_has_emptied() {
            self.link.forget_inbox_was_full();
            news.events.push(RankEvent::InboxHasRoom);
        }
        let is_stirred = std::mem::take(&mut self.stirred);
        self.has_unread |= is_stirred || self.is_output_due(now);
        let Some(process) = &mut self.process else { return };
        let glance = (now >= self.next_look_at_board).then(|| self.board.glance());
        if let Some(glance) = &glance {
            self.next_look_at_board = now + TICK / 2;
            self.captured_epoch = glance.captured_epoch;
            if glance.wants_lease && self.board.take_wish_for_lease() {
                news.events.push(RankEvent::HelperWantsLease);
            }
            if glance.has_passing_fence && self.board.take_passing_fence() {
                self.passing_fence = PassingFence::Taken;
                news.events.push(RankEvent::Inserted(Receipt::Fence));
            }
            if glance.wanted_fence > self.fence {
                self.fence = glance.wanted_fence;
                news.events.extend([RankEvent::Inserted(Receipt::Fence), RankEvent::Effect]);
            }
        }
        // Death is looked for first, so that everything the process did is read after it.
        let (death, lost_inner) =
            if is_stirred { (process.reap(), process.has_lost_inner()) } else { (None, false) };
        let glance = if death.is_some() { Some(self.board.glance()) } else { glance };
        if let Some(glance) = &glance {
            match (glance.is_own_disk_in_use, IS_OWN_DISK_IN_USE.load(Relaxed)) {
                (true, false) => IS_OWN_DISK_IN_USE.store(true, Relaxed),
                (false, true) => self.board.note_own_disk_in_use(),
                _ => {}
            }
        }
        // A trap may have ended the program, and the script's code then says nothing of that.
        if matches!(death, Some(Death::Exited(_)))
            && self.board.is_script_signalled()
            && !self.board.has_finalized()
        {
            self.board.note_terminated();
        }
        let may_be_terminated = death.is_some() || glance.is_some_and(|it| it.is_terminated);
        if may_be_terminated && !self.is_terminated && self.board.is_terminated() {
            self.is_terminated = true;
            news.proposals.push(Proposal::Terminated { incarnation_id: self.incarnation_id });
        }
        if (death.is_some() || lost_inner)
            && let Some(code) = self.board.abort()
        {
            self.enter(Phase::Aborted(code));
        }
        let death = self.outwait_leftovers(death, news);
        let death = death.map(|death| match death {
            Death::Killed(signal) if self.board.has_script_sent(signal) => Death::Exited(128 + signal),
            other => other,
        });
        let with_output = death.is_some() || self.may_read();
        if self.listen(with_output, now, news, registry).is_err() || self.link.ring.is_damaged() {
            tracing::warn!(
                "rank {} has overwritten the memory that it shares with its daemon",
                self.incarnation_id.rank
            );
            self.bury(Death::Killed(libc::SIGSEGV), news);
        // A rank that died before the daemon had heard of it could not be followed.
        } else if (lost_inner || self.is_inner && death.is_some())
            && !self.is_exiting
            && !self.board.has_rank_left()
            // Then its parent ends the script if it has died of anything else.
            && !self.board.is_script_ending_rank()
            && !matches!(self.phase, Phase::Aborted(_))
        {
            // Only its parent learns how it died. But a signal that has ended the script was most likely for both.
            let signalled = death.filter(|death| matches!(death, Death::Killed(_)));
            let signalled = self.board.fault().map(Death::Killed).or(signalled);
            self.bury(signalled.unwrap_or(Death::Killed(libc::SIGKILL)), news);
        } else if let Some(death) = death {
            self.bury(death, news);
        }
    }

    /// Whether it is between `MPI_Init` and `MPI_Finalize`.
    pub fn is_communicating(&self) -> bool {
        self.phase == Phase::Initialized
    }

    fn may_read(&self) -> bool {
        let is_resting = self.pacing.rests_until().is_some();
        self.has_unread && !is_resting && !self.is_capturing && !self.log.is_output_full()
    }

    /// Output may depend on any receipt made before it was written. So the pipes are read first,
    /// then the outbox, and the output takes its place behind all that the outbox held.
    fn listen(
        &mut self,
        with_output: bool,
        now: Time,
        news: &mut News,
        registry: &Registry,
    ) -> Result<(), Corrupt> {
        let mut output = [Vec::new(), Vec::new()];
        let mut has_replayed_output = false;
        if with_output {
            self.has_unread = self.read_pipes(&mut output);
            has_replayed_output = self.is_output_due(now) && (!self.has_unread || output[0].is_empty());
            self.pacing.note_read(output[0].len() + output[1].len(), now);
            // Pipes that wake nobody are read when their rest ends, whether or not they hold anything.
            let is_resting = self.pacing.rests_until().is_some();
            self.has_unread |= is_resting;
            if let Some(process) = &mut self.process {
                process.mute_pipes(is_resting, registry, tokens::of_rank(self.incarnation_id.rank));
            }
        }
        if self.phase == Phase::Starting
            && self.incarnation_id.incarnation > 0
            && let Some(reason) = loaders_outage(&output[1])
        {
            // Its predecessor did not print that, and the loader never tries again.
            output[1].clear();
            self.evict();
            news.proposals.push(Proposal::Unfit { incarnation_id: self.incarnation_id, reason });
        }
        let (missed, pass) = if with_output { (self.link.missed(), self.link.pass()) } else { (0, 0) };
        let had_new_ground = self.offers.has_new_ground;
        let mut is_paused = false;
        self.link.note_urgent_news();
        self.link.look();
        while let Some(record) = self.next_record(news)? {
            is_paused |= matches!(record, Record::Paused);
            self.handle(record, news, registry)?;
        }
        if is_paused {
            while self.read_pipes(&mut output) {}
            self.is_capturing = true;
            self.link.hear_pause();
        }
        let [stdout, stderr] = output;
        if !stdout.is_empty() {
            let (to, len) = (Destination::Stdout, stdout.len() as u64);
            self.log.append_output(to, &stdout);
            self.held_time.note_output();
            let appended = RankEvent::Appended { to, len };
            news.events.extend(self.misses.receipt_before(&appended, missed));
            news.events.extend(self.place_output(pass).into_iter().chain([appended]));
        }
        if has_replayed_output {
            self.end_replayed_output(news);
        } else if self.offers.has_new_ground && !had_new_ground {
            self.witness.replayed_at = Some(now);
        }
        if !stderr.is_empty() {
            self.held_time.note_output();
            self.push_after_misses(RankEvent::Stderr(stderr), missed, news);
        }
        Ok(())
    }

    /// Deliveries on the way to it become one event.
    fn next_record(&mut self, news: &mut News) -> Result<Option<Record>, Corrupt> {
        let mut deliveries = Deliveries::default();
        let record = self.link.next_record(&mut deliveries);
        if deliveries.count() > 0 {
            self.unsaved.add(deliveries.count());
            news.events.push(RankEvent::Deliveries(deliveries));
        }
        record
    }

    fn push_after_misses(&mut self, event: RankEvent, missed: u64, news: &mut News) {
        news.events.extend(self.misses.receipt_before(&event, missed));
        news.events.push(event);
    }

    fn read_pipes(&mut self, output: &mut [Vec<u8>; 2]) -> bool {
        let Some(process) = &mut self.process else { return false };
        process.read_output(0, &mut output[0]) | process.read_output(1, &mut output[1])
    }

    #[expect(clippy::disallowed_methods, reason = "these files are in memory")]
    fn handle(&mut self, record: Record, news: &mut News, registry: &Registry) -> Result<(), Corrupt> {
        let incarnation_id = self.incarnation_id;
        match record {
            Record::Appended { to, .. } | Record::Extended { to, .. } if to >= self.ranks => {
                return Err(Corrupt);
            }
            Record::Appended { to, span } => self.note_append(to, span, news)?,
            Record::Extended { to, len } => self.note_append(to, Span { len, ..self.log.room(to) }, news)?,
            Record::Counter(_) => unreachable!("the link turns these into other records"),
            Record::Report(report) => {
                if matches!(&report, Report::Receipt(receipt) if receipt.holds_sends()) {
                    self.unsaved.add(1);
                }
                self.offers.has_new_ground |= matches!(report, Report::NewGround);
                self.replay.note(&report);
                news.events.push(RankEvent::Report(report));
            }
            Record::Receipts(readings) => {
                self.unsaved.add_found(1);
                news.events.push(RankEvent::Readings(readings));
            }
            Record::Held(hold) => {
                self.lanes.note_hold();
                self.held_time.begin(hold);
            }
            Record::Answered { cleared, at } => {
                self.lanes.was_answered = true;
                self.held_time.clear(cleared, at);
            }
            Record::Stamp(written) => self.unsaved.stamp(written),
            Record::Paused => {
                self.verdict = Verdict::Sound;
                self.open_files.clear();
                news.events.extend(self.link.end_isolation().then_some(RankEvent::UsedOutside));
            }
            Record::OpenFile(file) => {
                self.open_files.push(regrow_undo::copies::OpenFile::decode(&file).ok_or(Corrupt)?);
            }
            Record::LeftUnsynced => self.has_left_unsynced = true,
            Record::Judged(verdict) => self.verdict = verdict,
            Record::Resumed { after } => self.pauses.add(after),
            Record::Captured { image_len, .. }
                if self.staging.file.file().metadata().is_ok_and(|staging| image_len > staging.len()) =>
            {
                return Err(Corrupt);
            }
            Record::Taken(few) if self.taken.len() + few.len() > self.ranks as usize => return Err(Corrupt),
            Record::Taken(few) => self.taken.extend(few),
            Record::Captured { unreplayed, deliveries, image_len } => {
                let capture = Capture { taken: std::mem::take(&mut self.taken), unreplayed, deliveries };
                (self.is_capturing, self.warming) = (false, None);
                if let Some(inherited) = self.inherited.take() {
                    // The rank keeps the file open.
                    let _ = inherited.set_len(0);
                }
                self.log.close_pages();
                self.witness.wrote = 0;
                self.board.set_capture_late(false);
                if self.board.has_standing_passing_fence() {
                    let reason = "has just done something that cannot be repeated".into();
                    self.verdict.worsen(Verdict::Risky(reason));
                    news.events.push(RankEvent::StillFenced);
                }
                self.worst_verdict.worsen(self.verdict.clone());
                news.events.push(RankEvent::Judged(self.verdict.clone()));
                news.events.push(RankEvent::Captured { capture, image_len });
            }
            Record::Effect => self.push_after_misses(RankEvent::Effect, self.link.missed(), news),
            // With protection off the program has no board, on which it would have seen the first.
            Record::Initialized { pid }
                if pid != self.pid && matches!(self.phase, Phase::Initialized | Phase::Finalized) =>
            {
                news.events.push(RankEvent::Halt(
                    "its script has started a second MPI program. Give each program a job of its own".into(),
                ));
            }
            Record::Initialized { pid } => {
                self.enter(Phase::Initialized);
                self.is_inner |= std::mem::replace(&mut self.pid, pid) != pid;
                news.events.extend(self.board.awaits_checkpoint().then_some(RankEvent::WantsCheckpoint));
                if let Some(process) = &mut self.process {
                    process.follow(pid, registry, tokens::of_rank(incarnation_id.rank));
                }
            }
            Record::Finalized => self.enter(Phase::Finalized),
            Record::Abort(code) => self.enter(Phase::Aborted(code)),
            Record::RefusedLane => {
                tracing::info!("rank {} has no room for a lane, and does without", incarnation_id.rank);
                self.lanes.note_refusal();
            }
            Record::Blocked(blocked) => self.blocked = blocked.map(|it| (it, regrow_shm::clock())),
            Record::Exiting => self.is_exiting = true,
            Record::Warn(text) => news.proposals.push(Proposal::Warn { incarnation_id, text }),
            Record::ForbidsMoves(text) => {
                news.proposals.push(Proposal::ForbidMoves { rank: incarnation_id.rank, text })
            }
            Record::Doubt(text) => {
                news.proposals.push(Proposal::Doubt(Doubt { rank: incarnation_id.rank, text }))
            }
            Record::Halt(reason) => news.events.push(RankEvent::Halt(reason)),
            Record::Unfit(reason) => {
                self.enter(Phase::Accounted);
                news.proposals.push(Proposal::Unfit { incarnation_id, reason });
            }
        }
        Ok(())
    }

    fn note_append(&mut self, to: Rank, span: Span, news: &mut News) -> Result<(), Corrupt> {
        self.log.appended(to, span)?;
        self.payload_bytes += u64::from(span.len);
        if !self.lanes.outlets.contains_key(&to) && !self.replay.is_behind(to, || self.written_to(to)) {
            self.lanes.note_append(to);
            if self.held_time.has_unsaved_output() {
                self.held_time.note_send_behind_output(self.link.moment());
            }
        }
        news.events.push(RankEvent::Appended { to: Destination::Rank(to), len: span.len.into() });
        Ok(())
    }

    fn enter(&mut self, phase: Phase) {
        // An abort on the board may be seen before earlier records in the outbox.
        let is_undoing_abort =
            matches!((self.phase, phase), (Phase::Aborted(_), Phase::Initialized | Phase::Finalized));
        if self.phase != Phase::Accounted && !is_undoing_abort {
            self.phase = phase;
        }
    }

    fn bury(&mut self, death: Death, news: &mut News) {
        let incarnation_id = self.incarnation_id;
        self.release_leftovers(death);
        crate::blocking::drop_elsewhere(self.process.take().inspect(Process::kill));
        let complaint = self.board.complaint();
        let exit = match (std::mem::replace(&mut self.phase, Phase::Accounted), death) {
            (Phase::Accounted, _) => return,
            _ if complaint.is_some() => return news.events.extend(complaint.map(RankEvent::Halt)),
            (Phase::Aborted(code), _) => Exit::Abort(code),
            (phase, Death::Killed(signal)) => {
                let circumstance = if signal == libc::SIGKILL && self.oom_kills.has_grown() {
                    crate::oom::note_victim(incarnation_id.rank);
                    Circumstance::OutOfMemory
                } else if phase == Phase::Restoring || self.link.is_waiting() {
                    Circumstance::Waiting
                } else {
                    Circumstance::Running
                };
                tracing::warn!(
                    "rank {} was killed by signal {signal} ({circumstance:?})",
                    incarnation_id.rank
                );
                let progress = self.link.progress();
                news.fate = regrow_control::is_fault(signal).then_some(Fate::Crashed(signal));
                super::deaths::note(incarnation_id.rank, progress);
                return news.proposals.push(Proposal::Crashed {
                    incarnation_id,
                    signal,
                    progress,
                    circumstance,
                });
            }
            (Phase::Restoring, Death::Exited(code)) => {
                let reason = format!("its checkpoint could not be restored (exit code {code})");
                return news.proposals.push(Proposal::Unfit { incarnation_id, reason });
            }
            (Phase::Finalized, Death::Exited(0))
                if self.board.is_script_lost() && !self.board.has_rank_left() =>
            {
                return news.events.push(RankEvent::Halt(
                    "the script that started it cannot be brought back, because the program exited without the C \
                     library. End the script with `exec`"
                        .into(),
                ));
            }
            (Phase::Initialized, Death::Exited(code)) => Exit::Early(code),
            // Ranks that did call `MPI_Init` would wait for this one for ever.
            (Phase::Starting, Death::Exited(code)) if code != 0 => Exit::Early(code),
            (phase @ (Phase::Starting | Phase::Finalized), Death::Exited(code)) => {
                self.is_absentee = phase == Phase::Starting;
                Exit::Orderly(code)
            }
        };
        news.fate = Some(Fate::Ended(exit));
        self.push_after_misses(RankEvent::Exited(exit), self.link.missed(), news);
    }
}
