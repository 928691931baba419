//! What the rank has read of files, and so whether it can have been given a late write's bytes.

use crate::Files;
use crate::file_times::calendar;
use regrow_sys::Returned;
use regrow_undo::identity::FileId;
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::RawFd;
use std::time::Duration;

const MOST_FILES: usize = 4096;
/// More than two computers' calendars differ by.
const ALLOWANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Reads {
    /// The bounds of what was read of each, and when last.
    files: BTreeMap<FileId, (Range<u64>, Duration)>,
    /// Until then it may have read anything.
    anything: Duration,
}

impl Files {
    /// Live or in replay, after a read that has asked for `len` bytes.
    pub(crate) fn note_read(&mut self, fd: RawFd, at: Option<u64>, len: usize, result: Returned) {
        let found = &self.table[fd].found;
        let start = at.unwrap_or(found.offset.saturating_sub(result.max(0) as u64));
        self.remade.reads.note_until(found.at.id, start..start.saturating_add(len as u64), calendar());
    }
}

impl Reads {
    pub fn note_mapping(&mut self, file: FileId) {
        self.note_until(file, 0..u64::MAX, Duration::MAX);
    }

    /// A child has ended.
    pub fn note_anything(&mut self) {
        self.anything = self.anything.max(calendar());
    }

    fn note_until(&mut self, file: FileId, range: Range<u64>, time: Duration) {
        if self.files.len() >= MOST_FILES {
            self.anything =
                std::mem::take(&mut self.files).values().map(|it| it.1).fold(self.anything, Ord::max);
        }
        let (all, latest) = self.files.entry(file).or_insert((range.clone(), time));
        (*all, *latest) = (all.start.min(range.start)..all.end.max(range.end), time.max(*latest));
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.anything.is_zero()
    }

    pub fn may_include(&self, file: FileId, range: &Range<u64>, since: Duration) -> bool {
        let read = self.files.get(&file).filter(|(all, _)| all.start < range.end && range.start < all.end);
        read.map_or(self.anything, |it| it.1.max(self.anything)) > since.saturating_sub(ALLOWANCE)
    }
}
