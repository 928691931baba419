//! Models behind an ordinary wrapper survive a failure after their first checkpoint, with no doubt.

use regrow_tests::{Job, Program};

const RANKS: usize = 3;
const ORDINARY: [&str; 4] = ["numactl", "time", "redirection", "tee"];

/// A machine is lost with rank 0 just after the start, and later another rank dies alone.
fn assert_survives_behind_each_wrapper(model: &Program, ways: &[&str]) {
    for &how in ways {
        let options =
            format!("-n {RANKS} --machines 3 --spares 1 -k 2 --checkpoint-every 1h --env HOW={how}");
        let mut job = Job::run(&options, &model.through("site.sh"));
        job.wait_for_growth_from("out/history", 0);
        job.wait_until("a machine to spare", |status| status.is_up("m3") && status.can_lose > 0);
        job.kill_machines(&["m0"]).wait_for_recovery();
        job.wait_for_growth("out/history").kill_rank(1).wait_for_recovery();
        job.wait_for_growth("out/history");
        let outcome = job.stop();

        let history = outcome.read("out/history");
        let line = |step| format!("step {step} {}\n", step * RANKS * (RANKS + 1) / 2);
        assert_eq!(history, String::from_iter((1..=history.lines().count()).map(line)), "{how}");
        // Other ranks may end before rank 0 has printed its last step.
        let assert_is_whole = |printed: &str| {
            let lasts = if matches!(how, "time-tee" | "group-tee" | "script-tee") { RANKS } else { 0 };
            assert_eq!(printed.matches("exit 0\n").count(), lasts, "{how}");
            assert_eq!(printed.replace("exit 0\n", ""), history, "{how}");
        };
        if how == "redirection" {
            assert_eq!(outcome.stdout, "");
        } else {
            assert_is_whole(&outcome.stdout);
        }
        if how == "time-tee" {
            assert_is_whole(&String::from_iter(
                (0..RANKS).map(|rank| outcome.read(&format!("out/log.{rank}"))),
            ));
        } else if !matches!(how, "numactl" | "time") {
            assert_is_whole(&outcome.read("out/log"));
        }
        if !matches!(how, "numactl" | "exec-tee") {
            assert_eq!(outcome.read("out/ends"), "done\n".repeat(RANKS), "{how}");
        }
        assert!(
            outcome.status.doubts.is_empty() && !outcome.stderr.contains("will halt"),
            "{}",
            outcome.stderr
        );
    }
}

#[test]
fn a_model_in_c_survives_failures_behind_an_ordinary_wrapper() {
    assert_survives_behind_each_wrapper(&Program::new("stepping.c", ""), &ORDINARY);
}

#[test]
fn a_model_in_fortran_survives_failures_behind_an_ordinary_wrapper() {
    assert_survives_behind_each_wrapper(&Program::new("stepping.f90", ""), &ORDINARY);
}

#[test]
fn a_model_in_python_survives_failures_behind_an_ordinary_wrapper() {
    assert_survives_behind_each_wrapper(&Program::script("stepping.py"), &ORDINARY);
}

#[test]
fn a_model_survives_failures_if_its_wrapper_prints_to_the_same_tee() {
    let ways = ["time-tee", "group-tee", "script-tee", "exec-tee"];
    assert_survives_behind_each_wrapper(&Program::new("stepping.c", ""), &ways);
}
