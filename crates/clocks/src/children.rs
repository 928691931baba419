//! What the rank's children have used. The kernel knows only those of this incarnation.

use super::coding::Change;
use super::places::Place;
use super::readings::Glance;
use crate::Session;
use regrow_sys::Syscall;
use serde::{Deserialize, Serialize};
use std::array::from_fn;
use std::time::Duration;

/// Where the largest resident set is, which is no sum.
const PEAK: usize = 2;
const MICROS: i64 = 1_000_000;

/// The kernel's `struct rusage`.
type Words = [i64; 18];

/// User and system time in microseconds, and then the counters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Used([i64; 16]);

impl Used {
    pub fn from_bytes(usage: &[u8; size_of::<Words>()]) -> Used {
        let word = |at: usize| i64::from_ne_bytes(usage.as_chunks().0[at]);
        Used(from_fn(|at| if at < 2 { word(2 * at) * MICROS + word(2 * at + 1) } else { word(at + 2) }))
    }

    pub fn in_kernel() -> Used {
        let mut usage = [0; size_of::<Words>()];
        let args = [libc::RUSAGE_CHILDREN as usize, usage.as_mut_ptr() as usize, 0, 0, 0, 0];
        Syscall { number: libc::SYS_getrusage, args }.execute();
        Used::from_bytes(&usage)
    }

    pub fn since(self, earlier: Used) -> Used {
        Used(from_fn(|at| self.0[at] - if at == PEAK { 0 } else { earlier.0[at] }))
    }

    pub fn add(&mut self, more: Used) {
        self.0 = from_fn(|at| if at == PEAK { self.0[at].max(more.0[at]) } else { self.0[at] + more.0[at] });
    }

    pub(super) fn max(self, other: Used) -> Used {
        Used(from_fn(|at| self.0[at].max(other.0[at])))
    }

    pub(super) fn times(self) -> [Duration; 2] {
        from_fn(|at| Duration::from_micros(self.0[at] as u64))
    }

    pub(super) fn words(self) -> Words {
        from_fn(|at| match at {
            0 | 2 => self.0[at / 2] / MICROS,
            1 | 3 => self.0[at / 2] % MICROS,
            _ => self.0[at - 2],
        })
    }
}

impl Session<'_> {
    /// The kernel's figure can be the greater, since it counts the children of a program that ran before `exec`.
    pub(super) fn read_usage_of_children(&mut self) -> Used {
        let known = self.clocks.shown_of_children.max(self.clocks.reaped);
        self.clocks.shown_of_children = known;
        if self.glance(Place::default()) == Glance::Live {
            let used = known.max(Used::in_kernel());
            self.note_change(if used == known { Change::Nothing } else { Change::Children(used) });
        }
        self.clocks.shown_of_children
    }
}
