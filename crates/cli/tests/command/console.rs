//! `attach`, `status` and `events`, with the test playing the job's one daemon.

use crate::sandbox::{Outcome, Sandbox};
use regrow_control::{JobState, Standing, View};
use regrow_job::{ExitRecord, JobDir, RankReport, Reply, Request, ViewSummary};
use regrow_protocol::message::{Ack, Message, Pressure, StreamStatus};
use regrow_protocol::roster::{End, Finish, Machine, Placement, Roster};
use regrow_protocol::{Destination, IncarnationId, MachineId, Mark, ORIGIN};
use regrow_transport::{Connection, Credentials, Listener, Serving};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

const ME: MachineId = MachineId(1);
const INCARNATION_ID: IncarnationId = IncarnationId { rank: 0, incarnation: 0 };
const PATIENCE: Duration = Duration::from_secs(120);

fn init() -> (Sandbox, JobDir) {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job -n 1 --machines 1 -- true").code, Some(0));
    let job = JobDir::open(&sandbox.path("job")).unwrap();
    (sandbox, job)
}

fn attach(sandbox: &Sandbox) -> Child {
    sandbox.command("regrow attach job").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn status(sandbox: &Sandbox) -> Value {
    serde_json::from_str(&sandbox.run("regrow status job --json").stdout).unwrap()
}

fn view(job: &JobDir, end: Option<End>) -> View {
    let address = job.description().hosts[0].address;
    let machine = Machine {
        name: "m0".into(),
        rack: "r0".into(),
        address,
        pid: 7,
        platform: 0,
        size: Default::default(),
        lost: false,
    };
    let placement = Placement { machine: ME, incarnation: 0, sets: vec![], recovering: false, exit: None };
    let (version, state) = if end.is_some() { (2, JobState::Finished) } else { (1, JobState::Running) };
    let roster = Roster {
        version,
        machines: std::sync::Arc::new([(ME, machine)].into()),
        ranks: [placement].into_iter().collect(),
        end,
        ..Roster::default()
    };
    View { roster: roster.into(), state, has_quorum: true, standing: Standing::Member, ..View::default() }
}

fn write_exit_record(job: &JobDir, code: i32) {
    write_exit_record_after(job, code, "");
}

/// The rank has printed `stdout`.
fn write_exit_record_after(job: &JobDir, code: i32, stdout: &str) {
    let end = End { code, halted: false, report: "the report".into() };
    let (mut view, ranks) =
        (view(job, Some(end.clone())), vec![RankReport { deliveries: 9, ..RankReport::default() }]);
    let digest = Some(Mark::START.after_in(Destination::Stdout, stdout.as_bytes()).digest)
        .filter(|_| !stdout.is_empty());
    let finish = Finish { printed: [stdout.len() as u64, 0], digest, ..Finish::default() };
    std::sync::Arc::make_mut(&mut view.roster).finishes = std::sync::Arc::new([(0, finish)].into());
    job.write_exit_record(&ExitRecord {
        leases_left: None,
        machine: "m0".into(),
        view,
        ranks,
        costs: [].into(),
        end,
        committed: true,
    })
    .unwrap();
}

struct Daemon {
    job: JobDir,
    accepted: Receiver<Connection>,
    connections: Vec<Connection>,
    /// The connection that sent the latest request that the test waited for.
    console: MachineId,
    has_quorum: bool,
    _serving: Serving,
}

impl Daemon {
    fn start(job: &JobDir) -> Daemon {
        let (accept, accepted) = mpsc::channel();
        let listener = Listener::bind(job.description().hosts[0].address).unwrap();
        let credentials = Credentials { me: ME, ..job.credentials() };
        let serving = listener.serve(credentials, move |connection| drop(accept.send(connection))).unwrap();
        assert!(job.claim("m0"));
        Daemon {
            job: job.clone(),
            accepted,
            connections: Vec::new(),
            console: ME,
            has_quorum: true,
            _serving: serving,
        }
    }

    /// Answers questions until `pick` takes a request.
    fn serve_until<T>(&mut self, mut pick: impl FnMut(&Request, &[u8]) -> Option<T>) -> T {
        let started = std::time::Instant::now();
        while started.elapsed() < PATIENCE {
            self.connections.extend(self.accepted.recv_timeout(Duration::from_millis(2)));
            for connection in &mut self.connections {
                let Ok(Some(frame)) = connection.try_recv() else { continue };
                let (request, rest) = Request::decode(frame).unwrap();
                let picked = pick(&request, rest);
                let view = View { has_quorum: self.has_quorum, ..view(&self.job, None) };
                let reply = match request {
                    Request::View => Some(Reply::View(view)),
                    Request::Output => None,
                    Request::Status if !self.has_quorum => Some(Reply::Status {
                        ranks: Vec::new(),
                        costs: Box::default(),
                        view_summary: ViewSummary::of(&view),
                    }),
                    _ => Some(Reply::ViewSummary(ViewSummary::of(&view))),
                };
                if let Some(reply) = reply {
                    connection.queue(|frame| reply.encode(frame));
                    let _ = connection.flush();
                }
                if let Some(picked) = picked {
                    self.console = connection.peer();
                    return picked;
                }
            }
        }
        panic!("the console never sent what the test was waiting for");
    }

    /// Waits for a new console, offers it `sent` bytes, and gives its answer.
    fn stream_status(&mut self, freed: &str, sent: u64) -> Ack {
        self.serve_until(|request, _| {
            matches!(request, Request::Collect { insists: true, .. }).then_some(())
        });
        let (base, sent) = (Mark::START.after_in(Destination::Stdout, freed.as_bytes()), ORIGIN + sent);
        let stream_status = StreamStatus {
            from: INCARNATION_ID,
            to: Destination::Stdout,
            base,
            sent,
            released: sent,
            pressure: Pressure::None,
        };
        self.send(&Message::StreamStatus(stream_status), "");
        self.ack(|_| true)
    }

    /// Returns once the console has covered `text`.
    fn print(&mut self, at: u64, text: &str) {
        self.send(&Message::Payload { from: INCARNATION_ID, to: Destination::Stdout, at: ORIGIN + at }, text);
        self.ack(|ack| ack.covered.position == ORIGIN + at + text.len() as u64);
    }

    fn ack(&mut self, accept: impl Fn(&Ack) -> bool) -> Ack {
        self.serve_until(|_, rest| match Message::decode(rest) {
            Some((Message::Ack(ack), _)) if accept(&ack) => Some(ack),
            _ => None,
        })
    }

    fn send(&mut self, message: &Message, body: &str) {
        let mut frame = Vec::new();
        Reply::encode_output(message, &mut frame);
        frame.extend(body.as_bytes());
        self.connections
            .iter_mut()
            .rfind(|connection| connection.peer() == self.console)
            .unwrap()
            .send(&frame)
            .unwrap();
    }
}

#[test]
fn a_second_console_takes_over_and_every_console_prints_each_line_once() {
    let (sandbox, job) = init();
    let mut first = attach(&sandbox);
    let mut daemon = Daemon::start(&job);
    daemon.stream_status("", 0);
    daemon.print(0, "one\ntw");

    let second = attach(&sandbox);
    first.kill().unwrap();
    first.wait().unwrap();
    let ack = daemon.stream_status("one\ntw", 9);
    assert_eq!((ack.received, ack.rewind), (Mark::START.after_in(Destination::Stdout, b"one\ntw"), true));
    daemon.print(4, "two\n");
    job.leave_output(0, Destination::Stdout, ORIGIN + 6, b"o\nthree").unwrap();
    write_exit_record(&job, 3);
    drop(daemon);

    for outcome in [second.wait_with_output().unwrap().into(), sandbox.run("regrow attach job")] {
        let Outcome { code, stdout, stderr } = outcome;
        assert_eq!((code, &*stdout, &*stderr), (Some(3), "one\ntwo\nthree", "regrow: the report\n"));
    }
}

#[test]
fn a_stdout_that_nobody_reads_does_not_hold_up_the_job() {
    let (sandbox, job) = init();
    let console = attach(&sandbox);
    let mut daemon = Daemon::start(&job);
    daemon.stream_status("", 0);
    let piece = "0123456\n".repeat(1 << 15);
    (0..8).for_each(|number| daemon.print(number * piece.len() as u64, &piece));
    write_exit_record(&job, 0);
    drop(daemon);
    let outcome = Outcome::from(console.wait_with_output().unwrap());
    assert!(outcome.code == Some(0) && outcome.stdout == piece.repeat(8));
}

#[test]
fn output_that_another_journal_took_is_reported_as_missing() {
    let (sandbox, job) = init();
    let console = attach(&sandbox);
    let mut daemon = Daemon::start(&job);
    daemon.stream_status("gone\n", 5);
    daemon.print(5, "kept\n");
    write_exit_record(&job, 0);
    drop(daemon);
    let outcome = Outcome::from(console.wait_with_output().unwrap());
    assert!(outcome.stdout == "kept\n" && outcome.stderr.contains("not shown"), "{outcome:?}");
    assert_lacks(&outcome, "kept\n", 5);
}

fn assert_lacks(outcome: &Outcome, stdout: &str, bytes: usize) {
    assert_eq!((outcome.code, &*outcome.stdout), (Some(1), stdout), "{outcome:?}");
    let lack = format!("{bytes} bytes of the stdout of rank 0");
    assert!(outcome.stderr.lines().last().unwrap().contains(&lack), "{outcome:?}");
}

#[test]
fn output_that_ends_too_soon_is_no_success() {
    let (sandbox, job) = init();
    job.leave_output(0, Destination::Stdout, ORIGIN, b"one\n").unwrap();
    job.leave_output(0, Destination::Stdout, ORIGIN + 4, b"two\n").unwrap();
    std::fs::write(&job.left_output().unwrap()[1].path, "twp\n").unwrap();
    write_exit_record_after(&job, 0, "one\ntwo\nthree\n");
    assert_lacks(&sandbox.run("regrow attach job"), "one\n", 10);
}

#[test]
fn left_output_that_joins_in_the_middle_of_a_race_to_print_is_no_success() {
    for (first, code) in [(&b"two\n"[..], 1), (b"two\none\n", 0)] {
        let (sandbox, job) = init();
        job.leave_output(0, Destination::Stdout, ORIGIN, first).unwrap();
        job.leave_output(0, Destination::Stdout, ORIGIN + 4, b"two\nsix\n").unwrap();
        write_exit_record_after(&job, 0, "one\ntwo\nsix\n");
        let outcome = sandbox.run("regrow attach job");
        assert_eq!(outcome.code, Some(code), "{outcome:?}");
        assert_eq!(
            outcome.stderr.contains("are missing here, and others repeated"),
            code == 1,
            "{outcome:?}"
        );
    }
}

#[test]
fn a_stderr_that_cannot_be_written_is_no_success() {
    let (sandbox, job) = init();
    write_exit_record(&job, 0);
    let code = || {
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        sandbox.command("regrow attach job").stderr(full).status().unwrap().code()
    };
    assert_eq!(code(), Some(0), "the program has written nothing there");
    job.leave_output(0, Destination::Stderr, ORIGIN, b"one\n").unwrap();
    assert_eq!(code(), Some(1));
}

#[test]
fn a_damaged_journal_is_reported_and_kept() {
    let (sandbox, job) = init();
    for (at, line) in [(0, b"one\n"), (4, b"two\n"), (8, b"six\n")] {
        job.leave_output(0, Destination::Stdout, ORIGIN + at, line).unwrap();
    }
    write_exit_record_after(&job, 0, "one\ntwo\nsix\n");
    assert_eq!(sandbox.run("regrow attach job").code, Some(0));
    std::fs::remove_dir_all(sandbox.path("job/left-output")).unwrap();
    let path = sandbox.path("job/output.journal");
    let mut journal = std::fs::read(&path).unwrap();
    let at = journal.windows(4).position(|bytes| bytes == b"two\n").unwrap();
    journal[at] ^= 1;
    std::fs::write(&path, &journal).unwrap();
    assert_eq!(sandbox.run("regrow attach job").code, Some(0));
    std::fs::write(sandbox.path("job/output.journal.spare"), &journal).unwrap();
    assert_lacks(&sandbox.run("regrow attach job"), "one\nsix\n", 4);
    assert_eq!(std::fs::read(&path).unwrap(), journal);
}

#[test]
fn an_outage_at_the_last_reading_is_waited_out() {
    let (sandbox, job) = init();
    let lock = std::fs::File::create(sandbox.path("job/console.lock")).unwrap();
    lock.lock().unwrap();
    job.leave_output(0, Destination::Stdout, ORIGIN, b"one\n").unwrap();
    write_exit_record_after(&job, 0, "one\n");
    let (piece, aside) = (job.left_output().unwrap().remove(0).path, sandbox.path("aside"));
    std::fs::rename(&piece, &aside).unwrap();
    // Reading the start of this gives EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &piece).unwrap();
    let mut attach = sandbox.command("regrow attach job");
    let mut console = attach.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stderr = BufReader::new(console.stderr.take().unwrap()).lines();
    assert!(stderr.any(|line| line.unwrap().contains("Input/output error")));
    std::fs::rename(&aside, &piece).unwrap();
    let outcome = Outcome::from(console.wait_with_output().unwrap());
    assert_eq!((outcome.code, &*outcome.stdout), (Some(0), "one\n"), "{outcome:?}");
}

#[test]
fn a_console_that_cannot_get_the_lock_prints_what_the_ranks_have_left() {
    let (sandbox, job) = init();
    let lock = std::fs::File::create(sandbox.path("job/console.lock")).unwrap();
    lock.lock().unwrap();
    job.leave_output(0, Destination::Stdout, ORIGIN, b"one\n").unwrap();
    write_exit_record_after(&job, 0, "one\n");
    let outcome = sandbox.run("regrow attach job");
    assert_eq!((outcome.code, &*outcome.stdout), (Some(0), "one\n"), "{outcome:?}");
}

#[test]
fn daemons_that_die_without_a_word_halt_the_job() {
    let (sandbox, job) = init();
    let console = attach(&sandbox);
    let mut daemon = Daemon::start(&job);
    daemon.stream_status("", 0);
    daemon.print(0, "so far\n");
    drop(daemon);
    let outcome = Outcome::from(console.wait_with_output().unwrap());
    assert_eq!((outcome.code, &*outcome.stdout), (Some(70), "so far\n"), "{outcome:?}");
    assert_eq!(status(&sandbox)["state"], "halted");
}

#[test]
fn a_console_that_was_cut_off_does_not_make_a_job_that_is_electing_a_leader_pass_for_ended() {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.run("regrow init job -n 1 --machines 1 --wait-for-machines 1s -- true").code, Some(0));
    let job = JobDir::open(&sandbox.path("job")).unwrap();
    let console = attach(&sandbox);
    let mut daemon = Daemon::start(&job);
    daemon.stream_status("", 0);
    daemon.print(0, "so far\n");
    assert_eq!(Outcome::from(console.wait_with_output().unwrap()).code, Some(70));
    assert_eq!(status(&sandbox)["state"], "halted", "for all that anybody can tell");

    daemon.has_quorum = false;
    daemon.connections.clear();
    while daemon.accepted.try_recv().is_ok() {}
    let check = sandbox.command("regrow resume --check job").stderr(Stdio::piped()).spawn().unwrap();
    daemon.serve_until(|request, _| matches!(request, Request::View).then_some(()));
    let outcome = Outcome::from(check.wait_with_output().unwrap());
    assert!(outcome.code == Some(2) && outcome.stderr.contains("still running"), "{outcome:?}");
}

#[test]
fn status_answers_before_the_start_through_silence_and_after_the_end() {
    let (sandbox, job) = init();
    assert_eq!(status(&sandbox)["state"], "starting");
    assert_eq!(sandbox.run("regrow events job --json").stdout, "[]\n");

    let silent = Daemon::start(&job);
    assert_eq!(status(&sandbox)["machines"][0]["state"], "suspect");
    write_exit_record(&job, 0);
    drop(silent);

    let after = status(&sandbox);
    assert_eq!((&after["state"], &after["ranks"][0]["deliveries"]), (&"finished".into(), &9.into()));
    assert!(sandbox.run("regrow status job").stdout.starts_with("finished with code 0"));
}
