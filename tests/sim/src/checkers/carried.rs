//! Whoever has a payload or a receipt also has every receipt that it depends on, unless that is safe.
//!
//! What something depends on is worked out here, from the programs' diaries: the receipts that its rank had made before it,
//! and the past of each payload that the rank had taken from a lane. All that leaves by a daemon must have a safe past, so
//! what comes by an inbox adds nothing. And no orphan may come of it: a successor inherits each receipt in the past of a
//! rank that still runs, of another successor's receipts, or of anything that a daemon has let out.

use super::copies::Copies;
use super::{Common, Fact, Route, Verdict, ensure, offset};
use crate::workload::Entry;
use regrow_protocol::machine::{Stretch, Tail};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{Destination, IncarnationId, MachineId, ORIGIN, Rank};
use std::collections::BTreeMap;
use std::rc::Rc;

/// Where the receipts of each incarnation end that something depends on.
type Past = Rc<BTreeMap<IncarnationId, u64>>;

/// The past of each piece of a stream, with the position at which the piece ends.
type Pieces = Vec<(u64, Past)>;

#[derive(Default)]
pub struct Carried {
    lives: BTreeMap<IncarnationId, Life>,
    /// The past of all that daemons have let out.
    released: Past,
    /// How much of each incarnation's receipts its latest successor has inherited, and which that is.
    bequests: BTreeMap<IncarnationId, (u64, IncarnationId)>,
    pub tally: BTreeMap<&'static str, u64>,
}

struct Life {
    home: MachineId,
    past: Past,
    /// Stderr goes by the program's own count of bytes.
    writes: BTreeMap<Destination, Pieces>,
    stderr_read: u64,
    stderr: Pieces,
    receipts: Pieces,
    pinned: Past,
}

impl Carried {
    pub fn observe(&mut self, fact: &Fact, copies: &Copies, common: &Common) -> Verdict {
        match *fact {
            Fact::Started { incarnation_id, machine, tails, .. } => {
                return self.start(incarnation_id, machine, tails, copies, common);
            }
            Fact::Noted(by, Entry::Made(receipt)) => {
                let life = self.of(by);
                life.receipts.push((copies.made(by), life.past.clone()));
                if !matches!(receipt, Receipt::Forecast(_) | Receipt::Sent(_)) {
                    Rc::make_mut(&mut life.past).insert(by, copies.made(by));
                }
            }
            Fact::Noted(by, &Entry::Wrote(to, len)) => {
                let life = self.of(by);
                let writes = life.writes.entry(to).or_default();
                writes.push((writes.last().map_or(ORIGIN, |&(end, _)| end) + len, life.past.clone()));
            }
            Fact::Noted(by, &Entry::Took { from, end }) => {
                let past = past_at(&self.lives[&from].writes[&Destination::Rank(by.rank)], end);
                self.count_hops(from, &past, copies);
                let life = self.of(by);
                check_has(life.home, &past, copies, || format!("{by:?} took a payload of {from:?}"))?;
                merge(&mut life.past, &past, copies, common);
                if common.is_current(by) {
                    self.check_inherited(&past, common, || format!("{by:?}"))?;
                }
            }
            Fact::Kept { machine, stretches, is_complete: true } => {
                for stretch @ &Stretch { origin, .. } in stretches {
                    let pieces = &mut self.of(origin).receipts;
                    let at = pieces.partition_point(|&(reached, _)| reached < stretch.end());
                    let Some((_, past)) = pieces.get_mut(at) else { continue };
                    forget_safe(past, copies, common);
                    check_has(machine, past, copies, || format!("{machine:?} kept receipts of {origin:?}"))?;
                }
            }
            Fact::Acknowledged { logger, incarnation_id: of, end } if end > 0 => {
                if let end @ 1.. = copies.made_within(of, offset(end)) {
                    let past = without(of.rank, &past_at(&self.lives[&of].receipts, end));
                    check_has(logger, &past, copies, || format!("{logger:?} logged receipts of {of:?}"))?;
                }
            }
            Fact::ReadStderr(of, len) => self.of(of).stderr_read += len,
            Fact::Appended { incarnation_id, to: to @ Destination::Stderr, at, bytes } => {
                let life = self.of(incarnation_id);
                let writes = life.writes.get(&to).filter(|_| life.stderr_read > 0);
                let past = writes.map(|writes| past_at(writes, ORIGIN + life.stderr_read));
                life.stderr.push((at + bytes.len() as u64, past.unwrap_or_default()));
            }
            Fact::Pinned { id, .. } => {
                let life = self.of(IncarnationId { rank: id.rank, incarnation: id.incarnation });
                life.pinned = life.past.clone();
            }
            _ => return self.check_release(fact, copies, common),
        }
        Ok(())
    }

    /// Whether all is safe that an incarnation's stream depends on, up to `end`.
    pub fn is_safe(&self, by: IncarnationId, to: Destination, end: u64, copies: &Copies) -> bool {
        let bound = |origin| copies.lasting(origin).max(self.released.get(&origin).copied().unwrap_or(0));
        past_at(&self.lives[&by].writes[&to], end).iter().all(|(&origin, &end)| end <= bound(origin))
    }

