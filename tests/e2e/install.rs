//! What `make install` leaves is enough to build and run programs, with no other MPI.

use regrow_tests::{Job, Program, repository, succeed};
use std::path::Path;
use std::process::Command;

#[test]
fn an_installed_regrow_builds_and_runs_c_cpp_and_fortran() {
    let scratch = tempfile::tempdir().unwrap();
    let prefix = scratch.path().join("prefix");
    // `-o release` installs what has been built, which is what the other tests run.
    let mut install = Command::new("make");
    succeed(
        install
            .args(["-o", "release", "install", &format!("PREFIX={}", prefix.display())])
            .current_dir(repository()),
    );

    let mut pkg_config = Command::new("pkg-config");
    pkg_config.args(["--cflags", "--libs", "mpich"]).env("PKG_CONFIG_LIBDIR", prefix.join("lib/pkgconfig"));
    let flags = succeed(&mut pkg_config);
    let cpp = scratch.path().join("hello.cpp");
    std::fs::write(&cpp, HELLO_CPP).unwrap();

    let build = |compiler: &Path, source: &Path, flags: &str, args: &str| {
        let path = scratch.path().join(source.file_stem().unwrap());
        succeed(Command::new(compiler).arg(source).args(flags.split_whitespace()).arg("-o").arg(&path));
        Program { path, args: args.into() }
    };
    let run = |program: &Program| Job::run_from(&prefix, "-n 10 --machines 5", program).finish();

    for (compiler, flags) in [(&*prefix.join("bin/mpicc"), "-O2"), (Path::new("cc"), &flags)] {
        let halo = build(compiler, &repository().join("bench/halo.c"), flags, "-s 2000 -p 500");
        run(&halo).assert_same_as(&halo.mpich_answer(10));
    }
    let coast = Program::coast_built_by(&prefix.join("bin/mpifort"), scratch.path(), "--tides 1 --cells 96");
    run(&coast).assert_same_as(&coast.mpich_answer(1));

    let hello = build(&prefix.join("bin/mpicxx"), &cpp, "", "");
    let mut mpiexec = Command::new(prefix.join("bin/mpiexec"));
    assert_eq!(succeed(mpiexec.args(["-n", "2"]).arg(&hello.path).current_dir(&scratch)), "of 2\nof 2\n");
}

#[test]
fn bash_completes_commands_and_their_options() {
    let script = regrow_tests::staged_build().join("share/bash-completion/completions/regrow");
    let complete = |words: &str| {
        let ask = r#"source "$0"; COMP_WORDS=(regrow $1); COMP_CWORD=$((${#COMP_WORDS[@]} - 1))
                     _regrow regrow "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}""#;
        succeed(Command::new("bash").args(["-c", ask]).arg(&script).arg(words))
    };
    assert_eq!(["d", "_", "kill tide --si"].map(complete), ["drain doctor demo\n", "\n", "--silent\n"]);
}

const HELLO_CPP: &str = r#"
#include <iostream>
#include <mpi.h>

int main(int argc, char **argv) {
    int size;
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    std::cout << "of " << size << std::endl;
    return MPI_Finalize();
}
"#;

#[test]
fn a_script_goes_up_from_a_linked_directory_as_the_users_shell_does() {
    let scratch = tempfile::tempdir().unwrap();
    let script = "mkdir -p home/input disk/input disk/run; echo home > home/input/name; echo disk > disk/input/name
        ln -s ../disk/run home/run; cd home/run; export PWD; \"$0\" run -n 1 -- sh -c 'cd ../input && cat name'";
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).arg(regrow_tests::staged_build().join("bin/regrow"));
    assert_eq!(succeed(shell.current_dir(&scratch).stdin(std::process::Stdio::null())).trim(), "home");
}
