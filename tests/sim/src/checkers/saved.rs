//! Nothing leaves a rank until k loggers have acknowledged every receipt before it.
//!
//! That goes for payloads, output, checkpoints, effects and the news of its exit. An acknowledgement
//! counts only if a logger really sent it, for receipts that it had really been handed.
//!
//! A message need not wait for a forecast of what is still to come. But all that the program's diary
//! says it saw before must be stated, by a receipt or a forecast, in what has been acknowledged.
//!
//! What leaves on a lane may be ahead of the daemon. It is judged by the receipts that the rank had made, whether or not
//! the daemon has read them. Those that the daemon writes are for output, and have no order with it. Where receipts are
//! [carried](super::carried), it waits for no reading of a clock and no answer to a poll, and for the rest until they are safe.

use super::copies::Copies;
use super::stated::Statements;
use super::{Common, Fact, Route, ensure};
use crate::workload::{Act, Entry, Letter, Sight};
use regrow_protocol::carry::Mode;
use regrow_protocol::receipt::{Call, Receipt};
use regrow_protocol::{Destination, Incarnation, IncarnationId, MachineId, ORIGIN, Rank};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Saved {
    lives: BTreeMap<IncarnationId, Dependencies>,
    /// Each rank's acts, as far as any checkpoint that has left it.
    checkpointed: BTreeMap<Rank, Vec<Act>>,
    /// By sender, receiver and sequence number: what each incarnation has sent, as its receiver would see it.
    letters: BTreeMap<(Rank, Rank, u64, Incarnation), Letter>,
    /// The latest send on a lane, and how far its rank's own receipts had to be safe for it.
    pub awaited: Option<(IncarnationId, u64)>,
    pub tally: BTreeMap<&'static str, u64>,
    scratch: Vec<u8>,
}

