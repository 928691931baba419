//! Questions that only MPICH has, which libraries ask before they choose how to communicate.

use super::{Out, entry};
use crate::comm::Comm;
use crate::error::{Owner, Result};
use crate::handle::Handle;
use crate::request::{Request, complete};

pub fn supports_gpus() -> bool {
    false
}

pub fn gpu_query_support(_kind: i32, is_supported: Out) -> Result<()> {
    is_supported.set(supports_gpus())
}

pub fn comm_test_threadcomm(comm: Handle<Comm>, flag: Out) -> Result<()> {
    comm.get().and_then(|_| flag.set(false))
}

/// It returns no code, so a request that is invalid counts as complete once the handler has been told.
pub fn request_is_complete(request: Handle<Request>) -> bool {
    let mut is_complete = true;
    let ask = || complete::is_complete(request).map(|it| is_complete = it);
    entry::call::<true, false>(&"MPIX_Request_is_complete", Owner::Nobody, ask, || {});
    is_complete
}
