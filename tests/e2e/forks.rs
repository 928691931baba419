//! Replay has no children. It leaves a doubt where one of `fork` or `vfork` might have done something else.

use regrow_tests::{Job, Program};

const ONE: &str = "-n 1 --checkpoint-every 1h";
const OTHER_COMMAND: &str = "cannot show that the child would have run the same command";
const OWN_VFORK: &str = "has replayed a `vfork` of the program's own";

fn replayed(program: &Program) -> Job {
    let mut job = Job::run(ONE, program);
    job.wait_for_file("ready").kill_rank(0);
    job
}

fn loose_end(what: &str) -> Program {
    Program::new("loose_ends.c", what)
}

#[test]
fn a_child_of_fork_that_would_run_another_command_in_replay_leaves_a_doubt() {
    for what in ["fork", "fork-from-the-heap", "child", "child-that-redirects", "child-that-looks"] {
        replayed(&loose_end(&format!("random-{what}"))).stop_with_doubt(OTHER_COMMAND);
    }
}

#[test]
fn a_child_of_pythons_subprocess_that_would_run_another_command_in_replay_leaves_a_doubt() {
    replayed(&Program::script("unrecorded_command.py")).stop_with_doubt(OTHER_COMMAND);
}

#[test]
fn a_command_that_depends_on_what_only_the_child_was_told_leaves_a_doubt_and_is_not_run_again() {
    let outcome = replayed(&loose_end("steady-children")).stop_with_doubt(OTHER_COMMAND);
    assert_eq!(outcome.read("log"), "6\n");
    assert!(outcome.read("made/log").ends_with("\nchild\n4\n5\n"), "{}", outcome.read("made/log"));
    replayed(&loose_end("thwarted-children")).stop_with_doubt(OTHER_COMMAND);
}

#[test]
fn every_way_of_pythons_to_run_a_command_is_replayed_with_no_doubt() {
    let outcome = replayed(&Program::script("commands.py")).stop();
    assert_eq!(outcome.read("out/log"), "run\nshell\nsession\nforked\nprepared\nsystem\npopen\n");
}

#[test]
fn a_restarted_rank_finds_its_children_in_its_own_group() {
    replayed(&loose_end("group-of-a-child")).stop();
}

#[test]
fn a_replay_of_the_programs_own_vfork_leaves_a_doubt() {
    for what in ["vfork", "random-vfork", "launch", "launch-and-store", "store-on-the-heap"] {
        replayed(&loose_end(what)).stop_with_doubt(OWN_VFORK);
    }
    replayed(&Program::new("shared_children.c", "suspended")).stop_with_doubt(OWN_VFORK);
}

#[test]
fn a_replay_of_a_vfork_in_a_library_that_python_has_loaded_leaves_a_doubt() {
    let mut program = Program::script("launching.py");
    program.args = regrow_tests::shared_library("libraries/launcher.c").display().to_string();
    replayed(&program).stop_with_doubt(OWN_VFORK);
}

#[test]
fn a_vfork_before_the_checkpoint_leaves_no_doubt_and_its_store_is_kept() {
    let mut job = Job::run("-n 1 --checkpoint-every 500ms", &loose_end("vfork"));
    let count = job.wait_for_file("ready").status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 2).kill_rank(0);
    assert_eq!(job.stop().stdout, "1\n");
}

#[test]
fn a_child_that_runs_beside_the_rank_in_its_memory_halts_a_replay() {
    replayed(&Program::new("shared_children.c", "beside")).assert_halts(&["it shared memory"]);
}

#[test]
fn a_child_that_runs_beside_the_rank_in_its_memory_may_use_files_while_the_rank_does() {
    let mut job = Job::run(ONE, &Program::new("shared_children.c", "busy"));
    job.wait_for_file("ready");
    assert_eq!(job.stop().stdout, "1\n");
}

#[test]
fn one_thread_may_call_vfork_while_another_calls_popen() {
    let mut job = Job::run(ONE, &Program::new("shared_children.c", "popen"));
    job.wait_for_file("ready");
    job.stop();
}

#[test]
#[should_panic(expected = "has replayed a `vfork` of the program's own")]
fn known_issue_a_replay_of_the_programs_own_vfork_leaves_no_doubt() {
    replayed(&loose_end("launch")).stop_or_report();
}
