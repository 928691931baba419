//! Ranks that crash, cannot start, or exit.

use super::*;

#[test]
fn a_crash_that_repeats_at_one_point_ends_the_job() {
    let mut job = Job::on(5);
    job.crash(3, 11, 50).crash(3, 11, 50).crash(3, 11, 60).crash(3, 11, 60);
    assert_eq!((job.rank(3).machine.0, job.rank(3).incarnation, job.rank(3).sets.len()), (1, 4, 5));
    job.crash(3, 11, 60);
    assert_eq!((job.end().code, job.end().halted), (139, false));

    let mut job = Job::on(5);
    for _ in 0..7 {
        assert!(job.crash(3, 9, 0).0.roster().end.is_none());
    }
    assert_eq!(job.crash(3, 9, 0).end().code, 137);
}

#[test]
fn a_replaced_incarnation_decides_nothing() {
    let mut job = Job::on(5);
    let (life, set) = (Life { rank: 0, incarnation: 0 }, job.crash(0, 9, 1).rank(0).sets[1].version);
    for proposal in
        [Proposal::Abort { life, code: 3 }, Proposal::CaughtUp { life }, Proposal::Settled { life, set }]
    {
        assert!(job.0.is_void(&Command::Propose(proposal)));
    }
}

#[test]
fn an_unfit_rank_tries_two_other_machines() {
    let mut job = Job::on(5);
    for _ in 0..3 {
        job.propose(0, |life| Proposal::Unfit { life, reason: "no such file".into() });
    }
    job.assert_halted(&["rank 0 could not be started on m0, m1, m2: no such file."]);
}

#[test]
fn an_exited_rank_is_restarted_for_its_log_and_keeps_its_code() {
    let mut job = Job::on(5);
    job.propose(7, |life| Proposal::Exited { life, code: 9 });
    job.propose(2, |life| Proposal::Exited { life, code: 4 }).silence([1]);
    assert_eq!((job.rank(2).incarnation, job.rank(2).exit), (1, Some(4)));
    job.propose(2, |life| Proposal::Restored { life, checkpoint: 1 });
    for rank in 0..10 {
        job.propose(rank, |life| Proposal::Exited { life, code: 0 });
    }
    assert_eq!((job.end().code, job.0.state()), (4, JobState::Finished));
}

#[test]
fn a_job_does_not_end_while_an_exited_rank_is_running_again() {
    let mut job = Job::on(5);
    job.propose(2, |life| Proposal::Exited { life, code: 0 }).silence([1]);
    job.propose(2, |life| Proposal::CaughtUp { life });
    for rank in (0..10).filter(|&rank| rank != 2) {
        job.propose(rank, |life| Proposal::Exited { life, code: 0 });
    }
    assert_eq!(job.0.roster().end, None);
    assert_eq!(job.propose(2, |life| Proposal::Exited { life, code: 0 }).end().code, 0);
}
