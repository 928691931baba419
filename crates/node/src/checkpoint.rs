//! A checkpoint as the vault sees it.
//!
//! ```text
//! | length of the manifest | manifest | padding to 4 KiB | process image | tails, in the manifest's order |
//! ```

use crate::blocking::Blocking;
use crate::log::{Block, Extents, LargeFile, Log, Page, Place};
use crate::memfd::private_memory;
use crate::staging::Image;
use regrow_huge_pages::{BATCH, Mapped};
use regrow_protocol::Destination;
use regrow_protocol::machine::{Manifest, Tail};
use regrow_vault::{Checksums, Source, with_patience};
use rustix::fs::{SealFlags, fcntl_get_seals};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const ALIGNMENT: usize = 4096;
const MAX_MANIFEST: u64 = 64 << 20;
/// By how many bytes the description of a tail may be longer in a revision, whose positions are greater.
const GROWTH_OF_TAIL: usize = 24;
/// How much of an image is read at once.
const CHUNK: u64 = 1 << 20;

static CAPTURES: AtomicU64 = AtomicU64::new(0);

/// A checkpoint that is being deposited.
pub struct Pinned {
    bytes: Extents,
    /// How many of its first bytes are sure to be in memory.
    in_memory: u64,
    place: regrow_vault::Capture,
    tails: Vec<regrow_vault::Tail>,
    /// `None` for one that was fetched.
    capture: Option<Arc<Capture>>,
    revoked: AtomicBool,
    /// How long the disk may take over one read.
    patience: Duration,
    /// Why it could not be read back from the disk, if it could not.
    pub failure: OnceLock<String>,
}

/// A rank's image, and the whole tails that its log had then.
struct Capture {
    id: u64,
    /// The least room for its manifest. If that is the same in all revisions, so is the place of the image.
    manifest_len: usize,
    image: Image,
    tails: Vec<Extents>,
}

/// A checkpoint that has been fetched from a vault. If it is on a disk it may stay there for hours, so every read of it is checked.
#[derive(Clone)]
pub struct Fetched {
    pub manifest: Manifest,
    file: Arc<LargeFile>,
    /// The file is in memory, and nothing can change it.
    is_sealed: bool,
    image_offset: u64,
    bytes: Arc<Extents>,
    /// Those that hold any of its tails.
    pub pages: Arc<[Arc<Page>]>,
    patience: Duration,
}

impl Pinned {
    pub fn new(manifest: &Manifest, image: Image, log: &Log, patience: Duration) -> Arc<Pinned> {
        let share = |tail: &Tail| {
            let mut extents = Extents::starting_at(tail.base.position);
            if tail.bytes() > 0 {
                let stream = log.stream(tail.stream).expect("a tail is in the log");
                extents.extend(stream, tail.base.position..tail.end);
            }
            extents
        };
        let tails = manifest.tails.iter().map(share).collect();
        let id = CAPTURES.fetch_add(1, Ordering::Relaxed);
        let manifest_len = encode(manifest).len() + manifest.tails.len() * GROWTH_OF_TAIL;
        Pinned::lay_out(manifest, Arc::new(Capture { id, manifest_len, image, tails }), patience)
    }

    /// The same capture, with the parts of its whole tails that `manifest` names.
    pub fn with_tails_of(&self, manifest: &Manifest) -> Arc<Pinned> {
        Pinned::lay_out(
            manifest,
            self.capture.clone().expect("what was fetched is stored again as it is"),
            self.patience,
        )
    }

    fn lay_out(manifest: &Manifest, capture: Arc<Capture>, patience: Duration) -> Arc<Pinned> {
        let image = &capture.image;
        let mut encoded = encode(manifest);
        encoded.resize(encoded.len().max(capture.manifest_len), 0);
        let mut head = [&(encoded.len() as u64).to_le_bytes()[..], &encoded].concat();
        head.resize(head.len().next_multiple_of(ALIGNMENT), 0);

        let mut bytes = Extents::starting_at(0);
        let head_len = head.len() as u64;
        bytes.push(&Page::new(Place::Heap(head)), 0, head_len);
        bytes.extend(&image.bytes, image.bytes.range());
        for (tail, whole) in manifest.tails.iter().zip(&capture.tails) {
            bytes.extend(whole, tail.base.position..tail.end);
        }
        Arc::new(Pinned {
            bytes,
            in_memory: head_len + image.kept,
            place: regrow_vault::Capture { id: capture.id, image: head_len..head_len + image.bytes.size() },
            tails: tails_of(manifest),
            capture: Some(capture),
            patience,
            revoked: AtomicBool::new(false),
            failure: OnceLock::new(),
        })
    }

    pub fn is_fetched(&self) -> bool {
        self.capture.is_none()
    }

    /// Call before the staging memory is used again. A deposit that is still reading it then fails.
    pub fn revoke(&self) {
        self.revoked.store(true, Ordering::SeqCst);
    }
}

