//! Gives a rank's staging file its pages before the first capture, which would otherwise stop for them.

use crate::{BATCH, HUGE, Mapped};
use std::io;
use std::os::fd::BorrowedFd;

/// Grows `file` to `len` or a little more. The rank may begin to capture at any moment, so no byte is
/// changed, and the rest is then left to the rank.
pub fn warm(file: BorrowedFd, len: u64, is_wanted: impl Fn() -> bool) -> io::Result<()> {
    let size = || rustix::fs::fstat(file).map(|status| status.st_size as u64);
    let mut mapped = Mapped::new(file, len + HUGE)?;
    for offset in (size()? / HUGE * HUGE..len).step_by(BATCH as usize) {
        if size()? != offset || !is_wanted() {
            break;
        }
        mapped.back(offset..len.next_multiple_of(HUGE).min(offset + BATCH));
    }
    Ok(())
}
