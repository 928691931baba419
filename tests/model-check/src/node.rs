//! One daemon: the real [`Machine`], in a `World` that is plain data.

use crate::carrying::{ASKER, Carrying, Records, stretch};
use crate::fetches::Fetches;
use crate::lanes::{Duty, Inlet, Whim};
use crate::packet::{Content, Packet, Purpose};
use crate::process::{Checkpoint, Process, offset, peer_of};
use crate::{Bug, Scenario, bug};
use regrow_protocol::carry::{Entry, Mode, entries_of};
use regrow_protocol::durability;
use regrow_protocol::lane::Clearance;
use regrow_protocol::machine::{
    ArchiveStore, Assurance, Config, Consensus, Lanes, Limits, Machine, Manifest, Network, OutletState, Peer,
    RankEvent, RankProcesses, RingState, Rings, SenderLogs, Stretch, Task, VaultEvent, Vaults,
};
use regrow_protocol::message::{Ack, Message};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Outcome, Receipt};
use regrow_protocol::roster::{Proposal, Roster};
use regrow_protocol::{
    Basis, CheckpointId, CopyId, Destination, Holder, IncarnationId, MachineId, Mark, ORIGIN, Rank, Time,
};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// Clocks stand still, or no two states would be alike. But each receipt takes this long, which
/// sends it to the loggers on standby too, so that any k may be the ones that save it.
const RECEIPT_TIME: Duration = Duration::from_millis(50);
/// As long as a daemon leaves released bytes to its rank.
const DAWDLE: Duration = Duration::from_millis(2);
/// Longer than the protocol waits for anything.
const TIMEOUT: Duration = Duration::from_secs(11);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Packet(Box<Packet>),
    Roster(Arc<Roster>),
    Step(Rank),
    Duty(Rank, Duty),
    Whim(Rank, Whim),
    Rot(CopyId),
    Timeout,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Node {
    pub machine: Machine,
    pub state: DaemonState,
    now: Time,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct DaemonState {
    me: MachineId,
    pub processes: BTreeMap<Rank, Process>,
    /// `None` for a copy that has rotted.
    pub vault: BTreeMap<CopyId, Option<Checkpoint>>,
    pinned: BTreeMap<Rank, Checkpoint>,
    fetches: Fetches,
    fetched: BTreeMap<Rank, Checkpoint>,
    /// The frames of the asks that it has answered.
    logged: Records,
}

/// What a node did, besides changing.
#[derive(Default)]
pub struct Output {
    pub packets: Vec<Packet>,
    pub proposals: Vec<Proposal>,
    /// Checkpoints that it found to be durable, as the step at which they were taken.
    pub durable: Vec<(IncarnationId, usize)>,
    /// It read a part of a sender log that it had freed.
    pub read_freed: bool,
}

struct DaemonIo<'a> {
    state: &'a mut DaemonState,
    output: &'a mut Output,
    scenario: &'a Scenario,
}

impl Node {
    pub fn new(me: MachineId, scenario: &Scenario) -> Node {
        let never = Duration::from_secs(1 << 30);
        // A receipt takes four bytes, so a log of two is copied in two batches that split one.
        let mut limits = Limits { batch: 6, receipts_per_checkpoint: 0, least_coded: 0, ..Limits::default() };
        // That receipt holds a first message for all before it, so nothing would be carried, or rest on a forecast.
        limits.notes_receivers = scenario.notes_receivers
            || scenario.mode == Mode::Daemon && !scenario.programs[0].ends_with(&[crate::Step::Finish]);
        limits.between_sweeps = if scenario.sweeps { Duration::ZERO } else { never };
        if scenario.leans {
            (limits.short_tails, limits.busy_receiver) = (0, 0);
        }
        if scenario.has_heavy_tails {
            limits.longest_tails = 0;
        }
        if scenario.is_brisk {
            limits.batch = Limits::default().batch;
        }
        let config = Config {
            me,
            replicas: scenario.k,
            protected: true,
            carries: scenario.mode != Mode::Daemon,
            copies: scenario.copies,
            checkpoint_every: never,
            archive_every: None,
            wait_for_machines: never,
            limits,
        };
        let state = DaemonState {
            me,
            processes: BTreeMap::new(),
            vault: BTreeMap::new(),
            pinned: BTreeMap::new(),
            fetches: Fetches::default(),
            fetched: BTreeMap::new(),
            logged: Records::default(),
        };
        Node { machine: Machine::new(config), state, now: RECEIPT_TIME }
    }

