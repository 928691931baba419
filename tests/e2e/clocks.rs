//! Clocks, random numbers, pids and addresses. The programs send these on, so a replay that got others would halt.

use regrow_tests::{Job, Program, repository, shared_library, succeed};
use std::fs;
use std::process::Command;

const FIVE: &str = "-n 5 --machines 5 --spares 1 --checkpoint-every";

#[test]
fn readings_are_replayed_from_a_checkpoint() {
    let mut job = Job::run(&format!("{FIVE} 1s"), &Program::new("clocks.c", ""));
    job.wait_for_checkpoints(1).kill_at_random(10, 5);
    job.stop().assert_passed();
}

#[test]
fn readings_are_replayed_from_the_start_and_through_a_launcher() {
    let program = Program::new("clocks.c", "").through("prepare.py");
    let mut job = Job::run(&format!("{FIVE} 1h"), &program);
    job.wait_for_line("under way").kill_at_random(4, 6);
    let outcome = job.stop();
    outcome.assert_passed();

    let names = fs::read_dir(outcome.file(".")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().starts_with("prepared.")).count(), 5);
}

fn cycle_counter() -> Program {
    Program::new("cycles.c", &shared_library("cycles_library.c").display().to_string())
}

#[test]
fn the_cycle_counter_is_replayed_from_the_start_in_the_program_and_in_a_plugin() {
    let mut job = Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &cycle_counter());
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    job.kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_cycle_counter_keeps_step_with_the_clocks_through_a_move_behind_a_script() {
    let mut job = Job::run(&format!("{FIVE} 1s"), &cycle_counter().through("prepare.py"));
    job.wait_for_line("under way").wait_for_checkpoints(1).kill_machines(&["m1"]).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_program_sees_one_cycle_counter_though_some_readings_cannot_be_recorded() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("mixed_cycles.c", ""));
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn another_function_may_jump_to_just_after_a_reading_of_the_cycle_counter() {
    Job::run("-n 1", &Program::new("cold_cycles.c", "")).finish().assert_passed();
}

#[test]
fn the_cycle_counter_always_grows_and_functions_and_adaptive_mutexes_are_as_ever() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("unchanged_code.c", ""));
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn what_cxx_draws_from_its_random_device_is_replayed() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("random_device.cpp", ""));
    job.wait_for_line("drew").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout.lines().count(), 1);
}

#[test]
fn atomic_time_and_the_processor_time_of_a_named_process_or_thread_are_replayed() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("other_clocks.c", ""));
    job.wait_for_line("read").kill_rank(0);
    assert_eq!(job.stop().stdout.lines().count(), 2);
}

#[test]
fn time_goes_on_and_deadlines_hold_on_a_machine_whose_clocks_differ() {
    for ahead in [-30, 1_000_000] {
        let mut job = Job::init(&format!("{FIVE} 1s"), &Program::new("clocks.c", ""));
        job.start_nodes(5).start_node_elsewhere("m5", ahead).attach().wait_for_checkpoints(1);
        job.wait_until("the spare", |status| status.is_up("m5"));
        let moved = job.kill_machines(&["m1"]).wait_for_recovery();
        assert_eq!(moved.ranks_on("m5"), [1]);
        job.wait_until("it to get on", |status| status.ranks[1].deliveries > moved.ranks[1].deliveries + 100);
        job.stop().assert_passed();
    }
}

#[test]
fn timers_for_an_absolute_time_hold_on_a_machine_whose_clocks_differ() {
    let mut job = Job::init(&format!("{FIVE} 1s"), &Program::new("deadlines.c", ""));
    job.start_nodes(5).start_node_elsewhere("m5", 1_000_000).attach().wait_for_checkpoints(1);
    job.wait_until("the spare", |status| status.is_up("m5"));
    assert_eq!(job.kill_machines(&["m1"]).wait_for_recovery().ranks_on("m5"), [1]);
    job.stop().assert_passed();
}

