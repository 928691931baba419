//! Machines that are alive, and serve others badly.

use super::ON_DISK;
use regrow_tests::{Cluster, Program};

fn wait_for_event(cluster: &mut Cluster, words: &str) {
    cluster.wait(words, |job| job.regrow("events job").contains(words).then_some(()));
}

#[test]
fn a_spare_that_loses_packets_is_named_and_serves_again_when_it_is_well() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --spares 1 --failure-timeout 1m");
    cluster.drop_between(&["m5"], &["m0", "m1", "m2", "m3", "m4"], "numgen random mod 100 < 25");
    wait_for_event(&mut cluster, "m5 answers far later than other machines");
    wait_for_event(cluster.heal("m5"), "m5 is well again");
    assert!(cluster.status().ranks.iter().all(|rank| rank.incarnation == 0));
    cluster.end_orphans();
}

/// The store is in memory, since a real disk that other tests keep busy may stay slow when the fault is mended.
#[test]
fn a_machine_with_a_slow_store_is_named_and_serves_again_when_that_is_mended() {
    let options = format!("-n 5 --machines 5 --checkpoint-every 500ms {ON_DISK}");
    let mut cluster = Cluster::init(&options, &Program::new("orphans.c", "0"));
    cluster.shell("mount -t tmpfs -o mode=700 none store");
    cluster.boot_all().wait_for_checkpoints(1);
    cluster.wait_for_repair();
    wait_for_event(cluster.slow_disk("m1"), "m1 has a store that is far slower");
    wait_for_event(cluster.mend_disk("m1"), "m1 is well again");
    assert!(cluster.status().ranks.iter().all(|rank| rank.incarnation == 0));
    cluster.end_orphans();
}
