//! Sums of reals that threads make by compare-and-swap, as for OpenMP's `reduction` and `atomic`. Their bits depend on the order.
//!
//! All share one [order](super::uses), which counts the exchanges that succeed. Those that fail differ in replay.
//!
//! An ordered exchange takes some twenty times as long. So an instruction that comes too often is *let go* for good, with a
//! warning. A note says after which use that was, and the others keep their order.

use super::notes::{self, Budget};
use super::uses::{self, Shared};
use regrow_snapshot::running_time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

/// One `lock cmpxchg` of the program's. Its stub reads the first two fields.
#[repr(C, align(64))]
pub struct Site {
    is_let_go: AtomicBool,
    /// Whether it is on eight bytes, and not on four.
    is_wide: bool,
    address: usize,
    budget: Mutex<Budget>,
}

#[derive(Serialize, Deserialize)]
pub struct Note {
    site: usize,
    /// How many uses the order had had when it was let go.
    uses: u64,
}

struct State {
    unreported: Vec<Note>,
    inherited: BTreeMap<usize, u64>,
    has_warned: bool,
}

static STATE: Mutex<State> =
    Mutex::new(State { unreported: Vec::new(), inherited: BTreeMap::new(), has_warned: false });

const TOO_OFTEN: &str = "adds reals by `atomic` more than 50,000 times a second, so their order is no longer recorded. \
                         The job will halt if this rank fails and has sent or written such a sum. Use `reduction`";

impl Site {
    pub fn new(address: usize, is_wide: bool) -> Site {
        Site { is_let_go: AtomicBool::new(false), is_wide, address, budget: Mutex::new(Budget::NEW) }
    }

    /// Does the instruction's work in this thread's turn, and returns what that leaves in rax: `expected` if it has succeeded.
    ///
    /// # Safety
    /// The instruction must be about to use `variable`.
    pub unsafe fn exchange(&self, variable: usize, expected: u64, new: u64) -> u64 {
        let mut found = None;
        // SAFETY: the caller's promise.
        let attempt = || unsafe { self.exchange_now(variable, expected, new) };
        uses::attempt(
            Shared::Sums,
            |uses| self.is_excused(uses),
            |turn| {
                let has_succeeded = *found.insert(attempt()) == expected;
                if has_succeeded
                    && !turn.is_replayed
                    && !notes::lock(&self.budget).spend_steadily(running_time())
                {
                    self.let_go(turn.uses + 1);
                }
                has_succeeded
            },
        );
        found.unwrap_or_else(attempt)
    }

    /// # Safety
    /// As for [`Site::exchange`].
    unsafe fn exchange_now(&self, variable: usize, expected: u64, new: u64) -> u64 {
        // SAFETY: the caller's promise.
        let failed = unsafe {
            match self.is_wide {
                true => {
                    AtomicU64::from_ptr(variable as _).compare_exchange(expected, new, SeqCst, SeqCst).err()
                }
                false => AtomicU32::from_ptr(variable as _)
                    .compare_exchange(expected as u32, new as u32, SeqCst, SeqCst)
                    .err()
                    .map(u64::from),
            }
        };
        failed.unwrap_or(expected)
    }

    fn is_excused(&self, uses: u64) -> bool {
        if notes::lock(&STATE).inherited.get(&self.address).is_some_and(|&it| it <= uses) {
            self.is_let_go.store(true, SeqCst);
        }
        self.is_let_go.load(SeqCst)
    }

    fn let_go(&self, uses: u64) {
        self.is_let_go.store(true, SeqCst);
        notes::lock(&STATE).unreported.push(Note { site: self.address, uses });
    }
}

/// For the user, once. It continues a sentence that starts with the rank's name.
pub fn take_warning() -> Option<&'static str> {
    let mut state = notes::lock(&STATE);
    (!state.unreported.is_empty() && !std::mem::replace(&mut state.has_warned, true)).then_some(TOO_OFTEN)
}

pub(super) fn take_notes() -> Vec<notes::Note> {
    notes::lock(&STATE).unreported.drain(..).map(notes::Note::LetGo).collect()
}

pub(super) fn inherit(Note { site, uses }: Note) {
    notes::lock(&STATE).inherited.insert(site, uses);
}
