//! The console: collects a job's output, tells of its failures, and learns how it ends.
//!
//! ```text
//! daemons --> streams --> journal (on disk) --> lines --> stdout, stderr
//!    |        \-- one console at a time --/ \-- every console --/
//!    +------> verdict, event formatter, event writer
//! ```
//!
//! The job does not depend on it. Output that is not synced in the journal stays in its sender's log.

mod carrying;
mod choices;
mod collector;
mod conclusion;
mod contacts;
mod deadlocks;
mod event_formatter;
mod event_writer;
mod hook;
mod journal;
mod lines;
mod printer;
mod rehearsal;
mod replay_check;
pub mod resume_lock;
mod sources;
mod streams;
mod verdict;

pub use carrying::{await_collector, carry_over};
pub use journal::remove_journal;
pub use verdict::Ending;

use crate::contact::client::Client;
use crate::contact::news::News;
use crate::words::Result;
use crate::words::units::now_ms;
use choices::Choices;
use collector::Collector;
use contacts::Contacts;
use event_formatter::EventFormatter;
use event_writer::EventWriter;
use printer::Printer;
use regrow_control::{JobState, View};
use regrow_job::{JobDir, Reply, Request, Resumed};
use regrow_protocol::Time;
use regrow_protocol::message::Message;
use regrow_protocol::roster::Proposal;
use sources::Sources;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use verdict::Verdict;

const TURN: Duration = Duration::from_millis(25);
/// The most that one turn counts for.
const LONGEST_TURN: Duration = Duration::from_secs(1);
/// A rank's exit waits for a sync, so they come promptly. This only keeps a chatty job from making one per line.
const SYNC_EVERY: Duration = Duration::from_millis(10);
/// How often to look at the job directory, which may be on a file server.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A journal that cannot be written is tried again at each look, mostly in silence.
const COMPLAIN_EVERY: Duration = Duration::from_secs(600);
/// After the end: how long to wait for a machine that does not connect, and for one that sends nothing.
const LAST_DIAL: Duration = Duration::from_secs(1);
const LAST_OUTPUT: Duration = Duration::from_secs(6);

pub struct Console {
    job: JobDir,
    client: Client,
    contacts: Contacts,
    sources: Sources,
    news: News,
    /// `None` while another console collects, or the journal cannot be written.
    collector: Option<Collector>,
    journal_has_failed: bool,
    verdict: Verdict,
    event_formatter: EventFormatter,
    event_writer: EventWriter,
    choices: Choices,
    deadlocks: deadlocks::Deadlocks,
    /// It ends with a summary only if something has failed, as those who call `mpiexec` expect.
    pub is_terse: bool,
    pub printer: Printer,
    /// The addresses in the job directory.
    known: Vec<SocketAddr>,
    /// Slurm would end a job that may be healthy, and has a time limit for one that is gone with its directory.
    holds_allocation: bool,
    /// The last that was read since the job went out of reach.
    sign_of_life: Option<Vec<u8>>,

    /// Time that this process has been awake for. One that was suspended must not think the job silent.
    now: Time,
    last_turn: Instant,
    next_chores: Time,
    next_look: Time,
    next_sync: Time,
    next_complaint: Time,
    /// When the end was first known, or since then output last came.
    quiet_since: Option<Time>,
}

impl Console {
    /// It goes on where the consoles of earlier legs left off.
    pub fn new(job: &JobDir, tag_output: bool) -> Result<Console> {
        Console::after(job.description().resumed.as_ref(), job, tag_output)
    }

    pub fn from_the_start(job: &JobDir, tag_output: bool) -> Result<Console> {
        Console::after(None, job, tag_output)
    }

