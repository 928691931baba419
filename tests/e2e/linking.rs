//! Programs that are built against MPICH with other libraries beside it. Each prints the size of its world.

use regrow_tests::{Job, Outcome, Program, repository, succeed};
use std::process::Command;

const LAYER: &str = "mpicc.mpich -shared -fPIC $S/layer.c -o liblayer.so";
const LINK: &str = "-Wl,--no-as-needed,-rpath,$PWD -L. -llayer";
const SANITIZED: &str = "mpicc.mpich -fsanitize=address $S/world_size.c -o program";
const MPICH: &str = "$(pkg-config --variable=libdir mpich)";

/// Runs `build` in a shell, where `$S` is the directory of the sources, and then its `program` on four ranks.
fn run(build: &str, options: &str, code: i32) -> Outcome {
    let scratch = tempfile::tempdir().unwrap();
    let mut shell = Command::new("sh");
    succeed(shell.args(["-ec", build]).env("S", repository().join("tests/programs")).current_dir(&scratch));
    let options = format!("-n 4 {}", options.replace("$PWD", scratch.path().to_str().unwrap()));
    Job::run(options.trim(), &Program { path: scratch.path().join("program"), args: String::new() })
        .finish_with(code)
}

fn assert_size(size: &str, build: &str, options: &str) {
    assert_eq!(run(build, options, 0).stdout.trim(), size, "the world has another size");
}

#[test]
fn a_layer_in_a_shared_library_wraps_the_calls() {
    let build = format!("{LAYER}; mpicc.mpich $S/world_size.c -L. -llayer -Wl,-rpath,$PWD -o program");
    assert_size("2", &build, "");
    assert_size("2", &format!("{build} -Wl,--disable-new-dtags,-rpath,{MPICH}"), "");
}

#[test]
fn a_layer_that_is_preloaded_wraps_the_calls() {
    assert_size(
        "2",
        &format!("{LAYER}; mpicc.mpich $S/world_size.c -o program"),
        "--env LD_PRELOAD=$PWD/liblayer.so",
    );
}

#[test]
fn a_layer_that_names_some_calls_and_looks_others_up_wraps_them() {
    let build =
        format!("{LAYER} -DBY_NEXT -DNAMES_PMPI -D_GNU_SOURCE; mpicc.mpich $S/world_size.c -o program");
    assert_size("2", &build, "--env LD_PRELOAD=$PWD/liblayer.so");
}

#[test]
fn a_layer_is_given_the_further_arguments_of_pcontrol() {
    let build = format!("{LAYER} -DREGIONS; mpicc.mpich $S/world_size.c -o program");
    assert_eq!(run(&build, "--env LD_PRELOAD=$PWD/liblayer.so", 0).stdout.trim(), "11 12 13 14 15 4");
}

#[test]
fn stubs_and_another_mpi_are_not_taken_for_a_layer() {
    let link =
        format!("-lmpich -Wl,--no-as-needed,--disable-new-dtags,-rpath,$PWD:{MPICH} -L. -llayer -o program");
    assert_size("4", &format!("{LAYER} -DSTUBS; mpicc.mpich $S/world_size.c {link}"), "");
    assert_size(
        "4",
        &format!("mpifort.mpich $S/world_size.f90 -Wl,--disable-new-dtags,-rpath,{MPICH} -o program"),
        "",
    );
}

#[test]
fn a_layer_in_c_wraps_the_calls_of_fortran() {
    assert_size("2", "mpicc.mpich -c $S/layer.c; mpifort.mpich $S/world_size.f90 layer.o -o program", "");
}

#[test]
fn a_layer_that_looks_mpi_up_for_itself_wraps_the_calls() {
    let build = format!("{LAYER} -DBY_NEXT -D_GNU_SOURCE; mpicc.mpich $S/world_size.c -o program");
    assert_size("2", &build, "--env LD_PRELOAD=$PWD/liblayer.so");
}

#[test]
fn a_layer_that_is_linked_or_asks_by_a_handle_or_defines_both_names_wraps_the_calls() {
    for how in ["BY_NEXT", "BY_HANDLE", "BOTH_NAMES"] {
        for program in ["mpicc.mpich $S/world_size.c", "mpifort.mpich $S/world_size.f90"] {
            assert_size("2", &format!("{LAYER} -D{how} -D_GNU_SOURCE; {program} {LINK} -o program"), "");
        }
    }
}

