//! A file server that gives errors for a while, and whose client drops what had not been synced.

use regrow_tests::{Cluster, Job, Program};

/// Regrow takes any file system that it does not know for a shared one.
fn with_outage_in(what: &str) -> Cluster {
    let mut cluster =
        Cluster::init("-n 1 --machines 1 --checkpoint-every 1h", &Program::new("outage.c", what));
    cluster.boot_after("m0", "mkdir server && mount -t ramfs server server").boot_all();
    cluster
}

#[test]
fn writes_that_a_failed_sync_has_dropped_are_made_again() {
    with_outage_in("sync").finish().assert_passed();
}

#[test]
fn writes_that_a_failed_write_has_dropped_are_made_again() {
    with_outage_in("write").finish().assert_passed();
}

#[test]
fn a_read_of_a_scratch_file_waits() {
    with_outage_in("read-scratch").finish().assert_passed();
}

#[test]
fn a_stat_and_an_open_that_changes_nothing_wait_out_an_outage() {
    for what in ["stat", "open"] {
        with_outage_in(what).finish().assert_passed();
    }
}

#[test]
fn an_outage_of_two_minutes_is_waited_out_at_the_first_look_too() {
    let stdout = with_outage_in("first-look").finish().stdout;
    assert!(stdout.contains("it has found the file"), "the outage has reached the program");
}

fn assert_looks_wait(program: &Program) {
    let mut cluster = Cluster::init("-n 1 --machines 1 --checkpoint-every 1h", program);
    cluster.boot_all();
    let stdout = cluster.finish().stdout;
    for how in ["stat", "access", "open", "list"] {
        assert!(stdout.contains(&format!("{how} has found it")), "the outage was not waited out: {stdout}");
    }
}

#[test]
fn a_scripts_look_at_a_file_waits_out_an_outage() {
    assert_looks_wait(&Program::new("outage.c", "looking").through("wrappers.sh"));
}

#[test]
fn a_childs_look_at_a_file_waits_out_an_outage() {
    assert_looks_wait(&Program::new("outage.c", "children"));
}

#[test]
fn a_childs_read_of_an_open_file_waits_out_an_outage() {
    let mut cluster = Cluster::init("-n 1 --machines 1", &Program::new("outage.c", "children"));
    cluster.boot_all();
    assert!(cluster.finish().stdout.contains("read has found it"), "the outage has reached the child");
}

/// One job whose rank runs `command`, and then one whose script does. In it, `$0` is the program.
fn in_a_child_and_a_script(command: &str) -> impl Iterator<Item = Cluster> {
    let programs =
        [Program::new("outage.c", "command"), Program::new("outage.c", "commanding").through("wrappers.sh")];
    programs.into_iter().map(move |program| {
        let mut cluster = Cluster::init("-n 1 --machines 1 --checkpoint-every 1h", &program);
        std::fs::write(cluster.path("command"), command).unwrap();
        cluster.boot_all();
        cluster
    })
}

