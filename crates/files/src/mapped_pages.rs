//! Finds the pages of a mapping that have changed since they were last recorded.

use super::file_times::FileTime;
use super::location::Location;
use super::table::{Inode, examine, inode_of};
use libc::*;
use regrow_sys::{Syscall, buffer};
use regrow_undo::identity::status_with_true_times;
use rustix::fs::{CWD, Mode, OFlags};
use std::os::fd::AsFd;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_128;

pub const PAGE: usize = 4096;
/// A file this young may still be being written, whatever the steps of its time.
const YOUNG: Duration = Duration::from_secs(2);

/// A file's inode, size and time of change.
type Stamp = (Inode, u64, FileTime);

fn stamp(at: &Location) -> Option<Stamp> {
    let open = || rustix::fs::open(&at.path[..], OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let status = match at.host {
        Some(_) => examine(CWD, &at.path),
        None => open().and_then(|file| status_with_true_times(file.as_fd())),
    };
    let status = status.ok()?;
    Some((
        inode_of(&status),
        status.stx_size,
        FileTime::new(status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec),
    ))
}

/// Timing decides what is in here, and so how much is recorded. It never decides what the program sees.
pub struct Pages {
    /// Of each page as replay will have it. Those that are missing are not known.
    digests: Vec<u128>,
    /// The file at the first look.
    stamp: Option<Stamp>,
    /// It was no longer young at the latest comparison, so another is needed only if its stamp changes.
    is_old: bool,
    /// A write sets a file's time before it copies its bytes. So once one has been seen, no time proves it to be over.
    is_changing: bool,
    is_synced: bool,
}

impl Pages {
    pub fn new(is_changing: bool) -> Pages {
        Pages { digests: Vec::new(), stamp: None, is_old: false, is_changing, is_synced: false }
    }

    /// These are the next bytes that replay will have.
    pub fn extend(&mut self, bytes: &[u8]) {
        let digest = |page: &[u8]| xxh3_128(&[page, &[0; PAGE][page.len()..]].concat());
        self.digests.extend(bytes.chunks(PAGE).map(digest));
    }

    /// Replay will have other bytes, from a checkpoint or a receipt.
    pub fn forget(&mut self) {
        self.digests.clear();
    }

    /// True once, when the file has to be synced so that its time shows later stores. Another comparison then follows.
    pub fn take_sync(&mut self) -> bool {
        let is_due = self.is_old && !self.is_changing && !std::mem::replace(&mut self.is_synced, true);
        self.is_old &= !is_due;
        is_due
    }

    /// The pages that differ, by their numbers. `call` mapped the file `inode`, which was `at` that place.
    pub fn changes(
        &mut self,
        call: Syscall,
        inode: Inode,
        at: &Location,
        is_stored_into: impl FnOnce() -> rustix::io::Result<bool>,
    ) -> rustix::io::Result<Vec<(usize, Vec<u8>)>> {
        if !self.is_changing {
            let now = stamp(at).filter(|now| now.0 == inode);
            self.is_changing = now.is_none_or(|now| *self.stamp.get_or_insert(now) != now);
            if self.is_old && !self.is_changing {
                return Ok(Vec::new());
            }
            let is_old = now.is_some_and(|(_, _, time)| time.is_past() && time.age() > YOUNG);
            // A store sets the time only if its page was clean, as those of a later mapping are.
            self.is_changing |= is_old && is_stored_into()?;
            self.is_old = is_old;
        }
        // Here a page beyond the end of the file gives an error, and not a signal.
        let memory = rustix::fs::open(c"/proc/self/mem", OFlags::CLOEXEC, Mode::empty())?;
        let mut bytes = vec![0; call.args[1].next_multiple_of(PAGE)];
        let len = match rustix::io::pread(memory, &mut bytes[..], call.args[0] as u64) {
            Err(rustix::io::Errno::IO) => 0,
            read => read?,
        };
        let mut changes = Vec::new();
        for (number, page) in bytes[..len].chunks(PAGE).enumerate() {
            let digest = xxh3_128(page);
            if self.digests.get(number) != Some(&digest) {
                self.digests.resize(self.digests.len().max(number + 1), digest);
                self.digests[number] = digest;
                changes.push((number, page.to_vec()));
            }
        }
        Ok(changes)
    }
}

/// Changes a page of the private copy that stands in for the read-only mapping which `call` made.
pub fn put(call: Syscall, number: usize, page: &[u8]) -> Option<()> {
    let address = call.args[0] + number * PAGE;
    let protect = |protection: usize| {
        (Syscall { number: SYS_mprotect, args: [address, PAGE, protection, 0, 0, 0] }.execute() == 0)
            .then_some(())
    };
    protect((PROT_READ | PROT_WRITE) as usize)?;
    // SAFETY: the page is writable now, and belongs to the copy, which is as long as the mapping.
    let memory = unsafe { buffer(address, PAGE) };
    // Every page is recorded after a capture. A store would make it private, and one of a deleted file for good.
    if memory != page {
        memory.copy_from_slice(page);
    }
    protect(call.args[2])
}
