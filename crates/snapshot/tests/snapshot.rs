//! Real programs, really killed. Each subject in `subjects/` checks its own state after every restore.
//!
//! Run with plain `cargo test`, which also builds the two examples in `support/`.

mod support;

use std::fs;

use rustix::fs::{FlockOperation, flock};
use rustix::process::Resource;
use support::{Subject, finished, was_killed};

#[test]
fn memory_comes_back_and_heap_and_stack_go_on_growing() {
    Subject::new("memory.c").assert_survives(6);
}

#[test]
fn a_terabyte_that_was_hardly_touched_makes_a_small_image() {
    let subject = Subject::new("memory.c").with("sparse");
    subject.assert_survives(2);
    assert!(fs::metadata(subject.path("image")).unwrap().len() < 32 << 20);
}

#[test]
fn the_stack_has_the_room_that_it_was_started_with_and_not_the_restorer_s() {
    if rustix::process::getrlimit(Resource::Stack).maximum.is_some() {
        return eprintln!("skipped: this user may not have an unlimited stack");
    }
    let (small, unlimited) = ("ulimit -S -s 8192", "ulimit -S -s unlimited");
    for (mib, own, restorer_s) in [("200", unlimited, small), ("4", small, unlimited)] {
        let subject = Subject::new("memory.c").with(mib).under(own);
        assert!(was_killed(&subject.start("crash")));
        assert_eq!(finished(subject.restore_under(restorer_s)), "done\n");
        let confined = subject.restore_under("ulimit -s 8192");
        assert_eq!(String::from_utf8_lossy(&confined.stderr).contains("ulimit -Hs"), own == unlimited);
    }
}

#[test]
fn a_stack_that_is_split_and_other_memory_that_grows_go_on_growing() {
    Subject::new("settings.c").with("split").assert_survives(1);
}

#[test]
fn new_mappings_are_still_locked_after_mlockall() {
    Subject::new("settings.c").with("locking").assert_survives(1);
}

#[test]
fn advice_locked_memory_priority_and_chosen_cores_come_back() {
    Subject::new("settings.c").assert_survives(2);
}

#[test]
fn mutexes_of_every_kind_can_be_held_and_awaited_across_a_restore() {
    Subject::new("locks.c").assert_survives(2);
}

#[test]
fn pending_signals_come_back_in_order_with_their_values() {
    Subject::new("pending.c").with("queued").assert_survives(2);
}

#[test]
fn an_interval_timer_whose_signal_is_pending_goes_on() {
    Subject::new("pending.c").with("alarm").assert_survives(1);
}

#[test]
fn pending_signals_stay_with_their_threads_and_name_their_sender() {
    Subject::new("pending.c").with("several").assert_survives(2);
}

#[test]
fn a_signal_that_waits_for_another_thread_comes_back_with_its_value() {
    Subject::new("pending.c").with("parked").assert_survives(1);
}

#[test]
fn a_sigterm_that_the_program_has_sent_itself_is_still_pending_after_a_restore() {
    Subject::new("pending.c").with("termination").assert_survives(1);
}

#[test]
fn signals_timers_limits_and_rounding_come_back() {
    Subject::new("process.c").assert_survives(3);
}

#[test]
fn threads_come_back_whichever_of_them_captures() {
    Subject::new("threads.c").assert_survives(40);
}

#[test]
fn threads_come_back_for_the_user_who_runs_the_tests_even_root() {
    Subject::new("threads.c").run_by_this_user().assert_survives(40);
}

#[test]
fn the_loader_s_locks_can_be_held_across_a_restore() {
    Subject::new("loader.c").assert_survives(2);
}

#[test]
fn files_pipes_and_locks_come_back() {
    Subject::new("files.c").assert_survives(4);
}

#[test]
fn stdout_comes_back_wherever_the_program_moved_it() {
    Subject::new("streams.c").assert_survives(4);
}

#[test]
fn stdout_that_a_wrapper_sent_to_a_file_stays_there() {
    let subject = Subject::new("streams.c").with("> output");
    finished(subject.start("plain"));
    let undisturbed = fs::read(subject.path("work/output")).unwrap();
    assert_eq!(subject.run_with_crashes(), (String::new(), 4));
    assert_eq!(fs::read(subject.path("work/output")).unwrap(), undisturbed);
}

