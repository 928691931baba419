//! A diverted call keeps within the stack that it was made on.

use regrow_tests::{Job, Program};

#[test]
fn a_file_can_be_written_from_a_stack_that_has_eight_kib_left() {
    let said = ["coroutine", "thread", "handlers"]
        .map(|how| Job::run("-n 1", &Program::new("small_stacks.c", how)).finish().stdout);
    assert_eq!(said, ["0 bytes changed\n"; 3]);
}
