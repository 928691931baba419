//! Bounds the memory that a capture takes.
//!
//! ```text
//! staging: | kept in memory | moved to the store, and freed | window |
//!          0              kept                                     extension
//! ```
//!
//! A rank writes its image in order. Beyond `kept` it says how far it has got, and waits for its daemon to extend that.
//! A capture may start again at any point, so both positions carry the number of the attempt. `kept` may change until
//! the daemon begins to move bytes, and an attempt that begins later is sure to see its last value.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const POSITION_BITS: u32 = 48;
const REFUSED: u64 = u64::MAX;
/// A rank reports its progress after this many bytes, so that its daemon works meanwhile.
const STRIDE: u64 = 2 << 20;
/// How often either side looks while it waits. The rank can use no doorbell in the middle of copying itself.
pub const STAGING_POLL: Duration = Duration::from_micros(500);

#[derive(Default)]
#[repr(C)]
pub struct StagingGate {
    kept: AtomicU64,
    written: AtomicU64,
    extension: AtomicU64,
    is_pressing: AtomicU64,
    is_for_stop: AtomicU64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StagingPosition {
    pub attempt: u16,
    pub at: u64,
}

impl StagingPosition {
    fn load(word: &AtomicU64) -> StagingPosition {
        let word = word.load(SeqCst);
        StagingPosition { attempt: (word >> POSITION_BITS) as u16, at: word % (1 << POSITION_BITS) }
    }

    fn store(self, word: &AtomicU64) {
        word.store(u64::from(self.attempt) << POSITION_BITS | self.at, SeqCst);
    }
}

impl StagingGate {
    /// How much of an image may stay in memory. `None` if there is no room for an image at all.
    pub fn kept(&self) -> Option<u64> {
        Some(self.kept.load(SeqCst)).filter(|&kept| kept != REFUSED)
    }

    pub fn set_kept(&self, kept: Option<u64>) {
        self.kept.store(kept.unwrap_or(REFUSED), SeqCst);
    }

    /// Whether a capture waits for room, while the rank runs on. One with no image would replace a good checkpoint.
    pub fn is_put_off(&self) -> bool {
        self.kept().is_none() && self.is_pressing.load(SeqCst) == 0
    }

    /// A capture that is pressing is taken even with no room for its image.
    pub fn set_pressing(&self, is_pressing: bool) {
        self.is_pressing.store(is_pressing.into(), SeqCst);
    }

    /// A stop waits for a late capture, whatever the rank does meanwhile. Any other archive would be given up.
    pub fn is_for_stop(&self) -> bool {
        self.is_for_stop.load(SeqCst) != 0
    }

    pub fn set_for_stop(&self, is_for_stop: bool) {
        self.is_for_stop.store(is_for_stop.into(), SeqCst);
    }

    /// The rank will write nothing more between `kept` and this.
    pub fn written(&self) -> StagingPosition {
        StagingPosition::load(&self.written)
    }

    pub fn extend(&self, to: StagingPosition) {
        to.store(&self.extension);
    }

    /// Voids both positions. The rank calls it before each attempt, and its daemon after the last.
    pub fn begin_attempt(&self) {
        StagingPosition { attempt: self.written().attempt.wrapping_add(1), at: 0 }.store(&self.written);
    }

    /// Waits until the rank may write at `at`, and says up to where. `None` if it never may. Allocates nothing.
    pub fn wait_for_room(&self, at: u64) -> Option<u64> {
        let attempt = self.written().attempt;
        loop {
            let kept = self.kept()?;
            if at < kept {
                return Some(kept);
            }
            StagingPosition { attempt, at }.store(&self.written);
            let extension = StagingPosition::load(&self.extension);
            if extension.attempt == attempt && at < extension.at {
                return Some(extension.at.min(at + STRIDE));
            }
            let _ = rustix::event::poll(&mut [], STAGING_POLL.try_into().ok().as_ref());
        }
    }
}
