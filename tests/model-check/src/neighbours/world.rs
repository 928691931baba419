//! The state of a job with own schedules, and all that can happen to it.

use super::Shape;
use crate::explore::Model;
use regrow_protocol::durability::{
    Durability, Heir, Pledge, Positions, Reach, Remedy, Repairs, Stream, is_kept, may_start_from,
};
use regrow_protocol::{Basis, CheckpointId, MachineId, ORIGIN, Rank};
use std::collections::BTreeSet;

/// The protocol has no hooks for these. Each is made by forging what it is told, or by not heeding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    LooksOneHopLess,
    IgnoresRacks,
    TrimsOnceStored,
    StartsFromTheStoredOne,
    NeverJumps,
    RestartDiscardsTheStoredOne,
    RepairIgnoresShortLogs,
    RepairIgnoresReplay,
    CapturesInReplay,
    /// A loss stops counting once the machine's own ranks are repaired.
    RepairsMachineByMachine,
    CrashDropsTheLog,
    DrainsALeaningRank,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Checkpoint {
    number: u64,
    step: u8,
    /// Where its tail begins in each stream of the job. That is 0 for those of other ranks.
    floors: Vec<u8>,
    /// The streams in which it left out more than the log had.
    leans: BTreeSet<usize>,
    is_stored: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    home: u8,
    /// A first incarnation is at the last step from the start, and captures any. So running takes no states.
    step: u8,
    durable: Checkpoint,
    open: Option<Checkpoint>,
    /// A predecessor's stored checkpoint, and the machine that this rank was first lost with.
    inherited: Option<Checkpoint>,
    lost_with: Option<u8>,
    is_restarted: bool,
    /// The step that the log reaches which its daemon has kept from a predecessor.
    kept: Option<u8>,
    heir: Heir,
    /// The latest step that any incarnation has announced.
    announced: u8,
    /// Its part of the archive, which is whole once every rank has one.
    archived: Option<Checkpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    ranks: Vec<Process>,
    batches: Vec<Durability>,
    /// Where the sender's log begins in each stream.
    logs: Vec<u8>,
    repairs: Repairs,
    /// The place of each machine that has been lost since all were repaired. A new machine has taken each place.
    lost: Vec<u8>,
    /// The step at which all ranks capture for an archive.
    cut: Option<u8>,
    /// How many more losses, crashes, drains and archives there may be.
    left: [u8; 4],
    has_halted: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// The checkpoint is durable: its certificate is saved, or it leans on nobody.
    Conclude(Rank),
    Jump(Rank),
    Replay(Rank),
    /// The bits are the streams in which it leans.
    Store(Rank, u32),
    Capture(Rank, u8),
    StoreTail(usize),
    Repair(Rank),
    Crash(Rank),
    /// The second number's digits say where each of its ranks goes.
    Lose(u8, u32),
    Drain(Rank, u8),
    Cut(u8),
    Resume,
}

fn position(step: u8) -> u64 {
    ORIGIN + u64::from(step)
}

fn id(checkpoint: &Checkpoint, incarnation: u32) -> CheckpointId {
    let basis = if checkpoint.leans.is_empty() { Basis::SelfContained } else { Basis::Provisional(1) };
    CheckpointId { rank: 0, incarnation, number: checkpoint.number, basis }
}

impl Shape {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    /// Each stream from the rank, with its receiver.
    fn out_of(&self, rank: Rank) -> impl Iterator<Item = (usize, Rank)> {
        self.streams.iter().enumerate().filter(move |(_, it)| it.0 == rank).map(|(stream, it)| (stream, it.1))
    }

    /// Each stream to it, with its sender.
    fn toward(&self, rank: Rank) -> impl Iterator<Item = (usize, Rank)> {
        self.streams.iter().enumerate().filter(move |(_, it)| it.1 == rank).map(|(stream, it)| (stream, it.0))
    }

    fn taken(&self, rank: Rank, step: u8) -> Positions {
        self.toward(rank).map(|(_, sender)| (sender, position(step))).collect()
    }

    fn floors(&self, rank: Rank, checkpoint: &Checkpoint, counts: impl Fn(usize) -> bool) -> Positions {
        let streams = self.out_of(rank).filter(|&(stream, _)| counts(stream));
        streams.map(|(stream, receiver)| (receiver, position(checkpoint.floors[stream]))).collect()
    }
}

