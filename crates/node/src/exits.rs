//! Holds a rank's exit back until it is plain that no shutdown caused it.
//!
//! A reboot or a time limit sends SIGTERM to a daemon and its ranks, in any order. A program may exit or abort from its
//! handler, with any code. That is the loss of a machine, and must not be taken for the program's own end.

use regrow_protocol::machine::Exit;
use regrow_protocol::{IncarnationId, Time};
use std::time::Duration;

/// How much later than a rank its daemon may get the signal.
const HOLD: Duration = Duration::from_secs(1);
/// Every good run pays this. A handler gets so far only through `MPI_Finalize`, which takes time of its own.
const HOLD_OF_SUCCESS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct HeldExits(Vec<(Time, IncarnationId, Exit)>);

impl HeldExits {
    pub fn hold(&mut self, incarnation_id: IncarnationId, exit: Exit, now: Time) {
        let hold = if exit == Exit::Orderly(0) { HOLD_OF_SUCCESS } else { HOLD };
        self.0.push((now + hold, incarnation_id, exit));
    }

    pub fn take_due(&mut self, now: Time) -> Vec<(IncarnationId, Exit)> {
        self.0
            .extract_if(.., |(due, ..)| now >= *due)
            .map(|(_, incarnation_id, exit)| (incarnation_id, exit))
            .collect()
    }
}
