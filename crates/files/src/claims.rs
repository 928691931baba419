//! What each rank has changed, and is changing, in logs that all of them can read. Only a successor that is in doubt does.
//!
//! ```text
//! claims/7.2.0     rank 7, incarnation 2, part 0: entries, each between two zero bytes
//! claims/2147500000.0.0    the same for all the ranks' children on one computer
//! claims/open/     the claims of children that have not ended yet (`child_claims`)
//! ```

use super::file_times::calendar;
use super::location::Location;
pub use super::ticks::Tick;
use crate::session::Session;
use regrow_nfs::Process;
use regrow_shm::{clock, fd};
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{join, parent};
use regrow_sys::process::sleep;
use regrow_sys::{Syscall, borrow};
pub use regrow_undo::frames::{frame, frames};
use regrow_undo::identity::{has_true_sizes, is_own_disk, system_of};
use rustix::fs::{Dir, Mode, OFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// A part makes way for a new one when it is both this long and this old. The one before it is then dropped.
const FULL: (u64, Duration) = (1 << 20, Duration::from_secs(600));
/// How long a rank waits for another's change before it says so.
const QUIET: Duration = Duration::from_secs(20);

/// The children on each computer write as one, under a number from here on.
pub const CHILDREN: u32 = 1 << 31;

/// A digest of what is changed: a file's bytes, one of its attributes, or a name in a directory.
pub type Key = u64;
/// Stands for every key, in the claim of a child that cannot be watched.
pub const EVERYTHING: Key = 0;

pub fn key(what: &impl Serialize) -> Key {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(what).expect("a Vec has room"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Write,
    /// Until it is made, its range is all that follows the end of the file.
    Append {
        len: u64,
        digest: u32,
    },
    MakeName,
    RemoveName,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub key: Key,
    pub range: Range<u64>,
    pub action: Action,
}

impl Claim {
    pub fn whole(key: Key, action: Action) -> Claim {
        Claim { key, range: 0..u64::MAX, action }
    }

    /// A child that cannot be watched respects no record of a lock, so its claim explains no change under one.
    pub fn is_exact(&self) -> bool {
        self.key != EVERYTHING
    }

    pub fn overlaps(&self, other: &Claim) -> bool {
        (self.key == other.key || [self.key, other.key].contains(&EVERYTHING))
            && self.range.start < other.range.end
            && other.range.start < self.range.end
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It may be made at any moment, and the claims may be wider than it will turn out to be.
    Begun,
    /// The rank failed, and its successor is finding out whether it was made.
    Doubted,
    /// What was not changed after all is left out of the claims.
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub stage: Stage,
    tick: Tick,
    /// By the calendar.
    time: Duration,
    pub claims: Vec<Claim>,
    /// Which change it was, and its encoded result, which prove to a successor that it was made.
    pub outcome: Option<(Key, Vec<u8>)>,
    /// Of a change that has not ended.
    origin: Option<Origin>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub computer: Vec<u8>,
    pub host: u32,
    pub process: Process,
    /// Of the file.
    pub path: Vec<u8>,
    pub is_on_own_disk: bool,
}

impl Origin {
    pub fn here(process: Process, path: Vec<u8>, is_on_own_disk: bool) -> Origin {
        Origin {
            computer: regrow_nfs::this_computer(),
            host: super::this_host(),
            process,
            path,
            is_on_own_disk,
        }
    }
}

/// A change that an incarnation has claimed, and never ended.
#[derive(Serialize, Deserialize)]
pub struct Unended {
    pub incarnation: u32,
    pub origin: Origin,
    /// By that computer's calendar.
    pub time: Duration,
    pub claims: Vec<Claim>,
    /// It was making changes again, and so may be in any of them.
    #[serde(skip)]
    pub was_in_doubt: bool,
}

/// Another rank's claim on what this one was changing.
pub struct Rival {
    pub rank: u32,
    pub claim: Claim,
    /// Otherwise that rank failed too, and does not know yet. Of a child it is never known.
    pub is_made: bool,
}

#[derive(Default)]
pub struct Log {
    pub rank: u32,
    pub ranks: u32,
    pub directory: Vec<u8>,
    /// Stands for the latest change that the rank has announced, other than a write.
    pub change: Key,
    /// Whether an earlier incarnation may have got as far as the call of the change that is in doubt.
    pub was_begun: bool,
    /// The file of the change that is about to be claimed. Of several, one on a file server.
    pub subject: Location,
    /// This one, once it has claimed a change.
    process: Option<Process>,
    pub(super) incarnation: u32,
    /// Whether this incarnation has ended a change.
    has_ended_any: bool,
    part: u32,
    part_began: Duration,
    /// Whether the directory is on a file server, which has only what is synced.
    pub(super) is_remote: bool,
    /// Whether that server's clients know the clock's length without a sync.
    pub(super) has_true_sizes: bool,
    pub(super) ticks: super::ticks::Ticks,
    /// Which file is at each of [`fd::CLAIMS`]. `None` while those are not this log's to use.
    kept: Option<[Option<Kept>; 2]>,
    /// Every rank's log has been seen from this machine, or else when to look again.
    is_shared: bool,
    next_look: Duration,
}

/// The files that every claim uses. On a file server, opening and closing one are round trips.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kept {
    Clock,
    /// It takes the clock's descriptor, which is cheap to open where this is used.
    Overwrites,
    Part,
}

/// Each rank's incarnations and parts, in order.
type Parts = BTreeMap<u32, Vec<(u32, u32)>>;

impl Log {
    pub fn new((rank, ranks): (u32, u32)) -> Log {
        Log { rank, ranks, ..Log::default() }
    }

    /// Lets others see that this rank has started, and shares the directory with them.
    pub fn begin(&mut self, incarnation: u32) -> Result<()> {
        (self.incarnation, self.part, self.part_began, self.ticks.latest) = (incarnation, 0, clock(), None);
        (self.is_remote, self.has_true_sizes, self.has_ended_any, self.process) = (true, false, false, None);
        let file = self.open(self.own_part(0).as_bytes(), OFlags::APPEND)?;
        let system = system_of(file.as_fd());
        self.is_remote = !system.is_ok_and(is_own_disk);
        self.has_true_sizes = system.is_ok_and(has_true_sizes);
        Ok(())
    }

    pub fn path(&self, name: &[u8]) -> Vec<u8> {
        join(&self.directory, name)
    }

    /// Opens a file of the directory for writing, and makes whatever is missing.
    pub fn open(&self, name: &[u8], flags: OFlags) -> Result<OwnedFd> {
        let file = self.open_despite_umask(name, flags | OFlags::WRONLY | OFlags::CREATE)?;
        if rustix::fs::fstat(&file)?.st_mode & 0o600 != 0o600 {
            rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
        }
        Ok(file)
    }

    /// What any rank has just made here has the mode that its program's umask left, until somebody mends that.
    pub(super) fn open_despite_umask(&self, name: &[u8], flags: OFlags) -> Result<OwnedFd> {
        if flags.contains(OFlags::CREATE) {
            super::require_own_directory()?;
        }
        let (path, mode) = (self.path(name), Mode::RUSR | Mode::WUSR);
        let open = || regrow_nfs::open_undelegated(&path, flags | OFlags::CLOEXEC, mode);
        // NFS asks its server about a file that it opens, but not about an absence that it has cached.
        let first = open().or_else(|errno| match errno {
            Errno::NOENT if !flags.contains(OFlags::CREATE) => {
                regrow_nfs::refresh_at(rustix::fs::CWD, &path).and_then(|()| open())
            }
            _ => Err(errno),
        });
        // Each of the two directories and the file may appear just after it was looked for.
        (0..3).fold(first, |opened, _| {
            let creates = flags.contains(OFlags::CREATE);
            if !matches!((&opened, creates), (Err(Errno::ACCESS), _) | (Err(Errno::NOENT), true)) {
                return opened;
            }
            for directory in [&self.directory[..], parent(&path)] {
                let _ = creates.then(|| rustix::fs::mkdir(directory, Mode::RWXU));
                let _ = rustix::fs::chmod(directory, Mode::RWXU);
            }
            let _ = rustix::fs::chmod(
                &path[..],
                if flags.contains(OFlags::DIRECTORY) { Mode::RWXU } else { mode },
            );
            open()
        })
    }

    pub fn write(&self, file: impl AsFd, bytes: &[u8]) -> Result<()> {
        // A child or a script may run under a `ulimit -f` that is shorter than this file.
        let _lifted = lift_limits();
        if rustix::io::write(&file, bytes)? != bytes.len() {
            return Err(Errno::NOSPC);
        }
        if self.is_remote { rustix::fs::fdatasync(file) } else { Ok(()) }
    }

    /// The names in a directory below this one, or in this one.
    pub fn list(&self, name: &[u8]) -> Result<Vec<String>> {
        match self.open_despite_umask(name, OFlags::DIRECTORY) {
            Err(Errno::NOENT) => Ok(Vec::new()),
            directory => {
                Dir::new(directory?)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
            }
        }
    }

    /// The last `most` bytes of a file of the directory, and whether that is all of it. `None` if it is not there.
    pub fn read(&self, name: &[u8], most: u64) -> Result<Option<(Vec<u8>, bool)>> {
        let file = match self.open_despite_umask(name, OFlags::RDONLY) {
            Err(Errno::NOENT) => return Ok(None),
            file => file?,
        };
        let size = super::location::refresh(&file)?;
        let mut bytes = vec![0; size.min(most) as usize];
        let len = rustix::io::pread(&file, &mut bytes[..], size.saturating_sub(most))?;
        if len == bytes.len() { Ok(Some((bytes, size <= most))) } else { Err(Errno::IO) }
    }

    fn own_part(&self, part: u32) -> String {
        format!("{}.{}.{part}", self.rank, self.incarnation)
    }

    /// From now on the clock and the rank's own part stay open, at [`fd::CLAIMS`].
    pub fn keep_files_open(&mut self) {
        self.kept = Some([None; 2]);
    }

    /// Both have to be opened again.
    pub fn note_closed(&mut self) {
        self.kept = self.kept.map(|_| [None; 2]);
    }

    /// This process has just been restored, perhaps on another machine.
    pub fn forget_machine(&mut self) {
        (self.kept, self.is_remote, self.is_shared, self.next_look) = (None, true, false, Duration::ZERO);
        self.has_true_sizes = false;
    }

    /// A descriptor that has failed may be stale, so only the error of a new one counts. `action` may thus run twice.
    pub(super) fn with_file<T>(
        &mut self,
        kept: Kept,
        action: impl Fn(&Log, BorrowedFd) -> Result<T>,
    ) -> Result<T> {
        let slot = usize::from(kept == Kept::Part);
        let number = fd::CLAIMS[slot];
        if self.kept.is_some_and(|open| open[slot] == Some(kept)) {
            match action(self, borrow(number)) {
                Ok(result) => return Ok(result),
                Err(_) => self.note_closed(),
            }
        }
        let file = match kept {
            Kept::Clock => self.open(b"clock", OFlags::empty())?,
            Kept::Overwrites => {
                self.open(self.name_of_overwrites(self.incarnation).as_bytes(), OFlags::empty())?
            }
            Kept::Part => self.open(self.own_part(self.part).as_bytes(), OFlags::APPEND)?,
        };
        let result = action(self, file.as_fd())?;
        if let Some(open) = &mut self.kept {
            let args = [file.as_raw_fd(), number, libc::O_CLOEXEC, 0, 0, 0].map(|it| it as usize);
            open[slot] = (Syscall { number: libc::SYS_dup3, args }.execute_for_regrow() >= 0).then_some(kept);
        }
        Ok(result)
    }

    /// Entries are in the order of their ticks.
    fn append(&mut self, stage: Stage, claims: &[Claim], outcome: Option<(Key, Vec<u8>)>) -> Result<()> {
        let is_news = stage == Stage::Ended && !claims.is_empty();
        let tick = if is_news { self.tick_after(claims) } else { self.latest_tick() }?;
        let origin = (stage != Stage::Ended).then(|| {
            let process = *self.process.get_or_insert_with(|| {
                let _lifted = lift_limits();
                Process::this()
            });
            Origin::here(process, self.subject.path.clone(), self.subject.host.is_some())
        });
        let entry = frame(&Entry { stage, tick, time: calendar(), claims: claims.to_vec(), outcome, origin });
        let len = self.with_file(Kept::Part, |log, file| {
            log.write(file, &entry)?;
            rustix::fs::tell(file)
        })?;
        self.ticks.note_logged(entry.len());
        self.has_ended_any |= stage == Stage::Ended;
        if len >= FULL.0 && clock() >= self.part_began + FULL.1 && super::late::note_company(self).is_ok() {
            self.note_closed();
            let _ = self
                .part
                .checked_sub(1)
                .map(|old| rustix::fs::unlink(self.path(self.own_part(old).as_bytes())));
            (self.part, self.part_began) = (self.part + 1, clock());
        }
        Ok(())
    }

    pub fn parts(&self) -> Result<Parts> {
        let mut parts = Parts::new();
        for name in self.list(b".")? {
            if let [Ok(rank), Ok(incarnation), Ok(part)] =
                name.split('.').map(str::parse).collect::<Vec<_>>()[..]
            {
                parts.entry(rank).or_default().push((incarnation, part));
            }
        }
        parts.values_mut().for_each(|parts| parts.sort_unstable());
        Ok(parts)
    }

    /// Whether a rank or a child may have the file mapped for writing. A store to a dirty page leaves its time alone.
    pub fn may_be_stored_into(&self, file: Key) -> Result<bool> {
        Ok(self.is_claimed_for_good(file)?
            || !self.open_rivals(&[Claim::whole(file, Action::Write)])?.is_empty())
    }

    /// Whether a rank has mapped the file for writing.
    pub fn is_claimed_for_good(&self, file: Key) -> Result<bool> {
        Ok(self.read(format!("mapped-{file:x}").as_bytes(), 0)?.is_some())
    }

    /// Whether a rank has not been seen to start.
    pub fn lacks_a_rank(&self) -> Result<bool> {
        Ok(self.parts()?.range(..CHILDREN).count() < self.ranks as usize)
    }

    /// For a child or a script that reads the records of locks.
    pub fn of_rank(board: &regrow_shm::Board<std::os::fd::BorrowedFd>) -> Log {
        Log { directory: board.claims(), ..Log::new((board.rank(), board.awaited_ranks())) }
    }

    pub fn of_children(directory: Vec<u8>) -> Log {
        Log { directory, rank: CHILDREN | super::own_disk::this_host(), ..Log::default() }
    }

    /// Adds to the open claims of `holder`, which is one or more children.
    pub fn open_claims(&mut self, holder: &str, claims: &[Claim]) -> Result<()> {
        let file = self.open(format!("open/{holder}").as_bytes(), OFlags::APPEND)?;
        self.is_remote = !regrow_undo::is_on_own_disk(file.as_fd());
        self.write(&file, &frame(&claims))
    }

    /// They are in the log before they cease to be open, so whoever reads the open ones first misses none.
    pub fn end_claims(&mut self, holder: &str) -> Result<()> {
        let claims = self.claims_of(holder)?;
        self.begin(0)?;
        self.append(Stage::Ended, &claims, None)?;
        rustix::fs::unlink(self.path(format!("open/{holder}").as_bytes()))
    }

    pub fn holders(&self) -> Result<Vec<String>> {
        Ok(self.list(b"open")?.into_iter().filter(|name| !name.starts_with('.')).collect())
    }

    fn claims_of(&self, holder: &str) -> Result<Vec<Claim>> {
        let (mut bytes, _) = match self.read(format!("open/{holder}").as_bytes(), u64::MAX) {
            // Another client of the file server has just ended them.
            Err(Errno::STALE | Errno::NOENT) => return Ok(Vec::new()),
            read => read?.unwrap_or_default(),
        };
        Ok(frames::<Vec<Claim>>(&mut bytes).concat())
    }

    /// The open claims of children that concern one of `own`.
    fn open_rivals(&self, own: &[Claim]) -> Result<Vec<Claim>> {
        let all = self.holders()?.into_iter().map(|holder| self.claims_of(&holder));
        let mut claims = all.collect::<Result<Vec<_>>>()?.concat();
        claims.retain(|claim| own.iter().any(|own| own.overlaps(claim)));
        Ok(claims)
    }

    /// A rank's latest entry, and then those of the changes that it has ended at `since` or later. `None` if some of
    /// them have been dropped.
    fn entries(&self, rank: u32, parts: &[(u32, u32)], since: Tick) -> Result<Option<Vec<Entry>>> {
        self.entries_left(rank, parts, since).map(|(found, is_all)| is_all.then_some(found))
    }

    /// Those of them that have not been dropped, and whether that is all.
    fn entries_left(&self, rank: u32, parts: &[(u32, u32)], since: Tick) -> Result<(Vec<Entry>, bool)> {
        let mut found = Vec::new();
        for (index, &(incarnation, part)) in parts.iter().enumerate().rev() {
            let (name, mut most) = (format!("{rank}.{incarnation}.{part}"), 16 << 10);
            let entries = loop {
                let Some((mut bytes, is_all)) = self.read(name.as_bytes(), most)? else {
                    return Ok((found, false));
                };
                let entries: Vec<Entry> = frames(&mut bytes);
                if is_all || entries.first().is_some_and(|entry| entry.tick < since) {
                    break entries;
                }
                most *= 8;
            };
            let is_enough = entries.first().is_some_and(|entry| entry.tick < since);
            for entry in entries.into_iter().rev() {
                if found.is_empty() || entry.stage == Stage::Ended && entry.tick >= since {
                    found.push(entry);
                }
            }
            if is_enough {
                break;
            } else if part > 0 && (index == 0 || parts[index - 1] != (incarnation, part - 1)) {
                return Ok((found, false));
            }
        }
        Ok((found, true))
    }

    /// The first tick after all changes of the rank's earlier incarnations, if they had finished with `what` before
    /// `time`. The stamp of their log says when that was, by the calendar of its own file system, which must be `device`.
    pub(super) fn after_predecessors(
        &self,
        what: &[Claim],
        device: u64,
        time: Duration,
    ) -> Result<Option<Tick>> {
        let mut parts = self.parts()?.remove(&self.rank).unwrap_or_default();
        parts.retain(|&(incarnation, _)| incarnation < self.incarnation);
        let Some((incarnation, part)) = parts.last() else { return Ok(None) };
        let name = format!("{}.{incarnation}.{part}", self.rank);
        let Some((mut bytes, _)) = self.read(name.as_bytes(), FULL.0)? else { return Ok(None) };
        let file = self.open_despite_umask(name.as_bytes(), OFlags::RDONLY)?;
        let (entries, status) = (frames::<Entry>(&mut bytes), super::table::examine(file.as_fd(), b"")?);
        let is_earlier = super::table::inode_of(&status).0 == device
            && Duration::new(status.stx_mtime.tv_sec as u64, status.stx_mtime.tv_nsec) < time;
        let has_finished =
            entries.last().is_some_and(|last| last.overlapping(what, Tick::MAX).next().is_none());
        // Only these have advanced the clock.
        let latest = entries.iter().rfind(|entry| entry.stage == Stage::Ended && !entry.claims.is_empty());
        Ok(latest.filter(|_| is_earlier && has_finished).map(|entry| entry.tick + 1))
    }

    /// Whether another rank, or any child, is known to have taken this name from a file in any directory.
    pub(super) fn has_another_removed(&self, name: &[u8]) -> Result<bool> {
        let what = [Claim::whole(key(&name), Action::Write)];
        let removes = |entry: &Entry| {
            entry.overlapping(&what, 0).any(|it| it.is_exact() && it.action == Action::RemoveName)
        };
        Ok(self.has_entry(|rank| rank != self.rank, 0, removes)? == Some(true))
    }

    pub(super) fn may_have_removed_a_name(&self, since: Tick) -> Result<bool> {
        let any = [Claim::whole(EVERYTHING, Action::Write)];
        let removes =
            |entry: &Entry| entry.overlapping(&any, since).any(|it| it.action == Action::RemoveName);
        Ok(self.open_rivals(&any)?.iter().any(|it| it.action == Action::RemoveName)
            || self.has_entry(|_| true, since, removes)? != Some(false))
    }

    /// Whether another rank or a child may have made or removed a name in the directory of `name`, since that tick and time.
    pub(super) fn has_changed_names(&self, name: Claim, since: Tick, time: Duration) -> Result<bool> {
        let (any, is_of_name) = ([Claim { key: EVERYTHING, ..name }], |it: &Claim| {
            matches!(it.action, Action::MakeName | Action::RemoveName)
        });
        // Owners leave the clock alone, so within one tick only the calendar shows that a change was too early.
        let had_ended = |it: &Entry| it.stage == Stage::Ended && it.tick <= since && it.time < time;
        let changes = |entry: &Entry| !had_ended(entry) && entry.overlapping(&any, since).any(is_of_name);
        Ok(self.open_rivals(&any)?.iter().any(is_of_name)
            || self.has_entry(|rank| rank != self.rank, since, changes)? == Some(true))
    }

    /// What the rank's incarnations before `incarnation` had under way, since one last ended a change.
    pub(super) fn unended(&self, incarnation: u32) -> Result<Vec<Unended>> {
        let (parts, mut all) = (self.parts()?.remove(&self.rank).unwrap_or_default(), Vec::new());
        for parts in parts
            .chunk_by(|one, other| one.0 == other.0)
            .rev()
            .filter(|it| it[0].0 < incarnation && !self.has_ended_any)
        {
            match self.entries_left(self.rank, parts, Tick::MAX)?.0.into_iter().next() {
                Some(Entry { origin: Some(origin), time, claims, stage, .. }) => {
                    let was_in_doubt = stage == Stage::Doubted;
                    all.push(Unended { incarnation: parts[0].0, origin, time, claims, was_in_doubt })
                }
                Some(_) => break,
                None => {}
            }
        }
        Ok(all)
    }

    /// The append to `file` that a rank has under way.
    pub(super) fn unended_append(&self, rank: u32, file: Key) -> Result<Option<(Stage, Action)>> {
        let parts = self.parts()?.remove(&rank).unwrap_or_default();
        let latest = self.entries_left(rank, &parts, Tick::MAX)?.0.into_iter().next();
        let is_meant = |it: &&Claim| it.key == file && matches!(it.action, Action::Append { .. });
        let unended = latest.filter(|it| it.stage != Stage::Ended);
        Ok(unended.and_then(|it| Some((it.stage, it.claims.iter().find(is_meant)?.action))))
    }

    /// Whether one of these `ranks` still has a claim that `is_wanted`, from `since` on or under way.
    pub(super) fn has_claim(
        &self,
        ranks: impl Fn(u32) -> bool,
        since: Tick,
        is_wanted: impl Fn(Stage, &Claim) -> bool,
    ) -> Result<bool> {
        let any = [Claim::whole(EVERYTHING, Action::Write)];
        let has = |entry: &Entry| entry.overlapping(&any, since).any(|it| is_wanted(entry.stage, it));
        Ok(self.has_entry(ranks, since, has)? == Some(true))
    }

    /// Whether one of these `ranks` has an entry that `is_wanted`, as its latest or from `since` on. `None` if that may have been dropped.
    fn has_entry(
        &self,
        ranks: impl Fn(u32) -> bool,
        since: Tick,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Option<bool>> {
        let mut has_all = true;
        for (rank, parts) in self.parts()?.into_iter().filter(|it| ranks(it.0)) {
            let (entries, is_all) = self.entries_left(rank, &parts, since)?;
            if entries.iter().any(&is_wanted) {
                return Ok(Some(true));
            }
            has_all &= is_all;
        }
        Ok(has_all.then_some(false))
    }

    /// Whether a watched process may have changed `what`, at the tick that `since` gives for its rank or later.
    pub(super) fn may_have_claimed(&self, what: &[Claim], since: impl Fn(u32) -> Tick) -> Result<bool> {
        if self.is_claimed_for_good(what[0].key)? || self.open_rivals(what)?.iter().any(Claim::is_exact) {
            return Ok(true);
        }
        for (rank, parts) in self.parts()? {
            let touches = |entry: &Entry| entry.overlapping(what, since(rank)).any(Claim::is_exact);
            if self.entries(rank, &parts, since(rank))?.is_none_or(|entries| entries.iter().any(touches)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn is_claimed(&self, what: &[Claim], since: Tick) -> Result<bool> {
        let touches = |entry: &Entry| entry.overlapping(what, since).any(Claim::is_exact);
        Ok(self.open_rivals(what)?.iter().any(Claim::is_exact)
            || self.has_entry(|_| true, since, touches)? == Some(true))
    }
}

/// Of a rank's entries, from the latest back. A predecessor that wakes may end an append that its successor has ended, and
/// name another copy of its bytes.
fn without_repeats(entries: &[Entry]) -> impl Iterator<Item = &Entry> {
    let mut appends = std::collections::BTreeSet::new();
    entries.iter().filter(move |entry| match (&entry.claims[..], &entry.outcome) {
        ([Claim { action: Action::Append { .. }, .. }], Some((change, _))) => appends.insert(*change),
        _ => true,
    })
}

impl Entry {
    /// Those of its claims that concern one of `own`, unless it had ended before `since`.
    fn overlapping(&self, own: &[Claim], since: Tick) -> impl Iterator<Item = &Claim> {
        let is_recent = self.stage != Stage::Ended || self.tick >= since;
        self.claims.iter().filter(move |claim| is_recent && own.iter().any(|own| own.overlaps(claim)))
    }
}

impl Session<'_> {
    /// [`Session::wait_out`] for an action on the logs, or on nothing of the rank's.
    pub(super) fn persist<T>(&mut self, doing: &str, mut action: impl FnMut(&mut Log) -> Result<T>) -> T {
        self.wait_out(doing, |session| action(&mut session.files.claims))
    }

    pub fn in_job_directory<T>(&mut self, action: impl FnMut(&mut Log) -> Result<T>) -> T {
        self.persist("use the job directory", action)
    }

    /// The change must have been announced in a receipt that is saved, so that a successor will end it.
    pub(super) fn claim(&mut self, stage: Stage, claims: Vec<Claim>, outcome: Option<(Key, Vec<u8>)>) {
        self.in_job_directory(|log| log.append(stage, &claims, outcome.clone()));
        self.files.inputs.note_change(|_, file| claims.iter().any(|claim| claim.key == file));
    }

    /// The result of the latest change that was announced, if an earlier incarnation lived to write that down.
    pub(super) fn logged_outcome(&mut self) -> Option<Vec<u8>> {
        let latest = self.in_job_directory(|log| {
            log.entries(log.rank, &log.parts()?.remove(&log.rank).unwrap_or_default(), Tick::MAX)
        });
        let latest = latest.and_then(|entries| entries.into_iter().next());
        self.files.claims.was_begun = latest.as_ref().is_some_and(|it| it.stage != Stage::Ended);
        let (change, outcome) = latest?.outcome?;
        (change == self.files.claims.change).then_some(outcome)
    }

    /// Whether an earlier incarnation of this rank may have changed `what` in this run, from `since` on. One that was in doubt
    /// itself has not said how far its predecessor's claims went.
    pub(super) fn may_have_changed(&mut self, what: &Claim, since: Tick) -> bool {
        let own = self.in_job_directory(|log| {
            log.parts()?.get(&log.rank).map_or(Ok(None), |parts| log.entries(log.rank, parts, since))
        });
        let run = self.files.run.id();
        let touches = |entry: &Entry| {
            entry.stage == Stage::Doubted
                || entry.outcome.as_ref().is_none_or(|it| it.0 == run)
                    && entry.overlapping(std::slice::from_ref(what), since).next().is_some()
        };
        own.is_none_or(|entries| entries.is_empty() || entries.iter().any(touches))
    }

    /// Whether any rank, this one included, has claimed any of `what` at `since` or later.
    pub(super) fn is_claimed(&mut self, what: &[Claim], since: Tick) -> bool {
        self.in_job_directory(|log| log.is_claimed(what, since))
    }

    /// Whether a child that cannot be watched may have run at `since` or later.
    pub(super) fn has_unwatched_run(&mut self, since: Tick) -> bool {
        let (all, is_all) =
            ([Claim::whole(EVERYTHING, Action::Write)], |claim: &Claim| claim.key == EVERYTHING);
        self.in_job_directory(|log| {
            let has_run = |entry: &Entry| entry.overlapping(&all, since).any(is_all);
            Ok(log.open_rivals(&all)?.iter().any(is_all)
                || log.has_entry(|rank| rank >= CHILDREN, since, has_run)? == Some(true))
        })
    }

    /// Whether the logs prove that no rank, this one included, has finished changing any of `what` at `since` or later.
    pub(super) fn is_untouched(&mut self, what: &[Claim], since: Tick) -> bool {
        let touches =
            |entry: &Entry| entry.stage == Stage::Ended && entry.overlapping(what, since).next().is_some();
        self.in_job_directory(|log| {
            Ok(log.open_rivals(what)?.is_empty() && log.has_entry(|_| true, since, touches)? == Some(false))
        })
    }

    /// Whether the logs prove that no other rank, and no child or mapping, has touched any of `what` at `since` or later.
    pub(super) fn is_left_alone(&mut self, what: &[Claim], since: Tick) -> bool {
        let touches = |entry: &Entry| entry.overlapping(what, since).next().is_some();
        self.in_job_directory(|log| {
            for claim in what {
                if log.is_claimed_for_good(claim.key)? {
                    return Ok(false);
                }
            }
            Ok(log.open_rivals(what)?.is_empty()
                && log.has_entry(|rank| rank != log.rank, since, touches)? == Some(false))
        })
    }

    /// What is stored through a mapping passes no call, so such a file is claimed for the rest of the leg.
    pub(super) fn claim_for_good(&mut self, file: Key) {
        self.in_job_directory(|log| {
            log.write(
                log.open(format!("mapped-{file:x}").as_bytes(), OFlags::APPEND)?,
                &log.rank.to_le_bytes(),
            )
        });
    }

    /// What other ranks have done to any of `own` since it was announced. Look at the files first: whatever another
    /// rank had done to them by then is in the result. `doing` says what this rank was doing when it failed.
    ///
    /// This waits for the changes that others have begun. Those wait for nothing, since a rank ends its change before
    /// it communicates, and a successor marks it as doubted before it comes here.
    pub(super) fn rivals(&mut self, own: &[Claim], since: Tick, is_shared: bool, doing: &str) -> Vec<Rival> {
        self.require_logs_of_all(is_shared, doing);
        let (own_rank, began) = (self.files.claims.rank, clock());
        let open = self.in_job_directory(|log| log.open_rivals(own)).into_iter();
        let mut rivals = Vec::from_iter(open.map(|claim| Rival { rank: CHILDREN, claim, is_made: false }));
        let mut parts = self.in_job_directory(|log| log.parts());
        for rank in Vec::from_iter(parts.keys().copied().filter(|&rank| rank != own_rank)) {
            let mut awaited = None;
            let entries = loop {
                let parts_of_rank = parts.get(&rank).map_or(&[][..], Vec::as_slice);
                let Some(entries) = self.in_job_directory(|log| log.entries(rank, parts_of_rank, since))
                else {
                    self.recorder.halt(format!(
                        "it failed while {doing}, so long ago that rank {rank} no longer has a record of what it has \
                         changed since"
                    ))
                };
                let is_open = |entry: &&Entry| {
                    entry.stage == Stage::Begun && entry.overlapping(own, 0).next().is_some()
                };
                // One that begins while we wait comes after our look, unless it continues the same run of writes.
                let open = entries.first().filter(is_open).map(|_| entries.len());
                if open.is_none() || *awaited.get_or_insert(open) != open {
                    break entries;
                } else if clock() > began + QUIET {
                    self.warn_once("rival", || {
                        format!("failed while {doing}, and cannot go on until rank {rank} has finished changing that too")
                    });
                }
                sleep(Duration::from_millis(20));
                parts = self.in_job_directory(|log| log.parts());
            };
            for entry in without_repeats(&entries).filter(|entry| entry.stage != Stage::Begun) {
                let is_made = entry.stage == Stage::Ended && rank < CHILDREN;
                rivals.extend(entry.overlapping(own, since).map(|claim| Rival {
                    rank,
                    claim: claim.clone(),
                    is_made,
                }));
            }
        }
        for key in std::collections::BTreeSet::from_iter(own.iter().map(|claim| claim.key)) {
            let mappers = self
                .in_job_directory(|log| log.read(format!("mapped-{key:x}").as_bytes(), u64::MAX))
                .unwrap_or_default()
                .0;
            let ranks = mappers
                .as_chunks()
                .0
                .iter()
                .map(|&rank| u32::from_le_bytes(rank))
                .filter(|&rank| rank != own_rank);
            rivals.extend(ranks.map(|rank| Rival {
                rank,
                claim: Claim::whole(key, Action::Write),
                is_made: true,
            }));
        }
        rivals
    }

    /// Whether a rank may have only a copy of the job directory.
    pub(super) fn lacks_logs(&mut self) -> bool {
        self.may_lack_logs() && self.in_job_directory(|log| log.lacks_a_rank())
    }

    /// Whether all ranks are known to have the same job directory.
    pub(super) fn is_job_directory_shared(&mut self) -> bool {
        let (log, is_resumed) = (&mut self.files.claims, self.files.leg.is_resumed);
        if !log.is_shared && clock() >= log.next_look {
            log.is_shared = is_resumed || log.lacks_a_rank() == Ok(false);
            log.next_look = clock() + QUIET;
        }
        log.is_shared
    }

    pub(super) fn may_lack_logs(&self) -> bool {
        // An archive needs a shared one, and ranks that had finished before it do not start again.
        self.files.own_disk.spans_hosts && !self.files.leg.is_resumed
    }

    /// A rank that has only a copy of the job directory may yet share a file.
    pub(super) fn require_logs_of_all(&mut self, is_shared: bool, doing: &str) {
        if is_shared && self.lacks_logs() {
            self.halt_without_logs(doing);
        }
    }

    pub(super) fn halt_without_logs(&mut self, doing: &str) -> ! {
        self.recorder.halt(format!(
            "it failed while {doing}, and cannot see what the other ranks have changed since. Keep the job \
             directory on a file system that every machine shares"
        ))
    }

    pub(super) fn halt_for_rival(&mut self, doing: &str, rank: u32) -> ! {
        let who = if rank < CHILDREN { format!("rank {rank}") } else { "a child process".into() };
        self.recorder.halt(format!(
            "it failed while {doing}, and {who} has changed that too, so which came first cannot be known. \
             Have ranks take turns by messages or by locks, and not by watching files"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_ranks_change_excuses_a_directorys_time_however_far_its_calendar_is_ahead() {
        let home = tempfile::tempdir().unwrap();
        let [mut own, mut other] = [0, 1].map(|rank| Log {
            directory: home.path().as_os_str().as_encoded_bytes().into(),
            ..Log::new((rank, 2))
        });
        let name = Claim::whole(1, Action::MakeName);
        other.begin(0).and_then(|()| other.append(Stage::Ended, std::slice::from_ref(&name), None)).unwrap();
        own.is_remote = true;
        let tick = own.entries_left(1, &[(0, 0)], 0).unwrap().0[0].tick;
        let excuses = |ago| own.has_changed_names(name.clone(), tick, calendar() - Duration::from_secs(ago));
        assert_eq!([5, 3600].map(excuses), [Ok(true), Ok(true)]);
    }
    use std::os::unix::ffi::OsStrExt;

    fn log(home: &tempfile::TempDir, incarnation: u32) -> Log {
        let mut log = Log { directory: home.path().as_os_str().as_bytes().to_vec(), ..Log::new((1, 2)) };
        log.begin(incarnation).unwrap();
        log
    }

    fn add(log: &mut Log, stage: Stage, key: Key) {
        let claims = vec![Claim::whole(key, Action::Write)];
        log.append(stage, &claims, None).unwrap();
    }

    fn keys_since(log: &Log, since: Tick) -> Option<Vec<Key>> {
        let entries = log.entries(1, &log.parts().unwrap()[&1], since).unwrap()?;
        let all: Vec<_> = (0..5000).map(|key| Claim::whole(key, Action::Write)).collect();
        Some(entries.iter().flat_map(|entry| entry.overlapping(&all, since)).map(|claim| claim.key).collect())
    }

    #[test]
    fn only_what_ended_after_a_tick_or_is_under_way_counts() {
        let home = tempfile::tempdir().unwrap();
        let mut log = log(&home, 0);
        add(&mut log, Stage::Ended, 1);
        add(&mut log, Stage::Begun, 2);
        let since = log.tick().unwrap();
        assert_eq!(keys_since(&log, since), Some(vec![2]));
        (3..2000).for_each(|key| add(&mut log, Stage::Ended, key));
        assert_eq!(keys_since(&log, since), Some((3..2000).rev().collect()));
    }

    #[test]
    fn a_successors_entry_stands_whatever_its_predecessor_writes_late_or_in_part() {
        let home = tempfile::tempdir().unwrap();
        let (mut old, mut new) = (log(&home, 0), log(&home, 1));
        add(&mut new, Stage::Doubted, 1);
        add(&mut old, Stage::Begun, 2);
        new.write(new.open(b"1.1.0", OFlags::APPEND).unwrap(), &[0, 9, 9]).unwrap();
        assert_eq!(keys_since(&new, 0), Some(vec![1]));
    }

    #[test]
    fn an_append_that_two_incarnations_have_ended_is_where_the_later_says() {
        let home = tempfile::tempdir().unwrap();
        let (mut old, mut new) = (log(&home, 0), log(&home, 1));
        let end = |log: &mut Log, change, start| {
            let claim =
                Claim { key: 1, range: start..start + 2, action: Action::Append { len: 2, digest: 0 } };
            log.append(Stage::Ended, &[claim], Some((change, Vec::new()))).unwrap();
        };
        end(&mut old, 7, 0);
        end(&mut new, 8, 4);
        end(&mut old, 8, 2);
        let entries = new.entries(1, &new.parts().unwrap()[&1], 0).unwrap().unwrap();
        assert_eq!(Vec::from_iter(without_repeats(&entries).map(|it| it.claims[0].range.start)), [4, 0]);
    }

    #[test]
    fn no_entry_is_lost_to_a_kept_descriptor_that_fails_or_has_become_another_files() {
        let home = tempfile::tempdir().unwrap();
        let mut log = log(&home, 0);
        let replace = |with: OwnedFd| {
            fd::CLAIMS.into_iter().for_each(|fd| super::super::replace_descriptor(with.as_raw_fd(), fd))
        };
        let other = || OwnedFd::from(tempfile::tempfile().unwrap());
        log.keep_files_open();
        add(&mut log, Stage::Ended, 1);
        add(&mut log, Stage::Ended, 2);
        replace(std::fs::File::open(home.path()).unwrap().into());
        add(&mut log, Stage::Ended, 3);
        replace(other());
        log.note_closed();
        add(&mut log, Stage::Ended, 4);
        replace(other());
        log.forget_machine();
        add(&mut log, Stage::Ended, 5);
        assert_eq!((keys_since(&log, 0), log.tick()), (Some(vec![5, 4, 3, 2, 1]), Ok(5)));
    }

    #[test]
    fn a_part_that_was_dropped_is_not_taken_for_silence() {
        let home = tempfile::tempdir().unwrap();
        let mut log = log(&home, 0);
        add(&mut log, Stage::Ended, 1);
        log.part = 1;
        (2..4).for_each(|key| add(&mut log, Stage::Ended, key));
        std::fs::remove_file(home.path().join("1.0.0")).unwrap();
        assert_eq!((keys_since(&log, 0), keys_since(&log, 2)), (None, Some(vec![3])));
        assert_eq!(log.entries_left(1, &log.parts().unwrap()[&1], 0).unwrap().0.len(), 2);
        let is_claimed = |key| log.is_claimed(&[Claim::whole(key, Action::Write)], 0);
        assert_eq!([1, 2].map(is_claimed), [Ok(false), Ok(true)]);
    }
}
