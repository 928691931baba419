//! The names that a script has changed before its rank's first checkpoint, in a log in the job directory.
//!
//! A script that runs again would find what it did the first time, and might decide otherwise: `[ -e grid ] || make_grid`.
//! So a name that an earlier incarnation changed is *stale* until this one has changed it as often. A name that the
//! script made is hidden from it until it makes that again. Any other look at a stale name halts the job, and so does
//! reaching `MPI_Init` with one.
//!
//! What a file holds is judged apart from that. A script that runs again only repeats what is there, so it may look at a
//! file that it has written exactly when it has begun that anew, and has come to its end. Until then it may
//! only ask for the status (`lengths`).

use super::changes::{is_a_file, named_file};
use super::{board, halt, lengths};
use crate::files::{Log, Name, Place, flags_of, parent, path_of, second_place, show};
use crate::outage::patiently;
use crate::syscall::{Returned, Syscall, borrow, buffer, failure};
use libc::*;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Stat, StatxFlags, Timespec, Timestamps};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A script that has changed so much is not followed any further, and cannot run again.
const LONGEST: u64 = 96 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Begun,
    Failed,
    /// A directory or a link.
    Made,
    /// Or created, as `cp` does the first time.
    Emptied,
    /// By an `open`.
    Created,
    /// Through a descriptor, once or more.
    Written,
    /// A repeated write has reached the end of the file.
    Filled,
    /// In place of a path it has what `mktemp` was given.
    Seed,
    /// The script has been told that the file is shorter than this, which is its real length.
    Shortened(lengths::File, i64),
    /// A process that might be the rank next time, and so go unwatched, is about to change a file. It has no path.
    Rival,
    /// The script is about to read it while a Python beside it, which is the rank for now, shares its offset.
    ReadBeside,
}

impl Step {
    fn changes(self) -> i32 {
        i32::from(self == Step::Begun) - i32::from(self == Step::Failed)
    }
}

/// Each entry has an incarnation and an absolute path.
struct History(Vec<(u32, Step, Vec<u8>)>);

fn log_name() -> Vec<u8> {
    format!("script-{}", board().rank()).into()
}

pub fn in_job_directory<T>(action: impl Fn(&Log) -> rustix::io::Result<T>) -> T {
    patiently(|_| action(&Log::of_rank(&board())))
        .unwrap_or_else(|errno| halt(&format!("its script cannot use the job directory: {errno}")))
}

fn entry(step: Step, path: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(board().incarnation(), step, path)).expect("a Vec has room")
}

fn note(step: Step, paths: &[Vec<u8>]) {
    let _lifted = crate::lift_limits();
    let flags = OFlags::APPEND | if board().spans_hosts() { OFlags::SYNC } else { OFlags::empty() };
    in_job_directory(|log| {
        let file = log.open(&log_name(), flags)?;
        if rustix::fs::fstat(&file)?.st_size as u64 > LONGEST {
            return Ok(());
        }
        log.write(file, &Vec::from_iter(paths.iter().flat_map(|path| entry(step, path))))
    });
}

/// The first time, before the script writes to a descriptor.
pub fn note_written(fd: RawFd) {
    /// The inode that this process has noted last.
    static LAST: AtomicU64 = AtomicU64::new(0);
    if board().has_checkpoint() || named_file(fd).is_none_or(|it| LAST.swap(it.st_ino, Relaxed) == it.st_ino)
    {
        return;
    }
    note_once(Step::Written, path_of(fd));
}

/// Any number of commands may use one file.
fn note_once(step: Step, path: Vec<u8>) {
    let _lifted = crate::lift_limits();
    let (bytes, _) = in_job_directory(|log| log.read(&log_name(), LONGEST)).unwrap_or_default();
    let wanted = entry(step, &path);
    if !bytes.windows(wanted.len()).any(|part| part == wanted) {
        note(step, &[path]);
    }
}

