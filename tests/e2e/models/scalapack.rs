//! Debian's test programs for ScaLAPACK, PBLAS and BLACS. They exit with 0 whatever they find.

use super::{THREE_MACHINES, check_each, left_out_of, names_in};
use regrow_tests::{Program, User, system_libraries};

/// BLACS's last test is of `MPI_Abort`, with a code of -1.
const ABORTED: i32 = 255;

fn every_program_passes(part: &str, is_program: fn(&str) -> bool, code: i32, has_passed: fn(&str) -> bool) {
    let directory = system_libraries().join("scalapack/mpich-tests").join(part);
    let (inputs, mut programs): (Vec<_>, _) =
        names_in(&directory).into_iter().partition(|name| name.ends_with(".dat"));
    let inputs: Vec<_> = inputs.iter().map(|name| directory.join(name)).collect();
    programs.retain(|name| is_program(name) && !left_out_of("ScaLAPACK").contains(&name.as_str()));

    let user = User::with_regrow();
    check_each(&programs, |name| {
        let program = Program { path: directory.join(name), args: String::new() };
        let outcome = user.run(&format!("-n 4 {THREE_MACHINES}"), &program, &inputs).finish_with(code);
        outcome.assert_regrow_ran_unprivileged();
        assert!(has_passed(&outcome.stdout), "{name} printed:\n{}", outcome.stdout);
    });
}

/// Whether there is such a line, and each is as it should be.
fn all_lines(text: &str, with: &str, is_good: fn(&str) -> bool) -> bool {
    text.contains(with) && text.lines().filter(|line| line.contains(with)).map(str::trim).all(is_good)
}

#[test]
fn the_solvers_pass() {
    let is_program = |name: &str| name.starts_with('x') && !name.ends_with("btest");
    every_program_passes("", is_program, 0, |report| {
        let has_totals = all_lines(report, "tests completed and failed", |line| line.starts_with("0 "));
        // The programs for singular values and for Schur forms print a verdict for each case, and no totals.
        let has_verdicts = !report.contains("tests completed")
            && (report.contains("\nPassed") && report.contains("End of tests")
                || report.trim_end().ends_with("PASSED"));
        (has_totals || has_verdicts) && !report.contains("FAILED") && !report.contains("\nFailed")
    });
}

#[test]
fn pblas_passes() {
    every_program_passes(
        "PBLAS",
        |name| name.ends_with("tst"),
        0,
        |report| {
            // The columns are: |, routine, total, passed, failed, skipped.
            let summary = report.split_once("Testing Summary").map_or("", |(_, summary)| summary);
            all_lines(summary, "|  P", |line| line.split_whitespace().nth(4) == Some("0"))
        },
    );
}

#[test]
fn blacs_passes() {
    every_program_passes(
        "BLACS",
        |name| name.ends_with("btest"),
        ABORTED,
        |report| {
            all_lines(report, "FAILED", |line| line.ends_with(" 0 FAILED."))
                && report.contains("The final auxiliary test is for BLACS_ABORT")
        },
    );
}
