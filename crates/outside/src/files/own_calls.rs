//! File calls that a rank makes by `syscall` instructions of its own, on a path or on a descriptor that it opened so.
//!
//! These are not recorded: programs use them to get past the C library, often with arguments that differ in each
//! incarnation. So a successor makes them again. To write over a file again, without looking at it, gives the same file,
//! unless a recorded call has changed it too, or it holds anything but what such calls have left (`own_contents`).
//! Any other change halts the job if the file may be *ahead*, which is to have been changed since the checkpoint.
//! So does a call that would bring back a name or a mode which a predecessor's call had left (`own_marks`).
//!
//! Nothing here enters a session, so that no checkpoint comes between two such calls that did not before.

use super::claims::{Action, Claim, Log, Tick};
use super::location::{Location, path_of};
use super::own_marks::{self, Marks, Repeated};
use super::{Name, flags_of, own_contents, second_place, show};
use crate::outage::patiently;
use crate::script::{is_a_file, named_file};
use crate::syscall::{Returned, Syscall, borrow};
use crate::undoing::calls::changed_through_descriptor;
use crate::{route, threads};
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Statx, StatxFlags};
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// By how many seconds the calendars of a machine and a file server may differ.
const SKEW: i64 = 60;

/// Its length, and when it was last written.
type Version = (u64, i64, u32);

#[derive(Default)]
struct File {
    /// At the latest capture before which the rank had changed it.
    version: Option<Version>,
    /// This incarnation has found that it is not ahead, or has emptied it.
    is_level: bool,
    is_changed_since_capture: bool,
    was_read_ahead: bool,
    /// This incarnation has found in it only what its predecessors' own calls had left.
    is_vouched_for: bool,
}

struct Files {
    by_path: BTreeMap<Vec<u8>, File>,
    /// From the first checkpoint that was gone back to until the latest restart, in seconds since 1970.
    lost: Option<(i64, i64)>,
    /// The directory of the claims, and their clock, at a capture that is no later than that checkpoint.
    captured: Option<(Vec<u8>, Tick)>,
    /// Until it has, its captures do without the job directory.
    has_overwritten: bool,
    marks: Marks,
}

static FILES: Mutex<Files> = Mutex::new(Files {
    by_path: BTreeMap::new(),
    lost: None,
    captured: None,
    has_overwritten: false,
    marks: Marks::NONE,
});
static IS_RESTARTED: AtomicBool = AtomicBool::new(false);
/// One bit for each descriptor that such a call has opened. The C library's calls on it are not recorded either.
static OPENED: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; 1024];
/// Once one of those has been copied, any descriptor that is not recorded may be such a copy.
static HAS_COPIED: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Look,
    Overwrite,
    /// It has just been emptied or created.
    Empty,
    /// To do it twice is not the same as to do it once.
    Other,
}

/// Whether the call has to be diverted.
pub fn concerns(number: i64) -> bool {
    let call = Syscall { number, args: [0; 6] };
    route::takes_descriptor(call)
        || route::changes_memory(call)
        || matches!(number, SYS_open | SYS_openat | SYS_creat | SYS_truncate | SYS_unlink | SYS_unlinkat)
        || matches!(number, SYS_rename | SYS_renameat | SYS_renameat2)
        || own_marks::is_for_a_name(number)
        || own_marks::sets_mode(number)
}

/// The call's result, if it has been made.
pub fn make(call: Syscall) -> Option<Returned> {
    let Some(place) = route::place_of(call) else {
        before_descriptor(call, |_| true);
        return None;
    };
    if [Some(place), second_place(call)].into_iter().flatten().any(|it| is_bad_path(call.args[it.argument])) {
        return Some(call.execute());
    }
    // A signal handler may have interrupted the allocator, and could then neither keep a block nor free an older one.
    let deed = (!threads::is_inside()).then(|| with_files(|files| files.marks.before(call, place)));
    let deed = deed.and_then(|it| it.unwrap_or_else(|Repeated(path)| refuse_change(&path)));
    let is_for_a_file = !own_marks::is_for_a_name(call.number) && !own_marks::sets_mode(call.number);
    let result = is_for_a_file.then(|| make_by_path(call, place)).flatten().unwrap_or_else(|| call.execute());
    if let Some(deed) = deed.filter(|_| result >= 0) {
        with_files(|files| files.marks.after(deed));
    }
    Some(result)
}

/// Whether to read a path at `address` would kill the rank, where the kernel only fails the call.
fn is_bad_path(address: usize) -> bool {
    let probe = Syscall { number: SYS_faccessat, args: [-1i32 as usize, address, F_OK as usize, 0, 0, 0] };
    probe.execute_for_regrow() == -(EFAULT as Returned)
}

