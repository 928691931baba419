//! Lets one side sleep without missing what the other publishes.
//!
//! The sleeper raises its flag and then looks for work. The waker publishes work and then looks at
//! the flag. With a full fence in the middle of each, at least one of them sees the other.

use crate::sync::{AtomicU32, fence};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

#[derive(Default)]
#[repr(C, align(128))]
pub struct Doorbell(pub AtomicU32);

pub const ASLEEP: u32 = 1;
const AWAKE: u32 = 0;

impl Doorbell {
    /// Says that we are about to sleep. Look for work once more after this.
    pub fn doze(&self) {
        self.0.store(ASLEEP, Relaxed);
        fence(SeqCst);
    }

    pub fn rise(&self) {
        if self.0.load(Relaxed) != AWAKE {
            self.0.store(AWAKE, Relaxed);
        }
    }

    /// Call after publishing. Says whether the other side has to be woken.
    #[inline]
    pub fn ring(&self) -> bool {
        fence(SeqCst);
        self.ring_after_notice()
    }

    /// The same with no fence, which would wait for all that was published to reach memory. There must have been one since
    /// the other side was given notice of it, and a sleeper that finds such a notice must look again soon.
    #[inline]
    pub fn ring_after_notice(&self) -> bool {
        self.0.load(Relaxed) != AWAKE && self.0.swap(AWAKE, Relaxed) != AWAKE
    }
}
