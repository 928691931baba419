//! What is special to lanes over verbs, on the mock of an adapter. `tests/README.md` says how to run all tests of lanes that way.

use regrow_tests::{Cluster, InLane, Job, Program, Status, over_verbs};

const PAIRS: &str = "-n 6 --machines 3 --spares 1 -k 2";
/// From each rank to both other machines.
const LANES: u32 = 12;

fn mesh(options: &str) -> Cluster {
    Cluster::run(
        &format!("{PAIRS} --checkpoint-every 1s {} {options}", over_verbs()),
        &Program::new("lanes.c", "mesh 5000"),
    )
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
fn a_job_that_began_over_tcp_resumes_over_verbs_and_without_its_adapter() {
    let directory = tempfile::tempdir().unwrap();
    let unplugged = directory.path().join("unplugged");
    let options = format!("{PAIRS} {} --env MOCK_UNPLUGGED={}", over_verbs(), unplugged.display());
    let options = options.replace("--network verbs", "--network tcp --checkpoint-every 1h");
    let mut job = Job::run(&options, &Program::new("lanes.c", "mesh 1000"));
    job.wait_for_lanes(2, 4, &Default::default());
    job.stop_with_archive();

    job.resume("--network verbs").wait_for_verbs(LANES).kill_rank(2).wait_for_recovery();
    job.wait_for_verbs(LANES).wait_for_deliveries(&[0, 2, 4]).stop_with_archive();

    std::fs::write(&unplugged, "").unwrap();
    job.resume("").wait_until("the cause", |now| has_trouble(now, "libibverbs finds no adapter"));
    std::fs::remove_file(&unplugged).unwrap();
    job.wait_for_verbs(LANES).wait_for_deliveries(&[0, 2, 4]);
    job.stop().assert_passed();
}

#[test]
fn a_job_whose_machines_lack_the_adapter_does_not_start_and_names_the_cause() {
    let program = Program::new("lanes.c", "mesh 1000");
    let mut job = Job::init("-n 1 --machines 1", &program);
    let run =
        format!("run {PAIRS} {} --adapter mlx5_0:2 --job other -- {}", over_verbs(), program.path.display());
    job.assert_refuses(&run, "there is no adapter or port called mlx5_0:2");
}

#[test]
fn long_messages_get_a_wide_window_and_a_damaged_record_costs_only_its_lane() {
    let options = format!("-n 2 --machines 3 --slots 1 -k 2 --log-memory 128MiB {}", over_verbs());
    let mut cluster = Cluster::run(&options, &Program::new("lanes.c", "mesh 600000"));
    let is_wide =
        |now: &Status| now.machines.iter().filter_map(|it| it.verbs.as_ref()).any(|it| it.wide_lanes > 0);
    cluster.wait_until("a wide window", is_wide);
    let lanes = cluster.wait_for_lanes(0, 1, &Default::default());
    cluster.damage_lanes(0).wait_for_lanes(0, 1, &lanes);
    cluster.wait_until("another wide window", is_wide);
    cluster.stop().assert_passed();
}
