//! Ranks that crash, cannot start, or exit.

use super::*;
use regrow_control::What;
use regrow_protocol::roster::{Doubt, Finish, Stop, StoppedBy};

#[test]
fn a_crash_that_repeats_at_one_point_ends_the_job() {
    let mut job = Job::on(5);
    job.crash(3, 11, 50).crash(3, 11, 50).crash(3, 11, 60).crash(3, 11, 60);
    assert_eq!((job.rank(3).machine.0, job.rank(3).incarnation, job.rank(3).sets.len()), (1, 4, 5));
    job.crash(3, 11, 60);
    assert_eq!((job.end().code, job.end().halted), (139, false));
}

/// After how many deaths the job ends, if the rank has been as far as 100 and dies at `points` in turn.
fn deaths_until_the_end(circumstance: Circumstance, signal: i32, points: &[u64]) -> usize {
    let mut job = Job::on(5);
    job.crash_while(Circumstance::Waiting, 3, 9, 100);
    let is_fatal = |&point| job.repair().crash_while(circumstance, 3, signal, point).0.roster().end.is_some();
    let deaths = 1 + points.iter().cycle().take(2000).position(is_fatal).expect("the job ends");
    assert_eq!((job.end().code, job.end().halted), (128 + signal, false));
    deaths
}

#[test]
fn the_more_a_death_looks_like_the_ranks_own_doing_the_sooner_it_ends_the_job() {
    use Circumstance::{OutOfMemory, Running, Waiting};
    assert_eq!(deaths_until_the_end(Running, 11, &[100]), 3);
    assert_eq!(deaths_until_the_end(OutOfMemory, 9, &[100]), 8);
    assert_eq!(deaths_until_the_end(OutOfMemory, 9, &[99, 0, 100]), 8);
    assert_eq!(deaths_until_the_end(Running, 9, &[100]), 50);
    assert_eq!(deaths_until_the_end(Waiting, 11, &[100]), 50);
    assert_eq!(deaths_until_the_end(Running, 11, &[40, 41]), 50);
    // With the kill at 100, these are a thousand.
    assert_eq!(deaths_until_the_end(Waiting, 9, &[100]), 999);
    assert_eq!(deaths_until_the_end(Running, 15, &[99]), 999);
}

#[test]
fn deaths_are_forgotten_when_the_rank_gets_further() {
    let mut job = Job::on(5);
    for death in 0..100 {
        job.repair().crash_while(Circumstance::OutOfMemory, 3, 9, death / 7);
    }
    assert_eq!(job.0.roster().end, None);
}

#[test]
fn faults_with_several_checkpoints_between_them_are_not_at_the_same_point() {
    for (checkpoints_between, deaths) in [(2, 3), (5, 50)] {
        let mut job = Job::on(5);
        for death in 1..=deaths {
            assert_eq!(job.0.roster().end, None);
            let checkpoint = death * checkpoints_between;
            job.repair()
                .crash(3, 7, 0)
                .propose(3, |incarnation_id| Proposal::Restored { incarnation_id, checkpoint });
        }
        assert_eq!(job.end().code, 128 + 7);
    }
}

#[test]
fn a_replaced_incarnation_decides_nothing() {
    let mut job = Job::on(5);
    let (incarnation_id, set) =
        (IncarnationId { rank: 0, incarnation: 0 }, job.crash(0, 9, 1).rank(0).sets[1].version);
    for proposal in [
        Proposal::Abort { incarnation_id, code: 3, finish: Finish::default() },
        Proposal::CaughtUp { incarnation_id },
        Proposal::Settled { incarnation_id, set },
    ] {
        assert!(job.0.is_void(&Command::Propose(proposal)));
    }
}

#[test]
fn an_unfit_rank_tries_two_other_machines() {
    let mut job = Job::on(5);
    for _ in 0..3 {
        job.propose(0, |incarnation_id| Proposal::Unfit { incarnation_id, reason: "no such file".into() });
    }
    job.assert_halted(&["rank 0 could not be started on m0, m1, m2: no such file."]);
}

#[test]
fn ranks_leave_one_machine_whose_mount_fails_and_a_second_halts_the_job() {
    let mut job = Job::on(5);
    let reason = format!("it could not read{}", regrow_protocol::roster::SEE_TO_SERVER);
    let first = job.rank(0).machine;
    for rank in [0, 1] {
        job.propose(rank, |incarnation_id| Proposal::Unfit { incarnation_id, reason: reason.clone() });
        job.propose(rank, |incarnation_id| Proposal::CaughtUp { incarnation_id });
        assert!(job.rank(rank).incarnation == 1 && job.rank(rank).machine != first);
    }
    job.propose(0, |incarnation_id| Proposal::Unfit { incarnation_id, reason: reason.clone() });
    job.assert_halted(&["cannot go on: it could not read. See to the file server"]);
}

#[test]
fn a_machine_whose_mount_has_failed_is_not_taken_for_a_spare_at_the_next_failure() {
    let mut job = Job::on(7);
    let reason = format!("it could not read{}", regrow_protocol::roster::SEE_TO_SERVER);
    let bad = job.rank(0).machine;
    for rank in Vec::from_iter(job.0.roster().ranks.on(bad)) {
        job.propose(rank, |incarnation_id| Proposal::Unfit { incarnation_id, reason: reason.clone() });
    }
    job.repair().silence([3]);
    assert_eq!((job.lost(), job.0.roster().ranks.on(bad).count()), (vec![3], 0));
}

