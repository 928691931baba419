//! The `World` of a simulated machine. Each call is carried out, and shown to the checkers.

use super::DaemonState;
use super::link::Stream;
use super::process::{Process, State};
use super::vault::{Checkpoint, Purpose};
use crate::checkers::{Fact, Route};
use crate::env::{Env, Event};
use crate::{Bug, Moment, consensus, console};
use regrow_protocol::durability;
use regrow_protocol::machine::{
    ArchiveStore, Consensus, LEASE, Manifest, Network, Peer, RankProcesses, SenderLogs, Stretch, Tail, Task,
    Vaults,
};
use regrow_protocol::message::{Ack, GatherId, Message, Part};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::{Phase, Proposal, Step};
use regrow_protocol::{
    Basis, CheckpointId, CopyId, Destination, Holder, IncarnationId, MachineId, Mark, ORIGIN, Rank, Time,
};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

pub struct DaemonIo<'a> {
    pub here: &'a mut DaemonState,
    pub env: &'a mut Env,
}

pub fn hosted(here: &mut DaemonState, rank: Rank) -> &mut Process {
    here.processes.get_mut(&rank).expect("the protocol names only ranks that it has started")
}

impl DaemonIo<'_> {
    fn reach(&mut self, moment: Moment, rank: Rank) {
        self.env.reach(moment, self.here.node, rank);
    }

    /// Whether this read has yet to be answered by the disk.
    fn must_wait(&mut self, rank: Rank, to: Destination, range: Range<u64>) -> bool {
        let on_disk = hosted(self.here, rank).link.stream(to).on_disk;
        let odds = if self.here.vault.is_slow { 16 } else { 2 };
        let must_wait = range.start < on_disk.min(range.end) && !self.env.rng.one_in(odds);
        if must_wait {
            self.env.count("waits for a spilled log");
        }
        must_wait
    }

    /// Sends an answer that fits one frame, unless a bug has another.
    fn answer_gather(&mut self, to: Peer, id: GatherId, peers: Vec<MachineId>, body: &[u8]) {
        let mut list = body.to_vec();
        if self.env.has(Bug::HandOverWantedOnly) {
            list.clear();
            Stretch::all(body)
                .filter(|it| self.here.roster.has_replaced(it.origin))
                .for_each(|it| it.encode(&mut list));
        } else if self.env.has(Bug::KeepOldAnswers) {
            list.clone_from(self.here.first_answers.entry(id.by).or_insert_with(|| body.to_vec()));
        }
        let part = Part { at: 0, len: list.len() as u64, digest: regrow_protocol::crc(0, &list) };
        self.env.transmit(self.here.peer(), to, Message::Gathered { id, part, peers }, list);
    }

    /// Takes bytes out of the sender log, for others to see.
    fn expose(&mut self, rank: Rank, to: Destination, range: Range<u64>) -> Vec<u8> {
        let process = hosted(self.here, rank);
        let (incarnation_id, at, bytes) =
            (process.incarnation_id, range.start, process.link.stream(to).read(range));
        self.env.observe(Fact::Shipped { incarnation_id, to, at, bytes, route: Route::Daemon });
        bytes.to_vec()
    }
}