    /// Does one round of the daemon's loop, in which it also hears all that it says to itself. There is no round for
    /// what a rank does with its lanes, so the daemon's next input finds that unnoticed.
    pub fn handle(&mut self, input: &Input, scenario: &Scenario) -> Output {
        let mut output = Output::default();
        match input {
            Input::Packet(packet) => {
                if self.receive_on_lane(packet, scenario, &mut output) {
                    return output;
                }
                self.receive(Packet::clone(packet), scenario, &mut output);
            }
            Input::Roster(roster) => self.learn(roster, scenario, &mut output),
            &Input::Step(rank) | &Input::Duty(rank, _) => {
                let events = self.act(rank, input, scenario, &mut output);
                if events.is_empty() && !scenario.lanes.is_empty() {
                    return output;
                }
                self.hear(rank, events, scenario, &mut output);
            }
            &Input::Whim(rank, whim) => {
                if !self.indulge(rank, whim, scenario, &mut output) {
                    return output;
                }
            }
            &Input::Rot(id) => drop(self.state.vault.insert(id, None)),
            Input::Timeout => self.now += TIMEOUT,
        }
        loop {
            let world = &mut DaemonIo { state: &mut self.state, output: &mut output, scenario };
            self.machine.flush(self.now, world);
            for (rank, process) in world.state.processes.clone() {
                if process.memory.driver.is_none() && !process.is_replaying_receipts() {
                    self.machine.handle_rank(rank, RankEvent::Report(Report::CaughtUp), self.now, world);
                }
            }
            self.machine.tick(self.now, world);
            let is_looped = |packet: &Packet| packet.to == self.state.me && packet.message().is_some();
            let Some(index) = output.packets.iter().position(is_looped) else { return output };
            self.receive(output.packets.remove(index), scenario, &mut output);
        }
    }

    /// Says whether the packet was for a rank, and not for the daemon.
    fn receive_on_lane(&mut self, packet: &Packet, scenario: &Scenario, output: &mut Output) -> bool {
        let mut processes = self.state.processes.values_mut();
        let mut process = |id| processes.find(|it| it.incarnation_id == id).into_iter();
        match packet.content {
            Content::Lane(ref piece) => process(piece.to).for_each(|it| it.take_from_lane(piece)),
            Content::Answer(number) => process(ASKER).for_each(|it| it.ends().hear_answer(number)),
            Content::Ask(number, ref frame) => {
                if self.machine.may_answer(ASKER) || scenario.bug == Some(Bug::AnswerAfterSeal) {
                    self.state.logged.push(frame);
                    output.packets.push(Packet {
                        from: packet.to,
                        to: packet.from,
                        content: Content::Answer(number),
                    });
                }
            }
            _ => return false,
        }
        true
    }

    /// Lets a rank take a step or do a duty, and returns what its daemon hears now.
    fn act(&mut self, rank: Rank, input: &Input, scenario: &Scenario, output: &mut Output) -> Vec<RankEvent> {
        let Some(process) = self.state.processes.get_mut(&rank) else { return Vec::new() };
        let &Input::Duty(_, duty) = input else { return process.step(scenario) };
        match duty {
            Duty::Claim(to) => process.ends().claim(to, scenario.bug),
            Duty::Ship => output.packets.extend(process.ship().map(|(to, piece)| Packet {
                from: self.state.me,
                to,
                content: Content::Lane(piece),
            })),
            Duty::Ask => output.packets.extend(process.ends().ask().map(|(to, number, frame)| Packet {
                from: self.state.me,
                to,
                content: Content::Ask(number, frame),
            })),
            Duty::TakeFromInbox => process.take_from_inbox(),
            Duty::BeHeard => return Vec::from_iter(process.ends().unread.pop_front()),
        }
        Vec::new()
    }