impl World {
    pub fn new(shape: &Shape) -> World {
        let durable =
            Checkpoint { floors: vec![0; shape.streams.len()], is_stored: true, ..Checkpoint::default() };
        let process =
            |&home| Process { home, step: shape.steps, durable: durable.clone(), ..Process::default() };
        World {
            ranks: shape.homes.iter().map(process).collect(),
            batches: vec![Durability::default(); shape.racks.len()],
            logs: vec![0; shape.streams.len()],
            repairs: Repairs::default(),
            lost: Vec::new(),
            cut: None,
            left: [shape.losses, shape.crashes, shape.drains, shape.archives],
            has_halted: false,
        }
    }

    fn on(&self, machine: u8) -> impl Iterator<Item = Rank> {
        (0..).zip(&self.ranks).filter(move |(_, it)| it.home == machine).map(|(rank, _)| rank)
    }

    fn batch(&mut self, rank: Rank) -> &mut Durability {
        &mut self.batches[usize::from(self.ranks[rank as usize].home)]
    }

    fn remedy(&self, shape: &Shape, rank: Rank) -> Option<Remedy> {
        let it = &self.ranks[rank as usize];
        let each = shape.toward(rank).filter_map(|(stream, sender)| {
            it.heir.handle_floor(sender, position(self.logs[stream]), position(it.step))
        });
        each.max_by_key(|&remedy| remedy == Remedy::Halt)
    }

    /// Restarts the rank on `home`. Its log is kept if that is where it was, unless the machine is `lost`.
    fn restart(&mut self, shape: &Shape, rank: Rank, home: u8, is_lost: bool) {
        self.batch(rank).handle_restart(rank);
        self.repairs.handle_restart(rank);
        self.cut.take_if(|_| self.ranks.iter().any(|it| it.archived.is_none()));
        let (jump, has_cut) = (self.repairs.jump_of(rank), self.cut.is_some());
        self.ranks.iter_mut().filter(|_| !has_cut).for_each(|it| it.archived = None);
        let it = &mut self.ranks[rank as usize];
        let keeps_log = home == it.home && !is_lost && !shape.has(Bug::CrashDropsTheLog);
        it.kept = if it.heir.owes() { it.kept } else { Some(it.step) }.filter(|_| keeps_log);
        let stored = it.open.take().filter(|open| open.is_stored).or(it.inherited.take());
        let stored = stored.filter(|_| !shape.has(Bug::RestartDiscardsTheStoredOne));
        let pledge = stored.as_ref().map(|stored| Pledge {
            number: stored.number,
            incarnation: 0,
            is_certified: shape.has(Bug::StartsFromTheStoredOne),
            taken: shape.taken(rank, stored.step),
        });
        match stored {
            Some(stored) if may_start_from(id(&stored, 0), pledge.as_ref(), jump) => it.durable = stored,
            stored => it.inherited = stored.filter(|stored| is_kept(id(stored, 0), id(&it.durable, 1))),
        }
        it.durable.leans.clear();
        let floors = shape.floors(rank, &it.durable, |_| !shape.has(Bug::RepairIgnoresShortLogs));
        it.heir = Heir::new(it.durable.number, floors, pledge);
        it.heir.handle_durable(it.durable.number);
        (it.home, it.step, it.is_restarted) = (home, it.durable.step, true);
        for (stream, _) in shape.out_of(rank) {
            let floor = it.durable.floors[stream];
            self.logs[stream] = if it.kept >= Some(floor) { floor.min(self.logs[stream]) } else { floor };
        }
    }

    /// Whether the job is promised to survive the loss of this machine too.
    fn may_lose(&self, shape: &Shape, machine: u8) -> bool {
        let is_open = |place: &&u8| {
            !shape.has(Bug::RepairsMachineByMachine)
                || self.ranks.iter().any(|it| it.lost_with == Some(**place))
        };
        let lost = || self.lost.iter().filter(is_open);
        let count = if shape.has(Bug::RepairsMachineByMachine) {
            lost().count()
        } else {
            self.repairs.losses().len()
        };
        let rack = |place: u8| shape.racks[usize::from(place)];
        shape.may_halt
            || count + 1 < shape.k as usize
            || lost().all(|&it| it != machine && rack(it) == rack(machine))
    }