impl Network for DaemonIo<'_> {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        match *message {
            Message::Saved { writer, end, .. } => {
                self.env.observe(Fact::Acknowledged {
                    logger: self.here.id,
                    incarnation_id: writer.incarnation_id,
                    end,
                });
            }
            Message::Ack(Ack { of, by: Destination::Rank(rank), incarnation, .. }) => {
                self.env.observe(Fact::Answered { sender: of, by: IncarnationId { rank, incarnation } });
            }
            Message::Seal { by, .. } => self.reach(Moment::Seal, by.rank),
            Message::Gather { id, ref wants } => {
                self.env.count(if id.is_direct { "direct questions" } else { "questions along the tree" });
                self.reach(Moment::Gather, wants[0].origin.rank)
            }
            Message::Swept { .. } => {
                self.reach(Moment::Sweep, self.here.processes.keys().next().map_or(0, |&it| it))
            }
            Message::Gathered { id, part, ref peers } if part.len == body.len() as u64 => {
                return self.answer_gather(to, id, peers.clone(), body);
            }
            Message::Durability(durability::Message::Announce(ref it)) => {
                self.reach(Moment::Announcement, it.by.rank)
            }
            Message::Durability(durability::Message::Pledge { writer, ref pledge })
                if pledge.is_certified =>
            {
                self.env.observe(Fact::Certifying {
                    incarnation_id: writer.incarnation_id,
                    number: pledge.number,
                })
            }
            Message::Durability(durability::Message::Pledged { writer, number, is_certified: false }) => {
                let (replica, incarnation_id) = (self.here.id, writer.incarnation_id);
                self.env.observe(Fact::Pledged { replica, incarnation_id, number });
            }
            Message::Durability(durability::Message::Pledged { writer, number, is_certified: true }) => {
                self.env.observe(Fact::Certified {
                    replica: self.here.id,
                    incarnation_id: writer.incarnation_id,
                    number,
                });
                self.reach(Moment::Certificate, writer.incarnation_id.rank);
            }
            Message::InVain(wait) => self.reach(Moment::Verdict, wait.source),
            Message::Read { by, .. } => self.reach(Moment::Read, by.rank),
            _ => {}
        }
        self.env.transmit(self.here.peer(), to, message.clone(), body.to_vec());
    }

    fn has_room(&mut self, _: Peer, _: u64) -> bool {
        let is_full = self.env.network.weather.delayed > 0 && self.env.rng.one_in(8);
        if is_full {
            self.env.count("full links");
        }
        !is_full
    }

    fn ship(&mut self, to: Peer, from: IncarnationId, stream: Destination, range: Range<u64>) {
        if self.env.checkers.is_replaced(from) && matches!(stream, Destination::Rank(_)) {
            self.env.count("payloads shipped by zombies");
        }
        let message = Message::Payload { from, to: stream, at: range.start };
        hosted(self.here, from.rank).ends.note_shipped(stream, range.end);
        let body = self.expose(from.rank, stream, range);
        self.env.transmit(self.here.peer(), to, message, body);
        self.reach(Moment::Ship, from.rank);
    }
}

impl SenderLogs for DaemonIo<'_> {
    fn is_in_memory(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        !self.must_wait(rank, stream, range)
    }

    fn digest(&mut self, rank: Rank, stream: Destination, start: Mark, end: u64) -> Option<Mark> {
        if self.must_wait(rank, stream, start.position..end) {
            return None;
        }
        let lie = self.here.overheard.iter().rfind(|mark| mark.position == end).copied();
        lie.or_else(|| {
            Some(
                start.after_in(stream, hosted(self.here, rank).link.stream(stream).read(start.position..end)),
            )
        })
    }

    fn append_stderr(&mut self, rank: Rank, bytes: &[u8]) {
        let Process { incarnation_id, link, .. } = hosted(self.here, rank);
        let (incarnation_id, to) = (*incarnation_id, Destination::Stderr);
        let stream = link.stream(to);
        let at = stream.announced;
        stream.announced += bytes.len() as u64;
        stream.bytes.extend(bytes);
        let end = stream.base.after(&stream.bytes);
        if !link.has_own_stderr {
            self.env.count("stderr inherited");
        } else if self.env.scenario.protected {
            if !std::mem::replace(&mut link.has_added_stderr, true) {
                self.env.observe(Fact::Receipt { incarnation_id, receipt: &Receipt::STDERR_BEGINS });
            }
            let fits = end.position - link.stderr_captured <= self.env.scenario.limits.stderr_per_checkpoint;
            let receipt = &Receipt::Stderr { end, bytes: if fits { bytes.to_vec() } else { Vec::new() } };
            self.env.observe(Fact::Receipt { incarnation_id, receipt });
        }
        self.env.observe(Fact::Appended { incarnation_id, to, at, bytes });
    }

    fn note_backlog(&mut self, incarnation_id: IncarnationId, bytes: u64) {
        self.env.observe(Fact::Receipt { incarnation_id, receipt: &Receipt::Backlog(bytes) });
    }

    fn free(&mut self, rank: Rank, stream: Destination, end: u64) {
        self.env.observe(Fact::Freed { rank, to: stream, end });
        let process = hosted(self.here, rank);
        process.link.free(stream, end);
        process.call_daemon(self.env);
    }

    fn keep_log(&mut self, rank: Rank, tails: &[Tail]) {
        let kept = tails.iter().filter(|tail| tail.receiver().is_some()).map(|tail| {
            let bytes = hosted(self.here, rank).link.stream(tail.stream).read(tail.base.position..tail.end);
            (tail.stream, Stream::new(tail.base, bytes.to_vec()))
        });
        let kept = kept.collect();
        if !self.env.has(Bug::DropLogAtCrash) {
            self.here.kept_logs.insert(rank, kept);
        }
    }

    fn prepend_kept(&mut self, rank: Rank, tail: Tail) -> Mark {
        let kept = self.here.kept_logs.get(&rank).and_then(|kept| kept.get(&tail.stream)).cloned();
        let Process { incarnation_id, link, .. } = hosted(self.here, rank);
        let base = kept.map_or(tail.base, |kept| link.prepend(tail.stream, &kept));
        self.env.observe(Fact::LogBegins { incarnation_id: *incarnation_id, tail: Tail { base, ..tail } });
        if base != tail.base {
            self.env.count("logs kept through a crash");
        }
        base
    }

    fn leave_output(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> bool {
        if !self.here.vault.is_full {
            let (at, bytes) = (range.start, self.expose(rank, stream, range));
            self.env.count("output left for a later console");
            self.env
                .after(Duration::ZERO, Event::Console(console::Event::Left { rank, to: stream, at, bytes }));
        }
        !self.here.vault.is_full
    }
}

