//! Stored copies that are lost while nobody asks for them. Rank 0 has finished, so it takes no new checkpoint.

use super::{ON_DISK, SEVEN, at, go_on_to_the_end};
use regrow_tests::{Cluster, DiskCall};

/// With the machines that have rank 0's checkpoint, its own first.
fn finished_rank() -> (Cluster, Vec<String>) {
    let mut cluster = at("finished", &format!("{SEVEN} --checkpoint-every 1h {ON_DISK}"));
    cluster
        .wait_to_see("a last checkpoint", |status| status.ranks[0].checkpoints > 0 && status.can_lose == 2);
    let holders = holders(&cluster);
    (cluster, holders)
}

fn holders(cluster: &Cluster) -> Vec<String> {
    let mut names = cluster.names();
    names.retain(|name| !cluster.checkpoints(name, 0).is_empty());
    names
}

#[test]
fn lost_copies_are_not_counted_until_they_have_been_made_again() {
    let (mut cluster, first) = finished_rank();
    let (own, wiped, sound) = (&*first[0], &*first[1], &*first[2]);
    for name in cluster.names() {
        cluster.hang_disk(&name, &[DiskCall::Sync]);
    }
    assert_eq!(cluster.damage_checkpoints(own, 0), 1);
    // A vault that was slow may have left a fourth copy.
    first[3..].iter().for_each(|name| _ = cluster.wipe(name));
    cluster.wipe(wiped);
    cluster.wait("both losses to be told", |job| {
        let events = job.regrow("events job");
        let is_told =
            |name| events.lines().any(|it| it.contains("checkpoint of rank 0") && it.contains(name));
        (is_told(own) && is_told(wiped)).then_some(())
    });
    cluster.wait_to_see("the job to admit it", |status| status.can_lose == 0);

    for name in cluster.names() {
        cluster.mend_disk(&name);
    }
    cluster.wait_to_see("the repair", |status| status.can_lose == 2);
    assert!(cluster.regrow("events job").contains("redundancy is restored"));
    // Only the new copies are left after this.
    cluster
        .lose(&[own, sound])
        .wait_until_lost(own)
        .wait_until_lost(sound)
        .wait_to_see("the recovery", |status| status.ranks[0].incarnation > 0 && status.state == "running");
    go_on_to_the_end(cluster);
}

#[test]
fn a_copy_on_a_disk_that_hangs_is_made_elsewhere_and_is_not_deleted() {
    let (mut cluster, first) = finished_rank();
    first[2..].iter().for_each(|name| _ = cluster.hang_disk(name, &[DiskCall::Read]));
    cluster
        .wait("the repair", |job| job.regrow("events job").contains("redundancy is restored").then_some(()));
    let now = holders(&cluster);
    assert!(
        now.len() > first.len() && first.iter().all(|name| now.contains(name)),
        "{first:?}, then {now:?}"
    );
    go_on_to_the_end(cluster);
}
