//! One job that loses machine after machine, while nobody does more than switch new ones on.

use crate::usage::bytes_under;
use crate::{Cluster, Status};
use fastrand::Rng;
use std::collections::BTreeSet;
use std::path::PathBuf;

/// No file in a store may outlive this many losses. Each takes seconds, and checkpoints come twice a second.
const FILES_LAST: usize = 5;

/// Over all daemons and their stores.
#[derive(Clone, Copy)]
struct Footprint {
    memory: u64,
    disk: u64,
    descriptors: u64,
    threads: u64,
}

/// Prints what the daemons take after each loss, and panics unless it stays level.
///
/// Any machine may be lost but the last, whose daemon shows what a long life accumulates.
pub fn endure(losses: usize, seed: u64, options: &str) {
    let mut rng = Rng::with_seed(seed);
    let mut cluster = Cluster::run_orphans(&format!("-n 6 --machines 6 --spares 1 {options}"));
    let elder = "m6";
    println!(
        "loss machine can_lose  all daemons: memory_KiB disk_KiB descriptors threads  {elder}: the same"
    );
    let (mut series, mut listings) = (Vec::new(), Vec::new());
    for loss in 1..=losses {
        let status = cluster.wait_for_repair();
        let hosts = status.ranks.iter().filter_map(|rank| rank.machine.as_deref());
        let victim = rng.choice(hosts.filter(|&name| name != elder).collect::<Vec<_>>()).unwrap();
        cluster.lose(&[victim]).boot(&format!("n{loss}")).wait_for_recovery();
        cluster.wait_for_progress();
        let after = cluster.wait_for_repair();
        assert_only_its_ranks_restarted(&status, &after, victim);

        let sample = [footprint(&cluster, &cluster.names()), footprint(&cluster, &[elder.into()])];
        let [all, one] = sample.map(|Footprint { memory, disk, descriptors, threads }| {
            format!("{:7} {:6} {descriptors:4} {threads:3}", memory >> 10, disk >> 10)
        });
        println!("{loss:4} {victim:>4} {}   {all}   {one}", after.can_lose);
        series.push(sample);
        listings.push(files(&cluster));
        if let Some(old) = listings.iter().rev().nth(FILES_LAST) {
            let stale: Vec<_> = old.intersection(&listings[loss - 1]).collect();
            assert!(stale.is_empty(), "these have outlived {FILES_LAST} losses: {stale:?}");
        }
    }
    cluster.end_orphans();
    // One machine's share of the copies depends on placement, so its disk is judged by its files.
    assert_level("the stores", series.iter().map(|[all, _]| all.disk));
    for (which, whose) in ["all daemons", elder].into_iter().enumerate() {
        let samples = || series.iter().map(|sample| sample[which]);
        assert_level(&format!("the memory of {whose}"), samples().map(|sample| sample.memory));
        assert_level(&format!("the descriptors of {whose}"), samples().map(|sample| sample.descriptors));
        assert_level(&format!("the threads of {whose}"), samples().map(|sample| sample.threads));
    }
}

fn files(cluster: &Cluster) -> BTreeSet<PathBuf> {
    let stores = cluster.names().into_iter().flat_map(|name| std::fs::read_dir(cluster.store_of(&name)));
    stores.flatten().flatten().map(|file| file.path()).collect()
}

fn footprint(cluster: &Cluster, names: &[String]) -> Footprint {
    let daemons = || names.iter().map(|name| cluster.daemon(name).expect("a daemon that is on runs"));
    Footprint {
        memory: daemons().map(|daemon| daemon.memory()).sum(),
        disk: names.iter().map(|name| bytes_under(&cluster.store_of(name))).sum(),
        descriptors: daemons().map(|daemon| daemon.count("fd")).sum(),
        threads: daemons().map(|daemon| daemon.count("task")).sum(),
    }
}

fn assert_only_its_ranks_restarted(before: &Status, after: &Status, victim: &str) {
    for (was, is) in before.ranks.iter().zip(&after.ranks) {
        let restarts = u64::from(was.machine.as_deref() == Some(victim));
        assert_eq!(is.incarnation, was.incarnation + restarts, "the restarts of rank {}", was.rank);
    }
}

/// What grew with each loss would be over twice as large in the last quarter as in the second.
fn assert_level(what: &str, series: impl Iterator<Item = u64>) {
    let mut series: Vec<_> = series.collect();
    let quarter = series.len() / 4;
    // A few samples say more about the moments at which they were taken than about growth.
    if quarter < 5 {
        return;
    }
    let [early, late] =
        [quarter, 3 * quarter].map(|from| *series[from..from + quarter].select_nth_unstable(quarter / 2).1);
    assert!(late <= early * 3 / 2, "{what} grew from a median of {early} to one of {late}");
}
