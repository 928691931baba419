//! Unusual names, arguments and redirections behave as they do without Regrow. The program checks most of that itself.

use regrow_tests::{Job, Outcome, Program};

const ONE: &str = "-n 1 --machines 5 --checkpoint-every 1h";
const MOVES: [&str; 2] = [
    "regrow kill job --force --machine a; await 'grep -q restarting out'; finish",
    "stop; launch resume job -k 1 --host-list b; finish",
];

fn program(way: &str) -> Program {
    Program::new("odd_files.c", way)
}

fn replayed(options: &str, program: &Program) -> Outcome {
    let mut job = Job::run(options, program);
    job.wait_for_file("ready").kill_rank(0).wait_for_recovery();
    job.tell("go");
    job.finish()
}

/// Runs the program on the first of the computers of `programs/disks.sh`.
fn assert_exits_on_hosts(code: i32, first: &str, way: &str, commands: &str) {
    let wrapper = format!("exec {} {way}", program(way).path.display());
    let options = "-n 1 -k 2 --checkpoint-every 1h --host-list 'a,b,c,d spare'";
    crate::own_disks::assert_says_after(first, options, &wrapper, "", commands, &[&format!("exit {code}")]);
}

#[test]
fn a_link_that_leads_through_itself_can_be_removed() {
    assert_exits_on_hosts(0, ":", "loops", "finish");
}

#[test]
fn a_file_that_is_only_named_like_a_deleted_one_gets_its_writes_after_a_resume() {
    let mut job = Job::run(ONE, &program("names"));
    job.wait_for_file("ready").stop_with_archive();
    job.resume("").tell("go");
    job.finish();
}

#[test]
fn a_command_prints_to_the_stdout_that_it_inherited_though_the_rank_has_redirected_or_closed_its_own() {
    let outcome = replayed(ONE, &program("redirected"));
    assert_eq!([outcome.read("result"), outcome.stdout], ["42\n", "a\nb\nc\n"]);
}

#[test]
fn a_command_prints_to_the_pipe_that_it_inherited_from_a_wrapper() {
    for wrapper in ["tee.sh", "filter.sh"] {
        let mut job = Job::run(ONE, &program("redirected").through(wrapper));
        job.tell("go");
        let outcome = job.finish();
        assert_eq!(
            [outcome.read("result"), outcome.read("log"), outcome.stdout],
            ["42\n", "a\nb\nc\n", "a\nb\nc\n"]
        );
    }
}

#[test]
fn a_file_system_keeps_its_device_number_when_the_rank_is_replayed_or_resumed_on_another_computer() {
    let mount = "for it in a b c d; do ssh $it mount -t tmpfs share /usr/local/share; done";
    for moving in MOVES {
        assert_exits_on_hosts(0, mount, "devices", moving);
    }
}

#[test]
fn an_input_on_every_computers_disk_that_is_open_for_writing_is_lost_only_if_it_has_been_written() {
    let stage = "for it in a b c d; do ssh $it 'echo 0 >/mnt/f'; done";
    for moving in MOVES {
        assert_exits_on_hosts(0, stage, "staged", moving);
    }
    assert_exits_on_hosts(70, &format!("{stage}; touch spoil"), "staged", MOVES[0]);
}

#[test]
fn buffers_that_the_kernel_refuses_are_refused_and_a_flag_that_is_set_by_ioctl_is_known() {
    replayed(ONE, &program("arguments"));
}

#[test]
fn the_files_of_local_sockets_come_out_of_a_replay_as_they_were() {
    replayed(ONE, &program("sockets"));
}

#[test]
#[should_panic(expected = "and what passed through that was not recorded")]
fn known_issue_a_rank_survives_a_failure_while_it_listens_on_a_local_socket() {
    let mut job = Job::run(ONE, &program("listening"));
    job.wait_for_file("ready").kill_rank(0).tell("go");
    job.finish_or_report();
}

#[test]
fn closed_files_on_own_disks_keep_their_inode_numbers_and_no_other_file_gets_one() {
    let stage = "ssh a touch /mnt/first; for it in a b c d; do ssh $it 'echo 0 >/mnt/f; echo 0 >/mnt/g; echo 0 >/mnt/h'; done";
    MOVES.into_iter().for_each(|commands| assert_exits_on_hosts(0, stage, "inodes", commands));
}

#[test]
fn a_resume_takes_back_the_file_of_a_local_socket() {
    let mut job = Job::run(ONE, &program("bound_late"));
    job.wait_for_file("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_file("control").cut_all_power();
    job.resume("").tell("end");
    job.finish_or_report();
}
