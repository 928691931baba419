//! A job that is resumed from a copy, or from a backup. Records and ranks know files by their ids, which no copy has.
//!
//! So a copy has only paths to go by. Those are right only if nothing has changed since the archive, and each file that
//! a rank had open was at its path once all ranks stood still. A stop looks at that, and a resume of the copy then tells
//! the ranks which file is whose.

pub mod moved;
mod outdated;
mod restored;

use crate::identity::FileId;
use crate::inputs::Needed;
use crate::locks::HeldLock;
use crate::recording::{found, look};
use crate::{Error, OnDoubt, Undo, as_path, directory, sync, undo_log};
use rustix::fs::Statx;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;

/// It holds its own id, which a copy of it has not.
const TOKEN: &str = "token";
pub(crate) const COPIES: &str = "copies";
/// Archives before this cut know the originals of files that are now copies.
const COPIED_AT: &str = "copied-at";
/// The latest archive. An earlier one shows that an older backup has been unpacked over the job.
const PUBLISHED: &str = "published";

/// A file or directory that a rank or its script had open, mapped or as its working directory when it was captured.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFile {
    pub(crate) id: FileId,
    /// In an archive, one in the job directory is relative to that.
    pub(crate) path: Vec<u8>,
    pub(crate) is_on_own_disk: bool,
    /// `None` for a directory.
    pub(crate) needed: Option<Needed>,
    pub(crate) locks: Vec<HeldLock>,
    /// If the capture has just found it at that path: in which [`mount_namespace`].
    pub(crate) found_in: Option<u64>,
    is_writable: bool,
    at_cut: AtCut,
    /// If the job went on: what was seen soon after the cut.
    after_cut: AtCut,
    /// The seconds of its time of modification at a stop.
    modified: Option<i64>,
    /// Of all that it held at a stop, if that was little.
    digest: Option<u128>,
    /// It is an input, and had not changed between the capture and the stop.
    is_as_learnt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum AtCut {
    /// The job went on, so it was too late to look.
    Unknown,
    Elsewhere,
    Directory,
    File {
        len: u64,
    },
}

impl AtCut {
    fn of(status: &Statx) -> AtCut {
        match rustix::fs::FileType::from_raw_mode(status.stx_mode.into()).is_dir() {
            true => AtCut::Directory,
            false => AtCut::File { len: status.stx_size },
        }
    }
}

fn cause_of(error: Error) -> io::Error {
    match error {
        Error::Io { cause, .. } => cause,
        other => io::Error::other(other),
    }
}

/// A rank in a container has other paths than its daemon.
pub(crate) fn mount_namespace() -> Option<u64> {
    rustix::fs::stat(c"/proc/self/ns/mnt").ok().map(|it| it.st_ino)
}

impl OpenFile {
    pub fn new(id: FileId, path: &[u8], is_on_own_disk: bool, needed: Option<Needed>) -> OpenFile {
        OpenFile {
            id,
            path: path.to_vec(),
            is_on_own_disk,
            needed,
            locks: Vec::new(),
            found_in: None,
            modified: None,
            digest: None,
            is_as_learnt: false,
            is_writable: false,
            at_cut: AtCut::Unknown,
            after_cut: AtCut::Unknown,
        }
    }

    pub fn locked(self, locks: Vec<HeldLock>) -> OpenFile {
        OpenFile { locks, ..self }
    }

    pub fn writable(self, is_writable: bool) -> OpenFile {
        OpenFile { is_writable, ..self }
    }

    fn is_directory_outside_job(&self) -> bool {
        [self.at_cut, self.after_cut].contains(&AtCut::Directory) && as_path(&self.path).is_absolute()
    }

    fn is_output(&self) -> bool {
        self.is_writable && self.needed.is_some_and(|it| it.input.is_none())
    }

    pub fn just_found(self, is: bool) -> OpenFile {
        OpenFile { found_in: is.then(mount_namespace).flatten(), ..self }
    }

    /// As a rank sends it to its daemon.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a Vec has room")
    }

    pub fn decode(bytes: &[u8]) -> Option<OpenFile> {
        postcard::from_bytes(bytes).ok()
    }
}

/// What the job's latest leg shows of the time since an archive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Since {
    /// It ended with that archive.
    Stopped,
    Unstarted,
    RanOn,
}

/// What has become of an [`OpenFile`] in the copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fate {
    /// `version` is its length and its time of modification.
    Copied {
        id: FileId,
        path: Vec<u8>,
        version: (u64, i64, u32),
    },
    Missing,
}

