//! `regrow drain`: the machine can be switched off afterwards, and neither the answer nor a file shows it.

use regrow_tests::{Job, Program};

/// No checkpoint is taken but the drain's own.
const EIGHT: &str = "-n 6 --machines 6 --spares 2 --racks 4 --checkpoint-every 1h";

fn writing_files(options: &str) -> Job {
    let mut job = Job::run(options, &Program::new("files.c", "0"));
    job.wait_for_file("out/shared")
        .wait_until("two machines to be expendable", |status| status.can_lose == 2);
    job
}

fn assert_files_are_right(job: Job) {
    let outcome = job.stop();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_as(&Job::run("-n 6 --protection off", &program).finish());
}

#[test]
fn a_drain_is_no_failure_and_two_more_machines_may_fail_straight_after_it() {
    let mut job = writing_files(EIGHT);
    let before = job.wait_until("the spares", |status| status.is_up("m6") && status.is_up("m7"));
    job.expect_restart_of(&[0]).order("drain job m0").ends_with(0);

    let after = job.status();
    assert_eq!((after.can_lose, &*after.machine("m0").unwrap().state), (2, "drained"));
    assert!(after.ranks[0].restored_deliveries >= before.ranks[0].deliveries, "it replayed: {after:?}");
    let kinds = job.event_kinds();
    assert!(!kinds.iter().any(|kind| kind == "machine_lost" || kind == "rank_restarted"), "{kinds:?}");
    job.wait_for_exit_of(before.machine("m0").unwrap());

    job.kill_machines(&[after.ranks[0].machine.as_ref().unwrap(), "m1"]).wait_for_recovery();
    job.start_node("m0", "").wait_until("it to return from maintenance", |status| status.is_up("m0"));
    assert_files_are_right(job);
}

#[test]
fn a_rack_is_drained_while_archives_are_written() {
    let mut job = writing_files(&format!("{EIGHT} --archive-every 300ms"));
    let status = job.wait_until("the spares", |status| status.is_up("m6") && status.is_up("m7"));
    let in_rack = status.machines.iter().filter(|machine| machine.rack.as_deref() == Some("r0"));
    let ranks: Vec<usize> = in_rack.flat_map(|machine| status.ranks_on(&machine.name)).collect();
    job.expect_restart_of(&ranks).order("drain job --rack r0").ends_with(0);
    let archives = |job: &Job| job.event_kinds().iter().filter(|&kind| kind == "archived").count();
    let before = archives(&job);
    job.wait("another archive", |job| (archives(job) > before).then_some(()));
    assert_files_are_right(job);
}

#[test]
fn two_machines_may_fail_in_the_middle_of_a_drain() {
    for victims in [["m1", "m4"], ["m2", "m3"]] {
        let mut job = writing_files(EIGHT);
        job.wait_until("the spares", |status| status.is_up("m6") && status.is_up("m7"));
        // The drain cannot get past a rank that takes no checkpoint.
        let drain = job.expect_restart_of(&[2]).pause_rank(2).order("drain job m2");
        job.wait_until("the drain to begin", |status| status.machine("m2").unwrap().state == "draining");
        job.kill_machines(&victims).resume_rank(2);
        drain.ends_with(0);
        job.wait_for_recovery();
        assert_files_are_right(job);
    }
}

#[test]
fn a_drain_is_refused_or_called_off_if_too_few_machines_would_be_left() {
    let mut job = writing_files("-n 6 --machines 6 --checkpoint-every 1h");
    job.order("drain job m1 m2").is_refused_for("4 of the 5 machines");
    job.order("drain job m9").is_refused_for("no machine called m9");

    let drain = job.pause_rank(2).order("drain job m2");
    job.wait_until("the drain to begin", |status| status.machine("m2").unwrap().state == "draining");
    job.kill_machines(&["m5"]);
    drain.is_refused_for("Do not switch it off");
    job.resume_rank(2).wait_for_recovery();
    assert_files_are_right(job);
}

#[test]
fn a_rank_takes_its_locks_with_it() {
    let mut job = Job::run("-n 12 --machines 6 --checkpoint-every 1h", &Program::new("limits.c", "lock"));
    job.wait_for_line("under way").expect_restart_of(&[0, 1]).order("drain job m0").ends_with(0);
    let held = std::fs::File::options().write(true).open(job.path("held")).unwrap();
    let try_lock = || rustix::fs::fcntl_lock(&held, rustix::fs::FlockOperation::NonBlockingLockExclusive);
    job.wait_for_growth("held");
    assert_eq!(try_lock(), Err(rustix::io::Errno::AGAIN));

    job.wait_until("the repair", |status| status.can_lose == 2);
    job.expect_restart_of(&[1]).order("kill job --rank 1").ends_with(0);
    job.wait_for_recovery();
    job.wait_for_growth("held");
    assert_eq!(try_lock(), Err(rustix::io::Errno::AGAIN));
    let outcome = job.stop();
    assert_eq!(outcome.read("held").len(), outcome.rounds());
}

#[test]
fn a_drain_is_called_off_for_a_rank_that_could_not_be_restored_and_its_neighbour_goes_on() {
    let cases = [("limits.c", "socket", "socket"), ("children.c", "linger", "pipe")];
    for (program, doing, reason) in cases {
        let mut job = Job::run("-n 12 --machines 6 --checkpoint-every 1h", &Program::new(program, doing));
        job.wait_for_line("under way").order("drain job m0").is_refused_for(reason);
        job.order("kill job --rank 1").is_refused_for(reason);
        job.stop();
    }
}

#[test]
fn a_lost_machine_that_is_drained_with_its_rack_stays_away_until_it_is_started() {
    let mut job = writing_files("-n 6 --machines 6 --spares 2 --racks 8");
    let paused = job.wait_until("the spares", |it| it.is_up("m6") && it.is_up("m7")).machines.remove(0);
    job.pause_machine("m0").wait_for_recovery();
    job.order(&format!("drain job --rack {}", paused.rack.as_ref().unwrap())).ends_with(0);
    let daemon = regrow_tests::Process::find(paused.pid.unwrap()).unwrap();
    job.resume_machines().wait("its daemon to exit", |job| {
        assert!(!job.status().is_up("m0"), "it has joined again");
        (!daemon.is_alive()).then_some(())
    });
    job.start_node("m0", "").wait_until("its return", |status| status.is_up("m0"));
    assert_files_are_right(job);
}

#[test]
fn a_resume_gives_a_drained_machines_ranks_to_the_spare() {
    let mut job = writing_files("-n 10 --machines 5 --slots 2 --spares 1 --checkpoint-every 1h");
    job.wait_until("the spare", |status| status.is_up("m5"));
    job.expect_restart_of(&[4, 5]).order("drain job m2").ends_with(0);
    job.stop_with_archive();
    let status =
        job.resume("").wait_until("every rank", |status| status.ranks.iter().all(|it| it.pid.is_some()));
    assert_eq!(status.ranks_on("m5").len(), 2, "{status:?}");
}
