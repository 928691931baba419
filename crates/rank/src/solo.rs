//! A rank that `regrow replay` runs alone, from its bundle.

use regrow_shm::Board;
use rustix::process::{PTracer, Signal};

pub fn is_solo() -> bool {
    Board::inherited().is_some_and(|board| board.solo().is_some())
}

/// Call as an incarnation begins. It stops here if a debugger is to attach.
pub fn meet_debugger() {
    let Some(solo) = Board::inherited().and_then(|board| board.solo()).filter(|it| it.stops) else { return };
    if solo.traps_nan {
        regrow_snapshot::trap_invalid_operations();
    }
    // The debugger is not its parent. Without Yama this fails, and is not needed.
    let _ = rustix::process::set_ptracer(PTracer::Any);
    let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::STOP);
}
