//! Calls that name a file: which of them are recorded, and which module deals with each.
//!
//! All are, whatever the file is called, except for reading the operating system and looking at devices.

use super::ask::Asked;
use super::table::is_listed;
use super::turns::{self, Ask};
use super::{open, refuse};
use crate::pipes;
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::paths::{components, is_within, show};
use regrow_sys::{Op, Place, Returned, Syscall};
use regrow_threads as threads;
use regrow_threads::Patience;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// Libraries read these on first use, in whichever thread that happens to be, so one sequence of receipts cannot hold it.
const SYSTEM: [&[u8]; 17] = [
    b"/usr/lib",
    b"/usr/lib32",
    b"/usr/lib64",
    b"/usr/libexec",
    b"/usr/share",
    b"/usr/bin",
    b"/usr/include",
    b"/usr/local/lib",
    b"/usr/local/lib64",
    b"/usr/local/libexec",
    b"/usr/local/share",
    b"/lib",
    b"/lib64",
    b"/bin",
    b"/etc",
    b"/proc/sys",
    SSSD,
];
/// Where the name service keeps the caches that its clients map.
pub(super) const SSSD: &[u8] = b"/var/lib/sss";
/// Exceptions: these tell one machine, or one moment, from another.
const TELLING: [&[u8]; 5] =
    [b"/etc/hostname", b"/etc/machine-id", b"/proc/sys/kernel/random", b"/dev/urandom", b"/dev/random"];
/// These describe the process as it really is, and replay must see that too.
const OWN: [&[u8]; 4] = [b"/proc/self/maps", b"/proc/self/fd", b"/proc/self/fdinfo", b"/proc/self/task"];
const ACCELERATORS: [&[u8]; 4] = [b"/dev/nvidia", b"/dev/dri/", b"/dev/kfd", b"/dev/infiniband/"];

pub fn is_in_system(path: &[u8]) -> bool {
    is_within(path, &SYSTEM)
}

/// The descriptor at which a path starts, and the rest of it. For one that starts at the root there is none.
pub(super) fn origin(call: &Syscall, place: Place) -> (Option<RawFd>, &[u8]) {
    let path = call.path(place.argument);
    if !path.starts_with(b"/") {
        return (Some(place.directory), path);
    }
    let parts: Vec<&[u8]> = components(path).take(5).collect();
    let number = |digits| str::from_utf8(digits).ok()?.parse().ok();
    let (fd, used) = match parts[..] {
        [b"dev", b"stdin", ..] => (Some(0), 2),
        [b"dev", b"stdout", ..] => (Some(1), 2),
        [b"dev", b"stderr", ..] => (Some(2), 2),
        [b"dev", b"fd", digits, ..] => (number(digits), 3),
        [b"proc", b"self" | b"thread-self", b"fd", digits, ..] => (number(digits), 4),
        [b"proc", b"self" | b"thread-self", b"cwd", ..] => (Some(AT_FDCWD), 3),
        _ => (None, 0),
    };
    let rest =
        parts.get(used).map_or(&[][..], |next| &path[next.as_ptr() as usize - path.as_ptr() as usize..]);
    (fd, if fd.is_some() { rest } else { path })
}

/// The descriptor whose own file a path stands for, as `/proc/self/fd/3` does.
pub fn descriptor_named(call: Syscall, place: Place) -> Option<RawFd> {
    let (fd, rest) = origin(&call, place);
    fd.filter(|_| rest.is_empty())
}