fn make_by_path(call: Syscall, place: super::Place) -> Option<Returned> {
    let at = |place: super::Place, follows: bool, how: Use| {
        let directory = if place.directory < 0 { CWD } else { borrow(place.directory) };
        let flags = OFlags::PATH | OFlags::CLOEXEC | if follows { OFlags::empty() } else { OFlags::NOFOLLOW };
        if let Ok(file) = rustix::fs::openat(directory, call.path(place.argument), flags, Mode::empty()) {
            note(file.as_raw_fd(), how, call);
        }
    };
    let Some(flags) = flags_of(call, place) else {
        let is_truncation = call.number == SYS_truncate;
        at(place, is_truncation, if is_truncation { Use::Overwrite } else { Use::Other });
        let exchanges = call.number == SYS_renameat2 && call.args[4] as u32 & RENAME_EXCHANGE != 0;
        if let Some(to) = second_place(call) {
            at(to, false, if exchanges { Use::Other } else { Use::Overwrite });
        }
        return None;
    };
    let empties = flags & (O_TRUNC | O_PATH) == O_TRUNC;
    if empties {
        at(place, true, Use::Overwrite);
    }
    let is_missing = || {
        let directory = if place.directory < 0 { CWD } else { borrow(place.directory) };
        rustix::fs::statat(directory, call.path(place.argument), AtFlags::empty()).is_err()
    };
    let creates = flags & O_CREAT != 0 && IS_RESTARTED.load(Relaxed) && is_missing();
    let opened = call.execute();
    if let Some((word, bit)) = bit_of(opened as RawFd) {
        word.fetch_or(bit, Relaxed);
        if empties || creates {
            note(opened as RawFd, Use::Empty, call);
        }
    }
    Some(opened)
}

/// Comes before each of the C library's calls that take a descriptor.
pub fn before_library_call(call: Syscall) {
    let is_own =
        |fd| is_opened(fd) && super::is_unrecorded(fd) && threads::is_rank() && !threads::is_inside();
    if [0, 1, 2, 4].into_iter().any(|index| is_opened(call.int(index))) {
        before_descriptor(call, is_own);
    }
}

fn is_opened(fd: RawFd) -> bool {
    bit_of(fd).is_some_and(|(word, bit)| word.load(Relaxed) & bit != 0 || HAS_COPIED.load(Relaxed))
}

fn bit_of(fd: RawFd) -> Option<(&'static AtomicU64, u64)> {
    Some((OPENED.get(usize::try_from(fd).ok()? / 64)?, 1 << (fd % 64)))
}

fn before_descriptor(call: Syscall, is_own: impl Fn(RawFd) -> bool) {
    let read = match call.number {
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_fstat => Some(0),
        SYS_copy_file_range | SYS_splice => Some(0),
        SYS_lseek if call.int(2) > SEEK_CUR => Some(0),
        SYS_sendfile => Some(1),
        SYS_mmap if call.int(3) & MAP_ANONYMOUS == 0 => Some(4),
        _ => None,
    };
    if let Some(fd) = read.map(|index| call.int(index)).filter(|&fd| IS_RESTARTED.load(Relaxed) && is_own(fd))
    {
        note(fd, Use::Look, call);
    }
    if let Some((fd, range)) = changed_through_descriptor(call).filter(|&(fd, _)| is_own(fd)) {
        note(fd, if range.is_empty() { Use::Other } else { Use::Overwrite }, call);
    }
    let copies = matches!(call.number, SYS_dup | SYS_dup2 | SYS_dup3)
        || call.number == SYS_fcntl && matches!(call.int(1), F_DUPFD | F_DUPFD_CLOEXEC);
    if copies && is_opened(call.int(0)) && is_own(call.int(0)) && named_file(call.int(0)).is_some() {
        HAS_COPIED.store(true, Relaxed);
    }
    if call.number == SYS_close
        && let Some((word, bit)) = bit_of(call.int(0)).filter(|_| is_own(call.int(0)))
    {
        word.fetch_and(!bit, Relaxed);
    }
}

fn status_of(directory: BorrowedFd, path: &[u8]) -> Option<Statx> {
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    let status = rustix::fs::statx(directory, path, AtFlags::EMPTY_PATH, wanted).ok()?;
    (u32::from(status.stx_mode) & S_IFMT == S_IFREG && status.stx_nlink > 0).then_some(status)
}

fn version_of(status: &Statx) -> Version {
    (status.stx_size, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec)
}

/// Signals are blocked meanwhile, since a handler may make such a call too, and a capture parks threads by one.
fn with_files<T>(action: impl FnOnce(&mut Files) -> T) -> T {
    let set_mask = |mask: u64| {
        let mut old = 0u64;
        let args = [SIG_SETMASK as usize, &raw const mask as usize, &raw mut old as usize, 8, 0, 0];
        Syscall { number: SYS_rt_sigprocmask, args }.execute_for_regrow();
        old
    };
    let old = set_mask(u64::MAX);
    let result = action(&mut FILES.lock().unwrap());
    set_mask(old);
    result
}

