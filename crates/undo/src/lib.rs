//! Puts a job's files back to how they were when an archive was taken.
//!
//! An archive is taken at a *cut*: an instant at which no rank is changing a file. After it, whoever is about to
//! change something first makes sure that there is a *record* of how that thing was at the cut. The first record
//! of each thing stands, and the file system decides which is first. So any number of processes on any number of
//! machines can keep records, with no lock, clock or order among them, and any of them may die at any step.
//!
//! | Module | What it does |
//! |---|---|
//! | `identity` | tells one file from another, on every machine |
//! | `directory` | makes and syncs directories that machines share |
//! | `frames` | parts the entries of a log that several processes append to |
//! | `outage` | tells the errors of a file server that may pass, and waits them out |
//! | `own_disks` | lists the changes on disks that only one computer has, which no record can take back |
//! | `inputs` | knows the files that the job only reads by their contents |
//! | `edits` | finds the small inputs that have been edited since ranks read them |
//! | `locks` | tries the locks that ranks held at an archive, and takes Regrow's own |
//! | `unsynced` | lists what must be synced on own disks before an archive or the job's end |
//! | `fence` | puts a copy in the place of a file on NFS that a lost machine could still change, as the job ends |
//! | `search` | looks for files that have been moved |
//! | `record`, `attributes` | what a record says |
//! | `undo_log` | the records of one cut, in the job directory |
//! | `recording` | makes the records that a change needs. It runs inside ranks, and makes its own system calls |
//! | `rollback` | takes the changes back, before a job is resumed |
//! | `common_logs` | lists the files that launchers print to |
//! | `copies` | decides whether a copy of the job can be resumed, and which of its files is which |
//! | `stamps` | leaves word outside the job directory of how far the job has got |
//! | `times` | notes the times of change that a roll-back cannot set |
//! | `stale` | drops what other machines have cached of the files that were taken back |

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "a test has one client"))]

mod attributes;
mod common_logs;
pub mod copies;
pub mod directory;
pub mod edits;
mod error;
pub mod fence;
pub mod frames;
pub mod identity;
pub mod inputs;
pub mod locks;
pub mod outage;
pub mod own_disks;
pub mod printed;
mod record;
mod recording;
pub mod redirects;
mod rollback;
pub mod search;
mod stale;
mod stamps;
#[cfg(test)]
mod tests;
mod times;
mod undo_log;
pub mod unsynced;

pub use error::Error;
pub use identity::is_on_own_disk;
pub use record::Access;
pub use recording::apart::{is_recorders_thread, run as run_apart};
pub use recording::{At, Length, Move, UndoRecorder};
pub use rollback::{OnDoubt, Report};
use times::Changed;
pub use times::Moment;

use identity::FileId;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// What a job keeps in order to take its changes back.
///
/// ```text
/// JOB/undo/7/        the records of cut 7
/// JOB/undo/7-1/      those that a roll-back to it has used up, which only earlier cuts need
/// JOB/undo/7.tally   their names, so that the loss of one shows
/// JOB/undo/oldest    the earliest cut that the files can still be taken back to
/// JOB/undo/newest    the latest, while they are being taken back
/// JOB/undo/held/     likewise, links to the files that are between names
/// JOB/undo/remade/   for each file that came back as a copy, which it was
/// JOB/undo/changed/  for each time of change that a roll-back has left, the one that it stands for
/// JOB/undo/touched   the paths that roll-backs have changed, which machines may have cached
/// JOB/undo/token     shows whether all this is a copy
/// JOB/undo/copies    in a copy, which file stands for each that was open
/// JOB/undo/copied-at the latest cut at which the program's files were taken for copies
/// JOB/tallies/7      the names once more, so that an `undo` which is empty or out of date shows
/// JOB/stamps/        the stamps that the job has left outside
/// JOB/set-aside/     what was in the way
/// ```
pub struct Undo {
    job: PathBuf,
    directory: PathBuf,
    /// The job's working directories (true), and those for temporary files.
    places: std::collections::BTreeSet<(PathBuf, bool)>,
    goes_on_remotely: bool,
    /// The second in which the job last gave a sign of life.
    alive: Option<i64>,
}

