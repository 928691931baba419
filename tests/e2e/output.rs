//! Each line that a rank prints appears exactly once, whole, and in that rank's order.

use regrow_tests::{Job, Outcome, Process, Program};
use rustix::process::Signal;
use std::time::{Duration, Instant};

const RANKS: usize = 12;
const LINES: usize = 3000;

fn chatter() -> Job {
    let options = format!("-n {RANKS} --machines 6 --checkpoint-every 500ms");
    Job::run(&options, &Program::new("chatter.c", &format!("{LINES}+")))
}

fn assert_each_line_once(outcome: &Outcome) {
    assert_lines(outcome, RANKS, LINES);
}

fn assert_lines(outcome: &Outcome, ranks: usize, at_least: usize) {
    let lines = outcome.held_for();
    assert!(lines >= at_least);
    for rank in 0..ranks {
        for (number, line) in outcome.lines_of(rank).into_iter().enumerate() {
            assert_eq!(line, format!("line {number}"), "in the stdout of rank {rank}");
        }
        let start = format!("rank {rank} remark ");
        let remarks = outcome.stderr.lines().filter_map(|line| line.strip_prefix(&start)?.parse().ok());
        assert_eq!(
            remarks.collect::<Vec<usize>>(),
            Vec::from_iter(0..lines.div_ceil(100)),
            "the stderr of rank {rank}"
        );
        // There is one more after `MPI_Finalize`.
        assert_eq!(outcome.lines_of(rank).len(), lines + 1, "the lines of rank {rank}");
    }
    assert_eq!(outcome.stdout.lines().count(), ranks * (lines + 1), "stdout has lines that no rank printed");
}

#[test]
fn with_no_failure() {
    assert_each_line_once(&chatter().stop());
}

#[test]
fn when_a_rank_and_then_a_machine_are_killed() {
    let mut job = chatter();
    job.wait_for_checkpoints(1).kill_rank(7).wait_for_recovery();
    job.wait_for_line("rank 7 line 1000").kill_machines(&["m0"]).wipe_store("m0");
    assert_each_line_once(&job.stop());
}

#[test]
fn when_a_silent_machine_wakes_after_being_replaced() {
    let mut job = chatter();
    job.wait_for_checkpoints(1).pause_machine("m3").wait_for_recovery();
    job.resume_machines();
    assert_each_line_once(&job.stop());
}

/// More than 16 machines, so that the console and `status` reach some of them through others.
#[test]
fn through_relays_when_a_rack_is_killed() {
    let mut job = Job::run("-n 24 --machines 24 --racks 4 --spares 4", &Program::new("chatter.c", "1000+"));
    job.wait_for_line("rank 23 line 0").kill_machines(&["m6", "m7", "m8", "m9", "m10", "m11", "m25"]);
    let outcome = job.stop();
    assert_lines(&outcome, 24, 1000);
    let events = outcome.regrow("events job");
    assert!(events.lines().count() < 3 * 6, "fewer than three lines for each restarted rank:\n{events}");
}

/// What a daemon leaves in its own copy of the job directory, this console would never see.
#[test]
fn when_ranks_exit_while_a_console_with_its_own_directory_is_behind() {
    let mut job = Job::init("-n 3 --machines 5", &Program::new("chatter.c", "200+"));
    job.attach_to_copy().start_nodes(5).wait_for_line("rank 0 line 0");
    job.stop_with_console_paused_for(Duration::from_secs(4));
    assert_lines(&job.finish(), 3, 200);
}

#[test]
fn when_the_journal_is_removed() {
    let mut job = chatter();
    job.wait_for_line("rank 0 line 0");
    std::fs::remove_file(job.path("job/output.journal")).unwrap();
    assert_each_line_once(&job.stop());
}

#[test]
fn when_a_second_console_has_a_copy_of_the_directory() {
    let mut job = Job::run("-n 3 --machines 5", &Program::new("chatter.c", "200+"));
    job.wait_for_line("rank 0 line 0");
    let mut rival = job.start_rival_console();
    job.wait("it to be turned away", |job| {
        let read = |file| std::fs::read_to_string(job.path(file)).unwrap();
        (read("rival.err").contains("another console") || !read("rival.out").is_empty()).then_some(())
    });
    job.tell("stop");
    assert_ne!(rival.wait().unwrap().code(), Some(0));
    assert_lines(&job.finish(), 3, 200);
}