#[test]
fn an_ignored_descriptor_is_the_restoring_process_s_own() {
    let subject = Subject::new("inherit.c").with("7> old").with_variable("PROBE_IGNORE_FD=7");
    let subject = subject.restored_with("7> new 8> unwanted");
    subject.run_with_crashes();
    assert_eq!(fs::read_to_string(subject.path("work/old")).unwrap(), "before");
    assert_eq!(fs::read_to_string(subject.path("new")).unwrap(), "after");
}

#[test]
fn fortran_with_openmp_and_scratch_units_gives_the_same_bits() {
    Subject::new("heat.f90").with_variable("OMP_NUM_THREADS=4").assert_survives(10);
}

#[test]
fn python_with_threads_gives_the_same_answer() {
    Subject::new("workers.py").assert_survives(8);
}

#[test]
fn what_cannot_come_back_is_named_and_the_program_runs_on() {
    let said = finished(Subject::new("unsupported.c").start("capture"));
    let (held, released) = said.split_once("released\n").unwrap();
    for name in [
        "a socket",
        "a pipe to another process",
        "a child process (subject",
        "shared anonymous memory",
        "a kernel object (anon_inode:[eventpoll]",
        "a device or GPU (/dev/ptmx",
        "a thread that will not stop for a checkpoint (stubborn",
    ] {
        assert!(held.contains(&format!("refused: {name}")), "{name} is not in:\n{held}");
    }
    assert_eq!(released, "captured\n");
}

#[test]
fn a_forced_image_refuses_to_restore_and_says_why() {
    let subject = Subject::new("unsupported.c").with("socket").with_variable("PROBE_FORCE=1");
    assert!(finished(subject.start("capture")).contains("forced: a socket"));
    assert_refused(&subject, "a socket");
}

fn assert_refused(subject: &Subject, naming: &str) {
    let output = subject.restore();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(said.contains(naming), "{naming} is not in: {said}");
}

fn crashed(source: &str) -> Subject {
    let subject = Subject::new(source);
    assert!(was_killed(&subject.start("crash")));
    subject
}

#[test]
fn a_mapped_file_is_known_by_its_contents_and_not_by_its_inode_or_time() {
    let subject = crashed("memory.c");
    let path = subject.path("work/table");
    let original = fs::read(&path).unwrap();
    let replace_with = |contents: &[u8]| {
        fs::write(subject.path("new"), contents).unwrap();
        fs::rename(subject.path("new"), &path).unwrap();
    };

    replace_with(&[&original[1..], b"x"].concat());
    assert_refused(&subject, "work/table is not the file that the process was using: its contents differ");
    replace_with(&original[1..]);
    assert_refused(&subject, "bytes, not");
    replace_with(&original);
    assert!(was_killed(&subject.restore()));
}

#[test]
fn files_and_services_of_the_machine_need_not_be_the_same_at_a_restore() {
    let subject = crashed("machine.c");
    fs::write(subject.path("work/machine-changed"), "new").unwrap();
    fs::remove_file(subject.path("work/machine-deleted")).unwrap();
    let first = subject.restore();
    assert!(was_killed(&first), "{first:?}");
    assert_eq!(finished(subject.restore()), "done\n");
}

#[test]
fn memory_comes_back_with_the_flags_that_it_had_and_no_others() {
    Subject::new("joined.c").assert_survives(1);
}

#[test]
fn a_restore_that_is_refused_names_the_file_and_changes_none() {
    let subject = crashed("files.c");
    let log = fs::read(subject.path("work/log")).unwrap();

    let rival = fs::File::open(subject.path("work/flocked")).unwrap();
    flock(&rival, FlockOperation::LockExclusive).unwrap();
    assert_refused(&subject, "work/flocked");
    flock(&rival, FlockOperation::Unlock).unwrap();
    assert_eq!(fs::read(subject.path("work/log")).unwrap(), log);

    fs::remove_file(subject.path("work/input")).unwrap();
    assert_refused(&subject, "work/input");
}

#[test]
fn an_image_that_is_cut_short_is_refused() {
    let subject = crashed("streams.c");
    let image = fs::File::options().write(true).open(subject.path("image")).unwrap();
    image.set_len(image.metadata().unwrap().len() - 1).unwrap();
    assert_refused(&subject, "damaged");
}

#[test]
fn a_failure_after_the_point_of_no_return_is_one_line_and_a_known_code() {
    let subject = Subject::new("memory.c").with("sparse");
    assert!(was_killed(&subject.start("crash")));
    let output = subject.restore_under("ulimit -v 1000000");
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(regrow_snapshot::RESTORE_FAILED), "{said}");
    assert!(said.starts_with("regrow: the restore failed") && said.lines().count() == 1, "{said}");
}
