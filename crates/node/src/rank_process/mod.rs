//! One incarnation of a rank, as the daemon holds it: its process, its shared memory and its sender log.

mod admission;
pub mod arrival;
mod companions;
mod computers;
mod deaths;
mod doubts;
pub mod home;
mod input;
mod input_readers;
mod lingering;
mod listening;
pub mod own_disks;
mod pacing;
mod passing_fence;
mod replay_progress;
mod slow_start;
mod start_turns;
mod user_signals;
mod witness;

pub use computers::this_host;
pub use listening::News;
pub use slow_start::GIVEN_UP_AFTER;

use crate::blocking::{Blocking, Job, Lifetime, Pending, Workers};
use crate::checkpoint::{Fetched, Pinned};
use crate::cores::Cores;
use crate::gauges::Gauges;
use crate::held_time::HeldTime;
use crate::lanes::ends::Ends;
use crate::left_output::LeftOutput;
use crate::log::{Budget, Log, Past, Spiller};
use crate::memfd::private_memory;
use crate::oom::OomKills;
use crate::process::{Inherited, Launcher, Process};
use crate::staging::{Staging, Warming, private_bytes};
use crate::time_to_saved::Unsaved;
use crate::tokens;
use mio::Registry;
use regrow_job::Pauses;
use regrow_job::binding::Cpu;
use regrow_protocol::machine::{Misses, RankEvent, Verdict};
use regrow_protocol::message::Pressure;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::{Doubt, Proposal};
use regrow_protocol::{Destination, IncarnationId, Mark, Rank, Time};
use regrow_shm::{Board, DaemonEnd, Setup};
use regrow_undo::outage::outlast;
use regrow_vault::Vault;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrival::Arrival;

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

/// What all of a daemon's ranks are started with.
pub struct SpawnConfig<'a> {
    pub job: &'a Job,
    pub machine: &'a str,
    pub store: &'a Path,
    pub undo: &'a Path,
    /// See [`Board::writes_made`].
    pub writes_made: [u64; 2],
    /// See [`Board::pause`].
    pub pause: [u64; 2],
    pub awaits_other_ranks: bool,
    pub ranks_here: u64,
    pub has_been_here: bool,
    pub cpus: Vec<Cpu>,
    pub carrying: regrow_protocol::carry::Settings,
    pub launcher: &'a Arc<Launcher>,
    pub registry: &'a Arc<Registry>,
    pub workers: &'a Workers,
    pub now: Time,
    /// Set by `regrow replay`.
    pub solo: Option<regrow_shm::Solo>,
}

pub struct RankProcess {
    pub incarnation_id: IncarnationId,
    pub link: DaemonEnd,
    pub log: Log,
    pub lanes: Ends,
    /// Those that it is bound to, if it is.
    pub cpus: Vec<Cpu>,
    pub restored_deliveries: u64,
    pub payload_bytes: u64,
    pub pauses: Pauses,
    pub gauges: Gauges,
    pub unsaved: Unsaved,
    pub held_time: HeldTime,
    /// On its latest capture, which may be under way.
    pub verdict: Verdict,
    /// On that and on its durable checkpoint, to either of which a failure may take it back.
    pub worst_verdict: Verdict,
    /// Of the latest checkpoint that was pinned.
    pub image_len: u64,
    /// The receipts that that covers, until it is durable.
    pub captured_receipts: Option<u64>,
    pub staging: Staging,
    /// Of the last two that were durable, whose room in the stores the next two take over.
    pub stored_lens: [u64; 2],
    /// Until it has been restored.
    promise: Option<Arc<admission::Promise>>,
    pub pinned: Option<Arc<Pinned>>,
    /// At its latest capture.
    pub open_files: Vec<regrow_undo::copies::OpenFile>,
    pub has_left_unsynced: bool,
    pub left: BTreeMap<Destination, LeftOutput>,
    /// Something has happened to the process or its pipes, which has not been looked at.
    pub stirred: bool,
    /// Until the first capture.
    warming: Option<Warming>,
    /// Likewise: the receipts that it inherited. By then it has read them.
    inherited: Option<File>,
    replay: replay_progress::ReplayProgress,
    input: Arc<input::Input>,
    /// Its pipes may hold something.
    has_unread: bool,
    pub pacing: pacing::Pacing,
    process: Option<Process>,
    lingering: lingering::Lingering,
    computers: computers::Computers,
    /// The process, until it has been started. That waits for the file systems that hold the program and its directory.
    starting: Option<Pending<Process>>,
    _parent: Option<Lifetime>,
    slow_start: slow_start::SlowStart,
    /// As they were before the process started.
    oom_kills: OomKills,
    pub board: Board<File>,
    next_look_at_board: Time,
    /// The number of the script's latest fence that has been made a receipt.
    fence: u32,
    /// What it has said that it waits for, and when.
    pub blocked: Option<(regrow_protocol::rank::Blocked, Duration)>,
    passing_fence: passing_fence::PassingFence,
    /// The latest epoch of its companions whose capture has been heard of.
    captured_epoch: u32,
    pid: u32,
    ranks: u32,
    phase: Phase,
    arrival: Arrival,
    is_exiting: bool,
    /// The process that has called `MPI_Init` is not the one that the daemon started.
    is_inner: bool,
    /// It has exited with 0, and has never called `MPI_Init`.
    is_absentee: bool,
    /// What the board says, once that has been proposed.
    pub is_terminated: bool,
    has_lost_log: bool,
    proposed_doubt: Option<Doubt>,
    /// Between `Paused` and `Captured`. Output from then on is not part of the capture.
    is_capturing: bool,
    /// What the rank has said so far of that capture.
    taken: Vec<(Rank, Mark)>,
    misses: Misses,
    pub pressure: Pressure,
    offers: user_signals::Offers,
    witness: witness::Witness,
}

