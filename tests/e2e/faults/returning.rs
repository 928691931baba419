//! Machines that come back before their file server, or their address, does.

use regrow_tests::{Cluster, Job, Program, Way, staged_build};
use rustix::fs::OFlags;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

const WITH_A_SPARE: &str = "-n 5 --machines 5 --spares 1 --failure-timeout 1s";
const NOT_YET: &str = "cannot start yet";
const UP: &str = "is up as";

/// The others give m1 up, and it hears of that while it alone sees nothing in `directory`.
fn return_without(cluster: &mut Cluster, directory: &str) {
    cluster.expect_to_lose(&["m1"]).isolate(&["m1"], Way::Both).wait_until_lost("m1");
    cluster.shell_on("m1", &format!("mount -t tmpfs -o ro none {directory}"));
    cluster.heal("m1");
}

#[test]
fn a_machine_that_was_given_up_waits_for_its_job_directory_and_its_store() {
    let mut cluster = Cluster::run_orphans(WITH_A_SPARE);
    for (outage, directory) in (1..).zip(["job", "store"]) {
        return_without(&mut cluster, directory);
        cluster.wait_for_log("m1", NOT_YET, outage).shell_on("m1", &format!("umount --lazy {directory}"));
        cluster.wait_for_log("m1", UP, 1 + outage).wait_for_repair();
    }
    cluster.end_orphans();
}

#[test]
fn a_machine_returns_though_regrow_itself_was_out_of_reach() {
    let mut cluster = Cluster::run_orphans(WITH_A_SPARE);
    let programs = staged_build().join("bin").display().to_string();
    return_without(&mut cluster, &programs);
    cluster.wait_for_log("m1", UP, 2).shell_on("m1", &format!("umount --lazy {programs}"));
    cluster.wait_for_repair();
    cluster.end_orphans();
}

#[test]
fn a_machine_returns_after_a_cut_that_is_longer_than_the_job_would_have_waited() {
    let mut cluster = Cluster::run_orphans(&format!("{WITH_A_SPARE} --wait-for-machines 8s"));
    cluster.expect_to_lose(&["m1"]).isolate(&["m1"], Way::Both).wait_for_log("m1", UP, 3);
    cluster.heal("m1").wait_for_repair();
    cluster.end_orphans();
}

#[test]
fn a_machine_returns_after_a_long_cut_with_no_console() {
    let mut cluster = Cluster::run_orphans(&format!("{WITH_A_SPARE} --wait-for-machines 15s"));
    cluster.lose_console().expect_to_lose(&["m1"]).isolate(&["m1"], Way::Both).wait_for_log("m1", UP, 2);
    cluster.heal("m1").attach();
    cluster.wait_for_repair();
    cluster.end_orphans();
}

/// For as long as it stays, `regrow resume` takes the job for one that is running.
#[test]
fn a_machine_that_is_cut_off_leaves_once_the_job_has_died_without_a_word() {
    let mut cluster = Cluster::run_orphans(&format!("{WITH_A_SPARE} --wait-for-machines 8s"));
    cluster.expect_to_lose(&["m1"]).isolate(&["m1"], Way::Both).wait_for_log("m1", UP, 2);
    cluster.lose_console().crash(&["m0", "m2", "m3", "m4", "m5"]).heal("m1");
    assert_eq!(cluster.wait_for_exit("m1"), Some(70));
    assert_eq!(
        cluster.command("resume --check job").0,
        1,
        "it has no archive, and nothing else is in the way"
    );
}

/// A known issue. Nothing tells the machine that the job has gone on, and the daemons of one that has halted must leave.
#[test]
#[should_panic(expected = "the daemon of m1 has exited")]
fn known_issue_a_machine_with_a_copy_of_the_job_directory_returns_after_a_long_cut() {
    let mut cluster = Cluster::run_orphans(&format!("{WITH_A_SPARE} --wait-for-machines 8s"));
    cluster.shell_on("m1", "mkdir copy && cp -a job/job.json job/key copy && mount --bind copy job");
    cluster.expect_to_lose(&["m1"]).isolate(&["m1"], Way::Both).wait_for_log("m1", UP, 2);
}

