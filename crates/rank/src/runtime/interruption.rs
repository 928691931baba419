//! A wait or a poll may end early, with a receipt that names its call, so that something else can be done at a point that
//! replay finds again. It then begins anew.

use super::service::Server;
use super::{Runtime, with};
use regrow_protocol::rank::OneSided;

pub enum Interrupted {
    /// The program is to be given this signal.
    Signal(i32),
    OneSided(Server, Vec<OneSided>),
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

impl Interrupted {
    /// Call outside the runtime. A signal's handler has run when this returns, unless the signal is blocked.
    #[cold]
    pub(super) fn handle(self) {
        match self {
            // SAFETY: the program's own handler is all that runs.
            Interrupted::Signal(signal) => _ = unsafe { libc::raise(signal) },
            Interrupted::OneSided(server, messages) => server(messages),
        }
    }
}
