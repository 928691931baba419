//! One rank's file in an archive.
//!
//! ```text
//! | length of a chunk, u32 | the chunk | ... | label (`checked`) | length of that, u32 |
//! ```
//!
//! Each chunk stands for [`CHUNK`] bytes of the checkpoint, or for its rest, and is compressed if it is shorter than that.
//! The label comes last, so a file that was cut short has none.

use super::{Archive, ArchiveName, checked, damaged};
use crate::files;
use regrow_compress::Codec;
use regrow_protocol::Rank;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use xxhash_rust::xxh3::Xxh3Default;

const CHUNK: u64 = 128 << 10;
/// How much is read or written at a time.
const BUFFER: u64 = 1 << 20;
/// How much the disk is given at a time.
const STRIDE: u64 = 16 << 20;
/// The room that an archive leaves on its disk, for the job's output and the program's own files.
/// Every machine may be about to write a buffer, so it grows with them. It is a twentieth of the disk at most.
const RESERVE: u64 = 256 << 20;
/// Bounds what a damaged length makes a reader allocate.
const LONGEST_LABEL: u64 = 256 << 20;

/// What a resume needs to know of a rank, besides its checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankState {
    /// The number of the checkpoint.
    pub number: u64,
    /// The positions that the rank's stdout and stderr had reached.
    pub printed: [u64; 2],
    pub verdict: regrow_protocol::machine::Verdict,
    /// What it needs from outside.
    pub open_files: Vec<regrow_undo::copies::OpenFile>,
    /// The numbers of the latest `SIGUSR1` and `SIGUSR2` that had been offered to the rank.
    pub user_signals: [u64; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// These three say where it belongs.
    job: u64,
    archive: ArchiveName,
    rank: Rank,
    pub state: RankState,
    /// The bytes before the label, which the digest is of, and those of the checkpoint.
    pub len: u64,
    original_len: u64,
    digest: u64,
}

impl Archive {
    /// Copies a checkpoint, for as long as it `is_wanted`. Returns its file, which is synced.
    pub fn write_part(
        &self,
        rank: Rank,
        state: RankState,
        original_len: u64,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
        is_wanted: impl Fn() -> bool,
    ) -> io::Result<File> {
        self.job.require_own()?;
        let directory = self.path();
        [directory.parent().expect("it is in the job's"), &directory]
            .into_iter()
            .try_for_each(files::private_directory)?;
        #[expect(clippy::disallowed_methods, reason = "no other machine writes it")]
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(self.part(rank))?;
        // The directory may have been swapped in between.
        self.job.require_own()?;
        let (mut codec, mut digest, mut len) = (Codec::default(), Xxh3Default::new(), 0);
        let (mut writer, mut buffer) =
            (BufWriter::with_capacity(BUFFER as usize, &file), vec![0; BUFFER as usize]);
        let mut flushed = 0;
        for at in (0..original_len).step_by(CHUNK as usize) {
            if len >= flushed + STRIDE + BUFFER {
                // Pages that are dirty stay, and set out for the disk while the rest is copied.
                let _ = rustix::fs::fadvise(
                    &file,
                    flushed,
                    NonZeroU64::new(STRIDE),
                    rustix::fs::Advice::DontNeed,
                );
                flushed += STRIDE;
            }
            if !is_wanted() {
                return Err(io::Error::other("it was given up"));
            }
            if at.is_multiple_of(BUFFER) {
                let len = (original_len - at).min(BUFFER);
                self.check_room(&file, len)?;
                read_at(&mut buffer[..len as usize], at)?;
            }
            let chunk = &buffer[(at % BUFFER) as usize..][..(original_len - at).min(CHUNK) as usize];
            let chunk = codec.compress(chunk).unwrap_or(chunk);
            for bytes in [&(chunk.len() as u32).to_le_bytes(), chunk] {
                digest.update(bytes);
                len += bytes.len() as u64;
                writer.write_all(bytes)?;
            }
        }
        writer.into_inner()?;
        let digest = digest.digest();
        let job = self.job.description().id;
        let mut label =
            checked::encode(&Label { job, archive: self.name, rank, state, len, original_len, digest });
        label.extend((label.len() as u32).to_le_bytes());
        file.write_all(&label)?;
        file.sync_all()?;
        files::sync_directory(&directory).map(|()| file)
    }

