//! Every rank talking to every other, among enough ranks for the algorithms of large jobs.

use regrow_tests::{Job, Program};

#[test]
fn collectives_are_right_among_more_ranks_than_exchange_short_blocks_directly() {
    Job::run("-n 67 --machines 5", &Program::new("mpi/collectives.c", "")).finish().assert_passed();
}

#[test]
fn a_few_bytes_to_every_rank_take_a_page_or_two_of_the_sender_log() {
    const PAGE: u64 = 64 << 10;
    let status = Job::run("-n 24 --machines 5", &Program::patterns("byhand")).finish().status;
    assert!(status.ranks.iter().all(|rank| rank.log_bytes <= 2 * PAGE), "{status:?}");
}

/// The program checks every word itself.
#[test]
fn a_machine_can_die_amid_exchanges_of_all_with_all() {
    let program = Program::repeated("bench/programs/patterns.c", "-t 2 byhand:200 alltoallv:400 any:9000");
    let mut job = Job::run("-n 20 --machines 5 --checkpoint-every 300ms --log-memory 4MiB", &program);
    job.wait_for_checkpoints(1).kill_machines(&["m0"]).wipe_store("m0");
    let outcome = job.stop();
    assert_eq!(outcome.stdout.matches("RESULT patterns").count(), outcome.held_for());
}
