//! The machines that hold the job back at present, and what is being done about that.

use crate::words::story::{names, ranks};
use regrow_control::What;
use regrow_protocol::Rank;
use regrow_protocol::roster::Roster;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, Serialize)]
pub struct Imbalance<'a> {
    /// Those that have ranks of another machine's beside their own.
    crowded_machines: BTreeSet<&'a str>,
    /// Each with its speed, in percent of the others'.
    slow_machines: BTreeMap<&'a str, u32>,
    moving: Vec<Move<'a>>,
}

#[derive(Serialize)]
struct Move<'a> {
    rank: Rank,
    to: &'a str,
}

impl<'a> Imbalance<'a> {
    pub fn of(roster: &'a Roster) -> Imbalance<'a> {
        let crowded = roster.occupancies().into_iter().filter(|(_, it)| !it.guests.is_empty());
        Imbalance {
            crowded_machines: crowded.map(|(id, _)| roster.name(id)).collect(),
            slow_machines: roster
                .balance
                .slow
                .iter()
                .map(|(&id, &percent)| (roster.name(id), percent))
                .collect(),
            moving: roster
                .balance
                .moves
                .iter()
                .map(|(&rank, &to)| Move { rank, to: roster.name(to) })
                .collect(),
        }
    }

    pub fn lines(&self) -> Vec<String> {
        let slow = self
            .slow_machines
            .iter()
            .map(|(&name, &percent)| What::MachineSlow { machine: name.into(), percent });
        let crowded = (!self.crowded_machines.is_empty())
            .then(|| format!("crowded with other machines' ranks: {}", names(self.crowded_machines.clone())));
        let (moving, to) = self.moving.iter().map(|it| (it.rank, it.to)).unzip();
        let moving = (!self.moving.is_empty()).then(|| format!("moving {} to {}", ranks(&moving), names(to)));
        slow.map(|what| what.to_string()).chain(crowded).chain(moving).collect()
    }
}
