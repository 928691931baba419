//! One incarnation of a rank, as the daemon holds it: its process, its shared memory and its sender log.

mod listening;

pub use listening::News;

use crate::checkpoint::{Fetched, Pinned};
use crate::gauges::Gauges;
use crate::log::{LargeFile, Log, Spiller};
use crate::oom::OomKills;
use crate::process::{Inherited, Launcher, Process};
use crate::time_to_saved::Unsaved;
use crate::warming::Warming;
use mio::{Registry, Token};
use regrow_job::{Description, Pauses};
use regrow_protocol::machine::{Misses, RankEvent};
use regrow_protocol::message::Pressure;
use regrow_protocol::{Life, Mark, Rank, Time};
use regrow_shm::{Board, DaemonEnd, Setup, Turn};
use regrow_vault::Vault;
use rustix::fs::{MemfdFlags, Mode};
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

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
    /// As they were before the process started.
    oom_kills: OomKills,
    pub board: Board<File>,
    pid: u32,
    ranks: u32,
    phase: Phase,
    is_exiting: bool,
    /// Between `Paused` and `Captured`. Output from then on is not part of the capture.
    is_capturing: bool,
    /// What the rank has said so far of that capture.
    taken: Vec<(Rank, Mark)>,
    misses: Misses,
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
        let oom_kills = OomKills::now();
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
            oom_kills,
            ranks: job.ranks,
            phase: if checkpoint.is_some() { Phase::Restoring } else { Phase::Starting },
            is_exiting: false,
            is_capturing: false,
            taken: Vec::new(),
            misses: Misses::default(),
            pressure: Pressure::None,
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Its own process, and that of the script around it.
    pub fn processes(&self) -> Vec<u32> {
        self.process.iter().flat_map(Process::pids).collect()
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
}

fn token(life: Life) -> Token {
    Token(crate::courier::RANKS + life.rank as usize)
}

pub fn private_memory(name: &str) -> io::Result<File> {
    let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC)?;
    rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    Ok(file.into())
}
