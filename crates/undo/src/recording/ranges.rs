//! Which of a file's old bytes the job writes over. A roll-back refuses if any others have changed.
//!
//! A process's first writes to a file, and its long ones, each get a [`Record::Written`]. That costs syncs, so the others
//! get marks, until there are enough of those for a record.
//!
//! ```text
//! SHELF/marks/FILE.100.8.64.3.run   the job writes this [`Run`]. The mark is renamed as the run grows
//! ```
//!
//! A power cut can lose a mark and keep its write. So a [`Record::Marked`] first names the block, and the cache.

use super::UndoRecorder;
use super::shares::key_of_share;
use crate::record::{BLOCK, Id, Key, Record, Run, digest};
use rangemap::RangeSet;
use rustix::fs;
use rustix::io::Result;
use std::ops::Range;
use std::os::fd::AsRawFd;

pub const RUN: &str = "run";

pub const UNKNOWN_CACHE: Key = 0;

const FIRST_WRITES: usize = 8;
const MOST_MARKS: usize = 1024;
/// Bounds the memory for one file. A range that is forgotten is only noted again.
const MOST_RANGES: usize = 1 << 16;

/// What one process has written over in one file.
#[derive(Default)]
pub struct Writes {
    noted: RangeSet<u64>,
    count: usize,
    /// Those that have marks.
    runs: Vec<Run>,
}

/// Stands for the mount whose cache has new `marks`, which a power cut or a disk's failure empties. `None` if they are in no such
/// cache. Before Linux 6.8 nothing tells one mount from the next.
pub fn cache_of(marks: &std::path::Path) -> Result<Option<Key>> {
    if [libc::NFS_SUPER_MAGIC, libc::TMPFS_MAGIC].contains(&fs::statfs(marks)?.f_type) {
        return Ok(None);
    }
    let directory = crate::directory::open_unnoticed(marks)?;
    // SAFETY: zeroes are a valid status, and the kernel writes only that. `rustix` does not pass this flag on.
    let status = unsafe {
        let mut status: libc::statx = std::mem::zeroed();
        let (path, flags) = (c"".as_ptr() as u64, libc::AT_EMPTY_PATH as u64);
        let arguments = [
            directory.as_raw_fd() as u64,
            path,
            flags,
            libc::STATX_MNT_ID_UNIQUE.into(),
            &raw mut status as u64,
        ];
        crate::system_call(libc::SYS_statx, arguments).map(|()| status)?
    };
    let is_known = status.stx_mask & libc::STATX_MNT_ID_UNIQUE != 0;
    Ok(Some(if is_known { digest(&(crate::boot_id()?, status.stx_mnt_id)) } else { UNKNOWN_CACHE }))
}

impl Run {
    fn of(range: &Range<u64>) -> Run {
        Run { start: range.start, len: range.end - range.start, stride: 0, count: 1 }
    }

    /// The run that also has the one piece of `next`, if there is such a run.
    fn with(self, next: Run) -> Option<Run> {
        let stride = next.start.checked_sub(self.start + (self.count - 1) * self.stride)?;
        if self.count == 1 && stride <= self.len {
            return Some(Run { len: self.len.max(stride + next.len), ..self });
        }
        let fits = next.len == self.len && (self.count == 1 || stride == self.stride);
        fits.then_some(Run { stride, count: self.count + 1, ..self })
    }

    pub fn pieces(self) -> impl Iterator<Item = Range<u64>> {
        (0..self.count).map(move |it| self.start + it * self.stride).map(move |at| at..at + self.len)
    }

    fn name(self) -> String {
        format!("{}.{}.{}.{}.{RUN}", self.start, self.len, self.stride, self.count)
    }

    pub fn parse(fields: [&str; 4]) -> Option<Run> {
        let [start, len, stride, count] = fields.map(|it| it.parse().ok());
        Some(Run { start: start?, len: len.filter(|&it| it > 0)?, stride: stride?, count: count? })
    }
}

impl Writes {
    fn has(&self, range: &Range<u64>) -> bool {
        range.is_empty() || self.noted.get(&range.start).is_some_and(|it| it.end >= range.end)
    }

    fn takes_mark_for(&self, range: &Range<u64>) -> bool {
        self.count >= FIRST_WRITES && self.runs.len() < MOST_MARKS && range.end - range.start < BLOCK
    }
}

impl UndoRecorder {
    fn records_for_mark(&self, id: Id, range: &Range<u64>) -> [Record; 2] {
        [range.start, range.end - 1].map(|at| Record::Marked(id, at / BLOCK, self.marks_cached_by))
    }

    /// Whether [`UndoRecorder::note_range`] needs no descriptor.
    pub(super) fn has_records_for(&self, id: Id, range: &Range<u64>) -> bool {
        let is_present = |record: &Record| self.present.contains(&record.key());
        self.writes.get(&id).is_some_and(|writes| {
            writes.has(range)
                || writes.takes_mark_for(range) && self.records_for_mark(id, range).iter().all(is_present)
        })
    }

    /// A file of the cut is about to be changed, and `range` of its old bytes with it.
    pub(super) fn note_range(&mut self, id: Id, range: Range<u64>) -> Result<()> {
        // After an error, all is noted anew.
        let mut writes = self.writes.remove(&id).unwrap_or_default();
        if !writes.has(&range) {
            if writes.takes_mark_for(&range) {
                self.records_for_mark(id, &range).iter().try_for_each(|it| self.note(it))?;
                self.mark_run(id, &mut writes.runs, Run::of(&range))?;
            } else {
                self.record_runs(id, std::mem::take(&mut writes.runs), Run::of(&range))?;
            }
            if writes.noted.len() >= MOST_RANGES {
                writes.noted.clear();
            }
            writes.noted.insert(range);
            writes.count += 1;
        }
        self.writes.insert(id, writes);
        Ok(())
    }

    /// Processes that write the same run share its mark. Whoever takes that away has put more in its place.
    fn mark_run(&self, id: Id, runs: &mut Vec<Run>, piece: Run) -> Result<()> {
        let key = key_of_share(id.file);
        let path = |run: Run| self.path_of_mark(key, &run.name());
        if let Some(last) = runs.last_mut()
            && let Some(longer) = last.with(piece).filter(|&it| fs::rename(path(*last), path(it)).is_ok())
        {
            *last = longer;
            return Ok(());
        }
        self.mark(key, &piece.name(), b"-").map(|_| runs.push(piece))
    }

    fn record_runs(&mut self, id: Id, marked: Vec<Run>, piece: Run) -> Result<()> {
        self.note(&Record::Written(id, [&marked[..], &[piece]].concat()))?;
        for run in marked {
            self.sync()?;
            let _ = fs::unlink(self.path_of_mark(key_of_share(id.file), &run.name()));
        }
        Ok(())
    }
}
