//! A rank that reads a file in small pieces has a larger *window* of it recorded, once. Later reads refer to that.
//!
//! Within a run of writes a read that finds what the window holds needs no receipt at all, so the next write need not wait.
//! A successor in doubt gives such a read the same answer, unseen. That is right because it could have been made when the
//! window was: the rank has learnt nothing since, has not written there, and has not read those bytes before.

use super::table::Inode;
use std::ops::Range;

const MOST_WINDOWS: usize = 8;
/// The least and the most that is read ahead.
pub const AHEAD: (u64, u64) = (128 << 10, 2 << 20);

#[derive(Default)]
pub struct Window {
    file: Inode,
    start: u64,
    bytes: Vec<u8>,
    /// The latest read, and how much the file's reads have come to since they last jumped.
    latest: Range<u64>,
    streak: u64,
    /// How far they have gone backwards since then, as when netCDF moves a file's data to make room in its header.
    fall: u64,
}

impl Window {
    /// What it has from `start` on, up to `len` bytes.
    pub fn at(&self, start: u64, len: usize) -> &[u8] {
        let rest = start.checked_sub(self.start).and_then(|skipped| self.bytes.get(skipped as usize..));
        rest.map_or(&[], |rest| &rest[..len.min(rest.len())])
    }

    pub fn set(&mut self, start: u64, bytes: Vec<u8>) {
        (self.start, self.bytes) = (start, bytes);
    }

    fn streak_with(&self, read: &Range<u64>) -> u64 {
        let len = read.end - read.start;
        let goes_on = (self.latest.start + 1..=self.latest.end + 4 * len).contains(&read.start);
        if goes_on { self.streak + len } else { 0 }
    }

    fn fall_with(&self, read: &Range<u64>) -> u64 {
        let step =
            self.latest.start.checked_sub(read.start).filter(|&step| step <= 4 * (read.end - read.start));
        step.map_or(0, |step| self.fall + step)
    }

    /// Where a window should start that ends with `read`, if the reads are going backwards.
    pub fn earlier_start(&self, read: &Range<u64>) -> Option<u64> {
        let len = (4 * self.fall_with(read)).next_power_of_two().min(AHEAD.1);
        (len >= AHEAD.0 && read.end - read.start < AHEAD.1 / 2).then(|| read.start.saturating_sub(len))
    }

    /// Where a new window for `read` should end, if one is worth it. The ends are round, so that ranks come to have the same.
    pub fn next_end(&self, read: &Range<u64>) -> Option<u64> {
        let len = (4 * self.streak_with(read)).next_power_of_two().min(AHEAD.1);
        (len >= AHEAD.0 && read.end - read.start < AHEAD.1 / 2)
            .then(|| (read.end + AHEAD.0).next_multiple_of(len))
    }
}

#[derive(Default)]
pub struct Windows {
    /// The one that was used last is last.
    all: Vec<Window>,
    /// The description through which that was read, and what a read may still find without a receipt. It has no end if the file's is known.
    foreseen: (u64, Range<u64>),
}

impl Windows {
    pub fn of(&mut self, file: Inode) -> &mut Window {
        match self.all.iter().position(|it| it.file == file) {
            Some(index) => self.all[index..].rotate_left(1),
            None => self.all.push(Window { file, ..Window::default() }),
        }
        self.all.drain(..self.all.len().saturating_sub(MOST_WINDOWS));
        self.all.last_mut().expect("it has been put there")
    }

    pub fn foresees(&self, description: u64, read: &Range<u64>) -> bool {
        let (through, range) = &self.foreseen;
        *through == description && range.contains(&read.start) && read.end <= range.end
    }

    /// A receipt says that the file is as its window, up to `end`.
    pub fn foresee(&mut self, description: u64, end: u64) {
        self.foreseen = (description, 0..end);
    }

    pub fn note_read(&mut self, file: Inode, read: Range<u64>) {
        self.foreseen.1.start = read.end.max(read.start + 1);
        let window = self.of(file);
        (window.streak, window.fall, window.latest) =
            (window.streak_with(&read), window.fall_with(&read), read);
    }

    pub fn note_write(&mut self, file: Inode, end: u64) {
        if self.all.last().is_some_and(|it| it.file == file) {
            let range = &mut self.foreseen.1;
            range.start = range.start.max(end);
        }
    }

    /// The rank has learnt something, which may be that another has changed the file.
    pub fn note_news(&mut self) {
        self.foreseen.1.end = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Inode = (1, 1);

    fn after_first_read(end: u64) -> Windows {
        let mut windows = Windows::default();
        windows.foresee(7, end);
        windows.note_read(FILE, 0..10);
        windows
    }

    #[test]
    fn a_read_is_foreseen_only_through_the_same_description_and_of_bytes_not_yet_read_or_written() {
        let mut windows = after_first_read(100);
        assert_eq!([10..20, 9..20, 90..101].map(|read| windows.foresees(7, &read)), [true, false, false]);
        assert!(!windows.foresees(8, &(10..20)));
        windows.note_write((2, 2), 90);
        windows.note_write(FILE, 30);
        assert_eq!([29..40, 30..40].map(|read| windows.foresees(7, &read)), [false, true]);
        windows.note_news();
        assert!(!windows.foresees(7, &(30..40)));
    }

    #[test]
    fn reads_that_go_backwards_get_a_window_and_one_that_stays_does_not() {
        let start_after = |step: u64| {
            let (mut windows, read) =
                (Windows::default(), |count: u64| (9 << 20) - count * step..(9 << 20) - count * step + 8192);
            (0..200).for_each(|count| windows.note_read(FILE, read(count / 2)));
            windows.of(FILE).earlier_start(&read(100)).map(|start| read(100).start - start)
        };
        assert_eq!([8192, 0, 65536].map(start_after), [Some(AHEAD.1), None, None]);
    }

    #[test]
    fn a_rank_that_polls_the_end_of_a_file_is_not_told_twice_unseen_that_there_is_nothing() {
        let mut windows = after_first_read(u64::MAX);
        assert!(windows.foresees(7, &(10..20)));
        windows.note_read(FILE, 10..10);
        assert!(!windows.foresees(7, &(10..20)));
    }
}
