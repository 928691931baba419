//! Writes a large file past the page cache, from huge pages that are filled in as few bursts as memory allows.
//!
//! Filling a page takes the cores of ranks here and at the sender, and so stops the job. Writing it takes almost none. If pages were filled as
//! the disk frees them, some rank would always be stopped. So a writer that may have no more pages waits for a *beat* at which
//! all others fill theirs, and which comes before the disk runs out of work. See journal/storing-checkpoints.md.

use crate::page::{PAGE, Page};
use crate::pool::Pool;
use crate::stored_file::SECTOR;
use crate::thread_pool::ThreadPool;
use crate::write_queue::{Batch, WriteQueue, Written};
use regrow_beat::{BEAT, until_next};
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

/// The beats are [`BEAT`], halved up to so many times. Writers that choose different ones then still meet at the longer.
const HALVINGS: u32 = 4;
/// In pages. A batch is also no more than a third of a writer's pages, so that it can fill some while others are written.
const LONGEST_BATCH: usize = 8;

/// What a vault gives one writer.
pub struct Means<'a> {
    pub pool: &'a Pool,
    /// Its share of those, in bytes. It gets two pages even if this is less.
    pub memory: u64,
    pub threads: &'a Arc<ThreadPool>,
}

pub struct DirectWriter<'a> {
    pool: &'a Pool,
    current: Page,
    filled: usize,
    /// The full pages before that one which the queue has yet to get.
    batch: Batch,
    batch_len: usize,
    free: Vec<Page>,
    /// How many more pages it may take from `pool`.
    untaken: usize,
    queue: Arc<WriteQueue>,
    /// How many batches are yet to come back from it.
    queued: u32,
    written: Receiver<Written>,
    time_per_batch: Duration,
}

impl<'a> DirectWriter<'a> {
    /// `file` has `O_DIRECT`.
    pub fn new(file: &File, Means { pool, memory, threads }: Means<'a>) -> io::Result<Self> {
        let (queue, written) = WriteQueue::new(file.try_clone()?, Arc::clone(threads));
        let pages = memory.div_ceil(PAGE as u64).max(2) as usize;
        Ok(DirectWriter {
            pool,
            current: pool.page()?,
            filled: 0,
            batch: Batch::new(),
            batch_len: (pages / 3).clamp(1, LONGEST_BATCH),
            free: Vec::new(),
            untaken: pages - 1,
            queue,
            queued: 0,
            written,
            time_per_batch: Duration::ZERO,
        })
    }

    /// Lends the place of the next `len` bytes, if that is within one page. They count as written.
    pub fn place(&mut self, len: usize) -> io::Result<Option<&mut [u8]>> {
        if self.filled == PAGE {
            self.turn_page()?;
        }
        Ok(self.current[self.filled..].get_mut(..len).inspect(|_| self.filled += len))
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        for part in <[_; 2]>::from(bytes.split_at(bytes.len().min(PAGE - self.filled))) {
            self.place(part.len())?.expect("a block is shorter than a page").copy_from_slice(part);
        }
        Ok(())
    }

    /// The file may be left up to a sector too long.
    pub fn finish(mut self) -> io::Result<()> {
        self.batch.push((self.current, self.filled.next_multiple_of(SECTOR)));
        self.queue.append(self.batch);
        self.free.into_iter().for_each(|page| self.pool.keep(page));
        for outcome in self.written.iter().take(self.queued as usize + 1) {
            outcome?.0.into_iter().for_each(|(page, _)| self.pool.keep(page));
        }
        Ok(())
    }

    fn turn_page(&mut self) -> io::Result<()> {
        let next = self.free_page()?;
        self.batch.push((std::mem::replace(&mut self.current, next), std::mem::take(&mut self.filled)));
        if self.batch.len() == self.batch_len {
            self.queue.append(std::mem::take(&mut self.batch));
            self.queued += 1;
        }
        Ok(())
    }

    fn free_page(&mut self) -> io::Result<Page> {
        loop {
            if let Some(page) = self.free.pop() {
                return Ok(page);
            } else if let Ok(written) = self.written.try_recv() {
                self.take_back(written)?;
            } else if self.untaken > 0 {
                self.untaken -= 1;
                return self.pool.page();
            } else {
                self.take_back(self.written.recv().expect("the queue is there"))?;
                let is_in_time = |&beat: &Duration| beat <= self.time_per_batch * self.queued;
                let beat = (0..=HALVINGS).map(|halvings| BEAT / (1 << halvings)).find(is_in_time);
                thread::sleep(beat.map_or(Duration::ZERO, until_next));
            }
        }
    }

    fn take_back(&mut self, written: Written) -> io::Result<()> {
        self.queued -= 1;
        let (batch, time) = written?;
        self.time_per_batch = time.max((self.time_per_batch * 3 + time) / 4);
        self.free.extend(batch.into_iter().map(|(page, _)| page));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::priority::Priority;

    #[test]
    fn files_that_share_a_thread_get_their_own_bytes_with_any_amount_of_memory() {
        let (pool, threads) = (&Pool::default(), &ThreadPool::new("write", Priority::Normal, 1));
        pool.allow(crate::Allowance { buffers: u64::MAX, expected: u64::MAX, ..Default::default() });
        let check = |pages: u64, len: usize| {
            let (file, mut bytes) = (tempfile::NamedTempFile::new().unwrap(), vec![0; len]);
            fastrand::Rng::with_seed(pages).fill(&mut bytes);
            let means = Means { pool, memory: pages * PAGE as u64, threads };
            let mut writer = DirectWriter::new(file.as_file(), means).unwrap();
            bytes.chunks(100_003).for_each(|block| writer.write(block).unwrap());
            writer.finish().unwrap();
            let found = std::fs::read(file.path()).unwrap();
            assert!(found.len() == len.next_multiple_of(SECTOR) && found.starts_with(&bytes));
        };
        thread::scope(|scope| {
            for (pages, len) in [(0, 3 * PAGE + 1), (1, 0), (6, 8 * PAGE), (7, 9 * PAGE - 1), (99, 9 * PAGE)]
            {
                scope.spawn(move || check(pages, len));
            }
        });
    }

    #[test]
    fn a_write_that_fails_is_reported() {
        let (pool, threads) = (&Pool::default(), &ThreadPool::new("write", Priority::Normal, 1));
        let full = File::options().write(true).open("/dev/full").unwrap();
        let mut writer = DirectWriter::new(&full, Means { pool, memory: 0, threads }).unwrap();
        writer.write(&[1]).unwrap();
        assert_eq!(writer.finish().unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
