//! What may happen between an abort and the end.

use crate::Job;
use regrow_protocol::Rank;
use regrow_protocol::roster::{Finish, Proposal};

impl Job {
    pub fn abort(&mut self, rank: Rank, code: i32) -> &mut Job {
        self.propose(rank, |incarnation_id| Proposal::Abort {
            incarnation_id,
            code,
            finish: Finish::default(),
        })
    }

    pub fn hand_over_output(&mut self) -> &mut Job {
        self.hand_over_output_but(Rank::MAX)
    }

    fn hand_over_output_but(&mut self, silent: Rank) -> &mut Job {
        for rank in (0..self.0.roster().ranks.len() as Rank).filter(|&rank| rank != silent) {
            self.propose(rank, |incarnation_id| Proposal::HasOutput { incarnation_id });
        }
        self
    }
}

#[test]
fn the_first_abort_gives_the_code_once_every_ranks_latest_incarnation_has_its_output() {
    let mut job = Job::on(5);
    job.abort(0, 3).hand_over_output_but(0).silence([1]).abort(4, 0).hand_over_output_but(2);
    assert!(job.0.roster().end.is_none());
    assert_eq!(job.hand_over_output().end().report, "rank 0 aborted the job with code 3.");
}

#[test]
fn a_halt_after_an_abort_ends_the_job_with_that_code_unless_it_is_0() {
    for (code, expected) in [(0, 1), (3, 3)] {
        let mut job = Job::on(5);
        job.abort(0, code)
            .propose(2, |incarnation_id| Proposal::Halt { incarnation_id, reason: "woe".into() });
        assert_eq!((job.end().code, job.end().halted), (expected, false));
        assert!(job.end().report.contains("may be missing"));
    }
}
