//! Machines vanish with their disks, and with their connections left open.

use super::{ON_DISK, SEVEN};
use regrow_tests::{Cluster, DiskCall, Job, Process, Program};
use rustix::process::Signal;

/// Twice, k-1 machines go at once: the leader of the consensus group, rank 0's, and others. So does the console.
fn any_may_go(k: usize) {
    let machines = 2 * k - 1;
    let mut cluster = Cluster::run_orphans(&format!("-n {machines} -k {k} --machines {machines}"));
    for round in 0..2 {
        let home = cluster.wait_for_repair().ranks[0].machine.clone().unwrap();
        let mut victims = vec![cluster.leader()];
        for name in [home].into_iter().chain(cluster.names()) {
            if victims.len() < k - 1 && !victims.contains(&name) {
                victims.push(name);
            }
        }
        cluster.lose_console().lose(&victims.iter().map(String::as_str).collect::<Vec<_>>());
        cluster.wait_for_recovery();
        for number in 1..k {
            cluster.boot(&format!("new{round}{number}"));
        }
        cluster.attach();
    }
    cluster.end_orphans();
}

#[test]
fn any_one_may_go_if_k_is_2() {
    any_may_go(2);
}

#[test]
fn any_two_may_go_if_k_is_3() {
    any_may_go(3);
}

#[test]
fn any_three_may_go_if_k_is_4() {
    any_may_go(4);
}

#[test]
fn the_launcher_may_go_with_its_machine() {
    let program = Program::new("orphans.c", "0");
    let mut job = Job::run(&format!("{SEVEN} --checkpoint-every 500ms"), &program);
    job.wait_for_checkpoints(1).pause_machine("m0").kill_launcher();
    job.wait_for_recovery();
    job.resume_machines().attach().wait_for_progress().tell("enough");
    regrow_tests::assert_no_orphans(&job.finish());
}

#[test]
fn a_whole_rack_may_go_with_senders_their_receivers_and_replicas() {
    let mut cluster = Cluster::run_orphans("-n 9 --machines 9 --racks 3");
    cluster.lose(&["m0", "m1", "m2"]);
    cluster.end_orphans();
}

#[test]
fn the_machine_that_is_recovering_a_rank_may_go() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} --spares 1 {ON_DISK}"));
    let names = cluster.names();
    for name in &names {
        cluster.hang_disk(name, &[DiskCall::Read]);
    }
    cluster.lose(&["m2"]).wait_to_see("the spare to take over", |status| status.ranks_on("m7") == [2]);
    cluster
        .wait_for_hang(&names.iter().map(String::as_str).collect::<Vec<_>>(), DiskCall::Read)
        .lose(&["m7"]);
    for name in &names {
        cluster.mend_disk(name);
    }
    cluster.end_orphans();
}

#[test]
fn the_machine_that_a_checkpoint_is_being_fetched_from_may_go() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} --spares 1 {ON_DISK}"));
    let names = cluster.names();
    for name in &names {
        cluster.hang_disk(name, &[DiskCall::Read]);
    }
    cluster.expect_to_lose(&["m2"]).crash(&["m2"]).wait_until_lost("m2");
    let holder = names.iter().find(|name| *name != "m2" && !cluster.checkpoints(name, 2).is_empty()).unwrap();
    cluster
        .wait_for_hang(&names.iter().map(String::as_str).collect::<Vec<_>>(), DiskCall::Read)
        .lose(&[holder]);
    for name in &names {
        cluster.mend_disk(name);
    }
    cluster.end_orphans();
}

#[test]
fn machines_that_restart_before_they_are_missed_count_for_nothing_with_an_old_disk_or_an_empty_one() {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 --failure-timeout 30s {ON_DISK}"));
    cluster.expect_to_lose(&["m0", "m1"]).cut_power(&["m0", "m1"]).wipe("m1");
    let old = cluster.checkpoints("m0", 0);
    cluster.boot("m0").boot("m1").wait_for_recovery();
    cluster.wait_for_repair();
    assert!(!old.is_empty() && !old.iter().any(|copy| copy.exists()), "{old:?} must be deleted");
    cluster.end_orphans();
}

#[test]
fn a_machine_can_join_after_every_founder_has_gone() {
    let mut cluster = Cluster::run_orphans("-n 2 -k 2 --machines 3");
    for number in 0..3 {
        cluster.boot(&format!("new{number}")).wait_for_repair();
        let founder = format!("m{number}");
        cluster.expect_to_lose(&[&founder]).crash(&[&founder]).wait_for_repair();
    }
    let member = cluster.boot("later").wait_for_repair().machine("later").unwrap().address;

    // This is all that a copy of the job's directory knows.
    cluster.shell("rm -r job/addresses");
    cluster.start_node("last", &format!("--address 127.254.0.1 --via {member}"));
    cluster.wait_until("the last machine to join", |status| status.is_up("last"));
    cluster.end_orphans();
}

#[test]
fn can_lose_allows_for_machines_that_the_job_does_not_suspect_yet() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --failure-timeout 10m");
    let status = cluster.pause(&["m3", "m4"]).wait_to_see("a status", |_| true);
    assert_eq!((status.can_lose, &*status.machine("m4").unwrap().state), (0, "suspect"));
    cluster.resume("m3").resume("m4").wait_for_repair();
    cluster.end_orphans();
}

