//! Faults drawn at random. The cluster checks agreement throughout, and these check progress.

use crate::cluster::{Cluster, MS, SECOND};
use crate::for_seeds;
use rand::RngExt;
use regrow_control::Standing;
use std::hash::Hasher;

fn random_cluster(seed: u64) -> Cluster {
    let k = 2 + seed as usize % 3;
    let mut cluster = Cluster::new(seed, 2 * k - 1 + seed as usize / 3 % 8, 1 + seed as usize % 5, k);
    cluster.loss = [0.0, 0.02, 0.1][cluster.rng.random_range(0..3)];
    cluster.jitter = [1, 10, 60][cluster.rng.random_range(0..3)] * MS;
    cluster.started()
}

pub fn strike(cluster: &mut Cluster) {
    let is_leader = |&i: &usize| cluster.machines[i].control.as_ref().unwrap().is_leader();
    let leader = cluster.running().into_iter().find(is_leader);
    let victim = leader.filter(|_| cluster.rng.random_bool(0.4)).unwrap_or_else(|| cluster.any());
    let duration = cluster.random_time(8 * SECOND);
    match cluster.rng.random_range(0..7) {
        0 => cluster.power_off(victim),
        1 => cluster.kill(victim),
        2 => cluster.boot(victim),
        3 => cluster.pause(victim, duration),
        4 => cluster.mute(&[victim]),
        5 => cluster.deafen(&[victim]),
        _ => cluster.isolate(&[victim]),
    }
}

/// Rounds of up to k-1 faults, each at a random moment of the repair of the one before.
fn survivable(seed: u64) -> Cluster {
    let mut cluster = random_cluster(seed);
    for _ in 0..5 {
        for _ in 1..cluster.k {
            strike(&mut cluster);
            let gap = [0, 300, 5000][cluster.rng.random_range(0..3)] * MS;
            let gap = cluster.random_time(gap);
            cluster.run(gap);
        }
        cluster.cuts.clear();
        cluster.run(10 * SECOND);
        for machine in 0..cluster.machines.len() {
            if cluster.machines[machine].control.is_none() {
                cluster.boot(machine);
            }
        }
        cluster.until_whole();
    }
    cluster
}

#[test]
fn up_to_k_minus_one_faults_at_once_are_always_repaired() {
    for_seeds(100, |seed| drop(survivable(seed)));
}

#[test]
fn a_seed_repeats_to_the_byte() {
    for_seeds(5, |seed| assert_eq!(survivable(seed).trace.finish(), survivable(seed).trace.finish()));
}

#[test]
fn any_number_of_faults_end_in_repair_or_in_a_halt() {
    for_seeds(100, |seed| {
        let mut cluster = random_cluster(seed);
        for _ in 0..12 {
            let count = cluster.machines.len();
            match cluster.rng.random_range(0..6) {
                _ if cluster.running().len() < 2 => break,
                0 => strike(&mut cluster),
                1 => cluster.cuts.clear(),
                2 => drop(cluster.add_spare()),
                3 => {
                    let side: Vec<usize> = (0..count).filter(|_| cluster.rng.random_bool(0.4)).collect();
                    cluster.isolate(&side);
                }
                _ => {
                    let links = (0..count * count).filter(|_| cluster.rng.random_bool(0.2));
                    let links: Vec<_> = links.map(|link| (link / count, link % count)).collect();
                    cluster.cuts.extend(links);
                }
            }
            let gap = cluster.random_time(6 * SECOND);
            cluster.run(gap);
        }
        cluster.cuts.clear();
        cluster.until(150 * SECOND, |cluster| cluster.running().is_empty() || cluster.is_whole());
        for slot in &cluster.machines {
            assert!(
                slot.view.standing != Standing::MayLeave || slot.view.roster.end.as_ref().unwrap().halted
            );
        }
    });
}
