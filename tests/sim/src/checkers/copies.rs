//! Which machines really have the receipts that each incarnation made, and so which of those are safe.
//!
//! A receipt is *safe* once k loggers have acknowledged it, or k machines hold it, in two racks if the job has three,
//! and not within four places of its list if it presumes those to be a chassis.
//! Nothing here reads a safe mark or a list of holders. Positions count the bytes of the receipts that the rank itself made.

use super::{Common, Fact, Verdict, ensure, offset};
use crate::workload::Entry;
use regrow_protocol::machine::Stretch;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{IncarnationId, MachineId, Rank};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub struct Copies {
    lives: FxHashMap<IncarnationId, Life>,
    /// Each rank's log from the start of the job, as far as any checkpoint that has left it.
    checkpointed: BTreeMap<Rank, Vec<u8>>,
    racks: BTreeMap<MachineId, String>,
    /// Empty unless the job promises to survive the loss of four neighbours.
    places: BTreeMap<MachineId, u32>,
    /// The rosters that it has seen. Each real member shows it every one.
    versions: BTreeSet<u64>,
    had_crowded_set: bool,
    had_few_racks: bool,
    had_enough_racks: bool,
}

#[derive(Default)]
struct Life {
    home: Option<MachineId>,
    /// Its daemon's log from the start of the job, how much of that was inherited, and how much its latest capture covers.
    log: Vec<u8>,
    inherited: usize,
    pinned: usize,
    made: Vec<u8>,
    /// For each receipt that it made and that its daemon has read: where it ends in the log, and in `made`.
    logged: Vec<(usize, u64)>,
    acknowledged: BTreeMap<MachineId, usize>,
    is_saved_again: bool,
    /// The stretches that each other machine has been given, in order, and apart.
    held: BTreeMap<MachineId, Vec<Range<u64>>>,
    saved: u64,
    safe: u64,
}

