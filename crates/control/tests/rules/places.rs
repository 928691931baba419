//! Machines that are listed together may fail together, though nobody has named their racks.

use super::*;
use regrow_protocol::Copies;

/// Each machine is a rack of its own, as when none is named.
fn unnamed(machines: u64) -> Job {
    Job::of(Ledger::new(3, true).storing(Copies::default()), (0..machines).map(|id| machine(id, id)))
}

/// Those of the stretches of `length` machines in the list whose loss halts the job.
fn fatal_stretches(job: &Job, machines: u64, length: u64) -> Vec<u64> {
    let halts = |&first: &u64| {
        let names = Vec::from_iter((first..first + length).map(|place| format!("m{place}")));
        let lost = job.0.roster().machines.iter().filter(|(_, it)| !it.lost && names.contains(&it.name));
        let silence = Silence { expired: true, ..Silence::overdue(lost.map(|(&id, _)| id)) };
        let mut ledger = job.0.clone();
        ledger.apply(0, [&Command::Silence(silence)]);
        ledger.roster().end.is_some()
    };
    (0..=machines - length).filter(halts).collect()
}

#[test]
fn a_job_with_no_racks_named_survives_any_stretch_of_its_list() {
    for (machines, length) in [(15, 3), (18, 4), (26, 4), (40, 8), (64, 14), (130, 28)] {
        assert_eq!(fatal_stretches(&unnamed(machines), machines, length), [], "of {machines}");
    }
}

#[test]
fn a_job_under_one_switch_survives_any_stretch_of_its_list() {
    let job = Job::of_racks(Ledger::new(3, true).storing(Copies::default()), &[40]);
    assert_eq!(fatal_stretches(&job, 40, 8), []);
}

#[test]
fn sets_stay_spread_along_the_list_while_machines_are_lost_and_come_back() {
    for (machines, length) in [(40, 4), (130, 14)] {
        let mut job = unnamed(machines);
        let mut ids = Vec::from_iter(0..machines);
        for id in machines..machines + 84 {
            let place = id * id * 7 % 1009 % machines;
            job.silence([ids[place as usize]]).repair();
            job.join(id, machine(place, place)).repair();
            ids[place as usize] = id;
        }
        assert_eq!(fatal_stretches(&job, machines, length), [], "of {machines}");
    }
}

#[test]
fn the_first_voters_are_evenly_spaced_along_the_list() {
    let founder = |id| {
        let Machine { name, address, rack, .. } = machine(id, id);
        Founder { name, address, rack, slots: None, spare: false }
    };
    let founders = Vec::from_iter((0..40).map(founder));
    let voters = regrow_control::first_voters(&founders, 3);
    assert_eq!(Vec::from_iter(voters.iter().map(|it| &it.name)), ["m0", "m8", "m16", "m24", "m32"]);
}

#[test]
fn sets_that_a_loss_has_crowded_are_spread_again_when_the_machines_return() {
    for machines in [20, 24, 40] {
        let mut job = unnamed(machines);
        for first in (0..machines).step_by(4) {
            let chassis = [first, first + 1, first + 2, first + 3];
            job.silence(chassis).repair();
            chassis.into_iter().for_each(|place| _ = job.join(100 + place, machine(place, place)).repair());
            assert_eq!(fatal_stretches(&job, machines, 4), [], "of {machines}, after m{first}");
        }
    }
}

#[test]
fn a_short_list_survives_any_chassis_after_others_have_failed_and_returned() {
    for (machines, seed) in (18..24).flat_map(|machines| (0..6).map(move |seed| (machines, seed))) {
        let (mut job, mut ids) = (unnamed(machines), Vec::from_iter(0..machines));
        for round in 0..8 {
            let first = (seed * 131 + round * round * 17 + round * 7 + 7) % (machines - 3);
            let chassis = [first, first + 1, first + 2, first + 3];
            job.silence(chassis.map(|place| ids[place as usize])).repair();
            for place in chassis {
                // Ids have no order in a real job.
                ids[place as usize] = 1000 * (round + 1) + (place * 7919 + seed * 31) % 997;
                job.join(ids[place as usize], machine(place, place)).repair();
            }
            assert_eq!(fatal_stretches(&job, machines, 4), [], "of {machines}, with seed {seed}");
        }
    }
}

#[test]
fn only_a_chassis_is_given_up_without_a_wait_and_only_where_no_racks_are_named() {
    let waits = |racks: u64, silent: [u64; 4]| {
        let ledger = Ledger::new(3, true).carrying(true).storing(Copies::default());
        Job::of(ledger, (0..40).map(|id| machine(id, id % racks))).silence(silent).lost().is_empty()
    };
    for racks in [1, 40] {
        assert!((0..37).all(|first| !waits(racks, [first, first + 1, first + 2, first + 3])));
        assert!(waits(racks, [16, 17, 18, 20]));
    }
    assert!(waits(20, [16, 17, 18, 19]));
}
