//! The names that a script has changed before its rank's first checkpoint, in a log in the job directory.
//!
//! A script that runs again would find what it did the first time, and might decide otherwise: `[ -e grid ] || make_grid`.
//! So a name that an earlier incarnation changed is *stale* until this one has changed it as often. A name that the
//! script made is hidden from it until it makes that again. Any other look at a stale name halts the job, and so does
//! reaching `MPI_Init` with one.

use super::changes::is_a_file;
use super::{board, halt};
use crate::files::{Log, Name, Place, flags_of, parent, path_of, second_place, show};
use crate::outage::patiently;
use crate::syscall::{Returned, Syscall, borrow, buffer, failure};
use libc::*;
use rustix::fs::{CWD, Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

/// A script that has changed so much is not followed any further, and cannot run again.
const LONGEST: u64 = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Begun,
    Failed,
    /// A directory or a symbolic link.
    Made,
    /// Or created, as `cp` does the first time.
    Emptied,
    /// By an `open`.
    Created,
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

fn in_job_directory<T>(action: impl Fn(&Log) -> rustix::io::Result<T>) -> T {
    patiently(|_| action(&Log::of_rank(&board())))
        .unwrap_or_else(|errno| halt(&format!("its script cannot use the job directory: {errno}")))
}

fn note(step: Step, paths: &[Vec<u8>]) {
    let entry = |path| postcard::to_stdvec(&(board().incarnation(), step, path)).expect("a Vec has room");
    let flags = OFlags::APPEND | if board().spans_hosts() { OFlags::SYNC } else { OFlags::empty() };
    in_job_directory(|log| {
        let file = log.open(&log_name(), flags)?;
        if rustix::fs::fstat(&file)?.st_size as u64 > LONGEST {
            return Ok(());
        }
        log.write(file, &Vec::from_iter(paths.iter().flat_map(entry)))
    });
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
        History(entries)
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

    /// Whether the script's first change made this name, and this incarnation has not come so far.
    fn is_hidden(&self, path: &[u8]) -> bool {
        let mut changes = 0;
        let is_made = self.0.iter().filter(|entry| entry.2 == path).any(|&(_, step, _)| {
            changes += step.changes();
            changes == 1 && matches!(step, Step::Made | Step::Created)
        });
        is_made && matches!(self.tally(path, Step::changes), (1.., 0))
    }

    /// Whether the script has made or written this name. If it has removed it too, it cannot do that again, and halts.
    fn has_put(&self, path: &[u8]) -> bool {
        self.0.iter().any(|entry| entry.2 == path && !matches!(entry.1, Step::Begun | Step::Failed))
    }

    /// Whether an earlier incarnation took this step more often than this one has so far.
    fn repeats(&self, step: Step, path: &[u8]) -> bool {
        let (earlier, own) = self.tally(path, |it| (it == step).into());
        earlier > own
    }

    fn refuse_stale(&self, is_meant: impl Fn(&[u8]) -> bool) {
        if let Some((.., path)) = self.0.iter().find(|entry| is_meant(&entry.2) && self.is_stale(&entry.2)) {
            refuse(path);
        }
    }
}

fn refuse(path: &[u8]) -> ! {
    halt(&format!(
        "the script that starts it had to run again, and might do something else because it had changed {} the \
         first time. Do that before `regrow run`",
        show(path)
    ))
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
        History::read().refuse_stale(|_| true);
    }
}

/// Surrounds a call by a script. `answer` gives its result, if it has made the call.
pub fn follow(
    call: Syscall,
    place: Option<Place>,
    answer: impl FnOnce(Syscall) -> Option<Returned>,
) -> Option<Returned> {
    if place.is_none() && call.number != SYS_getdents64 || board().has_checkpoint() {
        return answer(call);
    }
    let Some(place) = place else {
        return list(call, &History::read()).or_else(|| answer(call));
    };
    if call.path(place.argument).is_empty() || !is_a_file(call.path(place.argument)) {
        return answer(call);
    }
    let (flags, history) = (flags_of(call, place), History::read());
    let is_change = match call.number {
        SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_link | SYS_linkat | SYS_symlink
        | SYS_symlinkat | SYS_unlink | SYS_unlinkat | SYS_rmdir | SYS_rename | SYS_renameat
        | SYS_renameat2 | SYS_truncate => true,
        _ => flags.is_some_and(|flags| flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0),
    };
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
    if let Some(name) = name.filter(|_| rustix::thread::name().is_ok_and(|name| name.to_bytes() != b"cp")) {
        let target =
            open_target(place.directory, call.path(place.argument)).map(|file| path_of(file.as_raw_fd()));
        history.refuse_stale(|path| path == name || target.as_deref() == Ok(path));
    }
    answer(call)
}

/// `getdents64`, without the names that are hidden.
fn list(call: Syscall, history: &History) -> Option<Returned> {
    /// Where an entry has its length and its name.
    const ENTRY: (usize, usize) = (16, 19);
    let directory = (!history.0.is_empty()).then(|| path_of(call.int(0)))?;
    history.refuse_stale(|path| parent(path) == directory && !history.has_put(path));
    let paths = history.0.iter().map(|entry| &entry.2[..]);
    let hidden = paths.filter(|path| parent(path) == directory && history.is_hidden(path));
    let hidden = Vec::from_iter(hidden.filter_map(|path| path.rsplit(|&byte| byte == b'/').next()));
    loop {
        let result = call.execute();
        let Ok(len @ 1..) = usize::try_from(result) else { return Some(result) };
        // SAFETY: the kernel has just filled so much of the caller's buffer.
        let entries = unsafe { buffer(call.args[1], len) };
        let (mut at, mut kept) = (0, 0);
        while at < len {
            let end =
                at + usize::from(u16::from_ne_bytes([entries[at + ENTRY.0], entries[at + ENTRY.0 + 1]]));
            if entries[at + ENTRY.1..end]
                .split(|&byte| byte == 0)
                .next()
                .is_none_or(|it| !hidden.contains(&it))
            {
                entries.copy_within(at..end, kept);
                kept += end - at;
            }
            at = end;
        }
        if kept > 0 {
            return Some(kept as Returned);
        }
    }
}

fn change(call: Syscall, place: Place, history: &History, make: impl FnOnce() -> Returned) -> Returned {
    let moved_to = second_place(call).filter(|_| !matches!(call.number, SYS_link | SYS_linkat));
    let paths = Vec::from_iter([Some(place), moved_to].into_iter().flatten().map(|it| absolute(call, it)));
    let (stale, is_mkdir) =
        (paths.iter().find(|path| history.is_stale(path)), matches!(call.number, SYS_mkdir | SYS_mkdirat));
    let is_making = is_mkdir || matches!(call.number, SYS_symlink | SYS_symlinkat);
    let (flags, found) =
        (flags_of(call, place), open_target(place.directory, call.path(place.argument)).map(drop));
    // `mkdir -p` tries every directory on its way.
    if is_mkdir && stale.is_none() && found.is_ok() {
        return make();
    }
    note(Step::Begun, &paths);
    let mut result = make();
    // A link that the script would now make to something else is not the one that is there.
    let is_same = || {
        is_mkdir
            || rustix::fs::readlink(&paths[0][..], Vec::new()).is_ok_and(|it| it.as_bytes() == call.path(0))
    };
    if is_making && result == failure(EEXIST) && history.repeats(Step::Made, &paths[0]) && is_same() {
        result = 0;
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
        }
    }
    result
}

fn open_target(directory: RawFd, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let directory = if directory < 0 { CWD } else { borrow(directory) };
    rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}
