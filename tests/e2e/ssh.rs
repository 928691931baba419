//! `--hosts`, with a real sshd. 10.0.0.1 is the launcher's own address.

use regrow_tests::{Program, Sshd};
use std::fs;

const HOSTS: &str = "10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4,10.0.0.5";

fn coast() -> (Program, String) {
    let coast = Program::coast("--tides 1 --cells 96");
    let line = format!("{} --cells 96", coast.path.display());
    (coast, line)
}

#[test]
fn ranks_get_the_launchers_environment_directory_and_arguments() {
    let (coast, line) = coast();
    let (sshd, mut job) = Sshd::start(5);
    fs::create_dir(job.path("a b")).unwrap();
    let script = format!("#!/bin/sh\necho \"$TIDE|${{PWD##*/}}|$1\" >&2\nexec {line} --tides 1\n");
    fs::write(job.path("a b/model"), script).unwrap();
    let name = r#""../it's a \$job;""#;
    let run = format!(r#"regrow run --job {name} --store ../store --host-list {HOSTS} ./model "'x' \$y *""#);
    sshd.run(
        &mut job,
        &format!("ln -s \"it's a \\$job;\" job; cd 'a b'; chmod +x model; TIDE='n \"e' exec {run}"),
    );
    let outcome = job.finish();
    outcome.assert_same_as(&coast.mpich_answer(1));
    assert_eq!(outcome.stderr.matches("n \"e|a b|'x' $y *\n").count(), 5, "{}", outcome.stderr);
    assert_eq!(
        fs::read_to_string(outcome.file("sshd.err")).unwrap().matches("Accepted publickey").count(),
        4
    );
}

#[test]
fn the_job_outlives_a_machine_and_the_launcher() {
    let (sshd, mut job) = Sshd::start(5);
    let options = format!("--store store --checkpoint-every 500ms --host-list '{HOSTS},10.0.0.6 spare'");
    sshd.run(&mut job, &format!("exec regrow run --job job {options} {} --until stop", coast().1));
    job.wait_for_checkpoints(1).kill_machines(&["10.0.0.3"]).wait_for_recovery();
    job.assert_refuses("drain job 10.0.0.1", "the job was launched on 10.0.0.1");
    job.kill_launcher();
    sshd.cut_connections(&job);
    job.attach().kill_machines(&["10.0.0.4"]).wait_for_recovery();
    assert!(job.stop().stdout.contains("RESULT coast"));
}

#[test]
fn an_interrupt_leaves_no_daemon_behind_even_without_a_quorum() {
    let (sshd, mut job) = Sshd::start(5);
    sshd.run(
        &mut job,
        &format!("exec regrow run --job job --store store --host-list {HOSTS} {} --until never", coast().1),
    );
    job.wait_for_line("hour").kill_machines(&["10.0.0.1", "10.0.0.2", "10.0.0.3"]).terminate_launcher();
    job.finish_with(143);
}

#[test]
fn a_host_that_cannot_be_used_is_named_and_nothing_is_left_running() {
    let (sshd, job) = Sshd::start(1);
    // With three of five hosts bad, the job cannot start without them, however late ssh gives up.
    for (name, bad, reason) in [
        ("refused", "10.0.0.7 port=7001,10.0.0.7 port=7002,10.0.0.7 port=7003", "Permission denied"),
        ("absent", "10.0.0.97,10.0.0.98,10.0.0.99", "No route to host"),
    ] {
        let line =
            format!("regrow run --job {name} --store store --host-list '10.0.0.2,10.0.0.3,{bad}' true");
        let stderr = sshd.refusal(&job, &line);
        assert!(
            stderr.contains(&format!("ssh could not run a daemon on {}", &bad[..8]))
                && stderr.contains(reason),
            "{stderr}"
        );
    }
    let stderr =
        sshd.refusal(&job, "regrow run --job disk --store /proc/store -k 1 --host-list 10.0.0.2 true");
    assert!(stderr.contains("machine 10.0.0.2 cannot start: cannot use the store"), "{stderr}");
    assert_eq!(stderr.matches("--store").count(), 1, "{stderr}");
}

#[test]
fn a_slow_login_only_delays_the_start() {
    let (coast, line) = coast();
    let (sshd, mut job) = Sshd::start(3);
    fs::create_dir(job.path("slow")).unwrap();
    let slow = format!("#!/bin/sh\nsleep 6\nexec {} \"$@\"\n", job.path("ssh/ssh").display());
    fs::write(job.path("slow/ssh"), slow).unwrap();
    // The launcher is none of the hosts, so every port refuses until the first login.
    let run = "regrow run --job job --store store -k 2 --host-list 10.0.0.2,10.0.0.3,10.0.0.4";
    sshd.run(&mut job, &format!("chmod +x slow/ssh; PATH=$PWD/slow:$PATH; exec {run} {line} --tides 1"));
    job.finish().assert_same_as(&coast.mpich_answer(1));
}

#[test]
fn a_launcher_that_is_cut_off_leaves_the_daemons_though_it_ends_their_logins() {
    let (sshd, mut job) = Sshd::start(5);
    let options = "--store store --checkpoint-every 500ms --wait-for-machines 5s";
    let hosts = "10.0.0.2,10.0.0.3,10.0.0.4,10.0.0.5,10.0.0.6";
    let run = format!("regrow run --job job {options} --host-list {hosts} {} --until stop", coast().1);
    sshd.run(&mut job, &format!("exec {run}"));
    job.wait_for_checkpoints(1);
    assert_eq!(sshd.outlast_console(&mut job), Some(70));
    // The survivors now have something to log, and nowhere to put it.
    job.attach().kill_machines(&["10.0.0.4"]).wait_for_recovery();
    assert!(job.stop().stdout.contains("RESULT coast"));
}

#[test]
fn each_host_listens_on_the_interface_that_is_asked_for_and_one_that_lacks_it_is_named() {
    let (coast, line) = coast();
    let (sshd, mut job) = Sshd::start(2);
    let run = format!("mpiexec --job job --store store -k 1 -hosts 10.0.0.1,10.0.0.2 {line} --tides 1");
    let stderr = sshd.refusal(&job, &format!("HYDRA_IFACE=near {run}"));
    assert!(stderr.contains("address of 10.0.0.2 on near: it has no address on near"), "{stderr}");

    let second = "ip address add 10.1.0.1/24 dev near && ip -n far address add 10.1.0.2/24 dev far";
    sshd.run(&mut job, &format!("{second} && exec {}", run.replace("-k 1", "-k 1 -iface ib0,10.1.0.0/24")));
    let outcome = job.finish();
    outcome.assert_same_as(&coast.mpich_answer(1));
    let addresses = Vec::from_iter(outcome.status.machines.iter().map(|it| it.address.ip().to_string()));
    assert!(addresses.len() == 2 && addresses.iter().all(|it| it.starts_with("10.1.0.")), "{addresses:?}");
}