#[test]
fn python_is_replayed_from_its_start_and_from_checkpoints() {
    for (interval, seed) in [("1h", 7), ("1s", 8)] {
        let mut job = Job::run(&format!("{FIVE} {interval}"), &Program::script("interpreted.py"));
        job.wait_for_file("rounds.0").kill_at_random(4, seed);
        job.stop().assert_passed();
    }
}

#[test]
fn no_interval_is_off_by_more_than_the_resolution() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("intervals.c", "first")).finish().assert_passed();
}

#[test]
fn timers_whose_kind_is_only_in_a_global_variable_have_the_right_totals() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("shared_timers.c", "global")).finish().assert_passed();
}

#[test]
fn a_clock_goes_on_after_a_failure_that_strikes_just_as_readings_become_rare() {
    let mut job =
        Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("slowing_down.c", ""));
    job.wait_for_line("slowing down").kill_rank(0).wait_for_recovery();
    job.tell("go");
    job.finish().assert_passed();
}

#[test]
fn intervals_are_exact_if_the_program_asks_for_the_resolution_only_at_its_end() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("intervals.c", "late")).finish().assert_passed();
}

#[test]
fn intervals_are_exact_with_protection_off() {
    Job::run("-n 2 --machines 2 --protection off", &Program::new("intervals.c", "first"))
        .finish()
        .assert_passed();
}

#[test]
fn every_timer_of_a_fast_loop_has_the_right_total_whenever_the_program_asks_for_the_resolution() {
    let jobs = ["20 first", "20 last"]
        .map(|args| Job::run("-n 2 --machines 3 -k 2", &Program::new("timers.c", args)));
    jobs.into_iter().for_each(|job| job.finish().assert_passed());
}

#[test]
fn each_timer_of_a_fast_loop_in_fortran_has_the_right_total() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("timers.f90", "")).finish().assert_passed();
}

#[test]
fn a_rank_that_reads_three_clocks_before_each_send_and_never_waits_gets_to_its_end() {
    let program = Program::new("many_readings.c", "200000");
    Job::run("-n 2 --machines 3 --slots 1 -k 2", &program).finish().assert_passed();
}

#[test]
fn a_program_that_sends_the_readings_of_its_clocks_outlasts_ranks_and_two_machines_at_once() {
    for (interval, seed) in [("1h", 9), ("1s", 10)] {
        let options = format!("-n 5 --machines 5 --spares 2 --checkpoint-every {interval}");
        let mut job = Job::run(&options, &Program::new("sent_timings.c", ""));
        job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
        job.kill_at_random(3, seed).wait_for_recovery();
        job.kill_machines(&["m1", "m2"]).wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn a_rank_that_is_killed_just_after_writing_such_readings_to_its_log_leaves_the_right_log() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("stamps.c", "log"));
    for kill in 1..=5 {
        job.wait_for_file(&format!("held.{kill}")).kill_rank(1);
    }
    job.finish().assert_passed();
}

#[test]
fn files_that_are_named_by_clocks_have_different_names() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("stamps.c", "names")).finish().assert_passed();
}

#[test]
fn checkpoints_and_restores_end_no_wait_of_another_thread() {
    let mut job =
        Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 500ms", &Program::new("sleepers.cpp", ""));
    job.wait_for_checkpoints(3).kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn processor_time_goes_on_after_a_restore_in_every_thread() {
    let mut job =
        Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 1s", &Program::new("steady_clocks.c", "used"));
    job.wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_reading_beside_a_thread_that_is_in_mpi_is_not_ahead_of_the_next() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("steady_clocks.c", "beside")).finish().assert_passed();
}

const MORE_WORK: &str = "more work in a parallel region";

#[test]
fn replay_may_read_a_clock_more_or_less_often_in_a_parallel_region() {
    for readings in ["few", "thousands", "many"] {
        replay_team_timers("team_timers.c", readings);
    }
}

#[test]
fn replay_may_read_a_clock_more_or_less_often_in_a_parallel_region_of_a_runtime_like_llvms() {
    replay_team_timers("team_timers_of_llvm.c", "few");
}