impl Copies {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Decided(roster) if self.versions.insert(roster.version) => {
                for (&id, machine) in roster.machines.iter() {
                    self.racks.entry(id).or_insert_with(|| machine.rack.clone());
                    self.places.extend(
                        roster.places.of(id).filter(|_| roster.places.presumes_chassis()).map(|it| (id, it)),
                    );
                }
                // The job then waits for a chassis, since k loggers may all be in it.
                let sets = roster.ranks.distinct().flat_map(|placement| &placement.sets);
                self.had_crowded_set |= sets.map(|set| &set.members).any(|members| {
                    let mut places = Vec::from_iter(members.iter().filter_map(|id| self.places.get(id)));
                    places.sort_unstable();
                    places.windows(common.k()).any(|some| some[some.len() - 1] - some[0] < 4)
                });
                let living = roster.machines.values().filter(|machine| !machine.lost);
                let racks = BTreeSet::from_iter(living.map(|machine| &machine.rack)).len();
                *(if racks < 3 { &mut self.had_few_racks } else { &mut self.had_enough_racks }) = true;
            }
            Fact::Started { incarnation_id, machine, at, receipts, .. } => {
                // A bug that forges digests changes the length of a `Printed` receipt.
                let mut log = self.checkpointed.get(&incarnation_id.rank).cloned().unwrap_or_default();
                log.resize(offset(at), 0);
                log.extend(receipts);
                let life = Life { home: Some(machine), inherited: log.len(), log, ..Life::default() };
                self.lives.insert(incarnation_id, life);
            }
            Fact::Noted(by, Entry::Made(receipt)) => {
                receipt.encode(&mut self.of(by).made);
                if common.k() == 1 {
                    self.of(by).safe = self.made(by);
                }
            }
            Fact::Receipt { incarnation_id, receipt } => receipt.encode(&mut self.of(incarnation_id).log),
            Fact::WasReported(by, len) => {
                let life = self.of(by);
                life.logged.push((life.log.len(), life.logged.last().map_or(0, |&(_, end)| end) + len));
            }
            Fact::Pinned { id, .. } => {
                let life = self.of(IncarnationId { rank: id.rank, incarnation: id.incarnation });
                life.pinned = life.log.len();
            }
            Fact::Deposited(id) => {
                let life = &self.lives[&IncarnationId { rank: id.rank, incarnation: id.incarnation }];
                let kept = self.checkpointed.entry(id.rank).or_default();
                kept.extend(life.log.get(kept.len()..life.pinned).unwrap_or_default());
            }
            Fact::Acknowledged { logger, incarnation_id, end } if end > 0 => {
                self.note_acknowledged(incarnation_id, logger, offset(end), common.k());
            }
            Fact::Kept { machine, stretches, .. } => {
                for &Stretch { origin, start: at, receipts: bytes } in stretches {
                    ensure!(
                        self.of(origin).made.get(at as usize..).is_some_and(|made| made.starts_with(bytes)),
                        "{machine:?} was given receipts from {at} on that {origin:?} never made"
                    );
                    self.note_held(origin, machine, at..at + bytes.len() as u64, common.k());
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn safe(&self, origin: IncarnationId) -> u64 {
        self.lives[&origin].safe
    }

    /// How far no failure within the limits can lose them. In a job that gains or loses its third rack, what was rightly
    /// taken to be safe within one rack may yet go with that rack.
    pub fn lasting(&self, origin: IncarnationId) -> u64 {
        if self.had_few_racks && self.had_enough_racks {
            self.lives[&origin].saved
        } else {
            self.safe(origin)
        }
    }

    /// Whether the machine has all of these receipts up to `end` that are not safe.
    pub fn has(&self, machine: MachineId, origin: IncarnationId, end: u64) -> bool {
        self.lives[&origin].reach_of(machine) >= end
    }

    /// The machines that have receipts of this incarnation that are not safe, its own first.
    pub fn holders(&self, origin: IncarnationId) -> Vec<MachineId> {
        self.lives.get(&origin).map_or_else(Vec::new, |life| life.holders(life.safe + 1).collect())
    }

    pub fn inherited_log(&self, of: IncarnationId) -> &[u8] {
        &self.lives[&of].log[..self.lives[&of].inherited]
    }

    pub fn made(&self, by: IncarnationId) -> u64 {
        self.lives[&by].made.len() as u64
    }

    pub fn log_len(&self, of: IncarnationId) -> usize {
        self.lives[&of].log.len()
    }

    /// How long the log is that ends with the rank's receipts up to `end`, once its daemon has read them.
    pub fn log_len_at(&self, of: IncarnationId, end: u64) -> Option<usize> {
        let Life { logged, inherited, .. } = &self.lives[&of];
        if end == 0 { Some(*inherited) } else { Some(logged.get(logged.partition_point(|it| it.1 < end))?.0) }
    }

    /// Where the rank's whole receipts end in a log of this length.
    pub fn made_within(&self, of: IncarnationId, log_len: usize) -> u64 {
        self.lives[&of].made_within(log_len)
    }

    /// How much of what each earlier incarnation made this one has inherited: at least, and at most. They differ if its log
    /// ends with a miss that both the rank and its daemon recorded.
    pub fn inheritance(&self, heir: IncarnationId) -> Vec<(IncarnationId, [u64; 2])> {
        let mut log = self.inherited_log(heir);
        let earlier = (0..heir.incarnation)
            .filter_map(|incarnation| self.lives.get_key_value(&IncarnationId { incarnation, ..heir }));
        let share = |(&origin, life): (&IncarnationId, &Life)| {
            (origin, life.share_of(log).inspect(|_| log = &log[..life.inherited]).unwrap_or_default())
        };
        earlier.rev().map(share).collect()
    }

    fn note_acknowledged(&mut self, writer: IncarnationId, logger: MachineId, len: usize, k: usize) {
        let life = self.of(writer);
        life.acknowledged.entry(logger).and_modify(|said| *said = len.max(*said)).or_insert(len);
        let mut lens = Vec::from_iter(life.acknowledged.values().copied());
        lens.sort_unstable();
        let Some(&saved) = lens.iter().nth_back(k - 1).filter(|&&saved| saved >= life.inherited) else {
            return;
        };
        let is_first = !std::mem::replace(&mut life.is_saved_again, true);
        let inheritance = if is_first { self.inheritance(writer) } else { Vec::new() };
        for (origin, [_, end]) in inheritance {
            self.raise_safe(origin, end, k);
        }
        // A batch may end within a receipt.
        let logged = &self.lives[&writer].logged;
        let torn = logged.get(logged.partition_point(|it| it.0 <= saved));
        let end = torn.map_or(0, |&(len, end)| end.saturating_sub((len - saved) as u64));
        self.raise_safe(writer, end.max(self.made_within(writer, saved)), k);
    }

    fn note_held(&mut self, origin: IncarnationId, machine: MachineId, new: Range<u64>, k: usize) {
        if new.end <= self.safe(origin) {
            return;
        }
        let held = self.of(origin).held.entry(machine).or_default();
        let touching = held.extract_if(.., |old| old.start <= new.end && new.start <= old.end);
        let whole = touching.fold(new.clone(), |all, old| all.start.min(old.start)..all.end.max(old.end));
        held.insert(held.partition_point(|old| old.start < whole.start), whole);
        self.raise_safe(origin, 0, k);
    }

    fn raise_safe(&mut self, origin: IncarnationId, saved: u64, k: usize) {
        let life = self.lives.entry(origin).or_default();
        (life.saved, life.safe) = (life.saved.max(saved), life.safe.max(saved));
        loop {
            life.held.retain(|_, held| held.last().is_some_and(|stretch| stretch.end > life.safe));
            let holders = Vec::from_iter(life.holders(life.safe + 1));
            let racks = BTreeSet::from_iter(holders.iter().map(|holder| self.racks.get(holder)));
            let places: Option<BTreeSet<_>> = holders.iter().map(|holder| self.places.get(holder)).collect();
            let is_one_chassis =
                places.is_some_and(|it| it.first().zip(it.last()).is_some_and(|(a, b)| *b - *a < 4));
            if holders.len() < k
                || is_one_chassis && !self.had_crowded_set
                || racks.len() < k.min(2) && !self.had_few_racks
            {
                return;
            }
            life.safe = holders.iter().map(|&holder| life.reach_of(holder)).min().expect("there are k");
        }
    }

    fn of(&mut self, incarnation_id: IncarnationId) -> &mut Life {
        self.lives.entry(incarnation_id).or_default()
    }
}

impl Life {
    /// Where the receipts that it made end in `log`, if that is the start of its daemon's log and then more of those.
    fn share_of(&self, log: &[u8]) -> Option<[u64; 2]> {
        let alike = log.iter().zip(&self.log).take_while(|(one, other)| one == other).count();
        let ends = Receipt::all(log.get(self.inherited..alike)?).map(|(_, end)| self.inherited + end);
        let shares = Vec::from_iter([self.inherited].into_iter().chain(ends).filter_map(|cut| {
            let (made, carried) = (self.made_within(cut), &log[cut..]);
            self.made[made as usize..].starts_with(carried).then_some(made + carried.len() as u64)
        }));
        Some([*shares.last()?, shares[0]])
    }

    fn made_within(&self, log_len: usize) -> u64 {
        self.logged[..self.logged.partition_point(|it| it.0 <= log_len)].last().map_or(0, |it| it.1)
    }

    /// How far the machine has all receipts that are not safe.
    fn reach_of(&self, machine: MachineId) -> u64 {
        if self.home == Some(machine) {
            return self.made.len() as u64;
        }
        let mut held = self.held.get(&machine).into_iter().flatten();
        held.rfind(|stretch| stretch.start <= self.safe).map_or(0, |stretch| stretch.end).max(self.safe)
    }

    fn holders(&self, end: u64) -> impl Iterator<Item = MachineId> {
        let others = self.held.keys().copied().filter(|&machine| Some(machine) != self.home);
        self.home.into_iter().chain(others).filter(move |&machine| self.reach_of(machine) >= end)
    }
}
