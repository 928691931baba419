//! A job halts only when it must, and then says why. A program's own failure is reported as its own.

use super::{Common, Fact, Verdict, ensure};
use crate::workload::Op;
use regrow_protocol::machine::Exit;

const HALTED: i32 = 70;
const SEGMENTATION_FAULT: i32 = 128 + 11;

pub fn observe(fact: &Fact, common: &Common) -> Verdict {
    let &Fact::Ended(end) = fact else { return Ok(()) };
    let Some(end) = end else {
        ensure!(common.is_beyond_limits, "every daemon has gone, and none said why");
        return Ok(());
    };
    if end.halted {
        let is_excused = common.is_beyond_limits || common.diverges && end.report.contains("diverged");
        ensure!(is_excused, "the job halted within its limits: {}", end.report);
        ensure!(end.code == HALTED && !end.report.is_empty(), "the job halted without a report: {end:?}");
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
