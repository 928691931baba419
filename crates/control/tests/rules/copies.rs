//! Rank 0 is on m0, and vaults lose its checkpoint.

use crate::*;
use regrow_control::Past;
use regrow_protocol::roster::{Archived, Shortage, Step};

impl Job {
    fn report<const N: usize, const M: usize>(
        &mut self,
        report: u64,
        lost: [u64; N],
        kept: [u64; M],
    ) -> &mut Job {
        let shortage = Shortage {
            lacking: N as u32,
            lost_on: ids(lost),
            kept_on: kept.map(|id| (MachineId(id), None)).into(),
            recounted: 0,
        };
        self.propose(0, |incarnation_id| Proposal::Copies {
            incarnation_id,
            report,
            shortage: shortage.clone(),
        })
    }

    /// These ranks have asked their vaults again, and lack nothing.
    fn recount(&mut self, report: u64, ranks: impl IntoIterator<Item = Rank>) -> &mut Job {
        let shortage = Shortage { recounted: self.0.roster().version, ..Shortage::default() };
        for rank in ranks {
            self.propose(rank, |incarnation_id| Proposal::Copies {
                incarnation_id,
                report,
                shortage: shortage.clone(),
            });
        }
        self
    }

    fn users_of(&self, vault: u64) -> Vec<Rank> {
        (0..self.0.roster().ranks.len() as Rank).filter(|&rank| self.set(rank).contains(&vault)).collect()
    }

    fn last_event(&self) -> &What {
        &self.0.events().last().unwrap().what
    }
}

#[test]
fn the_job_can_lose_fewer_machines_while_copies_are_lacking() {
    let mut job = Job::on(7);
    assert_eq!(job.report(1, [1], [0, 2]).can_lose(), 1);
    assert_eq!(job.0.can_lose(&ids([2])), 0);
    assert_eq!(job.report(2, [1, 2], [0]).can_lose(), 0);
    assert_eq!(job.last_event(), &What::CopiesLost { rank: 0, machines: vec!["m2".into()], lacking: 2 });
    assert_eq!(job.recount(4, [job.users_of(1), job.users_of(2)].concat()).can_lose(), 2);
    assert_eq!(job.last_event(), &What::RedundancyRestored { can_lose: 2 });
    assert_eq!(job.report(3, [2], [0, 3]).can_lose(), 2, "that report was overtaken");
}

#[test]
fn a_shortage_outlasts_a_restart_until_the_successor_has_stored_its_checkpoint() {
    let mut job = Job::on(7);
    assert_eq!(job.report(1, [1], [0, 2]).crash(0, 9, 0).can_lose(), 1);
    assert_eq!(job.recount(1, job.users_of(1)).can_lose(), 1);
    assert_eq!(job.repair().can_lose(), 2);
}

#[test]
fn one_ranks_repair_restores_nothing_while_another_may_still_count_on_the_same_disk() {
    let mut job = Job::on(7);
    let mut users = job.users_of(1);
    let slow = users.pop().unwrap();
    let lost = What::CopiesLost { rank: 0, machines: vec!["m1".into()], lacking: 1 };
    assert_eq!(job.report(1, [1], [0, 2]).recount(2, users).can_lose(), 1);
    assert_eq!(job.last_event(), &lost);
    // This was on its way before the vault was asked again.
    job.propose(slow, |incarnation_id| Proposal::Copies {
        incarnation_id,
        report: 1,
        shortage: Shortage::default(),
    });
    assert_eq!((job.can_lose(), job.last_event()), (1, &lost));
    assert_eq!(job.recount(2, [slow]).can_lose(), 2);
    assert_eq!(job.last_event(), &What::RedundancyRestored { can_lose: 2 });
}

#[test]
fn a_silent_machine_that_has_the_last_copy_is_waited_for() {
    let mut job = Job::on(7);
    assert_eq!(job.report(1, [1, 2], [0]).silence([0]).lost(), []);
    assert_eq!(job.give_up().lost(), [0]);
    assert_eq!(Job::on(7).report(1, [1], [0, 2]).silence([0]).lost(), [0]);
}

#[test]
fn a_damaged_archive_no_longer_counts_and_the_newest_is_replaced_at_once() {
    let kept = [4, 5].map(|number| Archived { number, unix_ms: 0, bytes: 1 }).to_vec();
    let ledger = Ledger::new(3, true).going_on_from(&Past { kept, begun: 5, ..Past::default() });
    let mut job = Job::of(ledger, (0..5).map(|id| machine(id, id)));
    let mut take = |step| job.decide(Command::Propose(Proposal::Archive(step))).0.roster().archives.clone();
    let archives = take(Step::Damaged { number: 5, reason: "it is".into() });
    assert!(archives.is_overdue && archives.keeps(4) && !archives.keeps(5));
    assert!(!take(Step::Begin { number: 6 }).is_overdue);
}
