//! Records an answer from outside, or repeats the one that was recorded.

use crate::turns::{self, Step};
use crate::{Files, Found};
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::{Call, Outcome};
use regrow_sys::limits::{Lifted, lift_limits};
use regrow_threads as threads;
use regrow_threads::Patience;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::OnceLock;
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

/// The rank's script and its children, as far as the rules for files depend on them. Nothing here makes a receipt.
pub trait Helpers {
    /// Whether a child may be, or a program that runs in the rank's place.
    fn may_be_running(&self) -> bool;

    fn has_unreaped(&self) -> bool;

    /// Whether one of those was an earlier incarnation's.
    fn has_replayed(&self) -> bool;

    /// Whether a process of that [family](regrow_sys::loan) may be alive.
    fn may_have(&self, family: u64) -> bool;

    /// Calls [`Lent::outdate`](crate::Lent::outdate) for each child.
    fn outdate_lent(&mut self);

    /// The script's named files, if it has yet to be restored.
    fn lost_files(&self) -> Option<Vec<&Found>>;

    /// Those that a restore of the script and its companions would have to find.
    fn needed_files(&self) -> Vec<&Found>;

    fn files_mut(&mut self, with_companions: bool) -> Vec<&mut Found>;
}

/// One thread's turn with the receipts, as the rules for files see it.
pub struct Session<'a> {
    pub files: &'a mut Files,
    pub helpers: &'a mut dyn Helpers,
    pub recorder: &'a mut dyn Recorder,
}

/// Runs the action in a session, perhaps after a checkpoint. It does not if patience runs out, or if the thread is inside Regrow.
pub type Door<L> = fn(Patience, &mut dyn FnMut(&mut <L as Layer>::Of<'_>));

pub static DOOR: OnceLock<Door<Session>> = OnceLock::new();

impl Layer for Session<'_> {
    type Of<'a> = Session<'a>;

    fn door() -> Option<Door<Self>> {
        DOOR.get().copied()
    }

    #[inline]
    fn files(&mut self) -> Session<'_> {
        Session { files: self.files, helpers: self.helpers, recorder: self.recorder }
    }
}

/// A digest of what was asked. It is recorded with the answer, so that replay cannot take the answer
/// to one question for that to another.
#[derive(Clone, Copy, Serialize)]
pub struct Question(u64);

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

/// A session as one layer sees it: with its own state, and that of the layers below.
pub trait Layer: Sized {
    /// The same type, for any lifetime.
    type Of<'a>: Layer;

    /// `None` until recording has begun.
    fn door() -> Option<Door<Self>>;

    fn files(&mut self) -> Session<'_>;

    /// `None` if the call has to go unrecorded.
    fn enter<T>(patience: Patience, action: impl FnOnce(&mut Self::Of<'_>) -> T) -> Option<T> {
        Self::enter_under_limits(patience, |session| {
            // Those that may wait are the ones that use files.
            let _lifted = (patience == Patience::Endless).then(lift_limits);
            action(session)
        })
    }

    /// The same for an `action` that lifts the program's limits itself, if it has to.
    fn enter_under_limits<T>(patience: Patience, action: impl FnOnce(&mut Self::Of<'_>) -> T) -> Option<T> {
        threads::may_enter().then_some(())?;
        let (mut action, mut result) = (Some(action), None);
        Self::door()?(patience, &mut |session| result = action.take().map(|action| action(session)));
        threads::note_entered_at(&raw const action as usize);
        result
    }

    /// [`enter`](Self::enter) for a call that has a receipt, and is no file call. It keeps its place among [those](turns).
    fn enter_for<T>(
        step: Step,
        patience: Patience,
        action: impl FnOnce(&mut Self::Of<'_>) -> T,
    ) -> Option<T> {
        turns::enter_for::<Self, T>(step, patience, action)
    }

    /// What `find` answers, or what it answered the first time. It must make no numbered call itself.
    fn remember<T: Serialize + DeserializeOwned>(
        &mut self,
        question: Question,
        find: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.remember_filling(question, &mut [], |session, _| (find(session), 0))
    }

    /// The same, where `find` also fills the start of `buffer`, and says how much of it.
    fn remember_filling<T: Serialize + DeserializeOwned>(
        &mut self,
        question: Question,
        buffer: &mut [u8],
        find: impl FnOnce(&mut Self, &mut [u8]) -> (T, usize),
    ) -> T {
        self.files().files.note_news();
        match self.files().recorder.recall() {
            Recalled::Live => {
                let _lifted = self.files().go_live();
                let (answer, len) = find(self, buffer);
                self.files().recorder.note(Some(question.encode(&answer, &buffer[..len])));
                answer
            }
            Recalled::Found(outcome) => {
                question.decode(&outcome, buffer).unwrap_or_else(|| self.files().stray())
            }
            Recalled::Missed => self.files().stray(),
        }
    }
}

impl Session<'_> {
    /// Comes before a look outside that will have a new receipt. No predecessor can have got beyond that.
    pub fn go_live(&mut self) -> Lifted {
        let lifted = lift_limits();
        self.attach();
        self.check_retraced_mappings();
        self.publish_old_writes();
        lifted
    }

    pub fn stray(&mut self) -> ! {
        self.diverge("it asked other things of the system than it did the first time")
    }

    pub fn diverge(&mut self, how: &str) -> ! {
        self.recorder.halt(regrow_protocol::halt::diverged(how))
    }

    /// Tells the user of the first case of each `kind`.
    pub fn warn_once(&mut self, kind: &'static str, text: impl FnOnce() -> String) {
        if !self.files.warned.contains(&kind) {
            self.files.warned.push(kind);
            self.recorder.warn(text());
        }
    }
}
