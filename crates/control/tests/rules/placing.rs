//! Where ranks and replicas go, at the start and as machines come and go.

use super::*;
use regrow_protocol::roster::Size;

#[test]
fn ranks_are_dealt_in_blocks() {
    let deal = |ranks, founders: &[(Option<u32>, bool)]| {
        let address = machine(0, 0).address;
        let founder =
            |&(slots, spare)| Founder { name: String::new(), address, rack: String::new(), slots, spare };
        deal_ranks(ranks, &founders.iter().map(founder).collect::<Vec<_>>())
    };
    assert_eq!(deal(5, &[(None, false), (None, true), (None, false)]), [0..3, 3..3, 3..5]);
    assert_eq!(deal(5, &[(Some(4), false); 3]), [0..4, 4..5, 5..5]);
    assert_eq!(deal(6, &[(Some(1), false), (Some(3), false)]), [0..2, 2..6]);
}

#[test]
fn a_lost_machines_ranks_move_to_a_spare_and_nobody_else_restarts() {
    let mut job = Job::on(10);
    job.join(10, machine(10, 0)).silence([1]);
    for rank in 0..20 {
        let Placement { machine, incarnation, recovering, sets, .. } = job.rank(rank);
        let expected = if rank / 2 == 1 { (10, 1, true) } else { (u64::from(rank / 2), 0, false) };
        assert_eq!((machine.0, *incarnation, *recovering), expected);
        assert_eq!(
            sets.len(),
            if rank / 2 % 2 == 1 { 2 } else { 1 },
            "only the lost machine's group changes"
        );
    }
    assert_eq!(job.set(6), [3, 5, 7, 9, 10]);
    assert_eq!((job.0.state(), job.can_lose()), (JobState::Recovering, 1));

    job.repair();
    assert_eq!((job.0.state(), job.can_lose()), (JobState::Running, 2));
    assert_eq!(job.0.events().last().unwrap().what, What::RedundancyRestored { can_lose: 2 });
}

#[test]
fn a_machine_that_has_returned_is_the_last_spare_to_be_used() {
    let mut job = Job::on(10);
    job.join(10, machine(10, 0)).silence([1]).repair();
    job.join(11, machine(1, 0)).join(12, machine(12, 0));
    assert_eq!(job.silence([2]).repair().rank(4).machine, MachineId(12));
    assert_eq!(job.silence([3]).repair().rank(6).machine, MachineId(11));
}

#[test]
fn a_daemon_at_another_address_gets_a_name_only_once_its_holder_is_silent() {
    let mut job = Job::on(6);
    let twin = || Machine { address: machine(99, 0).address, ..machine(2, 0) };
    assert!(job.join(10, twin()).lost().is_empty() && job.0.roster().machines.len() == 6);
    job.decide(Command::Silence(Silence { suspects: ids([2]), ..Silence::default() }));
    assert_eq!(job.join(10, twin()).repair().lost(), [2]);
    assert_eq!(job.join(11, machine(2, 0)).lost(), [2], "the first has woken, and starts again");
}

#[test]
fn without_a_spare_ranks_are_packed_evenly_until_k_machines_are_left() {
    let mut job = Job::on(6);
    assert_eq!(job.silence([0]).repair().can_lose(), 2);
    assert_eq!(job.silence([1]).repair().can_lose(), 1);
    assert_eq!(job.silence([2]).repair().can_lose(), 0);
    assert!((3..6).all(|id| (0..12).filter(|&rank| job.rank(rank).machine.0 == id).count() == 4));

    job.silence([3]);
    assert!(!job.0.roster().is_lost(MachineId(3)));
    job.join(6, machine(6, 0)).silence([3]);
    assert!(job.0.roster().is_lost(MachineId(3)), "a joiner ends the wait");
    job.repair().silence([4]).give_up().assert_halted(&["only 2 machines are left", "m4"]);
}

