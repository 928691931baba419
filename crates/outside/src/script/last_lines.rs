//! The lines after the program run again after a failure, once what they had changed has been taken back.
//!
//! They keep records as the job does after an archive, on a shelf of their own. A successor uses those only if no other
//! rank, child or script has so much as looked at what was changed (`uses`). Nobody then knows of the first attempt, and
//! whoever looks later meets a script that is merely slow. Otherwise the job halts.
//!
//! Every rank's script may `mkdir -p` one directory and fill it. So new directories are noted apart from the records. One
//! that others have used stays, if it came before any other change. It is then *owed*: it is hidden from this script until
//! that makes it again, as it must.
//!
//! ```text
//! claims/last-lines-7/whole    is there for as long as the records lack nothing
//! claims/last-lines-7/1/       the records
//! claims/last-lines-7/made     the directories
//! ```

use super::changes::{cannot_be_watched, is_a_file, may_change};
use super::{board, halt, history, uses, witness};
use crate::Session;
use crate::files::{Log, Name, Place, frame, frames, parent, path_of, show};
use crate::outage::patiently;
use crate::syscall::{Returned, Syscall, borrow, failure};
use crate::undoing::{calls, others};
use libc::*;
use regrow_shm::{Board, clock};
use regrow_undo::identity::FileId;
use regrow_undo::{At, Keeper, Undo};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

/// The most that one script copies of what it destroys. All together take at most a quarter of the room that is free.
const MOST_KEPT: u64 = 1 << 30;
const MOST_DIRECTORIES: usize = 256;
/// Another rank may have been restarted too, and not be back at `MPI_Finalize` yet.
const PATIENCE: (u32, Duration) = (50, Duration::from_millis(200));

static KEEPER: Mutex<Option<Keeper>> = Mutex::new(None);

/// What is known of a directory.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Directory {
    Begun,
    Failed,
    Removed,
    /// After other changes, which whoever has seen it may rely on.
    MadeLater,
    Made(FileId),
    Owed(FileId),
}

fn name(within: &str) -> Vec<u8> {
    format!("last-lines-{}/{within}", board().rank()).into()
}

fn log() -> Log {
    Log::of_rank(&board())
}

fn is_whole() -> bool {
    rustix::fs::open(log().path(&name("whole")), OFlags::CLOEXEC, Mode::empty()).is_ok()
}

/// As the rank exits for the first time. It need not be made: its absence proves nothing.
pub fn begin() {
    let _ = log().open(&name("whole"), OFlags::empty());
}

/// What the lines do from here on cannot be taken back.
pub fn give_up() {
    if board().room_for_records().is_some() {
        witness::remove_file(&log().path(&name("whole")));
        board().set_room_for_records(None);
    }
}

/// Those that the script has made, or may have, in that order.
fn directories() -> Result<Vec<(Vec<u8>, Directory)>> {
    let (mut bytes, _) = patiently(|_| log().read(&name("made"), u64::MAX))?.unwrap_or_default();
    let mut all = Vec::<(Vec<u8>, Directory)>::new();
    for (path, news) in frames::<(Vec<u8>, Directory)>(&mut bytes) {
        match (all.iter().position(|it| it.0 == path), news) {
            (None, Directory::Failed | Directory::Removed) => {}
            (None, _) => all.push((path, news)),
            // Two processes of the script have raced for it.
            (Some(index), Directory::Begun | Directory::Failed) if all[index].1 != Directory::Begun => {}
            (Some(index), Directory::Failed | Directory::Removed) => drop(all.remove(index)),
            (Some(index), _) => all[index].1 = news,
        }
    }
    Ok(all)
}

fn note(path: &[u8], directory: Directory) -> Result<()> {
    let (log, _lifted) = (log(), crate::lift_limits());
    patiently(|_| {
        log.write(log.open(&name("made"), OFlags::APPEND | OFlags::SYNC)?, &frame(&(path, directory)))
    })
}

fn identify(path: &[u8]) -> Result<Option<FileId>> {
    patiently(|_| Name::of(AT_FDCWD, path)).map(|name| name.file.map(|(id, _)| id))
}

