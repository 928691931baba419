//! Files that the rank only reads. Job scripts stage those anew, and users touch them against a purge, so a successor
//! that cannot find one takes any file at the same path that has the same contents (`regrow_undo::inputs`).

use super::attach::BRIEF;
use super::claims::{Action, Claim, Key};
use super::file_times::{FileTime, calendar};
use super::inventory::{counts, with_lists};
use super::location::{THOROUGH, open_path, reopen};
use super::table::{Found, Kind, State, Version};
use crate::session::Session;
use libc::{O_ACCMODE, O_APPEND, O_PATH, O_RDONLY, O_WRONLY};
use regrow_shm::clock;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{file_name, parent};
use regrow_sys::{Role, borrow};
use regrow_undo::edits;
use regrow_undo::identity::is_hidden;
use regrow_undo::inputs::{Input, SMALL};
use regrow_undo::own_disks::Lists;
use rustix::fs::{CWD, OFlags};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

/// A larger file is read through only if it is still open at a checkpoint. A program may want one slice of each.
const MOST_AT_OPENING: u64 = 64 << 20;
/// After so long on one file, a rank leaves the other pieces for its next checkpoint.
const LEARNING: Duration = Duration::from_millis(500);
/// To forget files only costs time.
const MOST_REMEMBERED: usize = 4096;
/// How many of its small inputs a rank lists, so that a resume can tell of [`edits`] to them. Settings are read early.
const MOST_LISTED: usize = 64;

#[derive(Default)]
pub struct Inputs {
    /// A model may reopen its output at every step, so a file is read through only in the version that was first opened.
    opened: BTreeMap<Key, Version>,
    /// Those of which the job directory has every digest.
    learnt: BTreeSet<Input>,
    /// By their paths. `None` for one that has been changed.
    listed: BTreeMap<Vec<u8>, Option<(Key, Input)>>,
}

impl Inputs {
    /// The rank has changed the files that `is_meant`, by their paths and keys. A resume is not to take that for an edit.
    pub(super) fn note_change(&mut self, is_meant: impl Fn(&[u8], Key) -> bool) {
        for (path, listed) in &mut self.listed {
            if listed.take_if(|(key, _)| is_meant(path, *key)).is_some() {
                edits::note_changing(&job(), path);
            }
        }
    }
}

fn job() -> PathBuf {
    OsStr::from_bytes(parent(&Role::Rank.board().undo())).into()
}

fn is_past((seconds, nanoseconds): (i64, u32)) -> bool {
    FileTime::new(seconds, nanoseconds).is_past()
}

