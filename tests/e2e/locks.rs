//! Locks that are waited for, and what children do to a rank's locks and files. The program checks itself.

use regrow_tests::{Job, Process, Program, Status, User};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::Signal;

fn locking(way: &str, interval: &str) -> Job {
    let options = format!("-n 2 --machines 5 --spares 1 --checkpoint-every {interval}");
    Job::run(&options, &Program::new("locks.c", way))
}

fn assert_survives(way: &str) {
    let mut job = locking(way, "1h");
    job.wait_for_line("waiting").kill_rank(1).wait_for_recovery();
    job.tell("go");
    job.finish().assert_passed();
}

#[test]
fn a_rank_that_waits_for_a_lock_can_be_captured_and_restored() {
    let mut job = locking("awaited", "1s");
    job.wait_for_line("waiting").wait_for_checkpoints(3).kill_rank(0).wait_for_recovery();
    job.tell("go");
    job.finish().assert_passed();
}

#[test]
fn a_successor_writes_nothing_until_it_has_its_lock_again() {
    let stopped = |job: &mut Job, incarnation| {
        let process = |status: &Status| {
            let rank = status.ranks.get(1).filter(|rank| rank.incarnation == incarnation)?;
            Process::find(rank.pid?).filter(|process| process.is_stopped())
        };
        process(&job.wait_to_see("rank 1 to stop", |status| process(status).is_some())).unwrap()
    };
    let mut job = locking("ahead", "1h");
    stopped(&mut job, 0);
    let successor = stopped(job.kill_rank(1), 1);
    let file = std::fs::File::options().write(true).open(job.path("count")).unwrap();
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).unwrap();
    successor.signal(Signal::CONT);

    job.wait_for_warning("waits for another process to release it");
    assert_eq!(file.metadata().unwrap().len(), 1, "it wrote while another process had the lock");
    drop(file);
    assert_eq!(job.finish().read("count"), "ab");
}

/// Rank 1's successor cannot end its paused process, since nobody but root may look at that one's descriptors.
fn out_of_reach(user: &User, way: &str) -> Job {
    let program = Program::new("locks.c", way);
    let program = Program { path: user.copy(&program.path), ..program };
    user.run("-n 2 --machines 5 --spares 1 --checkpoint-every 1h --env HIDDEN=1", &program, &[])
}

/// The paused process of rank 1 keeps a shared lock that its successor has released.
#[test]
fn a_rank_is_not_refused_or_kept_waiting_for_the_lock_of_one_that_has_been_replaced() {
    let user = User::with_regrow();
    for way in ["after_reader", "waits_after_reader"] {
        let mut job = out_of_reach(&user, way);
        job.wait_for_line("waiting").pause_machine("m1").tell("go").wait_for_line("PASS");
        job.wait_for_warning("that a lost machine still has");
    }
}

#[test]
fn a_child_waits_for_the_lock_of_a_replaced_rank_in_place_of_being_refused() {
    let user = User::with_regrow();
    for way in ["child_after_reader", "child_waits_after_reader"] {
        let mut job = out_of_reach(&user, way);
        job.wait_for_line("waiting").pause_machine("m1").tell("go").wait_for_line("asking");
        std::thread::sleep(std::time::Duration::from_secs(3));
        assert!(!job.stdout().contains("PASS"), "the paused process was not in the way");
        job.resume_machines();
        job.finish().assert_passed();
    }
}

#[test]
fn a_query_does_not_show_the_lock_of_a_rank_that_has_been_replaced() {
    let user = User::with_regrow();
    let mut job = out_of_reach(&user, "query_after_reader");
    job.wait_for_line("waiting").pause_machine("m1").tell("go").wait_for_line("it is");
    job.resume_machines();
    assert!(job.stop().stdout.contains("it is free"), "it was shown a lock that no rank holds");
}

#[test]
fn ranks_exclude_each_other_under_the_lock_of_one_that_has_been_replaced() {
    let user = User::with_regrow();
    for way in ["contended", "contended_ranges"] {
        let mut job = out_of_reach(&user, way);
        job.wait_for_line("waiting").pause_machine("m1").tell("go").wait_for_line("PASS");
        job.wait_for_warning("that a lost machine still has");
    }
}

#[test]
fn ranks_go_on_excluding_each_other_when_the_replaced_one_loses_its_lock() {
    let user = User::with_regrow();
    let mut job = out_of_reach(&user, "contended");
    job.wait_for_line("waiting")
        .pause_machine("m1")
        .tell("go")
        .wait_for_warning("that a lost machine still has");
    job.resume_machines();
    job.finish().assert_passed();
}

#[test]
fn nobody_waits_for_good_for_the_lock_of_a_rank_that_has_been_replaced() {
    for way in ["after_reader", "child_after_reader", "waits_after_reader", "child_waits_after_reader"] {
        let mut job = locking(way, "1h");
        job.wait_for_line("waiting").pause_machine("m1").tell("go").wait_for_line("PASS");
    }
}

#[test]
fn a_wait_for_a_lock_ends_with_a_signal_or_a_deadlock() {
    locking("given_up", "1h").finish().assert_passed();
}

#[test]
fn what_a_child_overwrites_in_a_nameless_file_is_replayed() {
    assert_survives("scratch");
}

#[test]
fn a_child_does_not_get_a_lock_while_its_holder_is_recovering() {
    assert_survives("by_child");
}

#[test]
fn a_lock_that_a_child_took_for_its_rank_outlives_a_failure() {
    assert_survives("for_parent");
}

#[test]
fn a_child_may_append_to_a_file_that_its_rank_has_locked() {
    assert_survives("appended");
}

#[test]
fn a_failure_halts_the_job_while_a_process_is_left_in_the_background() {
    let mut job = locking("background", "1h");
    job.wait_for_line("waiting").kill_rank(1);
    job.assert_halts(&["while a child process was running"]);
}

#[test]
fn a_failure_with_a_lock_leaves_a_doubt_if_a_child_that_cannot_be_watched_may_have_taken_it() {
    let mut job = Job::run("-n 2 --checkpoint-every 1h", &Program::new("loose_ends.c", "guard"));
    job.wait_for_file("waiting").kill_rank(0).tell("stop");
    job.finish_with_doubt("/lock for a while, and a child that cannot be watched");
}
