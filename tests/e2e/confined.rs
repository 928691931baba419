//! The limits that a program sets itself bind it as under any MPI, and stop neither checkpoints, archives nor recovery.

use regrow_tests::{Program, User};

fn assert_is_protected(what: &str, script: Option<&str>) {
    let user = User::with_regrow();
    let mut program = Program { path: user.copy(&Program::new("confined.c", "").path), args: what.into() };
    if let Some(script) = script {
        program = program.through(script);
        program.path = user.copy(&program.path);
    }
    let mut job =
        user.run("-n 3 --machines 3 -k 2 --checkpoint-every 300ms --archive-every 500ms", &program, &[]);
    job.wait_for_line("under way").wait_for_archive();
    job.wait_for_checkpoints(3).kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_rank_may_use_up_its_descriptors() {
    assert_is_protected("descriptors", None);
}

#[test]
fn a_rank_may_reach_its_limit_on_the_size_of_files() {
    assert_is_protected("size", None);
}

#[test]
fn a_script_may_set_those_limits() {
    assert_is_protected("size", Some("confine.sh"));
}

#[test]
fn a_script_may_set_a_umask_that_allows_nothing() {
    assert_is_protected("modes", Some("confine.sh"));
}

#[test]
fn a_rank_may_make_files_that_it_could_not_open_again() {
    assert_is_protected("modes", None);
}