impl RankProcesses for DaemonIo<'_> {
    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], end: Mark) -> bool {
        let process = hosted(self.here, rank);
        let fits = process.link.deliver(source, bytes, end);
        if fits && bytes.is_empty() {
            self.env.count(if end == regrow_protocol::rank::LASTING_VERDICT {
                "lasting verdicts"
            } else {
                "verdicts"
            });
            process.wake(State::Asleep, self.env);
        } else if fits {
            self.env.observe(Fact::Delivered {
                incarnation_id: process.incarnation_id,
                source,
                bytes,
                end: end.position,
                lane: None,
            });
            process.wake(State::Asleep, self.env);
        }
        fits
    }

    fn start(
        &mut self,
        incarnation_id: IncarnationId,
        checkpoint: Option<CheckpointId>,
        receipts: &[u8],
    ) -> bool {
        if std::mem::take(&mut self.env.fails_next_start) {
            self.env.observe(Fact::Crashed(incarnation_id));
            self.propose(Proposal::Unfit { incarnation_id, reason: "it is out of memory".into() });
            return false;
        }
        let from = checkpoint.map(|id| {
            let fetched = self.here.vault.fetched.remove(&incarnation_id.rank).expect("it has been fetched");
            self.here.vault.pinned.insert(incarnation_id.rank, (id, fetched.clone()));
            fetched
        });
        let script = if self.env.has(Bug::IgnoreReceipts) { &[] } else { receipts };
        let mut process = Process::start(incarnation_id, self.here, from.as_deref(), script, self.env);
        let manifest = from.as_ref().map(|from| &from.manifest);
        process.link.stderr_captured = manifest.map_or(ORIGIN, |manifest| manifest.unrepeated.end().position);
        let has_exited = manifest.is_some_and(|manifest| manifest.exit.is_some());
        let taken = (!has_exited).then_some(&process.link.taken);
        self.note_gathered();
        self.env.observe(Fact::Started {
            incarnation_id,
            machine: self.here.id,
            at: manifest.map_or(ORIGIN, |manifest| manifest.receipts),
            receipts,
            taken,
            tails: manifest.map_or(&[], |manifest| &manifest.tails),
        });
        if let Some(id) = checkpoint {
            self.env.observe(Fact::Pinned { id, taken });
            self.env.count(if has_exited {
                "restarts after a last checkpoint"
            } else {
                "restarts from a checkpoint"
            });
        } else if incarnation_id.incarnation > 0 {
            self.env.count("restarts from the beginning");
        }
        self.here.processes.insert(incarnation_id.rank, process);
        self.reach(
            if incarnation_id.incarnation == 0 { Moment::Launch } else { Moment::Restart },
            incarnation_id.rank,
        );
        true
    }

    fn stop(&mut self, rank: Rank) {
        if let Some(process) = self.here.processes.remove(&rank) {
            self.env.observe(Fact::Stopped(process.incarnation_id));
        }
        self.here.vault.pinned.remove(&rank);
        self.here.vault.captured.remove(&rank);
        self.here.vault.fetched.remove(&rank);
    }

    fn permit_effect(&mut self, rank: Rank, until: Time) {
        let excess = if self.env.has(Bug::LongLease) { 2 * LEASE } else { Duration::ZERO };
        let cut = self.here.roster.archives.cut;
        let until = until + excess - self.here.clock;
        let process = hosted(self.here, rank);
        self.env.observe(Fact::Leased { incarnation_id: process.incarnation_id, until, cut });
        self.env.count("leases");
        process.wake(State::AwaitingLease, self.env);
        self.reach(Moment::Lease, rank);
    }

    fn request_capture(&mut self, rank: Rank) {
        let process = hosted(self.here, rank);
        process.must_capture = true;
        process.wake(State::Asleep, self.env);
        self.reach(Moment::Capture, rank);
    }

    fn isolate(&mut self, rank: Rank) -> bool {
        let archive = self.here.roster.archives.begun;
        let process = hosted(self.here, rank);
        let is_using_files = process.state == State::AwaitingLease || self.env.now < process.child_until;
        if !process.is_alive() || is_using_files && !self.env.has(Bug::IsolateChild) {
            return false;
        }
        self.env.observe(Fact::Isolated { incarnation_id: process.incarnation_id, archive });
        self.env.count("isolated ranks");
        if process.ends.has_outlet() {
            self.env.count("isolated ranks that had a lane");
        }
        true
    }
}

