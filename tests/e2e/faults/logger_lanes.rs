//! A master has its receipts saved by ranks on other machines. In `dealer.c` that is rank 0, on m0, and it asks m1 and m2 first.

use regrow_tests::{Cluster, InLane, Program};
use rustix::process::Signal;

const FIVE: &str = "-n 5 --machines 5 --spares 2 --receipts loggers";
/// A send after a capture waits for the daemon, and so would one whose machine had been given up.
const PATIENT: &str = "--checkpoint-every 1h --failure-timeout 10s";
const COUNTS_AT: &str = "counts at 0x";

fn start(options: &str, how: &str) -> Cluster {
    let mut cluster = Cluster::run(options, &Program::new("dealer.c", how));
    cluster.wait_for_repair();
    cluster.wait_for_logger_lanes(0);
    cluster
}

/// Stops the master's daemon, and returns once rank 3 has been dealt tasks since. No daemon has saved their receipts.
///
/// Rank 4 is no witness. Its looks at files hold its sends, which its daemon then ships by way of the stopped one.
fn deal_without_the_daemon(cluster: &mut Cluster) {
    let (daemon, worker) = (cluster.daemon("m0").unwrap(), cluster.process_of(3));
    let printed = cluster.wait_for_line(COUNTS_AT).stdout();
    let address = printed.lines().find_map(|line| line.strip_prefix(COUNTS_AT)).unwrap();
    let tasks = || worker.peek(u64::from_str_radix(address, 16).unwrap());
    // On a loaded computer a lane is given up now and then, and only the daemon can make another.
    for _ in 0..50 {
        cluster.wait_for_deliveries(&[3]).wait_for_logger_lanes(0);
        assert!(daemon.signal(Signal::STOP));
        cluster.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
        let before = tasks();
        if cluster.comes_within(2, |_| tasks() > before + 20) {
            return;
        }
        daemon.signal(Signal::CONT);
    }
    panic!("the master deals only while its daemon runs");
}

fn lose_the_master_with(logger: &str, how: &str) {
    let mut cluster = start(&format!("{FIVE} {PATIENT}"), how);
    deal_without_the_daemon(cluster.expect_to_lose(&["m0", logger]));
    cluster.crash(&["m0", logger]).wait_for_recovery();
    cluster.wait_for_deliveries(&[0, 4]);
    cluster.stop().assert_passed();
}

#[test]
fn a_master_and_its_first_logger_may_be_lost_between_an_answer_and_the_daemons_save() {
    lose_the_master_with("m1", "wildcards");
}

#[test]
fn a_master_that_probes_and_its_second_logger_may_be_lost_between_an_answer_and_the_daemons_save() {
    lose_the_master_with("m2", "probing");
}

#[test]
fn a_master_that_asks_its_loggers_goes_on_while_one_of_them_is_frozen() {
    let mut cluster = start(&format!("{FIVE} {PATIENT}"), "wildcards");
    cluster.pause_rank(1).wait_for_deliveries(&[0, 2, 4]).resume_rank(1);
    cluster.wait_for_logger_lanes(0).pause_in_lane(2, InLane::Read).wait_for_deliveries(&[0, 1, 4]);
    cluster.kill_rank(0).resume_rank(2).wait_for_recovery();
    cluster.stop().assert_passed();
}

#[test]
fn a_zombie_master_that_goes_on_asking_its_loggers_leaves_no_orphan() {
    let mut cluster = start(&format!("{FIVE} --checkpoint-every 1h"), "wildcards");
    let (daemon, zombie) = (cluster.daemon("m0").unwrap(), cluster.process_of(0));
    cluster.expect_to_lose(&["m0"]);
    assert!(daemon.signal(Signal::STOP));
    cluster.wait_for_recovery();
    cluster.wait_for_logger_lanes(0).wait_for_deliveries(&[0, 4]);
    assert!(zombie.is_alive() && daemon.signal(Signal::CONT));
    cluster.wait("the zombie to go", |_| (!zombie.is_alive()).then_some(()));
    cluster.stop().assert_passed();
}

#[test]
fn logger_lanes_come_back_after_each_recovery_of_a_master_that_takes_checkpoints() {
    let mut cluster =
        start("-n 10 --machines 5 --spares 2 --receipts loggers --checkpoint-every 300ms", "wildcards");
    cluster.wait_for_checkpoints(1).kill_rank(0).wait_for_recovery();
    cluster.wait_for_logger_lanes(0);
    cluster.wait_for_repair();
    cluster.lose(&["m0", "m1"]).wait_for_recovery();
    cluster.wait_for_logger_lanes(0).wait_for_deliveries(&[0, 9]);
    cluster.stop().assert_passed();
}

#[test]
fn a_held_send_arrives_though_a_master_that_has_always_come_back_at_once_does_not() {
    let mut cluster = start(&format!("{FIVE} {PATIENT}"), "wildcards");
    let master = cluster.wait_for_deliveries(&[0]).process_of(0);
    cluster.tell("nap").wait_for_line("has the task from before the nap");
    assert!(master.signal(Signal::USR1));
    cluster.stop().assert_passed();
}
