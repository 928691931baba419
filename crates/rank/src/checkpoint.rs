//! Captures the rank when its daemon asks, and picks up again in a process restored from that.

use regrow_outside::Outside;
use regrow_protocol::rank::Capture;
use regrow_shm::{RankEnd, Record, clock, fd};
use regrow_snapshot::{CaptureError, Captured, Options, Staging};
use std::time::Duration;

/// What cannot be restored, such as a pipe to a child, is often gone a moment later.
const RETRY: Duration = Duration::from_millis(200);
const ATTEMPTS: u32 = 15;

pub enum Returned {
    /// In the process that was captured, or that could not be yet.
    Original,
    Restored,
}

pub struct Checkpointer {
    staging: Staging,
    /// No capture is tried before this.
    pub not_before: Duration,
    failures: u32,
    /// What the user has been told cannot be restored.
    reported: Vec<String>,
}

impl Checkpointer {
    pub fn new() -> Checkpointer {
        Checkpointer {
            staging: Staging::new(fd::STAGING),
            not_before: Duration::ZERO,
            failures: 0,
            reported: Vec::new(),
        }
    }

    pub fn is_due(&self, daemon: &RankEnd) -> bool {
        daemon.is_capture_wanted() && clock() >= self.not_before
    }

    /// Whether the latest attempt found nothing that cannot be restored.
    pub fn is_sound(&self) -> bool {
        self.failures == 0 && self.reported.is_empty()
    }

    pub fn take(
        &mut self,
        daemon: &mut RankEnd,
        capture: Capture,
        outside: &Outside,
    ) -> Result<Returned, CaptureError> {
        // Without checkpoints the senders' logs would fill, so in the end one is taken regardless.
        let options = Options {
            ignore_fds: &fd::ALL,
            placeholder_fds: &outside.placeholders(),
            copied_memory: &outside.recorded_mappings(),
            forgets_directory: outside.knows_working_directory(),
            leaves_out_children: false,
            force: self.failures >= ATTEMPTS || !self.reported.is_empty(),
        };
        let (began, roots) = (clock(), outside.roots());
        daemon.begin_capture(began);
        crate::heap::release_unused();
        match regrow_snapshot::capture(&mut self.staging, &options, &mut || daemon.pause()) {
            Ok(Captured::Original { len, unrestorable }) => {
                let flaw = outside.flaw().or_else(|| flaw_of(&unrestorable));
                if let Some(reason) = flaw.clone().or(roots) {
                    daemon.tell(&Record::Rooted(reason));
                }
                if let Some(flaw) = flaw {
                    daemon.tell(&Record::Flawed(flaw));
                }
                if outside.has_had_helpers {
                    daemon.tell(&Record::LeftUnsynced);
                }
                daemon.finish_capture(capture, len);
                daemon.tell(&Record::Resumed { after: clock() - began });
                if let Some(flaw) = flaw_of(&unrestorable).filter(|_| unrestorable != self.reported) {
                    daemon.tell(&Record::Warn(format!("{flaw}. The job will halt if this rank fails")));
                }
                (self.failures, self.reported) = (0, unrestorable);
                Ok(Returned::Original)
            }
            Ok(Captured::Restored) => {
                (self.failures, self.not_before) = (0, Duration::ZERO);
                Ok(Returned::Restored)
            }
            Err(error) if self.failures >= 2 * ATTEMPTS => Err(error),
            Err(_) => {
                daemon.give_up_capture();
                self.failures += 1;
                self.not_before = clock() + RETRY;
                Ok(Returned::Original)
            }
        }
    }
}

fn flaw_of(unrestorable: &[String]) -> Option<String> {
    (!unrestorable.is_empty())
        .then(|| format!("holds what no checkpoint can bring back: {}", unrestorable.join("; ")))
}
