//! `regrow kill`: the job finds out for itself, recovers, and says that it was a rehearsal.

use regrow_tests::{Job, Process, Program, succeed};
use rustix::process::Signal;
use std::process::Command;
use std::time::Duration;

#[test]
fn a_rank_a_silent_machine_and_a_rack_are_taken_out_and_the_files_are_right() {
    let options = "-n 6 --machines 6 --spares 2 --racks 4 --checkpoint-every 1s";
    let mut job = Job::run(options, &Program::new("files.c", "0"));
    job.wait_for_file("out/shared").wait_for_checkpoints(1);

    job.expect_restart_of(&[0]).order("kill job --rank 0").ends_with(0);
    let before = job.wait_for_recovery();
    job.expect_restart_of(&[5]).order("kill job --machine m5 --silent").ends_with(0);
    job.wait_for_recovery();
    let status = job.wait_until("the repair", |status| status.can_lose == 2);
    assert_eq!([0, 5].map(|rank| status.ranks[rank].incarnation), [1, 1], "an order struck twice");
    let in_rack = status.machines.iter().filter(|machine| machine.rack.as_deref() == Some("r0"));
    let ranks: Vec<usize> = in_rack.flat_map(|machine| status.ranks_on(&machine.name)).collect();
    job.expect_restart_of(&ranks).order("kill job --rack r0").ends_with(0);
    job.wait_for_recovery();
    job.order("kill job --machine m5").is_refused_for("lost");
    job.wait_for_exit_of(before.machine("m5").unwrap());

    let outcome = job.stop();
    let events = outcome.regrow("events job");
    for told in ["rehearsal: killing rank 0", "rehearsal: silencing m5", "stopped answering, in a rehearsal"]
    {
        assert!(events.contains(told), "{events}");
    }
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_as(&Job::run("-n 6 --protection off", &program).finish());
}

#[test]
fn an_order_waits_for_machines_that_are_silent_for_less_than_the_failure_timeout() {
    let mut job = Job::run("-n 5 --machines 5 --failure-timeout 60s", &Program::new("orphans.c", "0"));
    let status = job.wait_until("redundancy", |status| status.can_lose == 2);
    job.expect_restart_of(&[0]);
    let daemons = Vec::from_iter(status.machines.iter().filter_map(|it| Process::find(it.pid?)));
    assert!(daemons.len() == 5 && daemons.iter().all(|it| it.signal(Signal::STOP)));
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(4));
        daemons.iter().for_each(|it| _ = it.signal(Signal::CONT));
    });
    job.order("kill job --rank 0").ends_with(0);
    job.wait_for_recovery();
    job.tell("enough");
    job.finish();
}

#[test]
fn a_job_can_lose_no_machine_while_a_rank_cannot_be_restored() {
    let program = Program::new("orphans.c", "0").through("pipe.sh");
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 200ms", &program);
    job.wait_for_checkpoints(2);
    job.order("kill job --machine m2").is_refused_for("may not come back");
    assert_eq!(job.status().can_lose, 0);
    job.tell("enough");
    job.finish();
}

#[test]
fn status_calls_neither_the_job_nor_a_dead_rank_running_once_the_quorum_is_lost() {
    let mut job = Job::run("-n 1 --machines 5", &Program::new("orphans.c", "0"));
    job.wait_until("redundancy", |status| status.can_lose == 2);
    job.kill_machines(&["m0", "m1", "m2"]);
    job.wait_to_see("it to admit that", |status| status.state == "recovering");
    job.wait("the table to admit it", |job| {
        let said = job.regrow("status job");
        (said.contains(" unknown ") && !said.contains("running")).then_some(())
    });
}

fn rooted_job_with_a_spare() -> Job {
    let program = Program::new("orphans.c", "0").through("pipe.sh");
    let mut job = Job::run("-n 5 --machines 5 --spares 1 --checkpoint-every 200ms", &program);
    job.wait_for_checkpoints(2).wait_until("the spare", |status| status.is_up("m5"));
    job
}

#[test]
fn a_drain_says_that_no_machine_can_be_lost_while_a_rank_cannot_be_restored() {
    let said = rooted_job_with_a_spare().order("drain job m5").ends_with(0);
    assert!(said.contains("can lose 0 machines"), "{said}");
}

#[test]
#[should_panic(expected = "the event promises too much")]
fn known_issue_the_event_of_a_repair_allows_for_a_rank_that_cannot_be_restored() {
    let mut job = rooted_job_with_a_spare();
    job.kill_machines(&["m5"]);
    job.wait("the repair", |job| job.event_kinds().contains(&"redundancy_restored".into()).then_some(()));
    assert!(!job.regrow("events job").contains("more machines may fail"), "the event promises too much");
}