fn is_recorded(call: Syscall, place: Place, is_change: bool) -> bool {
    let (origin, path) = origin(&call, place);
    let starts = |places: &[&[u8]]| is_within(path, places);
    let has_part = |wanted: &[u8]| path.split(|&byte| byte == b'/').any(|part| part == wanted);
    match origin {
        // Every relative path is recorded, so the working directory must be known wherever it is.
        _ if has_part(b"..") || call.number == SYS_chdir => true,
        Some(fd) if fd == AT_FDCWD || is_listed(fd) => true,
        // It is a pipe, or a directory of the system's.
        Some(_) => is_change && !path.is_empty(),
        // LLVM's and Intel's OpenMP look for a second copy of themselves there, and can cope with whatever they find.
        None if path.starts_with(b"/dev/shm/__KMP_REGISTERED_LIB_") => false,
        None if starts(&[b"/dev/shm", b"/proc/self/root"]) => true,
        // What is opened relative to one of these may be recorded.
        None if starts(&[b"/dev", b"/sys", b"/proc"]) && components(path).count() == 1 => true,
        None if starts(&TELLING) => threads::is_recorded_thread(),
        None if starts(&OWN) || starts(&[b"/dev", b"/sys"]) => false,
        // Python fills its caches if it finds them empty, and what it finds there is not recorded.
        None if is_in_system(path) => is_change && !starts(&[b"/proc"]) && !has_part(b"__pycache__"),
        None if starts(&[b"/proc"]) => !is_change && threads::is_recorded_thread(),
        None => true,
    }
}

/// Whether the path leads through another process, which may have another number by the time that it is used.
fn is_through_process(path: &[u8]) -> bool {
    let parts: Vec<&[u8]> = path.split(|&byte| byte == b'/').take(5).collect();
    matches!(parts[..], [b"", b"proc", [b'0'..=b'9', ..], b"fd" | b"cwd" | b"root", [_, ..]])
}

fn is_change(call: Syscall) -> bool {
    call.number == SYS_chdir || call.changes_by_path()
}

pub(super) fn is_recorded_change(call: Syscall, place: Place) -> bool {
    is_change(call) && is_recorded(call, place, true)
}

pub fn on_path(call: Syscall, place: Place) -> Option<Returned> {
    let (path, flags) = (call.path(place.argument), call.open_flags());
    if !matches!(call.op(), Op::Look { .. }) && is_through_process(path) {
        return refuse("opening a file through another process in /proc", rustix::io::Errno::ACCESS);
    } else if !is_recorded(call, place, is_change(call)) {
        if flags.is_some() && ACCELERATORS.iter().any(|prefix| path.starts_with(prefix)) {
            warn_of_device(path);
        } else if flags.is_some() && pipes::has_copied() && open::leads_to_tee(call, place) {
            let opened = call.execute();
            pipes::copy_to_logs(opened as RawFd);
            return Some(opened);
        } else if flags.is_some() {
            require_same_in_replay(path);
        }
        return None;
    }
    turns::enter(Ask::Path(place.directory, path), |session| {
        if crate::undoing::redirects::is_outdated() {
            return crate::undoing::redirects::FOLLOW_AGAIN;
        }
        if !threads::is_recorded_thread() {
            session.warn_of_thread(&show(path));
        }
        let second = call.second_place();
        let fds = [Some(place), second].map(|place| origin(&call, place?).0);
        for place in call.places() {
            if let (Some(fd), rest) = origin(&call, place)
                && rest.split(|&byte| byte == b'/').any(|part| part == b"..")
            {
                session.refuse_to_leave_stand_in(fd);
            }
        }
        let paths = Vec::from_iter(call.places().map(|place| call.path(place.argument))).join(&0);
        let arguments = [paths, vec![0], call.operands()].concat();
        let asked = Asked { question: Question::new(call.number, &arguments), fds };
        // Replay asks by the program's names, whichever the files have here.
        let mut aliases = Vec::new();
        let call = super::inventory::with_aliases(call, &mut aliases);
        let attempt = || match call.op() {
            Op::Look { filled, .. } => session.ask(call, asked, filled),
            Op::Open { flags, .. } => session.open(call, flags, asked),
            Op::Enter(_) => session.change_directory(Some(call), asked),
            Op::Move { from, to, flags } => session.rename(call, [from, to], flags, asked),
            Op::Remove { .. } => session.remove_name(call, place, asked),
            Op::Make(..) | Op::Link { .. } => session.make_name(call, place, second, asked),
            _ if session.is_scratch(descriptor_named(call, place)) => call.execute(),
            _ => session.edit(call, asked),
        };
        std::iter::repeat_with(attempt)
            .find(|&result| result != super::pinned::LOOK_AGAIN)
            .expect("it has no end")
    })
}

