//! A receipt that a send on a lane had to wait for is inherited by every later incarnation.
//!
//! Logger lanes and holders make such a receipt safe before it is in any logger's log, so [`inherited`](super::inherited)
//! does not see it. As there, either the successor's start or a zombie's send may come first.

use super::copies::Copies;
use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::IncarnationId;
use std::collections::BTreeMap;

/// Positions count the bytes of the receipts that an incarnation has made itself.
#[derive(Default)]
pub struct Cleared {
    awaited: BTreeMap<IncarnationId, u64>,
    /// How much of them its latest successor has inherited, and which that is.
    bequests: BTreeMap<IncarnationId, (u64, IncarnationId)>,
}

impl Cleared {
    pub fn observe(
        &mut self,
        fact: &Fact,
        awaited: Option<(IncarnationId, u64)>,
        copies: &Copies,
        common: &Common,
    ) -> Verdict {
        if let Some((by, end)) = awaited {
            self.awaited.entry(by).and_modify(|known| *known = end.max(*known)).or_insert(end);
            self.check(by, copies, common)?;
        }
        let Fact::Started { incarnation_id: heir, .. } = *fact else { return Ok(()) };
        for (origin, [_, most]) in copies.inheritance(heir).into_iter().filter(|_| common.is_current(heir)) {
            self.bequests.insert(origin, (most, heir));
            self.check(origin, copies, common)?;
        }
        Ok(())
    }

    fn check(&self, origin: IncarnationId, copies: &Copies, common: &Common) -> Verdict {
        let Some((&awaited, &(inherited, heir))) = self.awaited.get(&origin).zip(self.bequests.get(&origin))
        else {
            return Ok(());
        };
        ensure!(
            awaited.min(copies.lasting(origin)) <= inherited
                || common.is_beyond_limits
                || !common.is_current(heir),
            "{origin:?} shipped bytes once its receipts were safe up to {awaited}, and {heir:?} inherited up to {inherited}"
        );
        Ok(())
    }
}
