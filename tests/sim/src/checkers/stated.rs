//! Finds the receipt or forecast that states what a program saw, from the bytes of its receipts.
//!
//! A forecast of a delivery gives only the source. The message is worked out here, by MPI's rule, from what every
//! replay repeats: the receives that the program posted, and the envelopes that the source sent. No arrival is looked at.

use crate::workload::{Act, Letter, Sight};
use regrow_protocol::forecast::{Forecast, Outcomes};
use regrow_protocol::rank::Pattern;
use regrow_protocol::receipt::{Call, Outcome, Receipt};
use regrow_protocol::{ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};

/// What the incarnations of a source have sent under a sequence number, the latest incarnation's last.
pub type Letters<'a> = &'a dyn Fn(Rank, u64) -> Vec<Letter>;

/// The kinds of forecast.
const NAMED: usize = 0;
const WILDCARDS: usize = 1;
const CHOICES: usize = 2;

struct Receive {
    pattern: Pattern,
    /// Its number among its kind.
    index: u64,
    /// The latest call that tried to cancel it.
    cancel: Option<Call>,
    /// Once it is worked out: where its statement ends, and its message unless it was cancelled.
    outcome: Option<(u64, Option<(Rank, u64)>)>,
}

/// One incarnation's receipts from the start of the job. Each is kept with the position at which it ends.
#[derive(Default)]
pub struct Statements {
    pub bytes: Vec<u8>,
    short_base: Call,
    deliveries: BTreeMap<u64, (u64, (Rank, u64))>,
    decisions: BTreeMap<Call, (u64, Outcome)>,
    /// In order of both.
    misses: Vec<(u64, Call)>,
    forecasts: [Vec<(u64, Forecast)>; 3],
    pub acts: Vec<Act>,
    receives: Vec<Receive>,
    posted: [u64; 2],
    /// The context and number of each receive that has not been worked out.
    open: BTreeSet<(u64, u64)>,
    /// For each source, how many of its first messages have a receive, and which later ones do.
    claimed: BTreeMap<Rank, (u64, BTreeSet<u64>)>,
}

impl Statements {
    pub fn end(&self) -> u64 {
        ORIGIN + self.bytes.len() as u64
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        let start = self.end();
        self.bytes.extend(bytes);
        for (receipt, end) in Receipt::all(bytes) {
            let end = start + end as u64;
            match receipt.expand(&mut self.short_base) {
                Receipt::Delivery { source, sequence, receive } => {
                    self.deliveries.insert(receive, (end, (source, sequence)));
                }
                Receipt::Decided { call, outcome } => drop(self.decisions.insert(call, (end, outcome))),
                Receipt::Missed { through } if self.misses.last().is_none_or(|&(_, last)| last < through) => {
                    self.misses.push((end, through));
                }
                Receipt::Forecast(forecast) => {
                    let kind = match forecast.outcomes {
                        Outcomes::Named { .. } => NAMED,
                        Outcomes::Wildcards { .. } => WILDCARDS,
                        Outcomes::Choices { .. } => CHOICES,
                    };
                    self.forecasts[kind].push((end, forecast));
                }
                _ => {}
            }
        }
    }

    pub fn note(&mut self, act: Act) {
        self.acts.push(act);
        match act {
            Act::Post(pattern) => {
                let posted = &mut self.posted[kind_of(pattern)];
                let index = ORIGIN + std::mem::replace(posted, *posted + 1);
                self.open.insert((pattern.context, ORIGIN + self.receives.len() as u64));
                self.receives.push(Receive { pattern, index, cancel: None, outcome: None });
            }
            Act::TryToCancel { receive, call } => {
                self.receives[(receive - ORIGIN) as usize].cancel = Some(call)
            }
        }
    }

    /// Where the statement of `sight` ends, unless there is none or it says something else.
    /// It may build on those of earlier sights. A miss is only checked against other statements: see [`Self::miss`].
    pub fn of(&mut self, sight: &Sight, letters: Letters) -> Option<u64> {
        let (end, is_true) = match *sight {
            Sight::Delivery { receive, letter } => {
                let (end, message) = self.work_out(receive, letters)?;
                let (source, sequence) = message?;
                (end, letters(source, sequence).contains(&letter))
            }
            Sight::Answer { call, choice, ref outcome, of } => match self.decisions.get(&call) {
                Some((end, stated)) => (*end, stated == outcome),
                None => {
                    let in_order = [Outcome::One(0), Outcome::Several((0..of as u32).collect())];
                    (self.in_force(CHOICES, choice?)?.0, in_order.contains(outcome))
                }
            },
            Sight::Probed { call, choice, pattern, before, letter } => {
                let (end, source, sequence) = match self.decisions.get(&call) {
                    Some(&(end, Outcome::Probed { source, sequence })) => (end, source, sequence),
                    Some(_) => return None,
                    None => {
                        let (end, source) = (self.in_force(CHOICES, choice?)?.0, pattern.source?);
                        let (needed, sequence) = self.first_left_for(before, pattern, source, letters)?;
                        (end.max(needed), source, sequence)
                    }
                };
                let gist = |it: &Letter| (it.peer, it.context, it.tag, it.payload.position);
                (end, letters(source, sequence).iter().any(|sent| gist(sent) == gist(&letter)))
            }
            Sight::Served { call, letters: ref served } => {
                let (end, Outcome::Served(listed)) = self.decisions.get(&call)? else { return None };
                let lasts = Vec::from_iter(
                    served.chunk_by(|one, next| one.peer == next.peer).filter_map(<[_]>::last),
                );
                let is_last =
                    |(&(source, sequence), last): (_, &&Letter)| letters(source, sequence).contains(last);
                (*end, listed.len() == lasts.len() && listed.iter().zip(&lasts).all(is_last))
            }
            Sight::Miss { call, choice } => (0, choice.is_none() && !self.decisions.contains_key(&call)),
        };
        is_true.then_some(end)
    }

