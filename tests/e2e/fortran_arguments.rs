//! Each form of argument reaches `mpi_f08` rightly from each compiler, or ends the job and says why.

use regrow_tests::{Job, Program, repository, staged_build, succeed};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::{TempDir, tempdir};

/// The groups of `arguments.F90` that pass a section of components to a call which goes on using it.
const COMPONENTS: [&str; 5] = ["receive", "nested", "collective", "persistent", "address"];

fn build(compiler: &str, source: &Path, scratch: &TempDir) -> PathBuf {
    let mut mpifort = Command::new(staged_build().join("bin/mpifort"));
    mpifort.env("REGROW_FC", compiler).env("XDG_CACHE_HOME", scratch.path()).current_dir(scratch);
    succeed(mpifort.arg(source).args(["-o", "program"]));
    scratch.path().join("program")
}

fn for_each_job(compiler: &str, groups: &[&str], judge: impl Fn(Job)) {
    let scratch = tempdir().unwrap();
    let path = build(compiler, &repository().join("tests/programs/arguments.F90"), &scratch);
    for &group in groups {
        judge(Job::run("-n 2", &Program { path: path.clone(), args: group.into() }));
    }
}

fn assert_right(compiler: &str, groups: &[&str]) {
    for_each_job(compiler, groups, |mut job| {
        job.wait("the end", |job| job.has_ended().then_some(()));
        assert!(job.stdout().contains("PASS"), "{compiler} did not pass on the array: {}", job.stderr());
        job.finish().assert_passed();
    });
}

#[test]
fn arrays_that_an_assignment_has_allocated_and_pointers_to_components_are_right_with_each_compiler() {
    for compiler in ["gfortran-11", "gfortran", "flang-new-19"] {
        assert_right(compiler, &["variables"]);
    }
}

#[test]
fn a_section_of_components_from_flang_outlasts_the_call() {
    assert_right("flang-new-19", &COMPONENTS);
}

#[test]
fn a_copy_that_gfortran_passes_for_a_section_of_components_is_not_used_after_its_end() {
    for_each_job("gfortran", &COMPONENTS, |job| {
        let outcome = job.finish_with(1);
        assert!(outcome.stderr.contains("a copy of an array, which ends"), "{}", outcome.stderr);
    });
}

/// A known issue. The compiler never shows the library where the section is.
#[test]
#[should_panic(expected = "a copy of an array, which ends")]
fn known_issue_a_section_of_components_from_gfortran_outlasts_the_call() {
    assert_right("gfortran", &COMPONENTS);
}

/// A known issue. Before version 12 the copy looks like any array that is counted from zero.
#[test]
#[should_panic(expected = "ERROR STOP 3")]
fn known_issue_a_section_of_components_from_gfortran_11_has_its_own_address() {
    assert_right("gfortran-11", &["address"]);
}

#[test]
fn a_layer_in_fortran_wraps_a_nonblocking_receive_and_passes_it_on() {
    let scratch = tempdir().unwrap();
    let source = scratch.path().join("layer.f90");
    fs::write(&source, LAYER).unwrap();
    let program = Program { path: build("gfortran", &source, &scratch), args: String::new() };
    assert_eq!(Job::run("-n 1", &program).finish().stdout, "wrapped\n7 0 8\n");
}

const LAYER: &str = "
subroutine MPI_Irecv_f08ts(buf, count, datatype, source, tag, comm, request, ierror)
  use mpi_f08, only: MPI_Datatype, MPI_Comm, MPI_Request, PMPI_Irecv
  type(*), asynchronous :: buf(..)
  integer :: count, source, tag
  type(MPI_Datatype) :: datatype
  type(MPI_Comm) :: comm
  type(MPI_Request) :: request
  integer, optional :: ierror
  print '(a)', 'wrapped'
  call PMPI_Irecv(buf, count, datatype, source, tag, comm, request, ierror)
end subroutine

use mpi_f08
integer, asynchronous :: got(3) = 0
type(MPI_Request) :: request
call MPI_Init()
call MPI_Irecv(got(::2), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF)
call MPI_Wait(request, MPI_STATUS_IGNORE)
print '(i0, 2i2)', got
call MPI_Finalize()
end
";
