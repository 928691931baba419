//! What a rank is told if `regrow replay` runs it alone.

use super::{Board, Layout};
use std::os::fd::AsFd;

pub struct Solo {
    /// Where the job kept its [claims](Board::claims), and so where the rank's checkpoint has them.
    pub claims: Vec<u8>,
    /// For a debugger, as it begins.
    pub stops: bool,
    pub traps_nan: bool,
}

const FLAGS: u64 = std::mem::offset_of!(Layout, solo) as u64;
const CLAIMS: u64 = std::mem::offset_of!(Layout, solo_claims) as u64;

impl<F: AsFd> Board<F> {
    pub fn solo(&self) -> Option<Solo> {
        let flags = self.word(FLAGS);
        (flags != 0).then(|| Solo {
            claims: self.path(CLAIMS),
            stops: flags & 2 != 0,
            traps_nan: flags & 4 != 0,
        })
    }

    pub fn set_solo(&self, solo: &Solo) {
        self.set_word(FLAGS, 1 | u32::from(solo.stops) << 1 | u32::from(solo.traps_nan) << 2);
        self.set_path(
            CLAIMS,
            <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(&solo.claims).as_ref(),
        );
    }
}
