//! A lane is a shortcut that may be lost at any moment. Each test first waits until lanes have carried messages.

use regrow_tests::{Cluster, InLane, Job, Program};
use std::collections::BTreeSet;
use std::time::Duration;

const NONE: &BTreeSet<u64> = &BTreeSet::new();

/// Three ranks on each machine, so the hub's lane to m1 is shared by ranks 3, 4 and 5.
const TRIOS: &str = "-n 9 --machines 3 --spares 2";

fn start(options: &str, args: &str) -> Cluster {
    Cluster::run(options, &Program::new("lanes.c", args))
}

fn hub(options: &str, bytes: usize) -> (Cluster, BTreeSet<u64>) {
    let mut cluster = start(&format!("{TRIOS} {options}"), &format!("hub {bytes}"));
    assert_eq!(cluster.status().ranks_on("m1"), [3, 4, 5]);
    for rank in [3, 5] {
        cluster.wait_for_lanes(rank, 1, NONE);
    }
    let lanes = cluster.wait_for_lanes(4, 1, NONE);
    (cluster, lanes)
}

/// Rank 4 is struck. Its neighbours, and the hub that it sends to, must do without it.
fn frozen_in(moment: InLane, bytes: usize) {
    let (mut cluster, _) = hub("--checkpoint-every 1s", bytes);
    for _ in 0..2 {
        cluster.pause_in_lane(4, moment);
        cluster.wait_for_deliveries(&[0, 3, 5]);
        cluster.resume_rank(4).wait_for_deliveries(&[3, 4, 5]);
    }
    cluster.stop().assert_passed();
}

fn killed_in(moment: InLane, bytes: usize) {
    let (mut cluster, lanes) = hub("--checkpoint-every 1s", bytes);
    for _ in 0..2 {
        cluster.kill_in_lane(4, moment).wait_for_recovery();
        cluster.wait_for_lanes(4, 1, &lanes);
        cluster.wait_for_deliveries(&[0, 3, 4, 5]);
    }
    cluster.stop().assert_passed();
}

#[test]
fn a_rank_that_is_frozen_with_the_lock_on_a_lane_holds_up_no_neighbour() {
    frozen_in(InLane::Read, 2000);
}

#[test]
fn a_rank_that_is_killed_with_the_lock_on_a_lane_holds_up_no_neighbour() {
    killed_in(InLane::Read, 2000);
}

#[test]
fn a_sender_may_be_frozen_in_mid_frame() {
    frozen_in(InLane::Write, 150_000);
}

#[test]
fn a_sender_may_be_killed_in_mid_frame() {
    killed_in(InLane::Write, 150_000);
}

#[test]
fn the_neighbours_of_a_rank_that_is_frozen_with_the_lock_get_a_new_lane() {
    let (mut cluster, _) = hub("", 2000);
    let lanes = cluster.process_of(3).lanes().into_keys().collect();
    cluster.pause_in_lane(4, InLane::Read).wait_for_lanes(3, 1, &lanes);
    cluster.resume_rank(4);
    cluster.stop().assert_passed();
}

/// Only the daemon of m1 is paused, so ranks 2 and 3 send and receive on their lanes for as long as they can. If they are
/// `late`, they are stopped too, and go on from there once their successors have lanes.
fn outlive_their_daemon(cluster: &mut Cluster, is_late: bool) {
    let lanes = cluster.wait_for_lanes(0, 1, NONE);
    cluster.wait_for_lanes(2, 1, NONE);
    let (daemon, zombies) = (cluster.daemon("m1").unwrap().pid, [2, 3].map(|rank| cluster.process_of(rank)));
    let pids = format!("{} {}", zombies[0].pid, zombies[1].pid);
    cluster
        .expect_to_lose(&["m1"])
        .shell(&format!("kill -STOP {} {daemon}", if is_late { &pids } else { "" }));
    cluster.wait_for_recovery();
    cluster.wait_for_lanes(2, 1, NONE);
    cluster.wait_for_lanes(0, 1, &lanes);
    assert!(zombies.iter().all(|zombie| !zombie.lanes().is_empty()), "they must have kept their lanes");
    cluster.shell(&format!("kill -CONT {pids}"));
    cluster.wait_for_deliveries(&[0, 1, 2, 3]);
    cluster.shell(&format!("kill -CONT {daemon}"));
    cluster.wait("the zombies to go", |_| zombies.iter().all(|zombie| !zombie.is_alive()).then_some(()));
}