#[derive(Default)]
struct Dependencies {
    /// The inherited log, and then what the rank has made. Its daemon's log has more, and so other positions.
    receipts: Statements,
    inherited: u64,
    /// What its next write will depend on.
    latest: Write,
    /// Where in the log the last receipt ends that is inherited, or records an outcome.
    outcomes_end: u64,
    /// Where in the log each receipt of misses ends, and its call.
    logged_misses: Vec<(u64, Call)>,
    sights: Vec<Sight>,
    /// For each of the first sights, what states all up to it.
    stated: Vec<Stated>,
    /// With the end of each.
    writes: BTreeMap<Destination, Vec<(u64, Write)>>,
    /// The same for stderr, by the program's own count of bytes, and how many of those its daemon has read.
    stderr: Vec<(u64, Write)>,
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

/// What came before a write of the program's.
#[derive(Clone, Copy, Default)]
struct Write {
    sights: usize,
    /// Where the last receipt of an outcome ends, and the last that cannot be carried.
    outcomes: u64,
    uncarried: u64,
}

/// Where the statements of some sights end, but for misses.
#[derive(Clone, Copy, Default)]
struct Stated {
    all: u64,
    uncarried: u64,
    last_miss: Option<Call>,
    /// The same, leaving out readings of clocks.
    last_missed_poll: Option<Call>,
}

impl Saved {
    /// Returns the position up to which an incarnation's log has just been relied on, if any has.
    pub fn observe(
        &mut self,
        fact: &Fact,
        copies: &Copies,
        common: &Common,
    ) -> Result<Option<(IncarnationId, u64)>, String> {
        let so_far = |id| (ORIGIN + copies.log_len(id) as u64, self.lives[&id].sights.len());
        let mut on_lane = None;
        let (incarnation_id, (mut needed, sights), what) = match *fact {
            Fact::Shipped { incarnation_id, to, at, bytes, route } => {
                let (known, end) = (self.of(incarnation_id), at + bytes.len() as u64);
                if known.tails.get(&to).is_some_and(|&tail| end <= tail) {
                    return Ok(None);
                }
                let write = reaching(&known.writes[&to], end);
                on_lane = (route == Route::Lane).then_some(write);
                let needed = if route == Route::Lane { ORIGIN } else { reaching(&known.appends[&to], end) };
                (incarnation_id, (needed, write.sights), "bytes")
            }
            Fact::Deposited(id) => {
                let incarnation_id = IncarnationId { rank: id.rank, incarnation: id.incarnation };
                let (known, acts) =
                    (&self.lives[&incarnation_id], self.checkpointed.entry(id.rank).or_default());
                acts.extend(known.receipts.acts.get(acts.len()..known.pinned_acts).unwrap_or_default());
                (incarnation_id, known.pinned, "a checkpoint")
            }
            Fact::Leased { incarnation_id, .. } => (incarnation_id, so_far(incarnation_id), "an effect"),
            Fact::Exited { incarnation_id, .. } => (incarnation_id, so_far(incarnation_id), "its exit"),
            _ => return self.note(fact, copies).map(|()| None),
        };
        // A replay that has diverged asks other questions than its receipts answer.
        let sights = if common.diverges && incarnation_id.incarnation > 0 { 0 } else { sights };
        let (stated, known) = (self.stated(incarnation_id, sights)?, &self.lives[&incarnation_id]);
        let made = |end: u64| end.saturating_sub(known.inherited);
        let logged = |end| Some(ORIGIN + copies.log_len_at(incarnation_id, made(end))? as u64);
        let own_miss = stated.last_miss.map_or(Some(0), |call| known.receipts.miss(call));
        let end = match on_lane {
            Some(write) if common.scenario.carries() => {
                let all = own_miss.map(|miss| miss.max(stated.all).max(write.outcomes));
                let end = if common.scenario.carrying.mode == Mode::Carry {
                    let poll = stated.last_missed_poll.map_or(Some(0), |call| known.receipts.miss(call));
                    all.and(poll).map(|poll| poll.max(stated.uncarried).max(write.uncarried))
                } else {
                    all
                };
                ensure!(
                    end.is_some_and(|end| made(end) <= copies.safe(incarnation_id)),
                    "{incarnation_id:?} shipped bytes after its receipts up to {:?}, which are safe up to {}",
                    end.map(made),
                    copies.safe(incarnation_id)
                );
                self.awaited = end.map(|end| (incarnation_id, made(end)));
                logged(0)
            }
            Some(write) => own_miss.and_then(|miss| logged(miss.max(stated.all).max(write.outcomes))),
            None => {
                let inserted = known.logged_misses.iter().find(|&&(_, call)| Some(call) >= stated.last_miss);
                let miss = own_miss.and_then(logged).into_iter().chain(inserted.map(|&(end, _)| end)).min();
                miss.zip(logged(stated.all)).map(|(miss, rest)| miss.max(rest))
            }
        };
        needed = needed.max(end.ok_or_else(|| {
            format!("{incarnation_id:?} released {what} after an outcome that is not in its daemon's log")
        })?);
        let saved_on = known.loggers.values().filter(|&&(_, said)| said >= needed).count();
        ensure!(
            needed == ORIGIN || saved_on >= common.k(),
            "{incarnation_id:?} released {what} after receipts up to {needed}, which {saved_on} loggers had acknowledged"
        );
        Ok(Some((incarnation_id, needed)))
    }

    /// What states an incarnation's first `count` sights.
    fn stated(&mut self, incarnation_id: IncarnationId, count: usize) -> Result<Stated, String> {
        let known = self.lives.get_mut(&incarnation_id).expect("it has started");
        let letters = |source, sequence| {
            let key = |incarnation| (source, incarnation_id.rank, sequence, incarnation);
            self.letters.range(key(0)..=key(Incarnation::MAX)).map(|(_, &letter)| letter).collect()
        };
        for sight in known.sights.get(known.stated.len()..count).unwrap_or_default() {
            let Some(end) = known.receipts.of(sight, &letters) else {
                return Err(format!(
                    "{incarnation_id:?} released something after {sight:?}, which no receipt states"
                ));
            };
            let earlier = known.stated.last().copied().unwrap_or_default();
            known.stated.push(Stated {
                all: earlier.all.max(end),
                uncarried: earlier.uncarried.max(if known.receipts.may_carry(sight) { 0 } else { end }),
                last_missed_poll: match *sight {
                    Sight::Miss { call, .. } if !known.receipts.may_carry(sight) => Some(call),
                    _ => earlier.last_missed_poll,
                },
                last_miss: if let &Sight::Miss { call, .. } = sight { Some(call) } else { earlier.last_miss },
            });
            if let Some(what) = known.receipts.part_of_forecast(sight) {
                *self.tally.entry(what).or_default() += 1;
            }
        }
        Ok(count.checked_sub(1).map(|last| known.stated[last]).unwrap_or_default())
    }