impl RankProcess {
    pub fn start(
        spawn_config: &SpawnConfig,
        incarnation_id: IncarnationId,
        checkpoint: Option<&Fetched>,
        receipts: &[u8],
    ) -> io::Result<RankProcess> {
        let job = spawn_config.job.description();
        let (budget, page_size, pages) = Budget::of(job);
        let setup = Setup {
            rank: incarnation_id.rank,
            incarnation: incarnation_id.incarnation,
            ranks: job.ranks,
            appnum: job.appnum(incarnation_id.rank) as u32,
            first_placement: job.first_placement.clone(),
            protected: job.protection,
            has_verbs: job.network != regrow_job::Network::Tcp,
            carrying: spawn_config.carrying,
            is_resumed: job.resumed.is_some() && incarnation_id.incarnation == 1,
            machine: home::machine_of(job, incarnation_id.rank).to_owned(),
            created: job.created.duration_since(std::time::UNIX_EPOCH).unwrap_or_default(),
            daemon: std::process::id(),
            page_size,
            pages,
        };
        let (link, link_files) = DaemonEnd::create(&setup)?;
        let mut log =
            Log::new(&setup, &link, budget, spawn_config.store.into(), job.log_spill, spawn_config.workers);
        log.past = Past::new(if job.writes_bundles() { job.bundle_memory } else { Some(0) });
        checkpoint.into_iter().for_each(|checkpoint| log.inherit(checkpoint));

        let staging = Staging::new(
            link.pages(),
            spawn_config.store.into(),
            spawn_config.workers.clone(),
            spawn_config.job.disk_timeout(),
        )?;
        let promise = Arc::default();
        let mut receipts_file = private_memory("regrow-receipts")?;
        #[expect(clippy::disallowed_methods, reason = "the file is in memory")]
        receipts_file.write_all(receipts)?;
        let board = Board(private_memory("regrow-board")?);
        board.set_paths(&spawn_config.job.claims(), spawn_config.undo, &spawn_config.launcher.executable);
        board.set_job(spawn_config.job.description().id, spawn_config.job.key_digest());
        board.set_code_server(&regrow_code::address());
        spawn_config.solo.iter().for_each(|solo| board.set_solo(solo));
        board.set_rank(incarnation_id.rank);
        board.set_incarnation(incarnation_id.incarnation);
        board.set_wants_core(deaths::may_next_be_last(incarnation_id.rank));
        board.set_computers(&spawn_config.job.path().join("computers"), &job.trusted);
        let computers = job.protection.then(|| computers::Computers::mark(&board, spawn_config.workers));
        let computers = computers.transpose()?.unwrap_or_default();
        if checkpoint.is_some() {
            board.note_checkpoint();
        }
        board.set_pause(spawn_config.pause);
        board.set_awaits_other_ranks(spawn_config.awaits_other_ranks);
        board.set_writes_made(spawn_config.writes_made);
        let has_real_address = job.hosts.iter().any(|host| !host.address.ip().is_loopback());
        board.set_real_address(job.protection && has_real_address);
        board.set_lists_own_disks(job.protection);
        board.set_spans_hosts(job.hosts.len() > 1 && has_real_address);
        board.set_first_cut(job.resumed.iter().flat_map(|it| it.past.kept.last()).map(|it| it.number).sum());
        if Receipt::all(receipts).any(|(receipt, _)| receipt == Receipt::Fence) {
            board.note_fenced();
        }
        board.set_leg(spawn_config.job.leg());
        own_disks::note_ranks_here(&board, spawn_config.ranks_here);
        if board.lists_own_disks() && incarnation_id.incarnation > 0 {
            let (job, board) = (spawn_config.job.clone(), Board(board.0.try_clone()?));
            crate::blocking::spawn("arrival", move |blocking| own_disks::arrive(&job, &board, blocking))?;
        }
        // Elsewhere, whatever rooted it has been left behind already.
        let verdict = checkpoint
            .filter(|_| spawn_config.has_been_here)
            .map_or(Verdict::Sound, |it| (*it.manifest.verdict).clone());
        let image_len = checkpoint.map_or(0, |checkpoint| checkpoint.manifest.image_len);
        let input = Arc::<input::Input>::default();
        let spawn = {
            let (input, cpus, machine) =
                (input.clone(), spawn_config.cpus.clone(), spawn_config.machine.to_owned());
            let (job, launcher, registry) =
                (spawn_config.job.clone(), spawn_config.launcher.clone(), spawn_config.registry.clone());
            let (staging, checkpoint, promise) =
                (staging.file.clone(), checkpoint.cloned(), Arc::downgrade(&promise));
            let (receipts, board) = (receipts_file.try_clone()?, Board(board.0.try_clone()?));
            move |blocking: &Blocking| {
                if board.lists_own_disks() && incarnation_id.incarnation == 0 {
                    own_disks::arrive(&job, &board, blocking);
                }
                if job.description().protection && checkpoint.is_none() {
                    home::post(&job, &board, &machine, crate::binding::given(&cpus), &launcher, blocking)?;
                }
                board.set_rolled_back(drop_stale_caches(&job, &launcher, blocking)?);
                admission::wait_for_memory(&promise, image_len, blocking)?;
                let _turn = start_turns::Turn::wait(blocking);
                let image = checkpoint.map(|checkpoint| checkpoint.image(blocking)).transpose()?;
                let input = if incarnation_id.rank == 0 { input.open(&job, &board, blocking)? } else { None };
                let inherited = Inherited {
                    rank: incarnation_id.rank,
                    cpus: &cpus,
                    link: &link_files,
                    staging: staging.file(),
                    receipts: &receipts,
                    board: &board.0,
                    image: image.as_ref(),
                    input,
                };
                // The working directory may be on a file server.
                let process = outlast(|| {
                    let (outputs, token) = ([io::pipe()?, io::pipe()?], tokens::of_rank(incarnation_id.rank));
                    launcher.spawn(job.description(), &inherited, outputs, &registry, token, blocking)
                })?;
                board.set_first_process(process.pid().unwrap_or(0));
                Ok(process)
            }
        };
        let has_exited = checkpoint.is_some_and(|checkpoint| checkpoint.manifest.exit.is_some());
        let oom_kills = OomKills::now();
        let (starting, _parent) =
            (!has_exited).then(|| spawn_config.workers.run_and_stay("parent", spawn)).unzip();
        Ok(RankProcess {
            incarnation_id,
            link,
            log,
            lanes: Ends::default(),
            cpus: spawn_config.cpus.clone(),
            restored_deliveries: checkpoint.map_or(0, |checkpoint| checkpoint.manifest.deliveries),
            payload_bytes: 0,
            pauses: Pauses::default(),
            gauges: Gauges::new(incarnation_id.incarnation > 0, spawn_config.now),
            unsaved: Unsaved::default(),
            held_time: HeldTime::default(),
            verdict: verdict.clone(),
            worst_verdict: verdict,
            image_len,
            stored_lens: [0, image_len],
            promise: Some(promise),
            staging,
            captured_receipts: None,
            pinned: checkpoint.map(Fetched::pin),
            open_files: Vec::new(),
            has_left_unsynced: false,
            left: BTreeMap::new(),
            stirred: false,
            has_unread: false,
            pacing: Default::default(),
            next_look_at_board: Time::ZERO,
            fence: 0,
            blocked: None,
            passing_fence: Default::default(),
            captured_epoch: 0,
            pid: 0,
            board,
            inherited: Some(receipts_file),
            input,
            replay: replay_progress::ReplayProgress::new(receipts),
            warming: job.protection.then(Warming::default),
            process: None,
            lingering: lingering::Lingering::new(job.wait_for_machines),
            computers,
            starting,
            _parent,
            slow_start: slow_start::SlowStart::new(spawn_config.now),
            oom_kills,
            ranks: job.ranks,
            arrival: if spawn_config.awaits_other_ranks { Arrival::Awaited } else { Arrival::Over },
            phase: if checkpoint.is_some() { Phase::Restoring } else { Phase::Starting },
            is_exiting: false,
            is_inner: false,
            is_absentee: false,
            is_terminated: false,
            has_lost_log: false,
            proposed_doubt: None,
            is_capturing: false,
            taken: Vec::new(),
            misses: Misses::default(),
            pressure: Pressure::None,
            offers: Default::default(),
            witness: Default::default(),
        })
    }

