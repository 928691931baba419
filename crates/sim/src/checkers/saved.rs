//! Nothing leaves a rank until k loggers have acknowledged every receipt before it.
//!
//! That goes for payloads, output, checkpoints, effects and the news of its exit. An acknowledgement
//! counts only if a logger really sent it, for receipts that it had really been handed.

use super::{Common, Fact, ensure};
use regrow_protocol::{Destination, Life, MachineId, ORIGIN};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Saved {
    lives: BTreeMap<Life, Dependencies>,
    scratch: Vec<u8>,
}

#[derive(Default)]
struct Dependencies {
    /// Where its receipts end.
    end: u64,
    /// The end of each append, and of the receipts before it.
    appends: BTreeMap<Destination, Vec<(u64, u64)>>,
    /// Where the tails end that came with its checkpoint. What they depend on was checked with that.
    tails: BTreeMap<Destination, u64>,
    pinned: u64,
    /// How far each logger has the receipts without a gap, and how far it has said so.
    loggers: BTreeMap<MachineId, (u64, u64)>,
}

impl Saved {
    /// Returns the position up to which an incarnation's receipts have just been relied on, if any have.
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Result<Option<(Life, u64)>, String> {
        let (life, needed, what) = match *fact {
            Fact::Shipped { life, to, at, bytes } => {
                let (known, end) = (self.of(life), at + bytes.len() as u64);
                if known.tails.get(&to).is_some_and(|&tail| end <= tail) {
                    return Ok(None);
                }
                let appends = &known.appends[&to];
                (life, appends[appends.partition_point(|&(appended, _)| appended < end)].1, "bytes")
            }
            Fact::Deposited(id) => {
                let life = Life { rank: id.rank, incarnation: id.incarnation };
                (life, self.of(life).pinned, "a checkpoint")
            }
            Fact::Leased { life, .. } => (life, self.of(life).end, "an effect"),
            Fact::Exited { life, .. } => (life, self.of(life).end, "its exit"),
            _ => return self.note(fact).map(|()| None),
        };
        let saved_on = self.of(life).loggers.values().filter(|&&(_, said)| said >= needed).count();
        ensure!(
            needed == ORIGIN || saved_on >= common.k(),
            "{life:?} released {what} after receipts up to {needed}, which {saved_on} loggers had acknowledged"
        );
        Ok(Some((life, needed)))
    }

    fn note(&mut self, fact: &Fact) -> Result<(), String> {
        match *fact {
            Fact::Started { life, at, receipts, tails, .. } => {
                self.of(life).end = at + receipts.len() as u64;
                self.of(life).tails = tails.iter().map(|tail| (tail.stream, tail.end)).collect();
            }
            Fact::Receipt { life, receipt } => {
                self.scratch.clear();
                receipt.encode(&mut self.scratch);
                self.of(life).end += self.scratch.len() as u64;
            }
            Fact::Appended { life, to, at, bytes } => {
                let known = self.of(life);
                known.appends.entry(to).or_default().push((at + bytes.len() as u64, known.end));
            }
            Fact::Pinned { id, .. } => {
                let known = self.of(Life { rank: id.rank, incarnation: id.incarnation });
                known.pinned = known.end;
            }
            Fact::Handed { logger, life, base, ref range } => {
                let (has, _) = self.of(life).loggers.entry(logger).or_default();
                *has = base.max(*has);
                if range.contains(has) {
                    *has = range.end;
                }
            }
            Fact::Acknowledged { logger, life, end } => {
                let (has, said) = self.of(life).loggers.entry(logger).or_default();
                ensure!(
                    end <= *has,
                    "{logger:?} acknowledged receipts of {life:?} up to {end}, and has {has}"
                );
                *said = end.max(*said);
            }
            _ => {}
        }
        Ok(())
    }

    fn of(&mut self, life: Life) -> &mut Dependencies {
        self.lives.entry(life).or_default()
    }
}