const PAIRS: &str = "-n 8 --machines 4 --spares 1";

#[test]
fn zombies_that_keep_their_lanes_change_no_message() {
    for is_late in [false, true] {
        let mut cluster = start(&format!("{PAIRS} --checkpoint-every 500ms"), "mesh 1000");
        outlive_their_daemon(&mut cluster, is_late);
        cluster.stop().assert_passed();
    }
}

#[test]
fn zombies_that_keep_their_lanes_leave_no_orphans_where_timing_decides_the_messages() {
    let mut cluster = Cluster::run_orphans(PAIRS);
    outlive_their_daemon(&mut cluster, false);
    cluster.end_orphans();
}

#[test]
fn lanes_whose_connections_are_reset_or_damaged_are_replaced() {
    let mut cluster = start(&format!("{PAIRS} --checkpoint-every 1s"), "mesh 5000");
    // Six ranks on other machines send to it, and it shares two lanes with its neighbour.
    let mut lanes = cluster.wait_for_lanes(2, 8, NONE);
    for fault in [Job::reset_lanes, Job::damage_lanes] {
        lanes = fault(&mut cluster, 2).wait_for_lanes(2, 6, &lanes);
    }
    cluster.stop().assert_passed();
}

#[test]
fn datagrams_that_are_lost_or_forbidden_cost_no_message() {
    for one_in in [3, 1] {
        let mut cluster = start("-n 4 --machines 3 --slots 2 -k 2", "drip 1500");
        cluster.wait_for_lanes(2, 1, NONE);
        // New lanes have the new size of packet, and have not yet put datagrams off.
        cluster.drop_datagrams_of_lanes(one_in).reset_lanes(0);
        cluster.wait_for_packets("datagrams to be dropped", 3);
        cluster.wait_for_deliveries(&[2, 3]);
        cluster.stop().assert_passed();
    }
}

#[test]
fn lanes_come_back_after_a_recovery() {
    let mut cluster = start(&format!("{PAIRS} --checkpoint-every 500ms"), "mesh 1000");
    let lanes = cluster.wait_for_lanes(0, 8, NONE);
    cluster.wait_for_checkpoints(1).kill_rank(2).wait_for_recovery();
    cluster.wait_for_lanes(2, 8, NONE);
    let lanes = cluster.wait_for_lanes(0, 1, &lanes);
    cluster.lose(&["m2"]).wait_for_recovery();
    cluster.wait_for_lanes(4, 8, NONE);
    cluster.wait_for_lanes(0, 2, &lanes);
    cluster.stop().assert_passed();
}

#[test]
fn a_send_that_waits_in_vain_for_the_next_arrives_while_its_sender_computes() {
    let mut cluster = start("-n 4 --machines 2 --spares 3 --checkpoint-every 1h", "pair 100");
    cluster.wait_for_lanes(2, 1, NONE);
    cluster.wait_for_lanes(3, 1, NONE);
    let sender = cluster.tell("go").wait_for_line("rank 2 has the last").process_of(0).pid;
    assert!(!cluster.stdout().contains("rank 3 has the last"));
    cluster.shell(&format!("kill -USR1 {sender}"));
    cluster.finish().assert_passed();
}

#[test]
fn a_receiver_that_computes_holds_up_neither_its_neighbours_nor_the_recovery_of_its_sender() {
    let (mut cluster, lanes) = hub("--checkpoint-every 1h", 2000);
    cluster.tell("compute-4").wait_for_line("rank 4 computes").wait_for_deliveries(&[3, 5]);
    cluster.kill_rank(0).wait_for_recovery();
    cluster.wait_for_lanes(3, 1, &lanes);
    cluster.wait_for_deliveries(&[3, 5]);
    cluster.tell("return").wait_for_deliveries(&[4]);
    cluster.stop().assert_passed();
}