fn note(fd: RawFd, how: Use, call: Syscall) {
    let Some(status) = (fd >= 0).then(|| status_of(borrow(fd), b"")).flatten() else { return };
    let path = path_of(fd);
    let allows = |files: &mut Files| {
        let is_repeated =
            matches!(how, Use::Overwrite | Use::Other) && files.may_have_changed(&path, &status);
        let is_ahead = files.is_ahead(&path, &status);
        files.allows(&path, &status, how) && !(is_repeated && files.may_undo_a_change(fd, &path, is_ahead))
    };
    if !is_a_file(&path) {
        return;
    } else if !with_files(allows) {
        refuse_change(&path);
    }
    if how != Use::Look {
        own_contents::before_change(fd, status.stx_size, call);
    }
}

fn refuse_change(path: &[u8]) -> ! {
    let reason = format!(
        "it was about to change {} by a `syscall` instruction of its own, which is not recorded, and may have \
             made that change before it was restarted. Use the C library",
        show(path)
    );
    crate::script::halt_by(&Board(borrow(fd::BOARD)), &reason)
}

impl Files {
    fn is_ahead(&self, path: &[u8], status: &Statx) -> bool {
        let has_version = self.by_path.get(path).is_some_and(|file| file.version.is_some());
        (status.stx_size > 0 || has_version) && self.may_have_changed(path, status)
    }

    fn may_have_changed(&self, path: &[u8], status: &Statx) -> bool {
        let Some((since, until)) = self.lost else { return false };
        let is_new = status.stx_mask & STATX_BTIME != 0 && status.stx_btime.tv_sec > until + SKEW;
        match self.by_path.get(path) {
            _ if is_new => false,
            Some(File { is_level: true, .. }) => false,
            Some(File { version: Some(version), .. }) => *version != version_of(status),
            _ => status.stx_ctime.tv_sec >= since - SKEW,
        }
    }

    /// Whether a recorded call has changed the file or its name since the checkpoint, or anybody else has. Replay will not make that again.
    fn may_undo_a_change(&mut self, fd: RawFd, path: &[u8], is_ahead: bool) -> bool {
        let file = self.by_path.entry(path.to_vec()).or_default();
        if is_ahead && !std::mem::replace(&mut file.is_vouched_for, true) && own_contents::may_be_anothers(fd)
        {
            return true;
        }
        let log = Log::of_rank(&Board(borrow(fd::BOARD)));
        let since = self.captured.as_ref().filter(|it| it.0 == log.directory).map_or(0, |it| it.1);
        let claim = || Location::of(borrow(fd)).map(|at| Claim::whole(at.key(), Action::Write));
        let name = || Name::of(AT_FDCWD, path).map(|name| name.claim(Action::MakeName));
        patiently(|_| log.is_claimed(&[claim()?, name()?], since)) != Ok(false)
    }

    fn allows(&mut self, path: &[u8], status: &Statx, how: Use) -> bool {
        let is_ahead = how != Use::Empty && self.is_ahead(path, status);
        if how == Use::Look && !is_ahead {
            return true;
        }
        let overwrites = how == Use::Overwrite;
        self.has_overwritten |= overwrites;
        let file = self.by_path.entry(path.to_vec()).or_default();
        file.was_read_ahead |= how == Use::Look;
        file.is_level = !is_ahead;
        file.is_changed_since_capture |= !is_ahead;
        !is_ahead || how == Use::Look || overwrites && !file.was_read_ahead
    }
}

/// Call before a capture. A change that another thread makes after this can only make the file seem ahead.
pub fn note_versions() {
    with_files(|files| {
        files.marks.note_capture();
        if files.lost.is_none() && files.has_overwritten {
            let mut log = Log::of_rank(&Board(borrow(fd::BOARD)));
            files.captured = log.tick(false).ok().map(|tick| (log.directory, tick));
        }
        files.by_path.retain(|path, file| {
            !std::mem::take(&mut file.is_changed_since_capture) || {
                file.version = status_of(CWD, path).as_ref().map(version_of);
                file.version.is_some()
            }
        });
    });
}

/// Call as a later incarnation begins. Its checkpoint is from `since`, in seconds since 1970.
pub fn note_restart(since: i64) {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::RealtimeCoarse).tv_sec;
    IS_RESTARTED.store(true, Relaxed);
    with_files(|files| {
        files.marks.note_restart();
        files.lost = Some((files.lost.map_or(since, |lost| lost.0.min(since)), now));
        files.by_path.values_mut().for_each(|file| (file.is_level, file.is_vouched_for) = (false, false));
    });
}
