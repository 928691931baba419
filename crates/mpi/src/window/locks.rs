//! Who holds the lock on one rank's window, and who waits for it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Lock {
    Exclusive,
    Shared,
    /// A shared lock that `MPI_Win_lock_all` put off. It overtakes those who wait, since they may be waiting for a holder that
    /// waits for this origin, which would have had its lock by now.
    Overdue,
}

#[derive(Default)]
pub struct Locks {
    holders: usize,
    is_exclusive: bool,
    waiting: VecDeque<(usize, Lock)>,
}

impl Locks {
    /// Says whether it is granted now. If not, a later release will name the origin.
    pub fn request(&mut self, origin: usize, lock: Lock) -> bool {
        let is_granted = self.try_grant(lock, self.waiting.is_empty());
        if !is_granted {
            self.waiting.push_back((origin, lock));
        }
        is_granted
    }

    /// One holder lets go. Returns the origins that are granted theirs in turn.
    pub fn release(&mut self) -> Vec<usize> {
        (self.holders, self.is_exclusive) = (self.holders - 1, false);
        let mut granted = Vec::new();
        for (origin, lock) in std::mem::take(&mut self.waiting) {
            if self.request(origin, lock) {
                granted.push(origin);
            }
        }
        granted
    }

    fn try_grant(&mut self, lock: Lock, is_first: bool) -> bool {
        let is_granted = match lock {
            Lock::Exclusive => is_first && self.holders == 0,
            Lock::Shared => is_first && !self.is_exclusive,
            Lock::Overdue => !self.is_exclusive,
        };
        if is_granted {
            (self.holders, self.is_exclusive) = (self.holders + 1, lock == Lock::Exclusive);
        }
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_wait_behind_a_writer_unless_their_locks_are_overdue() {
        let mut locks = Locks::default();
        let asked = [Lock::Shared, Lock::Exclusive, Lock::Shared, Lock::Overdue, Lock::Shared];
        let granted =
            Vec::from_iter(asked.into_iter().enumerate().map(|(origin, it)| locks.request(origin, it)));
        assert_eq!(granted, [true, false, false, true, false]);
        assert_eq!([locks.release(), locks.release()], [vec![], vec![1]]);
        assert!(!locks.request(5, Lock::Overdue));
        assert_eq!(locks.release(), [2, 4, 5]);
    }
}
