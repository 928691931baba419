//! A rank fails that has a named semaphore whose name it has removed.

use regrow_tests::{Job, Program};
use rustix::fs::{Mode, OFlags};
use std::io::Write;
use std::os::fd::AsRawFd;

fn counting(way: &str, every: &str) -> Job {
    let options = format!("-n 2 --machines 5 --checkpoint-every {every}");
    let mut job = Job::run(&options, &Program::new("semaphores.c", way));
    job.wait_for_line("awaiting again");
    job
}

fn assert_counts(mut job: Job, count: u32) {
    job.tell("again");
    assert!(job.stop().stdout.contains(&format!("count {count}\n")));
}

#[test]
fn replay_makes_a_semaphore_again_that_no_other_process_has() {
    let mut job = counting("own", "1h");
    job.kill_rank(0).wait_for_recovery();
    job.tell("again").wait_for_line("awaiting stop");
    let machine = job.status().ranks[0].machine.clone().unwrap();
    job.kill_machines(&[&machine]).wait_for_recovery();
    assert_counts(job, 4);
}

#[test]
fn a_checkpoint_holds_one_and_a_later_child_still_shares_it() {
    let mut job = counting("own", "100ms");
    job.wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    job.tell("again").wait_for_line("awaiting stop").wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    assert_counts(job, 4);
}

#[test]
fn an_archive_holds_an_unlinked_semaphore_even_if_an_earlier_child_has_had_it() {
    for (way, count) in [("own", 4), ("child", 5)] {
        let mut job = counting(way, "1h");
        job.stop_with_archive();
        job.resume("").tell("again").wait_for_line("awaiting stop").cut_all_power().resume("");
        assert_counts(job, count);
    }
}

#[test]
fn a_failure_halts_the_job_if_another_rank_has_it_or_has_changed_it() {
    for way in ["held", "posted", "taken"] {
        let mut job = counting(way, "1h");
        job.kill_rank(0).tell("again").tell("stop");
        job.assert_halts(&["through a shared mapping, which cannot be replayed"]);
    }
}

#[test]
fn a_program_that_blocks_every_signal_is_not_blamed_for_a_semaphores_halt() {
    let mut job = counting("masked", "1h");
    job.kill_rank(0).tell("again").tell("stop");
    job.assert_halts(&["through a shared mapping, which cannot be replayed"]);
}

#[test]
fn no_archive_parts_one_from_a_descriptor_of_its_file() {
    let mut job = counting("handle", "1h");
    job.assert_refuses("stop job", "shared memory");
    assert_counts(job, 1);
}

#[test]
fn a_job_halts_if_replay_comes_to_a_child_that_had_a_semaphore() {
    let mut job = counting("child", "1h");
    job.kill_rank(0).tell("again").tell("stop");
    job.assert_halts(&["it shared memory"]);
    Job::run("-n 1", &Program::new("semaphores.c", "doomed"))
        .assert_halts(&["before its first checkpoint", "had sent a signal"]);
}

/// Such a rank has a checkpoint before `MPI_Init` returns.
#[test]
fn a_child_that_had_it_and_ended_before_mpi_init_halts_nothing() {
    let mut job = counting("early", "1h");
    job.kill_rank(0).wait_for_recovery();
    assert_counts(job, 1);
}

/// A known issue. While it has a name, another process may use it unseen.
#[test]
#[should_panic(expected = "it used a semaphore through a shared mapping")]
fn known_issue_a_job_survives_a_failure_if_it_has_used_a_semaphore_that_had_a_name() {
    let mut job = counting("named", "1h");
    job.kill_rank(0).tell("again").tell("stop");
    job.finish_or_report();
}

fn assert_survives(job: &mut Job) {
    job.kill_rank(0).tell("unlink").tell("again").tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(
        !job.has_warned_of("a shared mapping, which cannot be replayed"),
        "it has halted for the semaphore"
    );
}

/// A known issue. Nothing else proves that no other process has it.
#[test]
#[should_panic(expected = "it has halted for the semaphore")]
fn known_issue_a_job_survives_a_failure_with_a_nameless_semaphore_on_a_kernel_that_grants_no_leases() {
    let mut job = counting("no-leases", "1h");
    assert_survives(&mut job);
    assert!(job.finish().stdout.contains("count 1\n"));
}

/// A known issue. Replay could not tell whether it is touched before its name goes.
#[test]
#[should_panic(expected = "it has halted for the semaphore")]
fn known_issue_a_job_survives_a_failure_with_a_semaphore_that_was_made_with_every_signal_blocked() {
    let mut job = counting("masked-own", "1h");
    assert_survives(&mut job);
    assert!(job.finish().stdout.contains("count 0\n"));
}

#[test]
fn the_program_is_not_blamed_if_it_blocks_every_signal_after_making_a_semaphore() {
    let mut job = counting("masked-later", "1h");
    job.kill_rank(0).tell("again").tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.has_warned_of("killed by SIGSEGV"), "the program is blamed");
    job.assert_halts(&["through a shared mapping, which cannot be replayed"]);
}

/// Rank 0 has made a semaphore, and unlinks it when it is told to. The path removes that file if it never does.
fn before_unlink() -> (Job, tempfile::TempPath) {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("semaphores.c", "slow"));
    let stdout = job.wait_for_line("awaiting unlink").stdout();
    let name = stdout.lines().find_map(|line| line.strip_prefix("made ")).unwrap();
    (job, tempfile::TempPath::try_from_path(format!("/dev/shm/sem.{name}")).unwrap())
}

/// A known issue. Replay ends while it still has its name.
#[test]
#[should_panic(expected = "it has halted for the semaphore")]
fn known_issue_a_job_survives_a_failure_between_sem_open_and_sem_unlink() {
    let (mut job, _path) = before_unlink();
    assert_survives(&mut job);
    assert!(job.finish().stdout.contains("count 0\n"));
}

#[test]
fn a_failure_halts_the_job_if_another_rank_was_opening_the_semaphore_as_its_name_went() {
    let mut job =
        Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("semaphores.c", "opening"));
    let opener = job.wait_for_line("opening").process_of(1);
    job.wait("rank 1 to be inside its open", |_| opener.read("syscall").starts_with("257 ").then_some(()));
    job.tell("unlink").wait_for_line("posted").kill_rank(0);
    job.assert_halts(&["through a shared mapping, which cannot be replayed"]);
}

/// A descriptor of `O_PATH` shows in no lease, and the file can be opened through it.
#[test]
fn a_failure_halts_the_job_if_an_outsider_had_looked_the_semaphore_up_as_its_name_went() {
    let (mut job, path) = before_unlink();
    let found = rustix::fs::open(&*path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    job.tell("unlink").wait_for_line("awaiting again");
    let opened = std::fs::File::options().write(true).open(format!("/proc/self/fd/{}", found.as_raw_fd()));
    // The count is the first word.
    opened.unwrap().write_all(&[1]).unwrap();
    job.kill_rank(0).tell("again").tell("stop");
    job.assert_halts(&["through a shared mapping, which cannot be replayed"]);
}