/// By the ids in the archive. A file that is still the same is left out.
pub type Fates = BTreeMap<FileId, Fate>;

/// For a rank that is restored from archive `cut`. `None` unless that is a copy. This does not call the C library.
pub fn fates(undo: &[u8], cut: u64) -> rustix::io::Result<Option<Fates>> {
    let Some(file) = found(directory::open_unnoticed(&as_path(undo).join(COPIES)))? else { return Ok(None) };
    let bytes = undo_log::read_at(&file, 0, rustix::fs::fstat(&file)?.st_size as u64)?;
    let (of, fates): (u64, Fates) = postcard::from_bytes(&bytes).map_err(|_| rustix::io::Errno::BADMSG)?;
    Ok((of == cut).then_some(fates))
}

impl Undo {
    /// Gets a rank's files ready for an archive. Call after its cut. Only if the job `stops` there are they still as then.
    pub fn look_at(&self, files: &[OpenFile], stops: bool) -> io::Result<Vec<OpenFile>> {
        let job = self.job.canonicalize()?;
        let status = |file: &OpenFile| {
            let Some(seen) = look(&file.path)? else { return Ok(None) };
            let is_same = self.stands_for(FileId::of(seen.file.as_fd())?, file.id);
            let status = if seen.kind.is_file() && (stops || file.is_output()) {
                seen.true_status()?
            } else {
                seen.status()?
            };
            io::Result::Ok(status.filter(|_| is_same))
        };
        let look_at = |file: &OpenFile| {
            let path = as_path(&file.path);
            let path = path.strip_prefix(&job).unwrap_or(path).as_os_str().as_bytes().to_vec();
            if !stops {
                let after_cut = status(file).ok().flatten().as_ref().map_or(AtCut::Unknown, AtCut::of);
                return Ok(OpenFile { path, after_cut, ..file.clone() });
            }
            let status = status(file)?;
            let at_cut = status.as_ref().map_or(AtCut::Elsewhere, AtCut::of);
            // The job directory goes on changing.
            let is_read = status.is_some() && !job.starts_with(as_path(&file.path));
            let digest = is_read.then(|| restored::digest_if_small(as_path(&file.path))).flatten();
            let version = status.map(|it| (it.stx_size, it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec));
            Ok(OpenFile {
                path,
                is_as_learnt: file
                    .needed
                    .and_then(|it| it.input)
                    .is_some_and(|it| Some(it.version) == version),
                at_cut,
                digest,
                modified: status.map(|it| it.stx_mtime.tv_sec),
                ..file.clone()
            })
        };
        let files = files.iter().map(look_at).collect::<io::Result<Vec<_>>>()?;
        for directory in files.iter().filter(|it| it.is_directory_outside_job()) {
            self.note_directories_above(as_path(&directory.path)).map_err(cause_of)?;
        }
        Ok(files)
    }

    /// Call before archive `cut` is made valid.
    pub fn note_published(&self, cut: u64) -> io::Result<()> {
        self.set_bound(PUBLISHED, cut).map_err(cause_of)
    }

    /// Whether these records have been copied, emptied or restored since the job last ran.
    pub fn is_copy(&self) -> io::Result<bool> {
        let token = match regrow_nfs::open(self.directory.join(TOKEN)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
            token => token?,
        };
        Ok(postcard::from_bytes(&undo_log::read_at(&token, 0, 64)?) != Ok(FileId::of(token.as_fd())?))
    }

    /// From now on these records are the job's own. The token is a new file, so that `rsync` replaces it too in a restore.
    pub fn renew_token(&self) -> io::Result<()> {
        let draft = self.directory.join(format!("{TOKEN}.draft"));
        let mut token = File::create(&draft)?;
        token.write_all(&postcard::to_stdvec(&FileId::of(token.as_fd())?).expect("a Vec has room"))?;
        token.sync_all()?;
        fs::rename(draft, self.directory.join(TOKEN)).and_then(|()| sync(&self.directory))
    }

    fn fates(&self, cut: u64) -> Result<Fates, Error> {
        let read = fates(self.directory.as_os_str().as_bytes(), cut);
        Ok(read.map_err(Error::io("read", self.directory.join(COPIES)))?.unwrap_or_default())
    }

