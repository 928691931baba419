//! A directory is read to its end when the program begins to list it, and the program is given the entries from memory.
//!
//! An offset in a directory does not outlast a resume, since the files that are put back get other places in it. A listing
//! that went on from there would skip some files, or give them twice.

use super::ask::Asked;
use crate::session::{Layer, Session};
use libc::{EINVAL, SEEK_CUR, SEEK_SET, SYS_lseek};
use regrow_sys::{Filled, Returned, Syscall, borrow, buffer};

const CHUNK: usize = 32 << 10;

/// A directory's entries, from where the listing began.
pub struct Listing {
    entries: Vec<u8>,
    given: usize,
    /// Where the kernel's offset was left.
    offset: u64,
    /// What the kernel answered after the last of them: 0, or an error.
    end: Returned,
    /// It was read before a resume, so the kernel no longer knows its offsets.
    pub is_from_archive: bool,
}

/// Each entry has an inode number, the offset of the next entry, and its own length. This gives where each ends, in both senses.
fn ends(entries: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let head = entries[at..].first_chunk::<18>()?;
        at += usize::from(u16::from_ne_bytes([head[16], head[17]]));
        Some((at, u64::from_ne_bytes(head[8..16].try_into().expect("eight bytes"))))
    })
}

impl Session<'_> {
    /// The kernel's offset follows the program's, so that a seek is noticed, and another thread or a child can list on.
    pub(super) fn list_directory(&mut self, call: Syscall, asked: Asked) -> Returned {
        let fd = call.int(0);
        let seek =
            |offset, from| Syscall { number: SYS_lseek, args: [fd as usize, offset, from as usize, 0, 0, 0] };
        let listing = self.files.table[fd].listing.take().and_then(|mut listing| {
            // The kernel has its own answer for a directory that has been removed since.
            let is_removed = self.remember(asked.question, |session| {
                session.require_all(asked);
                rustix::fs::fstat(borrow(fd)).is_ok_and(|status| status.st_nlink == 0)
            });
            (!is_removed).then_some(())?;
            let offset = self.ask(seek(0, SEEK_CUR), asked, Filled::Whole(0, 0)) as u64;
            if offset != listing.offset {
                // The program has gone back to a place that it had noted.
                let noted = ends(&listing.entries)
                    .find(|it| listing.is_from_archive && offset != 0 && it.1 == offset);
                (listing.given, listing.offset) = noted?;
            }
            Some(listing)
        });
        let mut listing = listing.unwrap_or_else(|| self.read_to_end(call, asked));
        let left = &listing.entries[listing.given..];
        if left.is_empty() {
            let end = listing.end;
            self.files.table[fd].listing = (end == 0).then_some(listing);
            return end;
        }
        let fitting = ends(left).take_while(|&(len, _)| len <= call.args[2] as u32 as usize).last();
        if let Some((len, _)) = fitting {
            // SAFETY: the kernel would have filled this much of the buffer.
            let given = unsafe { buffer(call.args[1], len) };
            given.copy_from_slice(&left[..given.len()]);
            listing.given += len;
        }
        let moved =
            fitting.map(|(_, offset)| self.ask(seek(offset as usize, SEEK_SET), asked, Filled::Whole(0, 0)));
        let file = &mut self.files.table[fd];
        if let Some(moved) = moved {
            listing.offset = u64::try_from(moved).unwrap_or(listing.offset);
        }
        (file.found.offset, file.listing) = (listing.offset, Some(listing));
        fitting.map_or(-i64::from(EINVAL), |(len, _)| len as i64)
    }

    fn read_to_end(&mut self, call: Syscall, asked: Asked) -> Listing {
        let (mut entries, mut chunk) = (Vec::new(), vec![0u8; CHUNK]);
        loop {
            let call = call.with(1, chunk.as_mut_ptr() as usize).with(2, CHUNK);
            let result = self.ask(call, asked, Filled::Counted(1));
            let read = &chunk[..result.max(0) as usize];
            let found = &mut self.files.table[call.int(0)].found;
            found.offset = ends(read).last().map_or(found.offset, |(_, offset)| offset);
            if read.is_empty() {
                return Listing {
                    entries,
                    given: 0,
                    offset: found.offset,
                    end: result,
                    is_from_archive: false,
                };
            }
            entries.extend(read);
        }
    }
}