/// Comes before any call. A Python that this process descends from really waits for it, in replay too.
fn note_read_beside_rank(call: Syscall) -> Option<()> {
    /// The rank and the inode that this process has dealt with last.
    static LAST: AtomicU64 = AtomicU64::new(0);
    let fd = match call.number {
        SYS_read | SYS_readv | SYS_preadv2 | SYS_copy_file_range | SYS_splice => call.int(0),
        SYS_lseek if call.args[1] != 0 || call.int(2) != SEEK_CUR => call.int(0),
        SYS_sendfile => call.int(1),
        _ => return None,
    };
    (board().rank_process().is_none() && !board().has_checkpoint()).then_some(())?;
    let holder = regrow_shm::RankEnd::inherited_holder()?;
    let pair = named_file(fd)?.st_ino ^ u64::from(holder) << 40;
    (LAST.load(Relaxed) != pair).then_some(())?;
    let (path, _lifted) = (path_of(fd), crate::lift_limits());
    let has_path = |it: &RawFd| super::link(holder, &format!("fd/{it}")) == path;
    let theirs = Vec::from_iter(super::sharing::descriptors(holder).filter(has_path));
    if !theirs.is_empty() && !super::descends_from(holder) {
        // One that it has opened itself has an offset of its own. Its next read may be through another.
        let own = (crate::threads::real_pid() as u32, fd);
        theirs.iter().find(|&&it| !super::sharing::are_distinct(own, (holder, it)))?;
        note_once(Step::ReadBeside, path);
    }
    LAST.store(pair, Relaxed);
    Some(())
}

/// Whether an earlier incarnation's script has.
pub fn has_read_beside_rank(path: &[u8]) -> bool {
    regrow_shm::Board::inherited().is_some_and(|board| !board.has_checkpoint())
        && History::read().tally(path, |step| (step == Step::ReadBeside).into()).0 > 0
}

pub fn note_rival() {
    if !board().has_checkpoint() {
        note(Step::Rival, &[Vec::new()]);
    }
}

pub fn note_filled(fd: RawFd) {
    if !board().has_checkpoint() && named_file(fd).is_some() {
        note(Step::Filled, &[path_of(fd)]);
    }
}

/// `getrandom` and `clock_gettime`. `mktemp` gets what it did the first time, so that it takes the same name. Any other
/// program may be making a secret.
pub fn repeat_seed(call: Syscall) -> Option<Returned> {
    (is_command(&["mktemp"]) && !board().has_checkpoint()).then_some(())?;
    let history = History::read();
    let given_to = |incarnation| {
        history.0.iter().filter(move |it| it.0 == incarnation && it.1 == Step::Seed).map(|it| &it.2)
    };
    let index = given_to(board().incarnation()).count();
    let first = (0..board().incarnation()).find_map(|earlier| given_to(earlier).nth(index));
    let (address, len, result) = match call.execute() {
        failed @ ..0 => return Some(failed),
        len if call.number == SYS_getrandom => (call.args[0], len as usize, len),
        result => (call.args[1], size_of::<timespec>(), result),
    };
    // SAFETY: the kernel has just filled so much of the caller's buffer.
    let bytes = unsafe { buffer(address, len) };
    if let Some(first) = first.filter(|first| first.len() == len) {
        bytes.copy_from_slice(first);
    }
    note(Step::Seed, &[bytes.to_vec()]);
    Some(result)
}

pub fn is_command(names: &[&str]) -> bool {
    rustix::thread::name().is_ok_and(|own| names.iter().any(|name| name.as_bytes() == own.to_bytes()))
}

impl History {
    fn read() -> History {
        let read =
            (board().incarnation() > 0).then(|| in_job_directory(|log| log.read(&log_name(), LONGEST)));
        let (bytes, is_whole) = read.flatten().unwrap_or((Vec::new(), true));
        let (mut rest, mut entries) = (&bytes[..], Vec::new());
        while let Ok((entry, after)) = postcard::take_from_bytes(rest) {
            rest = after;
            entries.push(entry);
        }
        if !is_whole || !rest.is_empty() {
            halt(
                "the script that starts it had to run again, and what it had changed the first time is not known",
            );
        }
        let history = History(entries);
        let is_rival = |entry: &(u32, Step, _)| entry.1 == Step::Rival && entry.0 < board().incarnation();
        if history.0.iter().any(is_rival) && !board().has_checkpoint() {
            halt(
                "the script that starts it had to run again, and had run two Pythons or MPI programs at once, of \
                 which the second had changed a file. Run one after the other",
            );
        }
        history
    }