    /// Hands a rank's checkpoint to `sink`. Only success says that what it got was right.
    pub fn read_part(&self, rank: Rank, sink: &mut impl Write) -> io::Result<Label> {
        let (file, label) = self.open_part(rank)?;
        let mut codec = Codec::default();
        verify(&file, &label, |chunk, size| {
            sink.write_all(codec.expand(chunk, size).map_err(|_| mismatch(&label))?)
        })?;
        Ok(label)
    }

    /// Reads it only to check it, and leaves none of it in the page cache, so that the next check reads the disk too.
    /// `pace` is told the length of each chunk.
    pub fn check_part(&self, rank: Rank, mut pace: impl FnMut(usize) -> io::Result<()>) -> io::Result<()> {
        let (file, label) = self.open_part(rank)?;
        let mut read = 0;
        verify(&file, &label, |chunk, _| {
            // What has been read ahead stays, or it would be read twice.
            read += chunk.len() as u64;
            let _ = rustix::fs::fadvise(&file, 0, NonZeroU64::new(read), rustix::fs::Advice::DontNeed);
            pace(chunk.len())
        })
    }

    pub(super) fn label(&self, rank: Rank) -> io::Result<Label> {
        self.open_part(rank).map(|(_, label)| label)
    }

    #[expect(clippy::disallowed_methods, reason = "its directory has been refreshed, and it has a digest")]
    fn open_part(&self, rank: Rank) -> io::Result<(File, Label)> {
        let file = File::open(self.part(rank)).map_err(|cause| match cause.kind() {
            ErrorKind::NotFound => {
                io::Error::new(cause.kind(), format!("the checkpoint of rank {rank} is missing"))
            }
            _ => cause,
        })?;
        let (owner, size) = file.metadata().map(|it| (it.uid(), it.len()))?;
        if owner != crate::ownership::user() {
            let reason = format!("the checkpoint of rank {rank} belongs to another user");
            return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
        }
        // The last `len` bytes before `end`, if there are as many.
        let before = |end: u64, len: u64| {
            let Some(start) = end.checked_sub(len).filter(|_| len <= LONGEST_LABEL) else {
                return Ok(Vec::new());
            };
            let mut bytes = vec![0; len as usize];
            file.read_exact_at(&mut bytes, start).map(|()| bytes)
        };
        let len = before(size, 4)?.try_into().map_or(0, u32::from_le_bytes).into();
        let label = checked::decode::<Label>(&before(size.saturating_sub(4), len)?).filter(|label| {
            (label.job, label.archive, label.rank) == (self.job.description().id, self.name, rank)
                && label.len == size - 4 - len
        });
        let label = label
            .ok_or_else(|| damaged(format!("the checkpoint of rank {rank} is cut short, or overwritten")))?;
        Ok((file, label))
    }

    fn check_room(&self, file: &File, len: u64) -> io::Result<()> {
        // A file system that cannot say fails the write instead.
        let Ok(disk) = rustix::fs::fstatvfs(file) else { return Ok(()) };
        let (size, room) =
            (disk.f_blocks.saturating_mul(disk.f_frsize), disk.f_bavail.saturating_mul(disk.f_frsize));
        let reserve = (RESERVE + BUFFER * self.job.description().hosts.len() as u64).min(size / 20);
        if size > 0 && room < len + reserve {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk is nearly full"));
        }
        Ok(())
    }
}

/// Hands each chunk to `sink` as it is stored, with the size that it stands for. `file` must not have been read from.
fn verify(
    file: &File,
    label: &Label,
    mut sink: impl FnMut(&[u8], usize) -> io::Result<()>,
) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(BUFFER as usize, file.take(label.len));
    let (mut buffer, mut digest) = (vec![0; CHUNK as usize], Xxh3Default::new());
    let mut read = |bytes: &mut [u8]| match reader.read_exact(bytes) {
        Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => Err(mismatch(label)),
        outcome => outcome.map(|()| digest.update(bytes)),
    };
    for at in (0..label.original_len).step_by(CHUNK as usize) {
        let (size, mut len) = ((label.original_len - at).min(CHUNK) as usize, [0; 4]);
        read(&mut len)?;
        let chunk =
            buffer[..size].get_mut(..u32::from_le_bytes(len) as usize).ok_or_else(|| mismatch(label))?;
        read(chunk)?;
        sink(chunk, size)?;
    }
    if digest.digest() == label.digest { Ok(()) } else { Err(mismatch(label)) }
}

fn mismatch(label: &Label) -> io::Error {
    damaged(format!("the checkpoint of rank {} does not match its checksum", label.rank))
}
