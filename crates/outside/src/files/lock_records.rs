//! The locks that each rank holds, written down in the job directory so that they outlive its process.
//!
//! ```text
//! claims/locks/1f3a.7     all that rank 7 holds on the file whose key is 1f3a
//! ```
//!
//! A rank writes its record after it has the kernel's lock, and removes it before it gives that up. So whoever has
//! the kernel's lock, and finds another rank's record in the way, knows that that rank is recovering.

use super::claims::{Key, Log};
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// `flock`, whose locks do not meet the other two kinds.
    Flock,
    /// `F_SETLK`. Closing any descriptor of the file releases it.
    Process,
    /// `F_OFD_SETLK`.
    Description,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strength {
    None,
    Shared,
    Exclusive,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub owner: Owner,
    pub strength: Strength,
    pub range: Range<u64>,
}

impl Lock {
    pub fn meets(&self, other: &Lock) -> bool {
        (self.owner == Owner::Flock) == (other.owner == Owner::Flock)
            && self.range.start < other.range.end
            && other.range.start < self.range.end
    }

    fn excludes(&self, other: &Lock) -> bool {
        self.meets(other) && self.strength.max(other.strength) == Strength::Exclusive
    }
}

impl Log {
    pub fn record_locks(&self, file: Key, locks: &[Lock]) -> Result<()> {
        let path = self.path(format!("locks/{file:x}.{}", self.rank).as_bytes());
        if locks.is_empty() {
            return rustix::fs::unlink(path)
                .or_else(|errno| if errno == Errno::NOENT { Ok(()) } else { Err(errno) });
        }
        let draft = format!("locks/draft-{}", self.rank).into_bytes();
        self.write(&self.open(&draft, OFlags::TRUNC)?, &postcard::to_stdvec(locks).expect("a Vec has room"))?;
        rustix::fs::rename(self.path(&draft), path)
    }

    pub fn recorded_locks(&self, file: Key, rank: u32) -> Result<Vec<Lock>> {
        let record = self.read(format!("locks/{file:x}.{rank}").as_bytes(), u64::MAX)?;
        record.map_or(Ok(Vec::new()), |(bytes, _)| postcard::from_bytes(&bytes).map_err(|_| Errno::BADMSG))
    }

    /// A lock of another rank's that stands in the way of `wanted`.
    pub fn obstacle(&self, file: Key, wanted: &Lock) -> Result<Option<Lock>> {
        let prefix = format!("{file:x}.");
        let names = self.list(b"locks")?;
        let holders = names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok());
        for rank in holders.filter(|&rank: &u32| rank != self.rank) {
            if let Some(held) =
                self.recorded_locks(file, rank)?.into_iter().find(|held| held.excludes(wanted))
            {
                return Ok(Some(held));
            }
        }
        Ok(None)
    }
}
