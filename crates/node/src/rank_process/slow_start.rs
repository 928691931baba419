//! A start or a restore waits for file servers, which may never answer.

use regrow_protocol::roster::Proposal;
use regrow_protocol::{IncarnationId, Time};
use std::time::Duration;

const REPORTED_AFTER: Duration = Duration::from_secs(60);
/// A restore may wait five minutes for a file server, and as long again for a lock.
pub const GIVEN_UP_AFTER: Duration = Duration::from_secs(15 * 60);

pub struct SlowStart {
    began: Time,
    proposals: u8,
}

impl SlowStart {
    pub fn new(began: Time) -> SlowStart {
        SlowStart { began, proposals: 0 }
    }

    /// Call for as long as the rank has not started. It is reported once, and later tried on another machine.
    pub fn poll(&mut self, incarnation_id: IncarnationId, now: Time) -> Option<Proposal> {
        let limit = *[REPORTED_AFTER, GIVEN_UP_AFTER].get(usize::from(self.proposals))?;
        if now < self.began + limit {
            return None;
        }
        self.proposals += 1;
        let (seconds, cause) = (limit.as_secs(), "The job directory or another file server may hang");
        Some(if limit == REPORTED_AFTER {
            Proposal::Warn { incarnation_id, text: format!("has been starting for {seconds} s. {cause}") }
        } else {
            Proposal::Unfit {
                incarnation_id,
                reason: format!("it has not started within {seconds} s. {cause}"),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_that_never_ends_is_reported_and_then_given_up() {
        let (mut start, id) = (SlowStart::new(Time::ZERO), IncarnationId { rank: 0, incarnation: 1 });
        let at = |second| Some((second, start.poll(id, Time::ZERO + Duration::from_secs(second))?));
        let proposals: Vec<_> = (0..3600).filter_map(at).collect();
        assert!(matches!(proposals[..], [(60, Proposal::Warn { .. }), (900, Proposal::Unfit { .. })]));
    }
}
