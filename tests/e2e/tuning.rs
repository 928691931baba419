//! What Regrow chooses when `--checkpoint-every` and `--log-memory` are left out.

use crate::memory::leave;
use regrow_tests::{Cluster, Job, Program};

const MIB: u64 = 1 << 20;

#[test]
fn the_interval_follows_the_first_checkpoint_and_is_explained() {
    let mut job = Job::run("-n 5 --machines 5", &Program::new("orphans.c", "10+"));
    job.wait_for_warning(", or when a log fills: one costs");
    job.wait_for_checkpoints(1);
    let status = job.regrow("status job");
    assert!(
        status.contains("chose a checkpoint every") && status.contains("of sender log for a rank"),
        "{status}"
    );
    job.stop();
}

#[test]
fn a_small_job_takes_checkpoints_within_seconds_and_as_often_as_a_stated_rate_of_losses_needs() {
    let options = "-n 5 --machines 5 --expect-loss-every 1s";
    let mut job = Job::run(options, &Program::new("orphans.c", "10+"));
    job.wait_for_checkpoints(1);
    let status: serde_json::Value = serde_json::from_str(&job.regrow("status job --json")).unwrap();
    let interval = &status["machines"][0]["tuning"]["interval"];
    assert!(interval["ms"].as_u64().is_some_and(|ms| ms < 30_000), "{status}");
    assert!(interval["between_losses_ms"].as_u64().is_some_and(|ms| ms < 120_000), "{status}");
    job.stop();
}

#[test]
fn options_that_are_given_are_left_alone() {
    let options = "-n 5 --machines 5 --checkpoint-every 1s --log-memory 16MiB";
    let mut job = Job::run(options, &Program::new("orphans.c", "10+"));
    let status = job.wait_for_checkpoints(3).status();
    assert!(status.ranks.iter().all(|rank| rank.log_budget_bytes == 16 * MIB), "{status:?}");
    assert!(!job.regrow("status job").contains("chose"));
    job.stop();
}

#[test]
fn a_busy_log_gets_most_of_the_pool_and_gives_memory_back_when_the_machine_runs_short() {
    let options = "-n 10 --machines 5 --spares 1 --checkpoint-every 1h --log-spill 16MiB";
    let mut cluster = Cluster::init(options, &Program::new("flood.c", "slow 100+"));
    leave(&cluster, 1024);
    for name in ["m0", "m1", "m2", "m3", "m4", "m5"] {
        cluster.boot_after(name, "mount --bind meminfo /proc/meminfo");
    }
    let status = cluster.attach().wait_until("rank 0 to use what rank 1 does not need", |status| {
        status.ranks[0].log_bytes > 192 * MIB && status.ranks[1].log_budget_bytes < 128 * MIB
    });

    leave(&cluster, 0);
    let memory = format!("/proc/{}/status", status.ranks[0].pid.unwrap());
    cluster.wait_until("the log to give its memory back", |status| {
        let text = std::fs::read_to_string(&memory).unwrap();
        let kib = text.lines().find_map(|line| line.strip_prefix("RssShmem:")?.split_whitespace().next());
        status.ranks[0].log_budget_bytes <= 16 * MIB && kib.unwrap().parse::<u64>().unwrap() << 10 < 48 * MIB
    });

    // The receiver replays from pages that have been given back and taken again, and checks every byte.
    leave(&cluster, 1024);
    cluster.wait_until("the log to grow again", |status| status.ranks[0].log_bytes > 128 * MIB);
    cluster.kill_machines(&["m4"]).wait_for_recovery();
    cluster.stop().assert_passed();
}

#[test]
fn a_chosen_budget_fits_the_limits_of_the_daemons() {
    for limit in ["ulimit -v 4000000", "ulimit -f 1000000"] {
        let mut cluster = Cluster::init("-n 2 --machines 3 -k 2", &Program::new("flood.c", "ring 100+"));
        for name in ["m0", "m1", "m2"] {
            cluster.boot_after(name, limit);
        }
        cluster.attach().wait_for_line("done 50%");
        cluster.stop().assert_passed();
    }
}

#[test]
fn a_chosen_budget_fits_a_limit_that_a_script_sets_and_the_log_fills_up_to_that() {
    let program = Program::new("flood.c", "ring 600+").through("confine_memory.sh");
    let mut job = Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &program);
    job.wait_until("the budgets to follow the limit", |status| {
        status.ranks.iter().all(|rank| (64 * MIB..=256 * MIB).contains(&rank.log_budget_bytes))
    });
    job.wait_for_line("done 80%").kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_job_whose_messages_fit_in_memory_finishes_though_no_checkpoint_fits_in_a_store() {
    let mut cluster =
        Cluster::init("-n 2 --machines 3 -k 2 --checkpoints-in store", &Program::new("flood.c", "ring 40"));
    for name in ["m0", "m1", "m2"] {
        cluster.boot_after(name, "mkdir -p store && mount -t tmpfs -o size=64k,mode=700 store store");
    }
    cluster.attach();
    cluster.finish().assert_passed();
}

