//! Stores that fill up.

use super::*;

fn report(machine: u64, report: u64, is_full: bool) -> Command {
    let trouble = is_full.then(|| "no space".into());
    Command::Propose(Proposal::Store { machine: MachineId(machine), report, trouble })
}

fn fill(job: &mut Job, machines: &[u64]) {
    machines.iter().for_each(|&machine| _ = job.decide(report(machine, 1, true)));
}

fn last_event(job: &Job) -> &What {
    &job.0.events().last().unwrap().what
}

#[test]
fn a_full_store_leaves_every_set_but_its_own_and_its_ranks_stay() {
    let mut job = Job::on(14);
    let full = job.set(0)[..3].to_vec();
    fill(&mut job, &full);
    assert!(matches!(last_event(&job), What::StoreFull { enough_left: true, .. }));
    for rank in 0..28 {
        let set = job.set(rank);
        assert!(set.len() == 5 && !set[1..].iter().any(|member| full.contains(member)), "{set:?}");
        assert_eq!((set[0], job.rank(rank).incarnation), (u64::from(rank / 2), 0));
    }
    assert_eq!(job.can_lose(), 2);
}

#[test]
fn the_last_k_stores_with_room_are_in_every_set_and_the_user_is_told_when_there_are_fewer() {
    let mut job = Job::in_racks(3, &[5, 5, 5, 5]);
    let with_room = [0, 7, 19];
    fill(&mut job, &Vec::from_iter((0..20).filter(|machine| !with_room.contains(machine))));
    assert!((0..40).all(|rank| with_room.iter().all(|machine| job.set(rank).contains(machine))));
    fill(&mut job, &[7]);
    assert!(matches!(last_event(&job), What::StoreFull { enough_left: false, .. }));
}

#[test]
fn a_set_survives_the_loss_of_a_rack_even_if_only_that_rack_has_room() {
    let mut job = Job::in_racks(3, &[4, 4, 4]);
    fill(&mut job, &Vec::from_iter(4..12));
    assert!((0..24).all(|rank| job.set(rank).iter().filter(|&&member| member < 4).count() == 2));
}

#[test]
fn a_store_that_has_room_again_moves_no_copy_back_and_a_late_report_is_void() {
    let mut job = Job::on(14);
    fill(&mut job, &[1]);
    let ranks = job.0.roster().ranks.clone();
    job.decide(report(1, 4, false));
    assert_eq!(last_event(&job), &What::StoreHasRoom { machine: "m1".into() });
    assert!(job.0.roster().ranks == ranks && job.0.is_void(&report(1, 3, true)));
}

#[test]
fn a_spare_with_room_is_preferred_and_a_lost_machine_is_no_longer_full() {
    let mut job = Job::on(6);
    job.join(6, machine(6, 0)).join(7, machine(7, 0));
    fill(&mut job, &[0, 6]);
    assert_eq!(job.repair().silence([0]).rank(0).machine, MachineId(7));
    assert_eq!(*job.0.roster().full_stores, ids([6]));
}

#[test]
fn a_machine_whose_store_takes_no_copy_is_none_to_spare() {
    let mut job = Job::on(5);
    fill(&mut job, &[4]);
    assert_eq!(job.repair().can_lose(), 1);
    job.decide(report(4, 2, false));
    assert_eq!(job.repair().can_lose(), 2);
}
