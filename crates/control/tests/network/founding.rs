//! Starting a job, and joining one.

use crate::cluster::{Cluster, MS, SECOND};
use crate::for_seeds;
use regrow_control::{Standing, What};

#[test]
fn jobs_of_every_small_shape_start_at_once() {
    for k in 1..=4 {
        for machines in k..=10 {
            let mut cluster = Cluster::new(machines as u64, machines, 3, k);
            cluster.boot_all((0..machines).rev());
            assert!(cluster.until_whole() < SECOND / 2, "{machines} machines at k = {k}");
        }
    }
}

#[test]
fn founding_voters_that_never_come_are_left_behind() {
    for_seeds(5, |seed| {
        let mut cluster = Cluster::new(seed, 8, 1, 3);
        cluster.boot_all(2..8);
        cluster.until_whole();
        assert_eq!(cluster.voters().len(), 5);
        assert!(cluster.view().roster.ranks.iter().all(|rank| rank.incarnation == 0));

        cluster.boot(0);
        cluster.until_whole();
        assert!(cluster.view().roster.ranks.iter().all(|rank| rank.machine != cluster.id(0)));
    });
}

#[test]
fn a_slow_scheduler_is_waited_for() {
    let mut cluster = Cluster::new(0, 12, 1, 3);
    cluster.boot_all(0..6);
    cluster.run(40 * SECOND);
    assert!(cluster.all(|view| view.standing == Standing::Joining));
    cluster.boot_all(6..12);
    cluster.until_whole();
    assert_eq!(cluster.view().events[0].what, What::Started { ranks: 48, machines: 12 });
}

#[test]
fn a_lone_founder_that_comes_half_a_minute_after_the_rest_keeps_its_ranks() {
    let mut cluster = Cluster::new(0, 12, 1, 3);
    cluster.boot_all(0..11);
    cluster.run(30 * SECOND);
    cluster.boot(11);
    cluster.until_whole();
    assert_eq!(cluster.view().events[0].what, What::Started { ranks: 48, machines: 12 });
}

#[test]
fn any_two_machines_may_die_or_restart_at_any_moment_of_the_start() {
    for_seeds(200, |seed| {
        let mut cluster = Cluster::new(seed, 7, 1 + seed as usize % 4, 3);
        cluster.jitter = 20 * MS;
        cluster.boot_all(0..7);
        for victim in [if seed % 2 == 0 { 0 } else { cluster.any() }, cluster.any()] {
            let delay = cluster.random_time(100 * MS);
            cluster.run(delay);
            cluster.power_off(victim);
            if seed % 3 == 0 {
                cluster.boot(victim);
            }
        }
        cluster.until_whole();
    });
}

#[test]
fn restarted_voters_never_found_a_second_job() {
    for marker_wiped in [false, true] {
        let mut cluster = Cluster::new(1, 9, 1, 3).started();
        for voter in [0, 1, 2] {
            cluster.boot_as(voter, marker_wiped);
        }
        cluster.run(50 * SECOND);
        assert!((0..3).all(|voter| cluster.machines[voter].view.roster.version == 0));
        assert!((3..9).all(|machine| !cluster.machines[machine].view.has_quorum));
    }
}

/// The cluster notices a second start by its different first roster.
#[test]
fn wiped_voters_that_are_cut_off_do_not_found_a_second_job() {
    let mut cluster = Cluster::new(1, 9, 1, 3).started();
    cluster.isolate(&[0, 1, 2]);
    for voter in [0, 1, 2] {
        cluster.boot_as(voter, true);
    }
    cluster.run(70 * SECOND);
    assert!((0..3).all(|voter| cluster.machines[voter].view.roster.version == 0));
}

#[test]
fn wiped_voters_found_no_second_job_after_a_power_cut_that_left_the_others_their_disks() {
    let mut cluster = Cluster::new(1, 9, 1, 3).started();
    (0..9).for_each(|machine| cluster.power_off(machine));
    (0..9).for_each(|machine| cluster.boot_as(machine, machine < 4));
    cluster.until(200 * SECOND, |cluster| cluster.running().is_empty());
    let Standing::CutOff(end) = &cluster.machines[0].view.standing else { panic!("{}", cluster.describe()) };
    assert!(end.report.contains("(not m4, m5, m6, m7, m8)"), "{}", end.report);
}

/// These know exactly what they would know at a first start to which two machines never came.
#[test]
fn a_wiped_majority_of_the_founders_founds_no_second_job() {
    let mut cluster = with_copies().started();
    cluster.isolate(&[0, 1, 2]);
    (0..3).for_each(|machine| cluster.boot_as(machine, true));
    cluster.run(70 * SECOND);
    assert!((0..3).all(|machine| cluster.machines[machine].view.roster.version == 0));
}

