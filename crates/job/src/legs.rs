//! A job's legs: the first run, and one more for each `regrow resume`.
//!
//! Each leg has a directory and a key of its own. So a daemon of an earlier leg that wakes up cannot
//! talk to the new one, or write where it reads. The latest leg is the job.

use crate::LockName;
use crate::{ArchiveName, Description, Error, JobDir, files};
use regrow_control::Past;
use regrow_undo::Undo;
use rustix::fs::{Mode, OFlags, RawDir};
use serde::{Deserialize, Serialize};
use std::ffi::CString;
use std::fs;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::path::{Path, PathBuf};

pub(crate) const LEGS: &str = "legs";
/// A leg has this file until the program's files have been put back.
const UNREADY: &str = "unready";
pub(crate) const LOCK: &str = "resume.lock";
/// Begins the name of a leg's note that a resume on some computer is putting files back.
const PUTTING_BACK: &str = "putting-back-on-";
/// Has such a note, by that computer's name, once another resume has taken over.
const CUT_OFF: &str = "cut-off-resumes";
pub(crate) const DRAFT: &str = ".draft";

/// What a leg after the first goes on from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumed {
    /// The archives of earlier legs that it may go back to. It starts from the last.
    pub archives: Vec<ArchiveName>,
    pub past: Past,
    /// The latest that any rank had been offered at that archive. The others are still owed them.
    pub user_signals: [u64; 2],
}

/// A leg that is being made ready. Nobody sees it until [`Draft::begin`].
pub struct Draft {
    job: JobDir,
    directory: tempfile::TempDir,
}

/// The number of the latest leg. The first is 0.
pub(crate) fn latest(job: &Path) -> io::Result<u32> {
    let entries = match regrow_nfs::read_dir(job.join(LEGS)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => return Ok(0),
        entries => entries?,
    };
    let number = |entry: fs::DirEntry| entry.file_name().to_str().and_then(|name| name.parse().ok());
    entries.into_iter().try_fold(0, |latest, entry| Ok(latest.max(number(entry?).unwrap_or(0))))
}

pub(crate) fn path(job: &Path, leg: u32) -> PathBuf {
    if leg == 0 { job.to_owned() } else { job.join(LEGS).join(leg.to_string()) }
}

fn this_computer() -> String {
    String::from_utf8_lossy(&regrow_nfs::this_computer()).into()
}

fn names_in(directory: &Path) -> io::Result<Vec<String>> {
    match regrow_nfs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect(),
    }
}

/// Asks whether a leg is still the job's latest, without allocating. So a handler of a signal can use it.
pub struct LegProbe {
    legs: CString,
    leg: u32,
    key_file: CString,
    key: String,
}

impl LegProbe {
    pub fn is_latest(&self) -> rustix::io::Result<bool> {
        let open = |path: &CString| rustix::fs::open(path.as_c_str(), OFlags::CLOEXEC, Mode::empty());
        let (mut buffer, mut key) = ([MaybeUninit::uninit(); 4096], [0; 256]);
        let mut entries = RawDir::new(open(&self.legs)?, &mut buffer);
        while let Some(entry) = entries.next() {
            if entry?.file_name().to_str().ok().and_then(|name| name.parse().ok()) > Some(self.leg) {
                return Ok(false);
            }
        }
        // A job that has been put back from a backup gives its next leg the same number again.
        let len = rustix::io::read(open(&self.key_file)?, &mut key)?;
        Ok(key[..len] == *self.key.as_bytes())
    }
}

impl JobDir {
    pub fn probe(&self) -> LegProbe {
        let in_c =
            |path: PathBuf| CString::new(path.into_os_string().into_encoded_bytes()).expect("it is a path");
        let key_file = in_c(self.leg_path().join(crate::directory::KEY));
        LegProbe { legs: in_c(self.path().join(LEGS)), leg: self.leg(), key_file, key: self.key().to_hex() }
    }

    /// Whether the job has been resumed since this was opened, or another has taken its directory.
    pub fn is_superseded(&self) -> io::Result<bool> {
        Ok(latest(self.path())? > self.leg() || self.is_replaced())
    }