/// Where in the job directory ranks keep what they have read, for their own replay. Nothing needs it once a leg has ended.
pub const READS: &str = "reads";
const OLDEST: &str = "oldest";
const NEWEST: &str = "newest";
const HELD: &str = "held";
const REMADE: &str = "remade";
const HAS_SUCCESSOR: &str = "has-successor";
const TALLIES: &str = "tallies";

impl Undo {
    pub fn in_job(job: &Path) -> Undo {
        Undo {
            job: job.to_owned(),
            directory: job.join("undo"),
            places: Default::default(),
            goes_on_remotely: false,
            alive: None,
        }
    }

    /// Tells a roll-back where one of the job's programs works, and its `TMPDIR`. A directory for temporary files is not missed if it has gone.
    pub fn working_in(mut self, cwd: &Path, temporary: Option<&Path>) -> Undo {
        let temporary = ["/tmp".as_ref(), "/var/tmp".as_ref()].into_iter().chain(temporary);
        for (place, is_cwd) in temporary.map(|it| (it, false)).chain([(cwd, true)]) {
            self.places.insert((place.canonicalize().unwrap_or_else(|_| place.into()), is_cwd));
        }
        self
    }

    /// Tells a roll-back whether ranks are to run on other computers than this.
    pub fn going_on_remotely(self, goes_on_remotely: bool) -> Undo {
        Undo { goes_on_remotely, ..self }
    }

    /// Tells a roll-back when the job last gave a sign of life. What has been modified well after that is not its work.
    pub fn alive_at(self, time: Option<std::time::SystemTime>) -> Undo {
        let since = time.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        Undo { alive: since.map(|it| it.as_secs() as i64), ..self }
    }

    /// What a [`UndoRecorder`] is given.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Call before an archive is published, so that the loss of every record is not taken for there being none.
    pub fn begin(&self) -> std::io::Result<()> {
        directory::make(&self.directory).and_then(|_| directory::sync(&self.job))?;
        if self.is_copy()? { self.renew_token() } else { Ok(()) }
    }

    /// Frees the records that only archives before `cut` would need.
    pub fn forget_before(&self, cut: u64) -> Result<(), Error> {
        let needless = Vec::from_iter(self.undo_logs()?.into_iter().filter(|it| it.cut < cut));
        if !needless.is_empty() && self.bound(OLDEST)?.is_none_or(|oldest| oldest < cut) {
            self.set_bound(OLDEST, cut)?;
        }
        needless.iter().try_for_each(undo_log::UndoLog::remove)
    }

    /// Frees all that a job which has finished no longer needs.
    pub fn forget_all(&self) -> Result<(), Error> {
        self.forget_before(u64::MAX)?;
        unless_gone(fs::remove_file(self.directory.join(stale::TOUCHED)))
            .and_then(|()| unless_gone(fs::remove_file(self.directory.join(copies::COPIES))))
            .and_then(|()| unless_gone(fs::remove_dir_all(self.directory.join(REMADE))))
            .and_then(|()| unless_gone(fs::remove_dir_all(self.directory.join(times::CHANGED))))
            .map_err(Error::io("write", &self.directory))
    }

    /// Whether `now` is the file `then`, or a roll-back has made it in the place of that.
    fn stands_for(&self, now: FileId, then: FileId) -> bool {
        now == then || predecessors(self.directory.as_os_str().as_bytes(), now).any(|it| it == then)
    }

    fn undo_log(&self, cut: u64) -> undo_log::UndoLog {
        undo_log::UndoLog::new(&self.directory, cut)
    }

    fn held(&self, file: record::Id) -> PathBuf {
        self.directory.join(format!("{HELD}/{:032x}", record::digest(&file)))
    }

