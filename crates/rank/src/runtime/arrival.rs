//! The wait in `MPI_Init` for all other ranks.

use super::Runtime;
use regrow_shm::Board;
use regrow_shm::fd::{self, inherited};
use std::time::Duration;

impl Runtime {
    /// No rank may change a file while the script of another could still run again, and read it. A barrier would see to
    /// that too, but each later recovery would then need the ranks that it had exchanged messages with.
    pub fn await_other_ranks(&mut self) {
        self.link.daemon().into_iter().for_each(|daemon| daemon.wake_daemon());
        let mut nap = Duration::from_micros(200);
        while self.link.daemon().is_some_and(|daemon| daemon.setup().protected)
            && Board(inherited(fd::BOARD)).awaits_other_ranks()
        {
            let _ = rustix::thread::nanosleep(&nap.try_into().expect("it is short"));
            nap = (nap + nap / 32).min(Duration::from_millis(20));
            self.checkpoint_if_due();
        }
    }
}
