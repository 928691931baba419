//! Writes a large file past the page cache, from huge pages that are filled in as few bursts as memory allows.
//!
//! Filling a page takes the cores of ranks here and at the sender, and so stops the job. Writing it takes almost none. If pages were filled as
//! the disk frees them, some rank would always be stopped. So a writer that may have no more pages waits for a *beat* at which
//! all others fill theirs, and which comes before the disk runs out of work. See journal/storing-checkpoints.md.

use crate::buffers::Buffers;
use crate::page::{PAGE, Page};
use crate::stored_file::SECTOR;
use regrow_beat::{BEAT, until_next};
use regrow_huge_pages::HUGE;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

/// The beats are [`BEAT`], halved up to so many times. Writers that choose different ones then still meet at the longer.
const HALVINGS: u32 = 4;

pub struct DirectWriter<'a> {
    buffers: &'a Buffers,
    current: Page,
    filled: usize,
    /// How many other pages it may have, and how many of those the thread has.
    others: usize,
    lent: usize,
    /// Each page goes with its length, and comes back with how long it took.
    to_write: Sender<(Page, usize)>,
    written: Receiver<io::Result<(Page, Duration)>>,
    time_per_page: Duration,
}

impl<'a> DirectWriter<'a> {
    /// `file` has `O_DIRECT`. It is given two pages even if `memory` is less.
    pub fn new(file: &File, buffers: &'a Buffers, memory: u64) -> io::Result<DirectWriter<'a>> {
        let (file, (to_write, pages), (give_back, written)) = (file.try_clone()?, channel(), channel());
        let write = move |((mut page, len), offset): ((Page, usize), u64)| {
            let began = Instant::now();
            let outcome = file.write_all_at(&page.bytes()[..len], offset);
            give_back.send(outcome.map(|()| (page, began.elapsed()))).is_ok()
        };
        let work = move || pages.iter().zip((0..).step_by(PAGE)).all(write);
        thread::Builder::new().name("vault-write".into()).spawn(work)?;
        let others = (memory / HUGE).max(2) as usize - 1;
        let (current, time_per_page) = (buffers.page()?, Duration::ZERO);
        Ok(DirectWriter { buffers, current, filled: 0, others, lent: 0, to_write, written, time_per_page })
    }

    /// Lends the place of the next `len` bytes, if that is within one page. They count as written.
    pub fn place(&mut self, len: usize) -> io::Result<Option<&mut [u8]>> {
        if self.filled == PAGE {
            self.turn_page()?;
        }
        Ok(self.current.bytes()[self.filled..].get_mut(..len).inspect(|_| self.filled += len))
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        for part in <[_; 2]>::from(bytes.split_at(bytes.len().min(PAGE - self.filled))) {
            self.place(part.len())?.expect("a block is shorter than a page").copy_from_slice(part);
        }
        Ok(())
    }

    /// The file may be left up to a sector too long.
    pub fn finish(self) -> io::Result<()> {
        self.to_write
            .send((self.current, self.filled.next_multiple_of(SECTOR)))
            .expect("the thread is there");
        self.written
            .iter()
            .take(self.lent + 1)
            .try_for_each(|outcome| outcome.map(|(page, _)| self.buffers.keep(page)))
    }

    fn turn_page(&mut self) -> io::Result<()> {
        let next = match self.written.try_recv() {
            Ok(written) => self.take_back(written?),
            Err(_) if self.lent < self.others => self.buffers.page()?,
            Err(_) => {
                let page = self.take_back(self.written.recv().expect("the thread is there")?);
                let is_in_time = |&beat: &Duration| beat <= self.time_per_page * self.lent as u32;
                let beat = (0..=HALVINGS).map(|halvings| BEAT / (1 << halvings)).find(is_in_time);
                thread::sleep(beat.map_or(Duration::ZERO, until_next));
                page
            }
        };
        self.to_write.send((std::mem::replace(&mut self.current, next), PAGE)).expect("the thread is there");
        (self.filled, self.lent) = (0, self.lent + 1);
        Ok(())
    }

    fn take_back(&mut self, (page, time): (Page, Duration)) -> Page {
        (self.lent, self.time_per_page) = (self.lent - 1, time.max((self.time_per_page * 3 + time) / 4));
        page
    }
}