    /// `files` as ranks know them once a copy of archive `cut` has been taken up, and apart those which that lacked.
    pub(crate) fn as_taken_up(&self, cut: u64, files: &[OpenFile]) -> Result<[Vec<OpenFile>; 2], Error> {
        let (fates, mut known, mut lacking) = (self.fates(cut)?, Vec::new(), Vec::new());
        for mut file in files.iter().cloned() {
            match fates.get(&file.id) {
                Some(Fate::Missing) => lacking.push(file),
                Some(&Fate::Copied { id, version, .. }) => {
                    file.needed = file.needed.map(|it| it.in_copy(version));
                    known.push(OpenFile { id, ..file });
                }
                None => known.push(file),
            }
        }
        Ok([known, lacking])
    }

    fn is_at_stop(&self, cut: u64, files: &[OpenFile], since: Since) -> Result<bool, Error> {
        // A monitor goes on writing after the cut of a stop, and so leaves records.
        let has_stood_still =
            since == Since::Stopped || since == Since::Unstarted && self.cuts()?.last() < Some(&cut);
        Ok(has_stood_still && files.iter().all(|it| it.at_cut != AtCut::Unknown))
    }

    /// Whether the program's files are copies of those that archive `cut` knows, though these records are not a copy.
    pub fn has_copied_files(
        &self,
        cut: u64,
        files: &[OpenFile],
        since: Since,
        on_doubt: OnDoubt,
    ) -> Result<bool, Error> {
        if self.bound(COPIED_AT)?.is_some_and(|copied| cut < copied) {
            return Ok(true);
        } else if !self.is_at_stop(cut, files, since)? {
            return Ok(false);
        }
        self.are_restored(&self.as_taken_up(cut, files)?[0], on_doubt)
    }

    /// [`Undo::check`], for records that are no copy. The job may once have been one that lacked files, or a copy may have
    /// stood in for it.
    pub fn check_original(
        &self,
        cut: u64,
        files: &[OpenFile],
        since: Since,
        on_doubt: OnDoubt,
    ) -> Result<(), Error> {
        self.check(cut, on_doubt)?;
        if on_doubt == OnDoubt::GoOn {
            return Ok(());
        }
        self.refuse_mixed(cut)?;
        let [mut known, mut lacking] = self.as_taken_up(cut, files)?;
        if let Some(past) = if lacking.is_empty() { None } else { self.past_at(cut)? } {
            lacking.retain(|it| past.is_untouched(&it.path));
        }
        let doubts = self.find_copies(&lacking)?.1;
        if !doubts.is_empty() {
            return Err(Error::Copy(doubts));
        }
        self.check_outputs(cut, &known)?;
        if self.is_at_stop(cut, files, since)? {
            self.refuse_older_outputs(&known)?;
        }
        // Others may add to a stopped job's logs. But while its directory was away, that may have been a copy of the job,
        // on a file system that takes no stamps.
        if self.was_moved() && self.is_at_stop(cut, files, since)? {
            let others = self.find_copies(&known)?.0;
            known.retain(|it| {
                matches!(it.at_cut, AtCut::File { .. })
                    && it.needed.is_some_and(|it| it.input.is_none())
                    && !others.contains_key(&it.id)
            });
            let doubts = self.find_copies(&known)?.1;
            if !doubts.is_empty() {
                return Err(Error::Outdated(doubts));
            }
        }
        Ok(())
    }

    fn refuse_mixed(&self, cut: u64) -> Result<(), Error> {
        if self.bound(PUBLISHED)?.is_some_and(|it| it < cut) { Err(Error::Mixed(cut)) } else { Ok(()) }
    }

    /// A rename gives a directory a new time of change, and leaves its time of modification.
    fn was_moved(&self) -> bool {
        regrow_nfs::metadata(&self.job)
            .is_ok_and(|it| (it.ctime(), it.ctime_nsec()) != (it.mtime(), it.mtime_nsec()))
    }

    /// The same for a copy. It returns the doubts that the user has accepted.
    pub fn check_copy(
        &self,
        cut: u64,
        files: &[OpenFile],
        since: Since,
        on_doubt: OnDoubt,
    ) -> Result<BTreeSet<String>, Error> {
        let doubts = match self.is_at_stop(cut, files, since)? {
            true => self.false_copies(files)?,
            false => {
                ["the job was not stopped at its archive, so its files may have changed since".into()].into()
            }
        };
        if on_doubt == OnDoubt::Refuse {
            self.refuse_mixed(cut)?;
        }
        match self.check(cut, OnDoubt::GoOn) {
            Ok(()) | Err(Error::Tampered(..)) if doubts.is_empty() || on_doubt == OnDoubt::GoOn => Ok(doubts),
            Ok(()) | Err(Error::Tampered(..)) => Err(Error::Copy(doubts)),
            Err(error) => Err(error),
        }
    }

