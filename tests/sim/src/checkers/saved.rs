//! Nothing leaves a rank until k loggers have acknowledged every receipt before it.
//!
//! That goes for payloads, output, checkpoints, effects and the news of its exit. An acknowledgement
//! counts only if a logger really sent it, for receipts that it had really been handed.
//!
//! A message need not wait for a forecast of what is still to come. But all that the program's diary
//! says it saw before must be stated, by a receipt or a forecast, in what has been acknowledged.
//!
//! What leaves on a lane may be ahead of the daemon. It is judged by the receipts that the rank had reported, whether
//! or not the daemon has read them. Those that the daemon writes are for output, and have no order with it.

use super::stated::Statements;
use super::{Common, Fact, Route, ensure, offset};
use crate::workload::{Act, Entry, Letter, Sight};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{Destination, Incarnation, IncarnationId, MachineId, ORIGIN, Rank};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Saved {
    lives: BTreeMap<IncarnationId, Dependencies>,
    /// Each rank's receipts and acts, as far as any checkpoint that has left it.
    checkpointed: BTreeMap<Rank, (Vec<u8>, Vec<Act>)>,
    /// By sender, receiver and sequence number: what each incarnation has sent, as its receiver would see it.
    letters: BTreeMap<(Rank, Rank, u64), BTreeMap<Incarnation, Letter>>,
    pub tally: BTreeMap<&'static str, u64>,
    scratch: Vec<u8>,
}

#[derive(Default)]
struct Dependencies {
    receipts: Statements,
    /// Where the last of them ends that is inherited, or records an outcome.
    outcomes_end: u64,
    /// Where the inherited ones end, and then each outcome that the rank has reported.
    reported: Vec<u64>,
    sights: Vec<Sight>,
    /// For each of the first sights, where the statements of all up to it end.
    stated: Vec<u64>,
    /// The end of each write of the program's, and how many sights came before it.
    writes: BTreeMap<Destination, Vec<(u64, usize)>>,
    /// The same for stderr, by the program's own count of bytes, and how many of those its daemon has read.
    stderr: Vec<(u64, usize)>,
    stderr_read: u64,
    /// The end of each append, and of the receipts before it.
    appends: BTreeMap<Destination, Vec<(u64, u64)>>,
    /// Where the tails end that came with its checkpoint. What they depend on was checked with that.
    tails: BTreeMap<Destination, u64>,
    pinned: (u64, usize),
    pinned_acts: usize,
    /// How far each logger has the receipts without a gap, and how far it has said so.
    loggers: BTreeMap<MachineId, (u64, u64)>,
}

impl Saved {
    /// Returns the position up to which an incarnation's receipts have just been relied on, if any have.
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Result<Option<(IncarnationId, u64)>, String> {
        let (incarnation_id, (needed, sights), what) = match *fact {
            Fact::Shipped { incarnation_id, to, at, bytes, route } => {
                let (known, end) = (self.of(incarnation_id), at + bytes.len() as u64);
                if known.tails.get(&to).is_some_and(|&tail| end <= tail) {
                    return Ok(None);
                }
                let needed = match route {
                    Route::Daemon => reaching(&known.appends[&to], end),
                    Route::Lane { outcomes } => *known.reported.get(outcomes).ok_or_else(|| {
                        format!(
                            "{incarnation_id:?} shipped bytes after a receipt that its daemon has not read"
                        )
                    })?,
                };
                (incarnation_id, (needed, reaching(&known.writes[&to], end)), "bytes")
            }
            Fact::Deposited(id) => {
                let incarnation_id = IncarnationId { rank: id.rank, incarnation: id.incarnation };
                let (known, (kept, acts)) =
                    (&self.lives[&incarnation_id], self.checkpointed.entry(incarnation_id.rank).or_default());
                kept.extend(known.receipts.bytes.get(kept.len()..offset(known.pinned.0)).unwrap_or_default());
                acts.extend(known.receipts.acts.get(acts.len()..known.pinned_acts).unwrap_or_default());
                (incarnation_id, known.pinned, "a checkpoint")
            }
            Fact::Leased { incarnation_id, .. } => {
                (incarnation_id, self.of(incarnation_id).so_far(), "an effect")
            }
            Fact::Exited { incarnation_id, .. } => {
                (incarnation_id, self.of(incarnation_id).so_far(), "its exit")
            }
            _ => return self.note(fact).map(|()| None),
        };
        // A replay that has diverged asks other questions than its receipts answer.
        let sights = if common.diverges && incarnation_id.incarnation > 0 { 0 } else { sights };
        let needed = needed.max(self.stated(incarnation_id, sights)?);
        let saved_on = self.of(incarnation_id).loggers.values().filter(|&&(_, said)| said >= needed).count();
        ensure!(
            needed == ORIGIN || saved_on >= common.k(),
            "{incarnation_id:?} released {what} after receipts up to {needed}, which {saved_on} loggers had acknowledged"
        );
        Ok(Some((incarnation_id, needed)))
    }

