//! `top`, `report`, metrics, and what a batch log says of a failure.

use regrow_tests::{Job, Program, Status, assert_no_orphans};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

const METRICS_PORT: u16 = 19_477;

fn get(daemon: SocketAddr, path: &str) -> String {
    let mut answer = String::new();
    if let Ok(mut stream) = TcpStream::connect((daemon.ip(), METRICS_PORT)) {
        let _ = write!(stream, "GET {path} HTTP/1.1\r\nHost: test\r\n\r\n");
        let _ = stream.read_to_string(&mut answer);
    }
    answer.split_once("\r\n\r\n").map_or("", |(_, body)| body).to_owned()
}

fn metrics(daemon: SocketAddr) -> BTreeMap<String, f64> {
    let text = get(daemon, "/metrics");
    let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    samples.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect()
}

fn waited(daemon: SocketAddr, cause: &str) -> f64 {
    metrics(daemon).get(&format!("regrow_rank_wait_seconds_total{{cause=\"{cause}\"}}")).map_or(0.0, |&it| it)
}

/// On a loaded computer, machines may answer too late for any one survey.
#[track_caller]
fn shown(job: &Job, command: &str, parts: &[&str]) -> String {
    let mut answers = std::iter::repeat_with(|| job.regrow(command)).take(20);
    let found = answers.find(|answer| parts.iter().all(|part| answer.contains(part)));
    found.unwrap_or_else(|| panic!("{parts:?} is not in:\n{}", job.regrow(command)))
}

#[test]
fn a_failure_shows_in_the_log_the_summary_the_metrics_top_and_the_report() {
    let options = format!(
        "-n 6 --machines 6 --spares 1 --racks 3 --checkpoint-every 500ms --metrics-port {METRICS_PORT}"
    );
    let mut job = Job::run(&options, &Program::new("idler.c", ""));
    let m0 = job.wait_for_checkpoints(1).status().machine("m0").unwrap().address;
    job.wait_to_see("waits to be counted", |_| {
        waited(m0, "messages") > 0.0 && waited(m0, "checkpoints") > 0.0
    });
    assert_eq!((metrics(m0)["regrow_ranks"], metrics(m0)["regrow_job_machines"]), (1.0, 7.0));
    assert!(metrics(m0).contains_key("regrow_held_seconds_total{cause=\"checkpoint\"}"));
    assert!(!get(m0, "/metrics").contains(&std::fs::read_to_string(job.path("job/key")).unwrap()));
    shown(&job, "targets job", &[&get(m0, "/targets"), "\"machine\":\"m6\""]);
    let frame = shown(&job, "top job", &["6 ranks on 6 machines", "with 1 spare left"]);
    assert!(frame.is_ascii() && !frame.contains('\x1b'), "{frame}");

    job.pause_machine("m4").wait_for_recovery();
    job.wait_to_see("the loss to be counted", |_| {
        waited(m0, "recovery") > 0.0 && !get(m0, "/targets").contains("m4")
    });
    shown(&job, "report job --output -", &["m4 lost"]);
    job.resume_machines().tell("enough");

    let outcome = job.finish();
    outcome.assert_passed();
    let dated = |part: &str| {
        let mut lines = outcome.stderr.lines().filter(|line| line.contains(part));
        lines.next().is_some_and(|line| line.starts_with("regrow: 2")) && lines.next().is_none()
    };
    assert!(
        ["machine m4 is lost", "restarting rank 4", "recovered: rank 4"].into_iter().all(dated),
        "{}",
        outcome.stderr
    );
    assert!(outcome.stderr.contains("survived 1 failure (1 machine lost)"), "{}", outcome.stderr);
    // The machine was silent for the failure timeout of 3 s at least, and that counts.
    let lost = outcome.stderr.split_once("time lost: ").unwrap().1;
    let (number, unit) = lost.split_once(' ').unwrap();
    assert!(!unit.starts_with('s') || number.parse::<f64>().unwrap() >= 2.0, "{}", outcome.stderr);

    let frame = outcome.regrow("top job");
    assert!(frame.contains("finished") && frame.contains("1 survived"), "{frame}");
    assert_eq!(outcome.regrow("report job").trim_end(), "job/report.html");
    assert!(std::fs::read_to_string(outcome.file("job/report.html")).unwrap().contains("m4 lost"));
    assert_eq!(outcome.regrow("targets job").trim_end(), "[]");
}

#[test]
fn a_port_for_metrics_that_is_taken_costs_the_job_nothing() {
    let taken = std::net::TcpListener::bind("0.0.0.0:0").unwrap();
    let options = format!("-n 2 --metrics-port {}", taken.local_addr().unwrap().port());
    let outcome = Job::run(&options, &Program::new("orphans.c", "100")).finish();
    assert_no_orphans(&outcome);
    assert!(outcome.stderr.contains("with no failures"), "{}", outcome.stderr);
}

#[test]
fn the_summary_and_the_report_span_a_stop_and_a_resume() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 500ms", &Program::new("idler.c", ""));
    job.wait_for_checkpoints(1).kill_rank(2).wait_for_recovery();
    job.stop_with_archive();
    job.resume("--machines 6 --store store").wait_for_recovery();
    shown(&job, "top job", &["Archive    number"]);
    job.tell("enough");

    let outcome = job.finish_with(0);
    assert!(
        outcome.stderr.contains("in 2 legs, and survived 1 failure (1 rank crashed)"),
        "{}",
        outcome.stderr
    );
    assert!(
        !outcome.stderr.contains("done again") && !outcome.stderr.contains("recovered"),
        "{}",
        outcome.stderr
    );
    let report = outcome.regrow("report job --output -");
    assert!(["rank 2 crashed", ">stopped<", ">finished<"].iter().all(|part| report.contains(part)));
}