#[test]
fn founders_that_are_all_wiped_but_one_found_no_second_job_after_a_power_cut() {
    let mut cluster = with_copies().started();
    (0..5).for_each(|machine| cluster.power_off(machine));
    (0..5).for_each(|machine| cluster.boot_as(machine, machine < 4));
    cluster.until(200 * SECOND, |cluster| cluster.running().is_empty());
    let Standing::CutOff(end) = &cluster.machines[0].view.standing else { panic!("{}", cluster.describe()) };
    assert!(end.report.contains("(not m4)"), "{}", end.report);
}

/// Guarantees assume that a job directory is not put back to before the start. Nothing else tells this from the first start.
#[test]
#[should_panic(expected = "disagrees about version 1")]
fn known_issue_founders_that_all_return_with_unused_copies_start_the_job_again() {
    let mut cluster = with_copies().started();
    (0..5).for_each(|machine| cluster.power_off(machine));
    (0..5).for_each(|machine| cluster.boot_as(machine, true));
    cluster.run(70 * SECOND);
}

/// Guarantees assume that a job directory is not put back to before the start.
#[test]
#[should_panic(expected = "disagrees about version 1")]
fn known_issue_founders_whose_shared_directory_is_put_back_start_the_job_again() {
    let mut cluster = Cluster::new(1, 5, 1, 3).started();
    cluster.isolate(&[0, 1, 2]);
    (0..3).for_each(|machine| cluster.boot_as(machine, true));
    cluster.run(70 * SECOND);
}

/// A known issue. The others know exactly what they do in `founders_that_are_all_wiped_but_one_found_no_second_job_after_a_power_cut`.
#[test]
#[should_panic(expected = "the job has not started")]
fn known_issue_with_copies_the_start_survives_a_founder_that_is_killed_before_it_is_heard() {
    let mut cluster = with_copies();
    (0..5).for_each(|machine| cluster.boot_as(machine, machine < 4));
    cluster.run(100 * SECOND);
    assert!(cluster.machines[0].view.roster.version > 0, "the job has not started");
}

#[test]
fn with_copies_the_start_waits_for_a_founder_that_is_very_late() {
    let mut cluster = with_copies();
    cluster.boot_all(0..4);
    cluster.run(70 * SECOND);
    cluster.boot(4);
    cluster.until_whole();
    assert_eq!(cluster.view().events[0].what, What::Started { ranks: 20, machines: 5 });
}

fn with_copies() -> Cluster {
    let mut cluster = Cluster::new(1, 5, 1, 3);
    cluster.shares_directory = false;
    cluster
}

#[test]
fn without_a_quorum_the_start_is_given_up() {
    let mut cluster = Cluster::new(0, 6, 1, 3);
    cluster.boot_all(3..6);
    cluster.until(70 * SECOND, |cluster| cluster.running().is_empty());
    let Standing::CutOff(end) = &cluster.machines[5].view.standing else { panic!("{}", cluster.describe()) };
    assert!(end.code == 70 && end.report.contains("(not m0, m1, m2)"), "{}", end.report);
}

#[test]
fn a_spare_finds_the_job_after_the_founding_voters_are_gone() {
    let mut cluster = Cluster::new(0, 12, 1, 3).started();
    for voter in 0..5 {
        cluster.kill(voter);
        cluster.until_whole();
    }
    cluster.add_spare();
    cluster.until_whole();
}

#[test]
fn a_machine_that_restarts_before_it_is_missed_replaces_itself() {
    for_seeds(10, |seed| {
        let mut cluster = Cluster::new(seed, 5, 1, 3).started();
        let victim = if seed % 2 == 0 { cluster.leader() } else { cluster.any() };
        cluster.boot(victim);
        cluster.until_whole();
        assert_eq!(cluster.lost(), [victim].into());
    });
}

#[test]
fn a_firewall_that_lets_only_datagrams_through_does_not_hang_the_job() {
    let mut cluster = Cluster::new(0, 60, 1, 3);
    cluster.firewalled.insert(30);
    cluster.boot_all(0..60);
    cluster.until_whole();
    assert_eq!(cluster.lost(), [30].into());

    let mut cluster = Cluster::new(0, 60, 1, 3);
    cluster.firewalled.extend(0..60);
    cluster.boot_all(0..60);
    cluster.until(100 * SECOND, |cluster| cluster.running().is_empty());
}
