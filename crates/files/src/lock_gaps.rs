//! The *gaps* in a rank's locks: from when it last had one for certain, until its successor has it again. A process
//! outside the job may have held it then, and the kernel keeps no history of that.
//!
//! So while the lock lasts, no process of the rank may use a file that was modified in a gap, unless the job's claims
//! explain that, or the rank had opened that very version before it failed. The job halts instead. If the gap is that
//! of a stop it gets a doubt, since every resume would halt again.

use super::change::{ATTRIBUTES, TIMES};
use super::claims::{Action, Claim, Key, Log, Tick, key};
use super::file_times::{FileTime, SKEW, calendar};
use super::location::{Location, reopen};
use super::table::{Found, Kind, State, Version, inode_of, time_of, version, version_of};
use crate::session::Session;
use regrow_shm::Board;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{file_name, show};
use regrow_sys::process::sleep;
use regrow_sys::{Place, Role, Syscall, at, borrow, doubt, halt_by, role};
use regrow_undo::identity::status_with_true_times;
use regrow_undo::inputs::Input;
use rustix::fs::{Mode, OFlags, Statx};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

/// A locked file of up to this size is known by its contents, while its time proves nothing.
const MOST_HASHED: u64 = 1 << 20;

/// A moment at which the rank had its lock.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Moment {
    tick: Tick,
    time: Duration,
    /// If that was before a resume, the directory of that leg's claims, and its tick there.
    earlier_leg: Option<(Vec<u8>, Tick)>,
}

/// How the locked file was then.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seen {
    moment: Moment,
    version: Version,
    /// The version proves that the file is unchanged. If not, the digest does.
    is_proof: bool,
    digest: Option<u128>,
    /// With this it may have been touched, or be a copy.
    input: Option<Input>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Gap {
    /// The locked file, which is judged by what was [`Seen`].
    locked: Location,
    start: Moment,
    end: Duration,
}

/// Stands for one version of a file, and begins with its time.
type Entry = (Duration, Key);
/// The gap in which an outsider has changed a file, and that file.
type Intrusion<'a> = (&'a Gap, Location);

/// Of the locks of one description.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub seen: Option<Seen>,
    pub gaps: Vec<Gap>,
    /// The recent versions of files that are known not to be an outsider's doing in a gap.
    cleared: BTreeSet<Entry>,
}

impl History {
    pub fn advance(&mut self, seen: Option<Seen>) {
        self.seen = seen;
        self.cleared.retain(|&(time, _)| {
            self.gaps.iter().any(|gap| (gap.start.time..gap.end + SKEW).contains(&time))
        });
    }

    /// `last` has the claims of the archive's leg. Without those, nothing is known.
    pub fn enter_leg(&mut self, last: Option<&Log>) {
        let Some(last) = last else { return *self = History::default() };
        let starts = self.gaps.iter_mut().map(|gap| &mut gap.start);
        for moment in starts.chain(self.seen.iter_mut().map(|seen| &mut seen.moment)) {
            moment.earlier_leg.get_or_insert((last.directory.clone(), std::mem::take(&mut moment.tick)));
        }
    }
}

fn entry(at: &Location, version: Version) -> Entry {
    (time_of(version).0, key(&(at.id, version)))
}

/// The first of them claims a file's bytes. A scratch file's are claimed when it is linked.
fn changes_to(at: &Location) -> [Claim; 3] {
    [at.key(), key(&(at.id, TIMES)), key(&(at.id, super::scratch::LINKED))]
        .map(|it| Claim::whole(it, Action::Write))
}

/// With those go the ones that leave its time of modification.
fn changes_to_inode(at: &Location) -> Vec<Claim> {
    let name = file_name(&at.path);
    let others = [key(&name), key(&(at.id, ATTRIBUTES))].map(|it| Claim::whole(it, Action::Write));
    [&changes_to(at)[..], &others].concat()
}

/// As it was before a resume put the file back.
fn time_of_change(status: &Statx) -> Result<FileTime> {
    let time = (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec);
    let board = role::find_board().filter(|it| it.rolled_back().contains(&time.0));
    let shown = |board: Board<_>| regrow_undo::Moment::Change.shown(status.stx_ino, time, &board.undo());
    board.map_or(Ok(time), shown).map(|(seconds, nanoseconds)| FileTime::new(seconds, nanoseconds))
}

