//! A rank may be killed between its claim of a name and its call. Its successor cannot tell that from a change which an
//! outsider has undone (`names`), and would halt whenever anybody had made a file in that directory meanwhile.
//!
//! So the rank keeps a token in a mapped file, and the last instructions before the call clear it (`lease`). Only the
//! same computer is sure to see that store, so no other trusts the token.

use super::claims::{Log, key};
use super::mapped_words::MappedWords;
use super::this_host;
use rustix::fs::OFlags;
use std::os::fd::AsFd;

impl Log {
    fn threshold_name(&self) -> Vec<u8> {
        format!("uncalled-{}", self.rank).into()
    }

    fn token(&self, incarnation: u32) -> [u8; 8] {
        (key(&(self.change, incarnation, this_host())) | 1).to_le_bytes()
    }

    /// Call before the latest change is claimed. Without one a successor is only more wary.
    pub(super) fn threshold(&self) -> Option<MappedWords> {
        (!self.is_remote).then_some(())?;
        let file = self.open_despite_umask(&self.threshold_name(), OFlags::RDWR | OFlags::CREATE).ok()?;
        let threshold = MappedWords::of(file.as_fd(), 0)?;
        self.write(&file, &self.token(self.incarnation)).ok().map(|()| threshold)
    }

    /// Whether the last incarnation is proved to have failed before the call of the latest change.
    pub(super) fn was_never_called(&self) -> bool {
        let token = self.token(self.incarnation.wrapping_sub(1));
        matches!(self.read(&self.threshold_name(), 8), Ok(Some((found, _))) if found == token)
    }
}
