//! The seeds that CI sweeps. A seed's remainder by four decides its file system. A failure prints how to trace its run.

fn sweep(arguments: &str) {
    let mut simulator = std::process::Command::new(env!("CARGO_BIN_EXE_regrow-file-sim"));
    let output = simulator.args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{text}");
}

#[test]
fn a_program_on_an_own_disk_bears_every_fault_at_every_step() {
    sweep("0");
}

#[test]
fn a_program_on_a_coherent_file_server_bears_every_fault_at_every_step() {
    sweep("5");
}

#[test]
fn a_program_on_nfs_bears_every_fault_at_every_step() {
    sweep("2");
}

#[test]
fn many_programs_bear_some_faults_each() {
    sweep("100 48 --one-in 60");
}

#[test]
fn a_rank_that_is_killed_after_a_failed_sync_loses_no_write() {
    sweep("5 --only refuse --then kill");
}

#[test]
fn no_write_is_sent_again_unless_a_successor_would_watch_for_it() {
    ["1", "3", "22", "86"]
        .iter()
        .for_each(|seed| sweep(&format!("{seed} --only mislead --then freeze --within 2")));
}

#[test]
fn a_late_append_that_another_rank_has_cut_off_leaves_a_doubt() {
    sweep("67 --only mislead --then freeze --within 2");
}

#[test]
fn a_late_write_that_other_ranks_have_hidden_in_part_leaves_a_doubt() {
    ["6 2", "31 4"].iter().for_each(|seeds| sweep(&format!("{seeds} --overwrites 5 --only freeze")));
}

#[test]
fn a_truncation_of_a_missing_file_is_not_given_a_servers_error() {
    sweep("2113 --only refuse");
}

#[test]
fn a_frozen_call_may_land_just_before_its_successors() {
    sweep("0 16 --only overtake");
}

#[test]
fn a_seed_and_its_faults_decide_every_step() {
    let trace = || {
        let mut simulator = std::process::Command::new(env!("CARGO_BIN_EXE_regrow-file-sim"));
        String::from_utf8(simulator.args(["3", "--trace", "lose@500"]).output().unwrap().stdout).unwrap()
    };
    let first = trace();
    assert!(first.contains("Lose STRIKES") && first == trace());
}
