//! Offers a rank the user's signals, and sends it those that it does not take by itself.

use super::{News, Phase, RankProcess};
use regrow_protocol::Time;
use regrow_protocol::machine::RankEvent;
use regrow_protocol::roster::{Proposal, Roster};
use regrow_shm::USER_SIGNALS;
use std::time::Duration;

/// How long a rank may take to reach a point at which a signal can be recorded. It may be waiting for nothing but the signal.
const TO_TAKE: Duration = Duration::from_secs(5);
/// How long a program that is still starting may take to install a handler.
const TO_HANDLE: Duration = Duration::from_secs(1);
/// Like `TO_TAKE`, from the latest send or receive of a rank that may be behind its predecessor. A signal could derail its replay.
const IN_REPLAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Offers {
    pending_since: [Option<Time>; 2],
    progress: u64,
    at_capture: [u64; 2],
    pub has_new_ground: bool,
}

impl RankProcess {
    pub fn note_captured_signals(&mut self) {
        self.offers.at_capture = self.link.user_signals().posted();
    }

    /// The latest of each kind that had been offered at the rank's latest capture.
    pub fn captured_signals(&self) -> [u64; 2] {
        self.offers.at_capture
    }

    pub fn offer_signals(
        &mut self,
        job: &crate::blocking::Job,
        roster: &Roster,
        is_level: impl FnOnce() -> bool,
        now: Time,
        news: &mut News,
    ) {
        let owed = job.description().resumed.as_ref().map_or([0; 2], |it| it.user_signals);
        for (kind, count) in roster.user_signals.into_iter().enumerate() {
            self.link.post_signal(kind, (owed[kind] >> 32) as u32, owed[kind] as u32);
            self.link.post_signal(kind, job.leg(), count);
        }
        if !(0..USER_SIGNALS.len()).any(|kind| self.link.user_signals().is_pending(kind)) {
            self.offers.pending_since = [None; 2];
            return;
        }
        let is_live = matches!(self.phase, Phase::Starting | Phase::Initialized | Phase::Finalized)
            && roster.placement(self.incarnation_id.rank).is_some_and(|it| !it.recovering);
        // A receiver that is recovering too may need more than it has.
        let is_in_replay = self.incarnation_id.incarnation > 0
            && !self.offers.has_new_ground
            && (roster.has_recovering_ranks() || !is_level());
        let progress = self.link.progress();
        if std::mem::replace(&mut self.offers.progress, progress) != progress && is_in_replay {
            self.offers.pending_since = [None; 2];
        }
        let to_take = if is_in_replay { IN_REPLAY } else { TO_TAKE };
        for (kind, signal) in USER_SIGNALS.into_iter().enumerate() {
            let (signals, since) = (self.link.user_signals(), &mut self.offers.pending_since[kind]);
            let Some(process) = self.process.as_ref().filter(|_| is_live && signals.is_pending(kind)) else {
                *since = None;
                continue;
            };
            let (waited, is_protected) = (now - *since.get_or_insert(now), job.description().protection);
            if signals.is_fatal(kind) && roster.user_signals[kind] == 0 {
                // It is from before the archive, and would end every leg that goes on from there.
                signals.take(kind);
            } else if signals.is_fatal(kind) {
                // A restart would only meet the same signal.
                news.proposals.extend((waited >= TO_HANDLE).then_some(Proposal::Interrupt { signal }));
                since.take_if(|_| waited >= TO_HANDLE);
            } else if (waited >= to_take || !is_protected) && signals.take(kind).is_some() {
                process.signal_rank(signal);
                *since = None;
                // No replay can repeat that, so a failure halts the job until a checkpoint holds it.
                news.events.extend(
                    (is_protected && self.phase != Phase::Starting).then_some(RankEvent::WantsCheckpoint),
                );
            }
        }
    }
}
