//! `regrow replay`: stands in for the daemon of one rank, and gives it what its [bundle](crate::bundle) holds.
//!
//! The rank is started as any restarted rank is. But its receipts never run out, so it never goes live: it takes no
//! checkpoint, looks for no file, and changes none. The [`sandbox`] sees to what is not replayed.
//!
//! | Module | What it does |
//! |---|---|
//! | `sandbox` | makes every file read-only |
//! | `stage` | makes a job of one rank from the bundle, and starts that |
//! | `feed` | puts the messages in its inbox |
//! | `debugger` | hands it to gdb |

mod debugger;
mod feed;
#[expect(unsafe_code, reason = "makes namespaces and mounts")]
mod sandbox;
mod stage;

pub use debugger::Debugging;

use crate::bundle::values::{self, Wanted};
use crate::bundle::{Bundle, Fate, format};
use crate::rank_process::News;
use feed::Feed;
use regrow_protocol::Destination;
use regrow_protocol::machine::RankEvent;
use regrow_protocol::rank::Report;
use regrow_protocol::roster::Proposal;
use stage::Stage;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// As for a job whose replay has diverged.
const DIVERGED: i32 = 70;
/// A rank that waits for a message which the bundle lacks may yet be ended by another of its threads.
const LAST_WAIT: Duration = Duration::from_secs(2);
const LEASE: Duration = Duration::from_secs(3600);

/// How a replay has ended.
enum Outcome {
    Died(Fate),
    /// It cannot go on. The reason continues a sentence that starts with the rank's name.
    Stuck(String),
    /// It could not be started on this computer.
    Refused(String),
}

/// Leaves this process unable to change any file. It must have one thread. Gives the bundle's own path.
pub fn confine(bundle: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(Bundle::find(bundle)?)?;
    sandbox::enter(&path.join(format::SCRATCH)).map(|()| path)
}

/// The `regrow` that has written the bundle, unless that is this one. Only it can talk to the rank.
pub fn other_command(bundle: &Path) -> io::Result<Option<PathBuf>> {
    crate::other_command(bundle.join(format::CODE))
}

/// Says which messages first brought `number`, or else a NaN: one line for each sender, the earliest first.
pub fn senders_of(bundle: &Bundle, number: Option<f64>) -> io::Result<Vec<String>> {
    let wanted = number.filter(|it| !it.is_nan()).map_or(Wanted::Nan, Wanted::Number);
    let mut all = Vec::new();
    for &source in bundle.index.sources.keys() {
        let file = File::open(bundle.path.join(format::messages(source)))?;
        let len = file.metadata()?.len();
        let Some(found) = values::find(wanted, len, |at, bytes| file.read_exact_at(bytes, at))? else {
            continue;
        };
        let (values::Found { message, tag, offset, len: size, .. }, part) = (&found, found.part(0));
        let line = format!(
            "rank {source} sent it in message {message} of the bundle, {:.0}% of the way through: tag {tag}, byte {offset} of {size}",
            100.0 * part
        );
        all.push((part, line));
    }
    all.sort_by(|a, b| a.0.total_cmp(&b.0));
    Ok(all.into_iter().map(|(_, line)| line).collect())
}

/// Call after [`confine`]. Gives the code to exit with. An error is a refusal.
pub fn replay(bundle: &Bundle, debugging: Option<&Debugging>, say: fn(&str)) -> io::Result<i32> {
    let (index, stage) = (&bundle.index, Stage::set(bundle, debugging)?);
    let (rank, fate) = (index.rank, index.standing.fate);
    say(&format!("replaying rank {rank}, which {fate}. The bundle reaches back {}.", index.describe_reach()));
    for (source, gap) in index.sources.iter().filter_map(|(source, it)| Some((source, it.gap.as_ref()?))) {
        say(&format!("warning: the bundle lacks messages from rank {source}, because {gap}."));
    }
    if let Some(first) = senders_of(bundle, None)?.first() {
        say(&format!("a NaN came in a message: {first}."));
    }
    let mut replay =
        Replay { bundle, stage, feed: Feed::open(bundle)?, has_repeated: false, starved: None, say };
    match debugging {
        Some(debugging) => debugger::run(&mut replay, debugging),
        None => loop {
            if let Some(outcome) = replay.turn()? {
                break replay.judge(outcome);
            }
        },
    }
}

struct Replay<'a> {
    bundle: &'a Bundle,
    stage: Stage,
    feed: Feed,
    /// Whether the rank has sent just what it had the first time.
    has_repeated: bool,
    /// The source for more of whose stream than there is the rank waits, and since when.
    starved: Option<(regrow_protocol::Rank, Instant)>,
    say: fn(&str),
}