    /// Says whether anything came of it.
    fn indulge(&mut self, rank: Rank, whim: Whim, scenario: &Scenario, output: &mut Output) -> bool {
        let world = &mut DaemonIo { state: &mut self.state, output, scenario };
        let own = world.process(rank).incarnation_id;
        let ends = world.process(rank).ends();
        match whim {
            Whim::OpenOutlet(to, machine) => {
                if self.machine.is_naming_peer(own, machine) {
                    return true;
                }
                let Some(from) = self.machine.open_outlet(own, to, self.now, world) else { return false };
                world.process(rank).ends().open_outlet(to, machine, from);
            }
            Whim::OpenInlet(from) => {
                if !self.machine.open_inlet(from, own, self.now, world) {
                    return false;
                }
                world.process(rank).ends().inlets.insert(from.rank, Inlet { from, committed: None });
            }
            Whim::CloseOutlet(to) if ends.outlets.contains_key(&to) => {
                self.machine.close_outlet(own, to, self.now, world)
            }
            Whim::CloseInlet(from) if ends.inlets.contains_key(&from) => {
                self.machine.close_inlet(from, own, self.now, world)
            }
            Whim::Forget(to) if ends.outlets.contains_key(&to) => return ends.forget(to),
            Whim::Dawdle if !ends.outlets.is_empty() && self.machine.is_waiting() => self.now += DAWDLE,
            _ => return false,
        }
        true
    }

    fn hear(&mut self, rank: Rank, events: Vec<RankEvent>, scenario: &Scenario, output: &mut Output) {
        if events.iter().any(|event| matches!(event, RankEvent::Report(Report::Receipt(_)))) {
            self.now += RECEIPT_TIME;
        }
        events.into_iter().for_each(|event| self.relay(rank, event, scenario, output));
    }

    fn relay(&mut self, rank: Rank, mut event: RankEvent, scenario: &Scenario, output: &mut Output) {
        let mut now = self.now;
        match &mut event {
            // So that the wait-for probe begins at once.
            RankEvent::Report(Report::Awaiting { .. }) => now = now.saturating_sub(RECEIPT_TIME),
            RankEvent::Report(Report::Foreseen { forecasts, .. })
                if scenario.bug == Some(Bug::IgnoreForeseen) =>
            {
                *forecasts = 0;
            }
            RankEvent::Report(Report::Receipt(Receipt::Decided { outcome: Outcome::Served(_), .. }))
                if scenario.bug == Some(Bug::ServeUnrecorded) =>
            {
                return;
            }
            _ => {}
        }
        let world = &mut DaemonIo { state: &mut self.state, output, scenario };
        if let (Some(Bug::SendUnsaved), &RankEvent::Appended { to, .. }) = (scenario.bug, &event) {
            let process = world.process(rank).clone();
            let home = self.machine.roster().ranks[process.peer() as usize].machine;
            let payload = Message::Payload { from: process.incarnation_id, to, at: ORIGIN };
            world.send(Peer::Machine(home), &payload, &process.memory.sent[peer_of(to)]);
        }
        self.machine.handle_rank(rank, event, now, world);
    }

    fn learn(&mut self, roster: &Arc<Roster>, scenario: &Scenario, output: &mut Output) {
        let mut sets = roster.ranks.iter().flat_map(|rank| &rank.sets);
        if scenario.bug == Some(Bug::RetireOnStaleRoster)
            && !sets.any(|set| set.members.contains(&self.state.me))
        {
            *self = Node::new(self.state.me, scenario);
        }
        let world = &mut DaemonIo { state: &mut self.state, output, scenario };
        self.machine.handle_roster(roster.clone(), self.now, world);
        if scenario.bug == Some(Bug::SettleEarly) {
            for (rank, placement) in (0..).zip(roster.ranks.iter()) {
                let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
                world.propose(Proposal::Settled { incarnation_id, set: roster.version });
            }
        }
    }

    fn receive(&mut self, packet: Packet, scenario: &Scenario, output: &mut Output) {
        let packets = match scenario.bug {
            Some(bug) => bug.forge(packet, self.machine.roster()),
            None => vec![packet],
        };
        let world = &mut DaemonIo { state: &mut self.state, output, scenario };
        for packet in packets {
            world.dispatch(&mut self.machine, packet, self.now);
        }
    }
}