fn assert_hybrid_model_has_no_doubt(model: &Program) {
    for interval in ["1h", "1s"] {
        let mut job =
            Job::run(&format!("-n 2 --machines 3 --spares 1 -k 2 --checkpoint-every {interval}"), model);
        job.wait_for_progress().kill_rank(0).wait_for_recovery();
        job.wait_for_progress().kill_machines(&["m1"]).wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn a_hybrid_model_that_times_its_loops_and_their_blocks_has_no_doubt_after_losses() {
    assert_hybrid_model_has_no_doubt(&Program::new("hybrid_timers.c", ""));
}

/// That runtime has the entry points of GNU's too.
#[test]
fn a_hybrid_model_has_no_doubt_after_losses_under_llvms_runtime() {
    assert_hybrid_model_has_no_doubt(&hybrid_model_of_llvm(&tempfile::tempdir().unwrap()));
}

#[test]
fn a_rank_under_llvms_runtime_starts_again_on_fewer_cores() {
    let scratch = tempfile::tempdir().unwrap();
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &hybrid_model_of_llvm(&scratch));
    let daemon = job.wait_for_progress().status().machines[0].pid.unwrap().to_string();
    let script = "taskset -apc $(taskset -pc $0 | grep -o '[0-9]*$') $0";
    succeed(Command::new("sh").args(["-c", script, &daemon]));
    job.kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

fn hybrid_model_of_llvm(scratch: &tempfile::TempDir) -> Program {
    let run = |words: &[&str]| succeed(Command::new("mpicc.mpich").args(words).current_dir(scratch));
    let source = repository().join("tests/programs/hybrid_timers.c");
    run(&["-O2", "-fopenmp", "-c", source.to_str().unwrap()]);
    run(&["hybrid_timers.o", "-l:libomp.so.5", "-lm", "-o", "model"]);
    Program { path: scratch.path().join("model"), args: String::new() }
}

/// Rank 0 of `block_timers.c` is killed, and its successor gets more blocks.
fn replay_block_timers(how: &str) -> Job {
    let mut job =
        Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("block_timers.c", how));
    job.wait_for_line("under way").tell("more").kill_rank(0).tell("stop");
    job
}

#[test]
fn clocks_run_through_the_readings_that_replay_adds_in_a_parallel_region() {
    replay_block_timers("inside").finish_with_doubt(MORE_WORK).assert_passed();
}

#[test]
fn readings_that_replay_adds_in_a_region_stop_at_the_next_and_leave_a_doubt() {
    replay_block_timers("followed").finish_with_doubt(MORE_WORK).assert_passed();
}

#[test]
fn readings_that_replay_adds_in_a_region_leave_a_doubt_if_they_pass_a_later_one() {
    replay_block_timers("late").finish_with_doubt(MORE_WORK).assert_passed();
}

#[test]
fn however_little_time_replay_adds_in_a_region_it_leaves_a_doubt() {
    replay_block_timers("brief").finish_with_doubt(MORE_WORK).assert_passed();
}

/// A known issue. That reading has been sent, and the blocks do not fit before it.
#[test]
#[should_panic(expected = "the reading after a region is earlier than one in it")]
fn known_issue_the_reading_after_a_region_follows_those_that_replay_has_added_in_it() {
    replay_block_timers("compared").finish_or_report();
}

#[test]
fn any_number_of_readings_in_a_parallel_region_is_replayed() {
    replay_block_timers("sent").finish().assert_passed();
}

#[test]
fn a_sleep_after_replay_lasts_though_the_latest_poll_was_a_replayed_miss() {
    let mut job = Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("late_sleep.c", ""));
    job.wait_for_line("under way").kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_process_group_is_replayed() {
    replay_what_is_passed_round("group");
}

#[test]
fn a_restarted_rank_keeps_its_group_its_session_and_its_start() {
    let program = Program::new("passed_round.c", "identity");
    for checkpoints in [0, 1] {
        let every = ["1h", "500ms"][checkpoints];
        let mut job = Job::run(&format!("-n 2 --machines 3 -k 2 --checkpoint-every {every}"), &program);
        job.wait_for_line("under way")
            .wait_for_checkpoints(checkpoints as _)
            .kill_rank(0)
            .wait_for_recovery();
        job.stop().assert_passed();
    }
}

fn replay_what_is_passed_round(what: &str) {
    let mut job =
        Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("passed_round.c", what));
    job.wait_for_line("under way").kill_rank(0);
    job.stop().assert_passed();
}