const SMALL_LOGS: &str = "-n 2 --machines 5 --log-memory 1MiB --log-spill 4MiB --checkpoint-every 1h";

/// A job whose rank 0 has printed more than it has room for, with no console.
fn torrent(args: &str) -> Job {
    let mut job = Job::run(SMALL_LOGS, &Program::new("torrent.c", args));
    job.wait_for_line("ready").kill_launcher();
    job.tell("go").wait_for_file("printed");
    job
}

fn assert_whole_torrent(stdout: &str) {
    let lines = std::iter::once("ready".to_owned()).chain((0..300_000).map(|line| format!("{line:099}")));
    assert!(stdout.lines().eq(lines), "{} lines have come", stdout.lines().count());
}

#[test]
fn a_rank_goes_on_without_a_console_when_its_log_is_full_and_can_be_restarted() {
    let mut job = torrent("");
    job.kill_rank(0).wait_for_recovery();
    job.attach();
    assert_whole_torrent(&job.stop().stdout);
}

#[test]
fn what_such_a_rank_has_left_with_the_job_is_carried_into_the_next_leg() {
    let mut job = torrent("");
    assert_eq!(job.command("stop job").0, 75);
    job.resume("").tell("stop").end_leg(0);
    assert_whole_torrent(&job.regrow("attach job"));
}

#[test]
fn replayed_output_is_compared_with_the_first_time_though_there_is_no_console() {
    let mut job = torrent("unrepeatable");
    job.kill_rank(0);
    job.wait("the job to halt", |job| {
        job.regrow("status job --json").contains(r#""state":"halted""#).then_some(())
    });
    job.attach();
    job.assert_halts(&["what it printed differs from the first time"]);
}

/// Rank 0 has had time to print more than it has room for, with no console, on a machine that has a copy of the job directory.
fn torrent_from_a_copy() -> Job {
    let mut job = Job::init(SMALL_LOGS, &Program::new("torrent.c", ""));
    job.start_node_from_copy("m0").tell("go");
    (1..5).for_each(|number| _ = job.start_node(&format!("m{number}"), ""));
    job.wait_until("the job to run", |status| status.state == "running");
    let end = Instant::now() + Duration::from_secs(10);
    job.wait("all to be printed", |job| (job.path("printed").exists() || Instant::now() > end).then_some(()));
    job
}

#[test]
fn output_is_not_given_up_to_a_copy_of_the_job_directory() {
    let mut job = torrent_from_a_copy();
    job.attach();
    assert_whole_torrent(&job.stop().stdout);
}

/// A known issue. What it left in its copy would be lost with the machine, and no console would find it.
#[test]
#[should_panic(expected = "the rank waits for a console")]
fn known_issue_a_rank_with_a_copy_of_the_job_directory_goes_on_without_a_console() {
    let has_printed = torrent_from_a_copy().path("printed").exists();
    assert!(has_printed, "the rank waits for a console");
}

#[test]
fn what_a_rank_has_printed_and_not_flushed_outlives_the_abort_of_another() {
    let outcome = Job::run("-n 5 --machines 5", &Program::new("unflushed.c", "")).finish_with(3);
    assert_eq!(outcome.read("log"), "the model has blown up\n");
}

#[test]
fn what_a_fortran_rank_has_printed_to_a_file_outlives_its_own_abort() {
    let program = Program::new("unflushed.f90", "").through("to_log.sh");
    assert_eq!(Job::run("-n 1", &program).finish_with(3).read("log"), "the model has blown up\n");
}

fn terminated_after_printing(args: &str) -> Job {
    let program = Program::new("unrepeated_lines.c", args);
    let mut job = Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &program);
    job.wait_for_file("ready").terminate_rank(0).tell("stop");
    job
}

fn replay_unrepeated_lines(args: &str) {
    terminated_after_printing(args).finish();
}

#[test]
fn a_rank_survives_a_failure_after_its_threads_have_raced_to_print() {
    let stdout = terminated_after_printing("threads").finish().stdout;
    for line in ["thread 0", "thread 1", "the model has come to its end"] {
        assert_eq!(stdout.lines().filter(|&it| it == line).count(), 2, "once for each rank, in:\n{stdout}");
    }
}