impl DaemonIo<'_> {
    fn dispatch(&mut self, machine: &mut Machine, Packet { from, content, .. }: Packet, now: Time) {
        let reason = "the model says so".to_string();
        match content {
            Content::Message(seal @ Message::Seal { .. }, _)
                if self.scenario.bug == Some(Bug::SkipTheSeal) =>
            {
                machine.clone().handle_message(Peer::Machine(from), &seal, &[], now, self);
            }
            Content::Message(question @ Message::Awaited { last, .. }, _)
                if matches!(self.scenario.bug, Some(Bug::SkipTheFence | Bug::AnswerDuringReplay)) =>
            {
                let mut copy = machine.clone();
                if self.scenario.bug == Some(Bug::AnswerDuringReplay) {
                    copy.handle_rank(last.source, RankEvent::Report(Report::NewGround), now, self);
                    machine.handle_message(Peer::Machine(from), &question, &[], now, self);
                }
                copy.handle_message(Peer::Machine(from), &question, &[], now, self);
            }
            Content::Message(message, body) => {
                machine.handle_message(Peer::Machine(from), &message, &body, now, self);
            }
            Content::Deposit(id, checkpoint) => {
                let is_written = self.scenario.bug != Some(Bug::SkipTheSync) || from == self.state.me;
                self.state.vault.insert(id, is_written.then_some(checkpoint));
                machine.handle_vault(VaultEvent::Arrived(id), now, self);
            }
            Content::DepositFailed(id) => {
                machine.handle_vault(VaultEvent::DepositFailed { copy: id, to: from, reason }, now, self);
            }
            Content::Fetch(id, purpose) => {
                let copy = self.state.vault.get(&id).cloned();
                if copy == Some(None) {
                    machine.handle_vault(VaultEvent::Damaged(id), now, self);
                }
                self.post(from, Content::Fetched(id, purpose, copy.flatten()));
            }
            Content::Fetched(CopyId { checkpoint: id, share }, purpose, outcome) => {
                if !self.state.fetches.ends_with(
                    id,
                    purpose,
                    Holder { machine: from, share },
                    outcome.is_some(),
                ) {
                    return;
                }
                let rebuilt = purpose.map(|to| (CopyId { checkpoint: id, share: to.share }, to.machine));
                match (rebuilt, outcome) {
                    (None, Some(checkpoint)) => {
                        if machine.handle_fetched(id, &checkpoint.manifest) {
                            self.state.fetched.insert(id.rank, checkpoint);
                        }
                    }
                    (None, None) => {
                        machine.handle_vault(VaultEvent::FetchFailed { id, from, reason }, now, self)
                    }
                    (Some((copy, to)), Some(checkpoint)) => self.post(to, Content::Deposit(copy, checkpoint)),
                    (Some((copy, to)), None) => {
                        machine.handle_vault(VaultEvent::DepositFailed { copy, to, reason }, now, self)
                    }
                }
            }
            Content::Lane(_) | Content::Ask(..) | Content::Answer(_) => {
                unreachable!("no daemon reads a lane")
            }
        }
    }

    fn ask_holders(&mut self, checkpoint: CheckpointId, from: &[Holder], purpose: Purpose) {
        self.state.fetches.begin(checkpoint, purpose, from);
        for &Holder { machine, share } in from {
            self.post(machine, Content::Fetch(CopyId { checkpoint, share }, purpose));
        }
    }

    fn post(&mut self, to: MachineId, content: Content) {
        self.output.packets.push(Packet { from: self.state.me, to, content });
    }

    fn process(&mut self, rank: Rank) -> &mut Process {
        self.state.processes.get_mut(&rank).expect("the machine acts only on ranks that it has started")
    }

    fn carrying(&mut self, rank: Rank) -> &mut Carrying {
        self.process(rank).ends().carrying.as_mut().expect("the scenario carries")
    }

    fn read(&mut self, rank: Rank, stream: Destination, range: Range<u64>) -> Vec<u8> {
        let peer = peer_of(stream);
        self.output.read_freed |= !range.is_empty() && offset(range.start) < self.process(rank).freed[peer];
        self.process(rank).memory.sent[peer][offset(range.start)..offset(range.end)].to_vec()
    }
}

