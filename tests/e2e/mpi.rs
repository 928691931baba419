//! The programs in `tests/programs/mpi/`, which check the MPI calls themselves and pass under MPICH.

mod one_sided;

use regrow_tests::{Job, Program, repository, staged_build, succeed};
use std::process::Command;

/// Runs them all, and then names every one that failed.
fn every_program_passes(options: &str) {
    let files = std::fs::read_dir(repository().join("tests/programs/mpi")).unwrap();
    let mut sources: Vec<_> = files.map(|file| file.unwrap().file_name().into_string().unwrap()).collect();
    sources.retain(|name| [".c", ".cpp", ".f", ".f90"].iter().any(|ending| name.ends_with(ending)));
    sources.sort();
    assert!(!sources.is_empty());

    let run = |source: &str| {
        Job::run(options, &Program::new(&format!("mpi/{source}"), "")).finish().assert_passed()
    };
    sources.retain(|source| std::panic::catch_unwind(|| run(source)).is_err());
    assert!(sources.is_empty(), "these failed with `{options}`: {sources:?}");
}

#[test]
fn on_one_rank() {
    every_program_passes("-n 1");
}

#[test]
fn on_two_ranks_of_one_machine() {
    every_program_passes("-n 2");
}

#[test]
fn on_seven_ranks() {
    every_program_passes("-n 7 --machines 5");
}

#[test]
fn on_sixteen_ranks() {
    every_program_passes("-n 16 --machines 5");
}

/// The program has asked for error codes, and might ignore this one.
#[test]
fn a_call_that_is_not_supported_is_named_in_a_warning() {
    let mut job = Job::run("-n 2", &Program::new("mpi/errors.c", ""));
    job.wait_for_warning("called MPI_Comm_connect, which failed");
    job.finish().assert_passed();
}

/// Machines of 12 and 11 have two levels within them, and 11 machines have two between them.
#[test]
fn collectives_are_right_with_several_levels_within_and_between_machines() {
    for options in ["-n 23 --machines 2 -k 1", "-n 13 --machines 11"] {
        for source in ["mpi/reductions.c", "mpi/collectives.c"] {
            Job::run(options, &Program::new(source, "")).finish().assert_passed();
        }
    }
}

/// Machines of 4 and 3 ranks, which cut across the subtrees of the order of reduction.
#[test]
fn reductions_keep_their_order_between_groups_of_different_sizes() {
    Job::run("-n 19 --machines 5", &Program::new("mpi/reductions.c", "")).finish().assert_passed();
}

#[test]
fn collectives_keep_their_bits_when_ranks_move_in_a_recovery_and_a_resume() {
    let mut job = Job::run("-n 14 --machines 6 --checkpoint-every 1s", &Program::new("sums.c", "50+"));
    job.wait_for_checkpoints(1).kill_machines(&["m1"]).wait_for_recovery();
    job.stop_with_archive();
    job.resume("--machines 5 --spares 1").wait_for_checkpoints(1);
    job.kill_machines(&["m3"]).wait_for_recovery();
    let outcome = job.stop().with_whole_output();
    let undisturbed = Program::new("sums.c", &outcome.held_for().to_string());
    outcome.assert_same_as(&Job::run("-n 14 --protection off", &undisturbed).finish().stdout);
}

#[test]
fn other_threads_may_call_wtime_while_a_rank_communicates_and_replays() {
    let program = Program::new("timing_threads.c", "3000+");
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 1s", &program);
    job.wait_for_checkpoints(1).wait_for_line("done 40%").kill_machines(&["m1"]);
    job.stop().assert_passed();
}

