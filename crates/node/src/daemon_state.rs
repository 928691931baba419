//! The real `World` that the protocol acts on: sockets, processes, pages and the vault.

use crate::archivist::{Archivist, Fence};
use crate::blocking::{Job, Workers, drop_elsewhere};
use crate::checkpoint::{Fetched, Pinned};
use crate::clock::Clock;
use crate::console::Console;
use crate::cores::Cores;
use crate::gauges::Totals;
use crate::left_output::Sharing;
use crate::log::{KeptLog, Log, Part};
use crate::loopback::Loopback;
use crate::member::Member;
use crate::process::Launcher;
use crate::rank_process::own_disks;
use crate::rank_process::{RankProcess, SpawnConfig, cannot_start};
use crate::relay;
use crate::stops::StopDetector;
use crate::time_to_saved::TimeToSaved;
use mio::Registry;
use regrow_job::tuning::Tuning;
use regrow_job::{Reply, Sent};
use regrow_protocol::machine::{
    ArchiveStore, Consensus, Manifest, Network, Peer, RankProcesses, SenderLogs, Tail, Task, Vaults,
};
use regrow_protocol::message::Message;
use regrow_protocol::roster::{Proposal, Roster};
use regrow_protocol::{
    CheckpointId, CopyId, Destination, Holder, IncarnationId, MachineId, Mark, Rank, Time,
};
use regrow_transport::{DataNetwork, Frame, Haste, Mesh};
use regrow_vault::{Place, Vault};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

/// More is likely to follow a piece this long, so its receiver starts on it before the round is over.
const LONG_PIECE: usize = 16 << 10;

/// Payloads stay in the sender log while this much waits for their link. Short ones may pass, up to twice as much.
const MOST_QUEUED: usize = 256 << 10;
const SHORT_PAYLOAD: u64 = 4 << 10;

pub struct DaemonState {
    pub me: MachineId,
    pub name: String,
    pub job: Job,
    pub store: PathBuf,
    pub clock: Clock,
    pub launcher: Arc<Launcher>,
    pub registry: Arc<Registry>,
    pub workers: Workers,
    pub stops: StopDetector,
    pub pace: Option<crate::pace::PaceMeter>,
    pub member: Member,
    pub vault: Vault,
    pub archivist: Archivist,
    pub bundles: crate::bundle::Bundles,
    /// Set once the job could be resumed.
    pub fence: Option<Fence>,
    /// That of the latest lease which it has given.
    pub leases_end: Time,
    pub roster: Arc<Roster>,
    pub cores: Cores,
    /// See [`for_ticks`](crate::cores::for_ticks).
    pub core_for_ticks: Option<u32>,
    pub binder: Option<crate::binding::Binder>,
    pub rank_processes: BTreeMap<Rank, RankProcess>,
    pub fetched: BTreeMap<Rank, Fetched>,
    pub kept_logs: BTreeMap<Rank, KeptLog>,
    /// What ranks that have stopped left on their boards, for a successor on this machine.
    pub writes_made: BTreeMap<Rank, [u64; 2]>,
    /// The process ids of the ranks that have been stopped here, the latest first.
    pub failed_ids: Vec<u32>,
    pub console: Option<Console>,
    /// When output was last transmitted to a console.
    pub last_output: Time,
    pub sharing: Sharing,
    pub totals: Totals,
    pub tuning: Tuning,
    pub sent: Sent,
    pub time_to_saved: TimeToSaved,
    pub most_logger_bytes: u64,
    pub loopback: Loopback,
    /// Peers whose links have had no room for a payload, since the last flush.
    pub full_links: Vec<MachineId>,
    /// Whether the protocol has closed an end of a lane that has yet to be retired.
    pub has_closed_lane: bool,
    pub answering: crate::lanes::answering::Answering,
    pub windows: crate::lanes::windows::Windows,
}

/// The daemon's state with its two networks, which are lent out separately while their frames are handled.
pub struct DaemonIo<'a> {
    pub state: &'a mut DaemonState,
    pub peers: &'a mut dyn DataNetwork,
    pub clients: &'a mut Mesh,
}

