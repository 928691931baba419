//! What has made a rank late, counted at that rank. Each total only grows.

use regrow_protocol::lateness::{Awaited, Foreseeable, Reason};
use serde::{Deserialize, Serialize};

/// Of one incarnation, or the sum over several. Each array is in the order of its causes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    /// The time since it started, and the part of that before it exited.
    pub age_us: u64,
    pub running_us: u64,
    pub waited_us: [u64; Awaited::COUNT],
    /// The part of its waits for choices after which it gave up, and took another outcome.
    pub in_vain_us: u64,
    /// Outcomes that did not fit their forecasts, and those that had none.
    pub missed: [u64; Foreseeable::COUNT],
    pub unforecast: [u64; Foreseeable::COUNT],
    pub held_sends: [u64; Reason::COUNT],
    /// The time during which any of its sends was held. Sends that are held together count once.
    pub held_us: [u64; Reason::COUNT],
}

impl Lateness {
    pub fn since(self, earlier: Lateness) -> Lateness {
        self.combine(earlier, u64::saturating_sub)
    }

    pub fn plus(self, other: Lateness) -> Lateness {
        self.combine(other, u64::saturating_add)
    }

    fn combine(self, other: Lateness, operation: fn(u64, u64) -> u64) -> Lateness {
        fn each<const N: usize>(a: [u64; N], b: [u64; N], operation: fn(u64, u64) -> u64) -> [u64; N] {
            std::array::from_fn(|index| operation(a[index], b[index]))
        }
        Lateness {
            age_us: operation(self.age_us, other.age_us),
            running_us: operation(self.running_us, other.running_us),
            waited_us: each(self.waited_us, other.waited_us, operation),
            in_vain_us: operation(self.in_vain_us, other.in_vain_us),
            missed: each(self.missed, other.missed, operation),
            unforecast: each(self.unforecast, other.unforecast, operation),
            held_sends: each(self.held_sends, other.held_sends, operation),
            held_us: each(self.held_us, other.held_us, operation),
        }
    }
}
