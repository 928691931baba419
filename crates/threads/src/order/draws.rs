//! The random numbers of threads other than the main one.
//!
//! Each is a [note](super::notes), known by its thread and its count there. Any number will do for any draw.

use super::names::{self, Name};
use super::notes::{self, Budget, MOST_IN_NOTE};
use crate::is_recorded_thread;
use regrow_snapshot::running_time;
use regrow_sys::{Returned, Syscall, buffer};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Mutex;

static STATE: Mutex<State> =
    Mutex::new(State { unreported: Vec::new(), inherited: BTreeMap::new(), budget: Budget::NEW });

thread_local! {
    static DRAWN: Cell<u64> = const { Cell::new(0) };
}

type Key = (Name, u64);
pub type Note = (Key, u64);

struct State {
    unreported: Vec<Note>,
    inherited: BTreeMap<Key, u64>,
    budget: Budget,
}

/// Makes a call to `getrandom` that has no receipt of its own, and replaces the bytes by the predecessor's.
pub fn draw(call: Syscall) -> Returned {
    let result = call.execute();
    // SAFETY: the kernel has just filled these.
    let bytes = unsafe { buffer(call.args[0], result.max(0) as usize) };
    if !is_recorded_thread() {
        notes::apart(|| bytes.chunks_mut(size_of::<u64>()).for_each(repeat));
    }
    result
}

fn repeat(piece: &mut [u8]) {
    let key = (names::own(), DRAWN.replace(DRAWN.get() + 1));
    let mut state = notes::lock_to_decide(&STATE);
    if let Some(word) = state.inherited.remove(&key) {
        piece.copy_from_slice(&word.to_le_bytes()[..piece.len()]);
    } else if state.budget.spend(running_time()) {
        let mut word = [0; _];
        word[..piece.len()].copy_from_slice(piece);
        state.unreported.push((key, u64::from_le_bytes(word)));
        notes::announce();
    }
}

pub(super) fn take_notes() -> Vec<notes::Note> {
    let unreported = std::mem::take(&mut notes::lock(&STATE).unreported);
    unreported.chunks(MOST_IN_NOTE).map(|it| notes::Note::Values(it.into())).collect()
}

pub(super) fn renew() {
    notes::lock(&STATE).budget = Budget::NEW;
}

pub(super) fn inherit(notes: Vec<Note>) {
    notes::lock(&STATE).inherited.extend(notes);
}
