//! Each form of argument reaches `mpi_f08` rightly from each compiler, or ends the job and says why.

use regrow_tests::{Job, Program, repository, staged_build, succeed};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::{TempDir, tempdir};

/// The groups of `arguments.F90` that pass a section of components to a call which goes on using it.
const COMPONENTS: [&str; 5] = ["receive", "nested", "collective", "persistent", "address"];

/// A `compiler` that begins with `!` is run by itself, as CMake does it.
fn command(compiler: &str, source: &Path, scratch: &TempDir) -> Command {
    let line = match compiler.strip_prefix('!') {
        Some("gfortran") => r#"eval "$("$0" -show "$@")""#.into(),
        Some(other) => format!(r#"{other} "$@""#),
        None => format!(r#""$0" -fc={compiler} "$@""#),
    };
    let mut command = Command::new("sh");
    command.args(["-c", &line]).arg(staged_build().join("bin/mpifort")).arg(source).args(["-o", "program"]);
    command.env("XDG_CACHE_HOME", scratch.path()).current_dir(scratch);
    command
}

fn build(compiler: &str, source: &Path, scratch: &TempDir) -> PathBuf {
    succeed(&mut command(compiler, source, scratch));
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
    for compiler in ["gfortran-11 -DONLY", "gfortran -DONLY", "!gfortran", "!mpifort.mpich", "flang-new-19"] {
        assert_right(compiler, &["variables"]);
    }
}

#[test]
fn a_pointer_to_a_component_is_right_whatever_the_records_hold_and_however_few_they_are() {
    let scratch = tempdir().unwrap();
    for (source, said) in [("salinity.f90", "wrong 0\n"), ("few_cells.f90", "")] {
        let path = build("gfortran", &repository().join("tests/programs").join(source), &scratch);
        assert_eq!(Job::run("-n 2", &Program { path, args: String::new() }).finish().stdout, said.repeat(2));
    }
}

#[test]
fn an_unset_span_in_a_block_of_another_malloc_ends_the_job() {
    let scratch = tempdir().unwrap();
    let (source, model) =
        (scratch.path().join("other.f90"), repository().join("tests/cases/mpi/wet_points.f90"));
    fs::write(&source, fs::read_to_string(model).unwrap() + ROOMY_MALLOC).unwrap();
    let program = Program { path: build("gfortran-11", &source, &scratch), args: String::new() };
    let said = Job::run("-n 1", &program).finish_with(1).stderr;
    assert!(said.contains("may have left incomplete"), "{said}");
}

const ROOMY_MALLOC: &str = "
integer(8) function roomy(size) bind(C, name='malloc')
  integer(8), value :: size
  interface
    integer(8) function plain(size) bind(C, name='__libc_malloc')
      integer(8), value :: size
    end function
  end interface
  roomy = plain(size + 4096)
end function
";

#[test]
fn a_section_of_components_from_flang_outlasts_the_call() {
    assert_right("flang-new-19", &COMPONENTS);
}

#[test]
fn a_copy_that_gfortran_passes_for_a_section_of_components_is_not_used_after_its_end() {
    for compiler in ["!gfortran", "!mpifort.mpich"] {
        for_each_job(compiler, &COMPONENTS, |job| {
            let outcome = job.finish_with(1);
            assert!(outcome.stderr.contains("a copy of an array, which ends"), "{}", outcome.stderr);
        });
    }
}

#[test]
fn mpifort_names_the_line_at_which_gfortran_passes_a_copy_that_would_be_used_after_its_end() {
    let (scratch, source) = (tempdir().unwrap(), repository().join("tests/programs/arguments.F90"));
    let text = fs::read_to_string(&source).unwrap();
    for compiler in ["gfortran-11", "gfortran"] {
        for (group, flags) in COMPONENTS.into_iter().zip(["-O0", "-O2 -pipe", "-flto", "-g -fopenmp", "-S"]) {
            let line = format!("{compiler} {flags} -DONLY -D{}", group.to_uppercase());
            let built = command(&line, &source, &scratch).output().unwrap();
            let said = String::from_utf8_lossy(&built.stderr);
            assert!(
                !built.status.success() && said.contains("a copy of an array, which ends"),
                "{line}: {said}"
            );
            let number: usize =
                said.split("F90:").nth(1).unwrap().split(':').next().unwrap().parse().unwrap();
            assert!(text.lines().nth(number - 1).unwrap().contains("cells%salt"), "{said}");
        }
    }
}

#[test]
fn mpifort_takes_a_functions_pointer_and_a_copy_that_is_never_passed() {
    let (scratch, source) = (tempdir().unwrap(), repository().join("tests/programs/lasting.f90"));
    for compiler in ["gfortran-11", "gfortran -g", "gfortran -O2 -pipe -fno-plt -masm=intel"] {
        let program = Program { path: build(compiler, &source, &scratch), args: String::new() };
        assert_eq!(Job::run("-n 1", &program).finish().stdout, "1 3 5 7\n2 4 6 8\n", "{compiler}");
    }
}

/// A known issue. Its descriptor is a copy's.
#[test]
#[should_panic(expected = "a copy of an array, which ends")]
fn known_issue_a_functions_pointer_is_taken_without_mpifort() {
    let (scratch, source) = (tempdir().unwrap(), repository().join("tests/programs/lasting.f90"));
    let mut job =
        Job::run("-n 1", &Program { path: build("!gfortran", &source, &scratch), args: String::new() });
    job.wait("the end", |job| job.has_ended().then_some(()));
    assert!(job.stdout().contains("2 4 6 8"), "{}", job.stderr());
}

/// A known issue. The compiler never shows the library where the section is.
#[test]
#[should_panic(expected = "a copy of an array, which ends")]
fn known_issue_a_section_of_components_from_gfortran_outlasts_the_call() {
    assert_right("!gfortran", &COMPONENTS);
}

/// Its stdout under MPICH, and under Regrow.
fn printed_under_both(compiler: &str, source: &str) -> [String; 2] {
    let (scratch, source) = (tempdir().unwrap(), repository().join("tests/programs").join(source));
    let program = Program { path: build(compiler, &source, &scratch), args: String::new() };
    [program.answer(1).trim().into(), Job::run("-n 1", &program).finish().stdout.trim().into()]
}

/// Before version 12 the copy looks like any array that is counted from zero, to all but `mpifort`.
#[test]
fn gfortran_11_loses_a_receive_into_a_section_of_components_as_under_mpich() {
    assert_eq!(printed_under_both("!mpifort.mpich -fc=gfortran-11", "lost_section.f90"), ["F F"; 2]);
}

#[test]
fn a_span_that_gfortran_13_leaves_unset_sends_other_elements_as_under_mpich() {
    assert_eq!(printed_under_both("!mpifort.mpich", "unset_span.f90"), ["1 5 9 13"; 2]);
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
