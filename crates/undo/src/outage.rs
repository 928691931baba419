//! Which errors of a file server may pass, and how long they are waited out.

use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use std::io;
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

/// The same for an error of the standard library. One that has been given a path or a reason, as `tempfile`'s are, keeps
/// its number only in its text.
pub fn may_pass(error: &io::Error) -> bool {
    let text = error.to_string();
    let number = text.rsplit_once("(os error ").and_then(|(_, rest)| rest.split_once(')')?.0.parse().ok());
    number.is_some_and(|number| (1..4096).contains(&number) && is_outage(Errno::from_raw_os_error(number)))
}

/// [`wait_out`] for such errors.
pub fn outlast<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    wait_out(may_pass, |_| attempt())
}

/// Tries again for as long as the error `may_pass`, up to [`LONGEST_OUTAGE`]. `attempt` is told how long ago it first
/// failed. This does not call the C library.
pub fn wait_out<T, E>(
    may_pass: impl Fn(&E) -> bool,
    attempt: impl FnMut(Duration) -> Result<T, E>,
) -> Result<T, E> {
    wait_out_general(|| false, may_pass, attempt)
}

/// The same, but the limit counts only from when the outage last `is_general`. No other machine would do better then,
/// and nor would a resume.
pub fn wait_out_general<T, E>(
    is_general: impl Fn() -> bool,
    may_pass: impl Fn(&E) -> bool,
    mut attempt: impl FnMut(Duration) -> Result<T, E>,
) -> Result<T, E> {
    let now = || Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    let (mut began, mut waited, mut excused) = (None, Duration::ZERO, Duration::ZERO);
    loop {
        let outcome = attempt(waited);
        if !outcome.as_ref().is_err_and(&may_pass) {
            return outcome;
        }
        waited = now().saturating_sub(*began.get_or_insert_with(now));
        if is_general() {
            excused = waited;
        } else if waited - excused > LONGEST_OUTAGE {
            return outcome;
        }
        let pause = waited.clamp(Duration::from_millis(10), Duration::from_secs(1));
        let _ = rustix::thread::nanosleep(&pause.try_into().expect("it is short"));
    }
}
