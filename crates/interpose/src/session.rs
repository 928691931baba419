//! Records an answer from outside, or repeats the one that was recorded.

use crate::Outside;
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::{Call, Outcome};
use regrow_sys::limits::{Lifted, lift_limits};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;

/// The rank's sequence of receipts, and its line to the user. It takes no checkpoint.
pub trait Recorder {
    /// Starts a numbered call. If that is live, it must be ended by `note` or `pass`.
    fn recall(&mut self) -> Recalled;

    /// The same for a look at a clock, of which replay may take more or fewer. One that is not ended leaves no trace.
    /// If it `shares_number` with the latest glance, it must be ended with an outcome.
    fn glance(&mut self, shares_number: bool) -> Recalled;

    /// In replay: the outcome that the next numbered call will find, if it has one. `None` if no later call has a receipt.
    fn peek(&self) -> Option<Option<Outcome>>;

    /// In replay: shows `visit` the glances that have outcomes, from here to the next numbered call, while it asks for more.
    /// Says whether it always did.
    fn peek_at_glances(&self, visit: &mut dyn FnMut(Call, Outcome) -> bool) -> bool;

    /// The current call, and how many sends the rank has begun.
    fn position(&self) -> (Call, u64);

    /// How many sends and receives the program has begun.
    fn progress(&self) -> u64;

    /// The outcomes of the glances that replay has left out since this was last asked.
    fn take_skipped_glances(&mut self) -> Vec<(Call, Outcome)>;

    /// `None` means "nothing new", which costs no receipt of its own.
    fn note(&mut self, outcome: Option<Outcome>);

    /// Like noting `None`, for a call that would answer the same if it were made again.
    fn pass(&mut self);

    fn is_replaying_receipts(&self) -> bool;

    /// Whether the rank has been restarted, and a predecessor may have got further than this, by its forecasts.
    fn is_in_replay(&self) -> bool;

    /// Whether it is known to have got further, since a receiver has more from it than has been sent again.
    fn owes_sends(&mut self) -> bool;

    /// Whether the program has called `MPI_Init`.
    fn has_joined(&self) -> bool;

    /// Waits until every receipt so far is saved, and no other incarnation can change a file.
    fn await_lease(&mut self);

    /// After `await_lease`: when the lease ends, by the machine's clock. `None` if there is no daemon.
    fn lease_end(&mut self) -> Option<Duration>;

    /// After `await_lease`: the number of the latest archive's cut that the whole job has passed, or 0.
    fn cut(&mut self) -> u64;

    /// No receipt leaves this process from now until it calls `MPI_Init`, since another may do that instead.
    fn mute(&mut self);

    /// The text continues a sentence that starts with the rank's name.
    fn warn(&mut self, text: String);

    /// Like `warn`, where the restart of any rank would halt the job.
    fn forbid_moves(&mut self, text: String);

    fn halt(&mut self, reason: String) -> !;

    /// Like `halt`, where the rank may yet be able to run on another machine.
    fn leave_machine(&mut self, reason: String) -> !;
}

/// One thread's turn with the receipts.
pub struct Session<'a> {
    pub outside: &'a mut Outside,
    pub recorder: &'a mut dyn Recorder,
}

/// A digest of what was asked. It is recorded with the answer, so that replay cannot take the answer
/// to one question for that to another.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Question(u64);

impl Question {
    pub fn new(number: i64, detail: &[u8]) -> Question {
        Question(xxhash_rust::xxh3::xxh3_64_with_seed(detail, number as u64))
    }

    pub fn about(number: i64, detail: usize) -> Question {
        Question::new(number, &detail.to_le_bytes())
    }

    pub fn encode<T: Serialize>(self, answer: &T, bytes: &[u8]) -> Outcome {
        let mut encoded = postcard::to_stdvec(&(self.0.to_le_bytes(), answer)).expect("a Vec has room");
        encoded.extend_from_slice(bytes);
        Outcome::Bytes(encoded)
    }

    /// Puts the bytes at the start of `buffer`.
    pub fn decode<T: DeserializeOwned>(self, outcome: &Outcome, buffer: &mut [u8]) -> Option<T> {
        let Outcome::Bytes(encoded) = outcome else { return None };
        let (answer, bytes) = postcard::take_from_bytes(encoded.strip_prefix(&self.0.to_le_bytes())?).ok()?;
        buffer.get_mut(..bytes.len())?.copy_from_slice(bytes);
        Some(answer)
    }
}

impl Session<'_> {
    /// What `find` answers, or what it answered the first time. It must make no numbered call itself.
    pub(crate) fn remember<T: Serialize + DeserializeOwned>(
        &mut self,
        question: Question,
        find: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.remember_filling(question, &mut [], |session, _| (find(session), 0))
    }

    /// The same, where `find` also fills the start of `buffer`, and says how much of it.
    pub(crate) fn remember_filling<T: Serialize + DeserializeOwned>(
        &mut self,
        question: Question,
        buffer: &mut [u8],
        find: impl FnOnce(&mut Self, &mut [u8]) -> (T, usize),
    ) -> T {
        self.outside.files.note_news();
        match self.recorder.recall() {
            Recalled::Live => {
                let _lifted = self.go_live();
                let (answer, len) = find(self, buffer);
                self.recorder.note(Some(question.encode(&answer, &buffer[..len])));
                answer
            }
            Recalled::Found(outcome) => question.decode(&outcome, buffer).unwrap_or_else(|| self.stray()),
            Recalled::Missed => self.stray(),
        }
    }

    /// Comes before a look outside that will have a new receipt. No predecessor can have got beyond that.
    pub(crate) fn go_live(&mut self) -> Lifted {
        let lifted = lift_limits();
        self.attach();
        self.check_retraced_mappings();
        self.publish_old_writes();
        lifted
    }

    pub(crate) fn stray(&mut self) -> ! {
        self.diverge("it asked other things of the system than it did the first time")
    }

    pub(crate) fn diverge(&mut self, how: &str) -> ! {
        self.recorder.halt(regrow_protocol::halt::diverged(how))
    }

    /// Tells the user of the first case of each `kind`.
    pub(crate) fn warn_once(&mut self, kind: &'static str, text: impl FnOnce() -> String) {
        if !self.outside.warned.contains(&kind) {
            self.outside.warned.push(kind);
            self.recorder.warn(text());
        }
    }
}