#[test]
fn two_such_layers_take_their_turns() {
    let build = format!(
        "{LAYER} -DBY_NEXT -D_GNU_SOURCE; cp liblayer.so other.so; mpicc.mpich $S/world_size.c -o program"
    );
    assert_size("1", &build, "--env LD_PRELOAD=$PWD/liblayer.so:$PWD/other.so");
}

#[test]
fn a_layer_may_wrap_both_languages() {
    assert_size(
        "2",
        &format!("{LAYER} -DFORTRAN_TOO; mpifort.mpich $S/world_size.f90 {LINK} -o program"),
        "",
    );
}

#[test]
fn a_layer_that_is_linked_after_mpich_has_no_effect_as_under_mpich() {
    assert_size("4", &format!("{LAYER}; mpicc.mpich $S/world_size.c -lmpich {LINK} -o program"), "");
}

fn loaded(link: &str, options: &str) -> String {
    format!(
        "{LAYER}; mpicc.mpich -shared -fPIC $S/world_size.c -o early.so
        mpicc.mpich -shared -fPIC $S/world_size.c {link} -o model.so; cc $S/loader.c -DHERE=\\\"$PWD\\\" {options} -o program"
    )
}

#[test]
fn a_layer_that_dlopen_loads_wraps_the_calls() {
    assert_size("2", &loaded(LINK, ""), "");
    assert_size("2", &loaded("", "-DGLOBAL"), "");
}

/// Each call would have to be told apart by the library that makes it.
#[test]
fn a_layer_that_is_loaded_after_another_user_of_mpi_leaves_a_doubt() {
    for options in ["", "--protection off"] {
        let stderr = run(&loaded(LINK, "-DEARLY"), options, 1).stderr;
        assert!(stderr.contains("liblayer.so, which wraps MPI's calls, apart from another user"), "{stderr}");
    }
}

/// Every call has a wrapper in C, which only jumps on.
#[test]
fn fortrans_arguments_pass_through_wrappers_in_c() {
    for source in ["mpif_h.f", "use_mpi.f90", "use_mpi_f08.f90"] {
        let build = format!(
            r"nm -D {MPICH}/libmpich.so | sed -n 's/.* T PMPI_\([A-Z][a-z].*\)/.globl MPI_\1; .type MPI_\1, @function; MPI_\1: jmp PMPI_\1@PLT/p' >all.s
            grep -q MPI_Send all.s; cc -shared -Wl,-z,noexecstack all.s -o liblayer.so
            mpifort.mpich -w $S/mpi/{source} {LINK} -o program"
        );
        run(&build, "", 0);
    }
}

#[test]
fn a_program_with_the_address_sanitizer_runs() {
    assert_size("4", SANITIZED, "");
}

#[test]
fn a_program_with_the_address_sanitizer_takes_checkpoints() {
    let scratch = tempfile::tempdir().unwrap();
    let (source, path) = (repository().join("tests/programs/errands.c"), scratch.path().join("program"));
    succeed(Command::new("mpicc.mpich").args(["-fsanitize=address", "-o"]).args([&path, &source]));
    let mut job = Job::run("-n 1 --checkpoint-every 200ms", &Program { path, args: String::new() });
    job.wait_for_checkpoints(4);
    job.stop();
}

#[test]
fn a_restored_rank_with_a_sanitizer_that_looks_for_leaks_exits() {
    for sanitizer in ["-fsanitize=leak", "-fsanitize=address"] {
        let scratch = tempfile::tempdir().unwrap();
        let (source, path) = (repository().join("tests/programs/errands.c"), scratch.path().join("program"));
        succeed(Command::new("mpicc.mpich").args([sanitizer, "-o"]).args([&path, &source]));
        let mut job = Job::run("-n 1 --checkpoint-every 200ms", &Program { path, args: String::new() });
        job.wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
        job.stop();
    }
}

#[test]
fn a_collector_can_scan_a_thread_that_it_has_stopped_inside_regrow() {
    Job::run("-n 1", &Program::new("collector.c", "")).finish().assert_passed();
}