    fn store(&mut self, shape: &Shape, rank: Rank, bits: u32) -> Option<()> {
        let mut open = self.ranks[rank as usize].open.clone().filter(|open| !open.is_stored)?;
        let is_member = self.batch(rank).has(rank);
        for (bit, (stream, receiver)) in shape.out_of(rank).enumerate() {
            open.floors[stream] = self.logs[stream].min(open.floors[stream].max(open.step));
            if bits >> bit & 1 == 1 {
                let announced = self.ranks[receiver as usize].announced;
                // A tail cannot begin after its end, so what a later capture has is bounded by that.
                let left_out = announced.min(open.step);
                (is_member && left_out > open.floors[stream]).then_some(())?;
                open.floors[stream] = left_out;
                open.leans.insert(stream);
            }
        }
        open.is_stored = true;
        self.keep(shape, rank, open);
        Some(())
    }

    /// A revision of the rank's checkpoint is on k replicas.
    fn keep(&mut self, shape: &Shape, rank: Rank, open: Checkpoint) {
        if open.leans.is_empty() {
            return self.conclude(rank, open);
        }
        self.batch(rank)
            .handle_stored(rank, shape.floors(rank, &open, |stream| open.leans.contains(&stream)));
        self.ranks[rank as usize].open = Some(open);
    }

    fn conclude(&mut self, rank: Rank, mut durable: Checkpoint) {
        self.batch(rank).handle_done(rank);
        let it = &mut self.ranks[rank as usize];
        it.heir.handle_durable(durable.number);
        it.inherited.take_if(|stored| !is_kept(id(stored, 0), id(&durable, 1)));
        durable.leans.clear();
        if self.cut == Some(durable.step) && it.archived.is_none() {
            it.archived = Some(durable.clone());
        }
        (it.durable, it.open) = (durable, None);
    }

    fn capture(&mut self, shape: &Shape, rank: Rank, step: u8) -> Option<()> {
        let it = &self.ranks[rank as usize];
        let is_possible = if it.is_restarted { step == it.step } else { step > it.durable.step };
        let is_new = step > it.durable.step || it.heir.owes();
        let may = it.heir.may_capture(|_| position(step)) || shape.has(Bug::CapturesInReplay);
        let fits_cut = self.cut.is_none_or(|cut| it.archived.is_some() || step == cut);
        (it.open.is_none() && is_possible && is_new && may && fits_cut).then_some(())?;
        let floors = vec![0; shape.streams.len()];
        let open = Checkpoint { number: it.durable.number + 1, step, floors, ..Checkpoint::default() };
        if !it.heir.owes() && self.batch(rank).is_open() {
            self.batch(rank).handle_capture(rank, shape.taken(rank, step));
        }
        let it = &mut self.ranks[rank as usize];
        (it.open, it.announced) = (Some(open), it.announced.max(step));
        Some(())
    }

    fn spend(&mut self, kind: usize) -> Option<()> {
        self.left[kind] = self.left[kind].checked_sub(1)?;
        Some(())
    }

    fn lose(&mut self, shape: &Shape, machine: u8, mut digits: u32) -> Option<()> {
        let ranks = Vec::from_iter(self.on(machine));
        (!ranks.is_empty() && self.may_lose(shape, machine)).then_some(())?;
        self.spend(0)?;
        self.repairs.handle_lost_log(MachineId(self.lost.len() as u64));
        self.lost.push(machine);
        for rank in ranks {
            let machines = shape.racks.len() as u32;
            self.restart(shape, rank, ((u32::from(machine) + digits % machines) % machines) as u8, true);
            self.ranks[rank as usize].lost_with.get_or_insert(machine);
            digits /= machines;
        }
        self.batches[usize::from(machine)] = Durability::default();
        Some(())
    }

    fn resume(&mut self, shape: &Shape) -> Option<()> {
        let parts = self.ranks.iter().map(|it| it.archived.clone()).collect::<Option<Vec<_>>>()?;
        *self = World { left: self.left, ..World::new(shape) };
        for (rank, part) in (0..).zip(parts) {
            shape.out_of(rank).for_each(|(stream, _)| self.logs[stream] = part.floors[stream]);
            let it = &mut self.ranks[rank as usize];
            (it.step, it.announced, it.is_restarted, it.durable) = (part.step, part.step, true, part);
        }
        Some(())
    }

