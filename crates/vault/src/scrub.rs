//! Checks the stored copies in the background, so that damage is found while there are others to repair it from.
//!
//! A pass reads every copy from the memory or the disk, [`BURST`] blocks at each beat, and lasts at least [`LEAST_PASS`]. Meanwhile the name and
//! length of every copy are checked each [`CHECK_NAMES_EVERY`], which needs no reading.
//!
//! Only a copy that is proved wrong is given up. One that the disk will not deliver may be the last, and the disk may
//! recover, so it is kept and merely not counted.

use crate::Failure;
use crate::block::BLOCK;
use crate::copy::Synced;
use crate::page::{PAGE, ReadBuffer};
use crate::store::Store;
use crate::stored_file::StoredFile;
use regrow_beat::{BEAT, next_beat};
use regrow_protocol::CopyId;
use std::thread;
use std::time::{Duration, Instant};

const BURST: usize = (16 << 20) / BLOCK;
const LEAST_PASS: Duration = Duration::from_secs(5);
const CHECK_NAMES_EVERY: Duration = Duration::from_secs(2);
/// The blocks that are read at once, which fit in a huge page wherever they start.
/// No copy is kept open in between, so its file can be used again as soon as it is superseded.
const SLICE: usize = PAGE / BLOCK - 1;

struct Scrubber<'a> {
    store: &'a Store,
    names_checked: Instant,
    /// The blocks read since the last beat.
    read: usize,
    next_beat: Instant,
    buffer: ReadBuffer,
}

/// Returns once the vault has closed.
pub fn scrub(store: &Store) {
    let mut scrubber = Scrubber {
        store,
        names_checked: Instant::now(),
        read: 0,
        next_beat: next_beat(),
        buffer: ReadBuffer::default(),
    };
    let mut began = Instant::now();
    while scrubber.rest_until(began + LEAST_PASS) {
        began = Instant::now();
        // The order is random, so no copy is always last in a store whose copies are replaced within a pass.
        for id in store.held_ids() {
            scrubber.read_through(id);
            if !store.held.lock().unwrap().contains_key(&id) {
                scrubber.read_segments(id);
            }
        }
        scrubber.buffer = ReadBuffer::default();
    }
}

impl Scrubber<'_> {
    fn read_through(&mut self, id: CopyId) {
        let (mut file, mut block) = (0, 0);
        loop {
            let buffer = &mut self.buffer;
            let checked = attempt(self.store, id, |copy| {
                let checked =
                    copy.all_files().nth(file).map(|file| file.check_blocks(block..block + SLICE, buffer));
                if checked.is_none() {
                    copy.set_in_doubt(false);
                }
                checked.transpose()
            });
            let Some(Some(len)) = checked else { return };
            (file, block) = if len < SLICE { (file + 1, 0) } else { (file, block + len) };
            if !self.rest_after(len) {
                return;
            }
        }
    }

    /// Segments outlive the copies that share them, which may each be replaced before it has been read through.
    /// So these are read through whichever copy has followed `replaced` by then.
    fn read_segments(&mut self, replaced: CopyId) {
        let (store, has_segments) = (self.store, |_, copy: &Synced| copy.all_files().nth(1).is_some());
        let count = store.latest_like(replaced, has_segments).map_or(0, |(_, copy)| copy.all_files().count());
        for file in 1..count {
            for block in (0..).step_by(SLICE) {
                let buffer = &mut self.buffer;
                let Some((id, _)) = store.latest_like(replaced, has_segments) else { return };
                let check = |segment: &StoredFile| segment.check_blocks(block..block + SLICE, buffer);
                let Some(Some(len @ 1..)) =
                    attempt(store, id, |copy| copy.all_files().nth(file).map(check).transpose())
                else {
                    break;
                };
                if !self.rest_after(len) {
                    return;
                }
            }
        }
    }

    /// Counts `len` blocks as read. Says whether the vault is still open.
    fn rest_after(&mut self, len: usize) -> bool {
        self.read += len;
        if self.read >= BURST {
            self.rest();
        }
        self.check_names_if_due()
    }

    /// Rests until the beat that is nearest to `end`. Says whether the vault is still open.
    fn rest_until(&mut self, end: Instant) -> bool {
        while self.check_names_if_due() {
            if Instant::now() + BEAT / 2 >= end {
                return true;
            }
            self.rest();
        }
        false
    }

    /// A disk that has needed more than a beat for its burst gets no rest.
    fn rest(&mut self) {
        thread::sleep(self.next_beat.saturating_duration_since(Instant::now()));
        (self.read, self.next_beat) = (0, next_beat());
    }

    /// Says whether the vault is still open.
    fn check_names_if_due(&mut self) -> bool {
        let is_open = !self.store.store_dir.is_closed();
        // The slack keeps a beat that comes a little early from putting the check off until the next.
        if is_open && self.names_checked.elapsed() + BEAT / 2 >= CHECK_NAMES_EVERY {
            self.names_checked = Instant::now();
            self.store.held_ids().into_iter().for_each(|id| _ = attempt(self.store, id, check_names));
        }
        is_open
    }
}

fn check_names(copy: &Synced) -> Result<(), Failure> {
    copy.tails.segments().try_for_each(|segment| segment.open().map(drop))
}

/// The store itself checks the name and length of the copy's other files, and acts on any failure.
fn attempt<T>(store: &Store, id: CopyId, check: impl FnOnce(&Synced) -> Result<T, Failure>) -> Option<T> {
    store.scrubber.during(|| store.read(id, |reading| check(&reading.into_copy()))).ok()
}