    fn after(earlier: Option<&Resumed>, job: &JobDir, tag_output: bool) -> Result<Console> {
        Ok(Console {
            job: job.clone(),
            client: Client::new(job)?,
            contacts: Contacts::default(),
            sources: Sources::default(),
            news: News::default(),
            collector: None,
            journal_has_failed: false,
            verdict: Verdict::new(job.description().wait_for_machines),
            event_formatter: EventFormatter::after(earlier.map_or(&[], |earlier| &earlier.past.events)),
            printer: Printer::start(job, tag_output, earlier.is_some()),
            event_writer: EventWriter::default(),
            choices: Choices::default(),
            deadlocks: Default::default(),
            is_terse: false,
            known: Vec::new(),
            holds_allocation: std::env::var_os("SLURM_JOB_ID").is_some(),
            sign_of_life: None,
            now: Time::ZERO,
            last_turn: Instant::now(),
            next_chores: Time::ZERO,
            next_look: Time::ZERO,
            next_sync: Time::ZERO,
            next_complaint: Time::ZERO,
            quiet_since: None,
        })
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn view(&self) -> &View {
        self.verdict.view()
    }

    /// Whether any daemon is known to have started.
    pub fn has_started(&self) -> bool {
        self.verdict.has_started()
    }

    /// Silence counts from here on, because the caller has started the daemons.
    pub fn note_start(&mut self) {
        self.verdict.note_start(self.now);
    }

    /// Whether the job's end is known, and only its last output is awaited.
    pub fn is_ending(&self) -> bool {
        self.quiet_since.is_some()
    }

    pub fn propose(&mut self, proposal: &Proposal) {
        self.contacts.propose(&mut self.client.mesh, proposal);
    }

    /// Works for a moment. Gives the job's end once there is nothing more to wait for.
    ///
    /// `daemons_live` if the caller knows of a running daemon, whatever the network suggests.
    pub fn turn(&mut self, daemons_live: bool) -> Option<Ending> {
        let needs_sync = self.collector.as_ref().is_some_and(Collector::needs_sync);
        self.client.wait(if needs_sync { self.next_sync.saturating_sub(self.now) } else { self.rest() });
        self.now += std::mem::replace(&mut self.last_turn, Instant::now()).elapsed().min(LONGEST_TURN);

        let collected = self.receive().and_then(|()| self.answer());
        self.check_journal(collected);
        for failure in self.client.mesh.drain_failures() {
            self.contacts.note_failure(&failure);
            self.sources.note_failure(&failure, self.now, self.quiet_since.is_some());
        }
        self.news.pursue(&mut self.client, self.verdict.view(), self.now);
        if self.now < self.next_chores {
            return None;
        }
        self.next_chores = self.now + TURN;
        if self.now >= self.next_look {
            self.look();
        }
        self.chores(daemons_live)
    }

    /// How long a turn waits for news. The console may share its computer with ranks, which each turn would stop.
    fn rest(&self) -> Duration {
        let is_calm =
            self.view().state == JobState::Running && !self.is_ending() && self.verdict.has_quorum(self.now);
        if is_calm { regrow_beat::until_next(regrow_beat::CALM_TICK) } else { TURN }
    }

    /// Collects no more from the daemons. Those that relay stay until this.
    pub fn hang_up(&mut self) {
        for machine in self.sources.stop_collecting(&mut self.client.mesh) {
            self.contacts.forget(machine);
        }
    }

    fn receive(&mut self) -> io::Result<()> {
        let mut outcome = Ok(());
        self.client.receive(|mesh, daemon, reply, rest| {
            self.contacts.heard_from(mesh, daemon);
            self.sources.heard_from(daemon, self.now);
            if let Reply::Status { ranks, costs, .. } = &reply {
self.deadlocks.hear(ranks);
if !self.is_terse && self.quiet_since.is_none() && self.verdict.view().roster.hosts.first() == Some(&daemon) {
 let lines = self.choices.hear(self.job.description(), ranks, costs, self.now);
 lines.iter().for_each(|line| self.printer.say(line));
}
            }
            match reply {
                Reply::ViewSummary(view_summary) | Reply::Status { view_summary, .. } => {
                    self.verdict.hear_view_summary(self.now, &view_summary);
                    self.news.hear(daemon, view_summary);
                }
                Reply::View(view) => {
                    self.verdict.hear(self.now, view);
                    self.news.settle(daemon);
                    self.sources.note_view();
                }
                Reply::Goodbye => self.sources.note_goodbye(daemon),
                Reply::Taken => {
                    if self.sources.note_taken(self.now) {
                        self.printer.say(
                            "another console is collecting the job's output. If it has its own copy of the job directory, the output is only there",
                        );
                    }
                }
                Reply::Refused(machine) => {
                    self.sources.note_refusal(machine, self.now, self.quiet_since.is_some())
                }
                Reply::Output if outcome.is_ok() => {
                    if let (Some(collector), Some((message, body))) =
                        (&mut self.collector, Message::decode(rest))
                    {
                        outcome = collector.handle(&self.verdict.view().roster, daemon, &message, body);
                    }
                }
                Reply::Output => {}
            }
        });
        outcome
    }

    /// Syncing here, in the loop, is what slows the senders to the pace of the disk.
    fn answer(&mut self) -> io::Result<()> {
        let Some(collector) = &mut self.collector else { return Ok(()) };
        if collector.needs_sync() && self.now >= self.next_sync {
            let started = Instant::now();
            collector.sync()?;
            self.journal_has_failed = false;
            // Nothing is received during a sync. Without as long again between two, a slow disk would
            // take one window from each rank per sync, however much the ranks have ready.
            let took = started.elapsed().min(LONGEST_TURN);
            self.next_sync = self.now + took + took.max(SYNC_EVERY);
            self.quiet_since = self.quiet_since.and(Some(self.now));
            self.printer.wake();
        }
        while let Some((daemon, ack)) = collector.poll_ack() {
            self.client.send(daemon, |frame| Request::encode_output(&Message::Ack(ack), frame));
        }
        Ok(())
    }

    fn look(&mut self) {
        self.next_look = self.now + LOOK_EVERY;
        let is_in_touch = self.verdict.has_quorum(self.now) && self.contacts.any_answer();
        if !is_in_touch && !self.is_ending() {
            self.known = self.job.addresses();
            if self.job.has_started() {
                self.note_start();
            }
            if let Some(exit_record) = self.job.last_exit_record() {
                self.verdict.read(self.now, exit_record);
                self.sources.note_view();
            }
            if let Some(heartbeat) = self.job.heartbeat() {
                self.contacts.note_heartbeat(heartbeat, self.now);
            }
            // To give up would have a script take a healthy job for halted. Slurm would even end it.
            if self.may_be_running() {
                self.verdict.note_sign_of_life(self.now);
            }
        } else {
            self.sign_of_life = None;
        }
        let kept = self.collector.as_mut().map_or(Ok(()), Collector::keep_lock);
        self.check_journal(kept);
        self.take_over();
    }

    /// Whether the job has given a new sign of life, or under Slurm this machine could not see one and has no proof of its end.
    fn may_be_running(&mut self) -> bool {
        match self.job.sign_of_life() {
            Some(sign) => self.sign_of_life.replace(sign.clone()).is_some_and(|last| last != sign),
            None => {
                self.holds_allocation
                    && self.job.is_out_of_reach()
                    && !self.contacts.all_refuse(&self.verdict.view().roster, &self.known)
            }
        }
    }

    fn take_over(&mut self) {
        // It must not keep another job's console from its lock.
        if self.collector.is_some() || self.job.is_replaced() {
            return;
        }
        let outcome = Collector::take_over(&self.job).and_then(|collector| {
            self.collector = collector;
            self.collector.as_mut().map_or(Ok(()), |collector| collector.gather_left_output(false))
        });
        self.check_journal(outcome);
    }

    fn check_journal(&mut self, outcome: io::Result<()>) {
        let Err(cause) = outcome else { return };
        self.collector = None;
        self.hang_up();
        self.journal_has_failed = true;
        if self.now >= self.next_complaint {
            self.next_complaint = self.now + COMPLAIN_EVERY;
            let advice = match cause.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => "make room there",
                _ => "check the directory and its file server",
            };
            self.printer.say(format_args!(
                "cannot keep the job's output in {}: {cause}. The ranks hold it for now; {advice}.",
                self.job.path().display()
            ));
        }
    }