impl Rings for DaemonIo<'_> {
    fn ring(&mut self, rank: Rank) -> RingState {
        self.carrying(rank).state()
    }

    fn read_ring(&mut self, rank: Rank, mut range: Range<u64>, each: impl FnMut(Stretch)) {
        if self.scenario.bug == Some(Bug::FreeBeforeSweep) {
            range.start = self.ring(rank).safe.clamp(range.start, range.end);
        }
        let records = &self.carrying(rank).ring.all[range.start as usize..range.end as usize];
        records.iter().flat_map(|record| Entry::all(record)).map(stretch).for_each(each);
    }

    fn assure(&mut self, rank: Rank, assurance: Assurance) {
        self.carrying(rank).assure(assurance);
    }

    fn logged(&mut self) -> Range<u64> {
        self.state.logged.kept()
    }

    fn free_logged(&mut self, end: u64) {
        self.state.logged.free(end);
    }

    fn seal_logged(&mut self, _: &Roster, mut each: impl FnMut(IncarnationId, Stretch)) {
        self.state.logged.all.iter().flat_map(|ask| entries_of(ask)).for_each(|it| each(ASKER, stretch(it)));
    }
}

impl Lanes for DaemonIo<'_> {
    fn clear(&mut self, rank: Rank, cleared: Clearance) {
        self.process(rank).ends.iter_mut().for_each(|ends| ends.cleared = cleared);
    }

    fn outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        let state = self.process(rank).ends().outlet(to);
        match self.scenario.bug {
            Some(Bug::IgnoreClaims) => OutletState { claimed: 0, shipped: 0, ..state },
            Some(Bug::CountOnlyShipped) => OutletState { claimed: state.shipped, ..state },
            _ => state,
        }
    }

    fn close_outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        let state = self.outlet(rank, to);
        if self.scenario.bug != Some(Bug::LeaveOutletOpen) {
            self.process(rank).ends().outlets.remove(&to);
        }
        state
    }

    fn inlet(&mut self, rank: Rank, from: Rank) -> Option<Mark> {
        self.process(rank).ends().inlets[&from].committed
    }

    fn close_inlet(&mut self, rank: Rank, from: Rank) -> Option<Mark> {
        let committed = self.inlet(rank, from);
        if self.scenario.bug != Some(Bug::LeaveInletOpen) {
            self.process(rank).ends().inlets.remove(&from);
        }
        committed.filter(|_| self.scenario.bug != Some(Bug::ForgetLastCommit))
    }
}

impl Network for DaemonIo<'_> {
    fn send(&mut self, to: Peer, message: &Message, body: &[u8]) {
        let Peer::Machine(to) = to else { unreachable!("no rank prints") };
        if let Message::Ack(ack @ Ack { by: Destination::Rank(rank), .. }) = message {
            self.process(*rank).ends.iter_mut().for_each(|ends| ends.note_ack(ack));
        }
        // A call is only a hint, and so is all else where no checkpoint leans.
        if matches!(message, Message::Durability(it) if !self.scenario.leans || matches!(it, durability::Message::Hint { .. }))
        {
            return;
        }
        let mut message = message.clone();
        if let (Some(Bug::HideDamage), Message::Sealed { copies, .. }) = (self.scenario.bug, &mut message) {
            copies.retain(|id| self.state.vault.get(id) != Some(&None));
        }
        self.post(to, Content::Message(message, body.to_vec()));
    }

    fn ship(&mut self, to: Peer, from: IncarnationId, stream: Destination, range: Range<u64>) {
        let body = self.read(from.rank, stream, range.clone());
        let process = self.process(from.rank);
        process.note_shipped(peer_of(stream), range.end);
        process.ends.iter_mut().for_each(|ends| ends.skip(peer_of(stream) as Rank, range.end));
        self.send(to, &Message::Payload { from, to: stream, at: range.start }, &body);
    }
}

impl SenderLogs for DaemonIo<'_> {
    fn digest(&mut self, rank: Rank, stream: Destination, start: Mark, end: u64) -> Option<Mark> {
        Some(start.after(&self.read(rank, stream, start.position..end)))
    }

    fn free(&mut self, rank: Rank, stream: Destination, end: u64) {
        self.process(rank).freed[peer_of(stream)] = offset(end);
    }

    fn leave_output(&mut self, _: Rank, _: Destination, _: Range<u64>) -> bool {
        unreachable!("no rank prints")
    }
}

