//! A rank may be killed between its claim of a name and its call. Its successor cannot tell that from a change which an
//! outsider has undone (`names`), and would halt whenever anybody had made a file in that directory meanwhile.
//!
//! So the rank keeps a token in a mapped file, and the last instructions before the call clear it (`lease`). Only the
//! same computer is sure to see that store, so no other trusts the token.

use super::claims::{Log, key};
use super::this_host;
use rustix::fs::OFlags;
use rustix::mm::{MapFlags, ProtFlags};

/// The mapping lasts for one call, so no capture meets it.
pub struct Threshold(usize);

impl Threshold {
    pub fn word(&self) -> *mut u64 {
        self.0 as *mut u64
    }
}

impl Drop for Threshold {
    fn drop(&mut self) {
        // SAFETY: this is its own mapping, and the call for which it was made has returned.
        let _ = unsafe { rustix::mm::munmap(self.word().cast(), size_of::<u64>()) };
    }
}

impl Log {
    fn threshold_name(&self) -> Vec<u8> {
        format!("uncalled-{}", self.rank).into()
    }

    fn token(&self, incarnation: u32) -> [u8; 8] {
        (key(&(self.change, incarnation, this_host())) | 1).to_le_bytes()
    }

    /// Call before the latest change is claimed. Without one a successor is only more wary.
    pub(super) fn threshold(&self) -> Option<Threshold> {
        (!self.is_remote).then_some(())?;
        let file = self.open_despite_umask(&self.threshold_name(), OFlags::RDWR | OFlags::CREATE).ok()?;
        let (len, access) = (size_of::<u64>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses a free address.
        let word = unsafe { rustix::mm::mmap(std::ptr::null_mut(), len, access, MapFlags::SHARED, &file, 0) };
        let threshold = Threshold(word.ok()? as usize);
        self.write(&file, &self.token(self.incarnation)).ok().map(|()| threshold)
    }

    /// Whether the last incarnation is proved to have failed before the call of the latest change.
    pub(super) fn was_never_called(&self) -> bool {
        let token = self.token(self.incarnation.wrapping_sub(1));
        matches!(self.read(&self.threshold_name(), 8), Ok(Some((found, _))) if found == token)
    }
}
