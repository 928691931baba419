//! Coded checkpoints, as stories.

use regrow_protocol::machine::Limits;
use regrow_protocol::{Copies, MachineId};
use regrow_sim::workload::Workload;
use regrow_sim::{Bug, Scenario, Story};
use std::time::Duration;

const HALTED: i32 = 70;
const IN_PLACE: &str = "whole copies in place of shares";

/// A ring of two ranks. Machine `i` is in rack `i % racks`.
fn coded(k: usize, machines: usize, racks: usize) -> Story {
    coded_with(None, k, machines, racks)
}

fn coded_with(bug: Option<Bug>, k: usize, machines: usize, racks: usize) -> Story {
    let limits = Limits { least_coded: 0, ..Limits::default() };
    let calm = Scenario::calm(Workload::ring(2, 100), k);
    let mut scenario =
        Scenario { copies: Copies::Coded, limits, machines, spares: machines - 2, racks, bug, ..calm };
    (0..2).for_each(|rank| scenario.workload.linger(rank));
    let mut job = Story::new(scenario);
    job.run_steps(5);
    job
}

/// The first rank's machine, and then these partners of it.
fn home_and(job: &Story, partners: impl IntoIterator<Item = usize>) -> Vec<MachineId> {
    [job.machine_of(0)]
        .into_iter()
        .chain(partners.into_iter().map(|place| job.partners_of(0)[place]))
        .collect()
}

#[test]
fn shares_outlast_the_ranks_machine_and_any_run_of_k_minus_2_others() {
    for (k, machines, shares) in [(2, 3, 3), (3, 5, 5), (3, 6, 5), (3, 10, 8), (4, 7, 7), (5, 20, 16)] {
        for first in 0..=shares + 1 - k {
            let mut job = coded(k, machines, 1);
            assert_eq!(job.checkpoint(0).holders_of(0).len(), shares);
            job.lose(home_and(&job, first..first + k - 2)).finish().assert_same_as_failure_free();
            assert!(job.count("restores from shares") > 0);
        }
    }
}

#[test]
fn shares_outlast_a_rack_of_more_than_k_machines() {
    let mut job = coded(3, 15, 3);
    assert_eq!(job.checkpoint(0).holders_of(0).len(), 5);
    let rack = job.rack_of(job.machine_of(0));
    assert_eq!(rack.len(), 5);
    job.lose(rack).finish().assert_same_as_failure_free();
    assert!(job.count("restores from shares") > 0);
}

#[test]
fn a_vault_that_hangs_or_is_full_costs_one_checkpoint_whole_copies_and_the_next_does_without_it() {
    for spoil in [Story::hang_disk_of, Story::fill_disk_of] {
        let mut job = coded(3, 5, 1);
        let (bad, began) = (job.partners_of(0)[0], job.now());
        spoil(&mut job, bad).checkpoint(0);
        assert!(job.now() < began + Duration::from_millis(3200));
        assert_eq!(job.count(IN_PLACE), 3);
        assert_eq!(job.checkpoint(0).holders_of(0).len(), 4);
        assert_eq!(job.count(IN_PLACE), 3);
        job.lose(home_and(&job, [1])).heal().finish().assert_same_as_failure_free();
        assert!(job.count("restores from shares") > 0);
    }
}

#[test]
fn a_member_without_a_share_stands_in_for_a_vault_that_hangs_or_is_full() {
    for spoil in [Story::hang_disk_of, Story::fill_disk_of] {
        let mut job = coded(3, 10, 1);
        let partners = job.partners_of(0);
        assert!(spoil(&mut job, partners[2]).checkpoint(0).holders_of(0).contains(&partners[7]));
        assert_eq!(job.count(IN_PLACE), 0);
        job.lose(home_and(&job, [0])).heal().finish().assert_same_as_failure_free();
    }
}

#[test]
fn vaults_that_are_all_slow_are_not_sent_whole_copies_as_well() {
    let mut job = coded(3, 5, 1);
    job.partners_of(0).into_iter().for_each(|partner| _ = job.hang_disk_of(partner));
    job.start_checkpoint(0)
        .run_for(Duration::from_secs(15))
        .heal()
        .run_until(|job| job.checkpoints_of(0) == 1);
    assert_eq!(job.count(IN_PLACE), 0);
}

#[test]
fn a_lost_machines_share_is_rebuilt_without_a_new_checkpoint_or_made_up_for_by_whole_copies() {
    for (machines, repair) in [(6, "shares rebuilt from shares"), (5, "whole copies rebuilt from shares")] {
        let mut job = coded(3, machines, 1);
        let partner = job.checkpoint(0).partners_of(0).into_iter().find(|&it| it != job.machine_of(1));
        job.lose(partner).run_until(|job| {
            job.placement(0).sets[0].members.len() < machines && job.can_lose() == machines - 4
        });
        assert_eq!((job.count(repair), job.checkpoints_of(0)), (1, 1));
        job.lose(home_and(&job, 0..machines - 5)).finish().assert_same_as_failure_free();
    }
}

#[test]
fn whole_copies_that_make_up_for_a_share_outlast_two_more_machines() {
    let mut job = coded(3, 7, 1);
    let partners = job.checkpoint(0).partners_of(0);
    let two = Vec::from_iter(partners.into_iter().filter(|&it| it != job.machine_of(1)).take(2));
    job.lose(two).run_until(|job| job.placement(0).sets[0].members.len() == 5 && job.can_lose() == 2);
    assert!(job.count("whole copies rebuilt from shares") > 0 && job.checkpoints_of(0) == 1);
    job.lose(home_and(&job, [0])).finish().assert_same_as_failure_free();
}

fn damage_two_shares(bug: Option<Bug>) {
    let mut job = coded_with(bug, 3, 5, 1);
    for partner in job.checkpoint(0).partners_of(0).into_iter().take(2) {
        job.damage_copies_on(partner).hang_disk_of(partner);
    }
    assert_eq!(job.run_for(Duration::from_secs(3)).claims_to_lose(), 0);
    job.heal().run_until(|job| job.claims_to_lose() == 2);
    assert_eq!((job.count("shares rebuilt from shares"), job.checkpoints_of(0)), (2, 1));
    job.lose(home_and(&job, [3])).finish().assert_same_as_failure_free();
}

#[test]
fn damaged_shares_lower_what_the_job_can_lose_until_they_are_rebuilt() {
    damage_two_shares(None);
}

#[test]
#[should_panic(expected = "RedundancyReturns")]
fn understating_lost_shares_is_caught() {
    damage_two_shares(Some(Bug::UnderstateLostShares));
}

#[test]
fn a_restore_does_not_wait_for_a_share_that_it_can_do_without() {
    let mut job = coded(3, 7, 1);
    let (partner, began) = (job.checkpoint(0).partners_of(0)[3], job.now());
    job.hang_disk_of(partner).lose_machines_of([0]).await_incarnation(0, 1);
    assert!(job.now() < began + Duration::from_secs(2));
    job.heal().finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_with_k_damaged_shares_takes_a_fresh_checkpoint_or_halts_the_job_if_it_crashes_first() {
    for crashes in [false, true] {
        let mut job = coded(3, 5, 1);
        for partner in job.checkpoint(0).partners_of(0).into_iter().take(3) {
            job.damage_copies_on(partner);
        }
        if crashes {
            job.beyond_limits()
                .crash(0)
                .finish()
                .assert_reported(HALTED, "no copy of its checkpoint can be read");
        } else {
            job.run_until(|job| job.checkpoints_of(0) == 2).crash(0).finish().assert_same_as_failure_free();
        }
    }
}
