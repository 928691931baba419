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

/// Waits until an archive lacks only the absent rank, and shows that the others go on while it does.
fn wait_for_archive_without_it(job: &mut Job) -> u64 {
    let has_the_others = |job: &mut Job| {
        let number = job.status().archiving?;
        let is_written = |rank| job.path(&format!("job/archives/{number}.0/{rank}")).exists();
        ((0..ABSENT).all(is_written) && !is_written(ABSENT)).then_some(number)
    };
    job.wait("an archive that stays without the absent rank", |job| {
        let number = job.wait("the others' parts of an archive", has_the_others);
        wait_for_checkpoints_of_the_others(job.wait_for_progress(), 2);
        // The cut of an earlier one may have come just before the rank left.
        has_the_others(job).filter(|&latest| latest == number)
    })
}

/// The archive is cut before `end_absence`, and the job goes on from it.
fn assert_archived_in_its_absence(mut job: Job, end_absence: impl FnOnce(&mut Job) -> &mut Job) {
    let number = wait_for_archive_without_it(&mut job);
    end_absence(&mut job)
        .wait_until("that archive", |status| status.archive.is_some_and(|it| it.archive >= number));
    job.cut_all_power();
    assert!(job.archives().iter().any(|path| path.ends_with(format!("{number}.0"))), "it was given up");
    job.resume("--machines 5 --archive-every 1h");
    assert_ends_well(job);
}

const ARCHIVED: &str = "--checkpoint-every 200ms --archive-every 2s";

#[test]
fn an_archive_is_cut_without_one_that_computes_and_completed_by_its_next_capture() {
    assert_archived_in_its_absence(absent("computing", ARCHIVED), |job| job.tell("back"));
}

#[test]
fn an_archive_is_cut_without_a_rank_that_is_stopped() {
    let mut job = absent("computing", ARCHIVED);
    job.pause_rank(ABSENT).tell("back");
    assert_archived_in_its_absence(job, |job| job.resume_rank(ABSENT));
}

#[test]
fn no_cut_passes_one_that_may_be_changing_files_through_a_child_or_a_mapping() {
    for how in ["child", "mapping"] {
        let mut job = absent(how, ARCHIVED);
        job.wait_for_warning("rank 3 cannot be captured now").wait_for_progress();
        job.tell("back").wait_for_archive();
        job.cut_all_power().resume("--machines 5");
        assert_ends_well(job);
    }
}

#[test]
fn the_others_go_on_while_a_stop_waits_for_it() {
    let mut job = absent("computing", "--checkpoint-every 1h");
    let stop = job.order("stop job");
    job.wait_for_warning("rank 3 is computing").wait_for_progress().wait_for_progress().tell("back");
    stop.ends_with(75);
    job.end_leg(75);
    job.resume("--machines 5");
    assert_ends_well(job);
}

#[test]
fn the_others_go_on_while_a_drain_waits_for_an_absent_rank() {
    let mut job = Job::run(
        "-n 4 --machines 2 --spares 4 --checkpoint-every 200ms",
        &Program::new("absent.c", "computing"),
    );
    // Ten of those take the 2 s after which it is known to be away.
    wait_for_checkpoints_of_the_others(job.wait_for_line("absent"), 15);
    let drain = job.expect_restart_of(&[2, ABSENT]).order("drain job m1");
    job.wait_until("the drain to begin", |status| status.machine("m1").unwrap().state == "draining");
    wait_for_checkpoints_of_the_others(&mut job, 5);
    job.wait_for_progress().tell("back");
    drain.ends_with(0);
    assert_ends_well(job);
}
