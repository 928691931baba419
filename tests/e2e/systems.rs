//! Computers whose kernel lacks what a protected job needs.

use regrow_tests::{Program, Slurm, output_of, repository, shared_library, staged_build};
use std::process::Command;

const DISPATCH: &str = "59";
const SET_BOUNDS: &str = "35";

fn run_without(prctl: &str, options: &str) -> (Option<i32>, String) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("stop"), "").unwrap();
    let mut command = Command::new(staged_build().join("bin/regrow"));
    command.args(options.split(' ')).arg(Program::new("reporter.c", "").path).arg("calm");
    command.env("LD_PRELOAD", shared_library("old_kernel.c")).env("REFUSED_PRCTL", prctl);
    let output = output_of(command.current_dir(&directory));
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_protected_job_is_refused_with_the_feature_that_the_kernel_lacks() {
    for (prctl, words) in [(DISPATCH, "came with Linux 5.11"), (SET_BOUNDS, "CONFIG_CHECKPOINT_RESTORE")] {
        let (code, said) = run_without(prctl, "run -n 1 --job job --");
        assert!(code == Some(2) && said.contains(words), "{code:?}: {said}");
    }
}

#[test]
fn an_unprotected_job_runs_on_an_old_kernel() {
    let (code, said) = run_without(DISPATCH, "run -n 1 --job job --protection off --");
    assert!(code == Some(0) && said.contains("PASS"), "{code:?}: {said}");
}

#[test]
fn a_job_is_refused_if_only_one_of_its_machines_has_an_old_kernel() {
    let directory = tempfile::tempdir().unwrap();
    let old =
        format!("export LD_PRELOAD={} REFUSED_PRCTL={DISPATCH}", shared_library("old_kernel.c").display());
    std::fs::write(directory.path().join("10.9.0.3.sh"), old).unwrap();
    let mut command = Command::new(repository().join("tests/programs/hosts.sh"));
    command.arg(staged_build().join("bin/regrow"));
    command.args(
        "run -n 5 --host-list 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4,10.9.0.5 --store store --".split(' '),
    );
    let output =
        output_of(command.arg(Program::new("reporter.c", "").path).arg("calm").current_dir(&directory));
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("10.9.0.3 cannot start") && said.contains("came with Linux 5.11"), "{said}");
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
}

/// A job under Slurm starts without a node that has a passing fault, but not without this one.
#[test]
fn a_job_is_refused_if_one_node_of_its_allocation_has_an_old_kernel() {
    let slurm = Slurm::start(5);
    let job = slurm.prepare(4);
    Program::new("reporter.c", "").copy_to(&job.path("model"));
    std::fs::copy(shared_library("old_kernel.c"), job.path("old.so")).unwrap();
    let old = format!("LD_PRELOAD=$PWD/old.so REFUSED_PRCTL={DISPATCH} REFUSED_ON=n3");
    let run = format!("salloc --nodes=5 --no-kill env {old} regrow run -n 4 --spares 1 ./model calm");
    let said = slurm.shell(&job, &format!("touch stop; {run} 2>&1; echo code $?"));
    assert!(said.contains("n3 cannot start") && said.contains("came with Linux 5.11"), "{said}");
    assert!(said.ends_with("code 2\n") && !said.contains("PASS"), "{said}");
}
