//! The job's output on disk. One console appends to it, and every console prints from it.
//!
//! ```text
//! record:  | tag u32 | length u32 | crc32 u32 | header (postcard) | bytes |
//!                                             \------- length ---------/
//! ```
//!
//! Nothing is ever cut off, because a record that a crash has torn looks like one that was damaged later.
//! Readers pass over both, to the next sound record with the job's tag. Each record says where in its stream it
//! belongs, so they can tell whether anything is missing, and drop what they have had.
//!
//! There are two copies, since the daemons free what the journal has. A reader takes from the second what the first lacks.

use super::streams::{Entry, StreamId};
use regrow_job::{Lock, LockName};
use regrow_nfs::OpenFresh;
use regrow_protocol::{Mark, ORIGIN};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const COPIES: [&str; 2] = ["output.journal", "output.journal.spare"];
const DRAFT: &str = ".journal-";
/// There from a resume until a console begins to collect.
const UNSEEN: &str = "unseen";

/// The most output in one record. It bounds what a damaged length can make a reader allocate.
const MOST_BYTES: usize = 1 << 20;
const MOST_HEADER: usize = 64;
const PREFIX: usize = 12;
const BUFFER: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
struct Header {
    stream: StreamId,
    /// Where its bytes begin. A record with none stands for a gap.
    at: Mark,
    is_carried: bool,
}

pub struct Item<'a> {
    pub stream: StreamId,
    pub entry: Entry<'a>,
    /// It was collected in an earlier leg.
    pub is_carried: bool,
}

pub struct Reader {
    copies: [Cursor; 2],
    /// How far each stream has been given out.
    reached: BTreeMap<StreamId, u64>,
    /// How long a record must stay unsound to be passed over. A file server may show a later one first.
    pub patience: Duration,
}

/// A place in one copy.
struct Cursor {
    path: PathBuf,
    tag: u32,
    file: Option<BufReader<File>>,
    inode: u64,
    /// Whether `file` may be somewhere other than at `offset`, or have read ahead what was still being written.
    is_stale: bool,
    /// Where the next record should be.
    offset: u64,
    record: Vec<u8>,
    unsound_since: Option<Instant>,
}

impl Reader {
    /// The journal need not exist yet. `id` is the job's.
    pub fn new(job: &Path, id: u64) -> Reader {
        let cursor = |name| Cursor {
            path: job.join(name),
            tag: id as u32,
            file: None,
            inode: 0,
            is_stale: true,
            offset: 0,
            record: Vec::new(),
            unsound_since: None,
        };
        Reader { copies: COPIES.map(cursor), reached: BTreeMap::new(), patience: Duration::ZERO }
    }

    /// What comes next in some stream. `None` at the present end of the journal. A later call may find more.
    pub fn next(&mut self) -> io::Result<Option<Item<'_>>> {
        let mut gap: Option<Header> = None;
        for index in 0..self.copies.len() {
            while self.copies[index].find_record(self.patience)? {
                let copy = &mut self.copies[index];
                let (header @ Header { stream, at, is_carried }, bytes) =
                    postcard::take_from_bytes(&copy.record).map_err(io::Error::other)?;
                let reached = self.reached.entry(stream).or_insert(ORIGIN);
                if at.position > *reached {
                    // A later call reads the record again, for its bytes.
                    copy.is_stale = true;
                    gap = gap
                        .filter(|it| it.stream != stream || it.at.position <= at.position)
                        .or(Some(header));
                    break;
                }
                copy.offset += (PREFIX + copy.record.len()) as u64;
                let new = (bytes.len() as u64).saturating_sub(*reached - at.position);
                if new > 0 {
                    *reached += new;
                    let record = &self.copies[index].record;
                    let entry = Entry::Bytes(&record[record.len() - new as usize..]);
                    return Ok(Some(Item { stream, entry, is_carried }));
                }
            }
        }
        Ok(gap.map(|Header { stream, at, is_carried }| {
            self.reached.insert(stream, at.position);
            Item { stream, entry: Entry::Gap(at), is_carried }
        }))
    }
}

