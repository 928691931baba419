//! One incarnation of a rank, as the daemon holds it: its process, its shared memory and its sender log.
//!
//! It turns what the rank does, through three different channels, into one ordered list of events.

use crate::checkpoint::{Fetched, Pinned};
use crate::gauges::Gauges;
use crate::log::{LargeFile, Log, Spiller};
use crate::process::{Death, Inherited, Launcher, Process};
use crate::time_to_saved::Unsaved;
use crate::warming::Warming;
use mio::{Registry, Token};
use regrow_job::{Description, Pauses};
use regrow_protocol::machine::{Exit, RankEvent, diverged};
use regrow_protocol::message::Pressure;
use regrow_protocol::rank::{Capture, Report};
use regrow_protocol::receipt::{Deliveries, Receipt};
use regrow_protocol::roster::Proposal;
use regrow_protocol::{Destination, Life, Mark, Rank, Time};
use regrow_shm::{Board, Corrupt, DaemonEnd, Record, Setup, Turn};
use regrow_vault::Vault;
use rustix::fs::{MemfdFlags, Mode};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const OUTPUTS: [Destination; 2] = [Destination::Stdout, Destination::Stderr];

/// Up to this much output in two ticks is read only once a tick. Its receipt holds the rank's next send,
/// so a rank that prints in every step would otherwise wait for its loggers in each.
const TRICKLE: usize = 32 << 10;

/// How far the program has come, which decides what its death means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Starting,
    Restoring,
    Initialized,
    Finalized,
    Aborted(i32),
    /// Its fate has been reported, or the job is over.
    Accounted,
}

/// What a rank has done since the last look.
#[derive(Default)]
pub struct News {
    pub events: Vec<RankEvent>,
    pub proposals: Vec<Proposal>,
}

/// What all tenants of a daemon are started with.
pub struct Premises<'a> {
    pub job: &'a Description,
    pub machine: &'a str,
    pub store: &'a Path,
    /// What rank 0 reads as its stdin, if that file exists.
    pub input: &'a Path,
    pub claims: &'a Path,
    pub undo: &'a Path,
    pub launcher: &'a Launcher,
    pub registry: &'a Registry,
    pub now: Time,
}

pub struct Tenant {
    pub life: Life,
    pub link: DaemonEnd,
    pub log: Log,
    pub restored_deliveries: u64,
    pub payload_bytes: u64,
    pub pauses: Pauses,
    pub gauges: Gauges,
    pub unsaved: Unsaved,
    /// Why its latest capture could not be restored on another machine.
    pub rooted: Option<String>,
    /// Of the latest checkpoint that was pinned.
    pub image_len: u64,
    pub staging: Arc<LargeFile>,
    pub pinned: Option<Arc<Pinned>>,
    /// Why the latest capture could not be restored.
    pub flaw: Option<String>,
    pub has_left_unsynced: bool,
    /// Something has happened to the process or its pipes, which has not been looked at.
    pub stirred: bool,
    /// Until the first capture.
    warming: Option<Warming>,
    /// Likewise: the receipts that it inherited. By then it has read them.
    inherited: Option<File>,
    inherited_len: u64,
    /// Its pipes may hold something.
    has_unread: bool,
    /// How much they gave in this tick, and in the last.
    printed: [usize; 2],
    process: Option<Process>,
    board: Board<File>,
    pid: u32,
    ranks: u32,
    phase: Phase,
    is_exiting: bool,
    /// Between `Paused` and `Captured`. Output from then on is not part of the capture.
    is_capturing: bool,
    /// What the rank has said so far of that capture.
    taken: Vec<(Rank, Mark)>,
    missed: u64,
    pressure: Pressure,
}

