//! A rank that `regrow replay` runs alone, from its bundle.

use regrow_shm::{Board, fd};
use rustix::process::{PTracer, Signal};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, OwnedFd};
use std::time::Duration;

/// How long a thread that has come to the end of the bundle leaves another to end the rank, as it did the first time.
const LAST_WAIT: Duration = Duration::from_secs(2);

/// Call as an incarnation begins.
pub fn hold_threads_at_end() {
    if is_solo() {
        regrow_interpose::entries::hold_at_end(LAST_WAIT);
    }
}

/// Call before an abort. The first time, other threads had sent all that they are on record for.
pub fn let_threads_catch_up() {
    const NAP: Duration = Duration::from_millis(10);
    let naps = if crate::threads::may_be_several() && is_solo() {
        LAST_WAIT.div_duration_f32(NAP) as u32 / 2
    } else {
        0
    };
    for _ in (0..naps).take_while(|_| regrow_interpose::entries::are_others_behind()) {
        let _ = rustix::thread::nanosleep(&NAP.try_into().expect("it is short"));
    }
}

/// Call before a replay that has diverged is halted.
pub fn await_other_threads() {
    if crate::threads::may_be_several() && is_solo() {
        let _ = rustix::thread::nanosleep(&LAST_WAIT.try_into().expect("it is short"));
    }
}

pub fn is_solo() -> bool {
    Board::inherited().is_some_and(|board| board.solo().is_some())
}

/// Its script is no part of a replay. So what it printed into a filter of the script's goes straight to the user.
pub fn go_without_script() {
    for (stream, output) in [1, 2].into_iter().zip(fd::OUTPUTS) {
        let link = rustix::fs::readlink(format!("/proc/self/fd/{stream}"), Vec::new());
        if link.is_ok_and(|it| it.as_bytes().starts_with(b"/memfd:placeholder")) {
            // SAFETY: it is open, and is only replaced.
            let mut stream = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(stream) });
            let _ = rustix::io::dup2(fd::inherited(output), &mut stream);
        }
    }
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
