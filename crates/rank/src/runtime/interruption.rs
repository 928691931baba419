//! A wait or a poll may end early, with a receipt that names its call, so that something else can be done at a point that
//! replay finds again. It then begins anew.

use super::service::Server;
use super::{Runtime, with};
use regrow_protocol::rank::OneSided;

pub enum Interrupted {
    /// The program is to be given this signal.
    Signal(i32),
    OneSided(Server, Vec<OneSided>),
    /// Another thread wants to enter MPI.
    ForThread,
}

/// Repeats a wait or a poll until nothing has interrupted it.
#[inline]
pub fn through_interruptions<T>(mut call: impl FnMut(&mut Runtime) -> Result<T, Interrupted>) -> T {
    loop {
        match with(&mut call) {
            Ok(result) => return result,
            Err(interrupted) => interrupted.handle(),
        }
    }
}

/// The same, but `None` once other threads have been in MPI. They may have used up the wait's requests.
#[inline]
pub fn until_other_threads<T>(mut call: impl FnMut(&mut Runtime) -> Result<T, Interrupted>) -> Option<T> {
    loop {
        match with(&mut call) {
            Ok(result) => return Some(result),
            Err(interrupted) => {
                let is_for_thread = matches!(interrupted, Interrupted::ForThread);
                interrupted.handle();
                if is_for_thread {
                    return None;
                }
            }
        }
    }
}

impl Interrupted {
    /// Call outside the runtime. A signal's handler has run when this returns, unless the signal is blocked.
    #[cold]
    pub(super) fn handle(self) {
        match self {
            // SAFETY: the program's own handler is all that runs.
            Interrupted::Signal(signal) => _ = unsafe { libc::raise(signal) },
            Interrupted::OneSided(server, messages) => server(messages),
            Interrupted::ForThread => super::sleepers::sleep(),
        }
    }
}
