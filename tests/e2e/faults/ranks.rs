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
fn a_rank_that_is_always_killed_at_one_point_of_its_program_ends_the_job() {
    let outcome = Cluster::run("-n 5 --machines 5", &Program::new("endings.c", "kill")).finish_with(KILLED);
    assert!(outcome.stderr.contains("rank 2 was killed by SIGKILL 50 times"), "{}", outcome.stderr);
}

/// Rank 0 waits in MPI all the while, and ranks 3 and 4 have been computing and sleeping for longer than any is stopped.
#[test]
fn ranks_that_are_stopped_are_reported_and_others_that_call_no_mpi_are_not() {
    // Its own `vfork` stands for a dead file server, and would otherwise leave a doubt.
    let mut cluster =
        Cluster::run("-n 5 --machines 5 --trust standstill.c.out", &Program::new("standstill.c", ""));
    for rank in 0..5 {
        cluster.wait_for_line(&format!("rank {rank} ready"));
    }
    cluster.pause_rank(1).tell("block");
    let status =
        cluster.wait_until("two stops", |status| status.ranks[1..3].iter().all(|it| it.stopped.is_some()));
    let stops = Vec::from_iter(status.ranks.iter().map(|rank| Some(rank.stopped.as_ref()?.by.as_str())));
    assert_eq!(stops, [None, Some("signal"), Some("file_system"), None, None]);

    let advice = format!("`kill -CONT {}` on m1", status.ranks[1].pid.unwrap());
    for command in ["status job", "events job"] {
        cluster.wait(command, |job| job.regrow(command).contains(&advice).then_some(()));
    }
    assert!(cluster.regrow("top job").contains("rank 1 on m1 is stopped"));
    cluster.resume_rank(1).wait("the news", |job| job.regrow("events job").find("rank 1 runs again"));
    cluster.wait_until("the status to follow", |status| status.ranks[1].stopped.is_none());

    // As the advice says, a stopped rank can also be restarted.
    cluster.expect_restart_of(&[2]).tell("go");
    cluster.regrow("kill job --rank 2");
    cluster.wait_for_recovery();
    cluster.tell("end");
    let outcome = cluster.finish();
    outcome.assert_passed();
    assert!(outcome.stderr.contains(&advice), "{}", outcome.stderr);
    assert_eq!(outcome.stderr.matches(" is stopped").count(), 2, "{}", outcome.stderr);
}