#[test]
fn an_exited_rank_is_restarted_for_its_log_and_keeps_its_code() {
    let mut job = Job::on(5);
    job.propose(7, |incarnation_id| Proposal::Exited { incarnation_id, code: 9, finish: Finish::default() });
    job.propose(2, |incarnation_id| Proposal::Exited { incarnation_id, code: 4, finish: Finish::default() })
        .silence([1]);
    assert_eq!((job.rank(2).incarnation, job.rank(2).exit), (1, Some(4)));
    job.propose(2, |incarnation_id| Proposal::Restored { incarnation_id, checkpoint: 1 });
    for rank in 0..10 {
        job.propose(rank, |incarnation_id| Proposal::Exited {
            incarnation_id,
            code: 0,
            finish: Finish::default(),
        });
    }
    assert_eq!((job.end().code, job.0.state()), (4, JobState::Finished));
}

#[test]
fn an_exit_without_finalize_does_not_outlive_its_machine() {
    for (first, last) in [(0, 3), (1, 0)] {
        let mut job = Job::on(5);
        let finish = Finish { is_early: true, ..Finish::default() };
        job.propose(2, |incarnation_id| Proposal::Exited { incarnation_id, code: first, finish })
            .silence([1]);
        for rank in 0..10 {
            let (code, finish) = (if rank == 2 { last } else { 0 }, Finish::default());
            job.propose(rank, |incarnation_id| Proposal::Exited { incarnation_id, code, finish });
        }
        assert_eq!((job.end().code, job.0.roster().has_ended_early()), (last, false));
    }
}

#[test]
fn a_job_does_not_succeed_after_a_sigterm_unless_that_was_forgotten_with_its_machine() {
    for is_lost in [false, true] {
        let mut job = Job::on(5);
        job.propose(2, |incarnation_id| Proposal::Terminated { incarnation_id });
        if is_lost {
            job.silence([1]);
        }
        job.abort(0, 0).hand_over_output();
        assert_eq!(job.end().halted, !is_lost);
    }
}

#[test]
fn a_job_does_not_end_while_an_exited_rank_is_running_again() {
    let mut job = Job::on(5);
    job.propose(2, |incarnation_id| Proposal::Exited { incarnation_id, code: 0, finish: Finish::default() })
        .silence([1]);
    job.propose(2, |incarnation_id| Proposal::CaughtUp { incarnation_id });
    for rank in (0..10).filter(|&rank| rank != 2) {
        job.propose(rank, |incarnation_id| Proposal::Exited {
            incarnation_id,
            code: 0,
            finish: Finish::default(),
        });
    }
    assert_eq!(job.0.roster().end, None);
    assert_eq!(
        job.propose(2, |incarnation_id| Proposal::Exited {
            incarnation_id,
            code: 0,
            finish: Finish::default()
        })
        .end()
        .code,
        0
    );
}

#[test]
fn news_of_a_stop_is_void_once_later_news_has_overtaken_it() {
    let (mut job, stop) = (Job::on(5), Some(Stop { pid: 7, by: StoppedBy::Signal }));
    for (number, stop) in [(2, None), (1, stop), (3, stop), (3, stop), (2, None)] {
        job.propose(3, |incarnation_id| Proposal::Stopped { incarnation_id, number, stop });
    }
    let told = Vec::from_iter(job.0.events().iter().skip(1).map(|event| &event.what));
    assert!(matches!(told[..], [What::RankContinued { .. }, What::RankStopped { .. }]), "{told:?}");
}

#[test]
fn a_restart_is_doubted_if_its_machine_is_marked_earlier_or_later_and_no_other_is() {
    for is_earlier in [true, false] {
        let mut job = Job::on(5);
        let machine = job.rank(0).machine;
        let mark = |_| Proposal::Mark { machine, doubt: "has left a ghost".into() };
        if is_earlier {
            job.propose(0, mark)
        } else {
            job.crash(0, 9, 1)
        };
        assert!(job.crash(2, 9, 1).0.roster().doubts.is_empty());
        if is_earlier {
            job.crash(0, 9, 1)
        } else {
            job.propose(0, mark)
        };
        assert_eq!(job.0.roster().doubts[..], [Doubt { rank: 0, text: "has left a ghost".into() }]);
    }
}

#[test]
fn a_doubt_turns_0_into_1_though_its_rank_was_replaced_and_leaves_other_codes_alone() {
    for (code, expected) in [(0, 1), (3, 3)] {
        let mut job = Job::on(5);
        job.silence([1]);
        for rank in [2, 3] {
            job.propose(0, |_| Proposal::Doubt(Doubt { rank, text: "has seen a ghost".into() }));
        }
        job.abort(0, code).hand_over_output();
        assert_eq!((job.end().code, job.end().halted, job.0.roster().doubts.len()), (expected, false, 1));
        assert_eq!(job.end().report.contains("rank 2 has seen a ghost"), code == 0);
    }
}
