//! A diverted call keeps within the stack that it was made on, and the program has the stacks that it would without Regrow.

use regrow_tests::{Job, Program};

#[test]
fn a_file_can_be_written_from_a_stack_that_has_eight_kib_left() {
    let said = ["coroutine", "thread", "handlers"]
        .map(|how| Job::run("-n 1", &Program::new("small_stacks.c", how)).finish().stdout);
    assert_eq!(said, ["0 bytes changed\n"; 3]);
}

#[test]
fn the_main_threads_calls_keep_off_a_stack_whose_size_is_not_known() {
    assert_eq!(
        Job::run("-n 1", &Program::new("small_stacks.c", "unknown")).finish().stdout,
        "0 bytes changed\n"
    );
}

#[test]
fn the_main_threads_calls_leave_nothing_deep_in_its_stack() {
    assert_eq!(Job::run("-n 1", &Program::new("deep_leavings.c", "")).finish().stdout, "");
}

#[test]
fn a_reduction_in_fortran_can_pass_an_internal_procedure() {
    assert_eq!(Job::run("-n 2", &Program::new("internal_op.f90", "")).finish().stdout, "sum 2.0\nsum 2.0\n");
}

#[test]
fn a_program_can_use_the_stack_whose_limit_it_has_raised_itself() {
    let mut job = Job::run("-n 1", &Program::new("raises_stack.c", ""));
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.has_warned_of("SIGSEGV"), "it has run out of stack");
    assert_eq!(job.finish().stdout, "sum 26214400\n");
}

#[test]
#[should_panic(expected = "the stack is overrun")]
fn known_issue_a_thread_can_write_a_file_with_one_kib_of_its_stack_left() {
    let said = Job::run("-n 1", &Program::new("tiny_stack.c", "")).finish().stdout;
    assert!(said == "kept\n", "{said}");
}

#[test]
#[should_panic(expected = "was killed by SIGSEGV")]
fn known_issue_an_unprotected_program_can_use_the_stack_whose_limit_it_has_raised_itself() {
    let program = Program::new("raises_stack.c", "").through("usual_stack.sh");
    let job = Job::run("-n 1 --protection off", &program);
    assert_eq!(job.finish_or_report().stdout, "sum 26214400\n");
}
