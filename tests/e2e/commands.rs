//! `init`, `node`, `attach`, `status` and `events`, and the shapes of job that need no faults.

use crate::promises::assert_no_orphans;
use regrow_tests::{Job, Program};
use std::hash::{BuildHasher, RandomState};

/// All of 127.0.0.0/8 is this machine, so a random address there is as good as a reserved one.
pub fn unused_address() -> String {
    let [a, b, c, ..] = RandomState::new().hash_one(()).to_le_bytes().map(|byte| 1 + byte % 254);
    format!("127.{a}.{b}.{c}")
}

fn short_yardstick() -> Program {
    Program::yardstick("-s 2000 -p 500")
}

#[test]
fn a_job_can_be_started_by_hand() {
    let halo = short_yardstick();
    let mut job = Job::init("-n 10 --machines 5", &halo);
    for name in ["m4", "m2", "m0", "m1", "m3"] {
        job.start_node(name, "");
    }
    job.attach();
    job.finish().assert_same_as(&halo.mpich_answer(10));
}

#[test]
fn a_hosts_file_sets_slots_racks_and_spares() {
    let hosts: Vec<_> = (0..6).map(|_| unused_address()).collect();
    let settings = [":4 rack=a", ":1 rack=a", ":2 rack=b", ":2 rack=b", ":1 rack=c", " rack=c spare"];
    let lines: Vec<_> = hosts.iter().zip(settings).map(|(host, rest)| format!("{host}{rest}\n")).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, lines.concat()).unwrap();

    let mut job =
        Job::init(&format!("-n 10 --hosts {}", file.path().display()), &Program::new("orphans.c", "1000+"));
    for host in &hosts {
        job.start_node(host, "");
    }
    let status =
        job.attach().wait_until("every machine", |status| hosts.iter().all(|host| status.is_up(host)));
    let placement: Vec<_> = hosts.iter().map(|host| status.ranks_on(host)).collect();
    assert_eq!(placement, [&[0, 1, 2, 3][..], &[4], &[5, 6], &[7, 8], &[9], &[]]);
    assert_eq!(status.machine(&hosts[2]).unwrap().rack.as_deref(), Some("b"));
    assert_no_orphans(&job.stop());
}

#[test]
fn the_job_outlives_its_launcher_and_attach_picks_it_up() {
    let program = Program::new("process_state.c", "3000+");
    let mut job = Job::run("-n 6 --machines 6 --checkpoint-every 500ms", &program);
    let before = job.wait_for_line("done 10%").kill_launcher();

    let deliveries = job.status().ranks[0].deliveries;
    job.wait_until("the job to go on unwatched", |status| status.ranks[0].deliveries > deliveries + 500);
    job.attach();

    let outcome = job.stop();
    let answer = Program::new("process_state.c", &outcome.held_for().to_string()).answer(6);
    assert!(answer.starts_with(&before), "the launcher printed:\n{before}");
    outcome.assert_same_as(&answer);
}

#[test]
fn status_and_events_tell_the_story_during_the_job_and_after_it() {
    let mut job = Job::run(
        "-n 12 --machines 6 --racks 3 --checkpoint-every 500ms",
        &Program::new("orphans.c", "2000+"),
    );
    job.wait_for_line("done 10%").wait_for_checkpoints(1);
    let during = job.wait_until("two machines to be expendable", |status| status.can_lose == 2);
    assert_eq!(during.ranks_on("m4"), [8, 9]);
    assert_eq!(during.machine("m4").unwrap().rack.as_deref(), Some("r2"));
    assert!(during.ranks.iter().all(|rank| rank.deliveries > 0 && rank.receipts_saved > 0), "{during:?}");
    assert!(during.ranks.iter().any(|rank| rank.log_bytes > 0), "{during:?}");
    assert!(during.ranks.iter().all(|rank| rank.payload_bytes > 0 && rank.pauses.total_us > 0), "{during:?}");
    assert!(
        during.machines.iter().all(|it| !it.time_to_saved.is_empty() && it.most_logger_bytes > 0),
        "{during:?}"
    );
    job.kill_machines(&["m4"]);

    let outcome = job.stop();
    let sent = &outcome.status.machine("m0").unwrap().sent;
    assert!(![sent.payloads, sent.receipts, sent.notices, sent.images].contains(&0), "{sent:?}");
    assert!(
        outcome
            .status
            .machines
            .iter()
            .any(|it| (1..=it.stored_bytes_uncompressed).contains(&it.stored_bytes))
    );
    assert!(outcome.status.ranks[8].restored_deliveries > 0, "{:?}", outcome.status);
    assert_eq!(outcome.status.machine("m4").unwrap().state, "lost");
    assert!(outcome.status.ranks.iter().all(|rank| rank.checkpoints > 0), "{:?}", outcome.status);
    assert!(outcome.regrow("status job").contains("finished"));
    assert!(outcome.regrow("events job").lines().any(|line| line.contains("m4") && line.contains("lost")));
    let events = outcome.regrow("events job --json");
    let events: Result<Vec<serde_json::Value>, _> =
        serde_json::Deserializer::from_str(&events).into_iter().collect();
    assert!(events.unwrap().iter().any(|event| event.to_string().contains("m4")));
}

#[test]
fn a_single_machine_needs_no_options_and_survives_a_crashed_rank() {
    let mut job = Job::run("-n 4 --checkpoint-every 500ms", &Program::new("orphans.c", "1500+"));
    job.wait_for_checkpoints(1).kill_rank(1);
    assert_no_orphans(&job.stop());
}

#[test]
fn without_protection_the_answer_is_the_same_and_nothing_is_checkpointed() {
    let halo = short_yardstick();
    let outcome = Job::run("-n 10 --machines 5 --protection off", &halo).finish();
    outcome.assert_same_as(&halo.mpich_answer(10));
    assert!(outcome.status.ranks.iter().all(|rank| rank.checkpoints == 0), "{:?}", outcome.status);
    let sent = &outcome.status.machine("m0").unwrap().sent;
    assert!(sent.payloads > 0 && [sent.receipts, sent.images, sent.tails] == [0; 3], "{sent:?}");
}
