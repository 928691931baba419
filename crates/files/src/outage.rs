//! What a rank, or a process around it, does while a file server is out of reach.

pub mod others;

use crate::session::Session;
use regrow_protocol::roster::SEE_TO_SERVER;
use regrow_shm::Board;
use regrow_sys::limits::lift_limits;
use regrow_sys::{Returned, halt_by};
use regrow_undo::outage::wait_out_general;
pub use regrow_undo::outage::{LONGEST_OUTAGE, is_outage};
use rustix::io::{Errno, Result};
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// How long a rank waits before it says so.
const QUIET: Duration = Duration::from_secs(5);

/// Does work of Regrow's own until it succeeds, for as long as its error may pass by itself.
pub fn patiently<T>(attempt: impl FnMut(Duration) -> Result<T>) -> Result<T> {
    let _lifted = lift_limits();
    // No thread can start while the user is at the limit on processes.
    wait_out_general(is_outage_general, |&errno| is_outage(errno) || errno == Errno::AGAIN, attempt)
}

pub fn is_outage_general() -> bool {
    regrow_sys::role::find_board().is_some_and(|board| board.is_outage_general() && !board.is_dismissed())
}

/// The same in the job directory, for a process that has no session. Any other error halts the job.
pub fn insist<T>(board: &Board<BorrowedFd>, attempt: impl FnMut(Duration) -> Result<T>) -> T {
    patiently(attempt)
        .unwrap_or_else(|errno| halt_by(board, &format!("it cannot use the job directory: {errno}")))
}

/// Halts the job for such an error, unless the rank has left this process running. That may outlive the job directory.
pub fn halt_unless_dismissed<T>(board: &Board<BorrowedFd>, outcome: Result<T>) {
    if let Err(errno) = outcome
        && !board.is_dismissed()
    {
        halt_by(board, &format!("a command cannot use the job directory: {errno}"));
    }
}

/// For a call that changes nothing. A signal may end the opening of a named pipe.
pub(crate) fn outage_of(result: Returned) -> Option<Errno> {
    let errno = (result < 0).then(|| Errno::from_raw_os_error(-result as i32));
    errno.filter(|&errno| is_outage(errno) && errno != Errno::INTR)
}

pub(crate) fn waited_in_vain(doing: &str, errno: Errno) -> String {
    format!("it could not {doing} for {} s: {errno}{SEE_TO_SERVER}", LONGEST_OUTAGE.as_secs())
}

impl Session<'_> {
    /// The same, with a warning if it takes long. `doing` follows "cannot".
    pub fn patiently<T>(&mut self, doing: &str, mut action: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        patiently(|waited| {
            action(self).inspect_err(|errno| {
                if waited > QUIET {
                    self.warn_once("outage", || {
                        let cause = if is_outage(*errno) { "reach the file server to " } else { "" };
                        format!("cannot {cause}{doing}, and will try for up to five minutes, or while most machines cannot: {errno}")
                    });
                }
            })
        })
    }

    /// The answer to a look at a file, which may be an error, but not one that says nothing of the file.
    pub(crate) fn despite_outage<T>(&mut self, doing: &str, look: impl Fn() -> Result<T>) -> Result<T> {
        self.wait_out(doing, |session| match look() {
            Err(Errno::STALE) if session.has_any_deleted_on_server() => Ok(look()),
            Err(errno) if is_outage(errno) => Err(errno),
            answer => Ok(answer),
        })
    }

    /// The same for a call of the program's that changes nothing. Programs take any error of such a call to mean that there is no file.
    /// A mount that is dead for good gives the same errors, so the user is told which `file` it is.
    pub(crate) fn look_for_program<'a>(
        &mut self,
        file: impl FnOnce() -> &'a [u8],
        mut call: impl FnMut() -> Returned,
    ) -> Returned {
        let result = call();
        if outage_of(result).is_none() {
            return result;
        }
        let file = file();
        self.wait_out(&format!("look at {}", String::from_utf8_lossy(file)), |session| {
            let result = call();
            let is_answer = |errno| {
                errno == Errno::STALE && !file.starts_with(b"/") && session.has_any_deleted_on_server()
            };
            outage_of(result).filter(|&errno| !is_answer(errno)).map_or(Ok(result), Err)
        })
    }

    /// The same as [`Session::patiently`] for what the rank cannot go on without.
    pub(crate) fn wait_out<T>(&mut self, doing: &str, action: impl FnMut(&mut Self) -> Result<T>) -> T {
        match self.patiently(doing, action) {
            Ok(result) => result,
            Err(errno) if is_outage(errno) => {
                let reason = waited_in_vain(doing, errno);
                // It may be only this machine's mount. But that could yet deliver writes which it has not synced.
                if self.files.has_settled() {
                    self.recorder.leave_machine(reason)
                }
                self.recorder.halt(reason)
            }
            Err(errno) => self.recorder.halt(format!("it cannot {doing}: {errno}. Mend that, and resume")),
        }
    }
}
