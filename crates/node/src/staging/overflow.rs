//! Moves what staging has no room for to the store, just behind the rank that is writing it.

use super::{Staging, free};
use crate::blocking::{Blocking, Pending};
use crate::log::{Block, Extents, LargeFile, Page, Place};
use regrow_shm::{HUGE_PAGE, STAGING_POLL, StagingGate, StagingPosition};
use regrow_vault::with_patience;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

const CHUNK: u64 = HUGE_PAGE as u64;
/// How far the rank may be ahead.
const WINDOW: u64 = 3 * CHUNK;
/// This much has one checksum, and is read as a whole.
const BLOCK: usize = 64 << 10;
/// Pages that have yet to reach the disk cannot be taken back from a control group that is at its limit.
const MOST_UNSYNCED: u64 = 8 * CHUNK;

/// What has been moved. It is taken when the capture ends, and then nothing more is freed.
type Moved = Mutex<Option<Extents>>;

pub struct Overflow(Arc<Moved>);

impl Overflow {
    pub fn start(staging: &Staging) -> (Overflow, Pending<()>) {
        let &Staging { kept, patience, .. } = staging;
        let moved = Arc::new(Mutex::new(Some(Extents::starting_at(kept))));
        let (overflow, file) = (Overflow(moved.clone()), staging.file.clone());
        let (shared, store) = (staging.shared.clone(), staging.store.clone());
        #[expect(clippy::disallowed_methods, reason = "it has a thread of its own")]
        let moving = staging.workers.run("overflow", move |_| {
            with_patience(patience, move |progress| {
                let mover = Mover { staging: &file, gate: shared.staging_gate(), kept, moved: &moved };
                mover.run(&store, || progress.note(), &Blocking::outside_the_loop())
            })?
        });
        (overflow, moving)
    }

    pub fn end(&self) -> Option<Extents> {
        self.0.lock().unwrap().take()
    }
}

impl Drop for Overflow {
    fn drop(&mut self) {
        self.end();
    }
}

struct Mover<'a> {
    staging: &'a LargeFile,
    gate: &'a StagingGate,
    kept: u64,
    moved: &'a Moved,
}

impl Mover<'_> {
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn run(&self, store: &Path, note_progress: impl Fn() -> io::Result<()>, _: &Blocking) -> io::Result<()> {
        let (file, mut chunk) = (LargeFile::new(tempfile::tempfile_in(store)?), vec![0; CHUNK as usize]);
        let mut next = StagingPosition { at: self.kept, ..self.gate.written() };
        loop {
            note_progress()?;
            let written = self.gate.written();
            match &mut *self.moved.lock().unwrap() {
                None => return Ok(()),
                Some(moved) if written.attempt != next.attempt => {
                    (*moved, next) =
                        (Extents::starting_at(self.kept), StagingPosition { at: self.kept, ..written });
                }
                Some(_) => {}
            }
            self.gate.extend(StagingPosition { at: next.at + WINDOW, ..next });
            if written.at < next.at + CHUNK {
                std::thread::sleep(STAGING_POLL);
                continue;
            }
            let offset = next.at - self.kept;
            self.staging.file().read_exact_at(&mut chunk, next.at)?;
            file.file().write_all_at(&chunk, offset)?;
            if (offset + CHUNK).is_multiple_of(MOST_UNSYNCED) {
                file.file().sync_data()?;
            }
            let blocks = blocks_of(&file, offset, &chunk);
            match &mut *self.moved.lock().unwrap() {
                None => return Ok(()),
                Some(moved) => moved.extend(&blocks, blocks.range()),
            }
            free(self.staging, next.at..next.at + CHUNK)?;
            next.at += CHUNK;
        }
    }
}

/// `file` has `bytes` at `offset`.
fn blocks_of(file: &Arc<LargeFile>, offset: u64, bytes: &[u8]) -> Extents {
    let mut blocks = Extents::starting_at(offset);
    for bytes in bytes.chunks(BLOCK) {
        let (start, len) = (blocks.range().end, bytes.len() as u64);
        let block = Block::known(file, start..start + len, crc32fast::hash(bytes));
        blocks.push(&Page::new(Place::Disk(block)), 0, len);
    }
    blocks
}
