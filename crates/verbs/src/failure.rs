//! Why verbs cannot be used, in words for the user.

use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// With what the loader said.
    NoLibrary(String),
    NotLoaded,
    NoAdapter,
    NoSuchAdapter(String),
    NoActivePort,
    NoDescriptors,
    CannotPin,
    /// A call, and its `errno`.
    Refused(String, i32),
    /// The status of a completion.
    Broken(u32),
    NoAnswer,
}

impl Failure {
    pub(crate) fn refused(call: &str, errno: i32) -> Failure {
        Failure::Refused(call.into(), errno)
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const RETRIES_EXCEEDED: u32 = 12;
        match self {
            Failure::NoLibrary(why) => {
                write!(f, "libibverbs, of rdma-core 32 or later, cannot be loaded ({why})")
            }
            Failure::NotLoaded => {
                write!(f, "a rank has not loaded libibverbs yet")
            }
            Failure::NoAdapter => write!(f, "libibverbs finds no adapter that it has a driver for"),
            Failure::NoSuchAdapter(name) => write!(f, "there is no adapter or port called {name}"),
            Failure::NoActivePort => write!(f, "no adapter has an active port for InfiniBand or RoCE v2"),
            Failure::NoDescriptors => write!(f, "a rank has no descriptors left for the adapter"),
            Failure::CannotPin => write!(f, "no more memory may be pinned (raise `ulimit -l`)"),
            Failure::Refused(call, errno) => {
                write!(f, "{call} failed: {}", std::io::Error::from_raw_os_error(*errno))
            }
            Failure::Broken(RETRIES_EXCEEDED) | Failure::NoAnswer => {
                write!(f, "the other adapter did not answer")
            }
            Failure::Broken(status) => write!(f, "a request ended with status {status} of ibv_wc_status"),
        }
    }
}

impl std::error::Error for Failure {}
