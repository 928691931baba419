//! Tells many events of one kind in one line. A rack's loss is an event for each machine, and three for each rank.

use crate::words::{count, spans};
use regrow_control::{Event, What, explain_stop};
use regrow_protocol::Rank;
use std::collections::BTreeSet;
use std::mem::discriminant;

/// So many events of a kind are told one by one.
const FEW_EVENTS: usize = 4;
/// So many names, or runs of names, are given in full.
const FEW_NAMES: usize = 8;
/// Events that are further apart are not told together.
const EPISODE_GAP_MS: u64 = 10_000;

/// The lines for `events`, each with the event that dates it, in order.
pub fn condense(events: &[Event]) -> Vec<(&Event, String)> {
    let mut lines = Vec::new();
    for episode in events.chunk_by(is_same_episode) {
        let mut rest: Vec<&Event> = episode.iter().collect();
        while let Some(&first) = rest.first() {
            let alike: Vec<_> = rest.extract_if(.., |event| are_alike(&event.what, &first.what)).collect();
            match first.what {
                _ if alike.len() <= FEW_EVENTS => lines.extend(alike.iter().map(|&it| (it, line(&it.what)))),
                What::RankCaughtUp { .. } | What::Waiting { .. } => {
                    lines.push((alike[alike.len() - 1], summary(&alike)))
                }
                _ => lines.push((first, summary(&alike))),
            }
        }
    }
    lines.sort_by_key(|(event, _)| event.number);
    lines
}

/// The lines for the ranks that are stopped at present.
pub fn stops(stopped: impl Iterator<Item = What>) -> Vec<String> {
    let events = Vec::from_iter(stopped.map(|what| Event { number: 0, unix_ms: 0, what }));
    condense(&events).into_iter().map(|(_, line)| line).collect()
}

pub fn line(what: &What) -> String {
    let mut what = what.clone();
    if let What::Waiting { machines, .. }
    | What::DrainBegun { machines }
    | What::CopiesSpread { machines }
    | What::MachinesCrowded { machines }
    | What::DrainCalledOff { machines, .. }
    | What::Rehearsal { machines, .. } = &mut what
        && !machines.is_empty()
    {
        *machines = vec![names(machines.iter().map(String::as_str).collect())];
    }
    let named = |machines: &[String]| names(machines.iter().map(String::as_str).collect());
    match &what {
        What::MoveBegun { ranks: moving, from, to } => {
            format!(
                "relieving {}: moving {} to {}",
                named(from),
                ranks(&moving.iter().copied().collect()),
                named(to)
            )
        }
        _ => what.to_string(),
    }
}

pub fn is_same_episode(a: &Event, b: &Event) -> bool {
    is_common(&a.what) && is_common(&b.what) && b.unix_ms.saturating_sub(a.unix_ms) <= EPISODE_GAP_MS
}

/// The kinds that come by the hundred.
pub fn is_common(what: &What) -> bool {
    rank_of(what).is_some() || machine_of(what).is_some() || matches!(what, What::Waiting { .. })
}

fn are_alike(a: &What, b: &What) -> bool {
    match (a, b) {
        (What::MachineLost { reason: a, .. }, What::MachineLost { reason: b, .. }) => a == b,
        (What::RankStopped { by: a, .. }, What::RankStopped { by: b, .. }) => a == b,
        _ => discriminant(a) == discriminant(b),
    }
}

fn summary(alike: &[&Event]) -> String {
    let whats = || alike.iter().map(|event| &event.what);
    let (machines, ranks) =
        (BTreeSet::from_iter(whats().filter_map(machine_of)), whats().filter_map(rank_of));
    let (number, ranks) = (count(machines.len(), "machine"), self::ranks(&ranks.collect()));
    match &alike[0].what {
        What::MachineLost { reason, .. } => {
            let rack = common_rack(whats().filter_map(rack_of))
                .map_or(String::new(), |rack| format!(" of rack {rack}"));
            format!("{number}{rack} are lost ({}), each because {reason}", names(machines))
        }
        What::MachineJoined { .. } => format!("{number} joined ({})", names(machines)),
        What::MachineSignalled { signal, .. } => {
            format!("the daemons of {number} got {signal}, and exit ({})", names(machines))
        }
        What::RankRestarted { .. } => restarts(alike.iter().copied()),
        What::RankMoved { .. } => moves(alike.iter().copied()),
        What::MachineDrained { .. } => {
            format!("{number} are drained, and have left the job ({})", names(machines))
        }
        What::RankRestored { .. } => format!("{ranks} are restored, and replay"),
        What::RankCaughtUp { .. } => format!("{ranks} have caught up"),
        What::RankAwaitedLease { .. } => {
            format!("{ranks} have waited for their predecessors' leases on files to end")
        }
        What::RankStopped { by, .. } => {
            let (cause, remedy) = explain_stop(*by, "PID");
            format!(
                "{ranks} on {} are stopped {cause}, and the ranks that need them wait. \
                 {remedy}, for each that `regrow status` shows as stopped",
                names(machines)
            )
        }
        What::RankContinued { .. } => format!("{ranks} run again"),
        _ => line(&alike[alike.len() - 1].what),
    }
}

