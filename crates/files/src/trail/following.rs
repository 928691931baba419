//! In a process whose family has a trail: notes each call there, or repeats it from there.

use super::step::{Answer, Kind, Stamp, Step, glance, source, stamp};
use super::tape::{Deed, Former, NAP, Tape, Word};
use super::{descent, present};
use crate::location::{Location, THOROUGH, refresh};
use crate::{lease, reopen};
use libc::*;
use regrow_shm::{Board, clock};
use regrow_sys::limits::lift_limits;
use regrow_sys::loan::own_family;
use regrow_sys::masks::without_signals;
use regrow_sys::process::{sleep, starts_thread};
use regrow_sys::procfs::path_of;
use regrow_sys::upcalls::make;
use regrow_sys::{Op, Returned, Role, Syscall, at, borrow, role};
use rustix::fs::{AtFlags, CWD, OFlags};
use std::cell::Cell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// How long a change waits for other processes to take the looks that came before it, and how long any call waits to be due.
/// Neither can lead to more than a halt.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(10));
/// How long a look that is due is kept for the process that had made it. A change must wait for longer.
const RESERVED_FOR: Duration = Duration::from_secs(4);
/// Each change costs two syncs on a file server. So a trail is given up after this many that write fewer bytes than that.
const MOST_SMALL: (u64, u64) = (2000, 32 << 10);
/// The bytes of removed files that one trail may keep.
const MOST_KEPT: u64 = 4 << 30;

// What this thread is doing for a call. Regrow's own calls come this way too.
thread_local!(static WITHIN: Cell<Option<Kind>> = const { Cell::new(None) });

/// Whether the change that this thread is making is in a trail, and so needs no fence.
pub fn is_covered() -> bool {
    WITHIN.get() == Some(Kind::Change)
}

/// Calls `action` with the trail and this process's family, if that has it.
fn in_trail<T>(action: impl FnOnce(&Tape, u64) -> Option<T>) -> Option<T> {
    let board = Role::Child.board();
    let family = (role::is_child() && WITHIN.get().is_none()).then(own_family)?.ok()?;
    (Tape(&board).get(Word::Owner) == family).then_some(())?;
    WITHIN.set(Some(Kind::Look));
    let result = action(&Tape(&board), family);
    WITHIN.set(None);
    result
}

/// Whether this process is part of a second run that has yet to ask for a change of the first.
pub fn is_repeating() -> bool {
    in_trail(|tape, _| tape.is_behind().then_some(())).is_some()
}

/// Comes first for each call. The result is the call's, if it has been dealt with.
#[inline(never)]
pub fn follow(call: Syscall) -> Option<Returned> {
    let is_start = call.op() == Op::Start;
    if is_start && role::is_child() && !starts_thread(call) {
        descent::note_child();
    }
    let uses_file = || call.has_path() || call.op().takes_descriptor();
    (role::is_child() && (uses_file() || present::asks_the_time_or_after_others(call, |_| false)))
        .then_some(())?;
    in_trail(|tape, family| {
        if matches!(call.op(), Op::Exec(_)) {
            tape.hand_on_descent(descent::own());
        }
        let step = match call.number {
            SYS_clock_gettime => (call.execute() == 0).then(|| Step::reading(call))?,
            _ if let Some(step) = Step::of(call, || tape.get(Word::Device)) => step,
            _ if tape.is_behind() && present::is_seen_by(call) => super::halt_for_look(),
            _ => return None,
        };
        let result = take(tape, &step, family);
        if result >= 0 && step.opening().is_some() {
            tape.note_opened(glance(result as i32, b"").map_or(0, |it| it.stx_ino));
        }
        (step.kind != Kind::Use).then_some(result)
    })
}

/// What to show of a clock that has been read with no system call. It must be one that goes on after a move.
pub fn follow_reading(clock: c_int, now: Duration) -> Duration {
    let mut time = [now.as_secs(), now.subsec_nanos().into()];
    let call =
        Syscall { number: SYS_clock_gettime, args: [clock as usize, &raw mut time as usize, 0, 0, 0, 0] };
    in_trail(|tape, family| Some(take(tape, &Step::reading(call), family)));
    Duration::new(time[0], time[1] as u32)
}

