//! Has waiting ranks sleep at once while their machine's deposits need all of its cores.
//!
//! A rank finds that out by itself only after it has spun for a good part of the deposit. See journal/cost-on-full-cores.md.

use regrow_protocol::Time;
use std::time::Duration;

/// A checkpoint is taken to need the cores until it has had this long to show that, and then for as long after it last did.
const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(250);
/// It needs them if the daemon has more than one part in this many of each rank's. One that waits for a link or a disk has far less.
const BUSY: u32 = 3;

#[derive(Default)]
pub struct Crowding {
    /// When the checkpoint was last seen to need the cores, and how long the daemon had had the average rank's by then.
    seen: Option<(Time, Duration)>,
}

impl Crowding {
    pub fn is_crowded(&mut self, is_checkpointing: bool, displaced: Duration, now: Time) -> bool {
        if !is_checkpointing {
            self.seen = None;
            return false;
        }
        let (since, before) = self.seen.get_or_insert((now, displaced));
        if displaced.saturating_sub(*before) > (now - *since) / BUSY {
            (*since, *before) = (now, displaced);
        }
        now < *since + BENEFIT_OF_DOUBT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of ten ticks the cores count as crowded, if the daemon has them for so many ms in each.
    fn crowded_ticks(crowding: &mut Crowding, is_checkpointing: bool, ms: u64) -> usize {
        let at =
            |tick: u64| (Duration::from_millis(ms * tick), Time::ZERO + Duration::from_millis(100 * tick));
        (0..10)
            .map(at)
            .filter(|&(displaced, now)| crowding.is_crowded(is_checkpointing, displaced, now))
            .count()
    }

    #[test]
    fn ranks_spin_again_soon_if_deposits_wait_for_a_link_and_at_once_when_they_end() {
        let mut crowding = Crowding::default();
        let ticks =
            [(true, 80), (false, 80), (true, 10)].map(|(is_on, ms)| crowded_ticks(&mut crowding, is_on, ms));
        assert_eq!(ticks, [10, 0, 3]);
    }
}
