//! Where a trail is kept. Looks gather behind the board, and go to the job directory with the next change.
//!
//! ```text
//! claims/trail-7/2.1f3a          rank 7, incarnation 2, trail 1f3a: looks, `Begun`, `Ended`, looks, `Begun`, ...
//! claims/trail-7/2.kept-4711     a file that was read and then removed, by its inode
//!
//! behind the board    | a `Word` each | `OPENED` | `DESCENTS` | a predecessor's calls, each after its `Head` | this run's looks |
//! ```

use super::step::{Answer, Stamp};
use crate::claims::{Key, Log, frame, frames};
use crate::kernel_locks::set;
use crate::lock_records::{Lock, Owner, Strength};
use crate::reopen;
use regrow_shm::Board;
use regrow_sys::limits::{despite_size_limit, lift_limits};
use regrow_sys::process::{real_pid, sleep};
use rustix::fs::OFlags;
use rustix::io::{Errno, ReadWriteFlags, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// A trail with more bytes of looks than this is given up.
const LONGEST: u64 = 32 << 20;
/// Far beyond the fields of the board, whose file has holes.
const TRAIL_AT: u64 = 1 << 20;
/// A byte for each class of inode numbers.
const OPENED: Range<u64> = TRAIL_AT + 128..TRAIL_AT + 4096;
/// A word for each class of process ids, which takes a descent through `exec`.
const DESCENTS: Range<u64> = OPENED.end..OPENED.end + (32 << 10);
const START: u64 = DESCENTS.end;
pub const NAP: Duration = Duration::from_micros(200);

#[derive(Clone, Copy)]
pub enum Word {
    /// The family whose calls are followed, or zero.
    Owner,
    Id,
    /// That of the job directory.
    Device,
    /// The first of the predecessor's calls that has not been repeated, and the end of those. That is zero once all have.
    Next,
    End,
    /// The first look that is not in the job directory.
    Unsaved,
    HasFile,
    SmallChanges,
    KeptBytes,
    /// The processes of this run have shared out their work otherwise, so any may take another's looks.
    IsMixed,
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    Look(Key, Answer),
    Begun(Key, Deed),
    Ended(Answer),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Deed {
    /// It continues "it had".
    pub what: String,
    pub before: Stamp,
}

/// One of the predecessor's calls. A change whose end is not known has no answer.
pub type Former = (Option<Deed>, Option<Answer>);

/// What kind of call follows, its key, and its length.
type Head = [u64; 3];
const HEAD: u64 = size_of::<Head>() as u64;
const REPEATED: u64 = 0;
const LOOK: u64 = 1;
const CHANGE: u64 = 2;

pub struct Tape<'a>(pub &'a Board<BorrowedFd<'a>>);

/// One thread of all that have the board has this at a time.
pub struct Turn(OwnedFd);

/// Families lock the board's later bytes.
fn lock_first_byte(board: &OwnedFd, strength: Strength) -> bool {
    set(board.as_raw_fd(), &Lock { owner: Owner::Description, strength, range: 0..1 }) == 0
}

impl Drop for Turn {
    /// Another thread may have forked, and so kept the description open.
    fn drop(&mut self) {
        lock_first_byte(&self.0, Strength::None);
    }
}

/// The lowest number is the program's, if its call opens a file.
fn aside(file: OwnedFd) -> Result<OwnedFd> {
    rustix::io::fcntl_dupfd_cloexec(file, 3)
}

/// To write beyond a hard `ulimit -f` would kill the process.
fn require_room() -> Result<()> {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Fsize).maximum;
    limit.is_none_or(|it| it > 2 * LONGEST).then_some(()).ok_or(Errno::FBIG)
}

impl Tape<'_> {
    pub fn get(&self, word: Word) -> u64 {
        self.words::<1>(TRAIL_AT + 8 * word as u64)[0]
    }

    pub fn set(&self, word: Word, value: u64) {
        self.write(&value.to_ne_bytes(), TRAIL_AT + 8 * word as u64);
    }

    /// False if that would take it beyond `most`.
    pub fn add(&self, word: Word, amount: u64, most: u64) -> bool {
        Some(self.get(word) + amount).filter(|&sum| sum <= most).map(|sum| self.set(word, sum)).is_some()
    }

    fn place_of_mark(inode: u64) -> u64 {
        OPENED.start + inode % (OPENED.end - OPENED.start)
    }

    pub fn note_opened(&self, inode: u64) {
        self.write(&[1], Self::place_of_mark(inode));
    }

    pub fn may_have_opened(&self, inode: u64) -> bool {
        self.bytes(Self::place_of_mark(inode), 1).is_ok_and(|it| it == [1])
    }

    fn place_of_descent() -> u64 {
        DESCENTS.start + 8 * real_pid() as u64 % (DESCENTS.end - DESCENTS.start)
    }

    pub fn hand_on_descent(&self, descent: Key) {
        self.write(&descent.to_ne_bytes(), Self::place_of_descent());
    }

    pub fn handed_descent(&self) -> Key {
        self.words::<1>(Self::place_of_descent())[0]
    }

    fn write(&self, bytes: &[u8], at: u64) {
        let _ = despite_size_limit(at, || rustix::io::pwrite(self.0.0, bytes, at));
    }

    fn words<const COUNT: usize>(&self, at: u64) -> [u64; COUNT] {
        let mut words = [[0; 8]; COUNT];
        let _ = rustix::io::pread(self.0.0, words.as_flattened_mut(), at);
        words.map(u64::from_ne_bytes)
    }

    fn bytes(&self, at: u64, len: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len as usize];
        (rustix::io::pread(self.0.0, &mut bytes[..], at)? == bytes.len()).then_some(bytes).ok_or(Errno::IO)
    }

    fn len(&self) -> Result<u64> {
        Ok(rustix::fs::fstat(self.0.0)?.st_size as u64)
    }

    pub fn await_turn(&self) -> Result<Turn> {
        let _lifted = lift_limits();
        let own = aside(reopen(self.0.0.as_raw_fd(), OFlags::RDWR)?)?;
        while !lock_first_byte(&own, Strength::Exclusive) {
            sleep(NAP);
        }
        Ok(Turn(own))
    }

    fn directory(&self) -> String {
        format!("trail-{}", self.0.rank())
    }

    fn name(&self, incarnation: u32) -> Vec<u8> {
        format!("{}/{incarnation}.{:x}", self.directory(), self.get(Word::Id)).into()
    }

    pub fn path_of_kept(&self, incarnation: u32, inode: u64) -> Vec<u8> {
        Log::of_rank(self.0).path(format!("{}/{incarnation}.kept-{inode}", self.directory()).as_bytes())
    }

    /// Makes it empty, and nobody's.
    pub fn clear(&self, id: Key) -> Result<()> {
        require_room()?;
        rustix::fs::ftruncate(self.0.0, TRAIL_AT).and_then(|()| rustix::fs::ftruncate(self.0.0, START))?;
        self.set(Word::Id, id);
        self.set(Word::Unsaved, START);
        Ok(())
    }

    /// Loads what the latest predecessor that had this trail has left. Says whether its last change is in doubt.
    pub fn load(&self) -> Result<bool> {
        let log = Log::of_rank(self.0);
        let mut earlier = (0..self.0.incarnation()).rev();
        let Some(found) = earlier.find_map(|it| log.read(&self.name(it), u64::MAX).transpose()) else {
            return Ok(false);
        };
        let mut entries = frames::<Entry>(&mut found?.0);
        while entries.pop_if(|it| matches!(it, Entry::Look(..))).is_some() {}
        // The predecessor may yet wake, and add to its own file. No successor may find half of this one.
        let (own, draft) =
            (self.name(self.0.incarnation()), [&self.name(self.0.incarnation()), &b".draft"[..]].concat());
        let copy = Vec::from_iter(entries.iter().flat_map(frame));
        log.write(log.open(&draft, OFlags::TRUNC | OFlags::SYNC)?, &copy)?;
        rustix::fs::rename(log.path(&draft), log.path(&own))?;
        self.set(Word::HasFile, 1);

        let is_in_doubt = matches!(entries.last(), Some(Entry::Begun(..)));
        let (mut entries, mut bytes) = (entries.into_iter().peekable(), Vec::new());
        while let Some(entry) = entries.next() {
            let (kind, key, former): (_, _, Former) =
                match (entry, entries.next_if(|it| matches!(it, Entry::Ended(_)))) {
                    (Entry::Look(key, answer), None) => (LOOK, key, (None, Some(answer))),
                    (Entry::Begun(key, deed), Some(Entry::Ended(answer))) => {
                        (CHANGE, key, (Some(deed), Some(answer)))
                    }
                    (Entry::Begun(key, deed), _) => (CHANGE, key, (Some(deed), None)),
                    _ => return Err(Errno::BADMSG),
                };
            let former = postcard::to_stdvec(&former).expect("a Vec has room");
            bytes.extend([kind, key, former.len() as u64].map(u64::to_ne_bytes).as_flattened());
            bytes.extend(former);
        }
        (rustix::io::pwrite(self.0.0, &bytes, START)? == bytes.len()).then_some(()).ok_or(Errno::NOMEM)?;
        let end = START + bytes.len() as u64;
        self.set(Word::Unsaved, end);
        self.set(Word::Next, START);
        self.set(Word::End, if bytes.is_empty() { 0 } else { end });
        Ok(is_in_doubt)
    }

    /// What stays by an error does no harm, and goes with the next.
    pub fn remove_files(&self) {
        let log = Log::of_rank(self.0);
        for name in log.list(self.directory().as_bytes()).unwrap_or_default() {
            // A successor's are its own.
            if name
                .split('.')
                .next()
                .and_then(|it| it.parse().ok())
                .is_some_and(|it: u32| it <= self.0.incarnation())
            {
                let _ = rustix::fs::unlink(log.path(format!("{}/{name}", self.directory()).as_bytes()));
            }
        }
    }

    pub fn is_behind(&self) -> bool {
        self.get(Word::End) != 0
    }

    /// The looks that come before the predecessor's next change and have not been repeated, and then that change.
    fn due(&self) -> impl Iterator<Item = (u64, Head)> {
        let (first, with_head) = (self.get(Word::Next), |at| (at, self.words(at)));
        let next =
            move |&(at, [kind, _, len]): &(u64, Head)| (kind != CHANGE).then(|| with_head(at + HEAD + len));
        std::iter::successors(self.is_behind().then(|| with_head(first)), next)
            .filter(|it| it.1[0] != REPEATED)
    }

    fn former(&self, (at, [.., len]): (u64, Head)) -> Option<Former> {
        postcard::from_bytes(&self.bytes(at + HEAD, len).ok()?).ok()
    }

    /// In a turn: where the call with this key is, if it is due, and whether any other comes first. With a `descent` it
    /// must be that process's.
    pub fn find(&self, key: Key, descent: Option<Key>) -> Option<(u64, Former, bool)> {
        let like = self.due().enumerate().filter(|(_, (_, head))| head[1] == key);
        let mut like = like.filter_map(|(index, found)| Some((found.0, self.former(found)?, index > 0)));
        like.find(|(_, (_, answer), _)| descent.is_none() || answer.as_ref().map(|it| it.descent) == descent)
    }

    /// In a turn: whether the predecessor had run or mapped a file before its next change, and this run has not.
    pub fn has_use_due(&self) -> bool {
        self.due().any(|it| matches!(self.former(it), Some((_, Some(Answer { is_use: true, .. })))))
    }

    pub fn is_last(&self, at: u64) -> bool {
        at + HEAD + self.words::<3>(at)[2] == self.get(Word::End)
    }

    /// In a turn.
    pub fn note_repeated(&self, at: u64) {
        let [kind, _, len] = self.words(at);
        if self.is_last(at) {
            return self.set(Word::End, 0);
        }
        self.write(&REPEATED.to_ne_bytes(), at);
        let next = if kind == CHANGE { None } else { self.due().next() };
        self.set(Word::Next, next.map_or(at + HEAD + len, |it| it.0));
    }

    /// The words of the predecessor's next change.
    pub fn next_deed(&self) -> String {
        self.due().last().and_then(|it| self.former(it)?.0).map_or("changed a file".into(), |it| it.what)
    }

    /// It needs no turn.
    pub fn note_look(&self, key: Key, answer: Answer) -> Result<()> {
        let bytes = frame(&Entry::Look(key, answer));
        require_room()?;
        let append =
            || rustix::io::pwritev2(self.0.0, &[std::io::IoSlice::new(&bytes)], 0, ReadWriteFlags::APPEND);
        (self.len()? < LONGEST && despite_size_limit(2 * LONGEST, append)? == bytes.len())
            .then_some(())
            .ok_or(Errno::FBIG)
    }

    pub fn open(&self) -> Result<OwnedFd> {
        let _lifted = lift_limits();
        self.set(Word::HasFile, 1);
        aside(Log::of_rank(self.0).open(&self.name(self.0.incarnation()), OFlags::APPEND)?)
    }

    /// In a turn. Gives the file, for [`Tape::note_end`].
    pub fn note_beginning(&self, key: Key, deed: Deed) -> Result<OwnedFd> {
        let file = self.open()?;
        let (start, end) = (self.get(Word::Unsaved), self.len()?);
        self.set(Word::Unsaved, end);
        append(&file, &[self.bytes(start, end - start)?, frame(&Entry::Begun(key, deed))].concat())
            .map(|()| file)
    }

    pub fn note_end(&self, file: OwnedFd, answer: Answer) -> Result<()> {
        append(&file, &frame(&Entry::Ended(answer)))
    }
}

fn append(file: &OwnedFd, bytes: &[u8]) -> Result<()> {
    let mut log = Log::default();
    log.is_remote = !regrow_undo::is_on_own_disk(std::os::fd::AsFd::as_fd(file));
    log.write(file, bytes)
}
