//! Repairs and drains in a job that carries receipts.

use super::{Job, ids, machine};
use regrow_control::{Berth, Command, Ledger, What};
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Proposal, Urgency};

impl Job {
    /// Its machines form two replica sets that share none.
    fn carrying() -> Job {
        Job::of(Ledger::new(3, true).carrying(true), (0..10).map(|id| machine(id, 0)))
    }

    fn era(&self) -> u64 {
        self.0.roster().era
    }

    fn sweep(&mut self, era: u64) -> &mut Job {
        self.decide(Command::Propose(Proposal::Swept { era }))
    }

    fn is_restored(&self) -> bool {
        self.0.events().iter().any(|event| matches!(event.what, What::RedundancyRestored { .. }))
    }
}

#[test]
fn a_restart_or_a_loss_begins_an_era_and_a_repair_or_a_spare_that_was_never_used_does_not() {
    let mut job = Job::carrying();
    let eras = [job.era(), job.crash(0, 9, 0).era(), job.silence([2]).era()];
    assert!(eras[0] == 0 && eras.is_sorted_by(|one, next| one < next), "{eras:?}");
    job.repair().sweep(eras[2]).join(10, machine(10, 0));
    assert_eq!(*job.0.roster().unused, ids([10]));
    assert_eq!((job.silence([10]).era(), job.can_lose()), (eras[2], 2));
    job.join(11, machine(11, 0)).silence([3]);
    assert_eq!(*job.0.roster().unused, ids([]));
}

#[test]
fn a_spare_that_sweeps_need_is_given_up_once_several_machines_cannot_reach_it() {
    let berth = |id: u64| {
        let ranks = id.min(4) as u32..(id + 1).min(4) as u32;
        Berth { name: format!("m{id}"), ranks, machine: Some((MachineId(id), machine(id, 0))), voter: None }
    };
    let mut job = Job(Ledger::new(3, true).carrying(true));
    job.decide(Command::Start((0..5).map(berth).collect()));
    assert_eq!(job.bad_link([0, 4], Urgency::Overdue).bad_link([1, 4], Urgency::Overdue).lost(), []);
    assert_eq!(job.bad_link([2, 4], Urgency::Overdue).lost(), [4]);
}

#[test]
fn a_loss_is_repaired_only_by_a_sweep_of_the_current_era() {
    let mut job = Job::carrying();
    let earlier = job.silence([2]).era();
    let era = job.crash(0, 9, 0).repair().sweep(earlier).era();
    assert_eq!((job.can_lose(), job.is_restored()), (1, false));
    assert_eq!((job.sweep(era).can_lose(), job.is_restored()), (2, true));
}

#[test]
fn machines_that_share_no_replica_set_all_count_against_what_the_job_can_lose() {
    let mut job = Job::carrying();
    assert_eq!([&Job::on(10), &job].map(|job| job.0.can_lose(&ids([2, 7]))), [0, 0]);
    job.silence([2]).repair();
    assert_eq!([ids([2]), ids([7])].map(|suspects| job.0.can_lose(&suspects)), [1, 0]);
}

#[test]
fn a_drained_machine_stays_until_a_sweep_has_followed_the_move_of_its_ranks() {
    let mut job = Job::carrying();
    assert_eq!(job.drain([2]), None);
    let era = job.ready(4).ready(5).repair().era();
    assert_eq!((job.lost(), job.can_lose()), (vec![], 2));
    assert_eq!((job.sweep(era).lost(), job.can_lose()), (vec![2], 2));
}

#[test]
fn a_rehearsal_may_take_k_machines_only_from_one_rack() {
    let job =
        |carries| Job::of(Ledger::new(3, true).carrying(carries), (0..15).map(|id| machine(id, id / 3)));
    for carries in [false, true] {
        assert!(job(carries).kill([0, 4, 8], false).is_some());
        assert_eq!(job(carries).kill([0, 1, 2], false), None);
    }
}

#[test]
fn k_silent_machines_that_may_be_a_receipts_only_holders_are_waited_for_and_then_given_up() {
    assert_eq!(Job::on(10).silence([3]).repair().silence([4, 5]).lost(), [3, 4, 5]);
    let mut job = Job::carrying();
    assert_eq!(job.silence([3, 4, 5]).lost(), []);
    assert_eq!(job.silence([3]).repair().silence([4, 5]).lost(), [3]);
    assert_eq!(job.give_up().lost(), [3, 4, 5]);
    assert_eq!(job.0.roster().end, None);
}

#[test]
fn a_replay_that_diverges_after_its_last_holders_were_lost_is_blamed_on_those() {
    let halt =
        |incarnation_id| Proposal::Halt { incarnation_id, reason: regrow_protocol::halt::diverged("so") };
    let carrying = || Job::of(Ledger::new(2, true).carrying(true), (0..20).map(|id| machine(id, 0)));
    let mut job = carrying();
    job.silence([0, 10]).give_up().propose(0, halt).assert_halted(&["diverged: so. The receipts", "m0, m10"]);
    assert!(!job.end().report.contains("The program"));
    carrying().silence([0]).propose(0, halt).assert_halted(&["The program"]);
}

#[test]
fn gathers_begin_with_every_set_that_a_lost_rank_has_had_since_the_last_sweep() {
    let mut job = Job::carrying();
    let loggers = |job: &Job| job.rank(0).sets.last().unwrap().members.to_vec();
    let first = loggers(&job);
    let second = loggers(job.silence([first[1].0]).repair());
    let successor = job.silence([0]).repair().rank(0).machine;
    for expected in [first, second, vec![successor]] {
        assert!(job.0.roster().unswept.contains(&expected), "{expected:?}");
    }
    let era = job.era();
    assert!(job.sweep(era).0.roster().unswept.is_empty());
}
