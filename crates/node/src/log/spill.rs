//! Moves pages of a sender log to disk, on a thread of its own, so that a slow disk delays nothing else.

use super::page::{Page, Place};
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, Weak, mpsc};

/// One rank's file of page-sized slots. It is made when first needed, and deleted with its last page.
pub struct SpillFile {
    path: PathBuf,
    file: OnceLock<File>,
    page_size: u64,
    capacity: u64,
    slots: Mutex<Slots>,
    /// Pages that the spiller has been given and has not finished with.
    pub under_way: AtomicU64,
    /// Pages that could not be written, and are still in memory.
    unwritten: Mutex<Vec<Weak<Page>>>,
}

#[derive(Default)]
struct Slots {
    /// How many the file has.
    made: u64,
    free: Vec<u64>,
}

/// A page's room in the file, which is given up when dropped.
pub struct Slot {
    spill: Arc<SpillFile>,
    index: u64,
    /// Of the page, since a disk may give back something else than it was given.
    checksum: u32,
}

/// The daemon's one spilling thread.
#[derive(Clone)]
pub struct Spiller(mpsc::Sender<(Weak<Page>, Slot)>);

impl SpillFile {
    pub fn new(path: PathBuf, page_size: u64, limit: u64) -> Arc<SpillFile> {
        Arc::new(SpillFile {
            path,
            file: OnceLock::new(),
            page_size,
            capacity: limit / page_size,
            slots: Mutex::default(),
            under_way: AtomicU64::new(0),
            unwritten: Mutex::default(),
        })
    }

    pub fn bytes(&self) -> u64 {
        let slots = self.slots.lock().unwrap();
        (slots.made - slots.free.len() as u64) * self.page_size
    }

    pub fn take_unwritten(&self) -> Vec<Weak<Page>> {
        std::mem::take(&mut self.unwritten.lock().unwrap())
    }

    /// `None` once the limit is reached.
    pub fn reserve(self: &Arc<Self>) -> Option<Slot> {
        let mut slots = self.slots.lock().unwrap();
        if slots.free.is_empty() && slots.made < self.capacity {
            let next = slots.made;
            slots.free.push(next);
            slots.made += 1;
        }
        slots.free.pop().map(|index| Slot { spill: self.clone(), index, checksum: 0 })
    }

    fn open(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&self.path)?;
        Ok(self.file.get_or_init(|| file))
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        if let Some(file) = self.file.take() {
            let _ = std::fs::remove_file(&self.path);
            crate::drop_elsewhere(file);
        }
    }
}

impl Slot {
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut page = vec![0; self.spill.page_size as usize];
        self.spill.open()?.read_exact_at(&mut page, self.index * self.spill.page_size)?;
        if crc32fast::hash(&page) != self.checksum {
            return Err(io::Error::other(format!("{} is damaged", self.spill.path.display())));
        }
        Ok(page)
    }

    fn fill(mut self, page: &Page) -> io::Result<()> {
        // The copy keeps the page unlocked while the disk takes its time.
        let mut bytes = Vec::with_capacity(self.spill.page_size as usize);
        page.read(0, self.spill.page_size, &mut |part| bytes.extend_from_slice(part))?;
        self.checksum = crc32fast::hash(&bytes);
        self.spill.open()?.write_all_at(&bytes, self.index * self.spill.page_size)?;
        *page.0.write().unwrap() = Place::Spilled(self);
        Ok(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.spill.slots.lock().unwrap().free.push(self.index);
    }
}

impl Spiller {
    /// `done` is called after each page.
    pub fn spawn(done: impl Fn() + Send + 'static) -> io::Result<Spiller> {
        let (sender, jobs) = mpsc::channel::<(Weak<Page>, Slot)>();
        std::thread::Builder::new().name("spiller".into()).spawn(move || {
            let mut has_warned = false;
            for (page, slot) in jobs {
                let spill = slot.spill.clone();
                if let Some(Err(error)) = page.upgrade().map(|page| slot.fill(&page)) {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "cannot spill to {}: {error}. Senders will be slowed instead",
                            spill.path.display()
                        );
                    }
                    spill.unwritten.lock().unwrap().push(page);
                }
                spill.under_way.fetch_sub(1, Relaxed);
                done();
            }
        })?;
        Ok(Spiller(sender))
    }

    /// Nothing may be added to `page` any more.
    pub fn spill(&self, page: Weak<Page>, slot: Slot) {
        slot.spill.under_way.fetch_add(1, Relaxed);
        self.0.send((page, slot)).expect("the spiller outlives its senders");
    }
}
