//! A checkpoint as the vault sees it.
//!
//! ```text
//! | length of the manifest | manifest | padding to 4 KiB | process image | tails, in the manifest's order |
//! ```

use crate::blocking::Blocking;
use crate::log::{Block, Extents, LargeFile, Log, Page, Place};
use regrow_protocol::Destination;
use regrow_protocol::machine::{Manifest, Tail};
use regrow_vault::{Source, Stretch};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

const ALIGNMENT: usize = 4096;
const MAX_MANIFEST: u64 = 64 << 20;
/// Each piece of this size of a fetched checkpoint's tails has a checksum. They may stay on the disk for hours.
const TAIL_PAGE: u64 = 64 << 10;

/// A checkpoint that is being deposited.
pub struct Pinned {
    bytes: Extents,
    /// The bytes before the image.
    head_len: u64,
    /// The file that most of them are in, and where it lies among them.
    bulk: (Arc<LargeFile>, Range<u64>),
    tails: Vec<regrow_vault::Tail>,
    /// `None` for one that was fetched.
    capture: Option<Arc<Capture>>,
    revoked: AtomicBool,
    /// Why its tails could not be read back from the disk, if they could not.
    pub failure: OnceLock<String>,
}

/// A rank's image, and the whole tails that its log had then.
struct Capture {
    staging: Arc<LargeFile>,
    tails: Vec<Extents>,
}

/// A checkpoint that has been fetched from a vault.
#[derive(Clone)]
pub struct Fetched {
    pub manifest: Manifest,
    pub file: Arc<LargeFile>,
    pub image_offset: u64,
    /// Those of all its tails, one after another.
    pub pages: Arc<[Arc<Page>]>,
}

impl Pinned {
    pub fn new(manifest: &Manifest, staging: &Arc<LargeFile>, log: &Log) -> Arc<Pinned> {
        let share = |tail: &Tail| {
            let mut extents = Extents::starting_at(tail.base.position);
            if tail.bytes() > 0 {
                let stream = log.stream(tail.stream).expect("a tail is in the log");
                extents.extend(stream, tail.base.position..tail.end);
            }
            extents
        };
        let tails = manifest.tails.iter().map(share).collect();
        Pinned::lay_out(manifest, Arc::new(Capture { staging: staging.clone(), tails }))
    }

    /// The same capture, with the parts of its whole tails that `manifest` names.
    pub fn with_tails_of(&self, manifest: &Manifest) -> Arc<Pinned> {
        Pinned::lay_out(manifest, self.capture.clone().expect("what was fetched is stored again as it is"))
    }

    fn lay_out(manifest: &Manifest, capture: Arc<Capture>) -> Arc<Pinned> {
        let staging = &capture.staging;
        let encoded = postcard::to_stdvec(manifest).expect("a Vec accepts every write");
        let mut head = [&(encoded.len() as u64).to_le_bytes()[..], &encoded].concat();
        head.resize(head.len().next_multiple_of(ALIGNMENT), 0);

        let mut bytes = Extents::starting_at(0);
        let head_len = head.len() as u64;
        bytes.push(&Page::new(Place::Heap(head)), 0, head_len);
        bytes.push(&Page::new(Place::File(staging.clone())), 0, manifest.image_len);
        for (tail, whole) in manifest.tails.iter().zip(&capture.tails) {
            bytes.extend(whole, tail.base.position..tail.end);
        }
        let bulk = (staging.clone(), head_len..head_len + manifest.image_len);
        Arc::new(Pinned {
            bytes,
            head_len,
            bulk,
            tails: tails_of(manifest),
            capture: Some(capture),
            revoked: AtomicBool::new(false),
            failure: OnceLock::new(),
        })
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
        #[expect(clippy::disallowed_methods, reason = "only the vault's threads read a source")]
        let outcome = self.bytes.read_into(offset, buffer, &Blocking::outside_the_loop());
        if self.revoked.load(Ordering::SeqCst) {
            return Err(io::Error::other("it is no longer wanted"));
        }
        let has_tails = offset + buffer.len() as u64 > self.bulk.1.end;
        outcome.inspect_err(|error| _ = has_tails.then(|| self.failure.set(error.to_string())))
    }

    fn stretch(&self) -> Option<Stretch> {
        let (file, range) = &self.bulk;
        Some(Stretch { range: range.clone(), file: file.file().try_clone().ok()? })
    }

    fn head_len(&self) -> u64 {
        self.head_len
    }

    fn tails(&self) -> &[regrow_vault::Tail] {
        &self.tails
    }
}

fn tails_of(manifest: &Manifest) -> Vec<regrow_vault::Tail> {
    let tails = manifest.tails.iter().filter(|tail| tail.bytes() > 0);
    tails
        .map(|tail| regrow_vault::Tail { stream: tail.stream, range: tail.base.position..tail.end })
        .collect()
}

impl Fetched {
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn open(file: File, blocking: &Blocking) -> io::Result<Fetched> {
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "the checkpoint is malformed");
        let mut len = [0; 8];
        file.read_exact_at(&mut len, 0)?;
        let len = Some(u64::from_le_bytes(len)).filter(|&len| len <= MAX_MANIFEST).ok_or_else(malformed)?;
        let mut encoded = vec![0; len as usize];
        file.read_exact_at(&mut encoded, 8)?;
        let manifest: Manifest = postcard::from_bytes(&encoded).map_err(|_| malformed())?;

        let image_offset = (8 + len).next_multiple_of(ALIGNMENT as u64);
        let size =
            manifest.tails.iter().try_fold(image_offset.saturating_add(manifest.image_len), |size, tail| {
                size.checked_add(tail.end.checked_sub(tail.base.position)?)
            });
        let end = file.metadata()?.len();
        if size != Some(end) {
            return Err(malformed());
        }
        let file = LargeFile::new(file);
        let page = |offset: u64| {
            let block = Block::found_in(&file, offset, TAIL_PAGE.min(end - offset), blocking)?;
            Ok(Page::new(Place::Disk(block)))
        };
        let pages = (image_offset + manifest.image_len..end).step_by(TAIL_PAGE as usize).map(page);
        Ok(Fetched { pages: pages.collect::<io::Result<_>>()?, manifest, file, image_offset })
    }

    fn all_tails(&self) -> Extents {
        let mut all = Extents::starting_at(0);
        self.pages.iter().for_each(|page| all.push(page, 0, page.len_on_disk()));
        all
    }

    pub fn tails(&self) -> impl Iterator<Item = (Destination, Extents)> {
        let (all, mut offset) = (self.all_tails(), 0);
        self.manifest.tails.iter().map(move |tail| {
            let mut extents = Extents::starting_at(tail.base.position);
            extents.extend(&all, offset..offset + tail.bytes());
            offset += extents.size();
            (tail.stream, extents)
        })
    }

    /// The same bytes, to be stored again by the incarnation that adopts them.
    pub fn pin(&self) -> Arc<Pinned> {
        let mut bytes = Extents::starting_at(0);
        bytes.push(
            &Page::new(Place::File(self.file.clone())),
            0,
            self.image_offset + self.manifest.image_len,
        );
        let (bulk, tails) = ((self.file.clone(), 0..bytes.size()), self.all_tails());
        bytes.extend(&tails, tails.range());
        Arc::new(Pinned {
            bytes,
            head_len: self.image_offset,
            bulk,
            tails: tails_of(&self.manifest),
            capture: None,
            revoked: AtomicBool::new(false),
            failure: OnceLock::new(),
        })
    }
}
