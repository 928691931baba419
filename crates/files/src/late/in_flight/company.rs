//! **Once another rank has changed what a call in flight would change, no look at the file can clear that call.**
//!
//! Only the call's own rank looks before it writes. The call may land between any two writes of another, and nobody knows what
//! those should have left. So the job gets a doubt, even if the machine has since been rebooted. The claims alone decide that.
//!
//! ```text
//! JOB/in-flight/.1f3a    a rank has dropped a claim of its own that met the call whose name has that key
//! ```

use super::{Watch, claims_of_leg, directory, is_of, records};
use crate::claims::{Action, CHILDREN, Claim, Log, Stage, key};
use regrow_sys::Role;
use regrow_sys::limits::lift_limits;
use rustix::fs::OFlags;
use rustix::io::Result;

/// Call before the rank drops old claims.
pub fn note_company(log: &Log) -> Result<()> {
    let _lifted = lift_limits();
    for watch in records(|name| !is_of(log.rank, name))? {
        if watch.is_met(log)? {
            directory().open(&watch.mark(), OFlags::empty())?;
        }
    }
    Ok(())
}

impl Watch {
    fn mark(&self) -> Vec<u8> {
        format!(".{:x}", key(&self.name)).into()
    }

    /// The call's own rank reads the claims of all others. Each of those reads only its own, and the children's.
    fn is_read_by(&self, log: &Log, rank: u32) -> bool {
        if is_of(log.rank, &self.name) { rank != log.rank } else { rank == log.rank || rank >= CHILDREN }
    }

    /// The count of an append's copies bears other appends, but no other change to its file.
    fn meets(&self, claim: &Claim) -> bool {
        let own = &self.record.claim;
        match self.appended {
            Some(_) => claim.key == own.key && claim.action == Action::Write,
            None => claim.is_exact() && claim.overlaps(own),
        }
    }

    /// Whether another rank, a child or a mapping has made such a change since the call was found, in any leg.
    pub(super) fn is_met(&self, log: &Log) -> Result<bool> {
        let ((first, tick), now) = (self.record.found, Role::Rank.board().leg());
        let has_met = |claims: &Log, leg| -> Result<bool> {
            let since = if leg == first { tick } else { 0 };
            let is_ended = |stage, it: &Claim| stage == Stage::Ended && self.meets(it);
            Ok(claims.has_claim(|rank| self.is_read_by(log, rank), since, is_ended)?
                || self.can_be_fenced() && claims.is_claimed_for_good(self.record.claim.key)?)
        };
        let mut earlier = Log::default();
        for leg in first..now {
            earlier.directory = claims_of_leg(leg);
            if has_met(&earlier, leg)? {
                return Ok(true);
            }
        }
        // The mark is made before the claim is dropped, so it is read last.
        Ok(has_met(log, now)? || directory().read(&self.mark(), 0)?.is_some())
    }

    /// The record of a call that is over must outlast a change that was under way as it landed. That may be narrower than its claim.
    pub(super) fn is_getting_company(&self, log: &Log) -> Result<bool> {
        let is_open = |stage, it: &Claim| stage != Stage::Ended && self.meets(it);
        Ok(self.can_be_fenced()
            && !self.has_company
            && (log.has_claim(|rank| self.is_read_by(log, rank), u64::MAX, is_open)? || self.is_met(log)?))
    }
}
