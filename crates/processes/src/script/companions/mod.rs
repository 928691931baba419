//! *Companions*: the processes of a script that run beside the rank, such as a filter of its output or a monitor.
//!
//! **Each checkpoint of the rank holds them and their pipes, as they all were at one instant.** A restore puts them back
//! to that instant, which is as if they had been paused since, provided that nobody can tell what they did meanwhile.
//!
//! | Module | What it does |
//! |---|---|
//! | `resting` | a companion that waits captures itself when the rank asks |
//! | `collecting` | the rank takes the images, and notes the files and pipes |
//! | `changes` | what a companion does afterwards can be repeated unnoticed, or raises a fence |
//! | `feeding` | what the rank prints to a filter waits for its receipts |
//! | `reviving` | a restored rank starts the keeper, which restores them |
//!
//! If any cannot be captured, the checkpoint holds none, and they count as the rank's `background`.

mod changes;
mod collecting;
mod feeding;
mod resting;
mod reviving;

pub use changes::{before_call, note_watcher};
pub use feeding::before_printing;
pub use resting::{rest_in, suspend, wait_for_child};

use super::board;
use regrow_files::Found;
use regrow_shm::Member;
use std::os::fd::RawFd;

#[derive(Default)]
pub struct Companions {
    /// The first ids of the rank and of its ancestors.
    line: Vec<u32>,
    /// The number of the latest request for images.
    request: u32,
    /// What the latest capture holds.
    kept: Option<Kept>,
    /// Why it holds none, if there are any.
    refusal: Option<String>,
    /// What [`regrow_shm::Board::unconfirmed_files`] was at the latest capture.
    unconfirmed: Vec<String>,
    /// After a restore: the rank's descriptors for what its ancestors share with companions, and their places and numbers.
    spares: Vec<(RawFd, Vec<(usize, RawFd)>)>,
}

struct Kept {
    /// Those with images come first.
    members: Vec<Member>,
    images: Vec<Vec<u8>>,
    files: Vec<(Found, Holders)>,
    pipes: Vec<Pipe>,
    /// They may have seen files as they were after the cut of the archive that has this capture.
    has_looked_late: bool,
    sight: collecting::Sight,
}

struct Pipe {
    capacity: usize,
    contents: Vec<u8>,
    /// Those who read, and those who write.
    ends: [Holders; 2],
}

/// Who has one open file description, and at which descriptors.
#[derive(Default)]
struct Holders {
    flags: u32,
    /// The length and the time of change of a file that is written at its offset.
    stamp: Option<(u64, i64, u32)>,
    companions: Vec<(usize, RawFd)>,
    ancestors: Vec<(usize, RawFd)>,
    rank: Vec<RawFd>,
}

impl Companions {
    /// The rank's descriptors that `reviving` puts back.
    pub fn placeholders(&self) -> impl Iterator<Item = RawFd> {
        let pipes = self.kept.iter().flat_map(|kept| &kept.pipes).flat_map(|pipe| &pipe.ends[1].rank);
        pipes.copied().chain(self.spares.iter().map(|spare| spare.0))
    }

    pub fn files(&self) -> impl Iterator<Item = &Found> {
        self.kept.iter().flat_map(|kept| &kept.files).map(|it| &it.0)
    }

    pub(crate) fn files_mut(&mut self) -> impl Iterator<Item = &mut Found> {
        self.kept.iter_mut().flat_map(|kept| &mut kept.files).map(|it| &mut it.0)
    }

    pub fn are_kept(&self) -> bool {
        self.kept.is_some()
    }

    pub fn has(&self, pid: u32) -> bool {
        self.kept.as_ref().is_some_and(|kept| kept.sight.has(pid))
    }

    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// Whether that descriptor of an ancestor is a pipe that would come back.
    pub(super) fn has_pipe_of(&self, holder: &(usize, RawFd)) -> bool {
        self.kept.iter().flat_map(|kept| &kept.pipes).any(|pipe| pipe.ends[1].ancestors.contains(holder))
    }

    pub(super) fn spares(&self) -> &[(RawFd, Vec<(usize, RawFd)>)] {
        &self.spares
    }

    /// Call once the rank has been captured. Until then its other threads could still print.
    pub fn flaw(&self) -> Option<String> {
        self.kept.as_ref().filter(|kept| !kept.sight.is_current())?;
        board().set_fence(regrow_files::fence::Fence::Companion as usize, true);
        Some("had a process beside it that went on during the capture".into())
    }

    /// Call after a capture, in the process that was captured.
    pub fn release(&mut self) {
        if self.request != 0 {
            board().set_image_request(0);
            board().set_captured_epoch(board().companions_epoch());
            self.kept.iter_mut().for_each(|kept| kept.images = Vec::new());
        }
    }
}
