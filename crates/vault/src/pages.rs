//! The blocks of a file that stays in memory. None lies in two pages, so each is received, decrypted and sent where it is.

use crate::page::{PAGE, Page};
use crate::pool::Pool;
use std::io;
use std::ops::Range;
use std::sync::Arc;

const CACHE_LINE: usize = 64;

/// They go back to the pool with this.
pub struct Pages {
    pool: Arc<Pool>,
    /// What is left of the pool's promise.
    promised: u64,
    chunks: Vec<Chunk>,
    /// Of each block.
    places: Vec<(usize, Range<usize>)>,
}

enum Chunk {
    Huge(Page),
    /// For what is sure to need much less.
    Small(Box<[u8]>),
}

impl Chunk {
    fn bytes(&self) -> &[u8] {
        match self {
            Chunk::Huge(page) => page,
            Chunk::Small(bytes) => bytes,
        }
    }
}

impl Pages {
    /// Gives `None` if the pool has no room for what they are `likely` to take.
    pub fn new(pool: &Arc<Pool>, likely: u64) -> Option<Pages> {
        let new =
            || Pages { pool: Arc::clone(pool), promised: likely, chunks: Vec::new(), places: Vec::new() };
        pool.promise(likely).then(new)
    }

    /// So many bytes of the promise have been taken, or will not be.
    pub fn settle(&mut self, bytes: u64) {
        let settled = bytes.min(self.promised);
        self.promised -= settled;
        self.pool.end_promise(settled);
    }

    pub fn blocks(&self) -> usize {
        self.places.len()
    }

    /// The memory that they take.
    pub fn size(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.bytes().len() as u64).sum()
    }

    pub fn block(&self, number: usize) -> &[u8] {
        let (chunk, range) = &self.places[number];
        &self.chunks[*chunk].bytes()[range.clone()]
    }

    fn next_start(&self) -> usize {
        self.places.last().map_or(0, |(_, range)| range.end.next_multiple_of(CACHE_LINE))
    }

    /// Whether one more block needs no more memory.
    pub fn has_place(&self, len: usize) -> bool {
        self.chunks.last().is_some_and(|chunk| self.next_start() + len <= chunk.bytes().len())
    }

    /// Lends the place of one more block, unless the pool has no room. With those that follow it has no more than `rest` bytes.
    pub fn push(&mut self, len: usize, rest: u64, has_disk: bool) -> io::Result<Option<&mut [u8]>> {
        let mut start = self.next_start();
        if !self.has_place(len) {
            let size = if rest <= PAGE as u64 / 2 { (rest as usize).max(len) } else { PAGE };
            if !self.pool.hold(size as u64, has_disk)? {
                return Ok(None);
            }
            self.settle(size as u64);
            let small = || Ok(Chunk::Small(vec![0; size].into()));
            let chunk = if size == PAGE { self.pool.page().map(Chunk::Huge) } else { small() };
            let Ok(chunk) = chunk.inspect_err(|_| self.pool.release(size as u64)) else { return Ok(None) };
            self.chunks.push(chunk);
            start = 0;
        }
        self.places.push((self.chunks.len() - 1, start..start + len));
        Ok(self.chunks.last_mut().map(|chunk| match chunk {
            Chunk::Huge(page) => &mut page[start..][..len],
            Chunk::Small(bytes) => &mut bytes[start..][..len],
        }))
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        self.settle(u64::MAX);
        for chunk in self.chunks.drain(..) {
            self.pool.release(chunk.bytes().len() as u64);
            if let Chunk::Huge(page) = chunk {
                self.pool.keep(page);
            }
        }
    }
}