    fn check_release(&mut self, fact: &Fact, copies: &Copies, common: &Common) -> Verdict {
        let (by, past, what) = match *fact {
            Fact::Shipped { incarnation_id: by, to, at, bytes, route: Route::Daemon } => {
                let life = &self.lives[&by];
                let pieces = if to == Destination::Stderr { &life.stderr } else { &life.writes[&to] };
                (by, past_at(pieces, at + bytes.len() as u64), "bytes")
            }
            Fact::Deposited(id) => {
                let by = IncarnationId { rank: id.rank, incarnation: id.incarnation };
                (by, self.lives[&by].pinned.clone(), "a checkpoint")
            }
            Fact::Leased { incarnation_id: by, .. } => (by, self.lives[&by].past.clone(), "an effect"),
            Fact::Exited { incarnation_id: by, .. } => (by, self.lives[&by].past.clone(), "its exit"),
            _ => return Ok(()),
        };
        for (&origin, &end) in past.iter() {
            let safe = copies.safe(origin);
            ensure!(
                end <= safe,
                "{by:?} released {what} after receipts of {origin:?} up to {end}, which are safe up to {safe}"
            );
            let released = Rc::make_mut(&mut self.released).entry(origin).or_default();
            *released = end.max(*released);
        }
        self.check_inherited(&past, common, || format!("what {by:?} released"))
    }

    fn start(
        &mut self,
        heir: IncarnationId,
        home: MachineId,
        tails: &[Tail],
        copies: &Copies,
        common: &Common,
    ) -> Verdict {
        let mut past = Past::default();
        for (origin, [end, most]) in copies.inheritance(heir) {
            if end > 0 {
                merge(&mut past, &past_at(&self.lives[&origin].receipts, end), copies, common);
                Rc::make_mut(&mut past).insert(origin, end);
            }
            if common.is_current(heir) {
                self.bequests.insert(origin, (most, heir));
            }
            if end > copies.safe(origin) {
                *self.tally.entry("receipts inherited before they were safe").or_default() += 1;
            }
        }
        if common.is_current(heir) && !common.is_beyond_limits {
            check_has(home, &without(heir.rank, &past), copies, || format!("{heir:?} inherited receipts"))?;
        }
        let mut writes =
            BTreeMap::from_iter(tails.iter().map(|it| (it.stream, vec![(it.end, Past::default())])));
        let stderr = writes.remove(&Destination::Stderr).unwrap_or_default();
        let (receipts, pinned) = Default::default();
        self.lives.insert(heir, Life { home, past, writes, stderr_read: 0, stderr, receipts, pinned });
        if heir.incarnation == 0 {
            return Ok(());
        }
        for (id, life) in self.lives.iter().filter(|&(&id, _)| common.is_current(id)) {
            self.check_inherited(&life.past, common, || format!("{id:?}"))?;
        }
        self.check_inherited(&self.released, common, || "something that was released".into())
    }

    fn check_inherited(&self, past: &Past, common: &Common, who: impl Fn() -> String) -> Verdict {
        for (origin, &(inherited, heir)) in &self.bequests {
            let end = past.get(origin).copied().unwrap_or(0);
            ensure!(
                end <= inherited || common.is_beyond_limits || !common.is_current(heir),
                "{} depends on receipts of {origin:?} up to {end}, and {heir:?} inherited up to {inherited}",
                who()
            );
        }
        Ok(())
    }

    fn count_hops(&mut self, sender: IncarnationId, past: &Past, copies: &Copies) {
        for (&origin, _) in past.iter().filter(|&(&origin, &end)| end > copies.safe(origin)) {
            let what = if origin == sender { "unsafe receipts carried" } else { "unsafe receipts passed on" };
            *self.tally.entry(what).or_default() += 1;
        }
    }

    fn of(&mut self, incarnation_id: IncarnationId) -> &mut Life {
        self.lives.get_mut(&incarnation_id).expect("it has started")
    }
}

fn check_has(machine: MachineId, past: &Past, copies: &Copies, what: impl Fn() -> String) -> Verdict {
    for (&origin, &end) in past.iter() {
        ensure!(
            copies.has(machine, origin, end),
            "{}, and lacks receipts of {origin:?} up to {end}, which are safe up to {}",
            what(),
            copies.safe(origin)
        );
    }
    Ok(())
}

/// The past of the first piece that reaches `end`. There is none for what came with a checkpoint.
fn past_at(pieces: &Pieces, end: u64) -> Past {
    pieces
        .get(pieces.partition_point(|&(reached, _)| reached < end))
        .map(|it| it.1.clone())
        .unwrap_or_default()
}

/// A rank's log holds all that the rank's receipts depend on of its own.
fn without(rank: Rank, past: &Past) -> Past {
    Rc::new(
        past.iter().filter(|(origin, _)| origin.rank != rank).map(|(&origin, &end)| (origin, end)).collect(),
    )
}

fn merge(past: &mut Past, more: &Past, copies: &Copies, common: &Common) {
    for (&origin, &end) in more.iter() {
        if past.get(&origin).is_none_or(|&known| known < end) {
            Rc::make_mut(past).insert(origin, end);
        }
    }
    forget_safe(past, copies, common);
}

fn forget_safe(past: &mut Past, copies: &Copies, common: &Common) {
    let is_unsafe = |&(&origin, &end): &(&IncarnationId, &u64)| end > copies.safe(origin);
    if common.scenario.forgets_safe && !past.iter().all(|it| is_unsafe(&it)) {
        *past = Rc::new(past.iter().filter(is_unsafe).map(|(&origin, &end)| (origin, end)).collect());
    }
}