fn is_irreversible(call: Syscall, place: Option<Place>) -> bool {
    let is_fifo = |place: Place| {
        let status =
            rustix::fs::statat(at(&call, place).0, call.path(place.argument), rustix::fs::AtFlags::empty());
        is_a_file(call.path(place.argument)) && status.is_ok_and(|it| it.st_mode & S_IFMT == S_IFIFO)
    };
    match call.number {
        SYS_execve => cannot_be_watched(call),
        SYS_open | SYS_openat | SYS_creat => place.is_some_and(is_fifo),
        SYS_kill => call.int(1) != 0,
        // No lease holds back a store.
        SYS_mmap => may_change(call, place),
        SYS_execveat | SYS_openat2 | SYS_io_setup | SYS_io_uring_setup | SYS_open_by_handle_at => true,
        SYS_shmat | SYS_semop | SYS_semtimedop | SYS_msgsnd | SYS_msgrcv | SYS_mq_open => true,
        _ => crate::files::is_lock_call(call) || crate::route::reaches_server(call),
    }
}

fn at(call: &Syscall, place: Place) -> At<'_> {
    At(if place.directory < 0 { CWD } else { borrow(place.directory) }, call.path(place.argument))
}

/// `None` once records have been given up, as they are for any error: the lines themselves must not suffer.
fn with_keeper<T>(action: impl Fn(&mut Keeper) -> Result<T>) -> Option<T> {
    let (room, _lifted) = (board().room_for_records()?, crate::lift_limits());
    // Another thread may have it, or may have had it when this process was forked.
    let mut slot = KEEPER.try_lock().ok();
    let new = || Keeper::new(&log().path(&name("")), 1, board().spans_hosts());
    let mut keeper = slot.as_mut().and_then(|slot| slot.take()).unwrap_or_else(new);
    keeper.room = Some(room);
    let Ok(result) = action(&mut keeper) else {
        give_up();
        return None;
    };
    if keeper.room != Some(room) && board().room_for_records().is_some() {
        board().set_room_for_records(keeper.room);
    }
    slot.iter_mut().zip([keeper]).for_each(|(slot, keeper)| **slot = Some(keeper));
    Some(result)
}

/// Surrounds a call by a script. `answer` gives its result, if it has made the call.
pub fn follow(
    call: Syscall,
    place: Option<Place>,
    answer: impl FnOnce() -> Option<Returned>,
) -> Option<Returned> {
    let is_mkdir = matches!(call.number, SYS_mkdir | SYS_mkdirat);
    if board().is_directory_owed()
        && let Some(result) = hide_owed(call, place, is_mkdir)
    {
        return Some(result);
    } else if board().room_for_records().is_none() {
        return answer();
    } else if is_irreversible(call, place) {
        give_up();
        return answer();
    }
    // A record of how a file was must not come late.
    others::await_lease(&board(), call);
    let made = place.filter(|place| is_mkdir && is_a_file(call.path(place.argument)));
    let is_new =
        |place: &Place| with_keeper(|keeper| keeper.is_free_and_unrecorded(at(&call, *place))) == Some(true);
    let Some(path) = made.filter(is_new).and_then(|place| uses::trail(call, place).pop()) else {
        if place.is_some() || calls::changed_through_descriptor(call).is_some() {
            with_keeper(|keeper| calls::keep_for(keeper, call));
        }
        return answer();
    };
    // One that is made a second time has been removed by another.
    let is_followed =
        |all: Vec<(Vec<u8>, _)>| all.len() < MOST_DIRECTORIES && all.iter().all(|it| it.0 != path);
    if !directories().is_ok_and(is_followed) || note(&path, Directory::Begun).is_err() {
        give_up();
    }
    let result = answer().unwrap_or_else(|| call.execute());
    let outcome = identify(&path).map(|id| match id.filter(|_| result == 0) {
        None => Directory::Failed,
        Some(id) if rustix::fs::stat(log().path(&name("1.tally"))).err() == Some(Errno::NOENT) => {
            Directory::Made(id)
        }
        Some(_) => Directory::MadeLater,
    });
    if outcome.and_then(|outcome| note(&path, outcome)).is_err() {
        give_up();
    }
    Some(result)
}

fn hide_owed(call: Syscall, place: Option<Place>, is_mkdir: bool) -> Option<Returned> {
    (place.is_some() || call.number == SYS_getdents64).then_some(())?;
    let fail = |errno: Errno| -> ! { halt(&format!("its script cannot use the job directory: {errno}")) };
    let mut owed = BTreeMap::from_iter(directories().unwrap_or_else(|errno| fail(errno)));
    owed.retain(|_, directory| matches!(directory, Directory::Owed(_)));
    let Some(place) = place else {
        let listed = path_of(call.int(0));
        return Some(history::list_without(
            call,
            owed.keys().map(Vec::as_slice).filter(|it| parent(it) == listed),
        ));
    };
    let path = uses::trail(call, place).pop()?;
    let Directory::Owed(id) = owed.remove(&path)? else { return None };
    if !is_mkdir {
        return Some(failure(ENOENT));
    }
    others::await_lease(&board(), call);
    note(&path, Directory::Made(id)).unwrap_or_else(|errno| fail(errno));
    board().set_directory_owed(!owed.is_empty());
    Some(0)
}