    /// The most that any earlier incarnation has of a sum over its entries for `path`, and what this one has.
    fn tally(&self, path: &[u8], worth: impl Fn(Step) -> i32) -> (i32, i32) {
        let mut sums = BTreeMap::<u32, i32>::new();
        for (incarnation, step, _) in self.0.iter().filter(|entry| entry.2 == path) {
            *sums.entry(*incarnation).or_default() += worth(*step);
        }
        let own = sums.remove(&board().incarnation()).unwrap_or(0);
        (sums.into_values().max().unwrap_or(0), own)
    }

    fn is_stale(&self, path: &[u8]) -> bool {
        let (earlier, own) = self.tally(path, Step::changes);
        earlier > own
    }

    /// Whether the script's first change made this name.
    fn is_made(&self, path: &[u8]) -> bool {
        let mut changes = 0;
        self.0.iter().filter(|entry| entry.2 == path).any(|&(_, step, _)| {
            changes += step.changes();
            changes == 1 && matches!(step, Step::Made | Step::Created)
        })
    }

    /// Whether it did, and this incarnation has not come so far.
    fn is_hidden(&self, path: &[u8]) -> bool {
        self.is_made(path) && matches!(self.tally(path, Step::changes), (1.., 0))
    }

    /// Whether the file holds just what this incarnation has written to it.
    fn is_rewritten(&self, path: &[u8]) -> bool {
        let own = self.0.iter().filter(|entry| entry.0 == board().incarnation() && entry.2 == path);
        let own = Vec::from_iter(own.map(|entry| entry.1));
        let is_begun_anew = own.contains(&Step::Emptied) || self.is_made(path) && own.contains(&Step::Begun);
        let is_filled =
            own.iter().rfind(|step| matches!(step, Step::Emptied | Step::Filled)) == Some(&Step::Filled);
        let is_whole = |it: Stat| it.st_mode & S_IFMT == S_IFREG && (is_filled || it.st_size == 0);
        is_begun_anew && rustix::fs::lstat(path).is_ok_and(is_whole)
    }

    /// The names under which the script has written the file at `path`.
    fn written_as(&self, path: &[u8], status: &Stat) -> impl Iterator<Item = &[u8]> {
        let written = self.0.iter().filter(|entry| entry.1 == Step::Written).map(|entry| &entry.2[..]);
        written.filter(move |&name| name == path || is_other_name(name, status))
    }

    /// The real status of a file that this incarnation has yet to finish again, and the one that it would have had.
    fn unfinished(&self, fd: RawFd) -> Option<(Stat, Stat)> {
        let (real, path) = (named_file(fd)?, path_of(fd));
        (!self.0.is_empty() && real.st_size == 0 || self.written_as(&path, &real).next().is_some())
            .then_some(())?;
        let hollow = lengths::hollow((real.st_dev, real.st_ino))?;
        // One that is empty has kept the first run's time, unless it has been touched since.
        let is_older = (real.st_ctime, real.st_ctime_nsec) < (hollow.st_ctime, hollow.st_ctime_nsec);
        (hollow.st_size < real.st_size || real.st_size == 0 && is_older).then_some((real, hollow))
    }

    /// Comes before a look at `name`, which leads to `target`.
    fn refuse_look(&self, name: &[u8], target: Option<RawFd>, shows_contents: bool) {
        let (place, status) = (target.map(path_of), target.and_then(|fd| rustix::fs::fstat(borrow(fd)).ok()));
        for (_, step, path) in &self.0 {
            let is_meant = path == name || place.as_ref() == Some(path);
            let is_ahead = match step {
                Step::Written => {
                    shows_contents && (is_meant || status.is_some_and(|it| is_other_name(path, &it)))
                }
                _ => is_meant && self.is_stale(path),
            };
            if is_ahead && !self.is_rewritten(path) {
                refuse(path);
            }
        }
    }