impl Tenant {
    pub fn start(
        premises: &Premises,
        life: Life,
        checkpoint: Option<&Fetched>,
        receipts: &[u8],
    ) -> io::Result<Tenant> {
        let job = premises.job;
        let (page_size, pages) = Setup::paging(job.log_memory, job.ranks);
        let outputs = [io::pipe()?, io::pipe()?];
        let setup = Setup {
            rank: life.rank,
            incarnation: life.incarnation,
            ranks: job.ranks,
            protected: job.protection,
            clock_slack: job.clock_slack,
            machine: premises.machine.to_owned(),
            created: job.created.duration_since(std::time::UNIX_EPOCH).unwrap_or_default(),
            daemon: std::process::id(),
            page_size,
            pages,
        };
        let (link, link_file) = DaemonEnd::create(&setup)?;
        let spill = premises.store.join(format!("{}.{}{}", life.rank, life.incarnation, crate::SPILL_SUFFIX));
        let mut log = Log::new(&setup, &link, spill, job.log_spill);
        checkpoint.into_iter().flat_map(Fetched::tails).for_each(|(to, tail)| log.inherit(to, tail));

        let staging = LargeFile::new(private_memory("regrow-staging")?);
        let mut receipts_file = private_memory("regrow-receipts")?;
        receipts_file.write_all(receipts)?;
        let board = Board(private_memory("regrow-board")?);
        board.set_paths(premises.claims, premises.undo, &premises.launcher.executable);
        board.set_spans_hosts(
            job.hosts.len() > 1 && job.hosts.iter().any(|host| !host.address.ip().is_loopback()),
        );
        board.set_turn(match (life.incarnation, receipts) {
            (0, _) => Turn::First,
            (_, []) => Turn::InDoubt,
            _ => Turn::Repeated,
        });
        let input = (life.rank == 0).then(|| File::open(premises.input).ok()).flatten();
        let inherited = Inherited {
            link: &link_file,
            staging: staging.file(),
            receipts: &receipts_file,
            board: &board.0,
            checkpoint,
            input: input.as_ref(),
        };
        let has_exited = checkpoint.is_some_and(|checkpoint| checkpoint.manifest.exit.is_some());
        let spawn = || premises.launcher.spawn(job, &inherited, outputs, premises.registry, token(life));
        let process = (!has_exited).then(spawn).transpose()?;
        let pid = process.as_ref().and_then(Process::pid).unwrap_or(0);
        board.set_first_process(pid);
        Ok(Tenant {
            life,
            link,
            log,
            restored_deliveries: checkpoint.map_or(0, |checkpoint| checkpoint.manifest.deliveries),
            payload_bytes: 0,
            pauses: Pauses::default(),
            gauges: Gauges::new(life.incarnation > 0, premises.now),
            unsaved: Unsaved::default(),
            rooted: None,
            image_len: checkpoint.map_or(0, |checkpoint| checkpoint.manifest.image_len),
            staging,
            pinned: checkpoint.map(Fetched::pin),
            flaw: None,
            has_left_unsynced: false,
            stirred: false,
            has_unread: false,
            printed: [0; 2],
            pid,
            board,
            inherited: Some(receipts_file),
            inherited_len: receipts.len() as u64,
            warming: job.protection.then(Warming::default),
            process,
            ranks: job.ranks,
            phase: if checkpoint.is_some() { Phase::Restoring } else { Phase::Starting },
            is_exiting: false,
            is_capturing: false,
            taken: Vec::new(),
            missed: 0,
            pressure: Pressure::None,
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn replayed_percent(&self) -> u8 {
        let replayed = self.link.left_to_replay().map_or(0, |left| self.inherited_len.saturating_sub(left));
        (100 * replayed / self.inherited_len.max(1)) as u8
    }

    /// Ends the process, without that counting as a crash.
    pub fn evict(&mut self) {
        self.phase = Phase::Accounted;
        self.kill();
    }

    pub fn kill(&self) {
        self.process.iter().for_each(Process::kill);
    }

    pub fn tick(&mut self) {
        self.printed = [0, self.printed[0]];
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Whether `attend` has something to do that no further event will announce.
    pub fn has_news(&mut self) -> bool {
        self.process.is_some() && (self.link.look() || self.may_read()) || self.link.inbox_has_emptied()
    }

    pub fn attend(&mut self, news: &mut News, registry: &Registry) {
        if self.link.inbox_has_emptied() {
            self.link.forget_inbox_was_full();
            news.events.push(RankEvent::InboxHasRoom);
        }
        let is_stirred = std::mem::take(&mut self.stirred);
        self.has_unread |= is_stirred;
        let Some(process) = &mut self.process else { return };
        // Death is looked for first, so that everything the process did is read after it.
        let (death, lost_inner) =
            if is_stirred { (process.reap(), process.has_lost_inner()) } else { (None, false) };
        let with_output = death.is_some() || self.may_read();
        if let Err(Corrupt) = self.listen(with_output, news, registry) {
            tracing::warn!(
                "rank {} has overwritten the memory that it shares with its daemon",
                self.life.rank
            );
            self.bury(Death::Killed(libc::SIGSEGV), news);
        } else if lost_inner && !self.is_exiting && !matches!(self.phase, Phase::Aborted(_)) {
            self.bury(Death::Killed(libc::SIGKILL), news);
        } else if let Some(death) = death {
            self.bury(death, news);
        }
    }

    /// Supplies pages, and reports a change in the log's pressure.
    pub fn tend_log(
        &mut self,
        spiller: &Spiller,
        now: Time,
        received: impl FnOnce() -> u64,
        news: &mut News,
    ) {
        let pressure = self.log.tend(&mut self.link, spiller, now, received);
        if std::mem::replace(&mut self.pressure, pressure) != pressure {
            news.events.push(RankEvent::Pressure(pressure));
        }
    }

    pub fn warm_staging(&mut self, vault: &Vault, now: Time, interval: Duration) {
        let warming = self.warming.as_mut().filter(|_| self.phase == Phase::Initialized);
        if let Some(len) = warming.and_then(|warming| warming.poll(now, interval, self.pid))
            && let Ok(staging) = self.staging.file().try_clone()
        {
            vault.warm(staging, len);
        }
    }

    fn may_read(&self) -> bool {
        let has_trickled = self.printed[0] > 0 && self.printed[0] + self.printed[1] < TRICKLE;
        self.has_unread && !has_trickled && !self.is_capturing && !self.log.is_output_full()
    }

    /// Output may depend on any receipt made before it was written. So the pipes are read first,
    /// then the outbox, and the output takes its place behind all that the outbox held.
    fn listen(&mut self, with_output: bool, news: &mut News, registry: &Registry) -> Result<(), Corrupt> {
        let mut output = [Vec::new(), Vec::new()];
        if with_output {
            self.has_unread = self.read_pipes(&mut output);
            self.printed[0] += output[0].len() + output[1].len();
        }
        let missed = if with_output { self.link.missed() } else { self.missed };
        let mut is_paused = false;
        self.link.look();
        while let Some(record) = self.next_record(news)? {
            is_paused |= record == Record::Paused;
            self.handle(record, news, registry)?;
        }
        if is_paused {
            while self.read_pipes(&mut output) {}
            self.is_capturing = true;
            self.link.hear_pause();
        }
        if output.iter().any(|bytes| !bytes.is_empty()) {
            self.record_misses(missed, news);
        }
        for (to, bytes) in OUTPUTS.into_iter().zip(output).filter(|(_, bytes)| !bytes.is_empty()) {
            self.log.append_output(to, &bytes);
            news.events.push(RankEvent::Appended { to, len: bytes.len() as u64 });
        }
        Ok(())
    }

    /// Deliveries on the way to it become one event.
    fn next_record(&mut self, news: &mut News) -> Result<Option<Record>, Corrupt> {
        let mut deliveries = Deliveries::default();
        let record = self.link.next_record(&mut deliveries);
        if deliveries.count() > 0 {
            self.unsaved.add(deliveries.count());
            news.events.push(RankEvent::Deliveries(deliveries));
        }
        record
    }

    fn record_misses(&mut self, through: u64, news: &mut News) {
        if through > self.missed {
            self.missed = through;
            news.events.push(RankEvent::Report(Report::Receipt(Receipt::Missed { through })));
        }
    }

    fn read_pipes(&mut self, output: &mut [Vec<u8>; 2]) -> bool {
        let Some(process) = &mut self.process else { return false };
        process.read_output(0, &mut output[0]) | process.read_output(1, &mut output[1])
    }

    fn handle(&mut self, record: Record, news: &mut News, registry: &Registry) -> Result<(), Corrupt> {
        let life = self.life;
        match record {
            Record::Appended { to, .. } if to >= self.ranks => return Err(Corrupt),
            Record::Appended { to, span } => {
                self.log.appended(to, span)?;
                self.payload_bytes += u64::from(span.len);
                news.events.push(RankEvent::Appended { to: Destination::Rank(to), len: span.len.into() });
            }
            Record::Report(report) => {
                if matches!(&report, Report::Receipt(receipt) if receipt.holds_sends()) {
                    self.unsaved.add(1);
                }
                news.events.push(RankEvent::Report(report));
            }
            Record::Stamp(written) => self.unsaved.stamp(written),
            Record::Paused => (self.flaw, self.rooted) = (None, None),
            Record::LeftUnsynced => self.has_left_unsynced = true,
            Record::Flawed(flaw) => self.flaw = Some(flaw),
            Record::Rooted(reason) => {
                self.rooted = Some(reason.clone());
                news.events.push(RankEvent::Rooted(reason));
            }
            Record::Resumed { after } => self.pauses.add(after),
            Record::Captured { image_len, .. }
                if self.staging.file().metadata().is_ok_and(|staging| image_len > staging.len()) =>
            {
                return Err(Corrupt);
            }
            Record::Taken(few) if self.taken.len() + few.len() > self.ranks as usize => return Err(Corrupt),
            Record::Taken(few) => self.taken.extend(few),
            Record::Captured { unreplayed, deliveries, image_len } => {
                let capture = Capture { taken: std::mem::take(&mut self.taken), unreplayed, deliveries };
                (self.is_capturing, self.warming) = (false, None);
                if let Some(inherited) = self.inherited.take() {
                    // The rank keeps the file open.
                    let _ = inherited.set_len(0);
                }
                self.log.close_pages();
                news.events.push(RankEvent::Captured { capture, image_len });
            }
            Record::Effect => {
                self.record_misses(self.link.missed(), news);
                news.events.push(RankEvent::Effect);
            }
            Record::Initialized { pid } => {
                self.enter(Phase::Initialized);
                self.pid = pid;
                // Until then a failure would run the script again, and that would halt the job.
                news.events.extend(self.board.has_changed_files().then_some(RankEvent::WantsCheckpoint));
                if let Some(process) = &mut self.process {
                    process.follow(pid, registry, token(life));
                }
            }
            Record::Finalized => self.enter(Phase::Finalized),
            Record::Abort(code) => self.enter(Phase::Aborted(code)),
            Record::Exiting => self.is_exiting = true,
            Record::Warn(text) => news.proposals.push(Proposal::Warn { life, text }),
            Record::Halt(reason) => news.events.push(RankEvent::Halt(reason)),
            Record::Unfit(reason) => {
                self.enter(Phase::Accounted);
                news.proposals.push(Proposal::Unfit { life, reason });
            }
        }
        Ok(())
    }

    fn enter(&mut self, phase: Phase) {
        if self.phase != Phase::Accounted {
            self.phase = phase;
        }
    }

    fn bury(&mut self, death: Death, news: &mut News) {
        let life = self.life;
        crate::drop_elsewhere(self.process.take().inspect(Process::kill));
        let complaint = self.board.complaint();
        let exit = match (std::mem::replace(&mut self.phase, Phase::Accounted), death) {
            (Phase::Accounted, _) => return,
            _ if complaint.is_some() => return news.events.extend(complaint.map(RankEvent::Halt)),
            (Phase::Starting, Death::Exited(_))
                if self.board.turn() == Turn::Repeated && !self.link.has_been_held() =>
            {
                let how = "the script ended without starting the program, which it did start the first time";
                return news.events.push(RankEvent::Halt(diverged(how)));
            }
            (Phase::Aborted(code), _) => Exit::Abort(code),
            (_, Death::Killed(signal)) => {
                tracing::warn!("rank {} was killed by signal {signal}", life.rank);
                return news.proposals.push(Proposal::Crashed {
                    life,
                    signal,
                    progress: self.link.progress(),
                });
            }
            (Phase::Restoring, Death::Exited(code)) => {
                let reason = format!("its checkpoint could not be restored (exit code {code})");
                return news.proposals.push(Proposal::Unfit { life, reason });
            }
            (Phase::Initialized, Death::Exited(code)) => Exit::Early(code),
            // Ranks that did call `MPI_Init` would wait for this one for ever.
            (Phase::Starting, Death::Exited(code)) if code != 0 => Exit::Early(code),
            (Phase::Starting | Phase::Finalized, Death::Exited(code)) => Exit::Orderly(code),
        };
        // The exit code may depend on a missed poll, just as output may.
        self.record_misses(self.link.missed(), news);
        news.events.push(RankEvent::Exited(exit));
    }
}

fn token(life: Life) -> Token {
    Token(crate::courier::RANKS + life.rank as usize)
}

pub fn private_memory(name: &str) -> io::Result<File> {
    let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC)?;
    rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    Ok(file.into())
}
