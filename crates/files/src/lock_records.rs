//! The locks that each rank holds, written down in the job directory so that they outlive its process.
//!
//! ```text
//! claims/locks/1f3a.7     all that rank 7 holds on the file whose key is 1f3a
//! claims/locks/1f3a.N     the same for a script, where N is from `script_holder`
//! claims/locks/wait-7     the lock that rank 7 has long been waiting for
//! claims/unrecorded-locks/1f3a.1   a child or a script may have a lock of that strength there, which no record shows
//! ```
//!
//! A rank writes its record after it has the kernel's lock, and removes it before it gives that up. So whoever has
//! the kernel's lock, and finds another rank's record in the way, knows that that rank is recovering.

use super::claims::{Key, Log};
use regrow_shm::Board;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ffi::CString;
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

    /// Cuts its range out of the locks that it would replace, and returns the pieces.
    pub fn cut_from(&self, locks: &mut Vec<Lock>) -> Vec<Lock> {
        let met: Vec<_> = locks.extract_if(.., |it| it.owner == self.owner && it.meets(self)).collect();
        let (start, end) = (self.range.start, self.range.end);
        for lock in &met {
            let rest =
                [lock.range.start..start, end..lock.range.end].into_iter().filter(|range| !range.is_empty());
            locks.extend(rest.map(|range| Lock { range, ..lock.clone() }));
        }
        met.into_iter()
            .map(|it| Lock { range: it.range.start.max(start)..it.range.end.min(end), ..it })
            .collect()
    }

    pub fn excludes(&self, other: &Lock) -> bool {
        self.meets(other) && self.strength.max(other.strength) == Strength::Exclusive
    }
}

const SCRIPT: u32 = 1 << 31;
const RANK_BITS: u32 = 24;

/// Stands for a rank's script in a record's name: for the process at `place` among its ancestors, or for its descriptions.
pub fn script_holder(rank: u32, place: Option<usize>) -> u32 {
    SCRIPT | place.map_or(0, |place| place as u32 + 1) << RANK_BITS | rank
}

impl Log {
    /// Writes a draft of this rank's record. Gives the path of that, unless there are no locks, and that of the record.
    pub(super) fn draft_locks(&self, file: Key, locks: &[Lock]) -> Result<(Option<CString>, CString)> {
        let path = |name: String| CString::new(self.path(name.as_bytes())).expect("a path has no zero");
        let (draft, record) = (
            format!("locks/draft-{}-{}", self.rank, self.incarnation),
            format!("locks/{file:x}.{}", self.rank),
        );
        if locks.is_empty() {
            return super::require_own_directory().map(|()| (None, path(record)));
        }
        self.write(
            self.open(draft.as_bytes(), OFlags::TRUNC)?,
            &postcard::to_stdvec(locks).expect("a Vec has room"),
        )?;
        Ok((Some(path(draft)), path(record)))
    }

    pub fn record_locks_of(&self, holder: u32, file: Key, locks: &[Lock]) -> Result<()> {
        self.replace_record(&format!("locks/{file:x}.{holder}"), (!locks.is_empty()).then_some(locks))
    }

    /// Comes before a process that keeps no record has such a lock.
    pub(super) fn note_unrecorded(&self, file: Key, strength: Strength) -> Result<()> {
        self.open(format!("unrecorded-locks/{file:x}.{}", strength as u8).as_bytes(), OFlags::empty())
            .map(drop)
    }

    pub(super) fn may_be_unrecorded(&self, file: Key, strength: Strength) -> Result<bool> {
        Ok(self.list(b"unrecorded-locks")?.contains(&format!("{file:x}.{}", strength as u8)))
    }

    pub fn is_own_script(&self, holder: u32) -> bool {
        holder & SCRIPT != 0 && holder % (1 << RANK_BITS) == self.rank
    }

