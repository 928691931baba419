//! Writes to a file that was opened for appending.
//!
//! Other ranks may append too, so where the bytes will land is not known, and making such a write twice
//! does harm. It is announced with the size of the file, and synced at once. A successor that finds the
//! announcement and no result looks beyond that size for a copy of the bytes that no other rank claims.

use super::claims::{self, Change, Claim, Key, Stage};
use super::show;
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, borrow, returned};
use rustix::fs::{Mode, OFlags};
use std::os::fd::{OwnedFd, RawFd};
use std::time::Duration;

/// How much is searched at a time, beyond the length of what is looked for.
const WINDOW: usize = 1 << 20;
/// A longer append that another rank has not finished is taken to contain anything.
const LONGEST_EXAMINED: u64 = 16 << 10;

/// Where some or all of the bytes were found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Copy {
    start: u64,
    len: usize,
}

impl Session<'_> {
    pub(super) fn append(&mut self, fd: RawFd, bytes: &[u8], moves_offset: bool) -> Returned {
        let question = Question::new(libc::SYS_write, bytes);
        let size = || rustix::fs::fstat(borrow(fd)).map_or(0, |status| status.st_size as u64);
        let intent = self.intend(question, |session| {
            session.require(Some(fd));
            (size(), claims::now())
        });
        let (result, end) = self.remember(question, |session| {
            session.require(Some(fd));
            let file = claims::key(&session.outside.files.table[fd].found.path);
            let digest = crc32fast::hash(bytes);
            let change = |start, len| Change::Append { file, start, len: len as u64, digest };
            let found =
                if intent.in_doubt { session.find(fd, bytes, intent.before) } else { Copy::default() };
            let (result, end) = if found.len == bytes.len() {
                (found.len as i64, found.start + found.len as u64)
            } else {
                session.claim(change(intent.before.0, bytes.len()), Stage::Begun);
                session.await_lease_to_write(fd, 0..0);
                let written = rustix::io::write(borrow(fd), &bytes[found.len..]);
                (returned(written.map(|len| found.len + len)), rustix::fs::tell(borrow(fd)).unwrap_or(0))
            };
            session.sync(fd);
            let len = result.max(0) as usize;
            session.claim(
                change(end.saturating_sub(len as u64), len),
                if len > 0 { Stage::Made } else { Stage::Failed },
            );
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

    /// What an earlier incarnation appended of `bytes`, given the file's size and the time beforehand.
    fn find(&mut self, fd: RawFd, bytes: &[u8], (from, since): (u64, Duration)) -> Copy {
        let found = self.outside.files.table[fd].found.clone();
        let path = show(&found.path);
        let unreadable = |session: &mut Self, errno| -> ! {
            session.recorder.halt(format!(
                "it failed while appending to {path}, which cannot be read to see how far it got: {errno}"
            ))
        };
        let look = |session: &mut Self| {
            // Opening it anew makes a network file system look at the server.
            rustix::fs::open(format!("/proc/self/fd/{fd}"), OFlags::CLOEXEC, Mode::empty())
                .and_then(|file| Ok((search(&file, bytes, from)?, file)))
                .unwrap_or_else(|errno| unreadable(session, errno))
        };
        let key = claims::key(&found.path);
        let judge = |(copies, file), others: &[Claim]| own_copy(&file, key, copies, others);
        self.weigh_claims(since, found.host.is_none(), look, judge).unwrap_or_else(|| {
            self.recorder.halt(format!(
                "it failed while appending to {path}. Those bytes are there, but another rank may have \
                 appended the very same. Give each rank a file of its own, and keep the job directory on a \
                 file system that every machine shares"
            ))
        })
    }
}

/// Every copy of `bytes` after `from`, or else their beginning if that is all there is.
fn search(file: &OwnedFd, bytes: &[u8], from: u64) -> rustix::io::Result<Vec<Copy>> {
    let (mut buffer, mut copies) = (vec![0; bytes.len() + WINDOW - 1], Vec::new());
    for start in (from..).step_by(WINDOW) {
        let len = rustix::io::pread(file, &mut buffer[..], start)?;
        let found = buffer[..len].windows(bytes.len()).zip(start..).filter(|(window, _)| *window == bytes);
        copies.extend(found.map(|(_, start)| Copy { start, len: bytes.len() }));
        if start == from && (1..bytes.len()).contains(&len) && bytes.starts_with(&buffer[..len]) {
            copies.push(Copy { start, len });
        }
        if len < buffer.len() {
            break;
        }
    }
    Ok(copies)
}

/// The copy that no other rank made, which is empty if there is none. `None` if that is not certain.
fn own_copy(file: &OwnedFd, key: Key, mut copies: Vec<Copy>, others: &[Claim]) -> Option<Copy> {
    let mut unfinished = Vec::new();
    for claim in others {
        match claim.change {
            Change::Append { file, start, len, .. } if file == key && claim.stage == Stage::Made => {
                copies.retain(|copy| copy.start + copy.len as u64 <= start || start + len <= copy.start);
            }
            Change::Append { file, start, len, digest } if file == key => {
                unfinished.push((start, len, digest))
            }
            _ => {}
        }
    }
    let may_overlap = |copy: &Copy, &(least, len, digest): &(u64, u64, u32)| {
        if len > LONGEST_EXAMINED {
            return least < copy.start + copy.len as u64;
        }
        let first = (copy.start + 1).saturating_sub(len).max(least);
        let mut around = vec![0; (copy.start + copy.len as u64 + len - 1).saturating_sub(first) as usize];
        let read = rustix::io::pread(file, &mut around[..], first).unwrap_or(0);
        around[..read].windows(len as usize).any(|window| crc32fast::hash(window) == digest)
    };
    let is_own = |copy: &&Copy| !unfinished.iter().any(|other| may_overlap(copy, other));
    let own = copies.iter().find(is_own).copied();
    // With ranks that failed together, each has made its own if there are enough for all.
    let whole = |copy: &Copy| unfinished.iter().all(|&(_, len, _)| len == copy.len as u64);
    let are_apart = copies.windows(2).all(|pair| pair[0].start + pair[0].len as u64 <= pair[1].start);
    let spare = copies.get(unfinished.len()).copied().filter(|copy| are_apart && whole(copy));
    own.or(spare).or(copies.is_empty().then(Copy::default))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG: Key = 1;

    fn other(stage: Stage, start: u64, bytes: &[u8]) -> Claim {
        let (len, digest) = (bytes.len() as u64, crc32fast::hash(bytes));
        Claim::new(Change::Append { file: LOG, start, len, digest }, stage)
    }

    /// The start and length of this rank's own copy.
    fn own(contents: &[u8], bytes: &[u8], from: u64, others: &[Claim]) -> Option<(u64, usize)> {
        let file = rustix::fs::memfd_create("log", rustix::fs::MemfdFlags::empty()).unwrap();
        rustix::io::write(&file, contents).unwrap();
        own_copy(&file, LOG, search(&file, bytes, from).unwrap(), others).map(|copy| (copy.start, copy.len))
    }

    #[test]
    fn a_line_is_found_among_those_of_other_ranks() {
        assert_eq!(own(b"old\nother\nmine\nother\n", b"mine\n", 4, &[]), Some((10, 5)));
    }

    #[test]
    fn the_same_line_from_before_the_announcement_does_not_count() {
        assert_eq!(own(b"mine\nother\n", b"mine\n", 5, &[]), Some((0, 0)));
    }

    #[test]
    fn a_write_that_was_cut_short_is_continued() {
        assert_eq!(own(b"old\nmi", b"mine\n", 4, &[]), Some((4, 2)));
    }

    #[test]
    fn a_line_is_found_across_the_edge_of_a_window() {
        let contents = [&vec![b'.'; WINDOW - 2][..], b"mine\n", &vec![b'.'; WINDOW]].concat();
        assert_eq!(own(&contents, b"mine\n", 0, &[]), Some((WINDOW as u64 - 2, 5)));
    }

    #[test]
    fn the_same_line_from_another_rank_does_not_count() {
        let others = [other(Stage::Made, 0, b"done\n")];
        assert_eq!(own(b"done\n", b"done\n", 0, &others), Some((0, 0)));
        assert_eq!(own(b"done\ndone\n", b"done\n", 0, &others), Some((5, 5)));
    }

    #[test]
    fn the_end_of_a_longer_line_does_not_count() {
        assert_eq!(own(b"15\n", b"5\n", 0, &[other(Stage::Made, 0, b"15\n")]), Some((0, 0)));
        assert_eq!(own(b"15\n", b"5\n", 0, &[other(Stage::Begun, 0, b"15\n")]), None);
    }

    #[test]
    fn two_ranks_that_failed_with_one_copy_between_them_cannot_tell_whose_it_is() {
        let others = [other(Stage::Begun, 0, b"done\n")];
        assert_eq!(own(b"", b"done\n", 0, &others), Some((0, 0)));
        assert_eq!(own(b"done\n", b"done\n", 0, &others), None);
        assert_eq!(own(b"done\ndone\n", b"done\n", 0, &others), Some((5, 5)));
    }

    #[test]
    fn another_line_that_is_in_doubt_does_not_matter() {
        assert_eq!(own(b"mine\n", b"mine\n", 0, &[other(Stage::Begun, 0, b"ours\n")]), Some((0, 5)));
    }
}