impl DaemonState {
    /// `None` while a rank could still be given another.
    pub fn leases_left(&self) -> Option<std::time::Duration> {
        let is_over = !self.rank_processes.values().any(RankProcess::is_running);
        is_over.then(|| self.leases_end.saturating_sub(self.clock.now()))
    }

    /// By the machine's clock.
    fn end_of_lease(&mut self, rank: Rank, until: Time) -> std::time::Duration {
        self.leases_end = self.leases_end.max(until);
        if let Some(rank_process) = self.rank_processes.get(&rank)
            && self.fence.as_ref().is_some_and(|fence| fence.has_begun_to_hold_ranks())
        {
            let text = format!(
                "waits for the job directory and its key to be back at {}. After five minutes its machine leaves the job",
                self.job.path().display()
            );
            self.member.propose(Proposal::Warn { incarnation_id: rank_process.incarnation_id, text });
        }
        let until = self.clock.on_machine(until);
        self.fence.as_ref().map_or(until, |fence| fence.limit(until))
    }

    /// Whether a link that had no room has some now. No event says so, if its socket took all that was queued.
    pub fn has_new_room(&mut self, peers: &dyn DataNetwork) -> bool {
        self.full_links.drain(..).any(|peer| peers.queued(peer) < MOST_QUEUED)
    }

    fn place(&self, machine: MachineId) -> Option<Place> {
        if machine == self.me {
            Some(Place::Here)
        } else {
            Some(Place::There(machine, self.roster.machines.get(&machine)?.address))
        }
    }

    /// Those that the roster knows, if any.
    pub fn holders(&self, holders: &[Holder]) -> Option<Vec<regrow_vault::Holder>> {
        let place =
            |it: &Holder| Some(regrow_vault::Holder { place: self.place(it.machine)?, share: it.share });
        Some(Vec::from_iter(holders.iter().filter_map(place))).filter(|known| !known.is_empty())
    }

    pub fn is_leaving_output(&mut self) -> bool {
        let now = self.clock.now();
        self.rank_processes.iter_mut().any(|(&rank, rank_process)| {
            rank_process.left.values_mut().any(|left| left.is_writing(rank, now))
        })
    }
}

impl DaemonIo<'_> {
    fn frame(
        &mut self,
        to: Peer,
        message: &Message,
        body_len: usize,
        mut body: impl FnMut(&mut BTreeMap<Rank, RankProcess>, &mut Frame),
    ) {
        let state = &mut *self.state;
        match to {
            Peer::Machine(machine) => {
                let known = state.roster.machines.get(&machine);
                if known.is_some_and(|known| known.lost) {
                    return;
                }
                let haste = if message.can_wait() { Haste::Lingering } else { Haste::Prompt };
                self.peers.post(machine, known.map(|known| known.address), haste, &mut |frame| {
                    let start = frame.bytes.len();
                    message.encode(frame.bytes);
                    state.sent.count(message, frame.bytes.len() - start + body_len);
                    body(&mut state.rank_processes, frame);
                });
            }
            Peer::Console => {
                let now = state.clock.now();
                if let Some(console) = state.console.as_ref().filter(|it| it.is_present(self.clients, now)) {
                    if matches!(message, Message::Payload { .. }) {
                        state.last_output = now;
                    }
                    relay::send(self.clients, &state.roster, &console.route, |frame| {
                        Reply::Output.encode(frame);
                        message.encode(frame);
                        body(&mut state.rank_processes, &mut Frame { bytes: frame, loans: None });
                    });
                }
            }
        }
    }

    pub fn rank_process(&mut self, rank: Rank) -> Option<&mut RankProcess> {
        self.state.rank_processes.get_mut(&rank)
    }
}

impl RankProcess {
    pub fn request_capture(&mut self) {
        self.staging.await_capture();
        self.link.want_capture();
    }
}

fn log_of(rank_processes: &mut BTreeMap<Rank, RankProcess>, rank: Rank) -> &mut Log {
    &mut rank_processes
        .get_mut(&rank)
        .expect("the protocol reads only the logs of ranks that it has started")
        .log
}

