//! Models behind an ordinary wrapper survive a failure after their first checkpoint, with no doubt.

use regrow_tests::{Job, Program};

const RANKS: usize = 3;

/// A machine is lost with rank 0 just after the start, and later another rank dies alone.
fn assert_survives_behind_each_wrapper(model: &Program) {
    for how in ["numactl", "time", "redirection", "tee"] {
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
        assert_eq!(outcome.stdout, if how == "redirection" { "" } else { &history }, "{how}");
        if matches!(how, "redirection" | "tee") {
            assert_eq!(outcome.read("out/log"), history, "{how}");
        }
        if how != "numactl" {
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
    assert_survives_behind_each_wrapper(&Program::new("stepping.c", ""));
}

#[test]
fn a_model_in_fortran_survives_failures_behind_an_ordinary_wrapper() {
    assert_survives_behind_each_wrapper(&Program::new("stepping.f90", ""));
}

#[test]
fn a_model_in_python_survives_failures_behind_an_ordinary_wrapper() {
    assert_survives_behind_each_wrapper(&Program::script("stepping.py"));
}
