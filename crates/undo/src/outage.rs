//! Which errors of a file server may pass, and how long they are waited out.

use rustix::io::Errno;
use std::time::Duration;

/// How long a file server may be out of reach before the job halts. It is as long as lost machines are waited for.
pub const LONGEST_OUTAGE: Duration = Duration::from_secs(300);

/// What network file systems say while their server is away, and for a moment after it has come back.
pub fn is_outage(errno: Errno) -> bool {
    use libc::*;
    let network = [ENOTCONN, ETIMEDOUT, EHOSTDOWN, EHOSTUNREACH, ENETDOWN, ENETUNREACH, ESHUTDOWN, ECOMM];
    let connection = [ECONNABORTED, ECONNRESET, ECONNREFUSED, EPIPE, EINTR];
    let file = [EIO, EREMOTEIO, ESTALE, EBADFD];
    [&network[..], &connection, &file].concat().contains(&errno.raw_os_error())
}
