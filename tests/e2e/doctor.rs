//! `regrow doctor`, with each fault really there: in a program, or on one of five computers behind an ssh.

use regrow_tests::{Program, output_of, repository, shared_library, staged_build, succeed};
use std::fs;
use std::process::Command;
use tempfile::TempDir;

const HOSTS: &str = "--host-list 10.9.0.1,10.9.0.2,10.9.0.3,10.9.0.4,10.9.0.5 --store store --job jobs/tide";
const SMALL: &str = "-n 5 --log-memory 16MiB";

struct Clinic(TempDir);

impl Clinic {
    /// With a sound program in `./model`, which needs `./libtide.so`.
    fn new() -> Clinic {
        let clinic = Clinic(TempDir::new().unwrap());
        clinic.shell(
            "mkdir jobs; echo 'int tide(void) { return 0; }' >tide.c; cc -shared -o libtide.so tide.c",
        );
        clinic.build("tide();", "-L. -ltide -Wl,-rpath,$PWD");
        clinic
    }

    fn shell(&self, script: &str) {
        succeed(Command::new("sh").args(["-ec", script]).current_dir(&self.0));
    }

    fn build(&self, statements: &str, flags: &str) {
        let source = format!("int main(void) {{ MPI_Init(0, 0); {statements} }}");
        fs::write(self.0.path().join("model.c"), source).unwrap();
        self.shell(&format!("mpicc.mpich -std=gnu89 -w -o model model.c {flags}"));
    }

    fn afflict(&self, host: u8, commands: &str) -> &Clinic {
        fs::write(self.0.path().join(format!("10.9.0.{host}.sh")), commands).unwrap();
        self
    }

