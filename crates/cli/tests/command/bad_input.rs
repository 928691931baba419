//! Bad input gets one clear message and code 2, and leaves nothing running.

use crate::sandbox::{Outcome, Sandbox};
use std::fs::File;
use std::net::TcpListener;

#[track_caller]
fn assert_refused(sandbox: &Sandbox, line: &str, words: &str) {
    let outcome = sandbox.run(line);
    assert_eq!((outcome.code, outcome.stdout.as_str()), (Some(2), ""), "{outcome:?}");
    assert!(outcome.stderr.starts_with("regrow: ") && outcome.stderr.lines().count() == 1, "{outcome:?}");
    assert!(outcome.stderr.contains(words), "{outcome:?}");
    assert!(!sandbox.has_processes());
}

#[test]
fn a_program_that_cannot_be_run() {
    let sandbox = Sandbox::new();
    sandbox.shell("echo text > notes; echo text > marked; chmod +x marked");
    assert_refused(&sandbox, "regrow run -- ./model", "cannot find the program");
    assert_refused(&sandbox, "mpiexec -n 2 no-such-model", "in PATH");
    assert_refused(&sandbox, "regrow run -- ./notes", "not executable");
    assert_refused(&sandbox, "regrow run -- ./marked", "neither a Linux executable");
    assert_refused(&sandbox, "regrow run -- ./lib", "not a file");
    sandbox.shell(r"printf '#!/bin/sh\r\n' | tee windows >srun; chmod +x windows srun");
    assert_refused(&sandbox, "regrow run -- ./windows", "line ends of Windows");
    assert_refused(&sandbox, "regrow run -- ./srun true", "is a launcher");
}

#[test]
fn several_programs_in_one_job() {
    let sandbox = Sandbox::new();
    for command in ["regrow init job -n 1 --", "regrow run -n 1 --", "mpiexec -n 1"] {
        for (second, words) in [
            ("", "a program is missing"),
            ("-n 2", "a program is missing"),
            ("-n 0 true", "in the options of true"),
            ("-n 1048576 true", "ranks in all"),
            ("--cwd nowhere true", "is not a directory"),
            ("no-such-model", "in PATH"),
        ] {
            assert_refused(&sandbox, format!("{command} true : {second}").trim_end(), words);
        }
    }
}

#[test]
fn a_program_that_cannot_load_regrows_library() {
    let sandbox = Sandbox::new();
    sandbox.write("main.c", "int main(void) { return 0; }");
    sandbox.write("start.c", "void _start(void) { for (;;); }");
    sandbox.shell(
        "cc -shared -fPIC -Wl,-soname,libmpi.so.20 main.c -o other.so
         cc main.c -Wl,--no-as-needed ./other.so -o foreign
         cc -static -nostdlib start.c -o sealed",
    );
    assert_refused(&sandbox, "regrow run -- ./foreign", "linked to Open MPI");
    assert_refused(&sandbox, "regrow run -- ./sealed", "statically linked");
    sandbox.shell("rm lib/libmpi.so.12");
    assert_refused(&sandbox, "regrow run -- true", "library is missing");
}

#[test]
fn machines_that_cannot_hold_the_job() {
    let sandbox = Sandbox::new();
    sandbox.write("hosts", "127.0.0.1\n127.0.0.2:many\n");
    assert_refused(&sandbox, "regrow run --hosts hosts -- true", "line 2");
    assert_refused(&sandbox, "regrow run --hosts absent -- true", "cannot read the hosts file");
    assert_refused(&sandbox, "regrow run --machines 4 -- true", "k = 3 needs 5");
    assert_refused(&sandbox, "regrow run -k 2 -- true", "k = 2 needs 3");
    assert_refused(&sandbox, "regrow run --spares 2 -- true", "go with --machines");
    assert_refused(&sandbox, "regrow run --machines 5 --racks 6 -- true", "6 racks");
}

#[test]
fn too_few_descriptors() {
    let sandbox = Sandbox::new();
    sandbox.shell("ulimit -n 512; bin/regrow run -- true 2>said || test $? = 2; grep -q 'ulimit -Hn' said");
}

#[test]
fn too_little_log_memory() {
    let sandbox = Sandbox::new();
    assert_refused(&sandbox, "regrow run --log-memory 512KiB -- true", "1024KiB");
    assert_refused(&sandbox, "regrow run -n 1024 --log-memory 2MiB -- true", "4096KiB");
}

#[test]
fn an_unwritable_store() {
    for verb in ["run --job", "init"] {
        let sandbox = Sandbox::new();
        assert_refused(&sandbox, &format!("regrow {verb} job --store /proc/store -- true"), "the store");
        assert!(!sandbox.path("job").exists());
    }
}

#[test]
fn a_port_in_use() {
    let sandbox = Sandbox::new();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    sandbox.write("hosts", &format!("127.0.0.1 port={}", taken.local_addr().unwrap().port()));
    assert_refused(&sandbox, "regrow run --hosts hosts -- true", "in use");
    assert_eq!(sandbox.run("regrow init job --store store --hosts hosts -- true").code, Some(0));
    assert_refused(&sandbox, "regrow node job --name 127.0.0.1", "in use");
}