#[test]
fn a_daemon_that_gets_sighup_says_so_and_its_ranks_go_on_elsewhere() {
    let mut cluster = Cluster::run_orphans(SEVEN);
    let daemon = cluster.status().machine("m1").unwrap().pid.unwrap();
    cluster.expect_to_lose(&["m1"]).shell(&format!("kill -HUP {daemon}"));
    assert_eq!(cluster.wait_for_exit("m1"), Some(129));
    assert!(cluster.log_of("m1").contains("got SIGHUP"));
    cluster.wait_for_recovery();
    cluster.end_orphans();
}

/// `regrow doctor` passes no more ranks than these under that limit.
#[test]
fn machines_of_68_ranks_start_and_take_over_under_a_hard_limit_of_1024_files() {
    let program = regrow_tests::Program::new("numbered.c", "10+");
    let mut cluster = Cluster::init("-n 204 --machines 3 --spares 1 -k 2 --checkpoint-every 10s", &program);
    for name in ["m0", "m1", "m2", "m3"] {
        cluster.boot_after(name, "ulimit -n 1024");
    }
    cluster.boot_all().tell("go").wait_for_checkpoints(1);
    assert_eq!(cluster.lose(&["m1"]).wait_for_recovery().ranks_on("m3").len(), 68);
    cluster.stop();
}

#[test]
fn a_console_says_that_it_waits_while_only_some_machines_are_up() {
    let mut cluster = Cluster::init("-n 3 --machines 3 -k 2", &Program::new("orphans.c", "0"));
    cluster.boot("m0").wait_for_log("m0", "is up", 1).attach();
    cluster.wait("the console to say why", |job| job.stderr().contains("machines to start").then_some(()));
    cluster.boot("m1").boot("m2").wait_for_repair();
    cluster.end_orphans();
}

#[test]
fn a_crashed_rank_recovers_while_a_machine_that_it_does_not_need_is_paused() {
    let mut cluster = Cluster::run_orphans("-n 2 --machines 2 --spares 4 --failure-timeout 2m");
    cluster.wait_for_leader();
    let bystander = if cluster.leader() == "m3" { "m2" } else { "m3" };
    cluster.pause(&[bystander]).kill_rank(0);
    let before =
        cluster.wait_to_see("the restart", |status| status.ranks[0].incarnation > 0).ranks[1].deliveries;
    let status =
        cluster.wait_to_see("its peer to get on", |status| status.ranks[1].deliveries > before + 1000);
    assert_ne!(status.machine(bystander).unwrap().state, "lost");
    cluster.resume(bystander);
    cluster.end_orphans();
}

/// Rank 0 crashes before its first checkpoint, while the machine of another pair is paused.
fn crash_beside_a_paused_pair(mode: &str) -> Cluster {
    let options = "-n 6 --machines 6 --failure-timeout 2m --checkpoint-every 1h";
    let mut cluster = Cluster::run(options, &Program::new("pairs.c", mode));
    cluster
        .wait_for_leader()
        .wait_to_see("steps", |status| status.ranks.iter().filter(|it| it.deliveries > 10).count() == 6);
    let stranger = if cluster.leader() == "m3" { "m2" } else { "m3" };
    let rank = Process::find(cluster.status().ranks[0].pid.unwrap()).unwrap();
    cluster.pause(&[stranger]).may_restart([0]);
    rank.signal(Signal::KILL);
    let before =
        cluster.wait_to_see("the restart", |status| status.ranks[0].incarnation > 0).ranks[1].deliveries;
    if mode == "greet" {
        std::thread::sleep(std::time::Duration::from_secs(3));
        let deliveries = cluster.wait_to_see("its peer", |_| true).ranks[1].deliveries;
        cluster.resume(stranger);
        assert!(deliveries > before + 100, "its peer stands still");
    }
    let status =
        cluster.wait_to_see("its peer to get on", |status| status.ranks[1].deliveries > before + 100);
    assert_ne!(status.machine(stranger).unwrap().state, "lost");
    cluster.resume(stranger);
    cluster
}

#[test]
fn a_recovery_from_the_start_needs_no_rank_that_the_program_has_not_talked_to() {
    let mut cluster = crash_beside_a_paused_pair("plain");
    cluster.tell("stop");
    cluster.finish().assert_passed();
}

#[test]
#[should_panic(expected = "its peer stands still")]
fn known_issue_a_recovery_does_not_wait_for_a_paused_machine_that_the_rank_sent_to_only_long_ago() {
    crash_beside_a_paused_pair("greet");
}

/// The second loss strikes sets that have been repaired.
#[test]
fn a_job_with_no_racks_named_survives_the_loss_of_one_chassis_after_another() {
    let mut cluster = Cluster::run_orphans("-n 28 --machines 28 --wait-for-machines 1h");
    for chassis in [["m16", "m17", "m18", "m19"], ["m0", "m1", "m2", "m3"]] {
        cluster.wait_for_repair();
        cluster.lose(&chassis).wait_for_recovery();
        chassis.iter().for_each(|name| _ = cluster.boot(name));
        cluster.wait_to_see("their return", |it| chassis.iter().all(|name| it.is_up(name)));
    }
    cluster.end_orphans();
}
