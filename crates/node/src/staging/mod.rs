//! The memory that a rank copies itself into. As much of an image stays there as the machine has room for, and the
//! rest overflows to the store while the rank writes it.

mod overflow;
mod sample;
mod warming;

pub use sample::compressed_part;
pub use warming::{Warming, private_bytes};

use crate::blocking::{Pending, Workers};
use crate::log::{Extents, LargeFile, Page, Place};
use crate::memfd::private_memory;
use overflow::Overflow;
use regrow_job::room::LEAST_STAGING;
use regrow_shm::{HUGE_PAGE, Pages, StagingGate};
use rustix::fs::{FallocateFlags, fallocate, fstat};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a capture that can wait is put off, once the store has failed to take its overflow.
const REST: Duration = Duration::from_secs(20);

pub struct Staging {
    pub file: Arc<LargeFile>,
    shared: Pages,
    store: PathBuf,
    workers: Workers,
    patience: Duration,
    /// How much of an image stays in memory.
    kept: u64,
    /// From the request for a capture until that is pinned.
    is_awaited: bool,
    overflow: Option<Overflow>,
    /// The one thread that may be freeing parts of the file. Meanwhile `kept` does not change.
    freeing: Option<Pending<()>>,
    /// The attempt whose overflow the store has failed to take, and when. Its capture is put off.
    setback: Option<(u16, Instant)>,
    /// Why the store could not take the overflow of a capture that cannot wait.
    pub failure: Option<String>,
    /// The largest image that has had no room, since a checkpoint was last taken again for that reason.
    pub refused_size: Option<u64>,
}

/// A captured process.
pub struct Image {
    pub bytes: Extents,
    /// How many of the first of them are in memory.
    pub kept: u64,
}

impl Image {
    /// The first `len` bytes of `file`, of which those in `moved` are no longer there.
    pub fn new(file: &Arc<LargeFile>, len: u64, moved: Option<Extents>) -> Image {
        // They may be of an attempt that was given up.
        let moved = moved.filter(|it| it.range().end <= len).unwrap_or_else(|| Extents::starting_at(len));
        let (page, mut bytes) = (Page::new(Place::File(file.clone())), Extents::starting_at(0));
        let Range { start, end } = moved.range();
        bytes.push(&page, 0, start);
        bytes.extend(&moved, start..end);
        bytes.push(&page, end, len - end);
        Image { bytes, kept: start }
    }
}

impl Staging {
    /// `patience` is how long the `store` may take over one write.
    pub fn new(shared: Pages, store: PathBuf, workers: Workers, patience: Duration) -> io::Result<Staging> {
        shared.staging_gate().set_kept(Some(LEAST_STAGING));
        Ok(Staging {
            file: LargeFile::new(private_memory("regrow-staging")?),
            shared,
            store,
            workers,
            patience,
            kept: LEAST_STAGING,
            is_awaited: false,
            overflow: None,
            freeing: None,
            setback: None,
            failure: None,
            refused_size: None,
        })
    }

    /// The memory that it takes.
    #[expect(clippy::disallowed_methods, reason = "the file is in memory")]
    pub fn resident(&self) -> u64 {
        fstat(self.file.file()).map_or(0, |status| status.st_blocks as u64 * 512)
    }

    /// The memory that it may take.
    pub fn allowed(&self) -> u64 {
        self.shared.staging_gate().kept().map_or(0, |_| self.kept)
    }

    /// The memory that it takes and may keep. The end of an image that has overflowed is resident too, but not for long.
    pub fn settled(&self) -> u64 {
        self.resident().min(self.kept)
    }

    pub fn gate(&self) -> &StagingGate {
        self.shared.staging_gate()
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn is_set_back(&self) -> bool {
        self.setback.is_some()
    }

    pub fn await_capture(&mut self) {
        self.is_awaited = true;
    }

    /// How far the capture has got, if it waits for a decision on the rest.
    pub fn waiting_at(&self) -> Option<u64> {
        let at = self.shared.staging_gate().written().at;
        (self.is_awaited && self.overflow.is_none() && at >= self.kept).then_some(at)
    }

    /// Comes to keep `room` bytes of an image in memory, as soon as it can. With `None`, captures take no image.
    pub fn follow(&mut self, room: Option<u64>, is_pinned: bool, can_wait: bool) {
        let attempt = self.gate().written().attempt;
        if let Some(outcome) = self.freeing.as_ref().and_then(Pending::poll) {
            self.freeing = None;
            match outcome.err().filter(|_| self.overflow.is_some()) {
                Some(error) if can_wait => {
                    tracing::warn!("a checkpoint is put off, since the store has not taken it: {error}");
                    self.setback = Some((attempt, Instant::now()));
                    self.gate().set_kept(None);
                }
                error => self.failure = error.map(|error| error.to_string()),
            }
        }
        if let Some((failed, when)) = self.setback {
            // Until then the rank may yet finish its image, which needs what has been moved.
            self.overflow.take_if(|_| attempt != failed);
            if self.overflow.is_some() || can_wait && when.elapsed() < REST {
                return;
            }
            self.setback = None;
        }
        if self.freeing.is_some() || self.overflow.is_some() {
            return;
        }
        self.kept = room.unwrap_or(0).max(LEAST_STAGING).next_multiple_of(HUGE_PAGE as u64);
        self.shared.staging_gate().set_kept(room.map(|_| self.kept));
        if room.is_some() && self.waiting_at().is_some() {
            let (overflow, moving) = Overflow::start(self);
            (self.overflow, self.freeing) = (Some(overflow), Some(moving));
        } else if !is_pinned {
            self.shrink();
        }
    }

    /// Frees what it holds beyond its room. Nothing may be pinned.
    pub fn shrink(&mut self) {
        let (file, kept) = (self.file.clone(), self.kept);
        if !self.is_awaited && self.freeing.is_none() && self.resident() > kept + kept / 8 {
            self.freeing = Some(self.workers.run("staging", move |_| free(&file, kept..i64::MAX as u64)));
        }
    }

    /// Ends the capture. Until that is unpinned, its bytes stay as they are.
    pub fn take_image(&mut self, len: u64) -> Image {
        self.is_awaited = false;
        // This comes first, since the mover forgets what it has moved when it sees a new attempt.
        let moved = self.overflow.take().and_then(|overflow| overflow.end());
        self.shared.staging_gate().begin_attempt();
        Image::new(&self.file, len, moved)
    }
}

#[expect(clippy::disallowed_methods, reason = "the file is in memory")]
fn free(staging: &LargeFile, range: Range<u64>) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(staging.file(), flags, range.start, range.end - range.start)?)
}
