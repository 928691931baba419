//! The hints that MPI defines for a communicator. Others are ignored, and so are not reported.

use std::cell::Cell;

use crate::error::Result;
use crate::handle::Handle;
use crate::info::Info;

const KEYS: [&str; 4] = [
    "mpi_assert_no_any_tag",
    "mpi_assert_no_any_source",
    "mpi_assert_exact_length",
    "mpi_assert_allow_overtaking",
];

#[derive(Default)]
pub struct Hints([Cell<bool>; KEYS.len()]);

impl Hints {
    pub fn of(given: Handle<Info>) -> Result<Self> {
        let hints = Self::default();
        hints.update(given)?;
        Ok(hints)
    }

    pub fn update(&self, given: Handle<Info>) -> Result<()> {
        let given = Info::hints(given)?;
        for (key, flag) in KEYS.iter().zip(&self.0) {
            flag.update(|old| given.value(key).and_then(|value| value.parse().ok()).unwrap_or(old));
        }
        Ok(())
    }

    pub fn to_info(&self) -> Info {
        let info = Info::default();
        KEYS.iter().zip(&self.0).for_each(|(&key, flag)| info.set(key.into(), flag.get().to_string()));
        info
    }
}
