//! A file server that gives errors for a while, and whose client drops what had not been synced.

use regrow_tests::{Cluster, Program};

/// Regrow takes any file system that it does not know for a shared one.
fn with_outage_in(what: &str) -> Cluster {
    let mut cluster =
        Cluster::init("-n 1 --machines 1 --checkpoint-every 1h", &Program::new("outage.c", what));
    cluster.boot_after("m0", "mkdir server && mount -t ramfs server server").boot_all();
    cluster
}

#[test]
fn writes_that_a_failed_sync_has_dropped_are_made_again() {
    with_outage_in("sync").finish().assert_passed();
}

#[test]
fn so_are_those_that_a_failed_write_has_dropped() {
    with_outage_in("write").finish().assert_passed();
}

#[test]
fn a_read_of_a_scratch_file_waits() {
    with_outage_in("read-scratch").finish().assert_passed();
}

#[test]
fn a_failed_write_to_a_scratch_file_halts_the_job() {
    let stderr = with_outage_in("write-scratch").finish_with(70).stderr;
    assert!(stderr.contains("server/file could not be stored"), "{stderr}");
}

#[test]
fn so_does_a_failed_sync_of_an_append() {
    let stderr = with_outage_in("append").finish_with(70).stderr;
    assert!(stderr.contains("server/file could not be stored"), "{stderr}");
}
