//! A large job on machines whose cores are all busy, and whose first packet to an idle peer takes seconds.

use crate::cluster::{Cluster, MS, SECOND};
use crate::{for_seeds, large_cluster};
use rand::RngExt;
use rand::seq::SliceRandom;
use regrow_control::Standing;
use regrow_protocol::roster::Proposal;

/// A job that has run for long enough that the paths of its start have gone cold.
fn aged_cluster(seed: u64, cold_seconds: u32) -> Cluster {
    let mut cluster = large_cluster(seed);
    cluster.cold_path = cold_seconds * SECOND;
    cluster.boot_all(0..cluster.machines.len());
    let start = cluster.until_whole();
    cluster.run(35 * SECOND);
    let connections = cluster.machines.iter().map(|slot| slot.connections.len()).max().unwrap();
    println!("started in {start:?} with up to {connections} connections, and lost {}", cluster.lost().len());
    assert_eq!(cluster.lost().len(), 0, "{}", cluster.describe());
    cluster
}

#[test]
fn no_healthy_machine_is_lost() {
    for_seeds(1, |seed| {
        let mut cluster = aged_cluster(seed, 5);
        let voters = cluster.voters();
        for _ in 0..6 {
            // As in a round of checkpoints, many are kept from running at the same moment.
            for machine in cluster.running() {
                if cluster.rng.random_bool(0.2) {
                    let starved = cluster.random_time(2 * SECOND);
                    cluster.pause(machine, starved);
                }
            }
            cluster.run(SECOND);
            for &voter in &voters {
                cluster.machines[voter].flooded_until = cluster.now + cluster.random_time(1500 * MS);
            }
            cluster.run(4 * SECOND);
        }
        cluster.run(5 * SECOND);
        assert_eq!(cluster.lost().len(), 0, "{}", cluster.describe());
        cluster.until_whole();
    });
}

fn lose_silent_machines(seed: u64) {
    for what in ["one", "a rack", "the leader's rack"] {
        let mut cluster = aged_cluster(seed, 2);
        let anyone = if what == "the leader's rack" { cluster.leader() } else { cluster.any() };
        let rack = cluster.rack(anyone);
        let victims: Vec<usize> = match what {
            "one" => vec![anyone],
            _ => cluster.running().into_iter().filter(|&machine| cluster.rack(machine) == rack).collect(),
        };
        victims.iter().for_each(|&victim| cluster.power_off(victim));
        let decided = cluster.until(20 * SECOND, |cluster| cluster.lost().len() >= victims.len());
        let version = cluster.view().roster.version;
        let spread = cluster.until(20 * SECOND, |cluster| cluster.all(|view| view.roster.version >= version));
        println!("{what}: decided after {decided:?}, and known to all {spread:?} later");
        cluster.until_whole();
        assert_eq!(Vec::from_iter(cluster.lost()), victims);
        assert!(decided <= 5 * SECOND);

        // Paths that the loss has brought into use are still cold.
        let survivors = cluster.running();
        cluster.propose(survivors[0], Proposal::Interrupt { signal: 2 });
        cluster.until(10 * SECOND, |cluster| cluster.running().is_empty());
        assert!(survivors.iter().all(|&it| cluster.machines[it].view.standing == Standing::MayLeave));
    }
}

#[test]
fn silent_machines_are_lost_within_five_seconds_and_no_others() {
    for_seeds(1, lose_silent_machines);
}

/// With these seeds, the machines just before one of the rack in the order of ids are mostly of that rack too.
#[test]
fn a_silent_rack_whose_machines_are_neighbours_is_lost_within_five_seconds() {
    [1, 5, 7].into_iter().for_each(lose_silent_machines);
}

/// Each machine's side of the cut begins at its own moment, so for long the rack is half there.
fn cut_off_little_by_little(seed: u64) {
    let mut cluster = aged_cluster(seed, 2);
    let anyone = if seed.is_multiple_of(2) { cluster.leader() } else { cluster.any() };
    let mut machines = cluster.running();
    let (inside, outside): (Vec<_>, Vec<_>) =
        machines.iter().partition(|&&machine| cluster.rack(machine) == cluster.rack(anyone));
    machines.shuffle(&mut cluster.rng);
    for &machine in &machines {
        let across = if inside.contains(&machine) { &outside } else { &inside };
        cluster.cuts.extend(across.iter().flat_map(|&other| [(machine, other), (other, machine)]));
        cluster.run(20 * SECOND / machines.len() as u32);
    }
    cluster.until(10 * SECOND, |cluster| cluster.lost().len() >= inside.len());
    inside.iter().for_each(|&machine| cluster.power_off(machine));
    cluster.until_whole();
    assert_eq!(Vec::from_iter(cluster.lost()), inside, "not just the rack was lost");
}

#[test]
fn a_rack_that_is_cut_off_little_by_little_takes_no_other_machine_with_it() {
    for_seeds(1, cut_off_little_by_little);
}

/// With this seed the leader is in that rack, and so are the witnesses against machines that it can no longer reach.
#[test]
fn a_rack_that_is_cut_off_gradually_takes_no_other_machine_with_a_second_seed() {
    cut_off_little_by_little(10);
}
