//! A job halts only when it must, and then says why. A program's own failure is reported as its own.

use super::{Common, Fact, Verdict, ensure};
use crate::workload::Op;
use regrow_control::STOPPED;
use regrow_protocol::machine::Exit;
use regrow_protocol::roster::End;

const HALTED: i32 = 70;
const SEGMENTATION_FAULT: i32 = 128 + 11;

#[derive(Default)]
pub struct Halting {
    was_partitioned: bool,
    /// If so, a rank that cannot start on that machine has nowhere to go.
    has_one_machine: bool,
}

impl Halting {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Partitioned => self.was_partitioned = true,
            Fact::Decided(roster) if self.was_partitioned => {
                self.has_one_machine = roster.machines.values().filter(|machine| !machine.lost).count() == 1;
            }
            Fact::Ended(end) => {
                let is_homeless = self.has_one_machine
                    && end.is_some_and(|end| end.report.contains("could not be started"));
                judge(end, common.is_beyond_limits || is_homeless, common)?;
            }
            _ => {}
        }
        Ok(())
    }
}

fn judge(end: Option<&End>, is_beyond_limits: bool, common: &Common) -> Verdict {
    let Some(end) = end else {
        ensure!(is_beyond_limits, "every daemon has gone, and none said why");
        return Ok(());
    };
    if end.halted {
        let is_excused = is_beyond_limits
            || common.diverges && end.report.contains("diverged")
            || common.races && end.report.contains("what it printed differs");
        ensure!(is_excused, "the job halted within its limits: {}", end.report);
        ensure!(end.code == HALTED && !end.report.is_empty(), "the job halted without a report: {end:?}");
        return Ok(());
    }
    if end.code == STOPPED && common.scenario.stop_after.is_some() {
        return Ok(());
    }
    let own_code = |op: &Op| match *op {
        Op::Crash => Some(SEGMENTATION_FAULT),
        Op::Exit(Exit::Abort(code) | Exit::Early(code)) => Some(code),
        _ => None,
    };
    let expected =
        common.scenario.workload.ops.iter().flat_map(|ops| ops.iter()).find_map(own_code).unwrap_or(0);
    ensure!(end.code == expected, "the job should have ended with code {expected}: {end:?}");
    ensure!(end.report.is_empty() == (expected == 0), "only a failure needs a report: {end:?}");
    Ok(())
}
