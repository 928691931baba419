//! When a machine is declared lost, and when it is waited for.

use super::*;

// Ten machines form two groups, of the even and the odd.

#[test]
fn machines_that_hold_the_only_copies_are_waited_for() {
    let mut job = Job::on(10);
    let before = job.0.roster().clone();
    job.silence([0, 2, 4]);
    assert_eq!((job.0.roster(), job.0.state(), job.can_lose()), (&before, JobState::Recovering, 0));
    job.silence([]);
    assert_eq!((job.0.roster(), job.0.state(), job.can_lose()), (&before, JobState::Running, 2));

    job.silence([0, 2, 4]).give_up();
    job.assert_halted(&["ranks 0, 1, 4, 5, 8, 9 cannot be recovered", "(m0, m2, m4)", "No wrong result"]);
}

#[test]
fn no_verdict_counts_on_a_suspect() {
    let mut job = Job::on(10);
    job.decide(Command::Silence(Silence { suspects: ids([2, 4]), ..Silence::overdue(ids([0])) }));
    assert!(!job.0.roster().is_lost(MachineId(0)));
    job.decide(Command::Silence(Silence { suspects: ids([2]), ..Silence::overdue(ids([0])) }));
    assert!(job.0.roster().is_lost(MachineId(0)));
    assert!(![job.rank(0).machine, job.rank(1).machine].contains(&MachineId(2)));
}

#[test]
fn a_third_loss_waits_until_the_first_two_are_repaired() {
    let mut job = Job::on(10);
    job.silence([0, 2]).silence([4]);
    assert!(!job.0.roster().is_lost(MachineId(4)));
    job.repair().silence([4]);
    assert!(job.0.roster().is_lost(MachineId(4)));
}

#[test]
fn a_returning_name_means_that_the_old_daemon_is_dead() {
    let mut job = Job::on(5);
    job.join(100, machine(2, 0));
    assert!(job.0.roster().is_lost(MachineId(2)));
    assert_eq!((job.rank(4).machine.0, job.rank(4).incarnation), (100, 1));
    job.join(101, machine(3, 0))
        .join(102, machine(4, 0))
        .assert_halted(&["cannot be recovered", "m2, m3, m4"]);
}

#[test]
fn a_late_request_from_a_dead_daemon_does_not_oust_its_successor() {
    let mut job = Job::on(5);
    job.join(101, machine(2, 0)).join(100, machine(2, 0));
    assert!(!job.0.roster().is_lost(MachineId(101)));
}

#[test]
fn without_protection_only_a_spare_may_be_lost() {
    let unprotected = || Job::of(Ledger::new(1, false), (0..3).map(|id| machine(id, 0)));
    let mut job = unprotected();
    assert!(job.join(3, machine(3, 0)).silence([3]).0.roster().end.is_none());
    job.silence([1]).assert_halted(&["m1", "protection is off"]);
    unprotected().crash(0, 9, 0).assert_halted(&["SIGKILL", "protection is off"]);
}

#[test]
fn a_replayed_hello_ousts_nobody_even_when_its_daemon_has_been_forgotten() {
    let mut job = Job::on(6);
    for id in 100..300 {
        job.join(id, machine(6, 0)).repair();
    }
    assert!(!job.0.roster().machines.contains_key(&MachineId(100)));
    assert!(!job.join(100, machine(6, 0)).0.roster().is_lost(MachineId(299)));
}

#[test]
fn the_end_with_the_most_bad_links_is_lost() {
    let mut job = Job::on(8);
    assert_eq!(job.bad_link([1, 5], Urgency::Noted).bad_link([5, 6], Urgency::Noted).lost(), [0; 0]);
    assert_eq!(job.bad_link([1, 5], Urgency::Overdue).bad_link([5, 6], Urgency::Overdue).lost(), [5]);
}

#[test]
fn the_end_that_was_spared_is_lost_if_the_trouble_stays_with_it() {
    let mut job = Job::on(8);
    job.join(8, machine(8, 0)).join(9, machine(9, 0));
    assert_eq!(job.bad_link([1, 5], Urgency::Overdue).repair().lost(), [1]);
    (1..=5).for_each(|review| _ = job.decide(Command::ReviewLinks(review)));
    let heir = job.rank(2).machine.0;
    assert_eq!(job.bad_link([heir, 5], Urgency::Overdue).lost(), [1, 5]);
}

#[test]
fn a_bad_link_to_a_spare_is_put_up_with_for_longer_and_then_costs_the_spare() {
    let mut job = Job::on(6);
    assert_eq!(job.join(6, machine(6, 0)).bad_link([1, 6], Urgency::Overdue).lost(), [0; 0]);
    assert_eq!(job.bad_link([1, 6], Urgency::Expired).lost(), [6]);
}

#[test]
fn a_host_that_can_reach_too_few_of_its_replicas_is_lost_though_they_are_spares() {
    let mut job = Job::on(6);
    (6..9).for_each(|spare| _ = job.join(spare, machine(spare, 0)));
    assert_eq!(job.bad_link([1, 6], Urgency::Overdue).bad_link([1, 7], Urgency::Overdue).lost(), [0; 0]);
    assert_eq!(job.bad_link([1, 8], Urgency::Overdue).lost(), [1]);
}

#[test]
fn a_bad_link_between_machines_that_are_both_needed_halts_the_job_after_the_wait() {
    let mut job = Job::in_racks(1, &[2]);
    assert_eq!(job.bad_link([0, 1], Urgency::Overdue).0.state(), JobState::Running);
    job.bad_link([0, 1], Urgency::Expired).assert_halted(&["m0 and m1", "TCP"]);
}

#[test]
fn a_link_that_expires_just_after_another_is_cured_in_its_turn_unless_it_has_followed_the_ranks() {
    let mut job = Job::on(8);
    job.join(8, machine(8, 0)).join(9, machine(9, 1));
    assert_eq!(job.bad_link([0, 1], Urgency::Expired).bad_link([4, 5], Urgency::Expired).lost(), [0, 4]);
    assert_ne!(job.0.state(), JobState::Halted);
    job.bad_link([1, 8], Urgency::Expired).assert_halted(&["m1 and m8", "TCP"]);
}

#[test]
fn nothing_is_said_of_redundancy_while_more_machines_are_being_lost() {
    let mut job = Job::on(12);
    let restored = |job: &Job| {
        let said =
            job.0.events().iter().filter(|event| matches!(event.what, What::RedundancyRestored { .. }));
        Vec::from_iter(said.map(|event| event.what.clone()))
    };
    job.silence([1])
        .decide(Command::Silence(Silence { suspects: ids([2, 3]), ..Silence::default() }))
        .repair();
    assert_eq!(restored(&job), []);
    assert_eq!(restored(job.silence([2, 3]).repair()), [What::RedundancyRestored { can_lose: 2 }]);
}