impl Moment {
    /// Whether the job may have made one of these changes since. The rank's own claims count only from `own` on.
    fn explains(&self, log: &Log, changes: &[Claim], own: Tick) -> Result<bool> {
        if let Some((directory, tick)) = &self.earlier_leg {
            let mut earlier = Log::default();
            earlier.directory = directory.clone();
            if earlier.may_have_claimed(changes, |_| *tick)? {
                return Ok(true);
            }
        }
        log.may_have_claimed(changes, |rank| if rank == log.rank { self.tick.max(own) } else { self.tick })
    }
}

impl Gap {
    /// `Err` has the reason for a halt.
    fn report(&self, finding: &str) -> std::result::Result<(), String> {
        let lock = show(&self.locked.path);
        if self.start.earlier_leg.is_none() {
            return Err(format!("it failed while holding a lock on {lock}, and {finding}"));
        }
        doubt::note(&format!(
            "held a lock on {lock}, which was free while the job was stopped, and {finding}"
        ));
        Ok(())
    }

    fn report_use(&self, at: &Location) -> std::result::Result<(), String> {
        self.report(&format!(
            "was about to use {}, and a process that is no rank has changed that since",
            show(&at.path)
        ))
    }

    /// Whether the change that gave a file this time may have come in the gap.
    fn covers(&self, at: &Location, changed: &Range<Duration>) -> bool {
        let skew = if at.host.is_some() { Duration::ZERO } else { SKEW };
        at.id != self.locked.id && changed.end > self.start.time && changed.start < self.end + skew
    }
}

/// The first of `gaps` in which an outsider has changed the file, unless that version `is_cleared`. With that goes
/// the version's entry, if it need not be looked at again.
fn find_intruded<'a>(
    log: &Log,
    gaps: &'a [Gap],
    file: BorrowedFd,
    is_cleared: impl Fn(&Entry) -> bool,
) -> Result<(Option<Intrusion<'a>>, Option<Entry>)> {
    let status = status_with_true_times(file)?;
    let meets_a_gap =
        |time: FileTime| gaps.iter().any(|gap| time.end() > gap.start.time && time.0 < gap.end + SKEW);
    // `mv`, `cp -p` and `rsync` leave an old time of modification.
    let modified = time_of(version_of(&status));
    let is_modified = meets_a_gap(modified);
    // Nothing claims a file that gets a second name, or that a successor opens despite its mode.
    let is_plain = status.stx_nlink == 1 && status.stx_mode & 0o600 == 0o600;
    let time = if is_modified || !is_plain { modified } else { time_of_change(&status)? };
    let (changed, is_proof) = (time.0..time.end(), time.is_proof());
    // To create a file claims only its name.
    let has_bytes = u32::from(status.stx_mode) & libc::S_IFMT == libc::S_IFREG
        && status.stx_size > 0
        && status.stx_nlink > 0;
    if !has_bytes || !meets_a_gap(time) {
        return Ok((None, None));
    }
    let at = Location::of(file)?;
    let entry = entry(&at, version_of(&status));
    if is_cleared(&entry) || super::is_in_system(&at.path) {
        return Ok((None, None));
    }
    for gap in gaps.iter().filter(|gap| gap.covers(&at, &changed)) {
        // The rank's own changes before the failure cannot explain a later time.
        let before = changed.start.saturating_sub(if at.host.is_some() { Duration::ZERO } else { SKEW });
        let own = log.after_predecessors(&changes_to(&at), inode_of(&status).0, before)?;
        let is_explained = match is_modified {
            true => gap.start.explains(log, &changes_to(&at), own.unwrap_or(0))?,
            false => {
                gap.start.explains(log, &changes_to_inode(&at), 0)?
                // That may have been another of its names.
                || log.may_have_removed_a_name(gap.start.tick)?
            }
        };
        if !is_explained {
            return Ok((Some((gap, at)), is_proof.then_some(entry)));
        }
    }
    Ok((None, is_proof.then_some(entry)))
}

/// HDF5 and netCDF-4 lock each file that they open, and mean to guard no other by that.
pub(super) fn is_hdf5(fd: RawFd) -> bool {
    let mut signature = [0; 4];
    rustix::io::pread(borrow(fd), &mut signature[..], 0).is_ok() && signature == *b"\x89HDF"
}

fn digest(fd: RawFd, size: u64) -> Option<u128> {
    let mut bytes = vec![0; (size <= MOST_HASHED).then_some(size)? as usize];
    (super::lending::read_at(fd, &mut bytes, 0) == Ok(bytes.len()))
        .then(|| xxhash_rust::xxh3::xxh3_128(&bytes))
}

fn name_of_gaps(rank: u32) -> Vec<u8> {
    format!("gaps-{rank}").into()
}

