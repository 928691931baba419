//! A job that finishes has the right answer.
//!
//! By the programs' own accounts, each message was received once, whole, and in the order that MPI
//! requires. Where timing cannot affect the program, the result is also that of a failure-free run.

use super::output::without_remarks;
use super::{Common, Fact, Verdict, ensure};
use crate::workload::{Letter, Op, Received, Record, failure_free};
use regrow_protocol::Rank;
use regrow_protocol::rank::{ONE_SIDED, Pattern};
use regrow_protocol::roster::End;
use std::collections::{BTreeMap, VecDeque};

/// What was sent to one rank, by source.
type Mail = BTreeMap<Rank, VecDeque<Letter>>;

#[derive(Default)]
pub struct Answer {
    records: BTreeMap<Rank, Record>,
}

impl Answer {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        let workload = &common.scenario.workload;
        match *fact {
            Fact::Exited { incarnation_id, record } => {
                let record = &Record { stderr: without_remarks(&record.stderr), ..record.clone() };
                let known = self.records.entry(incarnation_id.rank).or_insert_with(|| record.clone());
                ensure!(
                    common.diverges || known == record,
                    "{incarnation_id:?} ended otherwise than its predecessor"
                );
                if common.is_current(incarnation_id) {
                    known.clone_from(record);
                }
            }
            Fact::Ended(Some(End { code: 0, .. })) => {
                ensure!(self.records.len() == workload.ops.len(), "the job finished before all ranks had");
                for ((&rank, record), unread) in self.records.iter().zip(self.mail()) {
                    check_mail(rank, record, unread)?;
                }
                // That holds even beyond the limits, where receipts may have been lost.
                if !workload.sensitive && !workload.contains(|&op| op == Op::Diverge) {
                    for ((rank, record), expected) in self.records.iter().zip(failure_free(workload)) {
                        ensure!(
                            (record.state, &record.stdout) == (expected.state, &expected.stdout),
                            "rank {rank} has another answer than without failures"
                        );
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn mail(&self) -> Vec<Mail> {
        let mut mail = vec![Mail::new(); self.records.len()];
        for (&peer, sender) in &self.records {
            for &sent in &sender.sent {
                mail[sent.peer as usize].entry(peer).or_default().push_back(Letter { peer, ..sent });
            }
        }
        mail
    }
}

/// Each receive, in the order of posting, must have got its source's first remaining message that fits. So must
/// each one-sided message have been, as it was served.
fn check_mail(rank: Rank, record: &Record, mut unread: Mail) -> Verdict {
    let one_sided = Pattern { source: None, context: ONE_SIDED, tag: None };
    let served = record.served.iter().map(|&letter| (one_sided, Received::Letter(letter)));
    for (pattern, received) in record.receives.iter().copied().chain(served) {
        let (source, got) = match received {
            Received::Cancelled => continue,
            Received::Unseen => (pattern.source.expect("only named receives are forgotten"), None),
            Received::Letter(letter) => (letter.peer, Some(letter)),
        };
        let fits =
            |sent: &Letter| sent.context == pattern.context && pattern.tag.is_none_or(|t| t == sent.tag);
        let queue = unread.entry(source).or_default();
        let due = queue.iter().position(fits).and_then(|index| queue.remove(index));
        ensure!(
            due.is_some() && got.is_none_or(|_| got == due) && pattern.source.is_none_or(|s| s == source),
            "rank {rank} asked for {pattern:?}, and got {got:?} when {due:?} was due"
        );
    }
    let lost = unread.values().flatten().next();
    ensure!(lost.is_none(), "rank {rank} never got {lost:?}");
    Ok(())
}
