//! Writes pages of a sender log to disk, on a thread of its own, so that a slow disk delays nothing else.

use super::page::{Block, LargeFile, Page};
use crate::blocking::{self, Blocking};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock, Weak, mpsc};

/// One rank's file of page-sized slots. It is made when first needed, and has no name, so nothing is ever left to delete.
pub struct SpillFile {
    store: PathBuf,
    file: OnceLock<Arc<LargeFile>>,
    page_size: u64,
    capacity: u64,
    slots: Mutex<Slots>,
    /// The pages that the spiller has finished with, and their copies if it could write them.
    finished: Mutex<Vec<(Weak<Page>, Option<Block>)>>,
}

#[derive(Default)]
struct Slots {
    /// How many the file has.
    made: u64,
    free: Vec<u64>,
}

/// A page's room in the file, which is given up when dropped.
pub struct Slot {
    spill: Weak<SpillFile>,
    offset: u64,
}

/// The daemon's one spilling thread.
#[derive(Clone)]
pub struct Spiller(mpsc::Sender<(Weak<Page>, Slot)>);

impl SpillFile {
    pub fn new(store: PathBuf, page_size: u64, limit: u64) -> Arc<SpillFile> {
        Arc::new(SpillFile {
            store,
            file: OnceLock::new(),
            page_size,
            capacity: limit / page_size,
            slots: Mutex::default(),
            finished: Mutex::default(),
        })
    }

    pub fn bytes(&self) -> u64 {
        let slots = self.slots.lock().unwrap();
        (slots.made - slots.free.len() as u64) * self.page_size
    }

    pub fn take_finished(&self) -> Vec<(Weak<Page>, Option<Block>)> {
        std::mem::take(&mut self.finished.lock().unwrap())
    }

    /// `None` once the limit is reached.
    pub fn reserve(self: &Arc<Self>) -> Option<Slot> {
        let mut slots = self.slots.lock().unwrap();
        if slots.free.is_empty() && slots.made < self.capacity {
            let next = slots.made * self.page_size;
            slots.free.push(next);
            slots.made += 1;
        }
        slots.free.pop().map(|offset| Slot { spill: Arc::downgrade(self), offset })
    }

    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn write(&self, page: &Page, slot: Slot, blocking: &Blocking) -> io::Result<Block> {
        if self.file.get().is_none() {
            let _ = self.file.set(LargeFile::new(tempfile::tempfile_in(&self.store)?));
        }
        // The copy keeps the page unlocked while the disk takes its time.
        let mut bytes = vec![0; self.page_size as usize];
        page.read_into(0, &mut bytes, blocking)?;
        Block::write(self.file.get().expect("it has been made"), slot, &bytes, blocking)
    }
}

impl Slot {
    pub fn offset(&self) -> u64 {
        self.offset
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        if let Some(spill) = self.spill.upgrade() {
            spill.slots.lock().unwrap().free.push(self.offset);
        }
    }
}

impl Spiller {
    /// `done` is called after each page.
    pub fn spawn(done: impl Fn() + Send + 'static) -> io::Result<Spiller> {
        let (sender, jobs) = mpsc::channel::<(Weak<Page>, Slot)>();
        blocking::spawn("spiller", move |blocking| {
            let mut has_warned = false;
            for (page, slot) in jobs {
                let Some(spill) = slot.spill.upgrade() else { continue };
                let written = page.upgrade().map(|page| spill.write(&page, slot, blocking));
                if let Some(Err(error)) = &written
                    && !std::mem::replace(&mut has_warned, true)
                {
                    let store = spill.store.display();
                    tracing::warn!("cannot spill to {store}: {error}. Senders will be slowed instead");
                }
                spill.finished.lock().unwrap().push((page, written.and_then(Result::ok)));
                done();
            }
        })?;
        Ok(Spiller(sender))
    }

    /// The test writes each page itself, as late as it likes.
    #[cfg(test)]
    pub fn by_hand() -> (Spiller, impl FnMut(&Blocking) -> bool) {
        let (sender, jobs) = mpsc::channel::<(Weak<Page>, Slot)>();
        let write_next = move |blocking: &Blocking| {
            let Ok((page, slot)) = jobs.try_recv() else { return false };
            let Some(spill) = slot.spill.upgrade() else { return true };
            let written = page.upgrade().map(|page| spill.write(&page, slot, blocking).unwrap());
            spill.finished.lock().unwrap().push((page, written));
            true
        };
        (Spiller(sender), write_next)
    }

    /// Nothing may be added to `page` any more.
    pub fn spill(&self, page: Weak<Page>, slot: Slot) {
        self.0.send((page, slot)).expect("the spiller outlives its senders");
    }
}
