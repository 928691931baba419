//! Files. They are never rolled back for one rank, since others share them. Replay leaves them alone instead.
//!
//! | A call that | Live | In replay |
//! |---|---|---|
//! | reads, or asks about a file | its answer is a receipt (`reading`) | gets that answer |
//! | opens | what it found is a receipt (`opening`) | gets a placeholder |
//! | writes | is synced before another rank can know of it (`writing`) | is dropped, if it had been synced |
//! | appends, creates, renames, deletes | is announced and claimed first (`appending`, `naming`, `claims`) | is skipped |
//!
//! When replay ends, real files take the placeholders' places (`attaching`), and what may have been
//! lost with the machine is written again.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod appending;
mod attaching;
mod claims;
mod descriptors;
mod directory;
mod lending;
mod locking;
mod mapping;
mod naming;
mod opening;
mod paths;
mod racing;
mod reading;
mod resuming;
mod roots;
mod scratch;
mod syncing;
mod table;
mod writing;
pub mod writing_through;

pub use descriptors::{
    bytes_written_by, close_range_but, concerns_us, on_descriptor, parts, replace_descriptor,
};
pub use lending::{Lent, sync_working_directory};
pub use naming::path_of;
pub use opening::flags_of;
pub use paths::{Place, on_path};

use crate::syscall::Returned;
use std::os::fd::RawFd;
use table::{State, Table};
use writing::Unsettled;

/// The most bytes in one receipt.
pub const MOST_RECORDED: usize = 128 << 10;

pub struct Files {
    table: Table,
    unsettled: Unsettled,
    /// Whether any descriptor is a placeholder.
    is_detached: bool,
    pub directory: directory::Directory,
    put_off: syncing::PutOff,
    claims: claims::Claims,
    leg: resuming::Leg,
    own_disk: attaching::OwnDisk,
}

impl Files {
    pub fn new(place: (u32, u32)) -> Files {
        Files {
            table: Table::default(),
            unsettled: Unsettled::default(),
            is_detached: false,
            directory: directory::Directory::default(),
            put_off: syncing::PutOff::default(),
            claims: claims::Claims::new(place),
            leg: resuming::Leg::default(),
            own_disk: attaching::OwnDisk::default(),
        }
    }

    #[inline]
    pub fn needs_attention(&self) -> bool {
        self.is_detached | self.unsettled.is_any
    }

    pub fn placeholders(&self) -> Vec<RawFd> {
        self.table.descriptors().filter(|&fd| self.table[fd].state != State::Scratch).collect()
    }

    /// Replay has left something out, which has to be looked at when it ends.
    pub fn expect_attaching(&mut self) {
        self.is_detached = true;
    }

    /// This process has just been restored.
    pub fn detach(&mut self) {
        self.is_detached = true;
        self.directory.detach();
        attaching::forget_host();
        for file in self.table.files().filter(|file| file.state != State::Scratch) {
            file.state = State::Detached;
        }
    }
}

/// Makes one transfer of `len` bytes as several of at most `most`, so that a checkpoint can be taken
/// between them. `transfer` is given the bytes done so far, and how many to do next.
pub fn in_pieces(
    len: usize,
    most: usize,
    mut transfer: impl FnMut(usize, usize) -> Option<Returned>,
) -> Option<Returned> {
    let mut done = 0;
    loop {
        let wanted = most.min(len - done);
        match transfer(done, wanted) {
            Some(count @ 0..) => {
                done += count as usize;
                if (count as usize) < wanted || done == len {
                    return Some(done as i64);
                }
            }
            failed if done == 0 => return failed,
            _ => return Some(done as i64),
        }
    }
}

fn show(path: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(path)
}

fn parent(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0).max(1).min(path.len())]
}