    /// In order.
    fn undo_logs(&self) -> Result<BTreeSet<undo_log::UndoLog>, Error> {
        let list = |path: &Path| directory::list(path).map_err(Error::io("read", path));
        let names = [list(&self.directory)?, list(&self.job.join(TALLIES))?].concat();
        let named =
            |name: &Vec<u8>| undo_log::UndoLog::named(&self.directory, as_path(name).file_stem()?.to_str()?);
        Ok(names.iter().filter_map(named).collect())
    }

    /// Those after which something was changed, in order.
    fn cuts(&self) -> Result<BTreeSet<u64>, Error> {
        Ok(self.undo_logs()?.iter().map(|it| it.cut).collect())
    }

    fn bound(&self, name: &str) -> Result<Option<u64>, Error> {
        let path = self.directory.join(name);
        match regrow_nfs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => {
                let cut = text.map_err(Error::io("read", &path))?.parse();
                cut.map(Some).map_err(|_| Error::Damaged { record: path, file: None })
            }
        }
    }

    fn set_bound(&self, name: &str, cut: u64) -> Result<(), Error> {
        self.replace(name, cut.to_string().as_bytes())
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let (path, draft) = (self.directory.join(name), self.directory.join(format!("{name}.draft")));
        fs::write(&draft, bytes)
            .and_then(|()| sync(&draft))
            .and_then(|()| Ok(step()?))
            .and_then(|()| fs::rename(&draft, &path))
            .and_then(|()| sync(&self.directory))
            .map_err(Error::io("write", &path))
    }
}

/// If a roll-back made the file or directory `now` in the place of one that the job had removed, then that one, and
/// so on for each that was itself such a copy. This does not call the C library.
pub fn predecessors(directory: &[u8], now: FileId) -> impl Iterator<Item = FileId> {
    let before = move |id: &FileId| {
        let mark = directory::open_unnoticed(&remade_mark(as_path(directory), *id)).ok()?;
        postcard::from_bytes(&undo_log::read_at(mark, 0, 64).ok()?).ok()
    };
    // Ids that are no proof may come round again.
    std::iter::successors(Some(now), before).skip(1).take(1000)
}

/// Whether a roll-back has brought the file `then` back as a copy. This does not call the C library.
pub fn was_remade(directory: &[u8], then: FileId) -> rustix::io::Result<bool> {
    let mark = remade_mark(as_path(directory), then).with_extension(HAS_SUCCESSOR);
    Ok(recording::found(directory::open_unnoticed(&mark))?.is_some())
}

/// Tells this computer from others, and from itself before a reboot.
pub fn boot_id() -> rustix::io::Result<Vec<u8>> {
    undo_log::read_at(directory::open_unnoticed("/proc/sys/kernel/random/boot_id".as_ref())?, 0, 36)
}

fn computer() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().to_vec()
}

fn remade_mark(directory: &Path, now: FileId) -> PathBuf {
    directory.join(format!("{REMADE}/{:032x}", record::digest(&now)))
}

fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

fn unless_gone(removed: std::io::Result<()>) -> std::io::Result<()> {
    match removed {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(step()?),
    }
}

fn sync(path: &Path) -> std::io::Result<()> {
    Ok(directory::sync(path)?)
}

/// For what `rustix` lacks. The caller answers for the arguments, as it would to the kernel.
unsafe fn system_call(number: i64, [a, b, c, d, e]: [u64; 5]) -> rustix::io::Result<()> {
    let result: i64;
    // SAFETY: this is the kernel's calling convention.
    unsafe {
        std::arch::asm!(
            "syscall",
            inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e,
            lateout("rcx") _, lateout("r11") _, options(nostack),
        );
    }
    if result < 0 { Err(rustix::io::Errno::from_raw_os_error(-result as i32)) } else { Ok(()) }
}

/// Comes between any two changes that this crate makes. Tests end the work here, as a crash would.
fn step() -> rustix::io::Result<()> {
    #[cfg(test)]
    tests::crash_if_due()?;
    Ok(())
}