/// The files that a call opens or changes, by their names or by its descriptor.
fn named_by(call: Syscall) -> Vec<OwnedFd> {
    if call.place().is_none() {
        return Vec::from_iter(reopen(call.int(0), OFlags::PATH));
    }
    let mut flags = OFlags::PATH | OFlags::CLOEXEC;
    flags.set(OFlags::NOFOLLOW, call.removes_name());
    let open = |place: Place| match call.path(place.argument) {
        [] => reopen(place.directory, OFlags::PATH).ok(),
        path => rustix::fs::openat(at(place.directory), path, flags, Mode::empty()).ok(),
    };
    call.places().filter_map(open).collect()
}

/// Comes before each call by a child or a script.
pub fn check_for_others(call: Syscall) {
    let Some(place) = call.place() else { return };
    let flags = call.open_flags();
    if flags.is_none() && !super::paths::is_recorded_change(call, place) {
        return;
    }
    let Some(board) = role::find_board().filter(Board::has_lock_gaps) else { return };
    let (mut log, _lifted) = (Log::of_rank(&board), lift_limits());
    log.incarnation = board.incarnation();
    let check = |_| {
        let (bytes, _) = log.read(&name_of_gaps(log.rank), u64::MAX)?.unwrap_or_default();
        let History { gaps, cleared, .. } = postcard::from_bytes(&bytes).unwrap_or_default();
        // A script claims nothing, so what it writes must get a later time.
        let end = gaps
            .iter()
            .map(|gap| gap.end + 3 * SKEW / 2)
            .max()
            .filter(|_| flags.is_some_and(regrow_sys::opens_for_change));
        sleep(end.unwrap_or_default().saturating_sub(calendar()).min(2 * SKEW));
        for file in named_by(call) {
            if let (Some((gap, at)), _) = find_intruded(&log, &gaps, file.as_fd(), |it| cleared.contains(it))?
            {
                return Ok(gap.report_use(&at));
            }
        }
        Ok(Ok(()))
    };
    match crate::outage::patiently(check) {
        Ok(Err(reason)) => halt_by(&board, &reason),
        Err(errno) if !board.is_dismissed() => halt_by(&board, &crate::undoing::complaint(errno)),
        _ => {}
    }
}

