//! Bytes that may be in memory or on disk, and that live for as long as anything refers to them.
//!
//! A sender log and a checkpoint that is being deposited both refer to pages. So trimming the one
//! never takes a byte from the other, and spilling moves a page for both.

use super::spill::Slot;
use crate::blocking::{Blocking, drop_elsewhere};
use regrow_protocol::{Destination, Mark};
use regrow_shm::{Pages, Span};
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, RwLock};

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

/// A file that may be large, or on a disk. Freeing one takes long, so another thread closes it.
pub struct LargeFile(Option<File>);

/// Bytes in a file, with their checksum, since a disk may give back something else than it was given.
pub struct Block {
    file: Arc<LargeFile>,
    offset: u64,
    len: u64,
    checksum: u32,
    /// If they were spilled.
    _slot: Option<Slot>,
}

/// Only the event loop changes the place of a page. So one that it finds in memory stays there until it looks again.
pub enum Place {
    Shared(Arc<Borrowed>),
    Heap(Vec<u8>),
    Disk(Block),
    /// A whole image, which is never part of a log.
    File(Arc<LargeFile>),
}

pub struct Page(pub RwLock<Place>);

/// Some bytes of a page.
pub enum Part<'a> {
    Shared(&'a Arc<Borrowed>, Span),
    Elsewhere(&'a [u8]),
}

/// Some bytes of a page of shared memory. The page may be freed or spilled meanwhile, but the rank is not given it
/// again while this exists.
pub struct Lent(Arc<Borrowed>, Span);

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
        drop_elsewhere(self.0.take());
    }
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        self.0.pool.pages.bytes(self.1)
    }
}

impl Part<'_> {
    /// Keeps the bytes where they are, if that is in shared memory.
    pub fn lend(&self) -> Option<Lent> {
        if let Part::Shared(page, span) = *self { Some(Lent(page.clone(), span)) } else { None }
    }

    pub fn bytes(&self) -> &[u8] {
        match *self {
            Part::Shared(page, span) => page.pool.pages.bytes(span),
            Part::Elsewhere(bytes) => bytes,
        }
    }
}

impl Page {
    pub fn new(place: Place) -> Arc<Page> {
        Arc::new(Page(RwLock::new(place)))
    }

    /// Passes `len` bytes from `offset` to `visit`, if they are in memory. Says whether they are.
    fn visit(&self, offset: u64, len: u64, visit: &mut impl FnMut(Part)) -> bool {
        match &*self.0.read().unwrap() {
            Place::Heap(bytes) => visit(Part::Elsewhere(&bytes[offset as usize..][..len as usize])),
            Place::Shared(page) => {
                visit(Part::Shared(page, Span { page: page.index, offset: offset as u32, len: len as u32 }));
            }
            Place::Disk(_) | Place::File(_) => return false,
        }
        true
    }

    pub fn len_on_disk(&self) -> u64 {
        if let Place::Disk(block) = &*self.0.read().unwrap() { block.len } else { 0 }
    }

    /// A page on disk is checked as a whole, however little of it is wanted. Its lock is held meanwhile, which delays
    /// nobody, since only a page in memory is ever changed.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn read_into(&self, offset: u64, buffer: &mut [u8], blocking: &Blocking) -> io::Result<()> {
        if !self.visit(offset, buffer.len() as u64, &mut |part| buffer.copy_from_slice(part.bytes())) {
            match &*self.0.read().unwrap() {
                Place::Disk(block) if block.len == buffer.len() as u64 => block.read(buffer, blocking)?,
                Place::Disk(block) => {
                    let mut whole = vec![0; block.len as usize];
                    block.read(&mut whole, blocking)?;
                    buffer.copy_from_slice(&whole[offset as usize..][..buffer.len()])
                }
                Place::File(file) => file.file().read_exact_at(buffer, offset)?,
                Place::Heap(_) | Place::Shared(_) => unreachable!("a page never returns to memory"),
            }
        }
        Ok(())
    }
}

impl Block {
    /// Bytes that are in a file already.
    pub fn known(file: &Arc<LargeFile>, range: Range<u64>, checksum: u32) -> Block {
        Block { file: file.clone(), offset: range.start, len: range.end - range.start, checksum, _slot: None }
    }

    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn write(file: &Arc<LargeFile>, slot: Slot, bytes: &[u8], _: &Blocking) -> io::Result<Block> {
        let (offset, len) = (slot.offset(), bytes.len() as u64);
        file.file().write_all_at(bytes, offset)?;
        Ok(Block { file: file.clone(), offset, len, checksum: crc32fast::hash(bytes), _slot: Some(slot) })
    }

    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn read(&self, whole: &mut [u8], _: &Blocking) -> io::Result<()> {
        self.file.file().read_exact_at(whole, self.offset)?;
        if crc32fast::hash(whole) == self.checksum { Ok(()) } else { Err(io::Error::other("it is damaged")) }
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

    pub fn range(&self) -> Range<u64> {
        self.range.clone()
    }

    /// A range of it, which shares its pages.
    pub fn part(&self, range: Range<u64>) -> Extents {
        let mut part = Extents::starting_at(range.start);
        part.extend(self, range);
        part
    }

    /// Stops at the first byte that is not in memory. Says whether all were.
    pub fn visit(&self, range: Range<u64>, mut visit: impl FnMut(Part)) -> bool {
        self.parts(range).all(|(page, offset, len)| page.visit(offset, len, &mut visit))
    }

    pub fn is_in_memory(&self, range: Range<u64>) -> bool {
        self.visit(range, |_| {})
    }

    /// The mark at `end`, if all from `start` on is in memory.
    pub fn digest(&self, to: Destination, start: Mark, end: u64) -> Option<Mark> {
        let (range, mut mark) = (start.position..end, start);
        (self.is_in_memory(range.clone()) && self.visit(range, |part| mark = mark.after_in(to, part.bytes())))
            .then_some(mark)
    }

    pub fn read_into(&self, position: u64, buffer: &mut [u8], blocking: &Blocking) -> io::Result<()> {
        self.read_by_pages(position, buffer, || Ok(()), blocking)
    }

    /// Calls `after_each` page, since that is one call to the disk.
    pub fn read_by_pages(
        &self,
        position: u64,
        mut buffer: &mut [u8],
        after_each: impl Fn() -> io::Result<()>,
        blocking: &Blocking,
    ) -> io::Result<()> {
        self.parts(position..position + buffer.len() as u64).try_for_each(|(page, offset, len)| {
            page.read_into(
                offset,
                buffer.split_off_mut(..len as usize).expect("the parts add up"),
                blocking,
            )?;
            after_each()
        })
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