#[test]
#[should_panic(expected = "the callback is not on the thread's stack")]
fn known_issue_a_collector_can_scan_the_stack_from_within_a_callback() {
    let said = Job::run("-n 1", &Program::new("collects_in_callback.c", "")).finish().stdout;
    assert!(said == "scanned\n", "{said}");
}

#[test]
#[should_panic(expected = "it was killed by signal 31")]
fn known_issue_a_program_runs_under_valgrind() {
    let args = Program::new("world_size.c", "").path.display().to_string();
    let job = Job::run("-n 1", &Program { path: "/usr/bin/valgrind".into(), args });
    assert_eq!(job.finish_or_report().stdout.trim(), "1");
}

/// That runtime makes all its system calls by instructions of its own.
#[test]
fn a_program_with_the_address_sanitizer_runs_if_that_accepts_the_order_of_libraries() {
    assert_size("4", SANITIZED, "--env ASAN_OPTIONS=detect_leaks=0:verify_asan_link_order=0");
}

#[test]
fn ranks_that_load_the_real_mpich_do_not_run_as_jobs_of_one() {
    let build = format!(
        "mpicc.mpich $S/world_size.c -Wl,--disable-new-dtags,-rpath,{MPICH} -o model
        printf '#!/bin/sh\\nexec env -u LD_PRELOAD %s/model\\n' $PWD >program; chmod +x program"
    );
    let outcome = run(&build, "", 15);
    assert!(outcome.stderr.contains("regrow-cannot-run-a-rank-that-loads-another-MPI"), "{}", outcome.stderr);
    assert_eq!(outcome.stdout, "");
}

/// Builds libraries of these names that end any process which loads them.
fn forbidden(names: &str) -> String {
    format!("for name in {names}; do cc -shared -fPIC $S/must_not_load.c -Wl,-soname,$name -o $name; done")
}

const BY_RPATH: &str = "-Wl,--no-as-needed,--disable-new-dtags,-rpath,$PWD";

#[test]
fn the_mpi_on_a_programs_rpath_is_not_loaded_even_after_a_script_has_replaced_ld_preload() {
    let build = format!(
        "mpifort.mpich $S/world_size.f90 -c; {}; mpifort.mpich world_size.o {BY_RPATH} lib*.12 -o program; {}",
        forbidden("libmpifort.so.12 libmpi.so.12"),
        forbidden("libmpichfort.so.12 libmpich.so.12")
    );
    assert_size("4", &build, "");
    assert_size("4", &build, "--protection off");
    let script = r"printf '#!/bin/sh\nLD_PRELOAD=libm.so.6 exec %s/model\n' $PWD >program; chmod +x program";
    assert_size("4", &format!("{build}; mv program model; {script}"), "");
}

#[test]
fn an_mpi_that_a_program_names_by_its_path_is_not_loaded() {
    let build = "cc -shared -fPIC $S/must_not_load.c -o libmpi.so.12.6.1; ln -s libmpi.so.12.6.1 libmpi.so
        mpicc.mpich $S/world_size.c -Wl,--no-as-needed $PWD/libmpi.so -o program";
    assert_size("4", build, "");
}

#[test]
fn the_network_libraries_that_mpichs_cxx_bindings_are_linked_with_are_not_loaded() {
    let build = format!(
        "{}; cc -shared {BY_RPATH} libucs.so.0 libfabric.so.1 -Wl,-soname,libmpicxx.so.12 -o libmpicxx.so.12
        mpicc.mpich $S/world_size.c {BY_RPATH},--allow-shlib-undefined libmpicxx.so.12 -o program",
        forbidden("libucs.so.0 libfabric.so.1")
    );
    assert_size("4", &build, "");
}

#[test]
fn a_library_that_brings_in_an_mpi_of_another_abi_draws_a_warning() {
    let build = format!(
        "echo 'void *MPI_F_STATUS_IGNORE;' | cc -shared -xc - -o libmpi.so.40
        cc -shared {BY_RPATH} libmpi.so.40 -o libsolver.so; mpicc.mpich $S/world_size.c {BY_RPATH} libsolver.so -o program"
    );
    let stderr = run(&build, "", 0).stderr;
    assert!(stderr.contains("libmpi.so.40, which is of an MPI with another ABI"), "{stderr}");
}
