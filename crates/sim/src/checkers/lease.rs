//! At most one incarnation of a rank may affect the world outside at a time, and never an earlier one again.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::{Life, Rank, Time};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Leases {
    latest: BTreeMap<Rank, (Life, Time)>,
}

impl Leases {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        let &Fact::Leased { life, until, .. } = fact else { return Ok(()) };
        let (holder, expiry) = self.latest.entry(life.rank).or_insert((life, until));
        ensure!(
            *holder == life || *holder < life && *expiry <= common.now,
            "{life:?} got a lease at {:?}, and {holder:?} has had one until {expiry:?}",
            common.now
        );
        (*holder, *expiry) = (life, until.max(*expiry));
        Ok(())
    }
}