/// Comes before each step of a roll-back, which has descriptors of its own.
fn await_lease() -> Result<()> {
    const _: () = assert!(regrow_shm::fd::BOARD == 1004);
    let board =
        Board(rustix::fs::open(c"/proc/self/fd/1004", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?);
    while clock() + others::LEASE_SLACK >= board.lease() {
        board.wish_for_lease();
        crate::files::sleep(Duration::from_millis(2));
    }
    Ok(())
}

impl Session<'_> {
    /// The lines are about to begin.
    pub(super) fn keep_records_of_last_lines(&mut self) {
        let ranks = u64::from(self.outside.files.ranks());
        let free =
            rustix::fs::statvfs(board().claims()).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize));
        board().set_room_for_records(is_whole().then_some(MOST_KEPT.min(free / 4 / ranks)));
    }

    /// An earlier incarnation's lines have changed files. The error says why that has to stay so.
    pub(super) fn take_back_last_lines(&mut self) -> std::result::Result<(), String> {
        if !is_whole() {
            return Err("they have done something that cannot be taken back".into());
        }
        let (_lifted, records, archives) = (crate::lift_limits(), log().path(&name("")), board().undo());
        let as_path = |bytes| Path::new(OsStr::from_bytes(bytes));
        let undo = Undo::apart(as_path(parent(&archives)), as_path(&records));
        let failed = |errno: Errno| format!("what they changed cannot be taken back: {errno}");
        let refused = |reason| format!("what they changed cannot be taken back: {reason}");
        let (changed, made) = (undo.changed().map_err(refused)?, directories().map_err(failed)?);
        // `mkdir -p` may have found all in place.
        if changed.is_empty() && made.is_empty() {
            return Ok(());
        }
        let shared = |path: &[u8]| {
            format!("they have changed {}, which another rank or script may have used", show(path))
        };
        // Says how many of the directories have to stay. Whoever has seen one may rely on those before it.
        let mut look = || {
            let others =
                self.uses_of_others().ok_or("nothing shows which files the other ranks have used since")?;
            let is_used = |path: &[u8]| !uses::is_followed(path) || others.iter().any(|it| it.meets(path));
            match changed.iter().find(|path| is_a_file(path) && is_used(path)) {
                Some(path) => Err(shared(path)),
                None => Ok(made.iter().rposition(|it| is_used(&it.0)).map_or(0, |last| last + 1)),
            }
        };
        let (mut owed, staying) = (Vec::new(), look()?);
        for (path, directory) in &made[..staying] {
            match (*directory, identify(path).map_err(failed)?) {
                (Directory::Made(id) | Directory::Owed(id), Some(now)) if id == now => owed.push((path, id)),
                _ => return Err(shared(path)),
            }
        }
        let report = undo.take_back(await_lease).map_err(refused)?;
        for (path, _) in made[staying..].iter().rev() {
            await_lease().map_err(failed)?;
            // One that is missing was not made yet, or is on the own disk of the machine that was lost.
            let removed =
                rustix::fs::rmdir(&path[..]).or_else(|it| if it == Errno::NOENT { Ok(()) } else { Err(it) });
            removed.and_then(|()| note(path, Directory::Removed)).map_err(failed)?;
        }
        owed.iter().try_for_each(|&(path, id)| note(path, Directory::Owed(id))).map_err(failed)?;
        // Somebody may have looked meanwhile.
        if let Some((path, _)) = made.get(staying..look()?).and_then(<[_]>::last) {
            return Err(shared(path));
        }
        undo.start_afresh().map_err(refused)?;
        board().set_directory_owed(!owed.is_empty());
        if let Some(directory) = report.set_aside_in {
            self.recorder.warn(format!(
                "failed during the lines after the program, which run again. What they had written is in {}",
                directory.display()
            ));
        }
        Ok(())
    }

    fn uses_of_others(&mut self) -> Option<Vec<uses::Use>> {
        (0..PATIENCE.0).find_map(|_| {
            self.in_job_directory(|log| uses::of_others(log)).or_else(|| {
                crate::files::sleep(PATIENCE.1);
                None
            })
        })
    }
}