    /// The log lacks what earlier incarnations did, so whatever has changed `since` the job was made may be their doing.
    fn refuse_new(&self, call: Syscall, place: Place, is_making: bool, since: Duration) {
        let name = absolute(call, place);
        let job = board().undo();
        if self.tally(&name, Step::changes).1 > 0 || name.starts_with(&job[..=parent(&job).len()]) {
            return;
        }
        let target =
            open_target(place.directory, call.path(place.argument)).map(|it| path_of(it.as_raw_fd()));
        let is_new = match is_newer(&name, since, false) {
            Some(is_new) => is_new || target.is_ok_and(|it| is_newer(&it, since, false) == Some(true)),
            // It may have been removed. `absolute` gives the root for a directory that is not there.
            None => !is_making && parent(&name) != b"/" && is_newer(parent(&name), since, true) == Some(true),
        } && is_blind();
        let words = || super::read(crate::threads::real_pid() as u32, "cmdline");
        if is_new && is_command(&["mkdir"]) && words().split(|&byte| byte == 0).any(|word| word == b"-p") {
            // That does the same whether or not the directory is there.
            note(Step::Begun, &[name]);
        } else if is_new {
            refuse_blindly(&name);
        }
    }

    /// Whether the script has made or written this name. If it has removed it too, it cannot do that again, and halts.
    fn has_put(&self, path: &[u8]) -> bool {
        self.0
            .iter()
            .any(|entry| entry.2 == path && !matches!(entry.1, Step::Begun | Step::Failed | Step::ReadBeside))
    }

    /// Whether an earlier incarnation took this step more often than this one has so far.
    fn repeats(&self, step: Step, path: &[u8]) -> bool {
        let (earlier, own) = self.tally(path, |it| (it == step).into());
        earlier > own
    }

    /// The script has had a wrong length unless it has since written all that was in the file. Python may have opened it too.
    fn refuse_unfilled(&self) {
        for (_, step, path) in self.0.iter().filter(|entry| entry.0 == board().incarnation()) {
            if let &Step::Shortened(file, len) = step
                && lengths::hollow(file).is_none_or(|it| it.st_size < len)
            {
                refuse(path);
            }
        }
    }

    /// From here on nobody is shown hollow files, so each empty one gets its time.
    fn stamp_empty_files(&self) {
        let changed = self.0.iter().filter(|it| it.0 == board().incarnation() && it.1 == Step::Begun);
        for (path, target) in changed.filter_map(|it| Some((&it.2, open_target(AT_FDCWD, &it.2).ok()?))) {
            let Some((_, hollow)) = self.unfinished(target.as_raw_fd()).filter(|it| it.0.st_size == 0) else {
                continue;
            };
            let time = Timespec { tv_sec: hollow.st_mtime, tv_nsec: hollow.st_mtime_nsec as i64 };
            in_job_directory(|log| crate::files::restamp(log, borrow(target.as_raw_fd()), path, time));
        }
    }

    fn refuse_stale(&self, is_meant: impl Fn(&[u8]) -> bool) {
        if let Some((.., path)) = self.0.iter().find(|entry| is_meant(&entry.2) && self.is_stale(&entry.2)) {
            refuse(path);
        }
    }
}

fn is_other_name(path: &[u8], of: &Stat) -> bool {
    of.st_nlink > 1
        && of.st_mode & S_IFMT == S_IFREG
        && rustix::fs::lstat(path).is_ok_and(|it| (it.st_dev, it.st_ino) == (of.st_dev, of.st_ino))
}

fn refuse(path: &[u8]) -> ! {
    halt(&format!(
        "the script that starts it had to run again, and might do something else because it had changed {} the \
         first time. Do that before `regrow run`",
        show(path)
    ))
}

/// Only what depends on the answer waits for it.
fn is_blind() -> bool {
    while board().are_marks_awaited() {
        let _ = rustix::thread::nanosleep(&Duration::from_millis(5).try_into().expect("it is short"));
    }
    board().blind_since().is_some()
}

fn refuse_blindly(path: &[u8]) -> ! {
    halt(&format!(
        "the script that starts it had to run again, and this machine's job directory does not show whether it had \
         changed {} the first time. Share the job directory",
        show(path)
    ))
}

/// `None` if there is no such name. A directory counts from its birth, unless its `entries` are meant.
fn is_newer(path: &[u8], since: Duration, entries: bool) -> Option<bool> {
    let wanted = StatxFlags::TYPE | StatxFlags::CTIME | StatxFlags::BTIME;
    let status =
        rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC, wanted).ok()?;
    let has_birth = status.stx_mask & StatxFlags::BTIME.bits() != 0;
    let is_directory = u32::from(status.stx_mode) & S_IFMT == S_IFDIR;
    let time = if is_directory && has_birth && !entries { status.stx_btime } else { status.stx_ctime };
    Some(Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec) >= since && is_a_file(&[path, b"/"].concat()))
}

