//! The memory in which arriving copies may wait for the disk. The more there is, the less often a checkpoint stops the ranks.

use std::sync::Mutex;

#[derive(Default)]
pub struct Buffers(Mutex<State>);

#[derive(Default)]
struct State {
    allowed: u64,
    /// The bytes of the copies that are likely to arrive together.
    expected: u64,
    taken: u64,
}

impl Buffers {
    pub fn allow(&self, allowed: u64, expected: u64) {
        let mut state = self.0.lock().unwrap();
        (state.allowed, state.expected) = (allowed, expected);
    }

    /// Tells `work` how many bytes it may use for a copy of this length. All get the same part of theirs, while there is any.
    pub fn lend<T>(&self, length: u64, work: impl FnOnce(u64) -> T) -> T {
        let mut state = self.0.lock().unwrap();
        let fair = (length as f64 * state.allowed as f64 / state.expected.max(1) as f64) as u64;
        let bytes = fair.min(length).min(state.allowed.saturating_sub(state.taken));
        state.taken += bytes;
        drop(state);
        let outcome = work(bytes);
        self.0.lock().unwrap().taken -= bytes;
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_are_larger_than_expected_get_no_more_than_is_allowed_in_all() {
        let buffers = Buffers::default();
        buffers.allow(100, 200);
        let three = || buffers.lend(120, |a| buffers.lend(120, |b| buffers.lend(120, |c| [a, b, c])));
        assert_eq!([three(), three()], [[60, 40, 0]; 2]);
    }
}
