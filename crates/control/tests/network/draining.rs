//! Drains, with Raft handing over votes and the lead, and with real failures in the middle.

use crate::cluster::{Cluster, MS, SECOND};
use crate::for_seeds;
use crate::random::strike;
use rand::RngExt;
use regrow_control::{Standing, View, What};
use regrow_protocol::roster::{Ailment, Gray, Order, Proposal, Task};

fn order_drain(cluster: &mut Cluster, machines: &[usize]) {
    let task = Task::Drain {
        machines: machines.iter().map(|&machine| cluster.id(machine)).collect(),
        is_forced: true,
    };
    let order = Order { number: cluster.view().roster.orders.next, ticket: cluster.rng.random(), task };
    let messenger = cluster.any();
    cluster.propose(messenger, Proposal::Order(order));
}

fn has_failure(view: &View) -> bool {
    view.events
        .iter()
        .any(|event| matches!(event.what, What::MachineLost { .. } | What::RankRestarted { .. }))
}

#[test]
fn the_leader_or_every_voter_is_drained_and_the_job_can_lose_as_many_throughout() {
    for_seeds(40, |seed| {
        let k = 2 + seed as usize % 3;
        let mut cluster = Cluster::new(seed, 2 * (2 * k - 1), 1 + seed as usize % 5, k).started();
        let drained = if seed % 2 == 0 { vec![cluster.leader()] } else { cluster.voters() };
        order_drain(&mut cluster, &drained);
        cluster.until(20 * SECOND, |cluster| {
            let margin = |view: &View| !view.has_quorum || view.can_lose == k as u32 - 1;
            assert!(cluster.all(margin), "{}", cluster.describe());
            drained.iter().all(|&machine| cluster.machines[machine].view.standing == Standing::Drained)
        });
        cluster.until_whole();
        assert!(!has_failure(cluster.view()), "{}", cluster.describe());
    });
}

#[test]
fn k_minus_one_faults_at_any_moment_of_a_drain_are_repaired() {
    for_seeds(100, |seed| {
        let k = 2 + seed as usize % 3;
        let mut cluster = Cluster::new(seed, 2 * k + seed as usize / 3 % 6, 1 + seed as usize % 5, k);
        cluster.loss = [0.0, 0.02, 0.1][cluster.rng.random_range(0..3)];
        cluster.jitter = [1, 10, 60][cluster.rng.random_range(0..3)] * MS;
        let mut cluster = cluster.started();
        for _ in 0..3 {
            let machines = [cluster.leader(), cluster.any(), cluster.any()];
            let first = cluster.rng.random_range(0..machines.len());
            order_drain(&mut cluster, &machines[first..]);
            for _ in 1..k {
                let gap = cluster.random_time(SECOND);
                cluster.run(gap);
                strike(&mut cluster);
            }
            cluster.cuts.clear();
            cluster.run(10 * SECOND);
            cluster.until(40 * SECOND, |cluster| {
                let roster = &cluster.view().roster;
                roster.machines.keys().all(|&id| !roster.is_draining(id))
            });
            let absent: Vec<usize> = (0..cluster.machines.len())
                .filter(|&machine| cluster.machines[machine].control.is_none())
                .collect();
            cluster.boot_all(absent);
            cluster.until_whole();
        }
    });
}

#[test]
fn a_gray_leader_or_voter_gives_up_its_vote_and_the_job_can_lose_as_many_throughout() {
    for_seeds(12, |seed| {
        let mut cluster = Cluster::new(seed, 8, 1 + seed as usize % 2 * 7, 3).started();
        let voter = if seed % 3 == 0 { cluster.leader() } else { cluster.voters()[seed as usize % 5] };
        let gray = Some(Gray { ailment: Ailment::Lag, is_lasting: false });
        cluster.propose(voter, Proposal::Gray { machine: cluster.id(voter), report: 1, gray });
        cluster.until(20 * SECOND, |cluster| {
            assert!(
                cluster.all(|view: &View| !view.has_quorum || view.can_lose == 2),
                "{}",
                cluster.describe()
            );
            let has_leader =
                cluster.machines.iter().any(|it| it.control.as_ref().is_some_and(|it| it.is_leader()));
            has_leader && cluster.voters().len() == 5 && !cluster.voters().contains(&voter)
        });
        assert!(!has_failure(cluster.view()), "{}", cluster.describe());
    });
}