impl Cursor {
    fn find_record(&mut self, patience: Duration) -> io::Result<bool> {
        let was_stale = std::mem::replace(&mut self.is_stale, true);
        let is_found = !was_stale && self.read_record()? || self.look_again(patience)?;
        if is_found {
            (self.is_stale, self.unsound_since) = (false, None);
        }
        Ok(is_found)
    }

    fn look_again(&mut self, patience: Duration) -> io::Result<bool> {
        // A new console may have moved it. A journal that has been removed is still written, by whoever has it open.
        match regrow_nfs::open(&self.path) {
            Ok(file) => {
                // The old file may have had records that its copy lacks.
                let inode = file.metadata()?.ino();
                if std::mem::replace(&mut self.inode, inode) != inode {
                    self.offset = 0;
                }
                self.file = Some(BufReader::with_capacity(BUFFER, file));
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        let Some(file) = &self.file else { return Ok(false) };
        let length = file.get_ref().metadata()?.len();
        if length < self.offset {
            // It has been emptied, or begun anew.
            self.offset = 0;
        }
        if self.read_record_at(self.offset)? {
            return Ok(true);
        }
        if length == self.offset || self.unsound_since.get_or_insert_with(Instant::now).elapsed() < patience {
            return Ok(false);
        }
        self.unsound_since = None;
        let Some(next) = self.next_sound_record()? else { return Ok(false) };
        // The writer may have completed this one, and gone on, during the search.
        if self.read_record_at(self.offset)? {
            return Ok(true);
        }
        self.offset = next;
        self.read_record_at(next)
    }

    fn next_sound_record(&mut self) -> io::Result<Option<u64>> {
        let (mut start, mut bytes, tag) = (self.offset + 1, vec![0; BUFFER], self.tag.to_le_bytes());
        while let Some(file) = &self.file
            && let length @ PREFIX.. = file.get_ref().read_at(&mut bytes, start)?
        {
            for window in bytes[..length].windows(tag.len()) {
                if window == tag && self.read_record_at(start)? {
                    return Ok(Some(start));
                }
                start += 1;
            }
        }
        Ok(None)
    }

    fn read_record_at(&mut self, offset: u64) -> io::Result<bool> {
        self.file.as_mut().map(|file| file.seek(SeekFrom::Start(offset))).transpose()?;
        self.read_record()
    }

    /// Says whether it is whole and sound.
    fn read_record(&mut self) -> io::Result<bool> {
        let Some(file) = &mut self.file else { return Ok(false) };
        let mut fill = |bytes: &mut [u8]| match file.read_exact(bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            outcome => outcome.map(|()| true),
        };
        let mut words = [[0; 4]; 3];
        let has_prefix = fill(words.as_flattened_mut())?;
        let [tag, length, crc] = words.map(u32::from_le_bytes);
        if !has_prefix || tag != self.tag || !(1..=MOST_HEADER + MOST_BYTES).contains(&(length as usize)) {
            return Ok(false);
        }
        self.record.resize(length as usize, 0);
        Ok(fill(&mut self.record)? && crc32fast::hash(&self.record) == crc)
    }
}

pub struct Writer {
    files: Vec<BufWriter<File>>,
    /// Declared after `files`, so that it is released only once those have been flushed.
    pub lock: Lock,
    tag: u32,
    /// Where each stream ends.
    ends: BTreeMap<StreamId, Mark>,
    /// What it appends was collected in an earlier leg.
    pub is_carrying: bool,
}

impl Writer {
    /// `None` while another console is the writer. Otherwise `recall` is shown every entry so far.
    pub fn open(job: &Path, id: u64, mut recall: impl FnMut(StreamId, Entry)) -> io::Result<Option<Writer>> {
        let Some(lock) = LockName::of_console(job).take()? else { return Ok(None) };
        let open = |name| OpenOptions::new().create(true).append(true).mode(0o600).open_fresh(job.join(name));
        let mut files = Vec::new();
        for name in COPIES {
            if lock.has_predecessor() {
                open(name)?;
                move_journal(job, name, &lock)?;
            }
            files.push(BufWriter::with_capacity(BUFFER, open(name)?));
        }
        // Otherwise that may be the file of a later console.
        lock.confirm()?;
        let (mut reader, mut ends) = (Reader::new(job, id), BTreeMap::new());
        while let Some(Item { stream, entry, .. }) = reader.next()? {
            let end = ends.entry(stream).or_insert(Mark::START);
            *end = entry.end_after(stream, *end);
            recall(stream, entry);
        }
        // If it stays, some lines may be printed twice, and none is lost.
        let _ = std::fs::remove_file(job.join(UNSEEN));
        // Not every file system can sync a directory, and those that cannot have no need to.
        let _ = regrow_nfs::open(job).and_then(|directory| directory.sync_all());
        Ok(Some(Writer { files, lock, tag: id as u32, ends, is_carrying: false }))
    }

    pub fn append(&mut self, stream: StreamId, entry: Entry) -> io::Result<()> {
        match entry {
            Entry::Gap(mark) => self.write_record(stream, mark, &[]),
            Entry::Bytes(bytes) => bytes.chunks(MOST_BYTES).try_for_each(|chunk| {
                self.write_record(stream, *self.ends.get(&stream).unwrap_or(&Mark::START), chunk)
            }),
        }
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.files.iter_mut().try_for_each(BufWriter::flush)?;
        self.files.iter().try_for_each(|file| file.get_ref().sync_data())?;
        self.lock.confirm()
    }

    fn write_record(&mut self, stream: StreamId, at: Mark, bytes: &[u8]) -> io::Result<()> {
        self.ends.insert(stream, at.after_in(stream.to, bytes));
        let mut room = [0; MOST_HEADER];
        let header = Header { stream, at, is_carried: self.is_carrying };
        let header = postcard::to_slice(&header, &mut room).expect("a header is a few integers");
        let mut crc = crc32fast::Hasher::new();
        crc.update(header);
        crc.update(bytes);
        let words = [self.tag, (header.len() + bytes.len()) as u32, crc.finalize()].map(u32::to_le_bytes);
        // In one piece, so that a second writer cannot come between its parts.
        let record = [words.as_flattened(), header, bytes].concat();
        self.files.iter_mut().try_for_each(|file| file.write_all(&record))
    }
}

/// An earlier console's append may land through NFS at any time. It goes to the old file, and this one's to a copy.
fn move_journal(job: &Path, name: &str, lock: &Lock) -> io::Result<()> {
    let mut copy = tempfile::NamedTempFile::with_prefix_in(DRAFT, job)?;
    let names = regrow_nfs::read_dir(job)?.collect::<io::Result<Vec<_>>>()?;
    // So may its rename, which fails once the draft has gone. A later console is sure to find this draft in turn.
    lock.confirm()?;
    for draft in names.iter().filter(|it| it.file_name().as_encoded_bytes().starts_with(DRAFT.as_bytes())) {
        if Some(&*draft.file_name()) != copy.path().file_name()
            && let Err(error) = std::fs::remove_file(draft.path())
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    io::copy(&mut regrow_nfs::open(job.join(name))?, copy.as_file_mut())?;
    copy.as_file().sync_data()?;
    copy.persist(job.join(name))?;
    Ok(())
}

pub fn mark_unseen(job: &Path) -> io::Result<()> {
    OpenOptions::new().create(true).append(true).mode(0o600).open_fresh(job.join(UNSEEN)).map(drop)
}

/// Whether the journal is as a resume left it, and no console has printed it.
pub fn is_unseen(job: &Path) -> io::Result<bool> {
    regrow_nfs::try_exists(job.join(UNSEEN))
}

/// For a leg whose output has been carried over. If that fails, it only takes up room.
pub fn remove_journal(job: &Path) {
    COPIES.iter().for_each(|name| _ = std::fs::remove_file(job.join(name)));
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::Destination;

    const STREAM: StreamId = StreamId { rank: 7, to: Destination::Stderr };
    const ID: u64 = 0x7a31_9c05;

    fn next(reader: &mut Reader) -> Option<(StreamId, Entry<'_>)> {
        reader.next().unwrap().map(|item| (item.stream, item.entry))
    }

    fn write(job: &Path, entries: &[Entry]) {
        let mut writer = Writer::open(job, ID, |_, _| {}).unwrap().unwrap();
        entries.iter().for_each(|&entry| writer.append(STREAM, entry).unwrap());
        writer.sync().unwrap();
    }

    #[test]
    fn there_is_one_writer_at_a_time_and_the_next_recalls_all() {
        let job = tempfile::tempdir().unwrap();
        let large = vec![b'x'; 2 * MOST_BYTES + 1];
        write(job.path(), &[Entry::Gap(Mark::START), Entry::Bytes(&large)]);
        let mut recalled = 0;
        let writer = Writer::open(job.path(), ID, |_, entry| {
            recalled += if let Entry::Bytes(bytes) = entry { bytes.len() } else { 0 };
        });
        assert_eq!(recalled, large.len());
        assert!(
            writer.as_ref().unwrap().is_some() && Writer::open(job.path(), ID, |_, _| {}).unwrap().is_none()
        );
    }

    #[test]
    fn a_reader_waits_at_a_record_torn_anywhere_and_follows_the_next_writer() {
        for torn in 1..=24 {
            let job = tempfile::tempdir().unwrap();
            write(job.path(), &[Entry::Bytes(b"whole"), Entry::Bytes(b"torn")]);
            for name in COPIES {
                let file = OpenOptions::new().write(true).open(job.path().join(name)).unwrap();
                let length = file.metadata().unwrap().len();
                file.set_len(length - torn).unwrap();
                if torn % 2 == 0 {
                    // After a power cut, a file may have its length but not its bytes.
                    file.set_len(length).unwrap();
                }
            }
            let mut reader = Reader::new(job.path(), ID);
            assert_eq!(next(&mut reader), Some((STREAM, Entry::Bytes(b"whole"))));
            assert_eq!(next(&mut reader), None);
            write(job.path(), &[Entry::Bytes(b"again")]);
            assert_eq!(next(&mut reader), Some((STREAM, Entry::Bytes(b"again"))));
        }
    }

    #[test]
    fn any_wrong_bit_costs_nothing_in_one_copy_and_only_its_own_record_in_both() {
        let job = tempfile::tempdir().unwrap();
        let [path, spare] = COPIES.map(|name| job.path().join(name));
        let ends = [b"one", b"two", b"six"].map(|bytes| {
            write(job.path(), &[Entry::Bytes(bytes)]);
            path.metadata().unwrap().len() as usize
        });
        let sound = std::fs::read(&path).unwrap();
        for bit in 8 * ends[0]..8 * ends[1] {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let (two, gap) = (Entry::Bytes(b"two"), Entry::Gap(Mark::START.after(b"onetwo")));
            for (first, second, middle) in
                [(&bytes, &sound, two), (&sound, &bytes, two), (&bytes, &bytes, gap)]
            {
                std::fs::write(&path, first).and(std::fs::write(&spare, second)).unwrap();
                let mut reader = Reader::new(job.path(), ID);
                for entry in [Entry::Bytes(b"one"), middle, Entry::Bytes(b"six")] {
                    assert_eq!(next(&mut reader), Some((STREAM, entry)));
                }
            }
        }
    }

    #[test]
    fn what_two_writers_have_both_appended_is_read_once() {
        let job = tempfile::tempdir().unwrap();
        let mut first = Writer::open(job.path(), ID, |_, _| {}).unwrap().unwrap();
        std::fs::remove_file(job.path().join("console.lock")).unwrap();
        write(job.path(), &[Entry::Bytes(b"one")]);
        first.append(STREAM, Entry::Bytes(b"onetwo")).and_then(|()| first.sync()).unwrap();
        let mut reader = Reader::new(job.path(), ID);
        assert_eq!(next(&mut reader), Some((STREAM, Entry::Bytes(b"one"))));
        assert_eq!(next(&mut reader), Some((STREAM, Entry::Bytes(b"two"))));
        assert_eq!(next(&mut reader), None);
    }
}
