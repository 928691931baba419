//! Writes to a file that was opened for appending.
//!
//! Other ranks may append too, so where the bytes will land is not known, and making such a write twice
//! does harm. It is announced with the size of the file, and synced at once. A successor that finds the
//! announcement and no result looks for the bytes beyond that size.

use super::show;
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, borrow, returned};
use rustix::fs::{Mode, OFlags};
use std::os::fd::{OwnedFd, RawFd};

/// How much is searched at a time, beyond the length of what is looked for.
const WINDOW: usize = 1 << 20;

impl Session<'_> {
    pub(super) fn append(&mut self, fd: RawFd, bytes: &[u8], moves_offset: bool) -> Returned {
        let question = Question::new(libc::SYS_write, bytes);
        let size = || rustix::fs::fstat(borrow(fd)).map_or(0, |status| status.st_size as u64);
        let intent = self.intend(question, |session| {
            session.require(Some(fd));
            size()
        });
        let (result, end) = self.remember(question, |session| {
            session.require(Some(fd));
            let (written, end) =
                if intent.in_doubt { session.find(fd, bytes, intent.before) } else { (0, 0) };
            if written == bytes.len() {
                session.recorder.warn(format!(
                    "failed while appending to {}, and has found those bytes there. If another process \
                     appended the very same, one copy is missing",
                    show(&session.outside.files.table[fd].found.path)
                ));
                session.sync(fd);
                return (written as i64, end);
            }
            session.recorder.await_lease();
            let result = returned(rustix::io::write(borrow(fd), &bytes[written..]).map(|len| written + len));
            let end = rustix::fs::tell(borrow(fd)).unwrap_or(0);
            session.sync(fd);
            (result, end)
        });
        self.put_off_sync(fd);
        let found = &mut self.outside.files.table[fd].found;
        if result > 0 {
            found.size = end;
            found.offset = if moves_offset { end } else { found.offset };
        }
        let _ = rustix::fs::seek(borrow(fd), rustix::fs::SeekFrom::Start(found.offset));
        result
    }

    /// How many of `bytes` an earlier incarnation appended after `from`, and where they end.
    fn find(&mut self, fd: RawFd, bytes: &[u8], from: u64) -> (usize, u64) {
        // Until then, it may still be about to.
        self.recorder.await_lease();
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        rustix::fs::open(format!("/proc/self/fd/{fd}"), flags, Mode::empty())
            .and_then(|file| search(&file, bytes, from))
            .unwrap_or_else(|errno| {
                self.recorder.halt(format!(
                    "it failed while appending to {}, which cannot be read to see how far it got: {errno}",
                    show(&self.outside.files.table[fd].found.path)
                ))
            })
    }
}

fn search(file: &OwnedFd, bytes: &[u8], from: u64) -> rustix::io::Result<(usize, u64)> {
    let mut buffer = vec![0; bytes.len() + WINDOW];
    let mut start = from;
    loop {
        let len = rustix::io::pread(file, &mut buffer[..], start)?;
        if let Some(at) = buffer[..len].windows(bytes.len()).position(|window| window == bytes) {
            return Ok((bytes.len(), start + (at + bytes.len()) as u64));
        }
        if len < buffer.len() {
            // A write that was cut short is all that follows `from`.
            let is_begun = start == from && bytes.starts_with(&buffer[..len]);
            return Ok(if is_begun { (len, from + len as u64) } else { (0, 0) });
        }
        start += WINDOW as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_in(contents: &[u8], bytes: &[u8], from: u64) -> (usize, u64) {
        let file = rustix::fs::memfd_create("log", rustix::fs::MemfdFlags::empty()).unwrap();
        rustix::io::write(&file, contents).unwrap();
        search(&file, bytes, from).unwrap()
    }

    #[test]
    fn a_line_is_found_among_those_of_other_ranks() {
        assert_eq!(search_in(b"old\nother\nmine\nother\n", b"mine\n", 4), (5, 15));
    }

    #[test]
    fn the_same_line_from_before_the_announcement_does_not_count() {
        assert_eq!(search_in(b"mine\nother\n", b"mine\n", 5), (0, 0));
    }

    #[test]
    fn a_write_that_was_cut_short_is_continued() {
        assert_eq!(search_in(b"old\nmi", b"mine\n", 4), (2, 6));
    }

    #[test]
    fn a_line_is_found_across_the_edge_of_a_window() {
        let contents = [&vec![b'.'; WINDOW + 2][..], b"mine\n", &vec![b'.'; WINDOW]].concat();
        assert_eq!(search_in(&contents, b"mine\n", 0), (5, WINDOW as u64 + 7));
    }
}