/// Which ranks `events` restart, where and why.
pub fn restarts<'a>(events: impl Iterator<Item = &'a Event>) -> String {
    let (mut restarted, mut machines, mut reasons) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for event in events {
        if let What::RankRestarted { rank, machine, reason, .. } = &event.what {
            restarted.insert(*rank);
            machines.insert(machine.as_str());
            reasons.insert(reason.as_str());
        }
    }
    let first = Vec::from_iter(reasons.iter().copied().take(FEW_EVENTS / 2)).join("; ");
    let why = match reasons.len().saturating_sub(FEW_EVENTS / 2) {
        0 => first,
        _ if reasons.iter().all(|reason| reason.ends_with(" was lost")) => {
            "their machines were lost".to_owned()
        }
        more => format!("{first}; and {more} more"),
    };
    format!("restarting {} on {}: {why}", ranks(&restarted), names(machines))
}

fn moves<'a>(events: impl Iterator<Item = &'a Event>) -> String {
    let (moved, machines): (BTreeSet<Rank>, _) = events
        .filter_map(|event| match &event.what {
            What::RankMoved { rank, machine, .. } => Some((*rank, machine.as_str())),
            _ => None,
        })
        .unzip();
    format!("{} move to {}", ranks(&moved), names(machines))
}

pub fn ranks(ranks: &BTreeSet<Rank>) -> String {
    let listed = spans(ranks.iter().copied());
    match (ranks.len(), listed.split(", ").count()) {
        (1, _) => format!("rank {listed}"),
        (_, ..=FEW_NAMES) => format!("ranks {listed}"),
        (all, _) => {
            format!("{all} ranks ({}, ...)", Vec::from_iter(listed.split(", ").take(FEW_NAMES)).join(", "))
        }
    }
}

/// Many are shortened to runs, as in "n8 to n39, n512".
pub fn names(names: BTreeSet<&str>) -> String {
    let split = |name: &str| {
        let (stem, digits) = name.split_at(name.trim_end_matches(|c: char| c.is_ascii_digit()).len());
        (stem.to_owned(), digits.parse::<u64>().ok())
    };
    let mut names: Vec<_> = names.into_iter().map(|name| (split(name), name)).collect();
    names.sort();
    let are_many = names.len() > FEW_NAMES;
    let runs = names.chunk_by(|((a, m), _), ((b, n), _)| {
        are_many && a == b && m.zip(*n).is_some_and(|(m, n)| m.checked_add(1) == Some(n))
    });
    let told = runs.clone().take(FEW_NAMES).map(|run| match run {
        [(_, first), (_, second)] => format!("{first}, {second}"),
        [(_, first), .., (_, last)] => format!("{first} to {last}"),
        _ => run[0].1.to_owned(),
    });
    let untold: usize = runs.skip(FEW_NAMES).map(<[_]>::len).sum();
    Vec::from_iter(told.chain((untold > 0).then(|| format!("and {untold} more")))).join(", ")
}

/// The rack that all of several machines are in.
pub fn common_rack<'a>(mut racks: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let (first, second) = (racks.next()?, racks.next()?);
    (first == second && !first.is_empty() && racks.all(|rack| rack == first)).then_some(first)
}

fn rack_of(what: &What) -> Option<&str> {
    if let What::MachineLost { rack, .. } = what { Some(rack) } else { None }
}

fn rank_of(what: &What) -> Option<Rank> {
    match *what {
        What::RankRestarted { rank, .. }
        | What::RankMoved { rank, .. }
        | What::RankRestored { rank, .. }
        | What::RankStopped { rank, .. }
        | What::RankContinued { rank }
        | What::RankAwaitedLease { rank, .. }
        | What::RankCaughtUp { rank, .. } => Some(rank),
        _ => None,
    }
}

fn machine_of(what: &What) -> Option<&str> {
    match what {
        What::MachineLost { machine, .. }
        | What::MachineJoined { machine, .. }
        | What::MachineSignalled { machine, .. }
        | What::RankStopped { machine, .. }
        | What::MachineDrained { machine } => Some(machine),
        _ => None,
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// The machines from m8 on are lost in two decisions, with their eight ranks each.
    pub fn loss_of(machines: u32) -> Vec<Event> {
        let (mut story, ranks) = (vec![What::Started { ranks: 4096, machines: 544 }], 64..64 + 8 * machines);
        for lost in Vec::from_iter(8..8 + machines).chunks(20) {
            story.extend(lost.iter().map(|n| What::MachineLost {
                machine: format!("m{n}"),
                rack: "r1".into(),
                reason: "it was silent".into(),
                silent_ms: 3000,
            }));
            story.extend(lost.iter().flat_map(|n| 8 * n..8 * n + 8).map(|rank| What::RankRestarted {
                rank,
                incarnation: 1,
                machine: format!("m{}", 504 + rank / 8),
                reason: format!("m{} was lost", rank / 8),
            }));
        }
        for rank in ranks {
            story.push(What::RankRestored { rank, incarnation: 1, checkpoint: 2 });
            story.push(What::RankCaughtUp { rank, incarnation: 1 });
        }
        story.push(What::RedundancyRestored { can_lose: 2 });
        (1..).zip(story).map(|(number, what)| Event { number, unix_ms: number, what }).collect()
    }

    #[test]
    fn a_rack_takes_no_more_lines_than_a_machine() {
        let lines = |events: Vec<Event>| Vec::from_iter(condense(&events).into_iter().map(|(_, line)| line));
        assert_eq!(
            lines(loss_of(32))[1..5],
            [
                "32 machines of rack r1 are lost (m8 to m39), each because it was silent",
                "restarting ranks 64-319 on m512 to m543: their machines were lost",
                "ranks 64-319 are restored, and replay",
                "ranks 64-319 have caught up",
            ]
        );
        assert_eq!(lines(loss_of(1))[1], "machine m8 is lost: it was silent");
        assert_eq!([lines(loss_of(1)).len(), lines(loss_of(32)).len()], [6, 6]);
    }
}
