//! Notices a peer that gossip finds alive, and with which no data connection works.
//!
//! Gossip clears a machine that answers by any path, and payloads have only one. Such a link would stall
//! the job for ever, so it is put to the consensus group, ever more urgently as it stays bad.
//!
//! So is a machine whose vault can connect to no other, though its data connections are old and work.

use regrow_control::View;
use regrow_job::Description;
use regrow_protocol::roster::{Proposal, Urgency};
use regrow_protocol::{MachineId, Time};
use regrow_transport::{Error, Failure};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

/// A link that is in use and bad fails more often than this: a call is given up after 10 s, and a
/// connection that loses its packets after 6.
const MENDED_AFTER: Duration = Duration::from_secs(15);
/// The other ends of a machine's bad links get this long to report theirs, before the worst one is chosen.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);
const FAILURE_TIMEOUTS: u32 = 3;
/// A vault whose calls all fail, each within 10 s, tries again sooner than this.
const TRANSFER_RETRIED_WITHIN: Duration = Duration::from_secs(30);

pub struct Links {
    me: MachineId,
    patience: Duration,
    wait_for_machines: Duration,
    /// The first and the latest of each unbroken run of failures.
    bad: BTreeMap<MachineId, (Time, Time)>,
    stranded: Option<Stranded>,
}

/// Transfers of checkpoints that have failed, with no call to any vault answered in between.
struct Stranded {
    calls_answered: u64,
    first: Time,
    latest: Time,
    peers: BTreeSet<MachineId>,
}

impl Links {
    pub fn new(me: MachineId, job: &Description) -> Links {
        let patience = LEAST_PATIENCE.max(job.failure_timeout * FAILURE_TIMEOUTS);
        Links { me, patience, wait_for_machines: job.wait_for_machines, bad: BTreeMap::new(), stranded: None }
    }

    /// Silence that gossip knows of is for gossip to judge.
    pub fn handle_view(&mut self, view: &View) {
        self.bad.retain(|&peer, _| seems_alive(peer, view));
        self.stranded.take_if(|it| !it.peers.iter().all(|&peer| seems_alive(peer, view)));
    }

    /// A link that has mended starts afresh. Short frames prove nothing, since some links lose only large packets.
    pub fn tick(&mut self, now: Time, mut proves_sound: impl FnMut(MachineId) -> bool) {
        self.bad.retain(|&peer, &mut (_, latest)| now < latest + MENDED_AFTER && !proves_sound(peer));
    }

    pub fn handle_failure(&mut self, failure: &Failure, view: &View, now: Time) -> Option<Proposal> {
        let peer = failure.peer.filter(|&peer| seems_alive(peer, view))?;
        self.judge(peer, failure, now)
    }

    /// A checkpoint could not be sent to `peer`, or fetched from it. The rank would halt the job after `wait_for_machines`
    /// at the soonest, and until then little is lost by waiting.
    pub fn handle_failed_transfer(
        &mut self,
        peer: MachineId,
        calls_answered: u64,
        view: &View,
        now: Time,
    ) -> Vec<Proposal> {
        if peer == self.me || !seems_alive(peer, view) {
            return Vec::new();
        }
        self.stranded
            .take_if(|it| it.calls_answered != calls_answered || now > it.latest + TRANSFER_RETRIED_WITHIN);
        let run = self.stranded.get_or_insert(Stranded {
            calls_answered,
            first: now,
            latest: now,
            peers: BTreeSet::new(),
        });
        run.latest = now;
        run.peers.insert(peer);
        if now < run.first + self.patience.max(self.wait_for_machines / 2) {
            return Vec::new();
        }
        // All are noted before any is judged, so that this end is seen to have the most.
        let complaints = |urgency| {
            let me = self.me;
            run.peers
                .iter()
                .map(move |&peer| Proposal::BadLink { ends: [me.min(peer), me.max(peer)], urgency })
        };
        complaints(Urgency::Noted).chain(complaints(Urgency::Overdue)).collect()
    }

    fn judge(&mut self, peer: MachineId, failure: &Failure, now: Time) -> Option<Proposal> {
        let has_timed_out = matches!(&failure.error, Error::Io(error) if error.kind() == ErrorKind::TimedOut);
        let was_reset = failure.address.is_none() && !has_timed_out;
        if was_reset && failure.had_worked {
            // It carried frames until it was reset, which the protocol takes in its stride.
            self.bad.remove(&peer);
            return None;
        }
        let (first, latest) = self.bad.entry(peer).or_insert((now, now));
        *latest = now;
        let urgency = match now - *first {
            lasted if lasted >= self.patience + self.wait_for_machines => Urgency::Expired,
            lasted if lasted >= self.patience => Urgency::Overdue,
            // A daemon that has died refuses and resets too, and gossip is about to say so.
            lasted if lasted < self.patience / 2 && (failure.error.is_refusal() || was_reset) => return None,
            _ => Urgency::Noted,
        };
        Some(Proposal::BadLink { ends: [self.me.min(peer), self.me.max(peer)], urgency })
    }
}

fn seems_alive(peer: MachineId, view: &View) -> bool {
    view.has_quorum && !view.roster.is_lost(peer) && !view.suspects.contains(&peer)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most urgent complaint after a minute of resets, once a second.
    fn after_resets(had_worked: impl Fn(u64) -> bool) -> Option<Urgency> {
        let (patience, wait_for_machines) = (LEAST_PATIENCE, Duration::from_secs(600));
        let mut links =
            Links { me: MachineId(1), patience, wait_for_machines, bad: BTreeMap::new(), stranded: None };
        let complaints = (0..60).filter_map(|second| {
            let error = Error::Io(ErrorKind::ConnectionReset.into());
            let failure =
                Failure { peer: Some(MachineId(2)), address: None, error, had_worked: had_worked(second) };
            links.judge(MachineId(2), &failure, Duration::from_secs(second))
        });
        complaints
            .filter_map(|it| if let Proposal::BadLink { urgency, .. } = it { Some(urgency) } else { None })
            .last()
    }

    #[test]
    fn a_link_that_is_always_reset_before_a_frame_gets_through_is_bad() {
        assert_eq!(after_resets(|_| false), Some(Urgency::Overdue));
    }

    #[test]
    fn the_frame_that_tries_a_link_is_no_message() {
        assert!(regrow_protocol::message::Message::decode(&[0xfe; 64]).is_none());
    }

    #[test]
    fn a_link_that_carries_frames_between_resets_is_not_reported() {
        assert_eq!(after_resets(|second| second % 4 == 0), None);
    }
}
