//! The figures in `journal/failure-detection.md`. `MACHINES=1000` sets the size, and `--nocapture` shows them.

use crate::cluster::{Cluster, SECOND};
use crate::large_cluster;
use regrow_protocol::IncarnationId;
use regrow_protocol::roster::{Circumstance, Proposal};

#[test]
fn a_large_job_costs_each_machine_little() {
    let machines = std::env::var("MACHINES").map_or(128, |text| text.parse().unwrap());
    let racks = (machines / 32usize).max(4);
    let mut cluster = Cluster::new(0, machines, racks, 3);
    cluster.boot_all(0..machines);
    let start = cluster.until_whole();
    println!("{machines} machines in {racks} racks: all members {start:?} after the last daemon");

    cluster.run(SECOND);
    cluster.machines.iter_mut().for_each(|slot| (slot.sent, slot.sent_bytes) = (0, 0));
    cluster.run(10 * SECOND);
    let busiest = cluster.machines.iter().max_by_key(|slot| slot.sent).unwrap();
    println!(
        "idle: the busiest sends {} messages and {} bytes a second",
        busiest.sent / 10,
        busiest.sent_bytes / 10
    );
    assert!(busiest.sent / 10 < 60);

    cluster.machines.iter_mut().for_each(|slot| slot.sent_bytes = 0);
    cluster.propose(machines - 1, Proposal::UserSignals { counts: [1, 0] });
    let spread = cluster.until(SECOND / 10, |cluster| cluster.all(|view| view.roster.user_signals == [1, 0]));
    let bytes = cluster.machines.iter().map(|slot| slot.sent_bytes).max().unwrap();
    println!("a decision is known to all after {spread:?}, in which the busiest sends {bytes} bytes");
    assert!(bytes < 10_000);

    let incarnation_id = IncarnationId { rank: cluster.ranks - 1, incarnation: 0 };
    cluster.propose(
        machines - 1,
        Proposal::Crashed { incarnation_id, signal: 9, progress: 0, circumstance: Circumstance::Running },
    );
    let spread =
        cluster.until(SECOND / 10, |cluster| cluster.all(|view| view.roster.has_replaced(incarnation_id)));
    println!("a proposal is known to all after {spread:?}");
    cluster.until_whole();

    let rack = (0..machines).filter(|&machine| cluster.rack(machine) == "r1").collect();
    let leader = cluster.leader();
    let losses = [
        ("killed", vec![machines - 1]),
        ("silent", vec![machines - 2]),
        ("leader", vec![leader]),
        ("rack", rack),
    ];
    for (what, victims) in losses {
        let ids: Vec<_> = victims.iter().map(|&victim| cluster.id(victim)).collect();
        for victim in victims {
            if what == "killed" { cluster.kill(victim) } else { cluster.power_off(victim) }
        }
        let known =
            cluster.until(5 * SECOND, |c| c.all(|view| ids.iter().all(|&id| view.roster.is_lost(id))));
        println!("{what}: known to all after {known:?}, and repaired {:?} later", cluster.until_whole());
    }

    let connections = cluster.machines.iter().map(|slot| slot.connections.len()).max().unwrap();
    println!("no machine ever connected to more than {connections}");
    assert!(connections <= 32);
    cluster.propose(machines - 3, Proposal::Interrupt { signal: 2 });
    println!("all left {:?} after the end", cluster.until(SECOND, |cluster| cluster.running().is_empty()));
}

/// Also prints the figures in `journal/roster-size.md`.
#[test]
fn a_machine_keeps_little_for_each_of_the_others() {
    let mut cluster = large_cluster(0).started();
    let machines = cluster.machines.len();
    let report = |what: &str, cluster: &mut Cluster| {
        let busy = cluster.machines.iter_mut().map(|slot| std::mem::take(&mut slot.busy));
        let mut busy: Vec<_> = busy.filter(|busy| !busy.is_zero()).collect();
        busy.sort();
        println!(
            "{what}: {:?} of CPU on the median machine, and {:?} at most",
            busy[busy.len() / 2],
            busy[busy.len() - 1]
        );
    };
    report("the start", &mut cluster);
    cluster.run(10 * SECOND);
    report("10 s idle", &mut cluster);
    for count in 1..=10 {
        cluster.propose(machines - 1, Proposal::UserSignals { counts: [count, 0] });
        cluster.run(SECOND);
    }
    report("10 s with 10 decisions", &mut cluster);
    let rack: Vec<usize> = (0..machines).filter(|&machine| cluster.rack(machine) == "r1").collect();
    let calm = power_off_and_weigh(&mut cluster, rack);
    cluster.until_whole();
    report("a rack's loss", &mut cluster);
    let survivors = cluster.running();
    let repaired = power_off_and_weigh(&mut cluster, survivors);
    println!("the most heap: {} KiB while calm, and {} KiB after the loss", calm >> 10, repaired >> 10);
    assert!(calm <= (64 << 10) + 800 * machines);
}

/// The most heap that the control plane of any of these had, with its view.
fn power_off_and_weigh(cluster: &mut Cluster, machines: Vec<usize>) -> usize {
    let weigh = |machine: usize| {
        let slot = &mut cluster.machines[machine];
        let kept = (slot.control.take(), std::mem::take(&mut slot.view));
        allocation_counter::measure(|| drop(kept)).bytes_current.unsigned_abs() as usize
    };
    machines.into_iter().map(weigh).max().unwrap()
}
