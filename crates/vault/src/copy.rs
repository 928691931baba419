//! A copy that the vault holds: a whole checkpoint, or one share of it.
//!
//! Its blocks are in a file of its own, and in *segments*: files that it has in common with the rank's other copies.
//! Those hold [unchanged blocks](crate::unchanged) or [long tails](crate::tails).

use crate::Failure;
use crate::block::{BLOCK, Blocks, Digest, Head, Shape};
use crate::store_dir::Name;
use crate::stored_file::{Opened, StoredFile};
use crate::tails::{Pieces, TailReader};
use regrow_compress::{Codec, at_least};
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Where one block of a copy is: in which of its files, and which block of that.
#[derive(Clone, Copy)]
pub struct Entry {
    pub file: usize,
    pub number: usize,
    pub digest: Option<Digest>,
}

/// A copy that is complete. The bytes and names of those of its files that are not in memory are on the disk.
pub struct Synced {
    /// Without the tails.
    pub shape: Shape,
    /// Its own is the first.
    pub files: Vec<Arc<StoredFile>>,
    pub entries: Vec<Entry>,
    /// What follows the bytes of the entries.
    pub tails: Pieces,
    /// Someone outside the vault may have the file open, so it must never be written again.
    is_handed_out: AtomicBool,
    /// A read has failed, and no scrub has come to its end since.
    is_in_doubt: AtomicBool,
}

impl Synced {
    pub fn new(shape: Shape, files: Vec<Arc<StoredFile>>, entries: Vec<Entry>, tails: Pieces) -> Synced {
        Synced { shape, files, entries, tails, is_handed_out: false.into(), is_in_doubt: false.into() }
    }

    /// Its own, and then its segments. The order is always the same.
    pub fn all_files(&self) -> impl Iterator<Item = &StoredFile> {
        self.files.iter().map(|file| &**file).chain(self.tails.segments())
    }

    /// What it takes together with a next one that has the same segments.
    pub fn size_with_successor(&self) -> u64 {
        self.all_files().map(StoredFile::size).sum::<u64>() + self.files[0].size()
    }

    pub fn is_in_memory(&self) -> bool {
        self.all_files().all(StoredFile::is_in_memory)
    }

    pub fn set_in_doubt(&self, is_in_doubt: bool) {
        self.is_in_doubt.store(is_in_doubt, SeqCst);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt.load(SeqCst)
    }

    /// Marks its own file as one that is only kept to be written over, if it may be. It keeps no segment from being freed.
    pub fn into_blank(mut self) -> Option<Synced> {
        if self.tails.length() > 0 || self.files.iter().skip(1).any(|it| Arc::strong_count(it) == 1) {
            self.files.truncate(1);
            (self.entries, self.tails) = Default::default();
        }
        let own = Arc::get_mut(self.files.first_mut()?)?;
        (!*self.is_handed_out.get_mut() && own.mark_as_blank()).then_some(self)
    }

    /// Every reader within the vault holds a reference, so whoever owns this knows that there is none.
    pub fn into_reusable(self) -> Option<Name> {
        let own = Arc::into_inner(self.files.into_iter().next()?)?;
        if self.is_handed_out.into_inner() { None } else { own.into_name() }
    }
}

/// A copy that is being read, and checked as it goes. Blocks that are not in the tails may be left out.
pub struct Reading {
    copy: Arc<Synced>,
    files: Vec<Opened>,
    tails: TailReader,
    buffer: Vec<u8>,
    /// The file and the number of the block that was last advanced to, unless it is in the buffer.
    in_memory: Option<(usize, usize)>,
}

impl Reading {
    pub fn open(copy: Arc<Synced>) -> Result<Reading, Failure> {
        let files = copy.files.iter().map(|file| file.open()).collect::<Result<Vec<_>, _>>()?;
        for opened in &files {
            if let Opened::Disk(file) = opened {
                // The kernel then reads further ahead.
                let _ = fadvise(file, 0, None, Advice::Sequential);
            }
        }
        Ok(Reading { files, copy, tails: TailReader::default(), buffer: Vec::new(), in_memory: None })
    }

    /// Whether its own file is the whole checkpoint, on the disk, in order and with nothing compressed.
    pub fn is_plain_file(&self) -> bool {
        matches!(self.files[0], Opened::Disk(_))
            && self.shape() == Shape::whole(self.copy.files[0].index.end())
            && (0..).zip(&self.copy.entries).all(|(number, entry)| (entry.file, entry.number) == (0, number))
    }

    /// Only for a copy that is a plain file.
    pub fn into_file(mut self) -> File {
        self.copy.is_handed_out.store(true, SeqCst);
        let Opened::Disk(file) = self.files.swap_remove(0) else { panic!("it is not a plain file") };
        file
    }

    /// Advances to a block as it was deposited. The last is then not filled up with the first bytes of the tails.
    pub fn advance_without_tails(&mut self, number: usize) -> Result<Head, Failure> {
        let Entry { file, number, digest } = self.copy.entries[number];
        let stored = &self.copy.files[file];
        stored.read(&self.files[file], number, &mut self.buffer)?;
        self.in_memory = matches!(self.files[file], Opened::Memory(_)).then_some((file, number));
        Ok(Head { digest, ..stored.index.head(number) })
    }

    pub fn into_copy(self) -> Arc<Synced> {
        self.copy
    }
}

impl Blocks for Reading {
    fn shape(&self) -> Shape {
        Shape { length: self.copy.shape.length + self.copy.tails.length(), ..self.copy.shape }
    }

    fn advance(&mut self, number: usize) -> Result<Head, Failure> {
        let (size, before_tails) = (self.shape().size(number), self.copy.shape.size(number));
        if number < self.copy.entries.len() {
            let head = self.advance_without_tails(number)?;
            if before_tails == size {
                return Ok(head);
            }
            let stored = self.bytes(head)?;
            self.buffer =
                Codec::default().expand(stored, before_tails).map_err(|_| Failure::Malformed)?.to_vec();
        }
        self.in_memory = None;
        let block = at_least(&mut self.buffer, size);
        let at = ((number * BLOCK) as u64).saturating_sub(self.copy.shape.length);
        self.tails.read(&self.copy.tails, at, &mut block[before_tails..])?;
        Ok(Head::of(block))
    }

    fn bytes(&mut self, head: Head) -> Result<&[u8], Failure> {
        Ok(match self.in_memory.map(|(file, number)| (&self.files[file], number)) {
            Some((Opened::Memory(pages), number)) => pages.block(number),
            _ => &self.buffer[..head.len],
        })
    }
}
