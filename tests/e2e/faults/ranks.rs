//! Ranks that are killed again and again, or stopped, while their machines live.

use super::{at, go_on_to_the_end};
use regrow_tests::{Cluster, Program};

const KILLED: i32 = 128 + 9;

/// Rank 1 waits for a message, and rank 4 sleeps in its own code. Neither gets any further between the kills.
#[test]
fn kills_from_outside_are_no_crash_that_repeats() {
    let mut cluster = at("collective", "-n 5 --machines 5");
    for _ in 0..12 {
        cluster.kill_rank(1).wait_for_recovery();
        cluster.kill_rank(4).wait_for_recovery();
    }
    go_on_to_the_end(cluster);
}

/// The kernel's count is a file that the program adds to, since a real limit on memory needs privilege.
#[test]
fn a_rank_that_always_runs_out_of_memory_ends_the_job() {
    let mut cluster = Cluster::init("-n 5 --machines 5", &Program::new("endings.c", "memory"));
    cluster.shell("printf 'oom_kill 1' > vmstat");
    cluster.boot_after("m2", "mount --bind vmstat /proc/vmstat").boot_all();
    let outcome = cluster.finish_with(KILLED);
    assert!(outcome.stderr.contains("rank 2 ran out of memory 8 times"), "{}", outcome.stderr);
}

#[test]
fn so_does_one_that_is_always_killed_at_one_point_of_its_program() {
    let outcome = Cluster::run("-n 5 --machines 5", &Program::new("endings.c", "kill")).finish_with(KILLED);
    assert!(outcome.stderr.contains("rank 2 was killed by SIGKILL 50 times"), "{}", outcome.stderr);
}
