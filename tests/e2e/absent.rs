//! A rank that makes no call for a long time, among others that need nothing from it.

use regrow_tests::{Job, Program};

const ABSENT: usize = 3;
/// What rank 0 sends it, in its first 16 rounds.
const FED: u64 = 8 << 20;

fn absent(how: &str, options: &str) -> Job {
    let mut job =
        Job::run(&format!("-n 4 --machines 6 --spares 2 {options}"), &Program::new("absent.c", how));
    job.wait_for_line("absent");
    job
}

fn wait_for_checkpoints_of_the_others(job: &mut Job, more: u64) {
    let before = job.status().ranks;
    job.wait_until("the others' checkpoints", |status| {
        (0..ABSENT).all(|rank| status.ranks[rank].checkpoints >= before[rank].checkpoints + more)
    });
}

/// The absent rank has checked what it was sent. Each line must be in the log once.
fn assert_ends_well(mut job: Job) {
    job.tell("back").tell("enough");
    let outcome = job.finish().with_whole_output();
    assert!(outcome.stdout.contains("PASS absent"));
    let log = std::fs::read_to_string(outcome.file("log")).unwrap();
    let (rounds, others): (Vec<_>, Vec<_>) = log.lines().partition(|line| line.starts_with("round"));
    assert_eq!(others, ["leaving 0", "back 0"]);
    assert_eq!(rounds, Vec::from_iter(outcome.stdout.lines().filter(|line| line.starts_with("round"))));
    assert_eq!(rounds, Vec::from_iter((0..rounds.len()).map(|round| format!("round {round}"))));
}

#[test]
fn what_it_has_yet_to_take_is_sent_to_each_vault_once_and_outlasts_its_sender() {
    let mut job = absent("computing", "--checkpoint-every 200ms");
    job.wait_for_line("round 16");
    wait_for_checkpoints_of_the_others(&mut job, 10);
    let status = job.status();
    // Rank 0 has four partners, and turns to another when one is slow.
    let tails: u64 = status.machines.iter().map(|machine| machine.sent.tails).sum();
    assert!((2 * FED..6 * FED).contains(&tails), "{tails} bytes of tails were sent");

    let machines = [0, ABSENT].map(|rank| status.ranks[rank].machine.as_deref().unwrap());
    job.kill_machines(&machines);
    assert_ends_well(job);
}