    fn note(&mut self, fact: &Fact, copies: &Copies) -> Result<(), String> {
        let log_end = |incarnation_id| ORIGIN + copies.log_len(incarnation_id) as u64;
        match *fact {
            Fact::Started { incarnation_id, tails, .. } => {
                let known = self.lives.entry(incarnation_id).or_default();
                let acts = self.checkpointed.get(&incarnation_id.rank).into_iter().flatten();
                acts.for_each(|&act| known.receipts.note(act));
                known.receipts.extend(copies.inherited_log(incarnation_id));
                (known.inherited, known.outcomes_end) = (known.receipts.end(), known.receipts.end());
                known.tails = tails.iter().map(|tail| (tail.stream, tail.end)).collect();
            }
            Fact::Noted(incarnation_id, Entry::Made(receipt)) => {
                self.scratch.clear();
                receipt.encode(&mut self.scratch);
                let known = self.lives.entry(incarnation_id).or_default();
                known.receipts.extend(&self.scratch);
                if !matches!(receipt, Receipt::Forecast(_) | Receipt::Sent(_)) {
                    known.latest.outcomes = known.receipts.end();
                }
                if matches!(receipt, Receipt::Delivery { .. } | Receipt::Acknowledged { .. }) {
                    known.latest.uncarried = known.receipts.end();
                }
            }
            Fact::Noted(incarnation_id, &Entry::Sent(sequence, letter)) => {
                let IncarnationId { rank, incarnation } = incarnation_id;
                self.letters
                    .insert((rank, letter.peer, sequence, incarnation), Letter { peer: rank, ..letter });
            }
            Fact::Noted(incarnation_id, &Entry::Wrote(Destination::Stderr, len)) => {
                let known = self.of(incarnation_id);
                known.stderr.push((known.stderr.last().map_or(0, |&(end, _)| end) + len, known.latest));
            }
            Fact::ReadStderr(incarnation_id, len) => self.of(incarnation_id).stderr_read += len,
            Fact::Noted(incarnation_id, &Entry::Wrote(to, len)) => {
                let known = self.of(incarnation_id);
                let writes = known.writes.entry(to).or_default();
                let start = writes.last().map(|(end, _)| end).or(known.tails.get(&to)).unwrap_or(&ORIGIN);
                writes.push((start + len, known.latest));
            }
            // It may have started from an older checkpoint than the one that gave its first acts.
            Fact::Noted(incarnation_id, &Entry::Did(earlier, act)) => {
                let receipts = &mut self.of(incarnation_id).receipts;
                if earlier == receipts.acts.len() {
                    receipts.note(act);
                }
            }
            Fact::Noted(incarnation_id, Entry::Saw(sight)) => {
                let known = self.of(incarnation_id);
                known.sights.push(sight.clone());
                known.latest.sights += 1;
            }
            Fact::Receipt {
                receipt: Receipt::Forecast(_) | Receipt::Sent(_) | Receipt::Wrote(_) | Receipt::Backlog(_),
                ..
            } => {}
            Fact::Receipt { incarnation_id, receipt } => {
                let known = self.of(incarnation_id);
                known.outcomes_end = log_end(incarnation_id);
                if let &Receipt::Missed { through } = receipt {
                    known.logged_misses.push((known.outcomes_end, through));
                }
            }
            Fact::Appended { incarnation_id, to, at, bytes } => {
                let known = self.of(incarnation_id);
                let needed =
                    if let Destination::Rank(_) = to { known.outcomes_end } else { log_end(incarnation_id) };
                known.appends.entry(to).or_default().push((at + bytes.len() as u64, needed));
                if to == Destination::Stderr {
                    let write = (known.stderr_read > 0).then(|| reaching(&known.stderr, known.stderr_read));
                    known
                        .writes
                        .entry(to)
                        .or_default()
                        .push((at + bytes.len() as u64, write.unwrap_or_default()));
                }
            }
            Fact::Pinned { id, .. } => {
                let incarnation_id = IncarnationId { rank: id.rank, incarnation: id.incarnation };
                let known = self.of(incarnation_id);
                known.pinned = (log_end(incarnation_id), known.sights.len());
                known.pinned_acts = known.receipts.acts.len();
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

/// What goes with the first piece of a stream that reaches `end`.
fn reaching<T: Copy>(pieces: &[(u64, T)], end: u64) -> T {
    pieces[pieces.partition_point(|&(reached, _)| reached < end)].1
}