    /// Whether a sight that is stated is a reading of a clock.
    pub fn may_carry(&self, sight: &Sight) -> bool {
        match sight {
            Sight::Delivery { .. } | Sight::Probed { .. } | Sight::Served { .. } => false,
            Sight::Answer { call, .. } | Sight::Miss { call, .. } => {
                regrow_protocol::receipt::is_glance(*call)
            }
        }
    }

    /// For the tally: what a forecast had to do with a sight that is stated, or else what is rare about it.
    pub fn part_of_forecast(&self, sight: &Sight) -> Option<&'static str> {
        let (kind, index, has_receipt) = match *sight {
            Sight::Delivery { receive, .. } => {
                let &Receive { pattern, index, .. } = self.receive(receive);
                (kind_of(pattern), index, self.deliveries.contains_key(&receive))
            }
            Sight::Answer { call, choice, .. } => (CHOICES, choice?, self.decisions.contains_key(&call)),
            Sight::Probed { call, choice, .. } => {
                let is_foreseen = !self.decisions.contains_key(&call);
                return self.in_force(CHOICES, choice?).filter(|_| is_foreseen).map(|_| "foreseen probes");
            }
            Sight::Served { ref letters, .. } => {
                return letters
                    .iter()
                    .any(|it| it.peer != letters[0].peer)
                    .then_some("several origins served at once");
            }
            Sight::Miss { .. } => return None,
        };
        let foreseen = ["foreseen named receives", "foreseen wildcards", "foreseen choices"];
        let corrected = ["corrected named receives", "corrected wildcards", "corrected choices"];
        self.in_force(kind, index).map(|_| if has_receipt { corrected[kind] } else { foreseen[kind] })
    }

    fn receive(&self, number: u64) -> &Receive {
        &self.receives[(number - ORIGIN) as usize]
    }

    /// What is stated of a receive that has been matched or cancelled.
    fn work_out(&mut self, number: u64, letters: Letters) -> Option<(u64, Option<(Rank, u64)>)> {
        let &Receive { pattern, index, cancel, outcome } = self.receive(number);
        if outcome.is_some() {
            return outcome;
        }
        let (end, message) =
            match (cancel.and_then(|call| self.decisions.get(&call)), self.deliveries.get(&number)) {
                (Some(&(end, Outcome::Cancelled { .. })), _) => (end, None),
                (_, Some(&(end, message))) => (end, Some(message)),
                _ => {
                    let (end, forecast) = self.in_force(kind_of(pattern), index)?;
                    let source = forecast.source_for(index, pattern.source)?;
                    let (needed, sequence) = self.first_left_for(number, pattern, source, letters)?;
                    (end.max(needed), Some((source, sequence)))
                }
            };
        if let Some((source, sequence)) = message {
            let (first, later) = self.claimed.entry(source).or_default();
            later.insert(sequence);
            while later.remove(&(ORIGIN + *first)) {
                *first += 1;
            }
        }
        self.open.remove(&(pattern.context, number));
        Some(*self.receives[(number - ORIGIN) as usize].outcome.insert((end, message)))
    }

    /// The first of a source's messages that `pattern` accepts and that no receive before `number` has got,
    /// after the end of the statements that it took to know that.
    fn first_left_for(
        &mut self,
        number: u64,
        pattern: Pattern,
        source: Rank,
        letters: Letters,
    ) -> Option<(u64, u64)> {
        let mut end = ORIGIN;
        let mut sequence = ORIGIN + self.claimed.entry(source).or_default().0;
        loop {
            let (letter, (first, later)) = (letters(source, sequence).pop()?, &self.claimed[&source]);
            if sequence < ORIGIN + first || later.contains(&sequence) || !accepts(pattern, letter) {
                sequence += 1;
                continue;
            }
            let mut earlier = self.open.range((pattern.context, 0)..(pattern.context, number));
            match earlier.find(|&&(_, rival)| accepts(self.receive(rival).pattern, letter)) {
                Some(&(_, rival)) => end = end.max(self.work_out(rival, letters)?.0),
                None => return Some((end, sequence)),
            }
        }
    }

    /// Where the first receipt ends that says that this call may have missed.
    pub fn miss(&self, call: Call) -> Option<u64> {
        Some(self.misses.get(self.misses.partition_point(|&(_, through)| through < call))?.0)
    }

    fn in_force(&self, kind: usize, index: u64) -> Option<(u64, &Forecast)> {
        let (end, latest) = self.forecasts[kind].iter().rfind(|(_, forecast)| forecast.first <= index)?;
        latest.covers(index).then_some((*end, latest))
    }
}

fn kind_of(pattern: Pattern) -> usize {
    if pattern.source.is_some() { NAMED } else { WILDCARDS }
}

fn accepts(pattern: Pattern, letter: Letter) -> bool {
    pattern.context == letter.context
        && pattern.source.is_none_or(|source| source == letter.peer)
        && pattern.tag.is_none_or(|tag| tag == letter.tag)
}