impl Network for DaemonIo<'_> {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        if to == Peer::Machine(self.state.me) {
            return self.state.loopback.push(message.clone(), Part::Elsewhere(body));
        }
        self.frame(to, message, body.len(), |_, frame| frame.bytes.extend_from_slice(body));
    }

    fn has_room(&mut self, to: Peer, len: u64) -> bool {
        let Peer::Machine(peer) = to else { return true };
        let has_room = self.peers.queued(peer) < MOST_QUEUED * if len <= SHORT_PAYLOAD { 2 } else { 1 };
        self.state.full_links.extend((!has_room).then_some(peer));
        has_room
    }

    fn is_direct(&self, to: MachineId) -> bool {
        self.peers.is_direct(to)
    }

    fn ship(&mut self, to: Peer, from: IncarnationId, stream: Destination, range: Range<u64>) {
        if let Destination::Rank(rank) = stream
            && let Some(outlet) = self.rank_process(from.rank).and_then(|it| it.lanes.outlets.get(&rank))
        {
            outlet.note_shipped_by_daemon(range.end);
        }
        let mut at = range.start;
        if to == Peer::Machine(self.state.me) {
            return log_of(&mut self.state.rank_processes, from.rank).visit(stream, range, |part| {
                let message = Message::Payload { from, to: stream, at };
                at += part.bytes().len() as u64;
                self.state.loopback.push(message, part);
            });
        }
        let len = (range.end - range.start) as usize;
        self.frame(to, &Message::Payload { from, to: stream, at }, len, |rank_processes, frame| {
            log_of(rank_processes, from.rank).visit(stream, range.clone(), |part| match part.lend() {
                Some(lent) => frame.gather(lent),
                None => frame.bytes.extend_from_slice(part.bytes()),
            });
        });
    }
}

impl SenderLogs for DaemonIo<'_> {
    fn is_in_memory(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        self.rank_process(rank).is_some_and(|rank_process| rank_process.log.is_in_memory(stream, range))
    }

    fn digest(&mut self, rank: Rank, stream: Destination, start: Mark, end: u64) -> Option<Mark> {
        log_of(&mut self.state.rank_processes, rank).digest(stream, start, end)
    }

    fn append_stderr(&mut self, rank: Rank, bytes: &[u8]) {
        log_of(&mut self.state.rank_processes, rank).append_output(Destination::Stderr, bytes);
    }

    fn free(&mut self, rank: Rank, stream: Destination, end: u64) {
        if let Some(rank_process) = self.rank_process(rank) {
            rank_process.log.free(stream, end);
        }
    }

    fn keep_log(&mut self, rank: Rank, parts: &[Tail]) {
        let DaemonState { rank_processes, kept_logs, .. } = &mut *self.state;
        kept_logs.remove(&rank).into_iter().for_each(drop_elsewhere);
        if !parts.is_empty() {
            kept_logs.insert(rank, KeptLog::new(log_of(rank_processes, rank), parts));
        }
    }

    fn has_checked_kept(&mut self, rank: Rank, tails: &[Tail]) -> bool {
        let DaemonState { kept_logs, workers, job, .. } = &mut *self.state;
        kept_logs.get_mut(&rank).is_none_or(|kept| kept.poll_check(tails, workers, job.disk_timeout()))
    }

    fn prepend_kept(&mut self, rank: Rank, tail: Tail) -> Mark {
        let DaemonState { rank_processes, kept_logs, .. } = &mut *self.state;
        kept_logs.get(&rank).map_or(tail.base, |kept| kept.prepend_to(log_of(rank_processes, rank), tail))
    }

    fn is_output_full(&mut self, rank: Rank) -> bool {
        let is_full = self.rank_process(rank).is_some_and(|rank_process| rank_process.log.is_output_full());
        let DaemonState { sharing, job, name, workers, clock, roster, .. } = &mut *self.state;
        is_full && (roster.machines.len() == 1 || sharing.is_shared(job, name, workers, clock.now()))
    }

    fn leave_output(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        let (now, state) = (self.state.clock.now(), &mut *self.state);
        let Some(rank_process) = state.rank_processes.get_mut(&rank) else { return true };
        let left = rank_process.left.entry(stream).or_default();
        let is_writing = left.is_writing(rank, now);
        if left.has_reached(range.end) {
            return true;
        }
        if !is_writing
            && left.may_retry(now)
            && !state
                .console
                .as_ref()
                .is_some_and(|console| console.is_present(self.clients, now) || console.has_successor(now))
        {
            let output = rank_process.log.stream(stream).expect("output is in the log").part(range);
            left.begin(&state.job, (rank, stream), output, &state.workers);
        }
        false
    }
}

