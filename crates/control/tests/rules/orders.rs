//! Drains and rehearsals.

use super::{Job, ids, machine};
use regrow_control::{Command, Ledger, What};
use regrow_protocol::roster::{Failure, Machine, Order, Proposal, Task, Victims};
use regrow_protocol::{IncarnationId, MachineId, Rank};

impl Job {
    /// Gives the reason, if it is refused.
    fn order(&mut self, task: Task) -> Option<String> {
        let order = Order { number: self.0.roster().orders.next, ticket: 7, task };
        self.decide(Command::Propose(Proposal::Order(order)));
        self.0.roster().orders.answers.last().unwrap().1.clone()
    }

    pub fn drain<const N: usize>(&mut self, machines: [u64; N]) -> Option<String> {
        self.order(Task::Drain { machines: ids(machines), is_forced: false })
    }

    pub fn kill<const N: usize>(&mut self, machines: [u64; N], is_forced: bool) -> Option<String> {
        self.order(Task::Kill { victims: Victims::Machines(ids(machines), Failure::Crash), is_forced })
    }

    fn kill_rank(&mut self, rank: Rank, incarnation: u32) -> Option<String> {
        self.order(Task::Kill {
            victims: Victims::Ranks([IncarnationId { rank, incarnation }].into()),
            is_forced: false,
        })
    }

    pub fn ready(&mut self, rank: Rank) -> &mut Job {
        let order = self.0.roster().prepares_for(self.rank(rank).machine).unwrap();
        let set = self.rank(rank).sets.last().unwrap().version;
        self.propose(rank, |incarnation_id| Proposal::Movable { incarnation_id, order, set })
    }

    fn has_called_off(&self) -> bool {
        self.0.events().iter().any(|event| matches!(event.what, What::DrainCalledOff { .. }))
    }
}

#[test]
fn a_drained_machine_serves_until_no_set_names_it() {
    let mut job = Job::on(6);
    assert_eq!(job.drain([2]), None);
    assert_eq!(job.ready(4).rank(4).incarnation, 0, "all of its ranks move, or none");
    job.ready(5);
    assert!((0..12).all(|rank| job.rank(rank).machine != MachineId(2) && !job.set(rank).contains(&2)));
    assert_eq!((job.lost(), job.can_lose()), (vec![], 2));
    job.repair();
    assert_eq!((job.lost(), job.can_lose()), (vec![2], 2));
    assert!(job.0.roster().is_drained(MachineId(2)));
}

#[test]
fn a_drain_that_would_cost_tolerance_is_refused() {
    let mut job = Job::on(6);
    assert!(job.drain([1, 2]).unwrap().contains("4 of the 5 machines"));
    assert_eq!(job.drain([1]), None);
    assert!(job.drain([2]).is_some());

    let odd = |id| Machine { platform: u64::from(id < 2), ..machine(id, 0) };
    let mut job = Job::of(Ledger::new(3, true), (0..8).map(odd));
    assert!(job.drain([0]).unwrap().contains("CPU features"));
    assert_eq!(job.drain([7]), None);
}

#[test]
fn the_third_rack_goes_only_by_force() {
    let mut job = Job::in_racks(3, &[3, 3, 2]);
    assert!(job.drain([6, 7]).unwrap().contains("fewer than 3 racks"));
    assert_eq!(job.order(Task::Drain { machines: ids([6, 7]), is_forced: true }), None);
    assert!(!job.silence([0]).has_called_off());
}

#[test]
fn a_drain_that_leaves_too_few_outside_the_largest_rack_needs_force() {
    let mut job = Job::in_racks(3, &[3, 3, 3]);
    assert!(job.drain([4, 5, 7, 8]).unwrap().contains("the loss of the largest rack would leave 2 of the 3"));
    assert_eq!(job.order(Task::Drain { machines: ids([4, 5, 7, 8]), is_forced: true }), None);
    assert_eq!(Job::in_racks(3, &[3, 3, 3]).drain([5, 7, 8]), None);
}

#[test]
fn nothing_is_placed_on_a_machine_that_is_being_drained() {
    let mut job = Job::on(7);
    job.join(7, machine(7, 0)).join(8, machine(8, 0)).drain([0, 7]);
    job.silence([3]).silence([4]);
    assert!((2..14).all(|rank| !ids([0, 7]).contains(&job.rank(rank).machine)) && !job.has_called_off());
}

#[test]
fn a_real_loss_that_leaves_too_few_calls_the_drain_off() {
    let mut job = Job::on(6);
    job.drain([2]);
    job.ready(4).ready(5).silence([0]).repair();
    assert!(job.has_called_off());
    assert_eq!((job.lost(), job.can_lose()), (vec![0], 2));
}

#[test]
fn a_rank_that_cannot_move_keeps_all_where_they_are_and_old_readiness_does_not_count() {
    let mut job = Job::on(6);
    let before = job.0.roster().ranks.clone();
    job.drain([2]);
    job.ready(4).propose(5, |incarnation_id| Proposal::Immovable {
        incarnation_id,
        order: 0,
        reason: "holds a socket".into(),
    });
    assert!(job.has_called_off());
    job.drain([2]);
    assert_eq!(job.ready(5).0.roster().ranks, before);
}

#[test]
fn a_rehearsal_counts_earlier_victims_and_is_refused_beyond_the_limits() {
    let mut job = Job::on(5);
    assert_eq!([job.kill([0], false), job.kill([1], false)], [None, None]);
    assert!(job.kill([2], false).unwrap().contains("--force"));
    assert_eq!(job.kill([2], true), None);
    assert!(job.lost().is_empty(), "the failures have yet to be detected");
}

#[test]
fn a_rehearsal_hits_one_incarnation_and_is_no_repeated_crash() {
    let mut job = Job::on(5);
    for incarnation in 0..20 {
        assert_eq!(job.kill_rank(3, incarnation), None);
        assert!(job.crash(3, 9, 100).0.roster().orders.doomed_ranks.is_empty());
        assert!(job.kill_rank(3, incarnation).unwrap().contains("restarted meanwhile"));
    }
    assert_eq!(job.0.roster().end, None);
}

#[test]
fn a_suspect_is_not_drained_if_the_job_would_need_its_kind_once_it_answers() {
    let odd = |id| Machine { platform: u64::from(id < 3), ..machine(id, 0) };
    let mut job = Job::of(Ledger::new(3, true), (0..10).map(odd));
    job.decide(Command::Silence(regrow_control::Silence { suspects: ids([0]), ..Default::default() }));
    assert!(job.drain([0]).is_some_and(|reason| reason.contains("CPU features")));
}
