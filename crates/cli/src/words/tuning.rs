//! What the daemons have chosen for a job, and why.

use super::units::duration;
use bytesize::ByteSize;
use regrow_job::Costs;
use regrow_job::tuning::{Interval, IntervalReason};

/// The shortest interval of any machine is the job's, since the ranks that talk to that machine checkpoint with it.
pub fn shortest<'a>(costs: impl IntoIterator<Item = &'a Costs>) -> Option<Interval> {
    costs.into_iter().filter_map(|costs| costs.tuning.interval).min_by_key(|interval| interval.ms)
}

pub fn interval(interval: Interval) -> String {
    let (every, cost) = (duration(interval.ms), duration(interval.cost_ms));
    let why = match interval.reason {
        IntervalReason::Unmeasured => "until one has been timed".to_owned(),
        IntervalReason::Balanced => {
            format!("one costs {cost}, and fewer would lengthen the replay after a loss")
        }
        IntervalReason::Cheap => format!("one costs {cost}, so fewer would gain under 0.5%"),
        IntervalReason::Longest => format!("one costs {cost}, but a loss is not to stall the job for longer"),
        IntervalReason::Neighbours => format!("one costs {cost}, and more on other machines"),
    };
    format!("chose a checkpoint every {every}, or when a log fills: {why}")
}

/// `budgets` are those of ranks, and `pool` is the least that any of their machines has room for.
pub fn logs(budgets: impl Iterator<Item = u64> + Clone, pool: u64) -> Option<String> {
    let (least, most) = (ByteSize(budgets.clone().min()?).to_string(), ByteSize(budgets.max()?).to_string());
    let range = if least == most { most } else { format!("{least} to {most}") };
    Some(format!("chose {range} of sender log for a rank: a machine has room for {} of logs", ByteSize(pool)))
}
