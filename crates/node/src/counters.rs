//! What this machine and its ranks have counted, as commands and metrics get it.

use crate::site::Site;
use regrow_job::{Costs, RankReport, Sent};
use regrow_protocol::machine::{Machine, RankStatus};

pub fn costs(machine: &Machine, site: &Site) -> Costs {
    let logger_bytes = machine.logger_bytes();
    Costs {
        age_ms: site.clock.now().as_millis() as u64,
        deliveries: site.totals.deliveries,
        waits: site.totals.waits,
        sent: Sent { tails: site.sent.tails + site.vault.tails_sent(), ..site.sent },
        time_to_saved: site.time_to_saved.delays(),
        logger_bytes,
        most_logger_bytes: site.most_logger_bytes.max(logger_bytes),
    }
}

/// The counters of this machine's ranks.
pub fn reports(machine: &Machine, site: &Site) -> Vec<RankReport> {
    let report = |status: RankStatus| {
        let tenant = site.tenants.get(&status.life.rank).filter(|tenant| !tenant.is_starting())?;
        let (log_bytes, spilled_bytes) = tenant.log.usage();
        Some(RankReport {
            rank: status.life.rank,
            incarnation: status.life.incarnation,
            pid: tenant.pid(),
            checkpoints: status.checkpoints,
            checkpoint_age_ms: tenant.gauges.checkpoint_age(site.clock.now()).as_millis() as u64,
            log_bytes,
            spilled_bytes,
            deliveries: status.deliveries,
            receipts_saved: status.receipts_saved,
            restored_deliveries: tenant.restored_deliveries,
            payload_bytes: tenant.payload_bytes,
            pauses: tenant.pauses,
            replayed_percent: tenant.replayed_percent(),
            stopped: site.stops.stop_of(status.life),
            rooted: tenant.rooted.clone(),
        })
    };
    machine.statuses().filter_map(report).collect()
}
