//! Programs that were built for Open MPI, or for the standard's ABI.

use regrow_tests::{Job, Program, output_of, repository, staged_build, succeed};
use std::process::Command;
use tempfile::TempDir;

/// `$S` is the directory of the tests' programs.
fn build(scratch: &TempDir, script: &str, args: &str) -> Program {
    let mut shell = Command::new("sh");
    succeed(shell.args(["-ec", script]).env("S", repository().join("tests/programs")).current_dir(scratch));
    Program { path: scratch.path().join("program"), args: args.into() }
}

/// The others use calls or types that Open MPI 4 lacks.
#[test]
fn the_checks_of_mpis_calls_pass_when_they_are_built_by_open_mpi() {
    for source in ["files.c", "reductions.c", "requests.c", "topologies.c", "mpif_h.f", "use_mpi.f90"] {
        let scratch = tempfile::tempdir().unwrap();
        let compiler = if source.ends_with(".c") {
            "mpicc.openmpi"
        } else {
            "mpifort.openmpi -fallow-argument-mismatch"
        };
        let program = build(&scratch, &format!("{compiler} -w $S/mpi/{source} -lm -o program"), "");
        Job::run("-n 3", &program).finish().assert_passed();
    }
}

#[test]
fn threads_and_windows_of_a_program_for_open_mpi_survive_a_lost_machine() {
    let scratch = tempfile::tempdir().unwrap();
    let program = build(&scratch, "mpicc.openmpi -O2 -pthread $S/multiple.c -o program", "ending");
    let mut job = Job::run("-n 3 --machines 5 --checkpoint-every 1s", &program);
    job.wait_for_checkpoints(1).wait_for_progress().kill_machines(&["m0"]).wait_for_recovery();
    job.stop().with_whole_output();
}

#[test]
#[should_panic(expected = "it has crashed")]
fn known_issue_open_mpis_bindings_for_cxx_can_make_an_operation() {
    let scratch = tempfile::tempdir().unwrap();
    let script = "echo '#include <mpi.h>
        void add(const void *, void *, int, const MPI::Datatype &) {}
        int main() { MPI::Init(); MPI::Op op; op.Init(add, true); MPI::Finalize(); }' >main.cpp
        mpicxx.openmpi main.cpp -o program";
    let mut job = Job::run("-n 1 --bundles off", &build(&scratch, script, ""));
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.stderr().contains("SIGSEGV"), "it has crashed");
    job.finish();
}

#[test]
fn a_program_with_open_mpis_module_mpi_f08_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let script =
        "printf 'use mpi_f08\\ncall MPI_Init()\\nend\\n' >main.f90; mpifort.openmpi main.f90 -o program";
    let mut regrow = Command::new(staged_build().join("bin/regrow"));
    let output =
        output_of(regrow.args(["run", "--"]).arg(build(&scratch, script, "").path).current_dir(&scratch));
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && stderr.contains("uses the module mpi_f08 of another MPI"),
        "{stderr}"
    );
}

#[test]
fn a_program_for_the_standards_abi_needs_no_other_library() {
    let scratch = tempfile::tempdir().unwrap();
    let script = "grep -o 'MPI_[A-Za-z_]*(' $S/standard_abi.c | sort -u | sed 's/.*/void &) {}/' >stubs.c
        cc -shared -Wl,-soname,libmpi_abi.so.1 stubs.c -o stubs.so; cc $S/standard_abi.c stubs.so -o program";
    assert_eq!(Job::run("-n 2", &build(&scratch, script, "")).finish().stdout, "41 -3 1 7 1\n");
}