    /// Where the statements of an incarnation's first `count` sights end.
    fn stated(&mut self, incarnation_id: IncarnationId, count: usize) -> Result<u64, String> {
        let known = self.lives.get_mut(&incarnation_id).expect("it has started");
        let letters = |source, sequence| {
            self.letters
                .get(&(source, incarnation_id.rank, sequence))
                .into_iter()
                .flat_map(|it| it.values().copied())
                .collect()
        };
        for sight in known.sights.get(known.stated.len()..count).unwrap_or_default() {
            let Some(end) = known.receipts.of(sight, &letters) else {
                return Err(format!(
                    "{incarnation_id:?} released something after {sight:?}, which no receipt states"
                ));
            };
            known.stated.push(known.stated.last().map_or(end, |&earlier| end.max(earlier)));
            if let Some(what) = known.receipts.part_of_forecast(sight) {
                *self.tally.entry(what).or_default() += 1;
            }
        }
        Ok(count.checked_sub(1).map_or(ORIGIN, |last| known.stated[last]))
    }

    fn note(&mut self, fact: &Fact) -> Result<(), String> {
        match *fact {
            Fact::Started { incarnation_id, at, receipts, tails, .. } => {
                let known = self.lives.entry(incarnation_id).or_default();
                // A bug that forges digests changes the length of a `Printed` receipt.
                let (mut covered, acts) =
                    self.checkpointed.get(&incarnation_id.rank).cloned().unwrap_or_default();
                covered.resize(offset(at), 0);
                acts.into_iter().for_each(|act| known.receipts.note(act));
                known.receipts.extend(&covered);
                known.receipts.extend(receipts);
                known.outcomes_end = known.receipts.end();
                known.reported.push(known.outcomes_end);
                known.tails = tails.iter().map(|tail| (tail.stream, tail.end)).collect();
            }
            Fact::Noted(incarnation_id, &Entry::Sent(sequence, letter)) => {
                let sent = self.letters.entry((incarnation_id.rank, letter.peer, sequence)).or_default();
                sent.insert(incarnation_id.incarnation, Letter { peer: incarnation_id.rank, ..letter });
            }
            Fact::Noted(incarnation_id, &Entry::Wrote(Destination::Stderr, len)) => {
                let known = self.of(incarnation_id);
                known.stderr.push((known.stderr.last().map_or(0, |&(end, _)| end) + len, known.sights.len()));
            }
            Fact::ReadStderr(incarnation_id, len) => self.of(incarnation_id).stderr_read += len,
            Fact::Noted(incarnation_id, &Entry::Wrote(to, len)) => {
                let known = self.of(incarnation_id);
                let writes = known.writes.entry(to).or_default();
                let start = writes.last().map(|(end, _)| end).or(known.tails.get(&to)).unwrap_or(&ORIGIN);
                writes.push((start + len, known.sights.len()));
            }
            // It may have started from an older checkpoint than the one that gave its first acts.
            Fact::Noted(incarnation_id, &Entry::Did(earlier, act)) => {
                let receipts = &mut self.of(incarnation_id).receipts;
                if earlier == receipts.acts.len() {
                    receipts.note(act);
                }
            }
            Fact::Noted(incarnation_id, Entry::Saw(sight)) => {
                self.of(incarnation_id).sights.push(sight.clone())
            }
            Fact::Receipt { incarnation_id, receipt } => {
                self.scratch.clear();
                receipt.encode(&mut self.scratch);
                let known = self.lives.entry(incarnation_id).or_default();
                known.receipts.extend(&self.scratch);
                if !matches!(receipt, Receipt::Forecast(_) | Receipt::Sent(_)) {
                    known.outcomes_end = known.receipts.end();
                }
            }
            Fact::WasReported(incarnation_id) => {
                let known = self.of(incarnation_id);
                known
                    .reported
                    .extend((known.outcomes_end == known.receipts.end()).then_some(known.outcomes_end));
            }
            Fact::Appended { incarnation_id, to, at, bytes } => {
                let known = self.of(incarnation_id);
                let needed =
                    if let Destination::Rank(_) = to { known.outcomes_end } else { known.receipts.end() };
                known.appends.entry(to).or_default().push((at + bytes.len() as u64, needed));
                if to == Destination::Stderr {
                    let sights =
                        if known.stderr_read > 0 { reaching(&known.stderr, known.stderr_read) } else { 0 };
                    known.writes.entry(to).or_default().push((at + bytes.len() as u64, sights));
                }
            }
            Fact::Pinned { id, .. } => {
                let known = self.of(IncarnationId { rank: id.rank, incarnation: id.incarnation });
                (known.pinned, known.pinned_acts) = (known.so_far(), known.receipts.acts.len());
            }
            Fact::Handed { logger, incarnation_id, base, ref range } => {
                let (has, _) = self.of(incarnation_id).loggers.entry(logger).or_default();
                *has = base.max(*has);
                if range.contains(has) {
                    *has = range.end;
                }
            }
            Fact::Acknowledged { logger, incarnation_id, end } => {
                let (has, said) = self.of(incarnation_id).loggers.entry(logger).or_default();
                ensure!(
                    end <= *has,
                    "{logger:?} acknowledged receipts of {incarnation_id:?} up to {end}, and has {has}"
                );
                *said = end.max(*said);
            }
            _ => {}
        }
        Ok(())
    }

    fn of(&mut self, incarnation_id: IncarnationId) -> &mut Dependencies {
        self.lives.entry(incarnation_id).or_default()
    }
}

impl Dependencies {
    /// The end of its receipts, and the number of its sights.
    fn so_far(&self) -> (u64, usize) {
        (self.receipts.end(), self.sights.len())
    }
}

/// What goes with the first piece of a stream that reaches `end`.
fn reaching<T: Copy>(pieces: &[(u64, T)], end: u64) -> T {
    pieces[pieces.partition_point(|&(reached, _)| reached < end)].1
}
