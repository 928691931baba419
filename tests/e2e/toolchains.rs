//! Programs built against Regrow's own headers and modules, in the ways that models are built.

use regrow_tests::{Job, Program, repository, staged_build, succeed};
use std::path::{Path, PathBuf};
use std::process::Command;

fn source(name: &str) -> PathBuf {
    repository().join("tests/programs/mpi").join(name)
}

fn assert_linked_to_regrow_and_passes(path: &Path) {
    let libraries = succeed(Command::new("ldd").arg(path));
    let mpi: Vec<_> = libraries.lines().filter(|line| line.contains("libmpi")).collect();
    let regrow = staged_build().join("lib");
    assert!(matches!(mpi[..], [only] if only.contains(regrow.to_str().unwrap())), "{libraries}");
    Job::run("-n 3", &Program { path: path.into(), args: String::new() }).finish().assert_passed();
}

#[test]
fn mpifort_builds_against_our_own_modules() {
    let scratch = tempfile::tempdir().unwrap();
    for name in ["mpif_h.f", "use_mpi.f90", "use_mpi_f08.f90"] {
        let mut mpifort = Command::new(staged_build().join("bin/mpifort"));
        succeed(mpifort.arg(source(name)).args(["-O2", "-o", name]).current_dir(&scratch));
        assert_linked_to_regrow_and_passes(&scratch.path().join(name));
    }
}

#[test]
fn array_sections_from_gfortran_are_read_and_written_in_place() {
    Job::run("-n 3", &Program::new("sections.F90", "")).finish().assert_passed();
}

/// As a site would build it: the installed modules are gfortran's, so their source is compiled too.
#[test]
fn array_sections_from_flang_are_read_and_written_in_place() {
    let (scratch, flang) = (tempfile::tempdir().unwrap(), "flang-new-19");
    if Command::new(flang).arg("--version").output().is_err() {
        return eprintln!("skipped: this computer has no {flang}");
    }
    let (build, lib) = (staged_build(), staged_build().join("lib"));
    let mut compile = Command::new(flang);
    compile.args([build.join("include/mpi_f08.f90"), repository().join("tests/programs/sections.F90")]);
    compile.args([format!("-L{}", lib.display()), format!("-Wl,-rpath,{}", lib.display())]);
    succeed(compile.args(["-O2", "-lmpi", "-o", "sections"]).current_dir(&scratch));
    assert_linked_to_regrow_and_passes(&scratch.path().join("sections"));
}

#[test]
fn an_array_section_in_intels_layout_is_read_and_written_in_place() {
    Job::run("-n 2", &Program::new("array_descriptors.c", "intel")).finish().assert_passed();
}

#[test]
fn an_array_descriptor_of_an_unknown_kind_ends_the_job_whatever_the_handler() {
    let outcome = Job::run("-n 2", &Program::new("array_descriptors.c", "unknown")).finish_with(1);
    assert!(outcome.stderr.contains("a descriptor that Regrow does not know"), "{}", outcome.stderr);
}

#[test]
fn cmake_finds_regrow_on_the_path_though_another_mpi_is_installed() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("CMakeLists.txt"), PROJECT).unwrap();
    let path = format!("{}:{}", staged_build().join("bin").display(), std::env::var("PATH").unwrap());
    let cmake =
        |args: &[&str]| succeed(Command::new("cmake").args(args).env("PATH", &path).current_dir(&scratch));
    cmake(&["-B", "build", &format!("-DSOURCES={}", source("").display())]);
    cmake(&["--build", "build"]);
    for program in ["in_c", "in_cxx", "in_fortran"] {
        assert_linked_to_regrow_and_passes(&scratch.path().join("build").join(program));
    }
}

const PROJECT: &str = r#"
cmake_minimum_required(VERSION 3.18)
project(model C CXX Fortran)
find_package(MPI 3.1 REQUIRED)
if(NOT (MPI_Fortran_HAVE_F77_HEADER AND MPI_Fortran_HAVE_F90_MODULE AND MPI_Fortran_HAVE_F08_MODULE))
    message(FATAL_ERROR "A Fortran binding was not found")
endif()

add_executable(in_c ${SOURCES}/collectives.c)
target_link_libraries(in_c MPI::MPI_C)
add_executable(in_cxx ${SOURCES}/nonblocking.c)
set_source_files_properties(${SOURCES}/nonblocking.c PROPERTIES LANGUAGE CXX)
target_link_libraries(in_cxx MPI::MPI_CXX)
add_executable(in_fortran ${SOURCES}/use_mpi_f08.f90)
target_link_libraries(in_fortran MPI::MPI_Fortran)
"#;
