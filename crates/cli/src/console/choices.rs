//! Tells of the interval and the logs' budgets that Regrow has chosen, once a checkpoint has been timed and whenever
//! one has doubled or halved since. One machine speaks for all, and `regrow status` asks every one.

use crate::words::tuning;
use regrow_job::tuning::IntervalReason;
use regrow_job::{Costs, Description, RankReport};
use regrow_protocol::Time;
use std::time::Duration;

/// A short job is spared these lines.
const SILENT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Choices {
    said_interval_ms: u64,
    said_budget: u64,
}

impl Choices {
    pub fn hear(&mut self, job: &Description, ranks: &[RankReport], costs: &Costs, now: Time) -> Vec<String> {
        let has_choice = job.protection && (job.checkpoint_every.is_none() || job.log_memory.is_none());
        if !has_choice || now < SILENT_FOR {
            return Vec::new();
        }
        let is_news = |said: &mut u64, now: u64| {
            let is_news = now / 2 >= *said || now <= *said / 2;
            *said = if is_news { now } else { *said };
            is_news
        };
        let interval = costs.tuning.interval.filter(|it| it.reason != IntervalReason::Unmeasured);
        let interval = interval.filter(|it| is_news(&mut self.said_interval_ms, it.ms));
        let budgets = ranks.iter().map(|rank| rank.log_budget_bytes);
        let pool = costs.tuning.log_pool_bytes.filter(|_| ranks.iter().any(|rank| rank.checkpoints > 0));
        let pool = pool.filter(|_| is_news(&mut self.said_budget, budgets.clone().max().unwrap_or(0)));
        let logs = pool.and_then(|pool| tuning::logs(budgets, pool));
        interval.map(tuning::interval).into_iter().chain(logs).collect()
    }
}
