//! What is special to lanes over verbs, on the mock of an adapter. `tests/README.md` says how to run all tests of lanes that way.

use regrow_tests::{Cluster, InLane, Job, Program, Status, over_verbs};

const PAIRS: &str = "-n 6 --machines 3 --spares 1 -k 2 --checkpoint-every 1s";
/// From each rank to both other machines.
const LANES: u32 = 12;

fn mesh(options: &str) -> Cluster {
    Cluster::run(&format!("{PAIRS} {} {options}", over_verbs()), &Program::new("lanes.c", "mesh 5000"))
}

fn has_trouble(status: &Status, words: &str) -> bool {
    status.machines.iter().filter_map(|it| it.verbs.as_ref()?.trouble.as_ref()).any(|it| it.contains(words))
}

#[test]
fn lanes_over_verbs_outlast_a_torn_write_a_fork_and_a_lost_machine() {
    let mut cluster = mesh("");
    cluster.wait_for_verbs(LANES).wait_for_checkpoints(1);
    cluster.kill_in_lane(2, InLane::Write).wait_for_recovery();
    cluster
        .wait_for_verbs(LANES)
        .tell("meddle")
        .wait_for_line("rank 2 has meddled")
        .wait_for_deliveries(&[2]);
    cluster.lose(&["m2"]).wait_for_recovery();
    cluster.wait_for_verbs(LANES).wait_for_deliveries(&[0, 2, 4]);
    cluster.stop().assert_passed();
}

#[test]
fn lanes_whose_queue_pairs_fail_use_tcp_for_a_while() {
    let mut cluster = mesh("--no-encrypt");
    let lanes = cluster.wait_for_verbs(LANES).wait_for_lanes(2, 4, &Default::default());
    cluster.fail_queue_pairs(2);
    cluster.wait_for_log("m0", "lanes to m1 use TCP for 2s: the other adapter did not answer", 1);
    cluster.wait_for_lanes(2, 4, &lanes);
    cluster.wait_for_verbs(LANES).wait_for_deliveries(&[2]);
    cluster.stop().assert_passed();
}

#[test]
fn a_job_needs_an_adapter_to_start_but_resumes_with_or_without_one() {
    let directory = tempfile::tempdir().unwrap();
    let unplugged = directory.path().join("unplugged");
    let options = format!("{PAIRS} {} --env MOCK_UNPLUGGED={}", over_verbs(), unplugged.display());
    let program = Program::new("lanes.c", "mesh 1000");
    let mut job = Job::run(&options, &program);
    job.wait_for_verbs(LANES).stop_with_archive();

    std::fs::write(&unplugged, "").unwrap();
    job.resume("").wait_until("the cause", |now| has_trouble(now, "libibverbs finds no adapter"));
    job.wait_for_deliveries(&[0, 2, 4]).stop_with_archive();

    std::fs::remove_file(&unplugged).unwrap();
    job.resume("").wait_for_verbs(LANES).wait_for_deliveries(&[0, 2, 4]);
    job.stop().assert_passed();
}