fn assert_changes_wait(hows: &str, contents: &str) {
    for cluster in in_a_child_and_a_script(&format!(r#"for how in {hows}; do "$0" change $how; done"#)) {
        let outcome = cluster.finish();
        for how in hows.split(' ') {
            assert!(outcome.stdout.contains(&format!("{how} has been made")), "{}", outcome.stdout);
        }
        assert_eq!(outcome.read("file"), contents);
    }
}

#[test]
fn a_commands_call_that_can_be_repeated_waits_out_an_outage() {
    assert_changes_wait("create write-synced close-synced lock exec", "line\n");
}

#[test]
fn a_commands_call_that_cannot_be_repeated_waits_before_it_is_made() {
    assert_changes_wait("mkdir-away write-away append-away", "line\nline\n");
}

#[test]
fn a_command_waits_for_the_source_of_a_copy_and_for_a_second_name() {
    assert_changes_wait("write-away copy-away rename-away", "line\n");
}

#[test]
fn a_commands_call_that_cannot_be_repeated_halts_the_job_if_it_fails() {
    for how in ["mkdir", "write", "append-synced", "close"] {
        for cluster in in_a_child_and_a_script(&format!(r#""$0" change {how}"#)) {
            let stderr = cluster.finish_with(70).stderr;
            assert!(stderr.contains("may have been lost or made in part"), "{stderr}");
        }
    }
}

/// The call that meets the outage is the script's first change, so nothing else can have raised the fence.
#[test]
fn an_outage_during_the_checks_does_not_let_a_script_append_twice_or_remove_a_newer_file() {
    for how in ["append", "remove"] {
        let program = Program::new("outage.c", "looking").through("starting.sh");
        let mut job = Job::init("-n 1 --machines 1 --checkpoint-every 1h", &program);
        let script = format!(
            r#""$1" late {how}; echo waiting; until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; "$@""#
        );
        std::fs::write(job.path("script"), script).unwrap();
        std::fs::write(job.path("file"), "").unwrap();
        job.start_nodes(1).attach().wait_for_line("waiting");
        std::fs::write(job.path("file"), "line\n").unwrap();
        job.kill_rank(0).tell("go");
        let outcome = job.assert_halts(&[
            "it failed before its first checkpoint, and `outage.c.out` had changed",
            "file.",
        ]);
        assert_eq!(outcome.read("file"), "line\n", "{how}");
    }
}

/// Until then, nothing shows that it needs the lease.
#[test]
fn a_write_waits_until_its_checks_can_see_the_file() {
    for cluster in in_a_child_and_a_script(r#""$0" late append"#) {
        let stdout = cluster.finish().stdout;
        assert!(stdout.contains("append has been made"), "{stdout}");
    }
}

/// The kernel gives `EIO` for it.
#[test]
fn a_program_that_has_been_cut_short_is_no_outage() {
    let cut =
        r#"head -c $(grep -abo /ld-linux /bin/echo | head -1 | cut -d: -f1) /bin/echo >tool; chmod +x tool"#;
    for cluster in in_a_child_and_a_script(&format!("{cut}; ./tool || echo fallback")) {
        assert!(cluster.finish().stdout.contains("fallback"));
    }
}

/// None of its calls comes through Regrow.
const UNWATCHED_READ: &str = r#"exec bash -c 'exec 1009<&-; exec "$0" beside read' "$0""#;

fn output_of_an_unwatched_read() -> String {
    in_a_child_and_a_script(&format!("unset LD_PRELOAD; {UNWATCHED_READ}")).next().unwrap().finish().stdout
}

#[test]
fn an_outage_gives_its_error_to_an_unwatched_command_as_under_mpich() {
    let (directory, program) = (tempfile::tempdir().unwrap(), Program::new("outage.c", "command"));
    std::fs::write(directory.path().join("command"), UNWATCHED_READ).unwrap();
    let mut mpich = std::process::Command::new("mpiexec.mpich");
    mpich.args(["-n", "1"]).arg(&program.path).arg(&program.args).current_dir(&directory);
    let stdout = output_of_an_unwatched_read();
    assert!(stdout.contains("read has missed it"), "{stdout}");
    assert_eq!(stdout, regrow_tests::succeed(&mut mpich));
}

/// A known issue. Until it ends, an outage looks the same.
#[test]
#[should_panic(expected = "the rank waits as in an outage")]
fn known_issue_a_mount_that_has_never_answered_gives_the_program_its_error() {
    assert_is_passed_over("dead");
}

/// A known issue, likewise.
#[test]
#[should_panic(expected = "the rank waits as in an outage")]
fn known_issue_a_dead_mount_behind_a_symbolic_link_gives_the_program_its_error() {
    assert_is_passed_over("linked");
}

/// A known issue, likewise. Python's `subprocess` tries each directory of `PATH` so. An alarm ends the wait.
#[test]
#[should_panic(expected = "the command waits as in an outage")]
fn known_issue_a_command_that_is_sought_on_a_dead_mount_fails_at_once() {
    let cluster = in_a_child_and_a_script(r#""$0" change exec-dead || echo "ended with $?""#).next().unwrap();
    let stdout = cluster.finish().stdout;
    assert!(!stdout.contains("ended with 142"), "the command waits as in an outage");
    assert!(stdout.contains("exec-dead has failed"), "{stdout}");
}

/// This does not wait for the halt, which the warning announces.
fn assert_is_passed_over(what: &str) {
    let mut cluster = with_outage_in(what);
    let is_waiting = cluster.wait("a warning", |job| {
        let said = std::fs::read_to_string(job.path("console.err")).unwrap();
        let is_waiting = said.contains("will try for up to five minutes");
        (is_waiting || job.has_ended()).then_some(is_waiting)
    });
    drop(cluster);
    assert!(!is_waiting, "the rank waits as in an outage");
}

/// This waits for five minutes.
#[test]
fn a_rank_moves_to_a_spare_if_its_machines_mount_gives_errors_for_good() {
    let mut cluster = Cluster::init("-n 1 --machines 3 --spares 1 -k 2", &Program::new("outage.c", "dying"));
    cluster.boot_after("m0", "mkdir server && mount -t ramfs server server").boot_all().give_cores_back();
    cluster.wait("the job to end", |job| job.has_ended().then_some(()));
    let stderr = std::fs::read_to_string(cluster.path("console.err")).unwrap();
    assert!(!stderr.contains("halted"), "one machine's mount has halted the job: {stderr}");
    cluster.may_restart([0]);
    let outcome = cluster.finish();
    outcome.assert_passed();
    assert_ne!(outcome.status.ranks[0].machine.as_deref(), Some("m0"));
}

/// This waits for five minutes too.
#[test]
fn a_successor_moves_on_from_a_spare_whose_mount_is_dead() {
    let options = "-n 1 --machines 3 --spares 1 -k 2 --checkpoint-every 1h";
    let mut cluster = Cluster::init(options, &Program::new("outage.c", "hold"));
    cluster.shell("mkdir shared server && mount -t ramfs shared shared");
    cluster.boot_all().give_cores_back();
    cluster.wait_for_line("holding");
    ["m1", "m2", "m3"].iter().for_each(|name| _ = cluster.shell_on(name, "mount -t ramfs server server"));
    cluster.crash(&["m0"]).wait("a warning", |job| {
        let said = std::fs::read_to_string(job.path("console.err")).unwrap();
        (said.contains("will try for up to five minutes") || job.has_ended()).then_some(())
    });
    ["m1", "m2", "m3"].iter().for_each(|name| _ = cluster.shell_on(name, "umount server"));
    cluster.may_restart([0]);
    cluster.tell("stop");
    let outcome = cluster.finish();
    assert!(outcome.stdout.contains("holding") && outcome.status.ranks[0].incarnation == 2);
}

fn assert_moves_on(every: &str, program: Program) {
    let options = format!("-n 1 --machines 3 --spares 1 -k 2 --checkpoint-every {every}");
    let mut cluster = Cluster::init(&options, &program);
    cluster.shell("mkdir shared && mount -t ramfs shared shared && ln -s shared/notes");
    // Replay goes back to a file only if it is protected. So would a restore, which has a wait of its own.
    let mode = if every == "1h" { "a-w" } else { "u+w" };
    cluster.shell(&format!("seq 1000000 >shared/input && chmod {mode} shared/input"));
    if program.args == "unkept" {
        cluster.shell("touch job/reads");
    }
    cluster.boot_all().give_cores_back();
    cluster.wait_for_line("holding");
    if every != "1h" {
        let count = cluster.status().ranks[0].checkpoints;
        cluster.wait_for_checkpoints(count + 2);
    }
    let others = ["m1", "m2", "m3"];
    let dead = "mount -n -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 dead shared 3<>/dev/fuse";
    others.iter().for_each(|name| _ = cluster.shell_on(name, dead));
    // What was read of a small input is kept, so its replay needs no mount.
    if program.args == "input" {
        cluster.crash(&["m0"]).wait_for_recovery();
        cluster.may_restart([0]).tell("stop");
        return assert_eq!(cluster.finish().status.ranks[0].incarnation, 1);
    }
    cluster.crash(&["m0"]).wait_for_warning("will try for up to five minutes");
    let status = cluster.wait_to_see("the successor", |status| status.ranks[0].incarnation == 1);
    let home = status.ranks[0].machine.clone().unwrap();
    others
        .iter()
        .filter(|&&name| name != home)
        .for_each(|name| _ = cluster.shell_on(name, "umount -n -l shared"));
    cluster.may_restart([0]).tell("stop");
    assert_eq!(cluster.finish().status.ranks[0].incarnation, 2);
}

/// The jobs wait for their five minutes together.
#[test]
fn a_successor_moves_on_from_a_dead_mount_that_it_needs_for_an_input_a_mapping_or_its_script() {
    if std::fs::File::options().write(true).open("/dev/fuse").is_err() {
        return eprintln!("skipped: /dev/fuse cannot be opened");
    }
    let program = |what| Program::new("outage.c", what);
    std::thread::scope(|scope| {
        scope.spawn(|| assert_moves_on("1h", program("input")));
        scope.spawn(|| assert_moves_on("1h", program("unkept")));
        scope.spawn(|| assert_moves_on("1h", program("mapped")));
        scope.spawn(|| assert_moves_on("1s", program("mapped")));
        scope.spawn(|| assert_moves_on("1s", program("private").through("wrappers.sh")));
    });
}

#[test]
fn a_successor_that_is_captured_first_does_not_wait_for_that_mount_in_silence() {
    let options = "-n 1 --machines 3 --spares 1 -k 2 --checkpoint-every 1s --env BUSY=1";
    let mut cluster = Cluster::init(options, &Program::new("outage.c", "private").through("wrappers.sh"));
    cluster
        .shell("mkdir shared && mount -t ramfs shared shared && ln -s shared/notes && seq 9 >shared/input");
    if std::fs::File::options().write(true).open("/dev/fuse").is_err() {
        return eprintln!("skipped: /dev/fuse cannot be opened");
    }
    let count = cluster.boot_all().wait_for_line("holding").status().ranks[0].checkpoints;
    cluster.wait_for_checkpoints(count + 2);
    let dead = "mount -n -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 dead shared 3<>/dev/fuse";
    ["m1", "m2", "m3"].iter().for_each(|name| _ = cluster.shell_on(name, dead));
    let warns = |job: &mut Job| job.has_warned_of("will try for up to five minutes");
    assert!(cluster.crash(&["m0"]).comes_promptly(60, warns), "the successor waits in silence");
}

/// A known issue. The mount might yet deliver the write, after a successor has gone further.
#[test]
#[should_panic(expected = "one machine's mount has halted the job")]
fn known_issue_a_rank_with_a_write_under_way_leaves_a_machine_whose_mount_has_failed() {
    let program = Program::new("outage.c", "dying-append");
    let mut cluster = Cluster::init("-n 1 --machines 3 --spares 1 -k 2", &program);
    cluster.shell("mkdir shared && mount -t ramfs shared shared");
    cluster.boot_after("m0", "mkdir server && mount -t ramfs server server").boot_all();
    cluster.wait("the job to end", |job| job.has_ended().then_some(()));
    let stderr = std::fs::read_to_string(cluster.path("console.err")).unwrap();
    drop(cluster);
    assert!(!stderr.contains("log could not be stored"), "one machine's mount has halted the job");
}

/// The program counts its own calls to `sync`. With these addresses, the machines count as different computers.
#[test]
fn every_file_system_is_synced_after_an_unwatched_program() {
    let program = Program::new("limits.c", "unwatched-synced");
    let mut cluster = Cluster::init("-n 2 -k 1 --host-list 10.9.0.1,10.9.0.2", &program);
    cluster.shell("ip address add 10.9.0.1/24 dev lo && ip address add 10.9.0.2/24 dev lo");
    cluster.boot_all().tell("stop");
    cluster.finish();
}

#[test]
fn a_failed_write_to_a_scratch_file_halts_the_job() {
    let stderr = with_outage_in("write-scratch").finish_with(70).stderr;
    assert!(stderr.contains("server/file could not be stored"), "{stderr}");
}

#[test]
fn a_failed_sync_of_an_append_halts_the_job() {
    let stderr = with_outage_in("append").finish_with(70).stderr;
    assert!(stderr.contains("server/file could not be stored"), "{stderr}");
}

#[test]
fn a_restore_waits_for_the_program_and_its_kept_copy() {
    let mut cluster = Cluster::run_orphans("-n 3 --machines 3 --spares 1 -k 2");
    let status = cluster.fail_opens("m3", "/programs/orphans").lose(&["m1"]).wait_for_recovery();
    assert_eq!((status.ranks_on("m3"), status.ranks[1].incarnation), (vec![1], 1));
    assert!(cluster.has_outlasted_errors("m3"));
    cluster.end_orphans();
}

#[test]
fn a_start_waits_for_the_working_directory() {
    let mut cluster = Cluster::init("-n 1 --machines 1", &Program::new("chatter.c", "10"));
    cluster.fail_opens("m0", "the working directory").boot("m0").attach();
    cluster.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(cluster.has_outlasted_errors("m0"));
    cluster.finish_with(0);
}

#[test]
fn a_start_outlasts_an_error_that_the_dynamic_loader_meets() {
    let program = Program::new("uninitialized.c", "").path.display().to_string();
    let mut job = Job::run("-n 1 --machines 5", &Program::new("unreadable.c", &program));
    job.wait_for_line("ready").tell("errors").kill_rank(0).tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    let stderr = std::fs::read_to_string(job.path("console.err")).unwrap();
    if stderr.contains("diverged") {
        drop(job);
        panic!("one error has halted the job: {stderr}");
    }
    job.finish();
}

#[test]
fn a_stop_waits_for_the_job_directory() {
    let mut cluster = Cluster::run_orphans("-n 3 --machines 3 -k 2");
    let (code, stderr) = cluster.fail_opens("m1", "job/archives/").command("stop job");
    assert!(code == 75 && cluster.has_outlasted_errors("m1"), "{stderr}");
    cluster.finish_with(75);
}

#[test]
fn the_note_that_the_job_has_ended_waits_for_the_job_directory() {
    let mut cluster = Cluster::init("-n 1 --machines 1", &Program::new("chatter.c", "10"));
    cluster.fail_opens("m0", "job/views/").boot("m0");
    let farewells = cluster.path("job/farewells");
    cluster.wait("the daemon's farewell", |_| farewells.exists().then_some(()));
    assert!(cluster.has_outlasted_errors("m0"));
    cluster.attach();
    cluster.finish_with(0);
}

#[test]
#[should_panic(expected = "may have been lost or made in part")]
fn known_issue_a_commands_mkdir_outlasts_one_error_of_the_file_server() {
    for mut cluster in in_a_child_and_a_script(r#""$0" change mkdir"#) {
        cluster.wait("the job to end", |job| job.has_ended().then_some(()));
        assert!(!cluster.stderr().contains("halted"), "{}", cluster.stderr());
        cluster.finish();
    }
}
