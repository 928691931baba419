//! Reads. A file may hold other bytes by the time of a replay, so the receipt of a read says where to find these.

use super::MOST_RECORDED;
use super::kept_reads::Piece;
use super::location::{THOROUGH, reopen};
use super::read_ahead::AHEAD;
use super::table::{Kind, State};
use crate::session::{Question, Session};
use libc::{ESTALE, O_DIRECT, SYS_read};
use regrow_protocol::rank::Recalled;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::show;
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Syscall, borrow, failure, returned};
use rustix::fs::{Advice, Mode, OFlags, SeekFrom};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use xxhash_rust::xxh3::xxh3_64;

/// What is read from a smaller file is always in the receipts.
pub const LARGE: u64 = 1 << 20;
/// The most that one read takes, if its receipt does not hold the bytes.
const MOST_READ: usize = 4 << 20;

/// Where replay finds the bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Source {
    Receipt,
    /// An earlier receipt has read them ahead.
    Window,
    /// They are these again and again, like zeroes and the fill values of netCDF.
    Pattern([u8; 8]),
    /// The piece begins so many bytes before them.
    Kept(Piece, usize),
    /// The rank holds them as it last read or wrote them, and they have this digest.
    Block(u64),
    /// There was no room to keep them, but the file is protected against writing. They have this digest.
    File(u64),
}

#[derive(Serialize, Deserialize)]
struct Answer {
    result: Returned,
    /// The rest of the buffer is left for another read.
    is_cut: bool,
    source: Source,
    /// How many more bytes the source has, which follow in the file.
    ahead: usize,
    /// The file has nothing beyond those.
    is_at_end: bool,
}

/// How many of the first bytes repeat those eight before them.
fn repeating(bytes: &[u8]) -> usize {
    const STEP: usize = 512;
    let pairs = bytes.get(8..).unwrap_or_default().chunks(STEP).zip(bytes.chunks(STEP));
    bytes.len().min(8 + STEP * pairs.take_while(|(later, earlier)| earlier.starts_with(later)).count())
}

/// `first`, and what follows it in the file up to `end`. Says whether the file ends before that.
fn with_following(fd: RawFd, start: u64, first: &[u8], end: u64) -> (Vec<u8>, bool) {
    let mut bytes = Vec::with_capacity((end - start) as usize);
    bytes.extend_from_slice(first);
    let read =
        rustix::io::pread(borrow(fd), rustix::buffer::spare_capacity(&mut bytes), start + first.len() as u64);
    let is_at_end = read.is_ok() && bytes.len() < bytes.capacity();
    (bytes, is_at_end)
}