/// Call as a program starts. The loader has opened its libraries unseen, so each counts as a program that is run.
pub fn follow_libraries() {
    in_trail(|tape, family| {
        descent::set(tape.handed_descent());
        regrow_sys::loaded::find_object(|path, _, _| {
            let name = [path, b"\0"].concat();
            let call = Syscall { number: SYS_execve, args: [name.as_ptr() as usize, 0, 0, 0, 0, 0] };
            let step =
                (path.contains(&b'/') && !crate::programs::is_regrows(path)).then(|| Step::of(call, || 0));
            step.flatten().inspect(|step| _ = take(tape, step, family));
            None::<()>
        })
    });
}

fn take(tape: &Tape, step: &Step, family: u64) -> Returned {
    // A handler's own calls would not be followed.
    let repeated = tape.is_behind().then(|| without_signals(|| repeat(tape, step)));
    repeated.flatten().unwrap_or_else(|| note(tape, step, family))
}

/// Makes the call. A trail that cannot hold it is given up, which leaves every later change to the fence.
fn note(tape: &Tape, step: &Step, family: u64) -> Returned {
    let call = step.call;
    if step.kind != Kind::Change {
        let result = if step.kind == Kind::Look { make(call) } else { 0 };
        if step.observe(result).is_none_or(|answer| tape.note_look(step.key, answer).is_err()) {
            tape.set(Word::Owner, 0);
        }
        return result;
    }
    let Ok(Some(what)) = super::judge(call) else { return make(call) };
    // A machine that has been cut off stops here, with no change in doubt.
    lease::await_for(tape.0, call);
    let written = call.changed_bytes();
    // A handler would wait for the turn that its own thread has, or jump out of it.
    let made = without_signals(|| {
        let _turn = tape.await_turn().ok().filter(|_| tape.get(Word::Owner) == family)?;
        let is_small = written.as_ref().is_none_or(|(_, range)| range.end - range.start < MOST_SMALL.1);
        tape.add(Word::SmallChanges, is_small.into(), MOST_SMALL.0).then_some(())?;
        let before = written.as_ref().map_or_else(Stamp::default, |it| stamp(it.0));
        let file = tape.note_beginning(step.key, Deed { what, before }).ok()?;
        WITHIN.set(Some(Kind::Change));
        let result = make(call);
        WITHIN.set(Some(Kind::Look));
        let is_cached = |fd| {
            let flags = rustix::fs::fcntl_getfl(borrow(fd)).map_or(0, |it| it.bits() as i32);
            flags & O_ACCMODE != O_RDONLY
                && flags & (O_DIRECT | O_DSYNC) == 0
                && !regrow_undo::is_on_own_disk(borrow(fd))
        };
        let answer = step.observe(result).filter(|_| !written.as_ref().is_some_and(|it| is_cached(it.0)));
        if answer.is_none_or(|answer| tape.note_end(file, answer).is_err()) {
            tape.set(Word::Owner, 0);
        }
        Some(result)
    });
    made.unwrap_or_else(|| make(call))
}

/// What the call gave the first time. `None` once the predecessor's last change has been repeated.
fn repeat(tape: &Tape, step: &Step) -> Option<Returned> {
    let (mut since, mut place) = (Duration::ZERO, 0);
    while tape.is_behind() {
        let mut attempt = || {
            let _turn = tape.await_turn().unwrap_or_else(|_| super::halt_for_difference(tape.0));
            if std::mem::replace(&mut place, tape.get(Word::Next)) != place {
                since = clock();
            }
            let waited = clock() - since;
            if step.kind != Kind::Change && waited > RESERVED_FOR && tape.find(step.key, None).is_some() {
                tape.set(Word::IsMixed, 1);
            }
            let is_anyones = step.kind == Kind::Change || tape.get(Word::IsMixed) != 0;
            let anyones = || is_anyones.then(|| tape.find(step.key, None))?;
            let Some((at, former, is_early)) = tape.find(step.key, Some(descent::own())).or_else(anyones)
            else {
                return (waited > PATIENCE.1 && tape.is_behind()).then(|| super::halt_for_difference(tape.0));
            };
            (step.kind != Kind::Change || !is_early || waited > PATIENCE.0).then_some(())?;
            // A program that has not started this time may have lost a library since.
            if step.kind == Kind::Change && is_early && tape.has_use_due() {
                super::halt_for_difference(tape.0);
            }
            let result = answer(tape, step, at, former).unwrap_or_else(|| super::halt_for_difference(tape.0));
            tape.note_repeated(at);
            Some(result)
        };
        if let result @ Some(_) = attempt() {
            return result;
        }
        sleep(NAP);
    }
    None
}