    /// Each of `expected` is the start of a line, and something later in it. No other line is fatal.
    #[track_caller]
    fn assert_finds(&self, options: &str, expected: &[(&str, &str)]) -> String {
        let mut doctor = Command::new(repository().join("tests/programs/hosts.sh"));
        doctor.arg(staged_build().join("bin/regrow")).arg("doctor").args(options.split_whitespace());
        let output = output_of(doctor.args(["--", "./model"]).current_dir(&self.0));
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let lines =
            Vec::from_iter(said.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")));
        let fits =
            |line: &String, (start, later): &(&str, &str)| line.starts_with(start) && line.contains(later);
        for finding in expected {
            assert!(lines.iter().any(|line| fits(line, finding)), "no {finding:?} in:\n{said}");
        }
        let mut fatal = lines.iter().filter(|line| line.starts_with("FATAL")).peekable();
        assert_eq!(output.status.code(), Some(fatal.peek().is_some().into()), "{said}");
        assert!(fatal.all(|line| expected.iter().any(|finding| fits(line, finding))), "{said}");
        let litter = succeed(
            Command::new("find").args([".", "-name", ".regrow*", "-o", "-name", "tide"]).current_dir(&self.0),
        );
        assert_eq!(litter, "");
        said
    }
}

#[test]
fn sound_machines_pass_and_nothing_is_left_behind() {
    let passed = ["ok program", "ok machines", "ok system", "ok store", "ok files", "ok clocks", "ok ports"]
        .map(|line| (line, ""));
    Clinic::new().assert_finds(&format!("{SMALL} {HOSTS}"), &passed);
}

#[test]
fn what_will_be_chosen_is_said() {
    let said = [("note job", "choose --checkpoint-every"), ("note memory", "choose --log-memory")];
    Clinic::new().assert_finds("-n 5 --machines 5", &said);
}

#[test]
fn a_real_fortran_model_passes() {
    let clinic = Clinic::new();
    Program::coast("").copy_to(&clinic.0.path().join("model"));
    clinic.assert_finds(&format!("{SMALL} --machines 5"), &[("ok program", ""), ("warning job", "no spare")]);
}

#[test]
fn what_is_wrong_with_a_program_is_named() {
    let clinic = Clinic::new();
    clinic.shell(
        "for name in libmpi.so.20 libcuda.so.1; do cc -shared -Wl,-soname,$name -o $name tide.c; done
         cc -shared -Wl,--no-as-needed,-rpath,$PWD -o libsolver.so tide.c libmpi.so.20
         echo 'int MPI_Future(void) { return 0; }' >future.c; cc -shared -o libfuture.so future.c",
    );
    let linking = |library| format!("-Wl,--no-as-needed,-rpath,$PWD -L. -l:{library}");
    let finds = |expected: &[_]| clinic.assert_finds("--log-memory 16MiB", expected);

    clinic.build("MPI_Session_init(); MPI_Comm_spawn(); socket(); shm_open();", &linking("libcuda.so.1"));
    let warned = ["MPI_Session_init", "MPI_Comm_spawn", "network socket", "shared memory", "libcuda"];
    finds(&warned.map(|words| ("warning program", words)));
    clinic.build("", &linking("libmpi.so.20"));
    finds(&[("FATAL job", "Open MPI")]);
    clinic.build("", &linking("libsolver.so"));
    finds(&[("FATAL program", "Open MPI")]);
    clinic.build("MPI_Future();", &linking("libfuture.so"));
    clinic.shell("cp libtide.so libfuture.so");
    finds(&[("FATAL program", "defines MPI_Future")]);
    clinic.shell("echo 'int PMPI_Init(void) { return 0; } int main(void) { return PMPI_Init(); }' >own.c; cc -o model own.c");
    finds(&[("FATAL program", "has an MPI linked into it")]);
    clinic.shell("cc -static -o model own.c");
    finds(&[("FATAL job", "statically linked")]);
    clinic.shell("printf '#!/bin/sh\\ntouch tide\\n' >model");
    finds(&[("warning program", "is a script")]);
}

#[test]
fn machines_that_cannot_be_used_are_named_and_those_with_other_libraries_are_fit() {
    let (clinic, library) = (Clinic::new(), staged_build().join("lib/libmpi.so.12"));
    clinic.shell(&format!(
        "cc -shared -O2 -o other.so tide.c; cp {} later.so; echo >>later.so",
        library.display()
    ));
    clinic.afflict(1, "echo Permission denied >&2; exit 255").afflict(5, "mount --bind other.so libtide.so");
    clinic.afflict(4, &format!("mount --bind later.so {}", library.display()));
    clinic.assert_finds(&format!("{SMALL} {HOSTS}"), &[("FATAL machines 10.9.0.1:", "Permission denied")]);
    clinic.shell("rm libtide.so *.sh");
    clinic.assert_finds(
        &format!("{SMALL} {HOSTS}"),
        &[("FATAL program 10.9.0.1, 10.9.0.2", "cannot find libtide.so")],
    );
}

#[test]
fn limits_memory_and_clocks_are_those_that_a_daemon_would_have() {
    let (clinic, calendar) = (Clinic::new(), shared_library("libraries/fast_calendar.c"));
    clinic.afflict(1, "ulimit -n 512").afflict(2, "ulimit -t 600; ulimit -f 20000; ulimit -v 8000000");
    clinic.afflict(3, &format!("export LD_PRELOAD={}", calendar.display()));
    let group = "mount -t tmpfs groups /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
                 tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes";
    clinic.afflict(4, &format!("{group} <<END\n20000000\nEND"));
    clinic.afflict(5, "taskset -cp $(taskset -cp $$ | grep -o '[0-9]*$') $$");
    clinic.assert_finds(
        &format!("{SMALL} {HOSTS}"),
        &[
            ("FATAL limits 10.9.0.1:", "ulimit -Hn"),
            ("warning limits", "ulimit -t"),
            ("FATAL limits 10.9.0.2:", "ulimit -f"),
            ("warning limits", "ulimit -v"),
            ("FATAL clocks 10.9.0.3:", "NTP"),
            ("FATAL memory 10.9.0.4:", "19.1 MiB is available"),
            ("warning cpus", "10.9.0.5"),
        ],
    );
}

#[test]
fn disks_that_are_small_unwritable_shared_or_not_shared_are_named() {
    let clinic = Clinic::new();
    clinic.afflict(1, "mount -o remount,size=20m store").afflict(2, "mount -o remount,ro store");
    clinic.afflict(3, "umount store").afflict(4, "umount store").afflict(5, "mount -t tmpfs own jobs");
    clinic.assert_finds(
        &format!("{SMALL} {HOSTS} --rank-memory 8MiB --checkpoint-every 1us --checkpoints-in store"),
        &[
            ("FATAL store 10.9.0.1:", "checkpoints need 48.0 MiB"),
            ("FATAL store 10.9.0.2:", "Read-only"),
            ("warning store 10.9.0.3, 10.9.0.4:", "other computers see"),
            ("warning store", "faster disk"),
            ("FATAL files 10.9.0.5:", "does not share"),
        ],
    );
    let too_large = [("FATAL memory", "need"), ("FATAL store", "need"), ("FATAL files", "archives need")];
    clinic.assert_finds("--rank-memory 500TiB --archive-every 1h --checkpoints-in store", &too_large);
}

#[test]
fn a_store_is_sized_for_shares_unless_whole_copies_are_asked_for() {
    let clinic = Clinic::new();
    clinic.afflict(1, "mount -o remount,size=20m store");
    for (copies, need) in [("coded", "checkpoints need 80.0 MiB"), ("whole", "checkpoints need 144.0 MiB")] {
        let options = format!("{SMALL} {HOSTS} --rank-memory 24MiB --copies {copies} --checkpoints-in store");
        clinic.assert_finds(&options, &[("FATAL store 10.9.0.1:", need)]);
    }
}

#[test]
fn a_machine_with_no_disk_is_warned_of_if_its_checkpoints_fit_in_memory_only_compressed() {
    let clinic = Clinic::new();
    let memory = "echo 'MemAvailable: 2097152 kB' >meminfo && mount --bind meminfo /proc/meminfo";
    clinic.afflict(1, &format!("mount -o remount,size=20m store && {memory}"));
    let found = [("warning memory 10.9.0.1:", "unless their checkpoints compress")];
    clinic.assert_finds(&format!("{SMALL} {HOSTS} --rank-memory 512MiB"), &found);
    clinic.assert_finds(
        &format!("{SMALL} {HOSTS} --rank-memory 800MiB"),
        &[("FATAL memory 10.9.0.1:", "needed")],
    );
}

#[test]
fn ports_that_are_taken_or_closed_are_named() {
    let clinic = Clinic::new();
    let drop = |rule| {
        format!("nft 'table ip t {{ chain c {{ type filter hook input priority 0; {rule} drop; }}; }}'")
    };
    clinic.afflict(1, &drop("ip saddr 10.9.0.2 udp dport 20000-32767"));
    clinic.afflict(3, &drop("meta l4proto tcp meta length > 1000"));
    clinic.afflict(5, "ip address flush dev eth");
    clinic.assert_finds(
        &format!("{SMALL} {HOSTS}"),
        &[
            ("FATAL ports 10.9.0.2:", "cannot reach 10.9.0.1 by UDP"),
            ("FATAL ports 10.9.0.1, 10.9.0.2, 10.9.0.4:", "cannot reach 10.9.0.3 by TCP"),
            ("FATAL ports this machine", "cannot reach 10.9.0.3"),
            ("FATAL ports 10.9.0.5:", "cannot listen"),
        ],
    );
}

#[test]
fn a_kernel_that_is_too_old_or_cannot_restore_a_process_is_fatal() {
    let (clinic, preload) =
        (Clinic::new(), format!("export LD_PRELOAD={}", shared_library("old_kernel.c").display()));
    clinic.afflict(2, &format!("{preload} REFUSED_PRCTL=59"));
    // This one says that it can set a process's bounds, and only a real restore shows that it cannot.
    clinic.afflict(4, &format!("{preload} REFUSED_PRCTL=35 REFUSED_OPERATION=14"));
    let expected =
        [("FATAL system 10.9.0.2", "Linux 5.11"), ("FATAL system 10.9.0.4", "could not be restored")];
    clinic.assert_finds(&format!("{SMALL} {HOSTS}"), &expected);
}

#[test]
fn a_limit_on_files_that_leaves_no_room_for_the_ranks_of_lost_machines_draws_a_warning() {
    let clinic = Clinic::new();
    clinic.afflict(1, "ulimit -n 1024");
    let warning = ("warning limits 10.9.0.1:", "to take over from lost machines");
    clinic.assert_finds(&format!("-n 210 --log-memory 1MiB {HOSTS}"), &[warning]);
}

#[test]
fn what_run_refuses_is_fatal() {
    let clinic = Clinic::new();
    let finds =
        |options, expected| clinic.assert_finds(&format!("--log-memory 16MiB {options}"), &[expected]);
    finds("--job jobs/tide --store jobs/tide/store", ("FATAL job", "lies in the job directory"));

    clinic.shell("mkdir -p -m 700 store/m0");
    let used = fs::File::open(clinic.0.path().join("store/m0")).unwrap();
    used.lock().unwrap();
    finds("--machines 1 --store store", ("FATAL store", "another daemon is using it"));

    for line in ["/bin/no-shell", "/usr/bin/env no-shell"] {
        clinic.shell(&format!("echo '#!{line}' >model"));
        finds("", ("FATAL program", "no-shell, which cannot be run"));
    }
}