    pub fn check_input(&self) -> Option<Proposal> {
        Some(Proposal::Warn { incarnation_id: self.incarnation_id, text: self.input.take_warning()? })
    }

    /// Takes the process over, once it has been started.
    pub fn finish_starting(&mut self, job: &Job, news: &mut News) {
        let Some(outcome) = self.starting.as_ref().and_then(Pending::poll) else { return };
        self.starting = None;
        match outcome {
            Ok(process) => {
                self.pid = process.pid().unwrap_or(0);
                tracing::debug!("started {:?} as process {}", self.incarnation_id, self.pid);
                if self.phase == Phase::Accounted {
                    process.kill();
                }
                // Its events may have come first.
                (self.process, self.stirred) = (Some(process), true);
            }
            Err(error) => {
                self.phase = Phase::Accounted;
                news.proposals.push(cannot_start(self.incarnation_id, job, &error));
            }
        }
    }

    pub fn is_starting(&self) -> bool {
        self.starting.is_some()
    }

    pub fn is_restoring(&self) -> bool {
        self.phase == Phase::Restoring && self.is_running()
    }

    /// How large its next image will be.
    pub fn size(&self) -> u64 {
        // An image may hold more than the process's own pages.
        let seen = self.staging.waiting_at().map_or(0, |at| at + at / 8).max(self.image_len);
        if self.is_running() { seen.max(private_bytes(self.pid).unwrap_or(0)) } else { 0 }
    }