impl Vaults for DaemonIo<'_> {
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        let Process { link, program, .. } = hosted(self.here, id.rank);
        let (mut manifest, mut tails) = (manifest.clone(), Vec::new());
        link.stderr_captured = manifest.unrepeated.end().position;
        for tail in &mut manifest.tails {
            let mut bytes = link.stream(tail.stream).read(tail.base.position..tail.end).to_vec();
            if self.env.has(Bug::LeaveTailOut) {
                tail.base = tail.base.after_in(tail.stream, &std::mem::take(&mut bytes));
            }
            tails.push(bytes);
        }
        self.env.observe(Fact::Pinned { id, taken: manifest.exit.is_none().then_some(&link.taken) });
        let checkpoint = Checkpoint { manifest, program: program.clone(), taken: link.taken.clone(), tails };
        self.here.vault.captured.insert(id.rank, checkpoint.clone());
        let earlier = self.here.vault.pinned.insert(id.rank, (id, Rc::new(checkpoint)));
        assert!(earlier.is_none(), "a rank has one pinned checkpoint at most");
        self.env.count("captures");
        self.reach(Moment::Pin, id.rank);
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        let mut checkpoint = self.here.vault.captured[&id.rank].clone();
        let is_shortened = id.basis != Basis::SelfContained;
        if is_shortened || !self.env.has(Bug::FallBackWithShortTails) {
            checkpoint.shorten(manifest);
        } else {
            checkpoint.shorten(&self.here.vault.pinned[&id.rank].1.manifest);
        }
        let taken = manifest.exit.is_none().then_some(&checkpoint.taken);
        self.env.observe(Fact::Repinned { id, taken, tails: &checkpoint.manifest.tails });
        self.here.vault.pinned.insert(id.rank, (id, Rc::new(checkpoint))).expect("it was pinned");
        if (Basis::Provisional(2)..Basis::SelfContained).contains(&id.basis) {
            self.env.count("tails stored for slow receivers alone");
        }
        self.env.count(if is_shortened { "provisional checkpoints" } else { "checkpoints that fell back" });
        self.reach(if is_shortened { Moment::Shorten } else { Moment::FallBack }, id.rank);
    }

    fn discard(&mut self, rank: Rank) {
        self.here.vault.captured.remove(&rank);
        let (id, _) = self.here.vault.pinned.remove(&rank).expect("it was pinned");
        self.env.observe(Fact::Discarded(id));
        self.env.count("captures discarded");
        self.reach(Moment::FallBack, rank);
    }

    fn unpin(&mut self, rank: Rank) {
        self.here.vault.captured.remove(&rank);
        if self.here.vault.pinned.remove(&rank).is_some_and(|(id, _)| id.basis != Basis::SelfContained) {
            self.env.count("certified checkpoints");
            self.reach(Moment::Certified, rank);
        }
        self.env.count("durable checkpoints");
        self.reach(Moment::Durable, rank);
    }

    fn deposit(&mut self, copy: CopyId, to: MachineId) {
        let id = copy.checkpoint;
        let (pinned, checkpoint) = self.here.vault.pinned[&id.rank].clone();
        assert_eq!(pinned, id, "only the pinned checkpoint is deposited");
        self.env.observe(Fact::Deposited(id));
        let tails = checkpoint.manifest.tails.iter().filter(|tail| tail.receiver().is_some());
        if tails.map(Tail::bytes).sum::<u64>() > self.env.scenario.limits.longest_tails {
            self.env.count("deposits with tails that are too long");
        }
        if copy.share.is_none()
            && self.here.vault.intact().any(|it| it.checkpoint == id && it.share.is_some())
        {
            self.env.count("whole copies in place of shares");
        }
        self.here.send_copy(copy, checkpoint, to, self.env);
        self.reach(Moment::Deposit, id.rank);
    }

    fn forward(&mut self, id: CheckpointId, to: MachineId) {
        if let Ok(checkpoint) = self.here.read_copy(id.into(), self.env) {
            self.env.count("forwarded copies");
            self.here.send_copy(id.into(), checkpoint, to, self.env);
        }
        self.reach(Moment::Forward, id.rank);
    }

    fn rebuild(&mut self, copy: CopyId, from: &[Holder], to: MachineId) {
        if !self.env.has(Bug::NeverRebuild) && (copy.share.is_some() || !self.env.has(Bug::NeverMakeWhole)) {
            let purpose = Purpose::Rebuild(Holder { machine: to, share: copy.share });
            self.here.fetch(copy.checkpoint, from, purpose, self.env);
        }
        self.reach(Moment::Forward, copy.checkpoint.rank);
    }

    fn fetch(&mut self, id: CheckpointId, from: &[Holder]) {
        if id.basis != Basis::SelfContained {
            self.env.count("certified checkpoints fetched");
        }
        self.here.fetch(id, from, Purpose::Restore, self.env);
        self.reach(Moment::Fetch, id.rank);
    }

    fn remove(&mut self, id: CopyId) {
        if !self.env.has(Bug::HoardCheckpoints) {
            self.here.vault.copies.remove(&id);
        }
    }
}