/// Either way the readings outside the regions must be the recorded ones, or the job halts.
fn replay_team_timers(source: &str, readings: &str) {
    let replay = |how| {
        let mut job =
            Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new(source, readings));
        job.wait_for_line("under way").tell(how).kill_rank(0).wait_for_recovery();
        job
    };
    replay("fewer").stop().assert_passed();
    replay("more").stop_with_doubt(MORE_WORK).assert_passed();
}

#[test]
fn timers_that_share_a_place_in_no_fixed_order_have_the_right_totals() {
    Job::run("-n 2 --machines 3 -k 2", &Program::new("shared_timers.c", "local")).finish().assert_passed();
}

#[test]
fn the_clocks_of_an_interpreted_program_are_exact() {
    Job::run("-n 2 --machines 3 -k 2", &Program::script("exact_readings.py")).finish();
}

#[test]
fn checkpoints_end_no_transfer_of_another_thread() {
    let mut job =
        Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 500ms", &Program::new("slow_transfers.c", ""));
    job.wait_for_checkpoints(2);
    job.stop().assert_passed();
}

#[test]
fn a_thread_can_be_cancelled_at_any_instruction_of_a_wait() {
    let job = Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("cancelled.c", ""));
    let stdout = job.finish().stdout;
    assert!(stdout.starts_with("0 dead ends"), "its destructors would not run: {stdout}");
}

#[test]
fn only_the_calendar_counts_the_time_between_a_stop_and_a_resume() {
    const PAUSE: f64 = 30.0;
    let mut job = Job::run("-n 2 --machines 3 -k 2", &Program::new("paused_clocks.c", ""));
    job.wait_for_line("under way").stop_with_archive();
    std::thread::sleep(std::time::Duration::from_secs_f64(PAUSE));
    job.resume("").wait_until("rank 1 to go on", |status| {
        status.resumes == 1 && status.ranks[1].deliveries > 0 && status.state == "running"
    });
    job.kill_rank(0).wait_for_recovery();
    let stdout = job.stop().stdout;
    let figures =
        Vec::from_iter(stdout.lines().last().unwrap().split(' ').map(|it| it.parse::<f64>().unwrap()));
    let [calendar, others @ .., apart] = &figures[..] else { panic!("{stdout}") };
    assert!(*calendar >= PAUSE && others.iter().all(|step| *step <= calendar - PAUSE), "{stdout}");
    assert!(*apart < 1.0, "the ranks' clocks have come apart: {stdout}");
}

#[test]
fn a_threads_timed_wait_for_another_outlasts_a_stop_that_is_longer_than_its_limit() {
    let mut job = Job::run("-n 1", &Program::new("idle_threads.cpp", "45"));
    job.wait_for_line("waiting").stop_with_archive();
    std::thread::sleep(std::time::Duration::from_secs(45));
    job.resume("");
    job.stop().assert_passed();
}

#[test]
fn processor_time_counts_the_work_between_the_last_reading_and_a_failure() {
    for checkpoints in [0, 2] {
        let options = format!("-n 1 --checkpoint-every {}", if checkpoints == 0 { "1h" } else { "200ms" });
        let mut job = Job::run(&options, &Program::new("long_interval.c", ""));
        job.wait_for_line("has worked").wait_for_checkpoints(checkpoints).kill_rank(0).wait_for_recovery();
        job.stop().assert_passed();
    }
}
