//! Decodes and expands a fetched checkpoint into its file. The job is waiting, so a large one gets many cores.
//!
//! Threads take stripes in turn. A file's writes take one lock, so each only copies: its pages are made beforehand, by whichever thread is free.

use crate::block::{BLOCK, Blocks};
use crate::code::{Decoder, Stripe};
use crate::patience::Progress;
use crate::priority::Priority;
use crate::store::Store;
use crate::{Checksums, Failure};
use regrow_compress::{Codec, is_zeroes};
use regrow_huge_pages::{HUGE, Mapped};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, Once};
use std::thread;
use std::time::Duration;

/// Each thread has at least this much to do.
const LEAST_PART: u64 = 8 << 20;
/// More would only wait for the lock on the file.
const MOST_THREADS: usize = 8;
/// The pages that are made at once.
const BATCH: u64 = 4 * HUGE;

/// A file must hold only zeroes.
#[derive(Clone, Copy)]
pub enum Landing<'a> {
    Nowhere,
    Memory(&'a File),
    /// Each use of it is given no more than this.
    Disk(&'a File, Duration),
}

struct Expansion<'a> {
    store: &'a Store,
    landing: Landing<'a>,
    progress: &'a Progress,
    length: u64,
    threads: usize,
    /// With the number of its next block. `None` once a thread has failed.
    supply: Mutex<Option<(&'a mut dyn Blocks, usize)>>,
    batches: Vec<Once>,
    next_batch: AtomicUsize,
}

impl Store {
    pub fn expand(
        &self,
        blocks: &mut dyn Blocks,
        landing: Landing,
        progress: &Progress,
    ) -> Result<Checksums, Failure> {
        let length = blocks.shape().length;
        let (threads, batches) = match landing {
            Landing::Memory(_) => ((length / LEAST_PART) as usize, length.div_ceil(BATCH)),
            _ => (1, 0),
        };
        let expansion = &Expansion {
            store: self,
            landing,
            progress,
            length,
            threads: threads
                .clamp(1, MOST_THREADS)
                .min(thread::available_parallelism().map_or(1, usize::from)),
            supply: Mutex::new(Some((blocks, 0))),
            batches: (0..batches).map(|_| Once::new()).collect(),
            next_batch: 0.into(),
        };
        let work = || {
            Priority::Normal.apply();
            expansion.work().inspect_err(|_| *expansion.supply.lock().unwrap() = None)
        };
        let parts: Result<Vec<_>, Failure> = thread::scope(|scope| {
            let start = |_| thread::Builder::new().name("vault-expand".into()).spawn_scoped(scope, work).ok();
            let others = Vec::from_iter((1..expansion.threads).filter_map(start));
            std::iter::once(work()).chain(others.into_iter().map(|it| it.join().unwrap())).collect()
        });
        let (mut parts, mut checksums) = (Vec::from_iter(parts?.into_iter().flatten()), Checksums::default());
        parts.sort_by_key(|&(first, _)| first);
        parts.into_iter().for_each(|(_, part)| checksums.append(part));
        // A store may take writes and yet answer no read, which would be held against the vault that sent them.
        if let Landing::Disk(file, _) = landing {
            expansion.hurry()?;
            file.read_at(&mut [0], 0).map_err(Failure::Write)?;
        }
        Ok(checksums)
    }
}

impl Expansion<'_> {
    /// Gives the checksums of its stripes, each with the number of its first block.
    fn work(&self) -> Result<Vec<(usize, Checksums)>, Failure> {
        let (mut codec, mut decoder, mut stripe) = (Codec::default(), Decoder::default(), Stripe::default());
        let mut mapped = match self.landing {
            Landing::Memory(file) => Mapped::new(file.as_fd(), self.length).ok(),
            _ => None,
        };
        let (mut parts, mut reached) = (Vec::new(), 0);
        loop {
            let is_near = |batch| (batch <= (reached / BATCH) as usize + self.threads).then_some(batch + 1);
            if let Ok(batch) = self.next_batch.fetch_update(Relaxed, Relaxed, is_near) {
                self.back(batch, &mut mapped);
            }
            let Some(first) = self.take(&mut stripe)? else { return Ok(parts) };
            decoder.complete(&mut stripe)?;
            let mut checksums = Checksums::default();
            let offsets = ((first * BLOCK) as u64..self.length).step_by(BLOCK);
            for (offset, block) in offsets.zip(stripe.blocks[..stripe.data].iter().flatten()) {
                let size = (self.length - offset).min(BLOCK as u64) as usize;
                let original = codec.expand(block.bytes(), size).map_err(|_| Failure::Malformed)?;
                checksums.update(original);
                if let Landing::Memory(file) | Landing::Disk(file, _) = self.landing
                    && !is_zeroes(block.bytes(), size)
                {
                    self.back((offset / BATCH) as usize, &mut mapped);
                    self.hurry()?;
                    file.write_all_at(original, offset).map_err(Failure::Write)?;
                }
                self.go_on()?;
                reached = offset;
            }
            parts.push((first, checksums));
        }
    }

    fn take(&self, stripe: &mut Stripe) -> Result<Option<usize>, Failure> {
        let mut supply = self.supply.lock().unwrap();
        let Some((blocks, next)) = supply.as_mut().filter(|(blocks, next)| *next < blocks.shape().blocks())
        else {
            return Ok(None);
        };
        let first = *next;
        let outcome = self.go_on().and_then(|()| blocks.take_stripe(first, stripe));
        *next += stripe.data;
        outcome.inspect_err(|_| *supply = None).and_then(|()| self.go_on()).map(|()| Some(first))
    }

    fn back(&self, batch: usize, mapped: &mut Option<Mapped>) {
        if let Some((once, mapped)) = self.batches.get(batch).zip(mapped.as_mut()) {
            once.call_once(|| mapped.back(batch as u64 * BATCH..(batch as u64 + 1) * BATCH));
        }
    }

    fn go_on(&self) -> Result<(), Failure> {
        self.store.while_open().and_then(|()| self.progress.note().map_err(|_| Failure::Abandoned))
    }

    fn hurry(&self) -> Result<(), Failure> {
        let Landing::Disk(_, limit) = self.landing else { return Ok(()) };
        self.progress.note_and_allow(limit).map_err(|_| Failure::Abandoned)
    }
}
