//! What cannot be restored is named: before any failure if it can be known then, and never passed over.

use regrow_tests::{Job, Program};
use std::fs;
use std::os::unix::fs::PermissionsExt;

const FIVE: &str = "-n 5 --machines 5 --checkpoint-every 1h";

fn doing(what: &str) -> Job {
    let mut job = Job::run(FIVE, &Program::new("limits.c", what));
    job.wait_for_line("under way");
    job
}

#[test]
fn an_open_file_that_went_with_its_machine_halts_the_job() {
    let mut job = doing("hold");
    fs::remove_file(job.pause_rank(1).path("held")).unwrap();
    job.kill_machines(&["m1"]);
    job.assert_halts(&["/held open"]);
}

/// Rank 1 moves to a computer that has neither the first one's disk nor its list, as with a copy of the job directory.
fn moved_while_doing(what: &str) -> Job {
    let mut job = Job::init(&format!("{FIVE} --spares 1"), &Program::new("limits.c", what));
    job.start_nodes(5).start_node_elsewhere("m5", 0).attach().wait_for_line("under way");
    job.wait_until("the spare", |status| status.is_up("m5"));
    job.kill_machines(&["m1"]);
    job
}

#[test]
fn a_file_that_was_open_on_the_lost_machines_own_disk_halts_the_job() {
    moved_while_doing("hold").assert_halts(&["/held to the own disk of a lost machine"]);
}

#[test]
fn a_closed_file_on_a_lost_disk_that_no_list_has_halts_the_job() {
    moved_while_doing("leave").assert_halts(&["/left to the own disk of a lost machine"]);
}

#[test]
fn a_file_on_a_lost_disk_that_another_rank_had_renamed_halts_the_job() {
    let mut job = moved_while_doing("rotate");
    job.tell("stop");
    job.assert_halts(&["/left to the own disk of a lost machine"]);
}

#[test]
fn a_file_on_a_lost_disk_that_got_its_name_by_a_link_halts_the_job() {
    for how in ["name", "publish"] {
        let mut job = moved_while_doing(how);
        job.tell("stop");
        job.assert_halts(&["/left to the own disk of a lost machine"]);
    }
}

#[test]
fn a_file_that_the_rank_has_renamed_on_that_disk_halts_the_job_though_another_wrote_it() {
    let mut job = moved_while_doing("adopt");
    job.tell("stop");
    job.assert_halts(&["/left to the own disk of a lost machine"]);
}

#[test]
fn the_loss_of_a_disk_to_which_an_unwatched_program_may_have_written_leaves_a_doubt() {
    for how in ["unwatched", "unwatched-elsewhere"] {
        moved_while_doing(how).stop_with_doubt("which cannot be watched");
    }
}

#[test]
fn a_command_is_not_killed_by_its_limit_on_the_size_of_files() {
    let mut job = Job::run("-n 2", &Program::new("limits.c", "small"));
    job.tell("stop");
    job.finish();
}

/// A rank's first capture maps 5 MB once, which must not fall between the program's two looks at its size.
#[test]
fn commands_leak_no_memory() {
    let mut job = Job::run("-n 2 --checkpoint-every 1h", &Program::new("limits.c", "commands"));
    job.tell("stop");
    job.finish();
}

#[test]
fn a_command_may_delete_thousands_of_the_ranks_files() {
    let mut job = Job::run("-n 2", &Program::new("limits.c", "sweep"));
    job.tell("stop");
    job.finish();
}

#[test]
fn another_file_of_the_same_name_is_not_taken_for_it() {
    let mut job = doing("hold");
    fs::copy(job.pause_rank(1).path("held"), job.path("copy")).unwrap();
    fs::rename(job.path("copy"), job.path("held")).unwrap();
    job.kill_machines(&["m1"]);
    job.assert_halts(&["/held open", "replaced"]);
}