fn absolute(call: Syscall, place: Place) -> Vec<u8> {
    in_job_directory(|_| Name::of(place.directory, call.path(place.argument))).path()
}

/// Whether the `open` that is about to empty a file did so the first time, after which the file was written.
pub fn has_emptied_before(call: Syscall, place: Place) -> bool {
    History::read().repeats(Step::Emptied, &absolute(call, place))
}

/// Call in `MPI_Init`.
pub fn require_same_changes() {
    if regrow_shm::Board::inherited().is_some_and(|board| !board.has_checkpoint()) {
        let history = History::read();
        history.refuse_stale(|_| true);
        history.refuse_unfilled();
        history.stamp_empty_files();
    }
}

/// A wrong length may have made the script end without the program.
pub fn before_end_of_process() {
    let is_first = board().first_process().is_none_or(|first| first == crate::threads::real_pid() as u32);
    if is_first && !board().has_checkpoint() {
        History::read().refuse_unfilled();
    }
}

/// Surrounds a call by a script. `answer` gives its result, if it has made the call.
pub fn follow(
    call: Syscall,
    place: Option<Place>,
    answer: impl FnOnce(Syscall) -> Option<Returned>,
) -> Option<Returned> {
    note_read_beside_rank(call);
    // Opening a file to read and write it has counted as a change, and not as a look.
    let asks_for_end = call.number == SYS_lseek && call.int(2) > SEEK_CUR;
    let reads_own = (asks_for_end || matches!(call.number, SYS_read | SYS_pread64 | SYS_readv))
        && super::is_repeating()
        && crate::undoing::calls::is_writable(call.int(0));
    let is_status = is_stat(call) && super::is_repeating();
    if place.is_none() && call.number != SYS_getdents64 && !reads_own && !is_status
        || board().has_checkpoint()
    {
        return answer(call);
    }
    if is_status && place.is_none_or(|place| call.path(place.argument).is_empty()) {
        if named_file(call.int(0)).is_none() {
            return answer(call);
        }
        // Nearly every program asks this of its output, only to learn what kind of file that is.
        let is_heeded = call.int(0) == STDIN_FILENO && is_command(&["stat", "wc"]);
        return look(call, &History::read(), b"", Some(call.int(0)), is_heeded, answer);
    }
    let appends = || rustix::fs::fcntl_getfl(borrow(call.int(0))).is_ok_and(|it| it.contains(OFlags::APPEND));
    if reads_own && asks_for_end && appends() {
        return seek_to_append(call).or_else(|| answer(call));
    } else if reads_own {
        named_file(call.int(0)).inspect(|_| History::read().refuse_look(b"", Some(call.int(0)), true));
        return answer(call);
    }
    let Some(place) = place else {
        let directory = || path_of(call.int(0));
        if board()
            .blind_since()
            .is_some_and(|since| is_newer(&directory(), since, true) == Some(true) && is_blind())
        {
            refuse_blindly(&directory());
        }
        return list(call, &History::read()).or_else(|| answer(call));
    };
    if call.path(place.argument).is_empty() || !is_a_file(call.path(place.argument)) {
        // A name such as `/dev/stdout` may lead to a file all the same.
        let is_read = flags_of(call, place).is_some_and(|it| it & (O_ACCMODE | O_CREAT | O_TRUNC) == 0);
        let target = (is_status || is_read && super::is_repeating())
            .then(|| open_target(place.directory, call.path(place.argument)).ok());
        return match target.flatten().filter(|it| named_file(it.as_raw_fd()).is_some()) {
            Some(target) => look(call, &History::read(), b"", Some(target.as_raw_fd()), true, answer),
            None => answer(call),
        };
    }
    let (flags, history) = (flags_of(call, place), History::read());
    let is_change = match call.number {
        SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_link | SYS_linkat | SYS_symlink
        | SYS_symlinkat | SYS_unlink | SYS_unlinkat | SYS_rmdir | SYS_rename | SYS_renameat
        | SYS_renameat2 | SYS_truncate => true,
        _ => flags.is_some_and(|flags| flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0),
    };
    if let Some(since) = board().blind_since() {
        let removes = matches!(
            call.number,
            SYS_unlink | SYS_unlinkat | SYS_rmdir | SYS_rename | SYS_renameat | SYS_renameat2
        );
        history.refuse_new(call, place, is_change && !removes, since);
    }
    let name = (!history.0.is_empty()).then(|| absolute(call, place));
    let is_hidden = name.as_ref().is_some_and(|name| history.is_hidden(name));
    let needs_name = matches!(call.number, SYS_unlink | SYS_unlinkat | SYS_rmdir | SYS_truncate)
        || flags.is_some_and(|flags| flags & O_CREAT == 0);
    if is_hidden && (needs_name || !is_change) {
        return Some(failure(ENOENT));
    } else if is_change {
        // The file is there from the first time, when this made it.
        let made = match flags.filter(|flags| is_hidden && flags & O_EXCL != 0) {
            Some(flags) => call.with(place.argument + 1, (flags & !O_EXCL) as usize),
            None => call,
        };
        return Some(change(call, place, &history, || answer(made).unwrap_or_else(|| made.execute())));
    }
    // `cp` only chooses how to open its target. If it leaves that alone, the name stays stale.
    if let Some(name) = name.filter(|_| !is_command(&["cp"])) {
        let target = open_target(place.directory, call.path(place.argument)).ok();
        let shows_contents = flags.is_some() || is_stat(call) && !is_command(&["chmod", "chgrp", "ln"]);
        if shows_contents && flags.is_none() {
            return look(call, &history, &name, target.as_ref().map(AsRawFd::as_raw_fd), true, answer);
        }
        history.refuse_look(&name, target.as_ref().map(AsRawFd::as_raw_fd), shows_contents);
    }
    answer(call)
}

