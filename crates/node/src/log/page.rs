//! Bytes that may be in memory or on disk, and that live for as long as anything refers to them.
//!
//! A sender log and a checkpoint that is being deposited both refer to pages. So trimming the one
//! never takes a byte from the other, and spilling moves a page for both.

use super::spill::Slot;
use regrow_shm::{Pages, Span};
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, RwLock};

const READ_AT_ONCE: u64 = 256 << 10;

/// The pages of a rank's shared memory that are neither the rank's nor in use. The warmest is last.
pub struct Pool {
    pub pages: Pages,
    pub free: Mutex<Vec<u32>>,
}

/// A page of shared memory, which goes back to its pool when dropped.
pub struct Borrowed {
    pub pool: Arc<Pool>,
    pub index: u32,
}

/// A file that may be large. Freeing one takes long, so another thread closes it.
pub struct LargeFile(Option<File>);

pub enum Place {
    Shared(Borrowed),
    Heap(Vec<u8>),
    Spilled(Slot),
    File(Arc<LargeFile>),
}

pub struct Page(pub RwLock<Place>);

/// Some bytes of a page.
pub enum Part<'a> {
    Shared(&'a Pages, Span),
    Elsewhere(&'a [u8]),
}

#[derive(Clone)]
struct Extent {
    /// Where it starts in its stream.
    position: u64,
    len: u64,
    page: Arc<Page>,
    offset: u64,
}

/// A range of a stream, made of parts of pages.
#[derive(Clone)]
pub struct Extents {
    extents: VecDeque<Extent>,
    range: Range<u64>,
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        self.pool.free.lock().unwrap().push(self.index);
    }
}

impl LargeFile {
    pub fn new(file: File) -> Arc<LargeFile> {
        Arc::new(LargeFile(Some(file)))
    }

    pub fn file(&self) -> &File {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for LargeFile {
    fn drop(&mut self) {
        crate::drop_elsewhere(self.0.take());
    }
}

impl Part<'_> {
    pub fn bytes(&self) -> &[u8] {
        match *self {
            Part::Shared(pages, span) => pages.bytes(span),
            Part::Elsewhere(bytes) => bytes,
        }
    }
}

impl Page {
    pub fn new(place: Place) -> Arc<Page> {
        Arc::new(Page(RwLock::new(place)))
    }

    /// Passes `len` bytes from `offset` to `visit`, in one or more parts.
    pub fn read(&self, offset: u64, len: u64, visit: &mut impl FnMut(&[u8])) -> io::Result<()> {
        self.visit(offset, len, &mut |part| visit(part.bytes()))
    }

    fn visit(&self, offset: u64, len: u64, visit: &mut impl FnMut(Part)) -> io::Result<()> {
        match &*self.0.read().unwrap() {
            Place::Spilled(slot) => visit(Part::Elsewhere(&slot.read()?[offset as usize..][..len as usize])),
            Place::File(file) => {
                let mut buffer = vec![0; len.min(READ_AT_ONCE) as usize];
                for done in (0..len).step_by(READ_AT_ONCE as usize) {
                    let part = &mut buffer[..(len - done).min(READ_AT_ONCE) as usize];
                    file.file().read_exact_at(part, offset + done)?;
                    visit(Part::Elsewhere(part));
                }
            }
            Place::Heap(bytes) => visit(Part::Elsewhere(&bytes[offset as usize..][..len as usize])),
            Place::Shared(page) => {
                visit(Part::Shared(
                    &page.pool.pages,
                    Span { page: page.index, offset: offset as u32, len: len as u32 },
                ));
            }
        }
        Ok(())
    }
}

impl Extents {
    pub fn starting_at(position: u64) -> Extents {
        Extents { extents: VecDeque::new(), range: position..position }
    }

    pub fn size(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn push(&mut self, page: &Arc<Page>, offset: u64, len: u64) {
        match self.extents.back_mut() {
            Some(last) if Arc::ptr_eq(&last.page, page) && last.offset + last.len == offset => {
                last.len += len
            }
            _ if len == 0 => {}
            _ => self.extents.push_back(Extent { position: self.range.end, len, page: page.clone(), offset }),
        }
        self.range.end += len;
    }

    /// Adds a range of `other` at the end, sharing its pages.
    pub fn extend(&mut self, other: &Extents, range: Range<u64>) {
        other.parts(range).for_each(|(page, offset, len)| self.push(page, offset, len));
    }

    pub fn free_before(&mut self, position: u64) {
        assert!(position <= self.range.end, "freed what was never written");
        while self.extents.pop_front_if(|first| first.position + first.len <= position).is_some() {}
        if self.extents.is_empty() {
            // A rank may have thousands of streams that it never uses again.
            self.extents = VecDeque::new();
        }
        self.range.start = self.range.start.max(position);
    }

    pub fn visit(&self, range: Range<u64>, mut visit: impl FnMut(Part)) -> io::Result<()> {
        self.parts(range).try_for_each(|(page, offset, len)| page.visit(offset, len, &mut visit))
    }

    /// Like `visit`, without a copy on the way for what is in a file.
    pub fn read_into(&self, position: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        for (page, offset, len) in self.parts(position..position + buffer.len() as u64) {
            let mut part = buffer.split_off_mut(..len as usize).expect("the parts add up");
            if let Place::File(file) = &*page.0.read().unwrap() {
                file.file().read_exact_at(part, offset)?;
                continue;
            }
            page.read(offset, len, &mut |bytes| {
                part.split_off_mut(..bytes.len()).expect("the parts add up").copy_from_slice(bytes);
            })?;
        }
        Ok(())
    }

    fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (&Arc<Page>, u64, u64)> {
        let is_held = self.range.start <= range.start && range.end <= self.range.end;
        assert!(is_held || range.is_empty(), "{range:?} is not in the log, which has {:?}", self.range);
        // Nearly every read is of the newest bytes.
        let first = match self.extents.back() {
            Some(last) if last.position <= range.start => self.extents.len() - 1,
            _ => self.extents.partition_point(|extent| extent.position + extent.len <= range.start),
        };
        self.extents.range(first..).map_while(move |extent| {
            let (start, end) =
                (range.start.max(extent.position), range.end.min(extent.position + extent.len));
            (start < end).then(|| (&extent.page, extent.offset + start - extent.position, end - start))
        })
    }
}
