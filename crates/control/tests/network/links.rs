//! Many data links fail at once, while gossip still gets through.

use crate::cluster::{Cluster, SECOND};
use crate::for_seeds;
use rand::RngExt;
use regrow_control::What;
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Proposal, Urgency};
use std::collections::{BTreeMap, BTreeSet};

const MACHINES: usize = 48;
const WAIT: u32 = 300;

/// Plays the part of daemons that all talk to each other, and that come straight back when they are lost.
fn complain(cluster: &mut Cluster, bad: &BTreeSet<[usize; 2]>, seconds: u32) {
    let mut since: BTreeMap<[MachineId; 2], u32> = BTreeMap::new();
    for now in (0..seconds).step_by(10) {
        if cluster.view().roster.end.is_some() {
            return;
        }
        for machine in 0..MACHINES {
            if cluster.machines[machine].control.is_none() {
                cluster.boot(machine);
            }
        }
        let hosts = cluster.view().roster.hosts.clone();
        for link in bad {
            let mut ends = link.map(|end| cluster.id(end));
            ends.sort();
            let urgency = match now - *since.entry(ends).or_insert(now) {
                _ if !ends.iter().all(|end| hosts.contains(end)) => continue,
                0 => Urgency::Noted,
                lasted if lasted <= WAIT => Urgency::Overdue,
                _ => Urgency::Expired,
            };
            if let Some(&end) = link.iter().find(|&&end| cluster.machines[end].control.is_some()) {
                cluster.propose(end, Proposal::BadLink { ends, urgency });
            }
        }
        cluster.run(10 * SECOND);
    }
}

/// A job in which each of the `sick` cannot reach half of the others.
fn with_sick(seed: u64, sick: &[usize]) -> (Cluster, BTreeSet<[usize; 2]>) {
    let mut cluster = Cluster::new(seed, MACHINES, 8, 3).started();
    let pairs = sick.iter().flat_map(|&one| (0..MACHINES).map(move |other| [other.min(one), other.max(one)]));
    let bad = pairs.filter(|[one, other]| one != other && cluster.rng.random_bool(0.5)).collect();
    (cluster, bad)
}

fn losses(cluster: &Cluster) -> usize {
    cluster.view().events.iter().filter(|event| matches!(event.what, What::MachineLost { .. })).count()
}

#[test]
fn links_that_come_back_cost_a_few_of_the_machines_to_blame_and_no_others() {
    for_seeds(1, |seed| {
        let sick = [3, 10, 17, 24, 31, 38];
        let (mut cluster, bad) = with_sick(seed, &sick);
        complain(&mut cluster, &bad, 150);
        let lost = losses(&cluster);
        assert!((1..=4).contains(&lost), "{}", cluster.describe());
        assert!(cluster.lost().iter().all(|machine| sick.contains(machine)), "{}", cluster.describe());
        complain(&mut cluster, &BTreeSet::new(), 60);
        cluster.until_whole();
        assert_eq!(losses(&cluster), lost);
    });
}

#[test]
fn machines_whose_links_stay_bad_are_all_replaced_once_and_get_no_ranks_again() {
    for_seeds(1, |seed| {
        // More than can go one at a time. The first rack may be lost at once.
        let sick = [0, 1, 2, 3, 4, 5, 20];
        let (mut cluster, bad) = with_sick(seed, &sick);
        complain(&mut cluster, &bad, WAIT + 40);
        cluster.until_whole();
        assert_eq!((losses(&cluster), cluster.lost()), (sick.len(), sick.into()), "{}", cluster.describe());
        assert!(sick.iter().all(|&machine| !cluster.view().roster.hosts.contains(&cluster.id(machine))));
    });
}

#[test]
fn a_network_that_stays_sick_all_over_halts_the_job_after_the_wait() {
    let (mut cluster, bad) = with_sick(0, &Vec::from_iter(0..MACHINES));
    complain(&mut cluster, &bad, WAIT + 40);
    let end = cluster.view().roster.end.clone().expect("the job has halted");
    assert!(end.halted && end.report.contains("other pairs"), "{}", end.report);
    assert!(cluster.now > WAIT * SECOND && losses(&cluster) <= 5, "{}", cluster.describe());
}

/// `hub` talks to all others, and its complaints are too long for one datagram.
fn assert_hub_is_replaced(seed: u64, hub: impl Fn(&Cluster) -> usize) {
    let mut cluster = Cluster::new(seed, 80, 8, 3).started();
    let hub = hub(&cluster);
    cluster.narrow.insert(hub);
    for urgency in [Urgency::Noted, Urgency::Overdue] {
        for other in (0..80).filter(|&other| other != hub) {
            let mut ends = [cluster.id(hub), cluster.id(other)];
            ends.sort();
            cluster.propose(hub, Proposal::BadLink { ends, urgency });
        }
    }
    cluster.until(60 * SECOND, |cluster| !cluster.lost().is_empty());
    assert_eq!(cluster.lost(), [hub].into());
}

#[test]
fn a_machine_that_loses_large_packets_gets_its_complaints_through() {
    for_seeds(1, |seed| assert_hub_is_replaced(seed, |_| 50));
}

#[test]
fn a_leader_that_loses_large_packets_gets_its_complaints_through() {
    for_seeds(1, |seed| assert_hub_is_replaced(seed, Cluster::leader));
}

#[test]
fn a_job_starts_though_its_first_leader_loses_large_packets() {
    for_seeds(1, |seed| {
        let mut cluster = Cluster::new(seed, 80, 8, 3);
        cluster.narrow.insert(0);
        cluster.boot_all(0..80);
        cluster.until(60 * SECOND, |cluster| cluster.machines[1].view.roster.version > 0);
        assert_eq!(cluster.machines[1].view.roster.end, None);
    });
}

#[test]
fn a_learner_that_only_the_leader_cannot_reach_makes_way_for_another() {
    for reachable in 5..8 {
        let mut cluster = Cluster::new(0, 8, 1, 3).started();
        let leader = cluster.leader();
        for other in (5..8).filter(|&other| other != reachable) {
            cluster.cuts.extend([(leader, other), (other, leader)]);
        }
        let victim = (leader + 1) % 5;
        cluster.power_off(victim);
        cluster.until(100 * SECOND, Cluster::is_whole);
        assert!(cluster.voters().contains(&reachable) && cluster.lost() == [victim].into());
    }
}