    /// `None` if that is not possible, and the state is then of no use.
    fn act(&mut self, shape: &Shape, action: Action) -> Option<()> {
        match action {
            Action::Capture(rank, step) => self.capture(shape, rank, step)?,
            Action::Store(rank, bits) => self.store(shape, rank, bits)?,
            Action::StoreTail(stream) => {
                let rank = shape.streams[stream].0;
                let mut open = self.ranks[rank as usize].open.clone()?;
                open.leans.remove(&stream).then_some(())?;
                open.floors[stream] = self.logs[stream].min(open.floors[stream]);
                self.keep(shape, rank, open);
            }
            Action::Conclude(rank) => {
                self.batch(rank).poll_certificate(rank)?;
                let open = self.ranks[rank as usize].open.clone()?;
                self.conclude(rank, open);
            }
            Action::Replay(rank) => {
                let step = self.ranks[rank as usize].step;
                let is_fed = shape.toward(rank).all(|(_, sender)| self.ranks[sender as usize].step >= step);
                let it = &self.ranks[rank as usize];
                let is_at_cut = self.cut == Some(step) && it.archived.is_none() && it.open.is_none();
                (step < shape.steps && !is_at_cut && is_fed && self.remedy(shape, rank).is_none())
                    .then_some(())?;
                self.ranks[rank as usize].step += 1;
            }
            Action::Jump(rank) => match self.remedy(shape, rank).filter(|_| !shape.has(Bug::NeverJumps))? {
                Remedy::Jump(number) => {
                    self.repairs.handle_jump(rank, number);
                    self.restart(shape, rank, self.ranks[rank as usize].home, false);
                }
                Remedy::Halt => self.has_halted = true,
            },
            Action::Repair(rank) => {
                let heir = &self.ranks[rank as usize].heir;
                let is_excused = shape.has(Bug::RepairIgnoresReplay) && heir.short_of().next().is_none();
                (self.repairs.is_unrepaired(rank) && (heir.is_repaired() || is_excused)).then_some(())?;
                self.repairs.handle_repaired(rank);
                self.ranks[rank as usize].lost_with = None;
                self.lost.retain(|_| !self.repairs.are_over());
            }
            Action::Crash(rank) => {
                self.spend(1)?;
                self.restart(shape, rank, self.ranks[rank as usize].home, false);
            }
            Action::Lose(machine, digits) => self.lose(shape, machine, digits)?,
            Action::Drain(rank, home) => {
                let it = &self.ranks[rank as usize];
                let is_whole =
                    shape.out_of(rank).all(|(stream, _)| it.durable.floors[stream] <= self.logs[stream]);
                let is_held = it.open.is_none() && !it.heir.owes() && home != it.home;
                (is_held && (is_whole || shape.has(Bug::DrainsALeaningRank))).then_some(())?;
                self.spend(2)?;
                self.restart(shape, rank, home, false);
            }
            Action::Cut(step) => {
                let is_before = |it: &Process| {
                    it.open.is_none()
                        && !it.heir.owes()
                        && it.announced < step
                        && (!it.is_restarted || it.step <= step)
                };
                (self.cut.is_none() && self.ranks.iter().all(is_before)).then_some(())?;
                self.spend(3)?;
                self.cut = Some(step);
            }
            Action::Resume => self.resume(shape)?,
        }
        Some(())
    }

    /// Trimming and hearing happen at once, since each only allows more to go wrong.
    fn settle(&mut self, shape: &Shape) {
        for (stream, &(sender, receiver)) in shape.streams.iter().enumerate() {
            let it = &self.ranks[receiver as usize];
            let early = it.open.as_ref().filter(|open| open.is_stored && shape.has(Bug::TrimsOnceStored));
            let covered = early.unwrap_or(&it.durable).step;
            self.logs[stream] = self.logs[stream].max(covered);
            self.ranks[sender as usize].heir.handle_covered(receiver, position(covered));
            self.batch(sender).handle_covered(Stream { sender, receiver, taken: position(covered) });
        }
        let mut has_news = true;
        while std::mem::take(&mut has_news) {
            for (machine, &rack) in shape.racks.iter().enumerate() {
                let rack_size =
                    shape.racks.iter().filter(|&&it| it == rack && !shape.has(Bug::IgnoresRacks)).count();
                let reach = Reach {
                    replicas: shape.k - u32::from(shape.has(Bug::LooksOneHopLess)),
                    rack_size: rack_size as u32,
                };
                self.batches[machine].handle_repairs(|rank| self.repairs.is_unrepaired(rank));
                has_news |= self.batches[machine].poll_depth(reach);
                let Some(notice) = self.batches[machine].notice() else { continue };
                for other in (0..shape.racks.len()).filter(|&other| other != machine) {
                    let before = self.batches[other].clone();
                    self.batches[other].handle_notice(&notice, shape.racks[other] == rack);
                    has_news |= before != self.batches[other];
                }
            }
        }
    }
}

