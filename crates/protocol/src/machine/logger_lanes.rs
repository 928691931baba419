//! Which [logger lanes](crate::lane::Asks) may exist. The driver asks before it makes one, and again in each round.

use super::Machine;
use crate::{IncarnationId, MachineId};

impl Machine {
    /// The machines of which a rank here may ask any k-1, in order of preference. With this one, those are k loggers of
    /// its replica set, and so no rack has them all.
    pub fn loggers_to_ask(&self, id: IncarnationId) -> impl Iterator<Item = MachineId> + Clone {
        let is_fit = self.hosted_rank(id.rank).is_some_and(|it| it.may_use_logger_lanes())
            && !self.roster.has_replaced(id);
        let set = self.roster.placement(id.rank).and_then(|it| it.sets.last());
        let members = set.map(|set| set.loggers(self.config.replicas));
        let members = members.filter(|it| is_fit && it.contains(&self.config.me)).unwrap_or_default();
        let is_well =
            |member: &MachineId| !self.roster.is_lost(*member) && !self.roster.gray.contains_key(member);
        members.iter().copied().filter(move |member| *member != self.config.me && is_well(member))
    }

    /// Whether ranks here may answer this incarnation. The machine has its lanes [sealed](super::Rings::seal_logged)
    /// before a successor hears anything from here.
    pub fn may_answer(&self, asker: IncarnationId) -> bool {
        !self.roster.has_replaced(asker)
            && self.replicas.get(&asker.rank).is_none_or(|it| !it.has_sealed(asker.incarnation))
    }
}
