//! At most one incarnation of a rank may affect the world outside at a time, and never an earlier one again.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::{IncarnationId, Rank, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Leases {
    latest: BTreeMap<Rank, (IncarnationId, Time)>,
}

impl Leases {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        let &Fact::Leased { incarnation_id, until, .. } = fact else { return Ok(()) };
        let (holder, expiry) = self.latest.entry(incarnation_id.rank).or_insert((incarnation_id, until));
        ensure!(
            *holder == incarnation_id || *holder < incarnation_id && *expiry <= common.now,
            "{incarnation_id:?} got a lease at {:?}, and {holder:?} has had one until {expiry:?}",
            common.now
        );
        (*holder, *expiry) = (incarnation_id, until.max(*expiry));
        Ok(())
    }
}