#[test]
fn descriptors_and_memory_stay_bounded_when_all_talk_to_all() {
    // A rank has at most 32 lanes in, of which 26 have sockets, 12 with sockets out, and one to its neighbours.
    const RANKS_ON_A_MACHINE: u64 = 8;
    const MOST_LANES: usize = 32 + 12 + 1;
    const RINGS_AND_HEADER: u64 = RANKS_ON_A_MACHINE * (256 << 10) + (64 << 10);

    let mut cluster = start("-n 128 --machines 16 --failure-timeout 60s", "mesh 1000");
    let ranks = Vec::from_iter((0..128).step_by(9).map(|rank| cluster.process_of(rank)));
    let daemons = Vec::from_iter(cluster.names().iter().filter_map(|name| cluster.daemon(name)));
    cluster.wait_for_lanes(0, 1, NONE);
    let (before, descriptors) = (cluster.status(), ranks[0].count("fd"));
    cluster.wait_until("a hundred more rounds", |now| {
        for rank in &ranks {
            // Two more pass through its hands with each grant.
            assert!(rank.count("fd") <= descriptors + 2, "{} descriptors", rank.count("fd"));
            assert!(rank.lanes().len() <= MOST_LANES, "{:?}", rank.lanes());
        }
        for daemon in &daemons {
            let (lanes, descriptors) = (daemon.lanes(), daemon.count("fd"));
            assert!(lanes.len() <= RANKS_ON_A_MACHINE as usize * MOST_LANES, "{lanes:?}");
            assert!(descriptors <= 300 + RANKS_ON_A_MACHINE * (26 + 12), "{descriptors} descriptors");
        }
        assert!(ranks.iter().flat_map(|rank| rank.lanes()).all(|(_, bytes)| bytes <= RINGS_AND_HEADER));
        now.ranks[0].deliveries > before.ranks[0].deliveries + 100 * 128
    });
    cluster.stop().assert_passed();
}

#[test]
fn no_payload_is_sent_in_the_clear_unless_encryption_is_turned_off() {
    let eavesdrop = Program::new("eavesdrop.c", "").path;
    for (option, is_readable) in [("--no-encrypt", true), ("", false), ("--encrypt", false)] {
        let mut cluster = start(&format!("{PAIRS} {option}"), "mesh 1000");
        cluster.wait_for_lanes(0, 8, NONE);
        let seen = cluster.shell(&format!("{} a-payload-in-the-clear 50000000", eavesdrop.display()));
        assert_eq!(seen != "0", is_readable, "{seen} packets could be read");
        cluster.stop().assert_passed();
    }
}

/// Nothing else shows if a lane misreads what comes, since the daemons then repair its streams.
#[test]
fn one_lane_between_machines_carries_many_long_messages_with_or_without_encryption() {
    for option in ["", "--no-encrypt"] {
        let options = format!("-n 2 --machines 3 --slots 1 -k 2 --log-memory 128MiB {option}");
        let mut cluster = start(&options, "mesh 50000");
        let (rank, mut lanes, mut since) = (cluster.process_of(0), Vec::new(), 0);
        cluster.wait("500 messages on the same lanes", |job| {
            let deliveries = job.status().ranks.first()?.deliveries;
            let present = Vec::from_iter(rank.lanes().into_keys());
            if present.len() < 2 || present != lanes {
                (lanes, since) = (present, deliveries);
            }
            (deliveries > since + 2 * 500).then_some(())
        });
        cluster.stop().assert_passed();
    }
}

#[test]
fn ranks_that_wait_with_lanes_give_up_their_cores() {
    const WATCHED: Duration = Duration::from_secs(2);
    let mut cluster = start(&format!("{PAIRS} --checkpoint-every 1h"), "mesh 1000");
    cluster.wait_for_lanes(2, 8, NONE);
    cluster.tell("rest").wait_for_line("rank 0 rests");
    // A connection that has ended is always readable, and must not keep a rank awake either.
    cluster.reset_lanes(4);
    let ranks = Vec::from_iter((1..8).map(|rank| cluster.process_of(rank)));
    let used = || ranks.iter().map(|rank| rank.cpu_time()).sum::<Duration>();
    let before = used();
    std::thread::sleep(WATCHED);
    let used = used() - before;
    assert!(used < WATCHED / 10, "together they had a core for {used:?}");
    assert!(ranks.iter().all(|rank| !rank.lanes().is_empty()));
    cluster.tell("return");
    cluster.stop().assert_passed();
}

#[test]
fn eight_ranks_on_one_core_make_progress_and_recover() {
    let allowed = std::fs::read_to_string("/proc/self/status").unwrap();
    let allowed = allowed.split_once("Cpus_allowed_list:").unwrap().1.trim_start();
    let core = allowed.split(|it: char| !it.is_ascii_digit()).next().unwrap();
    let options = format!("{PAIRS} --checkpoint-every 2s --failure-timeout 60s");
    let mut cluster = Cluster::init(&options, &Program::new("lanes.c", "mesh 5000"));
    for machine in cluster.wait_to_see("its machines", |_| true).machines {
        cluster.boot_after(&machine.name, &format!("taskset -pc {core} $$"));
    }
    cluster.attach().wait_for_lanes(2, 8, NONE);
    assert!(cluster.process_of(2).read("status").contains(&format!("Cpus_allowed_list:\t{core}\n")));
    cluster.kill_rank(2).wait_for_recovery();
    cluster.wait_for_lanes(2, 8, NONE);
    cluster.stop().assert_passed();
}

