//! `regrow archive`, `--keep-archives`, `resume --archive`, `--on-event` and `--rehearse`.

use regrow_tests::{Job, Program};
use std::fs;

fn archives(job: &Job) -> Vec<String> {
    let names = fs::read_dir(job.path("job/archives")).unwrap().map(|it| it.unwrap().file_name());
    let mut names = Vec::from_iter(names.map(|it| it.into_string().unwrap()));
    names.sort();
    names
}

fn get_on(job: &mut Job) -> &mut Job {
    let before = job.status().ranks[0].deliveries;
    job.wait_until("more rounds", |status| status.ranks[0].deliveries > before + 5);
    job
}

#[test]
fn a_job_goes_on_from_the_oldest_of_four_archives_and_writes_the_same_files() {
    let mut job = Job::run("-n 6 --machines 5 --keep-archives 4", &Program::new("files.c", "0"));
    for number in 1..=4 {
        let said = get_on(&mut job).order("archive job").ends_with(0);
        assert!(said.contains(&format!("archive {number} is written")), "{said}");
    }
    get_on(&mut job).stop_with_archive();
    assert_eq!(archives(&job), ["2.0", "3.0", "4.0", "5.0"]);
    job.order("resume job --archive 1").is_refused_for("no archive 1. It has 2 of");
    job.order("archive job").is_refused_for("job");
    job.resume("--archive 2");
    get_on(&mut job);
    assert_eq!(archives(&job), ["2.0"]);
    let outcome = job.stop().with_whole_output();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_as(&Job::run("-n 6 --protection off", &program).finish());
}

#[test]
fn the_hook_gets_each_event_once_through_a_failure_and_a_resume() {
    let options = "-n 2 --machines 5 --spares 1 --on-event cat>>$REGROW_JOB.seen;id;false";
    let mut job = Job::run(options, &Program::new("random_views.c", "10+"));
    job.wait_for_progress().kill_machines(&["m1"]).wait_for_recovery();
    let printed = job.wait_for_progress().stop_with_archive();
    assert!(!printed.contains("uid="), "the hook has printed to stdout");
    job.resume("--machines 5");
    job.wait_for_progress();
    let outcome = job.stop();
    let seen = outcome.read("job.seen");
    let seen = Vec::from_iter(seen.lines().map(|it| it.parse::<serde_json::Value>().unwrap()));
    assert!(seen.iter().zip(1..).all(|(event, number)| event["number"] == number), "{seen:#?}");
    let count = |kind: &str| seen.iter().filter(|event| event["kind"] == kind).count();
    assert_eq!(["started", "machine_lost", "resumed", "ended"].map(count), [1, 1, 1, 2]);
    assert!(outcome.stderr.contains("the command of --on-event failed for event"), "{}", outcome.stderr);
}

#[test]
fn the_hook_gets_the_events_of_a_leg_that_never_had_a_console() {
    let mut job = Job::init(
        "-n 2 --machines 5 --on-event cat>>$REGROW_JOB.seen",
        &Program::new("random_views.c", "10+"),
    );
    job.start_nodes(5)
        .wait_until("the start", |status| status.ranks.first().is_some_and(|it| it.deliveries > 0));
    job.order("stop job").ends_with(75);
    job.wait_until_nothing_is_left().resume("").wait_for_progress();
    let seen = job.stop().read("job.seen");
    let numbers = seen.lines().map(|it| it.parse::<serde_json::Value>().unwrap()["number"].clone());
    assert!(numbers.zip(1..).all(|(found, number)| found == number) && seen.contains("resumed"), "{seen}");
}

#[test]
fn a_rehearsal_restarts_one_rank_and_says_that_it_passed() {
    let mut job = Job::run("-n 3 --machines 5 --rehearse", &Program::new("random_views.c", "10+"));
    job.wait("the rehearsal", |job| job.stderr().contains("rehearsal passed").then_some(()));
    job.tell("stop");
    let outcome = job.finish_with(0);
    outcome.assert_passed();
    assert_eq!(Vec::from_iter(outcome.status.ranks.iter().map(|rank| rank.incarnation)), [1, 0, 0]);
}