#[test]
fn a_host_that_ssh_cannot_reach() {
    let sandbox = Sandbox::new();
    sandbox.shell(
        r"printf '#!/bin/sh\nshift 4; echo No route to $1 >&2; exit 255\n' > bin/ssh; chmod +x bin/ssh",
    );
    // The console dials this address too. It is not local, and without an interface no packet can go to it.
    sandbox.write("hosts", "fe80::1");
    let outcome = sandbox.run("regrow run --job job --hosts hosts -- true");
    assert!(outcome.code == Some(2) && outcome.stderr.contains("No route to fe80::1"), "{outcome:?}");
    assert!(!sandbox.has_processes());
}

#[test]
fn a_job_directory_that_is_in_use_or_is_none() {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job --machines 5 -- true").code, Some(0));
    assert_refused(&sandbox, "regrow run --job job --machines 5 -- true", "already holds a job");
    assert_refused(&sandbox, "regrow init lib -- true", "not empty");
    assert_refused(&sandbox, "regrow node job --name stranger", "--address");
    assert_refused(&sandbox, "regrow node job --name ../m0", "not a machine's name");
    for verb in ["attach", "status", "events"] {
        assert_refused(&sandbox, &format!("regrow {verb} lib"), "not a job directory");
    }
}

#[test]
fn sizes_that_no_machine_has() {
    let sandbox = Sandbox::new();
    sandbox.write("hosts", "127.0.0.1:4294967295\n");
    assert_refused(&sandbox, "regrow init job --hosts hosts -- true", "4294967295 ranks");
    assert_refused(&sandbox, "regrow init job --log-memory 256TiB -- true", "too large");
}

#[test]
fn a_rack_that_is_too_large_to_lose_is_warned_of() {
    for (racks, is_too_large) in [("big big big big big b c", true), ("big big big big b b c", false)] {
        let sandbox = Sandbox::new();
        let host = |(at, rack)| format!("127.78.0.{at} rack={rack}\n");
        std::fs::write(sandbox.path("hosts"), String::from_iter((1..).zip(racks.split(' ')).map(host)))
            .unwrap();
        let outcome = sandbox.run("regrow init job --hosts hosts --store store -- true");
        assert_eq!(outcome.code, Some(0), "{outcome:?}");
        assert_eq!(outcome.stderr.contains("the loss of rack big would halt"), is_too_large, "{outcome:?}");
    }
}

#[test]
fn a_time_or_a_size_without_a_unit_is_refused_by_every_command_with_the_fix() {
    let sandbox = Sandbox::new();
    for (line, fix) in [
        ("regrow run --archive-every 30 -- true", "30m for minutes"),
        ("regrow resume job --archive-every 30", "30m for minutes"),
        ("regrow top job --every 30", "30s for seconds"),
        ("regrow init job --log-spill 4000 -- true", "4000MiB"),
        ("regrow doctor --rank-memory 4000 -- true", "4000MiB"),
    ] {
        let outcome = sandbox.run(line);
        assert!(outcome.code == Some(2) && outcome.stderr.contains(fix), "{line}: {outcome:?}");
    }
}

#[test]
fn a_store_on_a_file_system_that_is_no_disk_of_this_computer_draws_a_warning() {
    let sandbox = Sandbox::new();
    for (job, store, is_warned) in [("a", "/proc/store", true), ("b", "/dev/shm/store", false)] {
        let outcome = sandbox
            .run(&format!("regrow init {job} -k 1 --host-list 192.0.2.1,192.0.2.2 --store {store} -- true"));
        let has_warning = outcome.stderr.contains("seems to be on a shared file system");
        assert_eq!((outcome.code, has_warning), (Some(0), is_warned), "{outcome:?}");
    }
}

#[test]
fn a_command_whose_answer_cannot_be_written_says_so_and_fails() {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job -n 1 --machines 1 -- true").code, Some(0));
    let questions = ["status job", "events job --json", "top job --once", "report job -o -", "targets job"];
    for line in questions.into_iter().chain(["completions bash", "--help", "--version"]) {
        let mut command = sandbox.command(&format!("regrow {line}"));
        let outcome = Outcome::from(command.stdout(File::create("/dev/full").unwrap()).output().unwrap());
        assert!(outcome.code == Some(1) && outcome.stderr.contains("No space left"), "{line}: {outcome:?}");

        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        assert_eq!(command.stdout(writer).output().unwrap().status.code(), Some(0), "{line}");
    }
}

#[test]
fn a_refused_run_leaves_no_job_directory() {
    let sandbox = Sandbox::new();
    sandbox.shell(
        r"mkdir -m 700 store store/m0; echo '#!/bin/no-shell' >script; printf '#!/bin/sh\nexit 255' >bin/ssh
          chmod +x script bin/ssh",
    );
    let used = File::open(sandbox.path("store/m0")).unwrap();
    used.lock().unwrap();
    for (rest, words) in [
        ("--machines 1 --store store true", "another daemon is using it"),
        ("--store job/store true", "lies in the job directory"),
        ("./script", "needs the interpreter /bin/no-shell"),
        ("--host-list fe80::1 true", "ssh could not run a daemon"),
    ] {
        let outcome = sandbox.run(&format!("regrow run --job job {rest}"));
        assert!(outcome.code == Some(2) && outcome.stderr.contains(words), "{outcome:?}");
        assert!(!sandbox.path("job").exists(), "{rest}");
    }
    sandbox.shell("mkdir job");
    assert_eq!(sandbox.run("regrow run --job job --host-list fe80::1 true").code, Some(2));
    assert_eq!(sandbox.path("job").read_dir().unwrap().count(), 0);
}
