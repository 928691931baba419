//! Gives a rank's staging file its pages before the first capture, which would otherwise stop for them.

use crate::courtesy::Courtesy;
use crate::huge::{HUGE, Mapped};
use std::fs::File;
use std::io;

/// Grows `file` to `len` or a little more. The rank may begin to capture at any moment, so no byte is
/// changed, and the rest is then left to the rank.
pub fn warm(file: &File, len: u64, is_wanted: impl Fn() -> bool) -> io::Result<()> {
    let (mut mapped, mut courtesy) = (Mapped::new(file, len + HUGE)?, Courtesy::new());
    for offset in (file.metadata()?.len() / HUGE * HUGE..len).step_by(HUGE as usize) {
        if file.metadata()?.len() != offset || !is_wanted() {
            break;
        }
        if !mapped.make_huge(offset) && mapped.reach_past(offset) {
            mapped.prepare(offset);
        }
        courtesy.give_way(offset);
    }
    Ok(())
}