#[test]
fn a_fortran_rank_survives_failures_after_races_to_print_and_each_line_appears_once() {
    let mut job =
        Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("racing_lines.f90", ""));
    job.wait_for_line("ready").kill_rank(0).wait_for_recovery();
    job.kill_rank(0).wait_for_recovery();
    let stdout = job.stop().stdout;
    let mut cells =
        Vec::from_iter(stdout.lines().filter_map(|line| line.strip_prefix("cell ")?.parse::<u32>().ok()));
    assert!(!cells.is_sorted(), "the threads have not raced");
    cells.sort();
    assert!(cells.into_iter().eq(1..=2000), "{stdout}");
}

#[test]
fn a_failure_in_the_middle_of_such_a_race_halts_the_job() {
    terminated_after_printing("midway").assert_halts(&["what it printed differs from the first time"]);
}

#[test]
fn a_rank_survives_a_signal_whose_handler_prints_a_line_and_raises_it_again() {
    replay_unrepeated_lines("handler");
}

#[test]
fn both_do_while_those_lines_are_in_a_buffer_of_the_programs() {
    replay_unrepeated_lines("threads buffered");
    replay_unrepeated_lines("handler buffered");
}

#[test]
fn stderr_lacks_no_line_of_successors_whose_predecessors_wrote_other_lines_and_last_words() {
    for has_console in [true, false] {
        let mut job =
            Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("remarks.c", ""));
        job.wait_for_file("ready");
        if !has_console {
            job.kill_launcher();
        }
        job.terminate_rank(0).wait_for_recovery();
        job.kill_rank(0).wait_for_recovery();
        if !has_console {
            job.attach();
        }
        let stderr = job.stop().stderr;
        let remarks = Vec::from_iter(stderr.lines().filter_map(|line| line.strip_prefix("remark: ")));
        assert_eq!(remarks, ["shallow", "I am the first", "shallow", "I am a successor", "dry"]);
        assert_eq!(stderr.matches("backtrace, frame").count(), 20, "{stderr}");
    }
}

#[test]
fn what_a_rank_had_printed_on_a_lost_machine_outlives_an_abort_during_its_replay() {
    let mut job = Job::init("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("last_complaint.c", ""));
    job.tell("gate").start_nodes(5).wait_for_file("heard");
    std::fs::remove_file(job.path("gate")).unwrap();
    let (aborter, machine) = (job.process_of(0), job.status().ranks[1].machine.clone().unwrap());
    job.kill_machines(&[&machine]).wait_to_see("the restart", |it| it.ranks[1].incarnation > 0);
    job.tell("abort").wait("the abort", |_| (!aborter.is_alive()).then_some(()));
    // Time for the job to end too soon.
    job.comes_within(4, |job| job.has_ended());
    job.tell("gate").attach();
    assert_eq!(job.end_leg(3)[0], "the tide has blown up\n", "the line is lost");
}

#[test]
fn what_a_rank_had_printed_outlives_an_abort_before_its_machine_is_missed() {
    let options = "-n 2 --machines 5 --checkpoint-every 1h --failure-timeout 8s";
    let mut cluster = regrow_tests::Cluster::init(options, &Program::new("last_complaint.c", ""));
    cluster.tell("gate");
    for number in 0..5 {
        cluster.boot(&format!("m{number}"));
    }
    let machine = cluster.wait_for_file("heard").status().ranks[1].machine.clone().unwrap();
    cluster.lose(&[&machine]).tell("abort").attach();
    assert_eq!(cluster.finish_with(3).stdout, "the tide has blown up\n", "the line is lost");
}

/// The message leaves on a lane while the daemon stands still, so no receipt tells a successor of the line before it.
#[test]
fn a_line_with_no_receipt_outlives_the_abort_that_a_later_message_has_caused() {
    let options = "-n 2 --machines 5 --checkpoint-every 1h --failure-timeout 20s";
    let mut job = Job::run(options, &Program::new("unsaved_complaint.c", ""));
    job.wait_for_lanes(0, 1, &Default::default());
    job.tell("enough").wait_for_file("waiting");
    let (aborter, machine) = (job.process_of(0), job.status().ranks[1].machine.clone().unwrap());
    let daemon = job.process_of(1).parent().and_then(Process::find).unwrap();
    job.kill_machine_after(&machine, |job| {
        daemon.signal(Signal::STOP);
        job.tell("gate").comes_within(5, |_| !aborter.is_alive());
        std::fs::remove_file(job.path("gate")).unwrap();
    });
    // Time for the job to end too soon.
    job.comes_within(4, |job| job.has_ended());
    assert_eq!(job.tell("gate").end_leg(3)[0], "the tide has blown up\n", "the line is lost");
}
