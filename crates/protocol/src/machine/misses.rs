//! The driver's part in recording polls that missed.
//!
//! A rank writes one receipt for a run of misses, before it next sends. Until then it only notes the latest.
//! But output, a change to a file and an exit code may depend on a miss too, and the engine does not see
//! those coming. So the driver reads the note, and writes the receipt in the rank's place.

use super::RankEvent;
use crate::Destination;
use crate::receipt::{Call, Receipt};

/// One for each incarnation.
#[derive(Debug, Default)]
pub struct Misses {
    recorded: Call,
}

impl Misses {
    /// What must be passed on just before `event`, if anything.
    ///
    /// `noted` is the latest poll that missed, or zero. It must have been read after the event happened,
    /// and every report that the rank made before that reading must have been passed on.
    pub fn receipt_before(&mut self, event: &RankEvent, noted: Call) -> Option<RankEvent> {
        let may_depend = matches!(
            event,
            RankEvent::Appended { to: Destination::Stdout, .. }
                | RankEvent::Stderr(_)
                | RankEvent::Effect
                | RankEvent::Exited(_)
        );
        (may_depend && noted > self.recorded).then(|| {
            self.recorded = noted;
            RankEvent::Inserted(Receipt::Missed { through: noted })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::Exit;

    fn missed(through: Call) -> Option<RankEvent> {
        Some(RankEvent::Inserted(Receipt::Missed { through }))
    }

    #[test]
    fn whatever_the_engine_does_not_see_follows_one_receipt_for_the_misses_before_it() {
        let output = |to| RankEvent::Appended { to, len: 1 };
        let exit = RankEvent::Exited(Exit::Orderly(0));
        for event in [output(Destination::Stdout), RankEvent::Stderr(vec![0]), RankEvent::Effect, exit] {
            let mut misses = Misses::default();
            assert_eq!(misses.receipt_before(&event, 0), None);
            assert_eq!(misses.receipt_before(&output(Destination::Rank(1)), 7), None);
            assert_eq!(misses.receipt_before(&event, 7), missed(7));
            assert_eq!(misses.receipt_before(&event, 7), None);
            assert_eq!(misses.receipt_before(&event, 9), missed(9));
        }
    }
}