/// A seek to the end through a descriptor for appending, which `fopen` makes unasked. `None` if the real end will do.
fn seek_to_append(call: Syscall) -> Option<Returned> {
    // These make no use of the answer.
    let status = named_file(call.int(0)).filter(|_| !is_command(&["tee", "awk", "gawk", "mawk"]))?;
    let (history, path) = (History::read(), path_of(call.int(0)));
    let unfinished = history.unfinished(call.int(0)).filter(|it| it.0.st_size > 0 && call.int(2) == SEEK_END);
    let Some((real, hollow)) = unfinished else {
        // That the script has yet to open the file again as often as the first time does not change its length.
        if history.written_as(&path, &status).any(|name| !history.is_rewritten(name)) {
            refuse(&path);
        }
        return None;
    };
    note(Step::Shortened((real.st_dev, real.st_ino), real.st_size), &[path]);
    Some(
        call.with(1, call.args[1].wrapping_add(hollow.st_size as usize)).with(2, SEEK_SET as usize).execute(),
    )
}

fn is_stat(call: Syscall) -> bool {
    matches!(call.number, SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat | SYS_statx)
}

/// Makes a call that shows the status or the contents of `target`. If it `is_heeded`, the job halts rather than mislead it.
fn look(
    call: Syscall,
    history: &History,
    name: &[u8],
    target: Option<RawFd>,
    is_heeded: bool,
    answer: impl FnOnce(Syscall) -> Option<Returned>,
) -> Option<Returned> {
    let unfinished = target.filter(|_| is_stat(call)).and_then(|fd| history.unfinished(fd));
    if is_heeded {
        history.refuse_look(name, target, unfinished.is_none());
    }
    let Some((real, hollow)) = unfinished else { return answer(call) };
    let file = (real.st_dev, real.st_ino);
    if is_heeded && real.st_size > 0 {
        note(Step::Shortened(file, real.st_size), &Vec::from_iter(target.map(path_of)));
    }
    let result = answer(call).unwrap_or_else(|| call.execute());
    if result == 0 {
        lengths::show(call, file, &hollow);
    }
    Some(result)
}

/// `getdents64`, without the names that are hidden.
fn list(call: Syscall, history: &History) -> Option<Returned> {
    let directory = (!history.0.is_empty()).then(|| path_of(call.int(0)))?;
    history.refuse_stale(|path| parent(path) == directory && !history.has_put(path));
    let paths = history.0.iter().map(|entry| &entry.2[..]);
    Some(list_without(call, paths.filter(|path| parent(path) == directory && history.is_hidden(path))))
}

