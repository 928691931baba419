//! Which rank waits for which, and which of them can never go on. Pure.

use super::units::duration;
use super::{count, story};
use regrow_job::{RankReport, Wait};
use regrow_protocol::Rank;
use regrow_protocol::rank::{Blocked, Need};
use regrow_protocol::roster::Roster;
use std::collections::{BTreeMap, BTreeSet};

/// No message that has left its sender takes so long, unless a machine or a link has failed.
const STUCK_AFTER_MS: u64 = 15_000;
const MOST_LINES: usize = 6;

/// A rank that is in neither is taken to be computing.
#[derive(Default)]
pub struct WaitGraph {
    pub ranks: u32,
    pub waits: BTreeMap<Rank, Wait>,
    pub exited: BTreeSet<Rank>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Deadlock {
    pub ranks: BTreeSet<Rank>,
    /// Each waits for the next, and the last for the first or for one that has exited.
    pub cycle: Vec<Rank>,
}

impl WaitGraph {
    pub fn of<'a>(roster: &Roster, reports: impl Iterator<Item = &'a RankReport>) -> WaitGraph {
        let ranks = roster.ranks.len() as u32;
        let is_live =
            |it: &&RankReport| roster.placement(it.rank).is_some_and(|now| now.incarnation == it.incarnation);
        WaitGraph {
            ranks,
            waits: reports.filter(is_live).filter_map(|it| Some((it.rank, it.wait.clone()?))).collect(),
            exited: (0..ranks).filter(|&rank| roster.ranks[rank as usize].exit.is_some()).collect(),
        }
    }

    pub fn deadlock(&self) -> Option<Deadlock> {
        let stuck = self.stuck();
        // The odd one out is the likeliest culprit, as when all others are in a collective.
        let start = *self.by_call(&stuck).first()?.1.first()?;
        let next = |rank: Rank| {
            let mut peers = self.needs(rank).iter().filter_map(|need| match need.peer() {
                Some(peer) => stuck.get(&peer),
                None => stuck.iter().find(|&&other| other != rank),
            });
            peers.next().copied()
        };
        let (mut cycle, mut seen) = (vec![start], BTreeMap::from([(start, 0)]));
        while let Some(peer) = next(cycle[cycle.len() - 1]) {
            if let Some(first) = seen.insert(peer, cycle.len()) {
                cycle.drain(..first);
                break;
            }
            cycle.push(peer);
        }
        Some(Deadlock { ranks: stuck, cycle })
    }

    /// The ranks from which no chain of waits leads to one that may yet act.
    fn stuck(&self) -> BTreeSet<Rank> {
        let is_long = |wait: &Wait| {
            let is_blocked = wait.blocked.as_ref().is_some_and(|it| !it.is_polling && !it.needs.is_empty());
            is_blocked && wait.ms >= STUCK_AFTER_MS && !wait.has_held_sends
        };
        let mut stuck = BTreeSet::from_iter(self.waits.iter().filter(|it| is_long(it.1)).map(|it| *it.0));
        let mut waiters = BTreeMap::<Option<Rank>, Vec<Rank>>::new();
        for &rank in &stuck {
            self.needs(rank).iter().for_each(|need| waiters.entry(need.peer()).or_default().push(rank));
        }
        let mut free =
            Vec::from_iter((0..self.ranks).filter(|it| !stuck.contains(it) && !self.exited.contains(it)));
        while let Some(rank) = free.pop() {
            let freed = [Some(rank), None].into_iter().filter_map(|peer| waiters.remove(&peer)).flatten();
            free.extend(freed.filter(|waiter| stuck.remove(waiter)));
        }
        stuck
    }

    fn needs(&self, rank: Rank) -> &[Need] {
        self.waits[&rank].blocked.as_ref().map_or(&[], |blocked| &blocked.needs)
    }

    /// The rarest call first.
    fn by_call(&self, ranks: &BTreeSet<Rank>) -> Vec<(&str, BTreeSet<Rank>)> {
        let mut calls = BTreeMap::<&str, BTreeSet<Rank>>::new();
        for rank in ranks {
            self.waits[rank]
                .blocked
                .iter()
                .for_each(|it| _ = calls.entry(&it.call).or_default().insert(*rank));
        }
        let mut calls = Vec::from_iter(calls);
        calls.sort_by_key(|(_, ranks)| ranks.len());
        calls
    }