#[test]
fn more_than_the_job_can_lose_is_killed_only_by_force() {
    let mut job = Job::run("-n 5 --machines 5 --wait-for-machines 1s", &Program::new("limits.c", "hold"));
    job.wait_for_line("under way").order("kill job --machine m0,m1,m2").is_refused_for("could not survive");
    job.order("kill job --rank 5").is_refused_for("no rank 5");
    assert!(!job.event_kinds().contains(&"rehearsal".to_owned()));
    job.order("kill job --machine m0,m1,m2 --force").ends_with(0);
    job.finish_with(70);
}

/// Kills m2, and gives the files that are in its store after the job.
fn left_in_store(mut job: Job) -> usize {
    job.wait_for_checkpoints(1).wait_until("two machines to be expendable", |status| status.can_lose == 2);
    job.order("kill job --machine m2").ends_with(0);
    job.wait_until("its rank to move", |status| status.ranks[2].incarnation > 0);
    job.tell("enough");
    let store = job.path("store/m2");
    let _outcome = job.finish_with(0);
    std::fs::read_dir(store).map_or(0, Iterator::count)
}

const STORING: &str = "-n 5 --machines 5 --checkpoint-every 200ms --checkpoints-in store";

#[test]
fn the_launcher_clears_the_store_of_a_daemon_that_was_killed_on_its_machine() {
    assert_eq!(left_in_store(Job::run(STORING, &Program::new("orphans.c", "0"))), 0);
}

#[test]
fn the_store_of_a_killed_daemon_is_cleared_where_there_is_no_launcher() {
    let mut job = Job::init(STORING, &Program::new("orphans.c", "0"));
    job.start_nodes(5).attach();
    assert_eq!(left_in_store(job), 0, "checkpoints are left");
}

#[test]
fn the_verdict_on_a_checkpoint_outlasts_a_restart_and_reaches_a_resume() {
    let commands = r#"regrow archive job; regrow kill job --force --rank 1; await "grep -q recovered: out"
        regrow kill job --machine b || true; stop; regrow resume job --check -k 1 --host-list a,c || true"#;
    let options = "-n 3 -k 2 --host-list 'a,b,c,d spare' --checkpoint-every 1h";
    let expected = ["may not come back, because it has /mnt/f", "own disk. On another computer it may halt"];
    crate::own_disks::assert_says_after(
        ":",
        options,
        r#"exec "$@""#,
        "1:write:/mnt/f *:wait:go",
        commands,
        &expected,
    );
}

/// Nothing of the job is left on such a machine, as after a power cut, and the next job draws another name for its store.
#[test]
fn the_next_job_clears_a_store_whose_processes_were_all_killed_and_none_that_is_in_use() {
    let above = tempfile::tempdir().unwrap();
    let start = |name: &str| {
        let mut job = Job::init(STORING, &Program::new("orphans.c", "0"));
        let store = format!("--store {}", above.path().join(name).display());
        (0..5).for_each(|number| _ = job.start_node(&format!("m{number}"), &store));
        job.attach().wait_for_checkpoints(1);
        job
    };
    let [dead, locked, users] =
        ["regrow-store-AAAAAAAA/m2", "regrow-store-AAAAAAAA/live", "regrow-results/m2"]
            .map(|path| above.path().join(path));
    let count = |store| std::fs::read_dir(store).map_or(0, Iterator::count);
    let mut job = start("regrow-store-AAAAAAAA");
    job.wait("a copy on m2", |_| (count(&dead) > 0).then_some(()));
    job.kill_machines(&["m2"]).wait_for_recovery();
    job.tell("enough");
    drop(job.finish_with(0));
    let left = count(&dead);
    assert!(left > 0);

    // None has changed for a day. One is locked as by a daemon, and one has a name that the user has chosen.
    std::fs::create_dir(users.parent().unwrap()).unwrap();
    [&locked, &users].into_iter().for_each(|to| _ = succeed(Command::new("cp").arg("-a").args([&dead, to])));
    let empty = dead.with_file_name("empty");
    std::fs::create_dir(&empty).unwrap();
    let lock = std::fs::File::open(&locked).unwrap();
    lock.lock().unwrap();
    succeed(Command::new("touch").args(["-d", "yesterday"]).args([&dead, &locked, &users, &empty]));

    let mut next = start("regrow-store-BBBBBBBB");
    next.wait("the dead store to go", |_| (!dead.exists()).then_some(()));
    next.tell("enough");
    let _outcome = next.finish_with(0);
    assert_eq!([count(&locked), count(&users)], [left; 2]);
    assert!(empty.exists(), "a directory that is no store has been removed");
}