impl Source for Pinned {
    fn len(&self) -> u64 {
        self.bytes.size()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        #[expect(
            clippy::disallowed_methods,
            reason = "only the vault's threads and the archivist read a source"
        )]
        let blocking = &Blocking::outside_the_loop();
        let (staged, rest) =
            buffer.split_at_mut(buffer.len().min(self.in_memory.saturating_sub(offset) as usize));
        self.bytes.read_into(offset, staged, blocking)?;
        let outcome = read(&self.bytes, offset + staged.len() as u64, rest, self.patience, blocking);
        if self.revoked.load(Ordering::SeqCst) {
            return Err(io::Error::other("it is no longer wanted"));
        }
        outcome.inspect_err(|error| _ = self.failure.set(error.to_string()))
    }

    fn capture(&self) -> Option<regrow_vault::Capture> {
        Some(self.place.clone())
    }

    fn tails(&self) -> &[regrow_vault::Tail] {
        &self.tails
    }
}

/// Fails if the bytes are on a disk that gives wrong ones, or none within `patience`.
fn read(bytes: &Extents, at: u64, buffer: &mut [u8], patience: Duration, _: &Blocking) -> io::Result<()> {
    let (range, mut rest) = (at..at + buffer.len() as u64, &mut *buffer);
    let is_in_memory = bytes.visit(range.clone(), |part| {
        rest.split_off_mut(..part.bytes().len()).expect("the parts add up").copy_from_slice(part.bytes())
    });
    if !is_in_memory {
        let part = bytes.part(range);
        #[expect(clippy::disallowed_methods, reason = "it has a thread of its own")]
        let read = with_patience(patience, move |progress| {
            let mut bytes = vec![0; part.size() as usize];
            part.read_by_pages(at, &mut bytes, || progress.note(), &Blocking::outside_the_loop())
                .map(|()| bytes)
        });
        buffer.copy_from_slice(&read??);
    }
    Ok(())
}

fn encode(manifest: &Manifest) -> Vec<u8> {
    postcard::to_stdvec(manifest).expect("a Vec accepts every write")
}

fn tails_of(manifest: &Manifest) -> Vec<regrow_vault::Tail> {
    let tails = manifest.tails.iter().filter(|tail| tail.bytes() > 0);
    tails
        .map(|tail| regrow_vault::Tail { stream: tail.stream, range: tail.base.position..tail.end })
        .collect()
}

impl Fetched {
    /// `patience` is how long the disk may take over any one read of it, now or later.
    pub fn open(
        file: Arc<LargeFile>,
        checksums: &Checksums,
        patience: Duration,
        blocking: &Blocking,
    ) -> io::Result<Fetched> {
        let (mut bytes, mut pages) = (Extents::starting_at(0), Vec::new());
        for (range, checksum) in checksums.pieces() {
            let page = Page::new(Place::Disk(Block::known(&file, range.clone(), checksum)));
            bytes.push(&page, 0, range.end - range.start);
            pages.push((range.end, page));
        }
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "the checkpoint is malformed");
        let most = bytes.size().checked_sub(8).ok_or_else(malformed)?.min(MAX_MANIFEST);
        let mut len = [0; 8];
        read(&bytes, 0, &mut len, patience, blocking)?;
        let len = Some(u64::from_le_bytes(len)).filter(|&len| len <= most).ok_or_else(malformed)?;
        let mut encoded = vec![0; len as usize];
        read(&bytes, 8, &mut encoded, patience, blocking)?;
        let manifest: Manifest = postcard::from_bytes(&encoded).map_err(|_| malformed())?;

