//! Captures the rank when its daemon asks, and picks up again in a process restored from that.

use regrow_interpose::{LONGEST_OUTAGE, Outside, is_outage, is_outage_general};
use regrow_protocol::machine::Verdict;
use regrow_protocol::rank::Capture;
use regrow_shm::{RankEnd, Record, clock, fd};
use regrow_snapshot::{CaptureError, Captured, Options, Staging, TOO_LARGE};
use rustix::io::Errno;
use std::cell::Cell;
use std::time::Duration;

/// What cannot be restored, such as a pipe to a child, is often gone a moment later.
const RETRY: Duration = Duration::from_millis(200);
const ATTEMPTS: u32 = 15;
/// A temporary file would stay behind on its computer. So a stop waits this long for it to go.
const WAIT_FOR_TEMPORARY: Duration = Duration::from_millis(500);
/// How long a program that has had `SIGTERM` gets to end the rank uncaptured.
const TERMINATION: Duration = Duration::from_secs(10);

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
    /// When a file server first kept a capture from being taken, if none has been since. Those are not `failures`.
    outage_began: Option<Duration>,
    /// What the user has been told cannot be restored.
    reported: Vec<String>,
    /// Since when it has been waiting for a temporary file.
    wait_began: Option<Duration>,
}

impl Checkpointer {
    pub fn new() -> Checkpointer {
        Checkpointer {
            staging: Staging::new(fd::STAGING),
            not_before: Duration::ZERO,
            failures: 0,
            outage_began: None,
            reported: Vec::new(),
            wait_began: None,
        }
    }

    #[cold]
    pub fn is_due(&mut self, daemon: &RankEnd) -> bool {
        // An archive of a rank that is on its way out would end the job again at every resume.
        if regrow_interpose::take_termination() {
            self.not_before = clock() + TERMINATION;
        }
        if daemon.is_capture_put_off() && clock() >= self.not_before {
            self.not_before = clock() + RETRY;
            return false;
        }
        clock() >= self.not_before
    }

    /// Whether the latest attempt found nothing that cannot be restored.
    pub fn is_sound(&self) -> bool {
        self.failures == 0 && self.outage_began.is_none() && self.reported.is_empty()
    }

    pub fn take(
        &mut self,
        daemon: &mut RankEnd,
        capture: Capture,
        outside: &Outside,
    ) -> Result<Returned, CaptureError> {
        // Without checkpoints the senders' logs would fill, so in the end one is taken regardless.
        let options = Options {
            ignore_fds: &fd::UNCAPTURED,
            ignore_memory: Some(regrow_verbs::annex::heap),
            placeholder_fds: &outside.processes.placeholders(&outside.files),
            copied_memory: &outside.files.recorded_mappings(),
            substitutes: &outside.files.substitutes(),
            surroundings: regrow_interpose::SURROUNDINGS,
            shared_memory: &outside.files.shared_mappings(),
            forgets_directory: outside.files.has_working_directory(),
            ended_children: &outside.processes.ended_children(),
            leaves_out_children: outside.processes.has_background_children(),
            force: self.failures >= ATTEMPTS || !self.reported.is_empty(),
            ..Options::default()
        };
        let (began, roots) = (clock(), outside.processes.roots(&outside.files));
        daemon.begin_capture(began);
        if daemon.is_capture_for_stop() && outside.files.has_named_temporary() {
            let waited = began.saturating_sub(*self.wait_began.get_or_insert(began));
            if waited < WAIT_FOR_TEMPORARY {
                self.not_before = began + Duration::from_millis(2);
                daemon.give_up_capture();
                return Ok(Returned::Original);
            }
        }
        self.wait_began = None;
        crate::heap::release_unused();
        if let len @ 1.. = daemon.staging_wanted() {
            // A failure only makes the capture slower.
            let _ = regrow_huge_pages::warm(fd::inherited(fd::STAGING), len, || true);
        }
        let lacks_room = Cell::new(false);
        let outcome = daemon.attempt_capture(|gate, pause| {
            let wait_for_room = |at| {
                let end = gate.wait_for_room(at);
                lacks_room.set(end.is_none());
                end
            };
            let options = match gate.kept() {
                Some(_) => Options { wait_for_room: Some(&wait_for_room), ..options },
                None => Options { unrestorable: Some(TOO_LARGE), ..options },
            };
            regrow_snapshot::capture(&mut self.staging, &options, pause)
        });
        match outcome {
            Ok(Captured::Original { len, unrestorable }) => {
                let verdict = (outside
                    .processes
                    .flaw(&outside.files)
                    .or_else(|| flaw_of(&unrestorable))
                    .map(Verdict::Flawed))
                .or(roots.map(Verdict::Rooted))
                .or(outside.processes.reluctance.clone().map(Verdict::Risky));
                daemon.tell(&Record::Judged(verdict.unwrap_or_default()));
                if outside.files.has_had_helpers {
                    daemon.tell(&Record::LeftUnsynced);
                }
                outside
                    .files
                    .open_files(&outside.processes)
                    .into_iter()
                    .for_each(|file| daemon.tell(&Record::OpenFile(file)));
                daemon.finish_capture(capture, len);
                daemon.tell(&Record::Resumed { after: clock() - began });
                if let Some(flaw) = flaw_of(&unrestorable).filter(|_| unrestorable != self.reported) {
                    daemon.tell(&Record::Warn(format!("{flaw}. The job will halt if this rank fails")));
                }
                (self.failures, self.outage_began, self.reported) = (0, None, unrestorable);
                Ok(Returned::Original)
            }
            Ok(Captured::Restored) => {
                (self.failures, self.outage_began, self.not_before) = (0, None, Duration::ZERO);
                self.reported.clear();
                Ok(Returned::Restored)
            }
            Err(error) => {
                // The daemon says when there is room again.
                if !lacks_room.get() {
                    self.put_off(error, clock())?;
                }
                daemon.give_up_capture();
                Ok(Returned::Original)
            }
        }
    }

    /// Gives the error back if it has lasted too long.
    fn put_off(&mut self, error: CaptureError, now: Duration) -> Result<(), CaptureError> {
        let is_over = match &error {
            CaptureError::System { source, .. } if Errno::from_io_error(source).is_some_and(is_outage) => {
                self.outage_began.take_if(|_| is_outage_general());
                now.saturating_sub(*self.outage_began.get_or_insert(now)) > LONGEST_OUTAGE
            }
            _ => {
                self.failures += 1;
                self.failures > 2 * ATTEMPTS
            }
        };
        self.not_before = now + RETRY;
        if is_over { Err(error) } else { Ok(()) }
    }
}

fn flaw_of(unrestorable: &[String]) -> Option<String> {
    (!unrestorable.is_empty())
        .then(|| format!("holds what no checkpoint can bring back: {}", unrestorable.join("; ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long captures are tried for, if each fails so.
    fn patience_with(errno: Errno) -> Duration {
        let (mut checkpointer, mut now) = (Checkpointer::new(), Duration::ZERO);
        while checkpointer.put_off(CaptureError::System { doing: "save", source: errno.into() }, now).is_ok()
        {
            assert!(!checkpointer.is_sound());
            now = checkpointer.not_before;
        }
        now
    }

    #[test]
    fn a_capture_waits_out_a_file_server_and_nothing_else() {
        assert_eq!(patience_with(Errno::BADFD), LONGEST_OUTAGE + RETRY);
        assert_eq!(patience_with(Errno::NOMEM), 2 * ATTEMPTS * RETRY);
    }
}