#[test]
fn most_machines_do_not_start_the_job_again_from_unused_copies_of_its_directory() {
    let mut cluster =
        Cluster::init("-n 5 --machines 5 --wait-for-machines 8s", &Program::new("orphans.c", "0"));
    let (all, most) = (["m0", "m1", "m2", "m3", "m4"], ["m0", "m1", "m2"]);
    let from_copy = "copy=$(mktemp -d -p .) && cp -a unused/. $copy && mount --bind $copy job";
    cluster.shell("cp -a job unused");
    all.iter().for_each(|name| _ = cluster.boot_after(name, from_copy));
    cluster.attach().wait_for_progress();
    cluster.lose_console().crash(&all);
    most.iter().for_each(|name| _ = cluster.boot_after(name, from_copy));
    cluster.wait("the daemons to give up", |job| {
        let status = job.regrow("status job --json");
        assert!(!status.contains(r#""state":"running""#), "the job has started a second time");
        std::fs::read_to_string(job.path("job/logs/m0-6.err"))
            .ok()
            .filter(|log| log.contains("could not start"))
    });
    assert_eq!(cluster.wait_for_exit("m0"), Some(70));
}

#[test]
fn all_machines_of_a_job_that_had_a_launcher_do_not_start_it_again_from_unused_copies() {
    assert_no_second_start(Job::run(
        "-n 5 --machines 5 --wait-for-machines 8s",
        &Program::new("orphans.c", "0"),
    ));
}

#[test]
fn all_machines_of_a_job_from_init_do_not_start_it_again_from_a_directory_that_has_been_put_back() {
    let mut job = Job::init("-n 5 --machines 5 --wait-for-machines 8s", &Program::new("orphans.c", "0"));
    if rustix::fs::setxattr(job.path(""), "user.trial", b"", rustix::fs::XattrFlags::empty()).is_err() {
        return eprintln!("skipped: this file system takes no extended attributes");
    }
    job.start_nodes(5).attach();
    assert_no_second_start(job);
}

fn assert_no_second_start(mut job: Job) {
    job.wait_for_progress().cut_all_power();
    for entry in std::fs::read_dir(job.path("job")).unwrap().flatten() {
        if ["job.json", "key", "stdin", "code"].iter().all(|unused| entry.file_name() != *unused) {
            std::fs::remove_file(entry.path()).or_else(|_| std::fs::remove_dir_all(entry.path())).unwrap();
        }
    }
    job.start_nodes(5).wait("the daemons to give up", |job| {
        let status = job.regrow("status job --json");
        assert!(!status.contains(r#""state":"running""#), "the job has started a second time");
        std::fs::read_to_string(job.path("m0.err")).ok().filter(|log| log.contains("could not start"))
    });
}

#[test]
fn with_a_shared_one_most_are_enough_for_the_first_start() {
    let mut cluster =
        Cluster::init("-n 5 --machines 5 --wait-for-machines 8s", &Program::new("orphans.c", "0"));
    cluster.boot("m0").boot("m1").boot("m2").attach().wait_for_progress();
}

#[test]
fn a_machine_that_cannot_start_again_gives_up_as_one_that_is_cut_off_does() {
    let mut cluster = Cluster::run_orphans(&format!("{WITH_A_SPARE} --wait-for-machines 20s"));
    return_without(&mut cluster, "job");
    let (code, log) = (cluster.wait_for_exit("m1"), cluster.log_of("m1"));
    assert!(code == Some(70) && log.contains("m1 cannot start: "), "it exited with {code:?}:\n{log}");
    cluster.end_orphans();
}

#[test]
fn a_machine_that_boots_again_waits_for_its_address_but_a_second_daemon_is_refused() {
    let mut cluster = Cluster::run_orphans(WITH_A_SPARE);
    let ip = cluster.status().machine("m1").unwrap().address.ip();
    cluster.assert_refuses("node job --name m1", "is in use");

    // An address whose route is not a local one cannot be bound.
    let route = format!("table local unicast {ip} dev lo");
    cluster.expect_to_lose(&["m1"]).crash(&["m1"]).shell(&format!("ip route add {route}"));
    cluster.boot("m1").wait_for_log("m1", NOT_YET, 1).shell(&format!("ip route del {route}"));
    cluster.wait_for_log("m1", UP, 1).wait_for_repair();
    cluster.end_orphans();
}

/// A machine without a quorum looks in the job directory for news of the end. A named pipe there holds that look.
#[test]
fn a_machine_that_is_cut_off_outlasts_a_job_directory_that_does_not_answer() {
    const WATCHDOG: Duration = Duration::from_secs(18);
    let mut cluster = Cluster::run_orphans(WITH_A_SPARE);
    let hold = "mkdir -p job/farewells dead && mkfifo dead/m0.committed && mount --bind dead job/farewells";
    cluster.expect_to_lose(&["m1"]).isolate(&["m1"], Way::Both).shell_on("m1", hold);
    let open = |path| File::options().write(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path);
    let writer = cluster.wait("the daemon to look", |job| open(job.path("dead/m0.committed")).ok());
    std::thread::sleep(WATCHDOG);

    cluster.shell_on("m1", "umount --lazy job/farewells");
    drop(writer);
    cluster.heal("m1").wait_for_log("m1", UP, 2).wait_for_repair();
    cluster.end_orphans();
}

#[test]
fn a_machine_that_boots_again_waits_until_it_can_read_which_regrow_the_job_runs() {
    let mut cluster = Cluster::run_orphans(WITH_A_SPARE);
    cluster.expect_to_lose(&["m1"]).crash(&["m1"]).wait_until_lost("m1").wait_for_repair();
    // The rest of the job directory can be read, as when an outage ends between two calls.
    let pin = cluster.shell("ls job/code/pins/*.regrow").trim().to_owned();
    cluster.shell(&format!("mv {pin} pin && mkdir {pin}"));
    cluster.boot("m1").wait_for_log("m1", NOT_YET, 1).shell(&format!("rmdir {pin} && mv pin {pin}"));
    cluster.wait_for_log("m1", UP, 1).wait_for_repair();
    cluster.end_orphans();
}
