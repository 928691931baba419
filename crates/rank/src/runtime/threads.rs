//! Keeps the calls to MPI in their place among the file calls of other threads, each of which is a receipt that says how far
//! the program had come. A call that was waiting when a [guest](crate::guest) came gets a receipt of that visit.

use super::Runtime;
use crate::guest;
use crate::owner_lock::{NAP, has_had_threads};
use crate::recorder::finish_recall;
use regrow_interpose::{Layer, Step, Wait, entries, thread_notes};
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::Outcome;
use regrow_shm::{Record, clock};
use std::time::Duration;

/// How long a send in replay keeps a guest waiting. Its receiver may be waiting for that guest's file.
const FOR_ROOM: Duration = Duration::from_secs(10);

/// What keeps a thread inside MPI.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stay {
    /// A numbered call.
    Call,
    /// A send, which has no number.
    Send,
}

impl Runtime {
    #[inline]
    pub(super) fn replays_threads(&self) -> bool {
        self.engine.is_replaying_receipts() && has_had_threads()
    }

    /// Makes receipts of the threads' notes. Nothing that replay repeats can depend on new ones.
    #[inline]
    pub(super) fn report_threads(&mut self) {
        if thread_notes::has_news() && !self.engine.is_replaying_receipts() && regrow_interpose::is_rank() {
            if let Some(warning) = thread_notes::take_warning() {
                self.tell(Record::Warn(warning.into()));
            }
            thread_notes::take_news().into_iter().for_each(|it| self.engine.note_threads(&mut self.link, it));
        }
    }

    /// Call as the runtime is entered in a process that has had threads.
    pub(super) fn attend_to_threads(&mut self) {
        regrow_interpose::note_call_among_threads();
        // An entry beyond the record needs its receipt before it sends. Those that are left are of deliveries.
        if thread_notes::has_news() && self.engine.is_replaying_receipts() && entries::has_unreported() {
            self.prepare_look();
        }
        self.report_threads();
        self.rouse_answered();
    }

    /// Returns when the file calls that came before this call have been replayed.
    #[inline]
    pub(super) fn await_turns(&mut self) {
        if self.replays_threads() {
            self.host_turns();
        }
    }

    #[cold]
    fn host_turns(&mut self) {
        let mut wait = Wait::default();
        guest::pause_until(|| {
            self.checkpoint_if_due();
            if self.session(|session| session.files().may_take(Step::Call, &mut wait)) {
                return Some(());
            }
            self.link.daemon().into_iter().for_each(|daemon| daemon.ship());
            if guest::is_waiting() {
                guest::lend(self);
            }
            None
        })
    }

    /// A visit that has no receipt would end replay, and a predecessor may have got beyond this call by its forecasts.
    /// Nothing says that it found room for a send, so that is given [`FOR_ROOM`].
    pub(super) fn may_host(&self, stay: Stay) -> bool {
        !self.engine.is_in_replay() || stay == Stay::Send
    }

    #[cold]
    pub(super) fn host_guest(&mut self, stay: Stay, kept_since: &mut Option<Duration>) {
        let is_due =
            !self.engine.is_in_replay() || kept_since.get_or_insert_with(clock).abs_diff(clock()) > FOR_ROOM;
        if is_due && !self.engine.is_replaying_receipts() {
            self.note_visit(stay);
            guest::lend(self);
            self.end_visit();
        } else if !(is_due && self.repeat_visit(stay)) {
            let _ = rustix::thread::nanosleep(&NAP.try_into().expect("it is short"));
        }
    }

    /// Says whether a guest came at this point.
    #[cold]
    pub(super) fn repeat_visit(&mut self, stay: Stay) -> bool {
        let next = match stay {
            Stay::Call => self.engine.outcome_of(self.engine.position().0),
            Stay::Send => self.engine.peek(),
        };
        let has_come = next.flatten().is_some_and(|outcome| outcome == self.visit(stay));
        if has_come {
            self.note_visit(stay);
            self.end_visit();
        }
        has_come
    }

    fn visit(&self, stay: Stay) -> Outcome {
        Outcome::Bytes([&b"guest"[..], &[stay as u8], &self.progress.to_le_bytes()].concat())
    }

    fn note_visit(&mut self, stay: Stay) {
        if stay == Stay::Send {
            self.engine.begin();
        }
        if finish_recall(&mut self.engine, &mut self.link) == Recalled::Live {
            let visit = self.visit(stay);
            self.engine.note(&mut self.link, Some(visit));
        }
    }

    /// The guest's calls take numbers, so the pending call then begins anew, like any that follows a use of files.
    fn end_visit(&mut self) {
        self.await_turns();
        self.attend_to_files();
        self.engine.begin();
    }
}