impl RankProcesses for DaemonIo<'_> {
    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], end: Mark) -> bool {
        let Some(rank_process) = self.rank_process(rank) else { return false };
        let is_delivered = rank_process.link.deliver(source, bytes, end);
        if bytes.len() >= LONG_PIECE {
            rank_process.link.wake_rank();
        }
        is_delivered
    }

    fn start(
        &mut self,
        incarnation_id: IncarnationId,
        checkpoint: Option<CheckpointId>,
        receipts: &[u8],
    ) -> bool {
        let state = &mut *self.state;
        let fetched = state.fetched.remove(&incarnation_id.rank);
        assert_eq!(fetched.is_some(), checkpoint.is_some(), "a rank starts from what was fetched for it");
        let undo = regrow_undo::Undo::in_job(state.job.path());
        let job = state.job.description();
        let cpus = state
            .binder
            .as_mut()
            .map(|it| it.bind(state.job.description(), &state.name, incarnation_id.rank));
        let spawn_config = SpawnConfig {
            cpus: cpus.unwrap_or_default(),
            carrying: regrow_protocol::carry::Settings::new(job.receipts, job.k, state.me, &state.roster),
            undo: undo.directory(),
            ranks_here: own_disks::ranks_here(state.me, &state.roster),
            has_been_here: state.writes_made.contains_key(&incarnation_id.rank),
            writes_made: state.writes_made.remove(&incarnation_id.rank).unwrap_or_default(),
            pause: state.roster.archives.pause,
            awaits_other_ranks: state.roster.awaits_ranks,
            job: &state.job,
            machine: &state.name,
            store: &state.store,
            launcher: &state.launcher,
            registry: &state.registry,
            workers: &state.workers,
            now: state.clock.now(),
            solo: None,
        };
        let from = checkpoint.zip(fetched.as_ref()).map(|(id, fetched)| (id.number, &fetched.manifest));
        state.bundles.history(incarnation_id.rank).note_start(from, spawn_config.now);
        match RankProcess::start(&spawn_config, incarnation_id, fetched.as_ref(), receipts) {
            Ok(rank_process) => {
                tracing::debug!("starts {incarnation_id:?} from {checkpoint:?}");
                state.cores.tell(&rank_process, state.me, &state.roster);
                rank_process.board.set_failed_ids(&state.failed_ids);
                state.rank_processes.insert(incarnation_id.rank, rank_process);
                true
            }
            Err(error) => {
                state.member.propose(cannot_start(incarnation_id, &state.job, &error));
                false
            }
        }
    }

    fn stop(&mut self, rank: Rank) {
        self.unpin(rank);
        self.state.fetched.remove(&rank);
        self.state.binder.iter_mut().for_each(|binder| binder.release(rank));
        if let Some(mut rank_process) = self.state.rank_processes.remove(&rank) {
            rank_process.evict();
            // Another rank's script may have kept these ids, and signal whoever is given them next.
            let (board, ids) = (&rank_process.board, &mut self.state.failed_ids);
            ids.splice(
                ..0,
                BTreeSet::from_iter(board.rank_process().into_iter().chain(board.first_process())),
            );
            ids.truncate(regrow_shm::MOST_FORMER_IDS as usize);
            self.state.rank_processes.values().for_each(|other| other.board.set_failed_ids(ids));
            self.state.writes_made.insert(rank, rank_process.writes_made());
            drop_elsewhere(rank_process);
        }
    }

    fn permit_effect(&mut self, rank: Rank, until: Time) {
        let (until, cut) = (self.state.end_of_lease(rank, until), self.state.roster.archives.cut);
        if let Some(rank_process) = self.rank_process(rank) {
            rank_process.permit_effect(until, cut);
        }
    }

    fn lend_lease(&mut self, rank: Rank, until: Time) {
        let (until, cut) = (self.state.end_of_lease(rank, until), self.state.roster.archives.cut);
        if let Some(rank_process) = self.rank_process(rank) {
            rank_process.lend_lease(until, cut);
        }
    }

    fn request_capture(&mut self, rank: Rank) {
        let DaemonState { rank_processes, archivist, roster, clock, .. } = &mut *self.state;
        if let Some(rank_process) = rank_processes.get_mut(&rank)
            && !archivist.late_captures.put_off(rank_process.incarnation_id, &roster.archives, clock.now())
        {
            rank_process.staging.gate().set_for_stop(roster.archives.is_stopping);
            rank_process.request_capture();
        }
    }

    fn is_capture_put_off(&self, rank: Rank) -> bool {
        self.state
            .rank_processes
            .get(&rank)
            .is_some_and(|it| it.is_running() && it.staging.gate().is_put_off() && !it.staging.is_set_back())
    }

    fn note_durable(&mut self, rank: Rank, covered_receipts: u64) {
        self.state.bundles.history(rank).note_durable(covered_receipts);
        if let Some(rank_process) = self.rank_process(rank) {
            rank_process.board.note_checkpoint();
            rank_process.stored_lens = [rank_process.stored_lens[1], rank_process.image_len];
            if rank_process.captured_receipts.take_if(|it| *it <= covered_receipts).is_some() {
                rank_process.note_capture_durable();
            }
        }
    }

    fn isolate(&mut self, rank: Rank) -> bool {
        let is_isolated = self.rank_process(rank).is_some_and(|rank_process| rank_process.isolate());
        if is_isolated {
            tracing::debug!("archive: rank {rank} is isolated until it captures");
        }
        is_isolated
    }
}

