//! An archive is a state that the whole job was in, and each change to a file knows which side of it it is on.
//!
//! A rank reaches the cut when it captures, or earlier if it is isolated. In between it may learn and change nothing.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::machine::Manifest;
use regrow_protocol::{CheckpointId, Destination, Incarnation, IncarnationId, ORIGIN, Rank, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Cut {
    /// Counts captures and changes, which may share an instant.
    order: u64,
    captures: BTreeMap<(Rank, Incarnation, u64), u64>,
    /// Who made each change, when, and which cut it was told had been passed.
    changes: Vec<(IncarnationId, u64, u64)>,
    latest: u64,
    /// When each rank was isolated for each archive.
    isolations: BTreeMap<(IncarnationId, u64), u64>,
    /// Until when each rank's latest child runs.
    children: BTreeMap<IncarnationId, Time>,
}

impl Cut {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        self.order += 1;
        match *fact {
            _ if common.scenario.archive_every.is_none() => {}
            Fact::Pinned { id, .. } => {
                self.captures.insert((id.rank, id.incarnation, id.number), self.order);
            }
            Fact::RanChild { incarnation_id, until } => drop(self.children.insert(incarnation_id, until)),
            Fact::Isolated { incarnation_id, archive } => {
                let has_child = self.children.get(&incarnation_id).is_some_and(|&until| common.now < until);
                ensure!(
                    !has_child,
                    "a child of {incarnation_id:?} goes on changing files as if archive {archive} were to come"
                );
                self.isolations.insert((incarnation_id, archive), self.order);
            }
            Fact::Leased { incarnation_id, cut, .. } if common.is_current(incarnation_id) => {
                ensure!(
                    cut >= self.latest,
                    "{incarnation_id:?} changed a file as if archive {} were to come",
                    self.latest
                );
                self.changes.push((incarnation_id, self.order, cut));
            }
            Fact::Archived { number, parts } => {
                self.latest = self.latest.max(number);
                self.check_changes(number, parts)?;
                check_streams(parts)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn check_changes(&self, number: u64, parts: &[(CheckpointId, &Manifest)]) -> Verdict {
        let captured = |id: CheckpointId| self.captures[&(id.rank, id.incarnation, id.number)];
        let reached = |id: CheckpointId| {
            let incarnation_id = IncarnationId { rank: id.rank, incarnation: id.incarnation };
            self.isolations.get(&(incarnation_id, number)).copied().unwrap_or(u64::MAX).min(captured(id))
        };
        let last = parts.iter().map(|&(id, _)| reached(id)).max().unwrap_or(0);
        for &(incarnation_id, at, cut) in &self.changes {
            let own = parts[incarnation_id.rank as usize].0;
            ensure!(
                if cut < number { at < reached(own) } else { at > last.max(captured(own)) },
                "{incarnation_id:?} changed a file, marked with cut {cut}, in the midst of the captures for archive {number}"
            );
        }
        Ok(())
    }
}

fn check_streams(parts: &[(CheckpointId, &Manifest)]) -> Verdict {
    for &(sender, manifest) in parts {
        for &(receiver, Manifest { taken, exit, .. }) in parts {
            let tail = manifest.tails.iter().find(|tail| tail.stream == Destination::Rank(receiver.rank));
            let (base, end) = tail.map_or((ORIGIN, ORIGIN), |tail| (tail.base.position, tail.end));
            let taken = taken
                .iter()
                .find(|&&(from, _)| from == sender.rank)
                .map_or(ORIGIN, |(_, mark)| mark.position);
            ensure!(base <= taken || exit.is_some(), "{receiver:?} needs bytes that {sender:?} has left out");
            // A restarted sender may still be following the forecasts by which its predecessor sent them.
            ensure!(
                taken <= end || sender.incarnation > 0,
                "{receiver:?} has what was sent after {sender:?}"
            );
        }
    }
    Ok(())
}
