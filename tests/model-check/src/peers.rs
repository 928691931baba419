//! Checks that a recovery need ask only some machines for the receipts that were [carried](regrow_protocol::carry).
//!
//! A rank has its loggers note a machine, its *peer*, before it carries anything there. A gather then asks **the peers and the
//! loggers of every rank that has been lost since the last sweep**. Unlike the other checks this one drives no code of the
//! protocol, and so reaches more machines and losses than the scenarios of carrying.
//!
//! Each machine has one rank, and the next k-1 machines are its loggers. Rank 0 has made one receipt, which stands for any.
//! Ranks pass it to whom they like. A machine that is lost runs on as a zombie, and is shut out only by those that were asked.

use crate::explore::{self, Explored, Model};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Only the peers and loggers of the rank that is being recovered are asked.
    AsksOnlyItsOwnPeers,
    SkipsLoggers,
    CarriesBeforeNaming,
    /// A lost rank's peers are forgotten once it has been started again.
    ForgetsPeersBeforeSweep,
}

#[derive(Clone, Copy, Debug)]
pub struct Carriers {
    pub machines: u8,
    pub k: u8,
    /// How many payloads may be sent in all.
    pub sends: u8,
    pub bug: Option<Bug>,
}

/// One bit for each machine.
type Set = u8;

#[derive(Clone, Debug, Default, Hash)]
pub struct State {
    /// Those whose ranks have acted on the receipt, and those whose saved receipts depend on it.
    dependents: Set,
    saved_dependents: Set,
    holders: Set,
    /// For each rank: the holders that it knows of, and its peers.
    known: [Set; 6],
    peers: [Set; 6],
    /// From, to, and the holders in the frame. There are none if the receipt was safe, and was left out.
    in_flight: Option<(u8, u8, Set)>,
    sent: u8,
    lost: Set,
    restarted: Set,
    /// Those that the gather has asked, once it has ended without finding the receipt.
    asked_in_vain: Option<Set>,
    is_recovered: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Send(u8, u8),
    Receive,
    /// The rank saves a receipt that depends on the carried one, which therefore goes to its loggers too.
    Save(u8),
    Lose(u8),
    Restart(u8),
    Gather,
}

impl Carriers {
    pub fn search(&self) -> Result<Explored, String> {
        let start = State { dependents: 1, holders: 1, known: [1, 0, 0, 0, 0, 0], ..State::default() };
        explore::search(self, start, self.bug.is_some())
    }

    fn loggers(&self, rank: u8) -> Set {
        (0..self.k).map(|nth| 1 << ((rank + nth) % self.machines)).sum()
    }

    fn asked(&self, state: &State) -> Set {
        let unswept = match self.bug {
            Some(Bug::AsksOnlyItsOwnPeers) => 1,
            Some(Bug::ForgetsPeersBeforeSweep) => state.lost & !state.restarted,
            _ => state.lost,
        };
        let loggers = |rank| if self.bug == Some(Bug::SkipsLoggers) { 0 } else { self.loggers(rank) };
        let ranks = (0..self.machines).filter(|rank| unswept >> rank & 1 == 1);
        ranks.fold(0, |all, rank| all | state.peers[usize::from(rank)] | loggers(rank)) & !state.lost
    }
}

impl Model for Carriers {
    type State = State;
    type Action = Action;

    fn actions(&self, state: &State) -> Vec<Action> {
        let each = |from| {
            let sends =
                (0..self.machines).filter(move |&to| to != from).map(move |to| Action::Send(from, to));
            sends.chain([Action::Save(from), Action::Lose(from), Action::Restart(from)])
        };
        let all = (0..self.machines).flat_map(each).chain([Action::Receive, Action::Gather]);
        all.filter(|_| !state.is_recovered).collect()
    }

    fn after(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, has) = (state.clone(), |set: Set, machine: u8| set >> machine & 1 == 1);
        match action {
            Action::Send(from, to) => {
                // A zombie's loggers have been sealed, so it can name nobody.
                let may_name = !has(state.lost, from);
                let is_named = has(state.peers[usize::from(from)], to);
                let may_carry = is_named || may_name || self.bug == Some(Bug::CarriesBeforeNaming);
                (has(state.dependents, from)
                    && may_carry
                    && state.in_flight.is_none()
                    && state.sent < self.sends)
                    .then_some(())?;
                next.peers[usize::from(from)] |= Set::from(may_name) << to;
                let known = state.known[usize::from(from)];
                next.in_flight = Some((from, to, if known.count_ones() < self.k.into() { known } else { 0 }));
                next.sent += 1;
            }
            Action::Receive => {
                let (from, to, holders) = next.in_flight.take()?;
                if !(has(state.lost, from) && state.asked_in_vain.is_some_and(|asked| has(asked, to))) {
                    next.dependents |= 1 << to;
                    next.holders |= Set::from(holders != 0) << to;
                    next.known[usize::from(to)] |= if holders == 0 { Set::MAX } else { holders | 1 << to };
                }
            }
            Action::Save(rank) => {
                // Rank 0 would save the receipt itself, after which nothing can go wrong.
                let is_able = rank > 0 && has(state.dependents & !state.lost & !state.saved_dependents, rank);
                is_able.then_some(())?;
                next.saved_dependents |= 1 << rank;
                if state.known[usize::from(rank)].count_ones() < self.k.into() {
                    next.holders |= self.loggers(rank);
                    next.known[usize::from(rank)] = Set::MAX;
                }
            }
            Action::Lose(machine) => {
                (!has(state.lost, machine) && state.lost.count_ones() + 1 < self.k.into()).then_some(())?;
                next.lost |= 1 << machine;
            }
            Action::Restart(rank) => {
                (rank > 0 && has(state.lost & !state.restarted, rank)).then_some(())?;
                next.restarted |= 1 << rank;
            }
            Action::Gather => {
                (has(state.lost, 0) && state.asked_in_vain.is_none()).then_some(())?;
                let asked = self.asked(state);
                next.is_recovered = asked & state.holders != 0;
                next.asked_in_vain = (!next.is_recovered).then_some(asked);
            }
        }
        Some(next)
    }

    fn is_fault(&self, action: Action) -> bool {
        matches!(action, Action::Lose(_))
    }

    fn check(&self, state: &State) -> Result<(), String> {
        let orphans = state.dependents & !state.lost | state.saved_dependents;
        if state.asked_in_vain.is_some() && orphans != 0 {
            return Err(format!(
                "the machines {orphans:#b} depend on a receipt that the gather did not find"
            ));
        }
        Ok(())
    }

    fn is_finished(&self, state: &State) -> bool {
        state.lost & 1 == 0 || state.is_recovered || state.asked_in_vain.is_some()
    }
}
