//! How far a source may send ahead of what its receiver has taken.
//!
//! Every source has a first window, so small that all ranks may use theirs at once. Those that ask for more are
//! *busy*, and share a fixed total. A source that falls quiet gives its share back, or one gather would leave its
//! root with narrow windows for good. That takes no message: the sender stops relying on a wide window that it has
//! left unused for [`LAPSE`], and the receiver waits longer before it counts on that.
//!
//! However narrow its window, a source may always send the rest of a message that the rank is waiting for.

use super::{Context, World};
use crate::Time;
use std::time::Duration;

pub const LAPSE: Duration = Duration::from_secs(1);

/// A receiver looks for quiet sources this often.
pub const REVIEW: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Window {
    /// What the source has shown that it can use.
    wanted: u64,
    /// When it was last heard from, while it is busy.
    busy_at: Option<Time>,
}

pub fn first(cx: &Context<impl World>) -> u64 {
    let limits = &cx.config.limits;
    (limits.windows / cx.roster.ranks.len().max(32) as u64).clamp(limits.window.start, limits.window.end)
}

impl Window {
    pub fn new(cx: &Context<impl World>) -> Window {
        Window { wanted: first(cx), busy_at: None }
    }

    /// The source has run out of window, with `offered` bytes to go. Says whether that has made it busy.
    pub fn grow(&mut self, offered: u64, cx: &Context<impl World>) -> bool {
        self.wanted = (self.wanted * 4).max(offered).min(cx.config.limits.window.end);
        self.busy_at.replace(cx.now).is_none()
    }

    pub fn note_use(&mut self, now: Time) {
        self.busy_at = self.busy_at.and(Some(now));
    }

    /// Ends the source's being busy if it has been quiet, and says whether it has.
    pub fn lapse(&mut self, now: Time) -> bool {
        self.busy_at.take_if(|&mut at| now >= at + REVIEW).is_some()
    }

    /// `busy` counts the receiver's busy sources.
    pub fn size(&self, busy: usize, cx: &Context<impl World>) -> u64 {
        let share = self.busy_at.map_or(0, |_| cx.config.limits.windows / busy as u64);
        self.wanted.min(share).max(first(cx))
    }
}