#[test]
fn ranks_move_only_to_their_own_platform() {
    let odd = |id| Machine { platform: u64::from(id < 2), ..machine(id, 0) };
    let mut job = Job::of(Ledger::new(3, true), (0..8).map(odd));
    assert_eq!(job.can_lose(), 1);
    job.join(8, machine(8, 0)).silence([0]).repair();
    assert_eq!((job.rank(0).machine.0, job.rank(1).machine.0, job.can_lose()), (1, 1, 0));
    job.silence([1]).give_up().assert_halted(&["ranks 0, 1, 2, 3 cannot be replayed", "m1"]);
}

#[test]
fn any_rack_can_be_lost_however_uneven_the_racks() {
    for k in 2..=4 {
        for sizes in [&[6, 6, 6][..], &[20, 2, 2], &[9, 4, 1, 1], &[7, 5, 3, 3, 2, 1], &[32; 16]] {
            let mut first = 0;
            for &size in sizes {
                let mut job = Job::in_racks(k, sizes);
                job.decide(Command::Silence(Silence::overdue((first..first + size).map(MachineId))));
                assert!(job.0.roster().is_lost(MachineId(first)), "k = {k}, racks of {sizes:?}");
                first += size;
            }
        }
    }
}

#[test]
fn a_joiner_improves_short_sets_and_sets_poor_in_racks() {
    let mut job = Job::on(3);
    assert_eq!(job.join(3, machine(3, 0)).set(0), [0, 1, 2, 3]);

    let mut job = Job::in_racks(3, &[4, 4]);
    let set = job.join(8, machine(8, 2)).set(0);
    assert!(set[..3].contains(&8) && set.iter().filter(|&&member| member < 4).count() == 2, "{set:?}");

    let mut job = Job::in_racks(3, &[5, 5, 5]);
    assert_eq!(job.join(15, machine(15, 3)).rank(0).sets.len(), 1, "a good set is left alone");
}

#[test]
fn no_machine_of_a_returning_rack_becomes_everyones_replica_and_any_rack_can_be_lost_meanwhile() {
    for (k, racks) in [(2, 3), (3, 3), (4, 3), (4, 4), (5, 5)] {
        let (size, usual) = (24, 2 * k - 1);
        let mut job = Job::in_racks(k, &vec![size; racks]);
        job.decide(Command::Silence(Silence::overdue((0..size).map(MachineId)))).repair();
        for id in 0..size {
            assert_eq!(job.join(1000 + id, machine(id, 0)).repair().can_lose() as usize, k - 1);
            // Only the first k members of a set are waited for, and store checkpoints.
            let sets = Vec::from_iter((0..job.0.roster().ranks.len() as Rank).map(|rank| job.set(rank)));
            let preferred = BTreeSet::from_iter(&sets).into_iter().flat_map(|set| &set[..k]);
            let mut counts = std::collections::BTreeMap::<u64, usize>::new();
            preferred.for_each(|&member| *counts.entry(member).or_default() += 1);
            let most = counts.into_values().max().unwrap();
            assert!(most <= 2 * usual + 1, "k = {k}, {racks} racks: a machine is preferred in {most} sets");
            // The others stand in, and the rack takes that off its first machines as soon as it has room.
            let most = job.loads().into_values().max().unwrap();
            let has_room = (id as usize + 1) * 2 * usual >= job.loads().len();
            assert!(
                !has_room || most <= 2 * usual + 1,
                "k = {k}, {racks} racks: a machine is in {most} sets"
            );
            let mut trial = Job(job.0.clone());
            trial.decide(Command::Silence(Silence::overdue((size..2 * size).map(MachineId))));
            assert!(trial.0.roster().is_lost(MachineId(size)) && trial.0.roster().end.is_none());
        }
        let ranks = 0..job.0.roster().ranks.len() as Rank;
        assert!(ranks.into_iter().all(|rank| job.set(rank).len() == usual), "k = {k}, {racks} racks");
    }
}

/// A known issue. No set is whole without it, so it gets a copy of every rank's receipts until its rack has more machines.
#[test]
#[should_panic(expected = "a machine stands in for")]
fn known_issue_the_first_machine_back_in_one_of_three_racks_does_not_stand_in_for_everyone() {
    let mut job = Job::in_racks(3, &[24; 3]);
    job.decide(Command::Silence(Silence::overdue((0..24).map(MachineId)))).repair();
    let most = job.join(1000, machine(0, 0)).repair().loads().into_values().max().unwrap();
    assert!(most <= 11, "a machine stands in for {most} others");
}