/// The hub has far more for rank 4 than its log holds, so it writes over pages that it had meant to ship from.
#[test]
fn what_was_spilled_before_it_could_take_a_lane_arrives_unchanged() {
    let (mut cluster, _) = hub("--log-memory 8MiB --checkpoint-every 1s", 20_000);
    cluster.tell("compute-4").wait_for_line("rank 4 computes");
    cluster.wait_until("the hub's log to spill", |now| now.ranks[0].spilled_bytes > 16 << 20);
    cluster.tell("return").wait_for_deliveries(&[3, 4, 5]);
    cluster.stop().assert_passed();
}

#[test]
fn a_program_may_close_all_its_descriptors_and_fork_while_it_has_lanes() {
    let mut cluster = start(&format!("{PAIRS} --checkpoint-every 1s"), "mesh 1000");
    cluster.wait_for_lanes(2, 8, NONE);
    cluster.tell("meddle").wait_for_line("rank 2 has meddled").wait_for_deliveries(&[2]);
    let lanes = cluster.process_of(2).lanes().into_keys().collect();
    cluster.reset_lanes(2).wait_for_lanes(2, 6, &lanes);
    cluster.stop().assert_passed();
}

#[test]
fn a_rank_that_has_no_descriptor_for_a_lane_is_left_out_of_it() {
    let (mut cluster, _) = hub("--checkpoint-every 1h", 2000);
    let (poor, lanes) = (cluster.process_of(4), cluster.process_of(3).lanes().into_keys().collect());
    cluster.shell(&format!("prlimit --pid {} --nofile=256:", poor.pid));
    cluster.reset_lanes(3);
    cluster.wait_for_log("m1", "rank 4 has no room for a lane", 1).wait_for_lanes(3, 1, &lanes);
    cluster.wait_for_deliveries(&[3, 4, 5]);
    cluster.stop().assert_passed();
}

#[test]
fn lanes_leave_a_daemon_the_descriptors_that_it_may_need() {
    let mut cluster = start(&format!("{PAIRS} --checkpoint-every 1s"), "mesh 1000");
    cluster.wait_for_lanes(2, 8, NONE);
    let daemon = cluster.daemon("m1").unwrap();
    cluster.shell(&format!("prlimit --pid {} --nofile=229:", daemon.pid));
    cluster.wait("only the lanes within m1 to be left", |_| (daemon.lanes().len() == 2).then_some(()));
    cluster.wait_for_deliveries(&[2, 3]);
    cluster.shell(&format!("prlimit --pid {} --nofile=1024:", daemon.pid));
    cluster.wait_for_lanes(2, 8, NONE);
    cluster.stop().assert_passed();
}

#[test]
fn bursts_of_every_length_that_lie_unexpected_outlast_faults_in_their_lanes() {
    let mut cluster = start(&format!("{PAIRS} --log-memory 64MiB --checkpoint-every 2s"), "burst 1000000");
    let mut lanes = cluster.wait_for_lanes(2, 3, NONE);
    for fault in [Job::reset_lanes, Job::damage_lanes] {
        lanes = fault(&mut cluster, 2).wait_for_lanes(2, 2, &lanes);
    }
    cluster.kill_in_lane(2, InLane::Read).wait_for_recovery();
    cluster.wait_for_lanes(2, 3, NONE);
    cluster.stop().assert_passed();
}

#[test]
fn long_messages_in_wide_rings_outlast_damage_and_a_kill() {
    let options = "-n 4 --machines 2 --spares 3 --log-memory 128MiB --checkpoint-every 1s";
    let mut cluster = Cluster::run(options, &Program::new("long_messages.c", ""));
    let wait_for_wide_ring = |cluster: &mut Cluster| {
        let rank = cluster.process_of(2);
        cluster.wait("a wide ring", |_| rank.lanes().into_values().find(|&bytes| bytes > 1 << 20));
    };
    let lanes = cluster.wait_for_lanes(2, 3, NONE);
    wait_for_wide_ring(&mut cluster);
    cluster.damage_lanes(2).wait_for_lanes(2, 1, &lanes);
    cluster.wait_for_checkpoints(1).kill_in_lane(2, InLane::Write).wait_for_recovery();
    wait_for_wide_ring(&mut cluster);
    cluster.stop().assert_passed();
}

