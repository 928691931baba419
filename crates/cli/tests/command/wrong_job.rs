//! Every command, given every kind of wrong job: one clear line, code 2, and nothing changed.

use crate::sandbox::Sandbox;
use regrow_control::{JobState, View};
use regrow_job::{ExitRecord, JobDir};
use regrow_protocol::roster::{End, Roster};
use regrow_transport::{Credentials, Key, Listener};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;

/// What follows `regrow`, and what it says of a job that has finished. The rest tell its story.
const COMMANDS: [(&str, Option<&str>); 16] = [
    ("node job --name m9 --address 127.0.0.9", Some("has ended")),
    ("join job", Some("has ended")),
    ("stop job", Some("has ended")),
    ("archive job", Some("has ended")),
    ("waits job", Some("has ended")),
    ("bundle job --rank 0 --output kept", Some("has ended")),
    ("resume job", Some("has finished")),
    ("drain job m0", Some("has ended")),
    ("kill job --rank 0", Some("has ended")),
    ("kill job --machine m0 --force", Some("has ended")),
    ("attach job", None),
    ("status job", None),
    ("events job", None),
    ("top job --once", None),
    ("report job", None),
    ("targets job", None),
];
/// These take no job that exists.
const OTHERS: &[&str] = &["run", "init", "doctor", "completions", "demo", "replay", "help"];

fn job() -> (Sandbox, JobDir) {
    let sandbox = Sandbox::new();
    let outcome = sandbox.run("regrow init job -n 1 --machines 2 -k 1 --metrics-port 9 -- true");
    assert_eq!(outcome.code, Some(0), "{outcome:?}");
    let job = JobDir::open(&sandbox.path("job")).unwrap();
    assert!(job.claim("m0"));
    (sandbox, job)
}

/// Every file that has something in it, and a digest of that.
fn contents(sandbox: &Sandbox) -> String {
    let mut list = Command::new("sh");
    list.args(["-c", "find . -path ./bin -prune -o -type f ! -empty -exec cksum {} + | sort"]);
    String::from_utf8(list.current_dir(sandbox.path(".")).output().unwrap().stdout).unwrap()
}

#[track_caller]
fn assert_refused(sandbox: &Sandbox, command: &str, words: &str) {
    let before = contents(sandbox);
    let outcome = sandbox.run(&format!("regrow {command}"));
    assert_eq!((outcome.code, outcome.stdout.as_str()), (Some(2), ""), "{command}: {outcome:?}");
    assert!(outcome.stderr.contains(words) && outcome.stderr.lines().count() == 1, "{command}: {outcome:?}");
    assert_eq!(contents(sandbox), before, "{command}");
    assert!(!sandbox.path("job/addresses").exists() && !sandbox.has_processes(), "{command}");
}

#[track_caller]
fn assert_all_refuse(sandbox: &Sandbox, words: &str) {
    COMMANDS.iter().for_each(|(command, _)| assert_refused(sandbox, command, words));
}

#[test]
fn the_table_has_every_command() {
    let help = Sandbox::new().run("regrow --help").stdout;
    let listed =
        help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let names = Vec::from_iter(listed.filter_map(|line| line.split_whitespace().next()));
    assert!(names.contains(&"run"), "{help}");
    for name in names.into_iter().filter(|name| !OTHERS.contains(name)) {
        assert!(COMMANDS.iter().any(|(command, _)| command.starts_with(&format!("{name} "))), "add `{name}`");
    }
}

#[test]
fn a_directory_that_is_no_job() {
    let sandbox = Sandbox::new();
    for making in ["true", "touch job", "rm job; mkdir job; echo tide >job/notes"] {
        sandbox.shell(making);
        assert_all_refuse(&sandbox, "not a job directory");
    }
}

#[test]
fn a_directory_that_is_damaged() {
    let (sandbox, _) = job();
    sandbox.write("job/key", "tide");
    assert_all_refuse(&sandbox, "key is damaged");
    sandbox.write("job/job.json", "{");
    assert_all_refuse(&sandbox, "job.json is damaged");
}

#[test]
fn a_description_that_no_command_could_have_written() {
    let (sandbox, _) = job();
    let sound = std::fs::read_to_string(sandbox.path("job/job.json")).unwrap();
    for (right, wrong) in [
        (r#""ranks": 1"#, r#""ranks": 0"#),
        (r#""ranks": 1"#, r#""ranks": 3"#),
        (r#""k": 1"#, r#""k": 0"#),
        (r#""k": 1"#, r#""k": 3"#),
        (r#""name": "m1""#, r#""name": "m0""#),
        (r#""secs": 3,"#, r#""secs": 0,"#),
        (r#""log_memory": null"#, r#""log_memory": 0"#),
    ] {
        sandbox.write("job/job.json", &sound.replace(right, wrong));
        assert_refused(&sandbox, "status job", "cannot be right");
    }
    assert_all_refuse(&sandbox, "job.json is damaged");
}

#[test]
fn a_directory_of_another_version() {
    let (sandbox, _) = job();
    sandbox.write("job/job.json", r#"{"format": 999}"#);
    assert_all_refuse(&sandbox, "Use the Regrow that wrote it");
}

#[test]
fn a_daemon_with_another_key() {
    let (sandbox, job) = job();
    let listener = Listener::bind(job.description().hosts[0].address).unwrap();
    let later_leg = Credentials { key: Key::generate(), ..job.credentials() };
    let _serving = listener.serve(later_leg, |_| panic!("it got in")).unwrap();
    assert_all_refuse(&sandbox, "has a different key");
}

#[test]
fn a_daemon_of_another_job() {
    let (sandbox, job) = job();
    let listener = Listener::bind(job.description().hosts[0].address).unwrap();
    let _serving =
        listener.serve(Credentials::fresh(Key::generate(), false), |_| panic!("it got in")).unwrap();
    for (command, _) in COMMANDS {
        let words = if command == "resume job" { "archive" } else { "has a different key" };
        assert_refused(&sandbox, command, words);
    }
}

/// Every version starts its reply with "regrow" and its number.
#[test]
fn a_daemon_of_another_version() {
    let (sandbox, job) = job();
    let listener = TcpListener::bind(job.description().hosts[0].address).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = stream.write_all(&[&b"regrow\x63\x63"[..], &[0; 256]].concat());
            std::thread::spawn(move || stream.read_to_end(&mut Vec::new()));
        }
    });
    assert_all_refuse(&sandbox, "is another version of Regrow");
}

#[test]
fn a_job_that_has_finished_and_whose_port_is_anothers() {
    let (sandbox, job) = job();
    let end = End { code: 0, halted: false, report: String::new() };
    let roster = Roster { version: 2, end: Some(end.clone()), ..Roster::default() }.into();
    let view = View { roster, state: JobState::Finished, ..View::default() };
    let exit_record = ExitRecord {
        machine: "m0".into(),
        view,
        ranks: vec![],
        costs: [].into(),
        end,
        committed: true,
        leases_left: None,
    };
    job.write_exit_record(&exit_record).unwrap();
    let listener = Listener::bind(job.description().hosts[0].address).unwrap();
    let _serving = listener.serve(Credentials::fresh(Key::generate(), false), drop).unwrap();

    for (command, refusal) in COMMANDS {
        match refusal {
            Some(words) => assert_refused(&sandbox, command, words),
            None => assert_eq!(sandbox.run(&format!("regrow {command}")).code, Some(0), "{command}"),
        }
    }
}