    fn chores(&mut self, daemons_live: bool) -> Option<Ending> {
        let (client, view) = (&mut self.client, self.verdict.view());
        self.event_formatter.follow(view, self.now).iter().for_each(|line| self.printer.say(line));
        if let Some(unheard) = self.verdict.since_quorum(self.now).filter(|_| self.quiet_since.is_none()) {
            self.event_formatter
                .follow_quorum(unheard, now_ms())
                .iter()
                .for_each(|line| self.printer.say(line));
        }
        self.sources.choose_routes(client, view, self.now);
        self.contacts.follow(client, &view.roster, &self.news);
        if self.collector.is_some() {
            self.sources.collect(client, self.now);
            self.event_writer.follow(&self.job, view);
            if self.quiet_since.is_none() {
                self.deadlocks
                    .look(client, &self.job, view, self.now)
                    .iter()
                    .for_each(|line| self.printer.say(line));
            }
        }

        let all_gone = !daemons_live
            && !self.contacts.has_heartbeat(self.now)
            && self.contacts.all_refuse(&view.roster, &self.known);
        let ending = self.verdict.judge(self.now, all_gone);
        let view = self.verdict.view();
        match ending {
            None if self.verdict.has_quorum(self.now) => {
                self.contacts.probe(client, self.now);
                None
            }
            None => {
                self.contacts.search(client, self.now, &view.roster, &self.known);
                None
            }
            Some(ending) if !ending.committed && self.collector.is_some() => Some(ending),
            Some(ending) => {
                let quiet = self.now - *self.quiet_since.get_or_insert(self.now);
                let is_awaited = |machine| quiet < LAST_DIAL || client.mesh.is_connected(machine);
                let (waiting, longest) = match self.collector {
                    Some(_) => (self.sources.awaited(view).any(is_awaited), LAST_OUTPUT),
                    // The collector's lock is released when the journal is complete.
                    None => (!self.journal_has_failed, 2 * LAST_OUTPUT),
                };
                let waiting = waiting || self.news.is_pending(view);
                (!waiting || quiet >= longest).then_some(ending)
            }
        }
    }
}