/// Each daemon has a random identity, so only several lives show whether `status` goes by the latest.
#[test]
fn status_shows_how_the_latest_life_of_a_machine_ended() {
    let mut job = Job::run("-n 5 --machines 5 --spares 1", &Program::new("idler.c", ""));
    let is_back = |status: &Status| status.is_up("m5") && status.can_lose == 2;
    for _ in 0..3 {
        job.wait_until("the spare", is_back);
        job.kill_machines(&["m5"]);
        job.wait("its loss", |job| {
            job.event_kinds()
                .iter()
                .rfind(|kind| kind.starts_with("machine_"))
                .filter(|&it| it == "machine_lost")
                .map(drop)
        });
        assert_eq!(job.status().machine("m5").unwrap().state, "lost");

        let spare = job.start_node("m5", "").wait_until("the spare", is_back);
        job.order("drain job m5").ends_with(0);
        job.wait_for_exit_of(spare.machine("m5").unwrap());
        assert_eq!(job.status().machine("m5").unwrap().state, "drained");
        job.start_node("m5", "");
    }
    job.wait_until("the spare", is_back);
    job.tell("enough");
    job.finish();
}

#[test]
fn a_failure_counts_though_sigterm_ends_the_job_during_its_recovery() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 1h", &Program::new("standstill.c", ""));
    job.wait_for_line("rank 1 ready").tell("hold").kill_machines(&["m1"]);
    job.wait_to_see("the restart", |status| status.ranks[1].incarnation > 0);
    job.terminate_launcher();
    let outcome = job.finish_with(143);
    assert!(
        outcome.stderr.contains("was ended while it was recovering from 1 failure"),
        "{}",
        outcome.stderr
    );
    assert!(outcome.regrow("top job").contains("0 survived, 1 ended while recovering"));
}

/// As when Slurm signals every process of a job, and the launcher is the last to act on it.
#[test]
fn a_daemon_that_the_same_sigterm_ends_first_has_not_failed() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 1h", &Program::new("standstill.c", ""));
    job.wait_for_line("rank 1 ready").tell("hold").terminate_daemon("m1");
    job.wait_to_see("the restart", |status| status.ranks[1].incarnation > 0);
    job.terminate_launcher();
    let stderr = job.finish_with(143).stderr;
    assert!(stderr.contains("m1 got SIGTERM") && stderr.contains("with no failures"), "{stderr}");
}

#[test]
fn a_job_that_is_resumed_after_a_halt_and_after_a_power_cut_has_got_past_two_failures() {
    let options = "-n 5 --machines 5 --archive-every 500ms --wait-for-machines 3s";
    let mut job = Job::run(options, &Program::new("idler.c", ""));
    job.wait_for_archive();
    job.kill_machines(&["m0", "m1", "m2"]).end_leg(70);
    job.resume("--machines 5 --store store").wait_for_recovery();
    // Only a console writes the history down, and the power cut takes that too.
    let is_on_record = |job: &mut Job| {
        std::fs::read_to_string(job.path("job/history.jsonl")).unwrap().contains("\"resumed\"")
    };
    job.wait("the console to have seen this leg", |job| is_on_record(job).then_some(()));
    job.cut_all_power().resume("--machines 5 --store store").wait_for_recovery();
    job.tell("enough");

    let outcome = job.finish_with(0);
    let fate = "in 3 legs, and went on from an archive after 2 failures\n";
    assert!(outcome.stderr.contains(fate), "{}", outcome.stderr);
    for command in ["top job", "report job --output -"] {
        let shown = outcome.regrow(command);
        assert!(shown.contains("2 resumed from an archive") && !shown.contains("not recovered"), "{shown}");
    }
}

#[test]
#[should_panic(expected = "in 2 legs")]
fn known_issue_the_summary_counts_a_leg_that_lost_its_power_before_a_console_saw_it() {
    let mut job = Job::run("-n 1 --machines 1", &Program::new("idler.c", ""));
    job.wait_for_checkpoints(0).stop_with_archive();
    job.regrow("resume job --no-start");
    job.start_nodes(1).wait_for_recovery();
    job.cut_all_power().resume("").wait_for_recovery();
    job.tell("enough");
    let stderr = job.finish_with(0).stderr;
    assert!(stderr.contains("in 3 legs"), "{stderr}");
}

#[test]
fn a_job_without_metrics_has_an_empty_list_of_targets() {
    let mut job = Job::run("-n 1", &Program::new("other_clocks.c", ""));
    job.wait_for_line("read");
    let (code, stderr) = job.command("targets job");
    assert!(code == 0 && stderr.contains("--metrics-port"), "{code}: {stderr}");
    assert_eq!(job.stop().regrow("targets job").trim_end(), "[]");
}

#[test]
fn the_summary_counts_a_loss_of_the_quorum_though_a_signal_ends_the_job() {
    let mut job = Job::run("-n 5 --machines 5", &Program::new("idler.c", ""));
    job.wait_until("two machines to be expendable", |status| status.can_lose == 2);
    job.kill_machines(&["m1", "m2", "m3"]);
    job.wait("the console to notice", |job| job.stderr().contains("too few machines answer").then_some(()));
    job.terminate_launcher();
    let said = job.finish_with(143).stderr;
    assert!(said.contains("was ended while it was recovering from 1 failure"), "{said}");
}
