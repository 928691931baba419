//! The way by which the rank's changes to files reach the kernel, or a simulator's model of that.

use crate::{Returned, Syscall};
use std::time::Duration;

pub trait Kernel: Send {
    /// Clears `token` and makes the call, unless the [clock](regrow_shm::clock) has come to `end`. No pause of the process
    /// may come between that look and the call. `None` if it was not made.
    ///
    /// `is_slow` begins as false, and is kept from one try of a call to the next.
    fn change_before(
        &mut self,
        end: Duration,
        call: Syscall,
        token: &mut u64,
        is_slow: &mut bool,
    ) -> Option<Returned>;

    /// Gives up what a checkpoint cannot hold.
    fn before_capture(&mut self) {}
}