impl Vaults for DaemonIo<'_> {
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        tracing::debug!(
            "captured {id:?}: {} bytes of image, {} in all",
            manifest.image_len,
            manifest.bytes()
        );
        let (now, patience) = (self.state.clock.now(), self.state.job.disk_timeout());
        self.state.bundles.note_capture(id, manifest, now);
        if let Some(rank_process) = self.rank_process(id.rank) {
            rank_process.gauges.note_capture(now);
            rank_process.note_captured_signals();
            rank_process.image_len = manifest.image_len;
            rank_process.captured_receipts = Some(manifest.receipts);
            rank_process.board.set_capture_durable(false);
            // Those were of an earlier capture. This checkpoint has no process to bring back.
            if manifest.exit.is_some() {
                (rank_process.verdict, rank_process.worst_verdict) = Default::default();
            }
            let image = rank_process.staging.take_image(manifest.image_len);
            rank_process.pinned = Some(Pinned::new(manifest, image, &rank_process.log, patience));
        }
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        tracing::debug!("stores its capture as {id:?}: {} bytes in all", manifest.bytes());
        if let Some(pinned) = self.rank_process(id.rank).and_then(|rank_process| rank_process.pinned.as_mut())
        {
            pinned.revoke();
            *pinned = pinned.with_tails_of(manifest);
        }
        self.state.vault.cancel(id.rank);
    }

    fn unpin(&mut self, rank: Rank) {
        tracing::debug!("let go of the checkpoint of rank {rank}");
        if let Some(pinned) = self.rank_process(rank).and_then(|rank_process| rank_process.pinned.take()) {
            pinned.revoke();
        }
        self.state.vault.cancel(rank);
        // The next capture may be asked for at once.
        self.rank_process(rank).into_iter().for_each(|rank_process| rank_process.staging.shrink());
    }

    fn deposit(&mut self, id: CopyId, to: MachineId) {
        let state = &mut *self.state;
        if let Some(RankProcess { pinned: Some(pinned), .. }) = state.rank_processes.get(&id.checkpoint.rank)
            && let Some(place) = state.place(to)
        {
            state.bundles.history(id.checkpoint.rank).note_copy(id, to);
            state.vault.deposit(id, pinned.clone(), place);
        }
    }

    fn forward(&mut self, id: CheckpointId, to: MachineId) {
        if let Some(place) = self.state.place(to) {
            self.state.vault.forward(id, place);
        }
    }

    fn rebuild(&mut self, id: CopyId, from: &[Holder], to: MachineId) {
        if let Some((from, to)) = self.state.holders(from).zip(self.state.place(to)) {
            self.state.vault.rebuild(id, from, to);
        }
    }

    fn fetch(&mut self, id: CheckpointId, from: &[Holder]) {
        if let Some(from) = self.state.holders(from) {
            self.state.vault.fetch(id, from);
        }
    }

    fn is_in_doubt(&mut self, id: CopyId) -> bool {
        self.state.vault.is_in_doubt(id)
    }

    fn remove(&mut self, id: CopyId) {
        self.state.vault.remove(id);
    }
}

