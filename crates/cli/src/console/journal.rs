//! The job's output on disk. One console appends to it, and every console prints from it.
//!
//! ```text
//! record:  | length u32 | crc32 u32 | header (postcard) | bytes |
//!                                   \------- length ---------/
//! ```
//!
//! A crash may tear the last record. Readers stop before it, and the next writer cuts it off.
//! It was never synced, so its sender still has it.

use super::streams::{Entry, StreamId};
use regrow_protocol::Mark;
use serde::{Deserialize, Serialize};
use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

const JOURNAL: &str = "output.journal";
const LOCK: &str = "console.lock";

/// The most output in one record. It bounds what a damaged length can make a reader allocate.
const MOST_BYTES: usize = 1 << 20;
const MOST_HEADER: usize = 64;

#[derive(Serialize, Deserialize)]
struct Header {
    stream: StreamId,
    gap: Option<Mark>,
}

pub struct Reader {
    path: PathBuf,
    file: Option<BufReader<File>>,
    /// The end of the last whole record.
    offset: u64,
    record: Vec<u8>,
}

impl Reader {
    /// The journal need not exist yet.
    pub fn new(job: &Path) -> Reader {
        Reader { path: job.join(JOURNAL), file: None, offset: 0, record: Vec::new() }
    }

    /// `None` at the present end of the journal. A later call may find more.
    pub fn next(&mut self) -> io::Result<Option<(StreamId, Entry<'_>)>> {
        let whole = self.read_record();
        if !matches!(whole, Ok(true)) {
            // What was read ahead may be cut off and written anew. Reopening also refreshes NFS's cache.
            self.file = None;
        }
        match whole {
            Ok(true) => {}
            Err(error) if !matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::NotFound) => {
                return Err(error);
            }
            _ => return Ok(None),
        }
        self.offset += 8 + self.record.len() as u64;
        let (Header { stream, gap }, bytes) =
            postcard::take_from_bytes(&self.record).map_err(io::Error::other)?;
        Ok(Some((stream, gap.map_or(Entry::Bytes(bytes), Entry::Gap))))
    }

    /// Where the last entry ended.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    fn read_record(&mut self) -> io::Result<bool> {
        let file = match &mut self.file {
            Some(file) => file,
            closed => {
                let mut file = File::open(&self.path)?;
                file.seek(SeekFrom::Start(self.offset))?;
                closed.insert(BufReader::with_capacity(1 << 16, file))
            }
        };
        let mut words = [[0; 4]; 2];
        file.read_exact(words.as_flattened_mut())?;
        let [length, crc] = words.map(u32::from_le_bytes);
        if !(1..=MOST_HEADER + MOST_BYTES).contains(&(length as usize)) {
            return Ok(false);
        }
        self.record.resize(length as usize, 0);
        file.read_exact(&mut self.record)?;
        Ok(crc32fast::hash(&self.record) == crc)
    }
}

pub struct Writer {
    file: BufWriter<File>,
    /// Declared after `file`, so that it is released only once that has been flushed.
    _lock: File,
}

impl Writer {
    /// `None` while another console is the writer. Otherwise `recall` is shown every entry so far.
    pub fn open(job: &Path, mut recall: impl FnMut(StreamId, Entry)) -> io::Result<Option<Writer>> {
        let open = |name| OpenOptions::new().create(true).append(true).mode(0o600).open(job.join(name));
        let lock = open(LOCK)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            // Lustre can be mounted without locks. One console at a time is then the user's to see to.
            Err(TryLockError::Error(error)) if error.kind() != ErrorKind::Unsupported => return Err(error),
            _ => {}
        }
        let file = open(JOURNAL)?;
        let mut reader = Reader::new(job);
        while let Some((stream, entry)) = reader.next()? {
            recall(stream, entry);
        }
        file.set_len(reader.offset)?;
        // Not every file system can sync a directory, and those that cannot have no need to.
        let _ = File::open(job).and_then(|directory| directory.sync_all());
        Ok(Some(Writer { file: BufWriter::with_capacity(1 << 16, file), _lock: lock }))
    }

    pub fn append(&mut self, stream: StreamId, entry: Entry) -> io::Result<()> {
        match entry {
            Entry::Gap(mark) => self.write_record(&Header { stream, gap: Some(mark) }, &[]),
            Entry::Bytes(bytes) => bytes
                .chunks(MOST_BYTES)
                .try_for_each(|chunk| self.write_record(&Header { stream, gap: None }, chunk)),
        }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.flush()?;
        self.file.get_ref().sync_data()
    }

    /// Call after `sync`.
    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file.get_ref().metadata()?.len())
    }

    fn write_record(&mut self, header: &Header, bytes: &[u8]) -> io::Result<()> {
        let mut room = [0; MOST_HEADER];
        let header = postcard::to_slice(header, &mut room).expect("a header is a few integers");
        let mut crc = crc32fast::Hasher::new();
        crc.update(header);
        crc.update(bytes);
        let words = [(header.len() + bytes.len()) as u32, crc.finalize()].map(u32::to_le_bytes);
        [words.as_flattened(), header, bytes].into_iter().try_for_each(|part| self.file.write_all(part))
    }
}

pub fn has_writer(job: &Path) -> bool {
    File::open(job.join(LOCK))
        .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// For a leg whose output has been carried over. If that fails, it only takes up room.
pub fn remove_journal(job: &Path) {
    let _ = std::fs::remove_file(job.join(JOURNAL));
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::Destination;

    const STREAM: StreamId = StreamId { rank: 7, to: Destination::Stderr };

    fn write(job: &Path, entries: &[Entry]) {
        let mut writer = Writer::open(job, |_, _| {}).unwrap().unwrap();
        entries.iter().for_each(|&entry| writer.append(STREAM, entry).unwrap());
        writer.sync().unwrap();
    }

    #[test]
    fn there_is_one_writer_at_a_time_and_the_next_recalls_all() {
        let job = tempfile::tempdir().unwrap();
        let large = vec![b'x'; 2 * MOST_BYTES + 1];
        write(job.path(), &[Entry::Gap(Mark::START), Entry::Bytes(&large)]);
        let mut recalled = 0;
        let writer = Writer::open(job.path(), |_, entry| {
            recalled += if let Entry::Bytes(bytes) = entry { bytes.len() } else { 0 };
        });
        assert_eq!(recalled, large.len());
        assert!(writer.as_ref().unwrap().is_some() && Writer::open(job.path(), |_, _| {}).unwrap().is_none());
    }

    #[test]
    fn a_reader_waits_at_a_record_torn_anywhere_and_follows_the_next_writer() {
        for torn in 1..=15 {
            let job = tempfile::tempdir().unwrap();
            write(job.path(), &[Entry::Bytes(b"whole"), Entry::Bytes(b"torn")]);
            let file = OpenOptions::new().write(true).open(job.path().join(JOURNAL)).unwrap();
            let length = file.metadata().unwrap().len();
            file.set_len(length - torn).unwrap();
            if torn % 2 == 0 {
                // After a power cut, a file may have its length but not its bytes.
                file.set_len(length).unwrap();
            }
            let mut reader = Reader::new(job.path());
            assert_eq!(reader.next().unwrap(), Some((STREAM, Entry::Bytes(b"whole"))));
            assert_eq!(reader.next().unwrap(), None);
            write(job.path(), &[Entry::Bytes(b"again")]);
            assert_eq!(reader.next().unwrap(), Some((STREAM, Entry::Bytes(b"again"))));
        }
    }
}