    /// Whether ranks may start. A leg begins before the program's files are put back, so as to fence the last one out.
    pub fn is_ready(&self) -> Result<bool, Error> {
        let names = regrow_nfs::read_dir(self.leg_path()).and_then(|it| it.collect::<io::Result<Vec<_>>>());
        Ok(names.map_err(Error::io("read", self.leg_path()))?.iter().all(|it| it.file_name() != UNREADY))
    }

    /// Call once the program's files are as they were at the archive.
    pub fn mark_ready(&self) -> Result<(), Error> {
        fs::remove_file(self.leg_path().join(UNREADY))
            .and_then(|()| files::sync_directory(self.leg_path()))
            .map_err(Error::io("write in", self.leg_path()))
    }

    /// Notes that this computer is about to put files back. Remove the note, whose path this gives, once no call is under way.
    pub fn note_putting_back(&self) -> Result<PathBuf, Error> {
        let name = format!("{PUTTING_BACK}{}", this_computer());
        files::publish(self.leg_path(), &name, b"").map_err(Error::io("write in", self.leg_path()))?;
        Ok(self.leg_path().join(name))
    }

    /// Call before the files are put back. An earlier resume that has left its note may have a call under way, which nothing
    /// can fence. But one of this computer's would have arrived by now.
    pub fn list_cut_off_resumes(&self) -> Result<(), Error> {
        let list = self.path().join(CUT_OFF);
        let gather = || {
            for leg in 1..self.leg() {
                for name in names_in(&self.path_of_leg(leg))? {
                    let Some(computer) = name.strip_prefix(PUTTING_BACK) else { continue };
                    files::publish(&list, computer, b"")?;
                    let _ = fs::remove_file(self.path_of_leg(leg).join(name));
                }
            }
            let _ = fs::remove_file(list.join(this_computer()));
            io::Result::Ok(())
        };
        gather().map_err(Error::io("write in", self.path()))
    }

    /// The computers whose resumes may still change a file.
    pub fn cut_off_resumes(&self) -> io::Result<Vec<String>> {
        names_in(&self.path().join(CUT_OFF))
    }

    /// The directory of this leg or another.
    pub fn path_of_leg(&self, leg: u32) -> PathBuf {
        path(self.path(), leg)
    }

    /// Keeps other resumes out. Its later files are apart, since a refused resume must not change the job directory's times.
    pub fn resume_lock(&self) -> LockName {
        LockName::new(self.path().join(LOCK), self.path().join(LEGS))
    }

    /// What takes the job's changes to its files back, and knows where it works.
    pub fn undo(&self) -> Undo {
        let Description { programs, environment, .. } = self.description();
        programs.iter().fold(Undo::in_job(self.path()), |undo, program| {
            let temporary = program.variables.get("TMPDIR").or(environment.get("TMPDIR"));
            undo.working_in(&program.cwd, temporary.map(Path::new).filter(|it| it.is_absolute()))
        })
    }

    /// Call with the lock.
    pub fn draft_next_leg(&self) -> Result<Draft, Error> {
        let legs = self.path().join(LEGS);
        let directory = files::private_directory(&legs).and_then(|()| {
            for entry in regrow_nfs::read_dir(&legs)?.flatten() {
                if entry.file_name().to_string_lossy().starts_with(DRAFT) {
                    // It is left from a resume that was killed, and only takes up room.
                    let _ = fs::remove_dir_all(entry.path());
                }
            }
            tempfile::Builder::new().prefix(DRAFT).tempdir_in(&legs)
        });
        Ok(Draft { job: self.clone(), directory: directory.map_err(Error::io("write in", &legs))? })
    }
}

impl Draft {
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Makes this the job's latest leg, in one atomic step.
    pub fn begin(mut self, description: Description) -> Result<JobDir, Error> {
        let (top, leg) = (self.job.path(), self.job.leg() + 1);
        files::publish(self.path(), UNREADY, b"").map_err(Error::io("write in", top))?;
        let key = crate::directory::furnish(self.path(), &description)?;
        match fs::rename(self.path(), path(top, leg)) {
            Err(_) if regrow_nfs::exists(path(top, leg)) => return Err(Error::Overtaken(top.to_owned())),
            renamed => renamed.map_err(Error::io("write in", top))?,
        }
        self.directory.disable_cleanup(true);
        files::sync_directory(&top.join(LEGS)).map_err(Error::io("write in", top))?;
        Ok(JobDir::new(top.to_owned(), leg, description, key))
    }
}
