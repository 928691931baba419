//! What this machine and its ranks have counted, as commands and metrics get it.

use crate::daemon_state::DaemonState;
use regrow_job::{Costs, RankReport, Sent};
use regrow_protocol::machine::{Machine, RankStatus};

pub fn costs(machine: &Machine, state: &DaemonState) -> Costs {
    let logger_bytes = machine.logger_bytes();
    let traffic = state.vault.traffic();
    Costs {
        age_ms: state.clock.now().as_millis() as u64,
        deliveries: state.totals.deliveries,
        waits: state.totals.waits,
        sent: Sent { images: traffic.images_sent, tails: traffic.tails_sent, ..state.sent },
        stored_bytes: traffic.stored,
        stored_bytes_uncompressed: traffic.stored_uncompressed,
        time_to_saved: state.time_to_saved.delays(),
        logger_bytes,
        most_logger_bytes: state.most_logger_bytes.max(logger_bytes),
        tuning: state.tuning,
        verbs: state.windows.report(&state.roster),
    }
}

/// The counters of this machine's ranks.
pub fn reports(machine: &Machine, state: &DaemonState) -> Vec<RankReport> {
    let report = |status: RankStatus| {
        let rank_process = state
            .rank_processes
            .get(&status.incarnation_id.rank)
            .filter(|rank_process| !rank_process.is_starting())?;
        let (log_bytes, spilled_bytes) = rank_process.log.usage();
        Some(RankReport {
            rank: status.incarnation_id.rank,
            incarnation: status.incarnation_id.incarnation,
            pid: rank_process.pid(),
            checkpoints: status.checkpoints,
            checkpoint_age_ms: rank_process.gauges.checkpoint_age(state.clock.now()).as_millis() as u64,
            log_bytes,
            log_budget_bytes: rank_process.log.budget.bytes,
            spilled_bytes,
            deliveries: status.deliveries,
            receipts_saved: status.receipts_saved,
            restored_deliveries: rank_process.restored_deliveries,
            payload_bytes: rank_process.payload_bytes,
            wait: wait_of(rank_process, machine),
            pauses: rank_process.pauses,
            lateness: rank_process.gauges.lateness,
            replayed_percent: rank_process.replayed_percent(),
            stopped: state.stops.stop_of(status.incarnation_id),
            cpus: rank_process.cpus.clone(),
            rooted: match machine.roster().machines.len() {
                ..=1 => rank_process.worst_verdict.flaw().cloned(),
                _ => rank_process.worst_verdict.roots().cloned(),
            },
        })
    };
    machine.statuses().filter_map(report).collect()
}

fn wait_of(rank_process: &crate::rank_process::RankProcess, machine: &Machine) -> Option<regrow_job::Wait> {
    let (blocked, since) = rank_process.blocked.clone().unzip();
    // Between two polls a rank may compute for any time.
    let awaited =
        rank_process.link.awaited().or(blocked.as_ref().map(|_| regrow_protocol::lateness::Awaited::Poll));
    Some(regrow_job::Wait {
        awaited: awaited.filter(|_| rank_process.is_running())?,
        blocked,
        ms: since.map_or(0, |since| regrow_shm::clock().saturating_sub(since).as_millis() as u64),
        has_held_sends: rank_process.held_time.is_holding()
            || machine.has_bytes_under_way(rank_process.incarnation_id.rank),
    })
}