/// The rank reads no file, so these bytes are from its neighbours' logs.
fn wait_for_loans(job: &mut Job, rank: usize) {
    let process = job.process_of(rank);
    let read = || process.read("io").lines().find_map(|it| it.strip_prefix("rchar: ")?.parse::<u64>().ok());
    let before = read().unwrap();
    job.wait("loans to be read", |_| read().filter(|&now| now > before + (8 << 20)));
}

#[test]
fn lent_messages_outlast_the_death_of_their_sender_and_of_their_receiver() {
    let options = "-n 3 --machines 1 --log-memory 128MiB --checkpoint-every 1s";
    let mut job = Job::run(options, &Program::new("long_messages.c", ""));
    for rank in [0, 1] {
        wait_for_loans(&mut job, 1);
        job.wait_for_checkpoints(1).kill_rank(rank).wait_for_recovery();
    }
    wait_for_loans(&mut job, 1);
    job.stop().assert_passed();
}

/// Rank 0 has far more for rank 1 than its log holds, so it writes over pages that it has lent.
#[test]
fn what_was_lent_and_then_spilled_arrives_unchanged() {
    let mut job = Job::run("-n 2 --machines 1 --log-memory 8MiB", &Program::new("loans.c", "spill"));
    wait_for_loans(&mut job, 1);
    job.tell("compute");
    job.wait_until("the log to spill", |now| now.ranks[0].spilled_bytes > 16 << 20);
    job.tell("return");
    wait_for_loans(&mut job, 1);
    job.stop().assert_passed();
}

#[test]
fn a_child_of_a_rank_keeps_no_log_of_a_neighbour_in_memory() {
    let mut job = Job::run("-n 2 --machines 1 --log-memory 64MiB", &Program::new("loans.c", "fork"));
    wait_for_loans(&mut job, 1);
    job.tell("compute");
    job.finish().assert_passed();
}

#[test]
fn a_wild_pointer_damages_no_message_of_a_neighbour() {
    Job::run("-n 3 --machines 1", &Program::new("wild_pointer.c", "")).finish().assert_passed();
}

#[test]
fn a_wild_pointer_makes_no_replay_wait_for_bytes_that_were_never_sent() {
    let mut cluster = Cluster::run(
        "-n 3 --machines 3 --slots 3 -k 2 --checkpoint-every 1h",
        &Program::new("wild_outlet.c", ""),
    );
    cluster.wait_for_lanes(0, 1, NONE);
    cluster.tell("go");
    cluster.wait_for_line("waiting").kill_rank(0).wait_for_recovery();
    cluster.tell("enough");
    cluster.finish().assert_passed();
}

#[test]
fn a_wild_store_into_a_senders_own_outlet_does_not_hang_the_job() {
    let mut cluster = Cluster::run(
        "-n 3 --machines 3 --slots 3 -k 2 --checkpoint-every 1h",
        &Program::new("wild_sender.c", ""),
    );
    cluster.wait_for_lanes(0, 1, NONE);
    cluster.tell("go").wait_for_line("waiting").tell("scribble").wait_for_line("scribbled");
    cluster.kill_rank(0).tell("enough");
    assert!(cluster.comes_promptly(12, Job::has_ended), "the job hangs");
    cluster.finish().assert_passed();
}

#[test]
fn a_wild_store_into_a_log_does_not_change_a_message_in_replay() {
    let mut job = Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("wild_log.c", ""));
    job.wait_for_line("scribbled").kill_rank(0).tell("stop");
    let outcome = job.assert_halts(&["a message from rank 1 does not fit its checksum"]);
    assert!(!outcome.stdout.contains("changed"), "replay has changed a message");
}

#[test]
fn a_rank_that_has_more_lanes_than_it_may_have_descriptors_sleeps_while_it_waits() {
    let mut cluster = Cluster::run(
        "-n 2 --machines 3 --slots 1 -k 2 --checkpoint-every 1h",
        &Program::new("few_descriptors.c", ""),
    );
    cluster.wait_for_lanes(0, 1, NONE);
    cluster.tell("go");
    cluster.finish().assert_passed();
}