impl Session<'_> {
    /// Live. An outsider may be waiting for any lock but HDF5's, and that one needs a shared job directory.
    pub fn reluctance_of_locks(&self) -> Option<String> {
        let locked = self.locked_files();
        let fd = locked
            .iter()
            .find(|&&fd| !is_hdf5(fd))
            .or_else(|| locked.first().filter(|_| self.may_have_copy()))?;
        Some(format!("has a lock on {}, which would be free meanwhile", self.files.table[*fd].name()))
    }

    /// Live, while the rank has its lock on `fd`.
    pub(super) fn see(&mut self, fd: RawFd) -> Option<Seen> {
        let moment = Moment { tick: self.new_tick(), time: calendar(), earlier_leg: None };
        // NFS's cache may lack what other ranks have written beside a locked range. Their claims are from before the moment.
        regrow_nfs::refresh_at(borrow(fd), b"").ok()?;
        let version = version(borrow(fd))?;
        let is_proof = version.0 == 0 || time_of(version).is_proof();
        let digest = (!is_proof).then(|| digest(fd, version.0)).flatten();
        self.renew_locks(fd);
        let input = self.files.table[fd].found.input.filter(|it| it.version == version);
        Some(Seen { moment, version, is_proof, digest, input })
    }

    /// The locks of `fd` have been taken again.
    pub(super) fn end_gap(&mut self, fd: RawFd) {
        // Its own changes from now on are told from its predecessors' by their ticks.
        self.new_tick();
        let file = &self.files.table[fd];
        let Some(seen) = file.locks.history.seen.clone() else { return };
        let gap = Gap { locked: file.found.at.clone(), start: seen.moment, end: calendar() };
        let (is_ordinary, guards_others) = (
            file.state != State::Scratch && matches!(file.found.kind, Kind::Regular | Kind::Input),
            !is_hdf5(fd),
        );
        let is_unchanged = match version(borrow(fd)) {
            // Whatever is written to an empty file makes it longer.
            Some((0, ..)) => seen.version.0 == 0,
            Some(now) if seen.digest.is_some() => digest(fd, now.0) == seen.digest,
            now => now == Some(seen.version) && (seen.is_proof || !guards_others),
        };
        if is_ordinary
            && !is_unchanged
            && !seen.input.is_some_and(|input| self.holds_input(borrow(fd), &input))
            && !self.in_job_directory(|log| gap.start.explains(log, &changes_to(&gap.locked), 0))
            && let Err(reason) = gap.report("a process that is no rank has changed that since")
        {
            self.recorder.halt(reason);
        }
        self.renew_locks(fd);
        if guards_others {
            // It was not free before the rank's last change began.
            if self.has_unwatched_run(gap.start.tick.max(self.files.last_live)) {
                let lock = show(&gap.locked.path);
                doubt::note(&format!(
                    "lost its lock on {lock} for a while, and a child that cannot be watched may have taken it"
                ));
            }
            self.files.table[fd].locks.history.gaps.push(gap);
            self.publish_gaps();
        }
    }

    /// Live. Tells the rank's children and its script of all its gaps.
    pub(super) fn publish_gaps(&mut self) {
        let board = Role::Rank.board();
        let (files, mut all) = (&mut self.files, History::default());
        let of_script = files.script_files.iter().map(|it| &it.history);
        for history in
            files.table.files().map(|it| &it.locks.history).chain(of_script).filter(|it| !it.gaps.is_empty())
        {
            all.gaps.extend_from_slice(&history.gaps);
            all.cleared.extend(&history.cleared);
        }
        if !all.gaps.is_empty() {
            self.in_job_directory(|log| log.replace_record(&show(&name_of_gaps(log.rank)), Some(&all)));
        }
        board.set_lock_gaps(!all.gaps.is_empty());
    }

    /// Live, before any change but a write. Merely to open a file is no use of it.
    pub(crate) fn require_no_intruder_for(&mut self, call: Syscall) {
        let flags = call.open_flags();
        let is_change = flags.is_none_or(|flags| flags & libc::O_TRUNC != 0);
        self.require_no_intruder_unless(|| if is_change { named_by(call) } else { Vec::new() }, |_| false);
    }

    pub(super) fn require_no_intruder_unless(
        &mut self,
        open: impl FnOnce() -> Vec<OwnedFd>,
        is_harmless: impl Fn(&mut Self) -> bool,
    ) {
        self.review_borrowed_locks();
        let locked = self.files.table.select(|file| !file.locks.history.gaps.is_empty());
        let files = if locked.is_empty() { Vec::new() } else { open() };
        for (file, fd) in files.iter().flat_map(|file| locked.iter().map(move |&fd| (file, fd))) {
            let mut history = std::mem::take(&mut self.files.table[fd].locks.history);
            let is_cleared = |it: &_| history.cleared.contains(it);
            let (found, entry) =
                self.in_job_directory(|log| find_intruded(log, &history.gaps, file.as_fd(), is_cleared));
            if let Some(Err(reason)) =
                found.filter(|_| !is_harmless(self)).map(|(gap, at)| gap.report_use(&at))
            {
                self.recorder.halt(reason);
            }
            history.cleared.extend(entry);
            self.files.table[fd].locks.history = history;
        }
    }

    /// The same for a file that is open.
    pub(super) fn require_no_intruder_in(&mut self, fd: RawFd) {
        let is_restaged = |session: &mut Self| {
            let Found { input, at, .. } = &session.files.table[fd].found;
            let earlier = input.filter(|it| (it.id, Some(it.version)) != (at.id, version(borrow(fd))));
            earlier.is_some_and(|input| session.holds_input(borrow(fd), &input))
        };
        self.require_no_intruder_unless(|| Vec::from_iter(reopen(fd, OFlags::PATH)), is_restaged);
    }

    /// After an open or a read, live or not. A version that the rank had before a failure is not from the gap that followed.
    pub(super) fn note_read_under_locks(&mut self, fd: RawFd) {
        let table = &mut self.files.table;
        let time = time_of(table[fd].found.version);
        let is_recent =
            |history: &History| history.seen.as_ref().is_some_and(|seen| seen.moment.time <= time.0);
        // A whole second may hold a later change too.
        if !time.is_coarse() && table.files().any(|it| is_recent(&it.locks.history)) {
            let entry = entry(&table[fd].found.at, table[fd].found.version);
            for history in table.files().map(|it| &mut it.locks.history).filter(|it| is_recent(it)) {
                history.cleared.insert(entry);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn to_remove_a_directory_names_the_same_file_by_either_call() {
        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(".", home.path().join("link")).unwrap();
        let path = format!("{}/link\0", home.path().display());
        let call = Syscall { number: libc::SYS_rmdir, args: [path.as_ptr() as usize, 0, 0, 0, 0, 0] };
        for call in [call, call.with_directories()] {
            let named =
                named_by(call).into_iter().map(|it| rustix::fs::fstat(it).unwrap().st_mode & libc::S_IFMT);
            assert_eq!((call.removes_name(), Vec::from_iter(named)), (true, vec![libc::S_IFLNK]));
        }
    }
}