impl ArchiveStore for DaemonIo<'_> {
    fn archive(&mut self, task: Task) {
        tracing::debug!("archive: {task:?}");
        let state = &mut *self.state;
        match task {
            Task::Copy { archive, id, from } => {
                if let Some(flaw) =
                    state.rank_processes.get(&id.rank).and_then(|rank_process| rank_process.verdict.flaw())
                {
                    return state.archivist.give_up(archive, format!("rank {} {flaw}", id.rank), true);
                }
                let rank_process = state.rank_processes.get(&id.rank);
                if rank_process.is_some_and(|it| it.is_terminated) {
                    // Every resume would end in the same way, and meanwhile the good archives would be pushed out.
                    let reason = format!("rank {} has been sent SIGTERM, and may be on its way out", id.rank);
                    return state.archivist.give_up(archive, reason, true);
                }
                let may_lack = rank_process.is_some_and(|it| {
                    it.has_left_unsynced || crate::unsynced::has_unlisted(&it.board) || !it.is_running()
                });
                state.archivist.sync_own_disks(archive, may_lack);
                let running = state.rank_processes.get(&id.rank).filter(|it| it.is_running());
                let open_files = running.map_or(Vec::new(), |it| it.open_files.clone());
                let is_last =
                    state.roster.archives.attempt.is_some_and(|it| it.number == archive && it.is_last);
                let user_signals = rank_process.map_or([0; 2], RankProcess::captured_signals);
                state
                    .archivist
                    .expect(id, crate::archivist::Part { archive, is_last, open_files, user_signals });
                self.fetch(id, &from);
            }
            Task::Publish { archive } => state.archivist.publish(archive, &state.member.view()),
            Task::Discard { archive, all } => state.archivist.discard(archive, all),
            Task::Prune => state.archivist.prune(&state.roster.archives.kept),
            Task::Load(incarnation_id) => state.archivist.load(incarnation_id),
        }
    }
}

impl Consensus for DaemonIo<'_> {
    fn propose(&mut self, mut proposal: Proposal) {
        if let Proposal::Exited { incarnation_id, finish, .. }
        | Proposal::Abort { incarnation_id, finish, .. } = &mut proposal
        {
            let rank_process = self.state.rank_processes.get(&incarnation_id.rank);
            finish.is_terminated = rank_process.is_some_and(|it| it.is_terminated);
            finish.is_absentee = rank_process.is_some_and(|it| it.is_absentee());
            finish.has_left_work = rank_process.is_some_and(|it| it.has_left_work());
        }
        if let Proposal::Halt { incarnation_id, reason } = &mut proposal
            && reason.contains(regrow_protocol::halt::DIVERGED)
            && let Some(rank_process) =
                self.state.rank_processes.get(&incarnation_id.rank).filter(|it| it.is_running())
        {
            *reason += &crate::divergence::likely_causes(rank_process.pid());
        }
        tracing::debug!("proposes {proposal:?}");
        let DaemonState { rank_processes, job, member, .. } = &*self.state;
        match proposal {
            Proposal::Exited { incarnation_id, .. } | Proposal::Abort { incarnation_id, code: 0, .. }
                if let Some(it) = rank_processes.get(&incarnation_id.rank) =>
            {
                it.propose_exit(proposal, job, member)
            }
            _ => member.propose(proposal),
        }
    }
}