/// The same for some paths in the directory.
pub fn list_without<'a>(call: Syscall, hidden: impl Iterator<Item = &'a [u8]>) -> Returned {
    let hidden = Vec::from_iter(hidden.filter_map(|path| path.rsplit(|&byte| byte == b'/').next()));
    list_unless(call, |name| hidden.contains(&name))
}

pub fn list_unless(call: Syscall, is_hidden: impl Fn(&[u8]) -> bool) -> Returned {
    /// Where an entry has its length and its name.
    const ENTRY: (usize, usize) = (16, 19);
    loop {
        let result = call.execute();
        let Ok(len @ 1..) = usize::try_from(result) else { return result };
        // SAFETY: the kernel has just filled so much of the caller's buffer.
        let entries = unsafe { buffer(call.args[1], len) };
        let (mut at, mut kept) = (0, 0);
        while at < len {
            let end =
                at + usize::from(u16::from_ne_bytes([entries[at + ENTRY.0], entries[at + ENTRY.0 + 1]]));
            if entries[at + ENTRY.1..end].split(|&byte| byte == 0).next().is_none_or(|it| !is_hidden(it)) {
                entries.copy_within(at..end, kept);
                kept += end - at;
            }
            at = end;
        }
        if kept > 0 {
            return kept as Returned;
        }
    }
}

fn change(call: Syscall, place: Place, history: &History, make: impl FnOnce() -> Returned) -> Returned {
    let moved_to = second_place(call).filter(|_| !matches!(call.number, SYS_link | SYS_linkat));
    let paths = Vec::from_iter([Some(place), moved_to].into_iter().flatten().map(|it| absolute(call, it)));
    let (stale, is_mkdir) =
        (paths.iter().find(|path| history.is_stale(path)), matches!(call.number, SYS_mkdir | SYS_mkdirat));
    let is_making = is_mkdir || matches!(call.number, SYS_symlink | SYS_symlinkat | SYS_link | SYS_linkat);
    let (flags, found) =
        (flags_of(call, place), open_target(place.directory, call.path(place.argument)).map(drop));
    // `mkdir -p` tries every directory on its way.
    if is_mkdir && stale.is_none() && found.is_ok() {
        return make();
    }
    note(Step::Begun, &paths);
    let mut result = make();
    // A link that the script would now make to something else is not the one that is there.
    let file = |at: Place| in_job_directory(|_| Name::of(at.directory, call.path(at.argument))).file;
    let is_same = || match second_place(call) {
        _ if is_mkdir => true,
        Some(source) => file(source) == file(place),
        None => rustix::fs::readlink(&paths[0][..], Vec::new()).is_ok_and(|it| it.as_bytes() == call.path(0)),
    };
    if is_making && result == failure(EEXIST) && history.repeats(Step::Made, &paths[0]) && is_same() {
        result = 0;
    }
    // The files that the script writes again get new times, so what it makes again must too, to keep their order.
    if result >= 0 && history.is_hidden(&paths[0]) {
        let is_own = is_mkdir || matches!(call.number, SYS_symlink | SYS_symlinkat);
        is_own.then_some(&paths[0][..]).into_iter().chain([parent(&paths[0])]).for_each(touch);
    }
    if result < 0 {
        stale.inspect(|path| refuse(path));
        note(Step::Failed, &paths);
    } else if is_making {
        note(Step::Made, &paths);
    } else if let Some(flags) = flags {
        if found == Err(rustix::io::Errno::NOENT) {
            note(Step::Created, &paths);
        }
        if flags & (O_TRUNC | O_EXCL) != 0 {
            note(Step::Emptied, &paths);
            lengths::begin(result as RawFd);
        } else if history.is_hidden(&paths[0])
            && named_file(result as RawFd).is_some_and(|it| it.st_size == 0)
        {
            lengths::begin(result as RawFd);
        }
    }
    result
}

fn touch(path: &[u8]) {
    let time = |tv_nsec| Timespec { tv_sec: 0, tv_nsec };
    let times = Timestamps { last_access: time(UTIME_NOW), last_modification: time(UTIME_NOW) };
    let _ = rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW);
}

fn open_target(directory: RawFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let directory = if directory < 0 { CWD } else { borrow(directory) };
    rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}
