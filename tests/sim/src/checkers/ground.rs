//! New ground is new: once a restarted rank has stopped following forecasts, it has sent all that any
//! predecessor has shipped, or ever will as a zombie.
//!
//! Otherwise the history would be one only by luck, if the rank happened to choose as its predecessor did.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::{Destination, IncarnationId, ORIGIN, Rank};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Ground {
    lives: BTreeMap<IncarnationId, Streams>,
}

#[derive(Default)]
struct Streams {
    shipped: BTreeMap<Rank, u64>,
    /// Stands still once the ground is new.
    replayed: BTreeMap<Destination, u64>,
    is_on_new_ground: bool,
}

impl Ground {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            _ if common.diverges => {}
            Fact::Started { incarnation_id, tails, .. } => {
                self.of(incarnation_id).replayed = tails.iter().map(|tail| (tail.stream, tail.end)).collect();
            }
            Fact::Appended { incarnation_id, to, at, bytes }
                if incarnation_id.incarnation > 0 && !self.of(incarnation_id).is_on_new_ground =>
            {
                self.of(incarnation_id).replayed.insert(to, at + bytes.len() as u64);
            }
            Fact::NewGround(incarnation_id) => {
                self.of(incarnation_id).is_on_new_ground = true;
                let earlier =
                    self.lives.range(IncarnationId { incarnation: 0, ..incarnation_id }..incarnation_id);
                for (&earlier, streams) in earlier {
                    streams.shipped.iter().try_for_each(|(&to, &end)| self.check(earlier, to, end))?;
                }
            }
            Fact::Shipped { incarnation_id, to: Destination::Rank(to), at, bytes, .. } => {
                let shipped = self.of(incarnation_id).shipped.entry(to).or_default();
                *shipped = (at + bytes.len() as u64).max(*shipped);
                self.check(incarnation_id, to, at + bytes.len() as u64)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn check(&self, incarnation_id: IncarnationId, to: Rank, shipped: u64) -> Verdict {
        let later = self
            .lives
            .range(incarnation_id..)
            .skip(1)
            .take_while(|(later, _)| later.rank == incarnation_id.rank);
        for (later, streams) in later.filter(|(_, streams)| streams.is_on_new_ground) {
            let replayed = *streams.replayed.get(&Destination::Rank(to)).unwrap_or(&ORIGIN);
            ensure!(
                shipped <= replayed,
                "{incarnation_id:?} shipped up to {shipped} to rank {to}, and {later:?} broke new ground at {replayed}"
            );
        }
        Ok(())
    }

    fn of(&mut self, incarnation_id: IncarnationId) -> &mut Streams {
        self.lives.entry(incarnation_id).or_default()
    }
}