    /// Until now, a failure would have gone back to the checkpoint before, with its flaws.
    pub fn note_capture_durable(&mut self) {
        self.board.set_capture_durable(true);
        self.worst_verdict = self.verdict.clone();
    }

    pub fn check_start(&mut self, now: Time) -> Option<Proposal> {
        let is_waiting = self.is_starting() || self.is_restoring();
        self.promise.take_if(|_| !is_waiting);
        is_waiting.then(|| self.slow_start.poll(self.incarnation_id, now)).flatten()
    }

    /// A rank whose sender log has been lost is restarted elsewhere, which makes the log again. So is one whose
    /// checkpoint cannot be stored again, since the vaults that it came from still have it.
    pub fn check_log(&mut self, now: Time, patience: Duration) -> Option<Proposal> {
        let of_pinned = self.pinned.as_ref().and_then(|pinned| pinned.failure.get().map(String::as_str));
        let of_log = self.log.tick(&self.link, now, patience).map(|failure| ("sender log", failure));
        let unread = of_log.or(of_pinned.map(|failure| ("checkpoint or its sender log", failure)));
        let reason = match (unread, &self.staging.failure) {
            (Some((what, failure)), _) => format!("its {what} cannot be read back from the store: {failure}"),
            (None, Some(failure)) => {
                format!("its checkpoint fits neither in memory nor in the store: {failure}")
            }
            (None, None) => return None,
        };
        if std::mem::replace(&mut self.has_lost_log, true) {
            return None;
        }
        tracing::warn!("rank {} cannot stay here: {reason}", self.incarnation_id.rank);
        Some(Proposal::Unfit { incarnation_id: self.incarnation_id, reason })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Its own process, and that of the script around it.
    pub fn processes(&self) -> Vec<u32> {
        self.process.iter().flat_map(Process::pids).collect()
    }

    /// Once the process has gone, whatever outlives it has either been dismissed or must change nothing more.
    pub fn lend_lease(&self, until: Duration, cut: u64) {
        if self.is_running() {
            self.pass_cut(cut);
            self.board.set_lease(until);
        }
    }

    pub fn permit_effect(&mut self, until: Duration, cut: u64) {
        self.link.permit_effect(until, cut);
        if self.fence != 0 {
            self.board.set_saved_fence(self.fence);
        }
    }

    /// It would wait in `MPI_Init` for ever for a rank that has ended without calling that.
    pub fn check_absentee(&mut self, absentee: Option<Rank>) -> Option<Proposal> {
        let absentee = absentee.filter(|_| matches!(self.phase, Phase::Initialized))?;
        let reason = format!(
            "it waits in MPI_Init for rank {absentee}, which has exited with 0 without calling that. If its program \
             died, have the script exit with the program's code"
        );
        Some(Proposal::Halt { incarnation_id: self.incarnation_id, reason })
    }

    pub fn is_absentee(&self) -> bool {
        self.is_absentee
    }

    pub fn writes_made(&self) -> [u64; 2] {
        self.board.writes_made()
    }

    pub fn replayed_percent(&self) -> u8 {
        self.replay.percent(self.link.left_to_replay(), |to| self.written_to(to))
    }

    /// `to` has its stream up to `end` already.
    pub fn note_repeated(&mut self, to: Rank, end: u64) {
        let len = end.saturating_sub(self.log.origin(to));
        self.link.set_repeats(to, len);
        self.replay.expect(to, len);
    }

    /// By this incarnation.
    fn written_to(&self, to: Rank) -> u64 {
        self.log.stream(Destination::Rank(to)).map_or(0, |stream| stream.range().end - self.log.origin(to))
    }

    /// Ends the process, without that counting as a crash.
    pub fn evict(&mut self) {
        self.phase = Phase::Accounted;
        self.kill();
    }

    pub fn kill(&self) {
        self.process.iter().for_each(Process::kill);
    }

    pub fn strike(&self) {
        self.process.iter().for_each(Process::strike);
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() || self.is_starting()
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

    pub fn warm_staging(&mut self, vault: &Vault, cores: Cores, now: Time, interval: Duration) {
        let most = self.staging.allowed();
        let warming = self.warming.as_mut().filter(|_| self.phase == Phase::Initialized);
        let Some(len) = warming.and_then(|warming| warming.poll(now, interval, self.pid, most)) else {
            return;
        };
        // A thread would stop one rank at a time, and each time the whole job. The ranks do it all at once, and only if they capture.
        if cores == Cores::OneForEachRank {
            self.link.want_staging(len);
        } else if let Ok(staging) = self.staging.file.file().try_clone() {
            vault.warm(staging, len);
        }
    }
}

pub fn cannot_start(incarnation_id: IncarnationId, job: &Job, error: &io::Error) -> Proposal {
    Proposal::Unfit {
        incarnation_id,
        reason: format!(
            "cannot start {}: {error}",
            job.description().program_of(incarnation_id.rank).path.display()
        ),
    }
}

/// In a resumed leg the first rank to start here does this, and the others wait for it.
/// Returns the seconds in which files were taken back.
fn drop_stale_caches(
    job: &Job,
    launcher: &Launcher,
    blocking: &Blocking,
) -> io::Result<std::ops::Range<i64>> {
    let mut seconds = launcher.rolled_back.lock().expect("a panic ends the process");
    if seconds.is_none() && job.description().resumed.is_some() {
        let undo = regrow_undo::Undo::in_job(job.directory(blocking).path());
        undo.drop_stale_caches().map_err(io::Error::other)?;
        *seconds = Some(undo.noted_seconds()?);
    }
    Ok(seconds.clone().unwrap_or_default())
}
