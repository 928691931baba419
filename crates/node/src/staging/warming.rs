//! Decides how much staging memory a rank gets ahead of its first capture.

use regrow_protocol::Time;
use std::time::Duration;

/// Between looks at the rank. Senders' logs may call for a capture long before the interval does.
const LONGEST_GAP: Duration = Duration::from_secs(2);
const LOOKS_PER_INTERVAL: u32 = 5;

#[derive(Default)]
pub struct Warming {
    next_look: Time,
    /// The rank's memory at the last look.
    seen: u64,
    warmed: u64,
}

impl Warming {
    /// The size to give staging, when that has grown. It is the lesser of two looks at the process, since
    /// what a program needs while it starts may soon be freed.
    pub fn poll(&mut self, now: Time, interval: Duration, pid: u32, most: u64) -> Option<u64> {
        if now < self.next_look {
            return None;
        }
        self.next_look = now + LONGEST_GAP.min(interval / LOOKS_PER_INTERVAL);
        let size = private_bytes(pid)?.min(most);
        let lasting = size.min(std::mem::replace(&mut self.seen, size));
        (lasting > self.warmed).then(|| {
            self.warmed = lasting;
            lasting
        })
    }
}

/// What a capture would copy: the resident pages that are in no file.
#[expect(clippy::disallowed_methods, reason = "the kernel answers this from memory")]
pub fn private_bytes(pid: u32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let mut pages = text.split(' ').skip(1).map(|field| field.parse::<u64>().ok());
    Some(pages.next()??.saturating_sub(pages.next()??) * 4096)
}
