//! What a call does besides returning a result: signals, the usage of children, locks and stores through mappings.

use regrow_tests::{Job, Program};

fn run(options: &str, way: &str) -> Job {
    Job::run(&format!("-n 2 --machines 5 {options}"), &Program::new("side_effects.c", way))
}

fn assert_replayed(way: &str) {
    let mut job = run("--checkpoint-every 1h", way);
    job.wait_for_line("ready").kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_call_that_failed_with_a_signal_raises_it_in_replay() {
    assert_replayed("signals");
}

#[test]
fn the_usage_of_children_is_summed_across_incarnations() {
    assert_replayed("usage");
}

#[test]
fn comparing_a_mapping_with_its_file_drops_no_lock() {
    run("--checkpoint-every 1h", "locked").finish().assert_passed();
}

#[test]
fn a_later_write_to_a_deleted_file_halts_a_successor_that_has_only_a_copy_mapped() {
    let mut job = run("--checkpoint-every 1s", "deleted");
    let status = job.wait_for_line("ready").status();
    job.wait_for_checkpoints(status.ranks[1].checkpoints + 2).kill_rank(1).wait_for_recovery();
    job.tell("stop");
    job.assert_halts(&["has changed or gone since the rank mapped it"]);
}

#[test]
fn a_mapping_that_a_child_has_made_writable_is_refused_by_resume() {
    let mut job = run("--archive-every 1s", "protected");
    job.wait_for_line("ready").wait_for_archive();
    job.tell("stop").wait_for_file("stored").cut_all_power();
    job.assert_refuses("resume job", "made an inherited mapping writable");
}
