//! Where ranks' time has gone. Each total only grows, so a share is two subtractions.

use serde::{Deserialize, Serialize};

/// Why a rank is blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// For a message, as under any MPI.
    Messages,
    /// For its loggers, or for a message while its own sends are held for them.
    Receipts,
    /// For room in its sender log.
    Log,
    /// For its own capture.
    Checkpoints,
    /// For a message, while some machine is suspect or some rank is recovering.
    Recovery,
}

/// Microseconds, summed over ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// For how long they have run, waits included.
    pub running_us: u64,
    pub messages_us: u64,
    pub receipts_us: u64,
    pub log_us: u64,
    pub checkpoints_us: u64,
    pub recovery_us: u64,
}

impl Cause {
    pub const ALL: [Cause; 5] =
        [Cause::Messages, Cause::Receipts, Cause::Log, Cause::Checkpoints, Cause::Recovery];

    pub fn name(self) -> &'static str {
        match self {
            Cause::Messages => "messages",
            Cause::Receipts => "receipts",
            Cause::Log => "log",
            Cause::Checkpoints => "checkpoints",
            Cause::Recovery => "recovery",
        }
    }
}

impl Waits {
    pub fn of(mut self, cause: Cause) -> u64 {
        *self.total(cause)
    }

    pub fn add(&mut self, cause: Cause, us: u64) {
        *self.total(cause) += us;
    }

    pub fn since(self, earlier: Waits) -> Waits {
        self.combine(earlier, u64::saturating_sub)
    }

    /// The part of the running time, from 0 to 1.
    pub fn share(self, cause: Cause) -> f64 {
        (self.of(cause) as f64 / self.running_us.max(1) as f64).min(1.0)
    }

    /// The part that went to no wait at all.
    pub fn share_of_work(self) -> f64 {
        (1.0 - Cause::ALL.iter().map(|&cause| self.share(cause)).sum::<f64>()).max(0.0)
    }

    fn combine(mut self, other: Waits, operation: fn(u64, u64) -> u64) -> Waits {
        self.running_us = operation(self.running_us, other.running_us);
        for cause in Cause::ALL {
            *self.total(cause) = operation(self.of(cause), other.of(cause));
        }
        self
    }

    fn total(&mut self, cause: Cause) -> &mut u64 {
        match cause {
            Cause::Messages => &mut self.messages_us,
            Cause::Receipts => &mut self.receipts_us,
            Cause::Log => &mut self.log_us,
            Cause::Checkpoints => &mut self.checkpoints_us,
            Cause::Recovery => &mut self.recovery_us,
        }
    }
}

impl std::iter::Sum for Waits {
    fn sum<I: Iterator<Item = Waits>>(all: I) -> Waits {
        all.fold(Waits::default(), |sum, waits| sum.combine(waits, u64::saturating_add))
    }
}