    pub fn report(&self, Deadlock { ranks, cycle }: &Deadlock) -> Vec<String> {
        let mut lines =
            vec![format!("deadlock: {} of {} can never go on", count(ranks.len(), "rank"), self.ranks)];
        lines.extend(cycle.iter().take(MOST_LINES).map(|&rank| format!("  {}", self.sentence(rank))));
        lines.extend(
            (cycle.len() > MOST_LINES)
                .then(|| format!("  and so on, through {}", count(cycle.len(), "rank"))),
        );
        let calls = self.by_call(ranks).into_iter().take(MOST_LINES).filter(|_| ranks.len() > cycle.len());
        lines.extend(calls.map(|(call, ranks)| format!("  in {call}: {}", story::ranks(&ranks))));
        lines
    }

    /// For a rank that waits.
    pub fn sentence(&self, rank: Rank) -> String {
        let Wait { awaited, blocked, ms, has_held_sends } = &self.waits[&rank];
        let held =
            if *has_held_sends { "; its own sends wait for its loggers, or are on their way" } else { "" };
        let Some(Blocked { call, needs, is_polling }) = blocked else {
            return format!("rank {rank} waits for {}{held}", awaited.name());
        };
        let needs = match needs[..] {
            [] => "room in its sender log".into(),
            _ => Vec::from_iter(needs.iter().map(|&need| self.need(need))).join(" or "),
        };
        let verb = if *is_polling { "polled" } else { "waited" };
        format!("rank {rank} has {verb} {} in {call} for {needs}{held}", duration(*ms))
    }

    fn need(&self, need: Need) -> String {
        let peer = need.peer().map_or("any rank".into(), |peer| format!("rank {peer}"));
        let exited =
            if need.peer().is_some_and(|it| self.exited.contains(&it)) { ", which has exited" } else { "" };
        match need {
            Need::Message { tag: Some(tag), .. } => format!("{peer} (tag {tag}){exited}"),
            Need::Message { .. } => format!("{peer}{exited}"),
            Need::Receive { .. } => format!("a receive by {peer}{exited}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::lateness::Awaited;

    /// Each rank's call, and the ranks that could end it. A negative one is a wildcard.
    fn graph(ranks: u32, waits: &[(&str, &[i32])]) -> WaitGraph {
        let wait = |&(call, peers): &(&str, &[i32])| {
            let needs =
                peers.iter().map(|&it| Need::Message { from: it.try_into().ok(), tag: None }).collect();
            let blocked = Some(Blocked { call: call.into(), needs, is_polling: call == "Test" });
            Wait { awaited: Awaited::Message, blocked, ms: STUCK_AFTER_MS, has_held_sends: false }
        };
        WaitGraph { ranks, waits: (0..).zip(waits.iter().map(wait)).collect(), ..WaitGraph::default() }
    }

    #[test]
    fn a_deadlock_begins_with_the_odd_rank_out_and_leaves_out_those_that_only_queue_behind_it() {
        let graph = graph(4, &[("Barrier", &[1]), ("Barrier", &[2]), ("Recv", &[1])]);
        let deadlock = graph.deadlock().unwrap();
        assert_eq!(deadlock, Deadlock { ranks: [0, 1, 2].into(), cycle: vec![2, 1] });
        assert!(graph.report(&deadlock)[1].ends_with("s in Recv for rank 1"));
    }

    #[test]
    fn a_wait_that_a_computing_or_polling_rank_could_end_is_no_deadlock() {
        assert_eq!(graph(3, &[("Recv", &[1]), ("Waitany", &[0, 2])]).deadlock(), None);
        assert_eq!(graph(3, &[("Recv", &[1]), ("Recv", &[-1])]).deadlock(), None);
        assert_eq!(graph(2, &[("Recv", &[1]), ("Test", &[0])]).deadlock(), None);
        assert!(graph(2, &[("Recv", &[1]), ("Recv", &[-1])]).deadlock().is_some());
    }

    #[test]
    fn a_short_wait_or_a_held_send_is_no_deadlock() {
        for change in [|it: &mut Wait| it.ms -= 1, |it: &mut Wait| it.has_held_sends = true] {
            let mut graph = graph(2, &[("Recv", &[1]), ("Recv", &[0])]);
            change(graph.waits.get_mut(&1).unwrap());
            assert_eq!(graph.deadlock(), None);
        }
    }

    #[test]
    fn a_wait_for_a_rank_that_has_exited_is_a_deadlock() {
        let graph = WaitGraph { exited: [1].into(), ..graph(2, &[("Recv", &[1])]) };
        assert!(graph.report(&graph.deadlock().unwrap())[1].ends_with("rank 1, which has exited"));
    }
}
