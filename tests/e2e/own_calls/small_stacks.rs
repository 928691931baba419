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