/// `None` if the call cannot come to what it did.
fn answer(tape: &Tape, step: &Step, at: u64, former: Former) -> Option<Returned> {
    match former {
        (_, Some(Answer { opened: Some(file), .. })) => open_again(tape, step, file),
        (_, Some(Answer { digest: digest @ Some(_), .. })) => {
            let result = if step.kind == Kind::Look { make(step.call) } else { 0 };
            (step.observe(result)?.digest == digest).then_some(result)
        }
        (_, Some(answer)) => step.feign(&answer),
        (deed, None) => {
            (tape.is_last(at) && can_be_finished(step.call, deed?.before)?).then_some(())?;
            let file = tape.open().ok()?;
            WITHIN.set(Some(Kind::Change));
            let result = make(step.call);
            WITHIN.set(Some(Kind::Look));
            tape.note_end(file, step.observe(result)?).ok().map(|()| result)
        }
    }
}

/// Opens the very file that the call did, wherever the first run has put that since, and neither makes nor empties it.
fn open_again(tape: &Tape, step: &Step, file: Location) -> Option<Returned> {
    let kept = |incarnation| Location { path: tape.path_of_kept(incarnation, file.id.inode), ..file.clone() };
    let found = std::iter::once(file.clone())
        .chain((0..tape.0.incarnation()).map(kept))
        .find_map(|it| it.find(Duration::ZERO));
    let path = [path_of(found.or_else(|| file.find(THOROUGH))?.as_raw_fd()), vec![0]].concat();
    let flags = step.opening()?.1 & !(O_CREAT | O_EXCL | O_TRUNC);
    let args = [AT_FDCWD as usize, path.as_ptr() as usize, flags as usize, 0, 0, 0];
    let result = make(Syscall { number: SYS_openat, args });
    (result >= 0 && Location::of(borrow(result as i32)).ok()?.id == file.id).then_some(result)
}

/// Whether a write that was under way can be made again without changing any byte that it may have written.
fn can_be_finished(call: Syscall, before: Stamp) -> Option<bool> {
    let is_write = matches!(call.op(), Op::Write(_) | Op::Copy { .. });
    // An append has no range, and its bytes could be another process's.
    let (fd, range) = call.changed_bytes().filter(|it| is_write && !it.1.is_empty())?;
    let _lifted = lift_limits();
    let file = reopen(fd, OFlags::RDONLY).ok()?;
    let len = refresh(&file).ok()?;
    if stamp(fd) == before {
        return Some(true);
    }
    let read = |file: BorrowedFd, at: u64, len: u64| {
        let mut bytes = vec![0; len as usize];
        (rustix::io::pread(file, &mut bytes[..], at) == Ok(bytes.len())).then_some(bytes)
    };
    let own = if source(call).is_none() { call.bytes_written() } else { Vec::new() };
    const PIECE: u64 = 1 << 20;
    for at in (range.start..range.end.min(len)).step_by(PIECE as usize) {
        let (done, count) = (at - range.start, PIECE.min(range.end.min(len) - at));
        let wanted = match source(call) {
            Some(from) => read(
                borrow(from.fd),
                from.at(call).or(rustix::fs::tell(borrow(from.fd)).ok())? + done,
                count,
            )?,
            None => own.get(done as usize..(done + count) as usize)?.to_vec(),
        };
        // The pieces of one write may reach a file server in any order.
        let fits = |((found, wanted), at): ((u8, u8), u64)| found == wanted || found == 0 && at >= before.0;
        read(borrow(file.as_raw_fd()), at, count)?
            .into_iter()
            .zip(wanted)
            .zip(at..)
            .all(fits)
            .then_some(())?;
    }
    // A file that has changed and is no longer may have been emptied by a reader.
    Some(len > before.0 || len >= range.end)
}

/// Comes last before each change. A program such as `gzip` removes what it has read, and a second run has to open that again.
pub fn keep_before_removal(board: &Board<BorrowedFd>, call: Syscall) {
    let Some(place) = call.place().filter(|_| matches!(call.op(), Op::Remove { .. }) && is_covered()) else {
        return;
    };
    let (tape, path) = (Tape(board), call.path(place.argument));
    if let Some(file) =
        glance(place.directory, path).filter(|it| tape.may_have_opened(it.stx_ino) && it.stx_nlink == 1)
        && tape.add(Word::KeptBytes, file.stx_size, MOST_KEPT)
    {
        let kept = tape.path_of_kept(board.incarnation(), file.stx_ino);
        // Without it a second run halts.
        let _ = rustix::fs::linkat(at(place.directory), path, CWD, kept, AtFlags::empty());
    }
}
