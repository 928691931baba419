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

/// All at once, as under `make -j`.
#[test]
fn mpifort_builds_modules_for_flang_outside_the_install_and_its_array_sections_are_right() {
    let (scratch, flang) = (tempfile::tempdir().unwrap(), "flang-new-19");
    if Command::new(flang).arg("--version").output().is_err() {
        return eprintln!("skipped: this computer has no {flang}");
    }
    let cache = scratch.path().join("cache");
    let build_and_run = |name: &str| {
        let program = scratch.path().join(Path::new(name).file_stem().unwrap());
        let mut mpifort = Command::new(staged_build().join("bin/mpifort"));
        mpifort.env("REGROW_FC", flang).env("XDG_CACHE_HOME", &cache).current_dir(&scratch);
        succeed(mpifort.arg(source(name)).args(["-O2", "-o"]).arg(&program));
        assert_linked_to_regrow_and_passes(&program);
    };
    std::thread::scope(|scope| {
        for name in ["use_mpi.f90", "use_mpi_f08.f90", "../sections.F90"] {
            scope.spawn(move || build_and_run(name));
        }
    });
    assert_eq!(cache.join("regrow").read_dir().unwrap().count(), 2);
}

#[test]
fn the_calls_of_mpi_5_and_mpichs_callbacks_with_state_work() {
    let scratch = tempfile::tempdir().unwrap();
    let program = scratch.path().join("program");
    succeed(
        Command::new(staged_build().join("bin/mpicc"))
            .arg(source("../newer_calls.c"))
            .arg("-o")
            .arg(&program),
    );
    assert_linked_to_regrow_and_passes(&program);
}

#[test]
fn the_library_has_every_call_of_the_systems_mpich_and_each_spelling_of_other_mpis() {
    let symbols = |files: &str| {
        let mut shell = Command::new("sh");
        succeed(shell.args(["-c", &format!("nm -Dj --defined-only {files}")]).current_dir(staged_build()))
    };
    let own = symbols("lib/libmpi.so.12");
    let own = std::collections::HashSet::<_>::from_iter(own.lines());
    let mpich = symbols("$(for l in mpich mpichfort; do cc -print-file-name=lib$l.so.12; done)");
    let is_call = |name: &&str| {
        ["mpi_", "mpix_"].iter().any(|it| name.to_lowercase().trim_start_matches('p').starts_with(it))
    };
    let others = "mpi_send_c_f08ts_ pmpir_type_size_c_f08_ pmpixr_comm_agree_f08_ MPIX_Isend_enqueue MPI_Comm_f2c mpifcmba_
        __mpi_sizeofs_MOD_mpi_sizeof_r8v mpi_constants_mp_commeq_ mpi_f08_types_mp_mpi_comm_f08_ne_f_ mpi_free_mem_f08_
        mpi_f08_compile_constants_mp_mpi_comm_world_ mpi_f08_link_constants_mp_mpi_unweighted_";
    let mut wanted = Vec::from_iter(mpich.lines().filter(is_call).chain(others.split_whitespace()));
    assert!(wanted.len() > 5000);
    wanted.retain(|name| !own.contains(name));
    assert_eq!(wanted, [""; 0]);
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