impl Replay<'_> {
    /// Serves the rank for a moment.
    fn turn(&mut self) -> io::Result<Option<Outcome>> {
        let (mut news, standing) = (News::default(), self.bundle.index.standing);
        self.stage.attend(&mut news);
        let (mut outcome, mut is_busy) = (news.fate.map(Outcome::Died), !news.events.is_empty());
        for event in news.events {
            outcome = self.handle(event)?.or(outcome);
        }
        for proposal in news.proposals {
            match proposal {
                Proposal::Unfit { reason, .. } => outcome = Some(Outcome::Refused(reason)),
                Proposal::Crashed { signal, .. } => outcome = Some(Outcome::Died(Fate::Crashed(signal))),
                _ => {}
            }
        }
        is_busy |= self.feed.deliver(&mut self.stage.process.link)?;
        self.stage.supply_and_wait(is_busy)?;
        let is_running = standing.fate == Fate::Running;
        let has_gone_past = is_running && self.stage.process.link.progress() > standing.progress;
        let starved = self
            .starved
            .filter(|(_, since)| is_running && self.has_come_as_far() || since.elapsed() > LAST_WAIT);
        let stuck = starved
            .map(|(source, _)| format!("waits for a message from rank {source}, which the bundle lacks"));
        Ok(outcome.or(stuck.or(has_gone_past.then(String::new)).map(Outcome::Stuck)))
    }

    fn handle(&mut self, event: RankEvent) -> io::Result<Option<Outcome>> {
        let (process, standing) = (&mut self.stage.process, self.bundle.index.standing);
        match event {
            RankEvent::Appended { to, .. } => {
                let range = process.log.stream(to).expect("it has been appended to").range();
                if to == Destination::Stdout {
                    // Beyond the end of its bundle, a rank may take other turns than it did.
                    let end = if standing.fate == Fate::Running {
                        range.end.min(standing.printed)
                    } else {
                        range.end
                    };
                    let mut stdout = io::stdout().lock();
                    process
                        .log
                        .visit(to, range.start..end.max(range.start), |it| _ = stdout.write_all(it.bytes()));
                    let _ = stdout.flush();
                }
                process.log.free(to, range.end);
            }
            RankEvent::Stderr(bytes) => _ = io::stderr().write_all(&bytes),
            RankEvent::Effect => process.permit_effect(regrow_shm::clock() + LEASE, 0),
            RankEvent::HelperWantsLease => process.lend_lease(regrow_shm::clock() + LEASE, 0),
            RankEvent::Report(Report::Repeated) => self.has_repeated = true,
            RankEvent::Report(report) => {
                if let Report::Awaiting { source, taken } = report {
                    self.starved = self.feed.ends_at(source, taken).then(|| (source, Instant::now()));
                }
                self.feed.heed(&report);
            }
            RankEvent::Halt(reason) => return Ok(Some(Outcome::Stuck(format!("cannot go on: {reason}")))),
            _ => {}
        }
        Ok(None)
    }

    fn has_come_as_far(&self) -> bool {
        self.stage.process.link.progress() >= self.bundle.index.standing.progress
    }

    /// Tells the user whether the rank has done what it did the first time, and gives the code to exit with.
    fn judge(&self, outcome: Outcome) -> io::Result<i32> {
        let (rank, first) = (self.bundle.index.rank, self.bundle.index.standing);
        let link = &self.stage.process.link;
        let is_same = link.wrote() == first.sent || first.fate == Fate::Running && self.has_repeated;
        let (code, text) = match outcome {
            Outcome::Refused(reason) => {
                return Err(io::Error::other(format!(
                    "rank {rank} cannot be replayed on this computer: {reason}"
                )));
            }
            _ if first.fate == Fate::Running && self.has_come_as_far() && is_same => {
                (0, "has come to the end of its bundle. Its sends match their digest".into())
            }
            Outcome::Stuck(reason) if !self.has_come_as_far() || is_same => (
                DIVERGED,
                format!(
                    "has made {} of its {} sends and receives, and {reason}",
                    link.progress(),
                    first.progress
                ),
            ),
            Outcome::Died(fate) if is_same && fate == first.fate => (
                fate.code().unwrap_or(0),
                format!("{fate}, as it did in the job. Its sends match their digest"),
            ),
            Outcome::Died(fate) if is_same => (
                fate.code().unwrap_or(0),
                format!("{fate}, but in the job it {}. Its sends match their digest", first.fate),
            ),
            Outcome::Died(fate) => {
                (DIVERGED, format!("{fate}, but has diverged: its sends do not match their digest"))
            }
            Outcome::Stuck(_) => (DIVERGED, "has diverged: its sends do not match their digest".into()),
        };
        (self.say)(&format!("rank {rank} {text}."));
        Ok(code)
    }
}