    /// Each record's file and holder.
    pub(super) fn records(&self) -> Result<Vec<(Key, u32)>> {
        let parse = |name: &String| {
            let (file, holder) = name.split_once('.')?;
            Some((Key::from_str_radix(file, 16).ok()?, holder.parse().ok()?))
        };
        Ok(self.list(b"locks")?.iter().filter_map(parse).collect())
    }

    pub fn remove_records(&self, is_picked: impl Fn(Key, u32) -> bool) -> Result<()> {
        let mut picked = self.records()?.into_iter().filter(|&(file, holder)| is_picked(file, holder));
        picked.try_for_each(|(file, holder)| self.record_locks_of(holder, file, &[]))
    }

    pub(super) fn replace_record(&self, name: &str, record: Option<impl Serialize>) -> Result<()> {
        let path = self.path(name.as_bytes());
        let Some(record) = record else {
            super::require_own_directory()?;
            return rustix::fs::unlink(path)
                .or_else(|errno| if errno == Errno::NOENT { Ok(()) } else { Err(errno) });
        };
        let draft = format!("locks/draft-{}", self.rank).into_bytes();
        self.write(
            self.open(&draft, OFlags::TRUNC)?,
            &postcard::to_stdvec(&record).expect("a Vec has room"),
        )?;
        rustix::fs::rename(self.path(&draft), path)
    }

    /// Says what this rank is waiting for. True if it must give way to end a deadlock.
    pub fn wait_for_lock(&self, file: Key, wanted: &Lock) -> Result<bool> {
        self.replace_record(&format!("locks/wait-{}", self.rank), Some((file, wanted)))?;
        // The records are not read all at one instant, but a real deadlock stays.
        Ok(self.is_highest_in_cycle()? && self.is_highest_in_cycle()?)
    }

    pub fn end_wait(&self) -> Result<()> {
        self.replace_record(&format!("locks/wait-{}", self.rank), None::<()>)
    }

    /// Only one rank of a cycle may give way.
    fn is_highest_in_cycle(&self) -> Result<bool> {
        let (mut waiters, mut seen) = (vec![self.rank], BTreeSet::new());
        while let Some(waiter) = waiters.pop() {
            let Some((bytes, _)) = self.read(format!("locks/wait-{waiter}").as_bytes(), u64::MAX)? else {
                continue;
            };
            let (file, wanted): (Key, Lock) = postcard::from_bytes(&bytes).map_err(|_| Errno::BADMSG)?;
            for (holder, _) in self.obstacles(file, &wanted, waiter)? {
                if holder == self.rank {
                    return Ok(true);
                } else if holder < self.rank && seen.insert(holder) {
                    waiters.push(holder);
                }
            }
        }
        Ok(false)
    }

    pub fn recorded_locks(&self, file: Key, rank: u32) -> Result<Vec<Lock>> {
        let record = self.read(format!("locks/{file:x}.{rank}").as_bytes(), u64::MAX)?;
        record.map_or(Ok(Vec::new()), |(bytes, _)| postcard::from_bytes(&bytes).map_err(|_| Errno::BADMSG))
    }

    /// A lock of another rank's, or of a script's, that stands in the way of `wanted`.
    pub fn obstacle(&self, file: Key, wanted: &Lock) -> Result<Option<Lock>> {
        Ok(self.obstacles(file, wanted, self.rank)?.pop().map(|(_, held)| held))
    }

    fn obstacles(&self, file: Key, wanted: &Lock, asker: u32) -> Result<Vec<(u32, Lock)>> {
        // Before `MPI_Init`, a record of the rank's own script is left from an earlier run of that.
        let is_stale = |holder| {
            self.is_own_script(holder) && Board::inherited().is_some_and(|it| it.rank_process().is_none())
        };
        let mut found = Vec::new();
        for (_, rank) in
            self.records()?.into_iter().filter(|it| it.0 == file && it.1 != asker && !is_stale(it.1))
        {
            let held = self.recorded_locks(file, rank)?.into_iter().find(|held| held.excludes(wanted));
            found.extend(held.map(|held| (rank, held)));
        }
        Ok(found)
    }
}
