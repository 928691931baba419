//! `regrow waits`, and the console's report of a deadlock.

use regrow_tests::{Job, Program};
use serde_json::{Value, json};

const SHAPE: &str = "-n 4 --machines 5 --checkpoint-every 2s";

fn waits(job: &Job) -> Value {
    job.regrow("waits job --json").parse().unwrap()
}

#[test]
fn the_console_names_the_ranks_and_calls_of_a_deadlock_amid_checkpoints() {
    let mut job = Job::run(SHAPE, &Program::new("deadlock.c", "never"));
    job.wait("the report", |job| job.stderr().contains("regrow waits").then_some(()));
    let said = job.stderr();
    assert!(
        said.contains("deadlock: 4 ranks of 4") && said.contains("in MPI_Barrier: ranks 0-1, 3"),
        "{said}"
    );
    assert!(
        said.lines().any(|it| it.contains("rank 2 has") && it.ends_with("in MPI_Recv for rank 1 (tag 7)"))
    );
    job.wait("the same in JSON", |job| {
        (waits(job)["deadlock"]["ranks"] == json!([0, 1, 2, 3])).then_some(())
    });
    job.stop_with_archive();
}

#[test]
fn a_long_wait_for_a_computing_rank_is_shown_and_is_no_deadlock() {
    let mut job = Job::run(SHAPE, &Program::new("deadlock.c", "late"));
    job.wait_for_checkpoints(1);
    let is_long = |it: &Value| {
        it["ranks"][2]["waited_ms"].as_u64() > Some(27_000) && it["ranks"][1]["state"] == "computing"
    };
    let shown = job.wait("a long wait", |job| {
        std::thread::sleep(std::time::Duration::from_millis(700));
        Some(waits(job)).filter(is_long)
    });
    let waiter = &shown["ranks"][2];
    assert_eq!(
        json!([waiter["call"], waiter["waits_for"], shown["deadlock"]]),
        json!(["MPI_Recv", [1], null])
    );
    job.tell("go");
    assert!(!job.finish().stderr.contains("deadlock"));
}

#[test]
fn messages_that_the_network_holds_up_are_no_deadlock() {
    // Nothing is judged in this time, and short packets keep every machine answering.
    let mut cluster = regrow_tests::Cluster::run(
        "-n 2 --machines 3 -k 2 --failure-timeout 1m",
        &Program::new("prefetching.c", ""),
    );
    cluster.wait_for_line("ready");
    cluster.drop_between(&["m0"], &["m1", "m2"], "meta l4proto tcp");
    let shown = cluster.wait("a long wait", |job| {
        std::thread::sleep(std::time::Duration::from_millis(700));
        Some(waits(job))
            .filter(|it| (0..2).all(|rank| it["ranks"][rank]["waited_ms"].as_u64() > Some(16_000)))
    });
    assert_eq!(shown["deadlock"], json!(null));
    cluster.heal_all();
    cluster.stop().assert_passed();
}
