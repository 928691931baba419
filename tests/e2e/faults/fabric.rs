//! Lanes over libfabric, and the faults of its proxy. `tests/fabrics` runs all the faults of lanes over it too.

use regrow_tests::{Cluster, Process, Program, output_of, staged_build};
use rustix::process::Signal;
use std::collections::BTreeSet;

const NONE: &BTreeSet<u64> = &BTreeSet::new();
const THREE: &str = "-n 3 --machines 3 --spares 1 -k 2 --checkpoint-every 1s";
/// Each rank has one to and one from each of the others.
const TUNNELS: usize = 4;

fn init(fabric: &str, provider: &str) -> Cluster {
    let options = format!("{THREE} --fabric {fabric} --env FI_PROVIDER={provider}");
    let cluster = Cluster::init(&options, &Program::new("lanes.c", "mesh 5000"));
    // A proxy that is killed leaves the shm provider's file behind.
    if provider == "shm" {
        cluster.shell("mount -t tmpfs own /dev/shm");
    }
    cluster
}

fn proxy_of(cluster: &mut Cluster, machine: &str) -> Process {
    let daemon = cluster.daemon(machine).unwrap().pid;
    let is_proxy = |it: &Process| it.parent() == Some(daemon) && it.read("cmdline").contains("__fabric");
    cluster.wait("a proxy", |_| Process::all().find(is_proxy))
}

fn lose_a_rank_and_a_machine(provider: &str) {
    let mut cluster = init("ofi", provider);
    cluster.boot_all().wait_for_tunnels(0, TUNNELS, NONE);
    assert!(proxy_of(&mut cluster, "m0").read("maps").contains("libfabric.so"));
    for process in [cluster.process_of(0), cluster.daemon("m0").unwrap()] {
        assert!(!process.read("maps").contains("libfabric.so"));
    }
    cluster.wait_for_checkpoints(1).kill_rank(0).wait_for_recovery();
    cluster.wait_for_tunnels(0, TUNNELS, NONE);
    cluster.wait_for_repair();
    cluster.lose(&["m1"]).wait_for_recovery();
    cluster.wait_for_tunnels(1, TUNNELS, NONE);
    cluster.stop().assert_passed();
}

#[test]
fn tunnels_over_the_tcp_provider_come_back_after_each_recovery() {
    lose_a_rank_and_a_machine("tcp");
}

#[test]
fn tunnels_over_the_shm_provider_come_back_after_each_recovery() {
    lose_a_rank_and_a_machine("shm");
}

#[test]
fn a_proxy_that_crashes_or_hangs_is_replaced_and_costs_no_rank() {
    let mut cluster = init("ofi", "tcp");
    let mut tunnels = cluster.boot_all().wait_for_tunnels(1, TUNNELS, NONE);
    for signal in [Signal::KILL, Signal::STOP] {
        let proxy = proxy_of(&mut cluster, "m1");
        proxy.signal(signal);
        cluster.wait("the proxy to go", |_| (!proxy.is_alive()).then_some(()));
        tunnels = cluster.wait_for_tunnels(1, TUNNELS, &tunnels);
    }
    cluster.stop().assert_passed();
}

#[test]
fn a_paused_machine_holds_up_no_tunnel_between_two_others() {
    let options = format!("{THREE} --failure-timeout 10m --fabric ofi --env FI_PROVIDER=tcp");
    let mut cluster = Cluster::run(&options, &Program::new("lanes.c", "hub 5000"));
    cluster.wait_for_repair();
    cluster.wait_for_tunnels(2, 1, NONE);
    let tunnels = cluster.wait_for_tunnels(1, 1, NONE);
    // New tunnels count only once they have carried messages, which shows that the hub's proxy still works.
    proxy_of(cluster.pause(&["m2"]), "m1").signal(Signal::KILL);
    cluster.wait_for_tunnels(1, 1, &tunnels);
    cluster.resume("m2");
    cluster.stop().assert_passed();
}

#[test]
fn machines_whose_fabric_is_cut_go_on_over_tcp() {
    let mut cluster = init("ofi", "tcp");
    cluster.boot_all().wait_for_tunnels(1, TUNNELS, NONE);
    let lanes = cluster.process_of(1).lanes().into_keys().collect();
    let ports = Vec::from_iter(cluster.status().machines.iter().map(|it| it.address.port().to_string()));
    let others = format!("!= {{ {} }}", ports.join(", "));
    cluster.shell(&format!(
        "nft 'add table ip fabric; add chain ip fabric cut {{ type filter hook input priority 0; }};
         add rule ip fabric cut tcp sport {others} tcp dport {others} drop'"
    ));
    cluster.wait_for_log("m1", "uses TCP, and not the fabric", 1).wait_for_lanes(1, 2, &lanes);
    cluster.stop().assert_passed();
}

#[test]
fn under_auto_a_machine_without_the_library_uses_tcp_and_the_others_the_fabric() {
    let mut cluster = init("auto", "tcp");
    cluster
        .boot_after("m2", "mount --bind /dev/null $(ldconfig -p | grep -om1 '/.*libfabric.so.1')")
        .boot_all();
    cluster.wait_for_log("m2", "libfabric cannot be opened", 1).wait_for_tunnels(0, 2, NONE);
    cluster.wait_for_lanes(0, 2, NONE);
    cluster.wait_for_lanes(2, 2, NONE);
    assert!(!cluster.process_of(2).read("maps").contains("regrow-tunnel"));
    cluster.stop().assert_passed();
}

/// Checks the exit code of a command for a small job, and some words of its output.
fn assert_says(command: &str, provider: &str, code: i32, words: &str) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("stop"), "").unwrap();
    let mut regrow = std::process::Command::new(staged_build().join("bin/regrow"));
    regrow.current_dir(&directory).args(format!("{command} -n 2 --machines 3 -k 2 --").split(' '));
    let output = output_of(
        regrow.arg(Program::new("lanes.c", "").path).args(["mesh", "100"]).env("FI_PROVIDER", provider),
    );
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.code() == Some(code) && said.contains(words),
        "{command}: {}\n{said}",
        output.status
    );
}

#[test]
fn a_fabric_that_cannot_be_opened_is_refused_by_ofi_and_reported_by_auto() {
    assert_says("run --fabric ofi", "none", 2, "libfabric cannot be opened");
    assert_says("run --fabric auto", "none", 0, "so messages use TCP");
}

#[test]
fn encryption_is_never_bypassed_by_a_fabric() {
    assert_says("run --encrypt --fabric ofi", "tcp", 2, "despite --encrypt");
    assert_says("run --encrypt --fabric auto", "tcp", 0, "with --encrypt the job uses TCP");
}

#[test]
fn the_doctor_tries_the_fabric() {
    assert_says("doctor --fabric ofi", "tcp", 0, "libfabric opens with provider tcp");
    assert_says("doctor --fabric ofi", "none", 1, "FATAL    fabric");
}
