//! Once anything has depended on a receipt, every later incarnation inherits it.
//!
//! This is what sealing is for. It must hold whichever comes first: the successor's start, or the
//! release by a predecessor that does not know that it has been replaced.

use super::{Common, Fact, Verdict, agrees, ensure, offset};
use regrow_protocol::{IncarnationId, Rank};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Inherited {
    lives: BTreeMap<IncarnationId, Receipts>,
    /// Each rank's receipts, as far as anything has depended on them.
    binding: BTreeMap<Rank, Vec<u8>>,
}

struct Receipts {
    at: u64,
    bytes: Vec<u8>,
    inherited: u64,
}

impl Inherited {
    pub fn observe(&mut self, fact: &Fact, relied: Option<(IncarnationId, u64)>, common: &Common) -> Verdict {
        match *fact {
            Fact::Started { incarnation_id, at, receipts, .. } => {
                let (binding, inherited) =
                    (self.binding.entry(incarnation_id.rank).or_default(), at + receipts.len() as u64);
                ensure!(
                    !common.is_current(incarnation_id)
                        || offset(inherited) >= binding.len() && agrees(binding, at, receipts),
                    "{incarnation_id:?} inherited {} bytes of receipts, which lack some of the {} that were relied on",
                    offset(inherited),
                    binding.len()
                );
                self.lives.insert(incarnation_id, Receipts { at, bytes: receipts.to_vec(), inherited });
            }
            Fact::Receipt { incarnation_id, receipt } => {
                receipt.encode(&mut self.lives.get_mut(&incarnation_id).expect("it has started").bytes);
            }
            _ => {}
        }
        let Some((incarnation_id, end)) = relied else { return Ok(()) };
        let (binding, own) =
            (self.binding.entry(incarnation_id.rank).or_default(), &self.lives[&incarnation_id]);
        if offset(end) > binding.len() {
            ensure!(
                offset(own.at) <= binding.len(),
                "{incarnation_id:?} came from a checkpoint that was never released"
            );
            binding.extend(&own.bytes[binding.len() - offset(own.at)..(end - own.at) as usize]);
        }
        for (later, theirs) in self
            .lives
            .range(incarnation_id..)
            .skip(1)
            .take_while(|(later, _)| later.rank == incarnation_id.rank)
        {
            ensure!(
                theirs.inherited >= end,
                "{incarnation_id:?} relied on receipts up to {end}, and {later:?} has inherited only up to {}",
                theirs.inherited
            );
        }
        Ok(())
    }
}