#[test]
fn an_open_file_that_another_process_renamed_is_found() {
    let mut job = doing("hold");
    fs::rename(job.path("held"), job.path("rotated")).unwrap();
    job.kill_machines(&["m1"]).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(fs::read(outcome.file("rotated")).unwrap(), vec![b'm'; outcome.rounds()]);
}

#[test]
fn an_open_file_is_found_though_a_link_has_taken_the_name_of_a_directory_above_it() {
    let mut job = doing("nest");
    fs::rename(job.path("a"), job.path("moved")).unwrap();
    fs::create_dir_all(job.path("other/b")).unwrap();
    std::os::unix::fs::symlink("other", job.path("a")).unwrap();
    job.kill_machines(&["m1"]).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(fs::read(outcome.file("moved/b/held")).unwrap(), vec![b'm'; outcome.rounds()]);
}

#[test]
fn a_shared_mapping_is_reported_at_once_and_halts_a_replay() {
    let mut job = doing("map");
    job.wait_for_warning("/held through a shared mapping").kill_rank(1);
    job.assert_halts(&["/held through a shared mapping"]);
}

#[test]
fn a_locked_file_that_a_stranger_changes_while_its_holder_is_down_halts_the_job() {
    let mut job = doing("guard");
    fs::write(job.pause_rank(1).path("held"), "a stranger's turn").unwrap();
    job.kill_rank(1);
    job.assert_halts(&["holding a lock on", "/held", "no rank"]);
}

#[test]
fn a_socket_is_reported_before_any_checkpoint() {
    let mut job = doing("socket");
    job.wait_for_warning("network socket");
    job.stop();
}

fn killed_after_its_protected_input_was_replaced(has_room: bool) -> Job {
    let mut job = Job::init(FIVE, &Program::new("limits.c", "read"));
    let provide = |job: &Job, byte: u8| {
        fs::write(job.path("draft"), vec![byte; 8 << 20]).unwrap();
        fs::set_permissions(job.path("draft"), fs::Permissions::from_mode(0o444)).unwrap();
        fs::rename(job.path("draft"), job.path("input")).unwrap();
    };
    provide(&job, 1);
    if !has_room {
        fs::write(job.path("job/reads"), "").unwrap();
    }
    job.start_nodes(5).attach().wait_for_line("under way").kill_rank(1).wait_for_recovery();
    provide(&job, 2);
    job.kill_rank(1);
    job
}

#[test]
fn a_rank_survives_a_failure_after_a_protected_input_has_been_replaced() {
    killed_after_its_protected_input_was_replaced(true).stop_or_report();
}

#[test]
fn a_protected_input_that_could_not_be_kept_is_read_again_and_halts_the_job_if_it_has_changed() {
    killed_after_its_protected_input_was_replaced(false).assert_halts(&["/input is not what it was"]);
}

#[test]
fn a_pipe_that_a_script_put_on_stdout_is_reported_and_halts_the_job() {
    let mut job =
        Job::run("-n 1 --checkpoint-every 1s", &Program::new("limits.c", "hold").through("pipe.sh"));
    job.wait_for_warning("a pipe to another process");
    job.wait_for_checkpoints(1).kill_rank(0);
    job.assert_halts(&["a pipe to another process"]);
}

#[test]
fn a_mapping_of_a_scratch_file_shows_its_changes_after_replay_and_after_a_restore() {
    for (every, checkpoints) in [("1h", 0), ("1s", 1)] {
        let mut job =
            Job::run(&format!("-n 1 --checkpoint-every {every}"), &Program::new("mapped_scratch.c", ""));
        job.wait_for_line("under way").wait_for_checkpoints(checkpoints).kill_rank(0).wait_for_recovery();
        job.wait_for_checkpoints(2 * checkpoints);
        assert_eq!(job.stop().stdout, "under way\n");
    }
}

#[test]
#[should_panic(expected = "/input is not what it was")]
fn known_issue_a_protected_input_may_be_replaced_though_its_reads_could_not_be_kept() {
    killed_after_its_protected_input_was_replaced(false).stop_or_report();
}
