//! A histogram of delays, in the form that daemons report and that adds up over a job.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Pairs of microseconds and a count, ascending: so many took at most that long, and longer than the pair before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays(pub Vec<(u64, u64)>);

impl Delays {
    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Delays>) -> Delays {
        let mut sum = BTreeMap::<u64, u64>::new();
        for &(us, count) in all.into_iter().flat_map(|delays| &delays.0) {
            let total = sum.entry(us).or_default();
            *total = total.saturating_add(count);
        }
        Delays(sum.into_iter().collect())
    }

    pub fn count(&self) -> u64 {
        self.0.iter().fold(0, |sum, &(_, count)| sum.saturating_add(count))
    }

    /// The microseconds that `percent` of the delays did not exceed.
    pub fn percentile(&self, percent: u8) -> Option<u64> {
        let mut left = (u128::from(self.count()) * u128::from(percent)).div_ceil(100);
        self.0.iter().find_map(|&(us, count)| {
            left = left.saturating_sub(count.into());
            (left == 0).then_some(us)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_of_all_machines_delays_together() {
        let sum = Delays::sum(&[Delays(vec![(10, 40), (900, 1)]), Delays(vec![(10, 10), (20, 49)])]);
        assert_eq!(sum.count(), 100);
        assert_eq!([50, 51, 99, 100].map(|percent| sum.percentile(percent)), [10, 20, 20, 900].map(Some));
        assert_eq!(Delays::default().percentile(50), None);
    }
}