impl Model for Shape {
    type State = World;
    type Action = Action;

    fn actions(&self, world: &World) -> Vec<Action> {
        let (mut actions, machines) = (Vec::new(), self.racks.len() as u8);
        for (rank, it) in (0..).zip(&world.ranks).filter(|_| !world.has_halted) {
            match &it.open {
                None => actions.extend((1..=self.steps).rev().map(|step| Action::Capture(rank, step))),
                Some(open) if open.is_stored => {
                    actions.push(Action::Conclude(rank));
                    actions.extend(open.leans.iter().map(|&stream| Action::StoreTail(stream)));
                }
                Some(_) => {
                    actions.extend((0..1 << self.out_of(rank).count()).map(|bits| Action::Store(rank, bits)))
                }
            }
            if it.is_restarted {
                actions.extend([Action::Jump(rank), Action::Replay(rank), Action::Repair(rank)]);
            }
            actions.extend((world.left[1] > 0).then_some(Action::Crash(rank)));
            actions.extend((0..machines).filter(|_| world.left[2] > 0).map(|home| Action::Drain(rank, home)));
        }
        for machine in (0..machines).filter(|_| world.left[0] > 0 && !world.has_halted) {
            let ways = if self.spreads {
                u32::from(machines).pow(world.on(machine).count().min(3) as u32)
            } else {
                1
            };
            actions.extend((0..ways).map(|digits| Action::Lose(machine, digits)));
        }
        actions.extend((1..=self.steps).filter(|_| world.left[3] > 0).map(Action::Cut));
        actions.extend(world.cut.map(|_| Action::Resume));
        actions
    }

    fn after(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.act(self, action)?;
        next.settle(self);
        Some(next)
    }

    fn is_fault(&self, action: Action) -> bool {
        matches!(
            action,
            Action::Crash(_) | Action::Lose(..) | Action::Drain(..) | Action::Cut(_) | Action::Resume
        )
    }

    fn weight(&self, world: &World, action: Action) -> u32 {
        match action {
            Action::Lose(machine, _) if self.spreads => {
                4096 / (self.racks.len() as u32).pow(world.on(machine).count().min(3) as u32) / 4
            }
            Action::Store(rank, bits) if bits.count_ones() as usize == self.out_of(rank).count() => 8192,
            Action::Capture(rank, step) if step == world.ranks[rank as usize].durable.step + 1 => 8192,
            Action::Conclude(_) | Action::Jump(_) | Action::Replay(_) | Action::Repair(_) => 4096,
            Action::Drain(..) | Action::Cut(_) | Action::Resume => 32,
            _ => 256,
        }
    }

    /// This is judged from the numbers, and not from what the protocol says.
    fn check(&self, world: &World) -> Result<(), String> {
        for (stream, &(sender, receiver)) in self.streams.iter().enumerate() {
            let (it, floor) = (&world.ranks[receiver as usize], world.logs[stream]);
            let can_jump = world.repairs.is_unrepaired(receiver)
                && it.inherited.as_ref().is_some_and(|it| it.step >= floor);
            let halts = self.may_halt && world.remedy(self, receiver) == Some(Remedy::Halt);
            if floor > it.step && !can_jump && !halts {
                return Err(format!("rank {receiver} needs what rank {sender} no longer has"));
            }
        }
        Ok(())
    }

    fn is_finished(&self, world: &World) -> bool {
        world.has_halted && self.may_halt
            || world.repairs.are_over() && world.ranks.iter().all(|it| it.durable.step == self.steps)
    }
}