impl RankProcesses for DaemonIo<'_> {
    fn deliver(&mut self, rank: Rank, source: Rank, bytes: &[u8], end: Mark) -> bool {
        self.process(rank).put_in_inbox(source, bytes, end);
        true
    }

    fn start(
        &mut self,
        incarnation_id: IncarnationId,
        checkpoint: Option<CheckpointId>,
        receipts: &[u8],
    ) -> bool {
        let fetched = self.state.fetched.remove(&incarnation_id.rank);
        assert_eq!(fetched.is_some(), checkpoint.is_some(), "a rank starts from what was fetched for it");
        self.state.processes.insert(
            incarnation_id.rank,
            Process::start(incarnation_id, self.state.me, fetched.as_ref(), receipts, self.scenario),
        );
        self.state.pinned.extend(fetched.map(|fetched| (incarnation_id.rank, fetched)));
        true
    }

    fn stop(&mut self, rank: Rank) {
        self.state.processes.remove(&rank);
        self.state.pinned.remove(&rank);
        self.state.fetched.remove(&rank);
    }

    fn permit_effect(&mut self, _: Rank, _: Time) {
        unreachable!("no rank changes files")
    }

    fn request_capture(&mut self, rank: Rank) {
        self.process(rank).is_capture_wanted = true;
    }
}

impl Vaults for DaemonIo<'_> {
    fn pin(&mut self, id: CheckpointId, manifest: &Manifest) {
        let mut checkpoint =
            Checkpoint { manifest: manifest.clone(), memory: self.process(id.rank).memory.clone() };
        if self.scenario.bug == Some(Bug::LeaveTheTailOut) {
            bug::leave_the_tail_out(&mut checkpoint);
        }
        self.state.pinned.insert(id.rank, checkpoint);
    }

    fn repin(&mut self, id: CheckpointId, manifest: &Manifest) {
        if self.scenario.bug != Some(Bug::FallBackWithShortTails) || id.basis != Basis::SelfContained {
            self.state.pinned.get_mut(&id.rank).expect("what is repinned was pinned").manifest =
                manifest.clone();
        }
    }

    fn discard(&mut self, rank: Rank) {
        self.state.pinned.remove(&rank).expect("what is discarded was pinned");
    }

    fn unpin(&mut self, rank: Rank) {
        let checkpoint = self.state.pinned.remove(&rank).expect("what is unpinned was pinned");
        let incarnation_id = self.process(rank).incarnation_id;
        self.output.durable.push((incarnation_id, checkpoint.memory.step));
    }

    fn deposit(&mut self, id: CopyId, to: MachineId) {
        self.post(to, Content::Deposit(id, self.state.pinned[&id.checkpoint.rank].clone()));
    }

    fn forward(&mut self, id: CheckpointId, to: MachineId) {
        if let Some(Some(checkpoint)) = self.state.vault.get(&id.into()).cloned() {
            self.post(to, Content::Deposit(id.into(), checkpoint));
        }
    }

    fn rebuild(&mut self, copy: CopyId, from: &[Holder], to: MachineId) {
        if self.scenario.bug != Some(Bug::NeverRebuild) {
            self.ask_holders(copy.checkpoint, from, Some(Holder { machine: to, share: copy.share }));
        }
    }

    fn fetch(&mut self, id: CheckpointId, from: &[Holder]) {
        self.ask_holders(id, from, None);
    }

    fn remove(&mut self, id: CopyId) {
        self.state.vault.remove(&id);
    }
}

impl ArchiveStore for DaemonIo<'_> {
    fn archive(&mut self, _: Task) {}
}

impl Consensus for DaemonIo<'_> {
    fn propose(&mut self, proposal: Proposal) {
        // The others only inform the user.
        if let Proposal::Settled { .. }
        | Proposal::Swept { .. }
        | Proposal::Jump { .. }
        | Proposal::Halt { .. }
        | Proposal::Crashed { .. } = proposal
        {
            self.output.proposals.push(proposal);
        } else if let (Proposal::Repaired { .. }, true) = (&proposal, self.scenario.depends_on_repairs()) {
            self.output.proposals.push(proposal);
        }
    }
}