/// Two ranks are checkpointed and lost while they wait for the last.
#[test]
fn no_rank_returns_from_mpi_finalize_before_all_have_called_it() {
    let mut job = Job::run("-n 5 --machines 6 --checkpoint-every 500ms", &Program::new("parts.c", ""));
    job.wait_for_line("rank 0 has written").wait_for_line("rank 1 has written");
    let before = job.wait_to_see("the ranks", |status| !status.ranks.is_empty()).ranks[0].checkpoints;
    let status = job.wait_to_see("rank 0 to wait or to exit", |status| {
        status.ranks[0].checkpoints > before + 1 || status.ranks[0].exit.is_some()
    });
    assert_eq!(status.ranks[0].exit, None, "rank 0 did not wait");
    job.kill_machines(&["m0", "m1"]).wait_for_recovery();
    job.tell("go");
    assert!(job.finish().stdout.contains("sum 15\n"));
}

#[test]
fn fortran_may_pass_a_handle_as_any_type_and_send_a_vector_subscript() {
    let scratch = tempfile::tempdir().unwrap();
    let (source, path) = (repository().join("tests/programs/any_type.f90"), scratch.path().join("program"));
    succeed(Command::new(staged_build().join("bin/mpifort")).arg(source).arg("-o").arg(&path));
    for program in [Program { path, args: String::new() }, Program::new("any_type.f90", "")] {
        Job::run("-n 2", &program).finish().assert_passed();
    }
}

#[test]
fn a_callback_may_use_as_much_stack_as_the_program_even_after_a_restore() {
    let program = Program::new("deep_callback.c", "").through("large_stack.sh");
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 500ms", &program);
    job.wait_for_checkpoints(1).kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn mpi_finalize_waits_for_a_rank_that_calls_it_as_it_exits_but_not_for_one_that_has_exited() {
    for how in ["handler", "odd"] {
        Job::run("-n 9 --machines 5", &Program::new("unfinalized.c", how)).finish();
    }
}

/// The last rank shares a machine with ranks 6 and 7, which tell the other machines that it has come.
#[test]
fn mpi_finalize_waits_for_the_others_when_some_ranks_have_exited_without_it() {
    for leavers in ["0x40", "0xfe", "0x41", "0x7f", "0xff"] {
        Job::run("-n 9 --machines 3 -k 2", &Program::new("unfinalized.c", leavers)).finish();
    }
}

#[test]
fn mpi_finalize_waits_for_the_others_when_rank_0_has_exited_without_it() {
    let mut job = Job::run("-n 9 --machines 3 -k 2", &Program::new("unfinalized.c", "first"));
    job.wait("a rank to return", |job| (job.has_ended() || job.stdout().contains("returned")).then_some(()));
    let has_returned = job.stdout().contains("returned");
    drop(job);
    assert!(!has_returned, "MPI_Finalize returned before all had called it");
}

fn assert_bounds_of_mpich(line: &str) {
    let stdout = Job::run("-n 1", &Program::new("odd_bounds.c", "")).finish().stdout;
    assert!(stdout.lines().any(|it| it == line), "MPICH gives other bounds: {stdout}");
}

#[test]
fn a_vector_of_empty_blocks_has_the_bounds_that_mpich_gives_it() {
    assert_bounds_of_mpich("vector 0 16");
}

#[test]
fn a_struct_of_alike_members_that_are_not_aligned_has_mpichs_bounds() {
    assert_bounds_of_mpich("struct 0 9");
}

#[test]
fn empty_indexed_blocks_duplicated_members_and_a_marker_of_length_0_have_mpichs_bounds() {
    ["indexed 8 12", "duplicate 0 9", "marker 0 9"].into_iter().for_each(assert_bounds_of_mpich);
}

#[test]
fn a_flag_that_a_signal_handler_sets_can_be_broadcast() {
    let mut job = Job::run("-n 2 --checkpoint-every 200ms", &Program::new("alarm_flag.c", ""));
    job.wait_for_checkpoints(10).tell("stop");
    job.finish().assert_passed();
}

#[test]
fn waitany_returns_each_of_several_sends_that_are_renewed() {
    let said = Job::run("-n 3", &Program::new("renewed_sends.c", "")).finish().stdout;
    assert!(said == "fair\n", "{said}");
}