/// Without them, one full or broken store would halt a job with k = 2, and one silent logger would stall it.
#[test]
fn every_set_has_all_its_stand_ins_though_one_rack_is_tiny() {
    for k in 2..=4 {
        let job = Job::in_racks(k, &[12, 12, 1]);
        let mut ranks = 0..job.0.roster().ranks.len() as Rank;
        assert!(ranks.all(|rank| job.set(rank).len() == 2 * k - 1), "k = {k}");
    }
}

/// Also prints the figures in `journal/replica-sets.md`.
#[test]
#[expect(clippy::disallowed_macros, reason = "the journal quotes these figures")]
fn load_stays_even_and_sets_few_through_many_losses() {
    let mut job = Job::in_racks(3, &[32; 16]);
    assert!(job.loads().values().all(|&load| load == 5));
    let mut changed = 0;
    for loss in 0..200 {
        if [0, 84].contains(&loss) {
            let distinct: BTreeSet<BTreeSet<u64>> =
                (0..1024).map(|rank| job.set(rank).into_iter().collect()).collect();
            let most = job.loads().into_values().max().unwrap();
            println!(
                "{loss} losses: {} distinct sets, load up to {most}, {changed} sets changed",
                distinct.len()
            );
        }
        let victim = job.rank(loss * 74 % 1024).machine.0;
        job.join(1000 + u64::from(loss), machine(1000 + u64::from(loss), u64::from(loss) % 16))
            .silence([victim]);
        changed += job.0.roster().ranks.iter().step_by(2).filter(|rank| rank.sets.len() > 1).count();
        assert_eq!(job.repair().can_lose(), 2);
        assert!(job.loads().values().all(|&load| load <= 7));
    }
    assert_eq!(job.0.roster().machines.len(), 512 + 128, "the oldest lost machines are forgotten");
}

/// Machine 0 has 16 ranks, in as many slots, and is lost. Gives how many of them each of the others gets.
fn share_out(others: &[(u32, Size)]) -> Vec<usize> {
    let mut next = 0;
    let berth = |(id, &(ranks, size)): (u64, &(u32, Size))| {
        next += ranks;
        let machine = Some((MachineId(id), Machine { size, ..machine(id, id) }));
        Berth { name: format!("m{id}"), ranks: next - ranks..next, machine, voter: None }
    };
    let mut job = Job(Ledger::new(3, true));
    job.decide(Command::Start((0..).zip([&(16, slots(16))].into_iter().chain(others)).map(berth).collect()));
    job.silence([0]);
    let guests = |id| (0..16).filter(|&rank| job.rank(rank).machine == MachineId(id)).count();
    (1..=others.len() as u64).map(guests).collect()
}

fn slots(slots: u32) -> Size {
    Size { cores: 64, memory: 64 << 30, slots }
}

#[test]
fn lost_ranks_go_to_a_spare_with_enough_slots_cores_and_memory() {
    let few_cores = Size { cores: 2, slots: 0, ..slots(16) };
    for small in [slots(2), few_cores, Size { memory: 16 << 30, ..slots(16) }] {
        assert_eq!(share_out(&[(2, slots(2)), (2, slots(2)), (0, small), (0, slots(16))]), [0, 0, 0, 16]);
        assert_eq!(share_out(&[(2, slots(2)), (2, slots(2)), (0, slots(16)), (0, small)]), [0, 0, 16, 0]);
    }
}

#[test]
fn lost_ranks_fill_free_slots_before_they_crowd_any_machine() {
    assert_eq!(share_out(&[(2, slots(2)), (8, slots(16)), (0, slots(4)), (0, slots(4))]), [0, 8, 4, 4]);
}

#[test]
fn lost_ranks_crowd_machines_in_proportion_to_their_slots() {
    assert_eq!(share_out(&[(4, slots(4)), (4, slots(4)), (24, slots(24))]), [2, 2, 12]);
}