impl ArchiveStore for DaemonIo<'_> {
    fn archive(&mut self, task: Task) {
        self.here.take_on(task, self.env);
    }
}

impl Consensus for DaemonIo<'_> {
    fn propose(&mut self, mut proposal: Proposal) {
        if let (Proposal::Copies { shortage, .. }, true) =
            (&mut proposal, self.env.has(Bug::UnderstateLostShares))
            && shortage.kept_on.values().any(Option::is_some)
        {
            shortage.lacking = shortage.lacking.min(1);
        }
        match proposal {
            Proposal::Exited { incarnation_id, .. } => {
                self.env.observe(Fact::Exited {
                    incarnation_id,
                    record: &hosted(self.here, incarnation_id.rank).program.record,
                });
            }
            Proposal::Settled { .. } if self.env.has(Bug::NeverSettle) => return,
            Proposal::Settled { incarnation_id, set } => {
                let sets = &self.here.roster.ranks[incarnation_id.rank as usize].sets;
                let members =
                    &sets.iter().find(|listed| listed.version == set).expect("it is listed").members;
                self.env.observe(Fact::Settled { incarnation_id, members });
                self.reach(Moment::Settle, incarnation_id.rank);
            }
            Proposal::Jump { .. } if self.env.has(Bug::NeverJump) => return,
            Proposal::Jump { incarnation_id, .. } => {
                self.reach(Moment::Jump, incarnation_id.rank);
                self.env.observe(Fact::Jumped(incarnation_id));
                self.env.count("jumps");
            }
            Proposal::Copies { .. } => self.env.count("shortages of copies reported"),
            Proposal::Movable { incarnation_id, .. } => {
                if hosted(self.here, incarnation_id.rank).ends.has_outlet() {
                    self.env.count("movable ranks that had a lane");
                }
                self.reach(Moment::Movable, incarnation_id.rank);
            }
            Proposal::Archive(Step::Done { number, phase: phase @ Phase::Cutting, .. })
                if self.env.has(Bug::CutEarly) =>
            {
                for &by in self.here.roster.hosts.iter() {
                    let forged = Proposal::Archive(Step::Done { number, phase, by });
                    self.env.after(
                        Duration::ZERO,
                        Event::Consensus(consensus::Event::Propose(self.here.node, forged)),
                    );
                }
            }
            Proposal::Archive(Step::GiveUp { .. }) if self.env.has(Bug::HoldForLaggard) => return,
            Proposal::CaughtUp { incarnation_id } => self.reach(Moment::CatchUp, incarnation_id.rank),
            _ => {}
        }
        self.env.after(Duration::ZERO, Event::Consensus(consensus::Event::Propose(self.here.node, proposal)));
    }
}