/// When the rank started or was last captured, in nanoseconds since 1970.
static CAPTURED_AT: AtomicI64 = AtomicI64::new(0);
static MAY_BE_IN_REPLAY: AtomicBool = AtomicBool::new(false);

/// A replay would begin at `time`.
pub fn note_beginning_of_replay(time: std::time::Duration) {
    CAPTURED_AT.store(time.as_nanos() as i64, Relaxed);
}

/// This process has been restarted or restored.
pub fn expect_replay() {
    MAY_BE_IN_REPLAY.store(true, Relaxed);
    HAS_FORBIDDEN_MOVES.store(false, Relaxed);
}

/// The rank is about to open a file whose contents are not recorded. Each machine writes its own `/etc` as it runs.
fn require_same_in_replay(path: &[u8]) {
    if !MAY_BE_IN_REPLAY.load(Relaxed) || !is_in_system(path) || is_within(path, &[b"/etc", b"/proc", SSSD]) {
        return;
    }
    let is_newer = |status: rustix::fs::Stat| {
        let modified = super::file_times::FileTime::new(status.st_mtime, status.st_mtime_nsec as u32).end();
        status.st_mode & S_IFMT == S_IFREG && modified.as_nanos() as i64 > CAPTURED_AT.load(Relaxed) + 1
    };
    if components(path).any(|part| part == b"__pycache__") || !rustix::fs::stat(path).is_ok_and(is_newer) {
        return;
    }
    Session::enter(Patience::Brief, |session| {
        if session.recorder.is_in_replay() {
            session.recorder.halt(format!(
                "{} has changed since its checkpoint, so replay may read other bytes there. Keep a job's files \
                 outside the operating system's directories",
                show(path)
            ));
        }
        MAY_BE_IN_REPLAY.store(false, Relaxed);
    });
}

/// There once a rank has changed a file of the system's.
const SYSTEM_CHANGED: &[u8] = b"system-changed";
/// Whether this incarnation has told its daemon of that.
static HAS_FORBIDDEN_MOVES: AtomicBool = AtomicBool::new(false);

impl Session<'_> {
    /// Replay reads the system again, which is right only if the job leaves that as it is.
    pub(super) fn note_if_in_system(&mut self, changed: &[u8]) {
        if is_in_system(changed) && !changed.starts_with(b"/proc/") {
            self.in_job_directory(|log| log.open(SYSTEM_CHANGED, rustix::fs::OFlags::empty()));
            self.forbid_moves(format_args!("changes {}", show(changed)));
        }
    }

    fn forbid_moves(&mut self, deed: std::fmt::Arguments) {
        if !HAS_FORBIDDEN_MOVES.swap(true, Relaxed) {
            self.recorder.forbid_moves(format!(
                "{deed}, though what ranks read of the operating system is not recorded. The job will halt if any rank fails"
            ));
        }
    }

    /// Replay has ended.
    pub(super) fn require_unchanged_system(&mut self) {
        // After a resume there was nothing to replay, though other ranks may have changed the system again by now.
        let has_replayed = !self.is_first_of_resumed_leg() || self.recorder.is_in_replay();
        if self.in_job_directory(|log| log.read(SYSTEM_CHANGED, 0)).is_none() {
        } else if !has_replayed {
            self.forbid_moves(format_args!("is of a job that has changed files under /etc, /usr or /lib"));
        } else {
            self.recorder.halt(
                "the job has changed files under /etc, /usr or /lib, so replay may have read other bytes there. Keep \
                 a job's files elsewhere"
                    .into(),
            );
        }
    }
}

fn warn_of_device(path: &[u8]) {
    if rustix::fs::stat(path).is_ok() {
        Session::enter(Patience::Brief, |session| {
            session.warn_once("device", || {
                format!(
                    "opens the device {}. No checkpoint can bring back what it holds, so the job will halt if \
                     this rank fails while it is open",
                    show(path)
                )
            });
        });
    }
}