impl Session<'_> {
    /// Says too whether it has left the rest of `buffer` for another call, so that a checkpoint can be taken first.
    pub(super) fn read(&mut self, fd: RawFd, buffer: &mut [u8], at: Option<u64>) -> (Returned, bool) {
        if at.is_none() {
            self.follow_offset(fd);
        }
        let files = &self.files;
        let (start, inode) = (at.unwrap_or(files.table[fd].found.offset), files.table[fd].found.shown);
        let is_foreseen = files.run.since.is_some()
            && files.windows.foresees(files.table.description(fd), &(start..start + buffer.len() as u64));
        if self.is_private_scratch(fd) {
            return (self.read_despite_outage(fd, buffer, at), false);
        }
        self.files.has_learnt = true;
        let asked = [fd as u64, start, buffer.len() as u64].map(u64::to_le_bytes);
        let question = Question::new(SYS_read, asked.as_flattened());
        let recalled = self.recorder.recall();
        // In doubt the file cannot tell, since a predecessor may have gone on to write there.
        let is_unseen = self.files.run.is_in_doubt || matches!(recalled, Recalled::Missed);
        let answer = match recalled {
            Recalled::Found(outcome) => {
                let answer = question.decode(&outcome, buffer).unwrap_or_else(|| self.stray());
                self.replay_read(fd, buffer, start, &answer);
                Some(answer)
            }
            Recalled::Missed if !is_foreseen => self.stray(),
            Recalled::Missed => None,
            Recalled::Live if is_foreseen && (is_unseen || self.is_as_foreseen(fd, buffer, start, at)) => {
                self.recorder.pass();
                None
            }
            Recalled::Live => {
                let _lifted = self.go_live();
                let answer = self.read_live(fd, buffer, start, at);
                let recorded = if let Source::Receipt = answer.source { answer.result.max(0) } else { 0 };
                self.recorder.note(Some(question.encode(&answer, &buffer[..recorded as usize])));
                Some(answer)
            }
        };
        let files = &mut self.files;
        let (result, is_cut) = if let Some(Answer { result, is_cut, ahead, is_at_end, source }) = answer {
            let read = &buffer[..result.max(0) as usize];
            let is_falling =
                files.windows.of(inode).earlier_start(&(start..start + read.len() as u64)).is_some();
            if is_falling
                || ahead == 0 && matches!(source, Source::Receipt | Source::Kept(..) | Source::Block(_))
            {
                files.rewritten_blocks.note_read(inode, start, read, buffer.len().min(MOST_READ));
            }
            let end = if is_at_end { u64::MAX } else { start + result.max(0) as u64 + ahead as u64 };
            files.windows.foresee(files.table.description(fd), end);
            (result, is_cut)
        } else {
            let bytes = files.windows.of(inode).at(start, buffer.len());
            if is_unseen {
                buffer[..bytes.len()].copy_from_slice(bytes);
            }
            (bytes.len() as Returned, false)
        };
        let end = start + result.max(0) as u64;
        files.windows.note_read(inode, start..end);
        files.carried.note_read(&files.table[fd].found.at, start, &buffer[..result.max(0) as usize]);
        if at.is_none() {
            files.table[fd].found.offset = end;
        }
        self.note_read_under_locks(fd);
        (result, is_cut)
    }

    fn is_as_foreseen(&mut self, fd: RawFd, buffer: &mut [u8], start: u64, at: Option<u64>) -> bool {
        let (result, files) = (self.read_despite_outage(fd, buffer, at), &mut self.files);
        let foreseen = files.windows.of(files.table[fd].found.shown).at(start, buffer.len());
        let is_same = result == foreseen.len() as Returned && buffer.starts_with(foreseen);
        if !is_same && at.is_none() {
            let _ = rustix::fs::seek(borrow(fd), SeekFrom::Current(-result.max(0)));
        }
        is_same
    }

    fn read_live(&mut self, fd: RawFd, buffer: &mut [u8], start: u64, at: Option<u64>) -> Answer {
        self.require(fd);
        self.require_no_intruder_in(fd);
        if self.files.table[fd].found.at.host.is_some() {
            self.refuse_if_missed(Syscall { number: SYS_read, args: [fd as usize, 0, 0, 0, 0, 0] });
        }
        let file = &self.files.table[fd];
        let is_own_status = at.is_none() && start == 0 && file.found.at.path == b"/proc/self/stat";
        let is_ordinary =
            file.state != State::Scratch && matches!(file.found.kind, Kind::Regular | Kind::Input);
        let has_store = is_ordinary
            && file.found.version.0.max(start) >= LARGE
            && (file.found.kind == Kind::Input || self.may_keep_reads());
        let most = buffer.len().min(if has_store { MOST_READ } else { MOST_RECORDED });
        let mut result = self.read_despite_outage(fd, &mut buffer[..most], at);
        if is_own_status
            && let Some(len) = (regrow_sys::upcalls::get().disguise_status)(buffer, result.max(0) as usize)
        {
            result = len as Returned;
        }
        let len = result.max(0) as usize;
        self.check_read(fd, start, &buffer[..len]);
        let is_cut = len == most && most < buffer.len();
        if is_ordinary
            && result >= 0
            && most > 0
            && let Some((source, ahead, is_at_end)) =
                self.source_of(fd, start, &buffer[..len], len < most, has_store)
        {
            return Answer { result, is_cut, source, ahead, is_at_end };
        }
        let excess = len.saturating_sub(MOST_RECORDED) as i64;
        if excess > 0 && at.is_none() {
            let _ = rustix::fs::seek(borrow(fd), SeekFrom::Current(-excess));
        }
        let is_cut = is_cut || excess > 0;
        Answer { result: result - excess, is_cut, source: Source::Receipt, ahead: 0, is_at_end: false }
    }

    /// The last three fields of the [`Answer`] for the bytes that were `read`, unless those go in the receipt.
    fn source_of(
        &mut self,
        fd: RawFd,
        start: u64,
        read: &[u8],
        is_short: bool,
        has_store: bool,
    ) -> Option<(Source, usize, bool)> {
        let files = &mut self.files;
        let (inode, is_input) = (files.table[fd].found.shown, files.table[fd].found.kind == Kind::Input);
        let (window, end, is_in_run) =
            (files.windows.of(inode), start + read.len() as u64, files.run.since.is_some());
        let earlier = window.earlier_start(&(start..end));
        if !read.is_empty() && window.at(start, read.len()) == read {
            let next = window.at(end, if is_in_run && earlier.is_none() { 2 * AHEAD.0 as usize } else { 0 });
            let is_current =
                !next.is_empty() && with_following(fd, end, &[], end + next.len() as u64).0 == next;
            return Some((Source::Window, if is_current { next.len() } else { 0 }, false));
        }
        let is_pattern = is_in_run && repeating(read) == read.len() && (is_short || read.len() >= 512);
        if !is_pattern && !read.is_empty() && files.rewritten_blocks.has(inode, start, read) {
            return Some((Source::Block(xxh3_64(read)), 0, false));
        }
        if let Some(first) = earlier.filter(|_| has_store && !is_pattern && !is_input) {
            let (mut all, _) = with_following(fd, first, &[], start);
            let before = Some(all.len()).filter(|&len| len as u64 == start - first)?;
            all.extend_from_slice(read);
            let piece = self.keep_read(&all)?;
            self.files.windows.of(inode).set(first, all);
            return Some((Source::Kept(piece, before), 0, is_short));
        }
        let wanted = match window.next_end(&(start..end)) {
            _ if is_short => None,
            wanted if is_pattern => wanted.or(Some(end + AHEAD.0)),
            wanted => wanted.filter(|_| has_store),
        };
        let (mut more, mut is_at_end) =
            wanted.map_or((Vec::new(), is_short), |end| with_following(fd, start, read, end));
        if is_pattern
            && let len = repeating(&more).max(read.len())
            && len < more.len()
        {
            more.truncate(len);
            is_at_end = false;
        }
        let all = if more.is_empty() { read } else { &more };
        let source = match () {
            _ if is_pattern => Source::Pattern(std::array::from_fn(|at| all.get(at).copied().unwrap_or(0))),
            _ if is_input && !self.may_keep_reads() => Source::File(xxh3_64(all)),
            _ if has_store && all.len() as u64 >= AHEAD.0 / 2 => Source::Kept(self.keep_read(all)?, 0),
            _ => return None,
        };
        let ahead = all.len() - read.len();
        self.files.windows.of(inode).set(start, if ahead > 0 { more } else { Vec::new() });
        Some((source, ahead, is_at_end))
    }

    fn replay_read(&mut self, fd: RawFd, buffer: &mut [u8], start: u64, answer: &Answer) {
        let (len, inode) = (answer.result.max(0) as usize, self.files.table[fd].found.shown);
        let before = if let Source::Kept(_, before) = answer.source { before } else { 0 };
        let (first, _lifted) = (start - before as u64, lift_limits());
        let bytes = match answer.source {
            Source::Receipt => return,
            Source::Window => self.files.windows.of(inode).at(start, len).to_vec(),
            Source::Block(digest) => {
                match self.files.rewritten_blocks.fill(inode, start, &mut buffer[..len]) {
                    true if xxh3_64(&buffer[..len]) == digest => return,
                    _ => self.halt_for_other_bytes(fd),
                }
            }
            Source::Pattern(pattern) => pattern.into_iter().cycle().take(len + answer.ahead).collect(),
            Source::File(digest) => self
                .read_again(fd, start, len + answer.ahead, |it| xxh3_64(it) == digest)
                .unwrap_or_else(|| {
                    self.recorder.halt(format!(
                    "{} is not what it was when the rank read it. It was protected against writing, so its \
                     contents were not recorded",
                    show(&self.files.table[fd].found.at.path)
                ))
                }),
            Source::Kept(piece, _) => self
                .find_kept_read(piece)
                .or_else(|| self.read_again(fd, first, before + len + answer.ahead, |it| piece.is(it)))
                .unwrap_or_else(|| {
                    let name = self.files.table[fd].name();
                    self.recorder.halt(format!(
                        "what it read from {name} was kept in JOB/reads, and has been damaged or deleted"
                    ))
                }),
        };
        buffer[..len].copy_from_slice(bytes.get(before..before + len).unwrap_or_else(|| self.stray()));
        if !matches!(answer.source, Source::Window) {
            self.files.windows.of(inode).set(first, bytes);
        }
    }

    /// The program would take a file server's error for an answer, and a scratch file's would not come again in replay.
    fn read_despite_outage(&mut self, fd: RawFd, buffer: &mut [u8], at: Option<u64>) -> Returned {
        let found = &self.files.table[fd].found;
        if found.flags & O_DIRECT != 0 && found.at.host.is_none() {
            // The kernel is not given that flag, by which the program may mean to see other machines' writes.
            let _ = rustix::fs::fadvise(borrow(fd), 0, None, Advice::DontNeed);
        }
        let read_into = |buffer: &mut [u8]| match at {
            Some(at) => rustix::io::pread(borrow(fd), buffer, at),
            None => rustix::io::read(borrow(fd), buffer),
        };
        let mut read = |session: &mut Self| match session.is_uncached(fd) {
            false => returned(read_into(buffer)),
            true => returned(session.read_uncached(fd, buffer, read_into)),
        };
        let result = read(self);
        if self.outage_in(fd, result).is_none() {
            return result;
        }
        let file = &self.files.table[fd];
        let (doing, is_scratch, is_written) =
            (format!("read {}", file.name()), file.state == State::Scratch, file.written.is_some());
        self.wait_out(&doing, |session| {
            // Only a sync tells whether the rank's own writes have outlasted the outage.
            if is_scratch || is_written {
                let result = returned(rustix::io::pread(borrow(fd), &mut [0][..], 0));
                session.outage_in(fd, result).map_or(Ok(()), Err)?;
                if is_scratch { session.sync(fd) } else { session.sync_run(fd) }
            }
            let mut result = read(session);
            if result == failure(ESTALE) {
                session.replace_stale_input(fd);
                result = read(session);
            }
            session.outage_in(fd, result).map_or(Ok(result), Err)
        })
    }

    fn read_again(
        &mut self,
        fd: RawFd,
        start: u64,
        len: usize,
        is_right: impl Fn(&[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let mut buffer = vec![0; len];
        let at = self.files.table[fd].found.at.clone();
        let mut is_in =
            |file: OwnedFd| rustix::io::pread(file, &mut buffer[..], start) == Ok(len) && is_right(&buffer);
        // The digest is the proof, so any file will do that has these bytes.
        if !rustix::fs::open(&at.path[..], OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
            .is_ok_and(&mut is_in)
        {
            self.await_server(&at.path);
            let moved = at.find(THOROUGH).and_then(|file| reopen(file.as_raw_fd(), OFlags::RDONLY).ok());
            self.files.table[fd].found.at.path =
                moved.and_then(|file| Some(path_of(file.as_raw_fd())).filter(|_| is_in(file)))?;
        }
        Some(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_never_reaches_a_byte_that_breaks_it() {
        let mut bytes = b"fillfill".repeat(300);
        assert_eq!([0, 5, 2400].map(|len| repeating(&bytes[..len])), [0, 5, 2400]);
        for at in (8..2400).rev() {
            bytes[at] = 0;
            assert!((at.saturating_sub(512)..=at).contains(&repeating(&bytes)));
        }
    }
}
