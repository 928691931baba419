//! Ending the job. A signal handler or a watchdog's thread may do that while a call that will never return has the runtime.

use crate::runtime::{self, try_with};
use regrow_interpose::Patience;
use regrow_shm::{Board, Record};

/// How long such a caller's flushing may wait for what the other call has locked.
const FLUSH_SECONDS: i64 = 10;

/// `MPI_ERR_OTHER`.
const MISUSE: i32 = 15;

unsafe extern "C" {
    /// Flushes every stream as `exit` does. `fflush` would wait for a thread that is blocked in reading one.
    fn fcloseall() -> i32;
}

/// Ends the whole job with `code`.
pub fn abort(code: i32) -> ! {
    crate::solo::let_threads_catch_up();
    let note_on_board = || Board::inherited().into_iter().for_each(|board| board.set_abort(code));
    if runtime::is_in_use() || rustix::thread::gettid() != rustix::process::getpid() {
        note_on_board();
        kill_in(FLUSH_SECONDS);
    }
    // SAFETY: this takes no pointer of ours, and leaves the streams usable for other threads.
    unsafe { fcloseall() };
    regrow_interpose::print_before_abort();
    note_on_board();
    try_with(Patience::Brief, |runtime| runtime.reach(Record::Abort(code)));
    // SAFETY: ending the process is always sound.
    unsafe { libc::_exit(code) }
}

/// For a call that would wait for the very call that it has interrupted.
#[cold]
pub fn refuse_handler() -> ! {
    const WHY: &[u8] = b"regrow: a signal handler that had interrupted MPI called MPI again. \
        Such a handler may abort the job or ask for the time, but cannot communicate or call MPI_Finalize.\n";
    let _ = rustix::io::write(regrow_shm::fd::inherited(libc::STDERR_FILENO), WHY);
    abort(MISUSE)
}

/// For a call that would use the rank's link, or wait for a thread which this copy of the process does not have. It ends only the child.
#[cold]
pub fn refuse_child() -> ! {
    const WHY: &[u8] = b"regrow: a child of `fork` called MPI. \
        Such a child may abort the job or ask for the time, but cannot communicate or call MPI_Finalize.\n";
    let _ = rustix::io::write(regrow_shm::fd::inherited(libc::STDERR_FILENO), WHY);
    // SAFETY: ending the process is always sound.
    unsafe { libc::_exit(MISUSE) }
}

fn kill_in(seconds: i64) {
    // SAFETY: both structures are valid as zeroes, and each pointer is to a local variable or may be null.
    unsafe {
        let (mut event, mut times) = std::mem::zeroed::<(libc::sigevent, libc::itimerspec)>();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        times.it_value.tv_sec = seconds;
        let mut timer = std::ptr::null_mut();
        if libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) == 0 {
            libc::timer_settime(timer, 0, &times, std::ptr::null_mut());
        }
    }
}