#[test]
fn a_log_stays_within_a_small_store_in_memory() {
    let options = "-n 2 --machines 3 -k 2 --checkpoints-in store --checkpoint-every 1h";
    let mut cluster = Cluster::init(options, &Program::new("flood.c", "ring 300+"));
    for name in ["m0", "m1", "m2"] {
        cluster.boot_after(name, "mkdir -p store && mount -t tmpfs -o size=200m,mode=700 store store");
    }
    cluster.attach().wait_until("the budgets to follow the store", |status| {
        status.ranks.iter().all(|rank| (1..=64 * MIB).contains(&rank.log_budget_bytes))
    });
    cluster.wait_for_line("done 80%").kill_rank(1).wait_for_recovery();
    cluster.stop().assert_passed();
}

/// Each store has room for many checkpoints, and for less than the whole tail of a log of 16 MiB.
#[test]
fn a_job_survives_failures_with_stores_of_a_few_megabytes() {
    let options = "-n 2 --machines 3 -k 2 --checkpoints-in store --checkpoint-every 1h";
    let mut cluster = Cluster::init(options, &Program::new("flood.c", "ring 20+"));
    for name in ["m0", "m1", "m2"] {
        cluster.boot_after(name, "mkdir -p store && mount -t tmpfs -o size=12m,mode=700 store store");
    }
    cluster.attach();
    for _ in 0..3 {
        let checkpoints = cluster.status().ranks.get(1).map_or(0, |rank| rank.checkpoints);
        let status = cluster.wait_for_checkpoints(checkpoints + 2).status();
        assert!(status.ranks.iter().all(|rank| rank.log_budget_bytes <= 4 * MIB), "{status:?}");
        cluster.kill_rank(1).wait_for_recovery();
    }
    cluster.stop().assert_passed();
}

/// A known issue. What the receiver has yet to take may be neither dropped nor spilled.
#[test]
#[should_panic(expected = "the log is over its budget")]
fn known_issue_a_log_that_cannot_spill_shrinks_to_a_lower_budget_while_its_receiver_stands_still() {
    let options = "-n 2 --machines 3 -k 2 --checkpoint-every 1h --log-spill 16MiB";
    let mut cluster = Cluster::init(options, &Program::new("flood.c", "slow 1000000"));
    leave(&cluster, 1024);
    for name in ["m0", "m1", "m2"] {
        cluster.boot_after(name, "mount --bind meminfo /proc/meminfo");
    }
    cluster.attach().wait_until("a message", |status| status.ranks[1].deliveries > 0);
    cluster.pause_rank(1);
    cluster.wait_until("the log to fill", |status| status.ranks[0].log_bytes > 128 * MIB);
    leave(&cluster, 0);
    let lower = cluster.wait_until("a lower budget", |status| {
        status.ranks[0].log_budget_bytes + 16 * MIB < status.ranks[0].log_bytes.max(128 * MIB)
    });
    std::thread::sleep(std::time::Duration::from_secs(5));
    let held = cluster.status().ranks[0].log_bytes;
    assert!(held <= lower.ranks[0].log_budget_bytes + MIB, "the log is over its budget");
}

/// A known issue. Messages that wait for a rank are in its memory and again in staging. Its own log is empty here.
///
/// The senders' logs fill, so the rank must take more. Otherwise only what was under way would pass the bound, on a quick computer.
#[test]
#[should_panic(expected = "more than the sizing allows")]
fn known_issue_messages_that_wait_for_a_rank_fit_in_the_memory_that_is_set_aside_for_it() {
    let options = "-n 18 --machines 3 -k 2 --checkpoint-every 1s --log-memory 8MiB --log-spill 0";
    let mut job = Job::run(options, &Program::new("besieged.c", ""));
    let status = job.wait_for_line("ready").wait_for_checkpoints(1).status();
    let memory = format!("/proc/{}/status", status.ranks[0].pid.unwrap());
    let private = || {
        let text = std::fs::read_to_string(&memory).unwrap();
        let kib = text.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next());
        kib.unwrap().parse::<u64>().unwrap() << 10
    };
    let state = private();
    job.tell("flood");
    for _ in 0..600 {
        assert!(2 * private() <= 2 * state + (8 + 32) * MIB, "it takes more than the sizing allows");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    job.tell("go");
    job.finish().assert_passed();
}