        let image_offset = (8 + len).next_multiple_of(ALIGNMENT as u64);
        let size =
            manifest.tails.iter().try_fold(image_offset.saturating_add(manifest.image_len), |size, tail| {
                size.checked_add(tail.end.checked_sub(tail.base.position)?)
            });
        if size != Some(bytes.size()) {
            return Err(malformed());
        }
        let image_end = image_offset + manifest.image_len;
        pages.retain(|&(end, _)| end > image_end);
        let is_sealed = fcntl_get_seals(file.file()).is_ok_and(|it| it.contains(SealFlags::FUTURE_WRITE));
        if is_sealed {
            let (checked, tails) = (bytes, image_end..size.unwrap_or(0));
            bytes = Extents::starting_at(0);
            bytes.push(&Page::new(Place::File(file.clone())), 0, image_end);
            // The log keeps the tails until it is trimmed, and would keep the image in memory with them.
            if tails.end - tails.start < image_end {
                pages.clear();
                for at in tails.clone().step_by(CHUNK as usize) {
                    let len = CHUNK.min(tails.end - at);
                    let mut tail = vec![0; len as usize];
                    checked.read_into(at, &mut tail, blocking)?;
                    bytes.push(&Page::new(Place::Heap(tail)), 0, len);
                }
            } else {
                bytes.extend(&checked, tails);
            }
        }
        let pages = pages.into_iter().map(|(_, page)| page).collect();
        Ok(Fetched { manifest, file, is_sealed, image_offset, bytes: Arc::new(bytes), pages, patience })
    }

    fn image_end(&self) -> u64 {
        self.image_offset + self.manifest.image_len
    }

    /// A file in memory, which has the image from its position on. A process that is being restored cannot check what it reads.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn image(&self, _: &Blocking) -> io::Result<File> {
        if self.is_sealed {
            let mut own = File::open(format!("/proc/self/fd/{}", self.file.file().as_raw_fd()))?;
            return own.seek(SeekFrom::Start(self.image_offset)).map(|_| own);
        }
        let (bytes, offset, len) = (self.bytes.clone(), self.image_offset, self.manifest.image_len);
        let copied = with_patience(self.patience, move |progress| {
            let (image, mut buffer) = (private_memory("regrow-checkpoint")?, vec![0; CHUNK as usize]);
            image.set_len(len)?;
            let mut mapped = Mapped::new(image.as_fd(), len).ok();
            for at in (0..len).step_by(CHUNK as usize) {
                if let Some(mapped) = mapped.as_mut().filter(|_| at.is_multiple_of(BATCH)) {
                    mapped.make_huge(at..at + BATCH);
                }
                let chunk = &mut buffer[..CHUNK.min(len - at) as usize];
                bytes.read_by_pages(offset + at, chunk, || progress.note(), &Blocking::outside_the_loop())?;
                if chunk.iter().any(|&byte| byte != 0) {
                    image.write_all_at(chunk, at)?;
                }
            }
            drop(mapped);
            Ok(image)
        });
        copied
            .flatten()
            .map_err(|cause| io::Error::other(format!("its checkpoint cannot be read back: {cause}")))
    }

    pub fn tails(&self) -> impl Iterator<Item = (Destination, Extents)> {
        let mut offset = self.image_end();
        self.manifest.tails.iter().map(move |tail| {
            let mut extents = Extents::starting_at(tail.base.position);
            extents.extend(&self.bytes, offset..offset + tail.bytes());
            offset += extents.size();
            (tail.stream, extents)
        })
    }

    /// The same bytes, to be stored again by the incarnation that adopts them, or copied to an archive.
    pub fn pin(&self) -> Arc<Pinned> {
        Arc::new(Pinned {
            bytes: Extents::clone(&self.bytes),
            in_memory: if self.is_sealed { self.image_end() } else { 0 },
            place: regrow_vault::Capture {
                id: CAPTURES.fetch_add(1, Ordering::Relaxed),
                image: self.image_offset..self.image_end(),
            },
            tails: tails_of(&self.manifest),
            capture: None,
            patience: self.patience,
            revoked: AtomicBool::new(false),
            failure: OnceLock::new(),
        })
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "a test may wait")]
mod tests {
    use super::*;
    use regrow_protocol::Mark;

    /// A checkpoint in a file, and its bytes.
    fn fetched() -> (Fetched, Vec<u8>) {
        let manifest = Manifest {
            receipts: 0,
            deliveries: 0,
            taken: Vec::new(),
            tails: Vec::new(),
            printed: Mark::START,
            unrepeated: Default::default(),
            image_len: 3 * CHUNK + 5,
            verdict: Default::default(),
            exit: None,
        };
        let encoded = postcard::to_stdvec(&manifest).unwrap();
        let mut whole = [&(encoded.len() as u64).to_le_bytes()[..], &encoded].concat();
        whole.resize(ALIGNMENT, 0);
        whole.extend((0..manifest.image_len).map(|at| (at % 251) as u8));
        let (file, mut checksums) = (LargeFile::new(tempfile::tempfile().unwrap()), Checksums::default());
        file.file().write_all_at(&whole, 0).unwrap();
        whole.chunks(100_000).for_each(|bytes| checksums.update(bytes));
        (Fetched::open(file, &checksums, Duration::MAX, &Blocking::outside_the_loop()).unwrap(), whole)
    }

    #[test]
    fn a_deposit_whose_read_never_returns_fails_and_says_so() {
        let mut pinned = Arc::into_inner(fetched().0.pin()).unwrap();
        // Its lock stands for a disk that hangs. The page before it is on a real one.
        let stuck = Page::new(Place::Heap(vec![0]));
        pinned.bytes.push(&stuck, 0, 1);
        pinned.patience = Duration::from_millis(200);
        let _hang = stuck.0.write().unwrap();
        assert!(pinned.read_at(&mut [0; 2], pinned.len() - 2).is_err());
        assert!(pinned.failure.get().unwrap().contains("has not answered"));
    }

    #[test]
    fn no_reader_of_a_fetched_image_gets_a_byte_that_has_gone_wrong_since() {
        let ((fetched, whole), blocking) = (fetched(), &Blocking::outside_the_loop());
        let mut read = whole.clone();
        fetched.image(blocking).unwrap().read_exact_at(&mut read[ALIGNMENT..], 0).unwrap();
        assert!(read == whole);
        fetched.pin().read_at(&mut read, 0).unwrap();
        assert!(read == whole);

        fetched.file.file().write_all_at(&[255], 2 * CHUNK).unwrap();
        let pinned = fetched.pin();
        assert!(fetched.image(blocking).is_err() && pinned.read_at(&mut read, 0).is_err());
        assert!(pinned.failure.get().is_some());
    }
}
