//! Finds the receipt or forecast that states what a program saw, from the bytes of its receipts alone.

use crate::workload::{Letter, Sight};
use regrow_protocol::forecast::{Forecast, Outcomes};
use regrow_protocol::receipt::{Call, Outcome, Receipt};
use regrow_protocol::{ORIGIN, Rank};
use std::collections::BTreeMap;

/// One incarnation's receipts from the start of the job. Each is kept with the position at which it ends.
#[derive(Default)]
pub struct Statements {
    pub bytes: Vec<u8>,
    deliveries: BTreeMap<u64, (u64, (Rank, u64))>,
    decisions: BTreeMap<Call, (u64, Outcome)>,
    /// In order of both.
    misses: Vec<(u64, Call)>,
    /// Of deliveries, and of choices.
    forecasts: [Vec<(u64, Forecast)>; 2],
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
            match receipt {
                Receipt::Delivery { source, sequence, receive } => {
                    self.deliveries.insert(receive, (end, (source, sequence)));
                }
                Receipt::Decided { call, outcome } => drop(self.decisions.insert(call, (end, outcome))),
                Receipt::Missed { through } if self.misses.last().is_none_or(|&(_, last)| last < through) => {
                    self.misses.push((end, through));
                }
                Receipt::Forecast(forecast) => {
                    let kind = match forecast.outcomes {
                        Outcomes::Deliveries { .. } => 0,
                        Outcomes::Choices { .. } => 1,
                    };
                    self.forecasts[kind].push((end, forecast));
                }
                _ => {}
            }
        }
    }

    /// Where the statement of `sight` ends, unless there is none or it says something else.
    /// `letters` gives what any incarnation of a source has sent under a sequence number.
    pub fn of<'a>(&self, sight: &Sight, letters: impl Fn(Rank, u64) -> &'a [Letter]) -> Option<u64> {
        let (end, is_true) = match *sight {
            Sight::Delivery { receive, letter } => {
                let (end, (source, sequence)) = self.deliveries.get(&receive).copied().or_else(|| {
                    let (end, forecast) = self.in_force(0, receive)?;
                    Some((end, forecast.message_for(receive)?))
                })?;
                (end, letters(source, sequence).contains(&letter))
            }
            Sight::Answer { call, choice, ref outcome, of } => match self.decisions.get(&call) {
                Some((end, stated)) => (*end, stated == outcome),
                None => {
                    let in_order = [Outcome::One(0), Outcome::Several((0..of as u32).collect())];
                    (self.in_force(1, choice?)?.0, in_order.contains(outcome))
                }
            },
            Sight::Probed { call, letter } => {
                let &(end, Outcome::Probed { source, sequence }) = self.decisions.get(&call)? else {
                    return None;
                };
                let gist = |it: &Letter| (it.peer, it.context, it.tag, it.payload.position);
                (end, letters(source, sequence).iter().any(|sent| gist(sent) == gist(&letter)))
            }
            Sight::Miss(call) => (self.miss(call)?, !self.decisions.contains_key(&call)),
        };
        is_true.then_some(end)
    }

    /// For the tally: what a forecast had to do with a sight that is stated.
    pub fn part_of_forecast(&self, sight: &Sight) -> Option<&'static str> {
        let (kind, index, has_receipt) = match *sight {
            Sight::Delivery { receive, .. } => (0, receive, self.deliveries.contains_key(&receive)),
            Sight::Answer { call, choice, .. } => (1, choice?, self.decisions.contains_key(&call)),
            Sight::Probed { .. } | Sight::Miss(_) => return None,
        };
        let foreseen = ["foreseen deliveries", "foreseen choices"];
        let corrected = ["corrected deliveries", "corrected choices"];
        self.in_force(kind, index).map(|_| if has_receipt { corrected[kind] } else { foreseen[kind] })
    }

    fn miss(&self, call: Call) -> Option<u64> {
        Some(self.misses.get(self.misses.partition_point(|&(_, through)| through < call))?.0)
    }

    fn in_force(&self, kind: usize, index: u64) -> Option<(u64, &Forecast)> {
        let (end, latest) = self.forecasts[kind].iter().rfind(|(_, forecast)| forecast.first <= index)?;
        latest.covers(index).then_some((*end, latest))
    }
}