    /// [`Undo::roll_back`] for a copy that has passed its check. The files at the paths of `files` become the job's.
    pub fn take_up_copy(&self, cut: u64, files: &[OpenFile]) -> Result<crate::Report, Error> {
        let report = match self.roll_back(cut, OnDoubt::GoOn) {
            // The records are of the originals.
            Err(Error::Tampered(..)) => {
                self.undo_logs()?.iter().filter(|it| !it.is_before(cut)).try_for_each(|it| it.remove())?;
                let doubt = "the job changed files of which these are copies".into();
                crate::Report { doubts: [doubt].into(), ..Default::default() }
            }
            report => report?,
        };
        let fates = self.find_copies(files)?.0;
        let is_of_program = |file: &&OpenFile| as_path(&file.path).is_absolute();
        if files.iter().filter(is_of_program).any(|it| fates.contains_key(&it.id))
            || self.bound(COPIED_AT)? > Some(cut)
        {
            self.set_bound(COPIED_AT, cut)?;
        }
        self.store_fates(cut, &fates).map(|()| report)
    }

    /// Call after a roll-back. What a copy lacked when it was taken up may have come since.
    pub fn take_up_late_copies(&self, cut: u64, files: &[OpenFile]) -> Result<(), Error> {
        let ([_, lacking], mut fates) = (self.as_taken_up(cut, files)?, self.fates(cut)?);
        if lacking.is_empty() {
            return Ok(());
        }
        fates.retain(|_, fate| !matches!(fate, Fate::Missing));
        fates.extend(self.find_copies(&lacking)?.0);
        self.store_fates(cut, &fates)
    }

    fn store_fates(&self, cut: u64, fates: &Fates) -> Result<(), Error> {
        self.replace(COPIES, &postcard::to_stdvec(&(cut, fates)).expect("a Vec has room"))
    }

    /// Also says why a file at such a path may be another than the one that was open.
    pub(crate) fn find_copies(&self, files: &[OpenFile]) -> Result<(Fates, BTreeSet<String>), Error> {
        let (mut fates, mut doubts) = (Fates::new(), BTreeSet::new());
        let (mut by_id, logs) = (BTreeMap::new(), self.common_logs()?);
        for file in files.iter().filter(|it| !it.is_on_own_disk || !self.goes_on_remotely) {
            // One rank that knew where it was is enough.
            let known = by_id.entry(file.id).or_insert(file);
            if known.at_cut == AtCut::Elsewhere {
                *known = file;
            }
        }
        for file in by_id.into_values() {
            let path = self.job.join(as_path(&file.path));
            let (shown, path) = (path.display().to_string(), path.canonicalize().unwrap_or(path));
            let examine = || {
                let Some(seen) = look(path.as_os_str().as_bytes())? else { return Ok(None) };
                let id = FileId::of(seen.file.as_fd())?;
                rustix::io::Result::Ok(seen.status()?.map(|status| (id, status)))
            };
            let now = examine().map_err(Error::io("look at", &path))?;
            // The launcher and the scheduler go on printing to a batch job's log after the stop.
            let has_grown_as_log = |id, status: &Statx| {
                matches!(file.at_cut, AtCut::File { len } if len < status.stx_size)
                    && (logs.contains(&id) || logs.contains(&file.id))
            };
            if file.at_cut == AtCut::Elsewhere {
                doubts.insert(format!("{shown} had been renamed or replaced while the job had it open"));
            } else if now.is_some_and(|(id, it)| AtCut::of(&it) != file.at_cut && !has_grown_as_log(id, &it))
            {
                doubts.insert(format!("{shown} has another length than when the job was stopped"));
            }
            let fate = now.map_or(Fate::Missing, |(id, Statx { stx_size, stx_mtime, .. })| {
                let path = path.as_os_str().as_bytes().to_vec();
                Fate::Copied { id, path, version: (stx_size, stx_mtime.tv_sec, stx_mtime.tv_nsec) }
            });
            if now.is_none_or(|(id, _)| id != file.id) {
                fates.insert(file.id, fate);
            }
        }
        Ok((fates, doubts))
    }
}