impl Session<'_> {
    /// Live. `file` has just been opened.
    pub(super) fn note_input(&mut self, file: BorrowedFd, found: &mut Found) {
        let (opened, size) = (&mut self.files.inputs.opened, found.version.0);
        let is_cheap = size <= SMALL && found.flags & O_ACCMODE == O_RDONLY;
        if opened.len() >= MOST_REMEMBERED {
            opened.clear();
        }
        if is_cheap
            || size <= MOST_AT_OPENING
                && *opened.entry(found.at.key()).or_insert(found.version) == found.version
        {
            self.renew_input(file, found);
            self.list_small_input(found);
        }
    }

    fn list_small_input(&mut self, found: &Found) {
        let Some(input) = found.input.filter(|it| it.version.0 <= SMALL) else { return };
        let (files, path) = (&mut self.files, &found.at.path);
        let is_news = match files.inputs.listed.get(path) {
            Some(listed) => listed.is_some_and(|(_, listed)| !listed.is_same_version(&input)),
            // Python's own modules would fill the list, and the resuming computer may have another file on its own disk.
            None => {
                files.inputs.listed.len() < MOST_LISTED
                    && counts(path)
                    && !path.windows(11).any(|part| part == b"/lib/python")
                    && !(files.own_disk.spans_hosts && found.at.host.is_some())
            }
        };
        if is_news {
            files.inputs.listed.insert(path.clone(), Some((found.at.key(), input)));
            edits::note_read(&job(), path, &input, calendar(), || super::require_own_directory().is_ok());
        }
    }

    /// The same for a file that a process of the script has open, and that `open` opens for reading.
    pub(super) fn note_input_of_script(&mut self, found: &mut Found, open: impl FnOnce() -> Option<OwnedFd>) {
        // To open and close a file that the rank has too would drop its locks.
        if let Some(file) = self.files.table.files().find(|it| it.found.at.id == found.at.id) {
            found.input = file.found.input;
        } else if found.flags & O_ACCMODE == O_RDONLY
            && found.kind != Kind::Directory
            && let Some(file) = open()
        {
            self.note_input(file.as_fd(), found);
        }
    }

    /// Learns more of what `file` holds now, if that looks like an input. Fortran opens those for writing too.
    pub(super) fn renew_input(&mut self, file: BorrowedFd, found: &mut Found) {
        if !matches!(found.kind, Kind::Regular | Kind::Input)
            || found.flags & (O_WRONLY | O_APPEND | O_PATH) != 0
        {
            return;
        }
        // A file server forgets a deleted file, whose contents are then as they were last seen.
        let Ok(now) = Input::of(file, found.at.id) else { return };
        // Output is not read through. It is told from an input that has been touched by what it holds.
        if found.flags & O_ACCMODE != O_RDONLY
            && found.input.map_or(found.version, |it| it.version) != now.version
            && !found.input.is_some_and(|it| self.holds_input(file, &it))
        {
            return found.input = None;
        }
        let (files, changed) = (&mut self.files, FileTime::new(now.changed.0, now.changed.1));
        let mut input =
            found.input.filter(|it| it.is_same_version(&now) && !changed.is_coarse()).unwrap_or(now);
        let _lifted = lift_limits();
        if now.version.0 <= SMALL {
            input.learn(&job(), file, 0, || false);
        } else if !files.inputs.learnt.contains(&input) && super::require_own_directory().is_ok() {
            let end = clock() + LEARNING;
            // The digests of a large file are found by its times.
            if changed.is_proof() && !input.learn(&job(), file, files.claims.rank.into(), || clock() < end) {
                if files.inputs.learnt.len() >= MOST_REMEMBERED {
                    files.inputs.learnt.clear();
                }
                files.inputs.learnt.insert(input);
            }
        }
        // NFS 4 may still show a deleted file once, with a new time of change, and then nothing can be learnt of that.
        let is_gone = || rustix::fs::fstat(file).map_or_else(|it| it == Errno::STALE, |it| it.st_nlink == 0);
        let is_touched = found.input.is_some_and(|it| it.version == now.version && it.changed != now.changed);
        if !(is_touched && found.at.host.is_none() && !input.is_known(&job()) && is_gone()) {
            found.input = (now.version.0 > 0).then_some(input);
        }
    }

    pub(super) fn holds_input(&mut self, file: BorrowedFd, input: &Input) -> bool {
        let _lifted = lift_limits();
        input.is_in(&job(), file, self.files.claims.rank.into(), is_past)
    }

    /// Opens with `O_PATH` the file that now has the path of `found`, if that is as good.
    pub(super) fn find_copy_of_input(&mut self, found: &Found) -> Option<OwnedFd> {
        let (input, copy) = (found.input?, open_path(CWD, &found.at.path).ok()?);
        let is_regular = rustix::fs::fstat(&copy).ok()?.st_mode & libc::S_IFMT == libc::S_IFREG;
        let readable = is_regular.then(|| reopen(copy.as_raw_fd(), OFlags::RDONLY).ok())??;
        // The job's writes since the digest was taken would be lost.
        let written = [Claim::whole(found.at.key(), Action::Write)];
        (self.holds_input(readable.as_fd(), &input)
            && !self.is_claimed(&written, 0)
            && !self.in_job_directory(|log| log.may_be_stored_into(found.at.key())))
        .then_some(copy)
    }

    /// The same for a file on another computer's own disk, whose list must prove that the job has not changed it there.
    pub(super) fn find_staged_input(&mut self, found: &Found) -> Option<OwnedFd> {
        let (host, board) = (found.input.and(found.at.host)?, Role::Rank.board());
        let is_unchanged = |lists: &mut Lists| {
            lists.follow().map(|()| lists.knows(host) && lists.lost_at(&found.at.path).is_none())
        };
        (board.lists_own_disks() && self.in_job_directory(|_| with_lists(&board, is_unchanged)))
            .then_some(())?;
        self.find_copy_of_input(found)
    }

    /// The file that was `found`, or else its copy. The two may come to differ, so the file itself is first looked for
    /// wherever it may have gone: thoroughly if the rank may write it, or if the job may have moved it.
    pub(super) fn find_or_copy(&mut self, found: &Found, patience: Duration) -> Option<OwnedFd> {
        if let file @ Some(_) = found.at.find(Duration::ZERO) {
            return file;
        }
        let is_read_only = found.flags & O_ACCMODE == O_RDONLY;
        let Some(copy) = self.find_copy_of_input(found) else {
            return found.at.find(patience);
        };
        let name = file_name(&found.at.path);
        let is_thorough = !is_read_only || self.in_job_directory(|log| log.has_another_removed(name));
        found.at.find(if is_thorough { THOROUGH } else { BRIEF }).or(Some(copy))
    }

    /// Live. The file server no longer knows the file at `fd`. A copy that has taken its path takes its place.
    pub(super) fn replace_stale_input(&mut self, fd: RawFd) {
        let found = self.files.table[fd].found.clone();
        if self.find_copy_of_input(&found).is_some() && self.reattach(fd, THOROUGH).is_ok() {
            self.retake_locks();
        }
    }

    /// In a capture. An input that was replaced from this very machine is then as if another had replaced it.
    pub(super) fn prefer_copy_to_hidden_name(&mut self, fd: RawFd) {
        let file = &self.files.table[fd];
        let Some(path) = file.former_path.clone().filter(|_| is_hidden(&file.found.at.path)) else { return };
        let mut found = file.found.clone();
        found.at.path = path;
        if self.find_copy_of_input(&found).is_some() {
            let file = &mut self.files.table[fd];
            (file.found.at, file.captured_version, file.is_lost) = (found.at, None, file.remains.is_some());
        }
    }

    /// Before a capture, which may become part of an archive. It makes no receipt.
    pub(super) fn note_inputs(&mut self) {
        for fd in self
            .files
            .table
            .select(|file| file.state == State::Attached && file.found.kind != Kind::Directory)
        {
            let mut found = self.files.table[fd].found.clone();
            self.renew_input(borrow(fd), &mut found);
            self.files.table[fd].found.input = found.input;
        }
    }
}
