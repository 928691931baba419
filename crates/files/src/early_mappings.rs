//! Files that a program behind a script has mapped or deleted before `MPI_Init`, and so before recording began.
//!
//! A restore maps files again, and replay reads what they hold by then. So it halts if one has changed since the checkpoint.

use super::location::open_path;
use super::table::{Found, Kind, State, Version, version};
use crate::session::{Layer, Question, Session};
use regrow_sys::borrow;
use regrow_sys::paths::show;
use regrow_sys::procfs::path_of;
use rustix::fs::CWD;
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

#[derive(Default)]
pub struct EarlyMappings {
    /// By their paths, as they were at the latest capture.
    files: BTreeMap<Vec<u8>, Option<Found>>,
    pub is_replaying: bool,
}

/// The user's files that this process has mapped, other than code.
fn mapped() -> Vec<Vec<u8>> {
    let is_users =
        |path: &Vec<u8>| (super::machine::SURROUNDINGS.origin)(path) == regrow_snapshot::Origin::Job;
    let paths = crate::programs::mapped_files().into_iter().map(|(.., path)| path);
    paths.filter(is_users).collect()
}

fn is_as_known(path: &[u8], known: &Option<Found>) -> bool {
    version_at(path) == known.as_ref().map(|it| it.version)
}

pub(super) fn version_at(path: &[u8]) -> Option<Version> {
    version(open_path(CWD, path).ok()?.as_fd())
}

impl Session<'_> {
    /// Call once the inherited files are listed. One that has no name, and that only the rank has, is a scratch file.
    pub fn adopt_early_files(&mut self) {
        self.files.early_mappings.files = mapped().into_iter().map(|path| (path, None)).collect();
        let is_nameless =
            |fd| rustix::fs::fstat(borrow(fd)).is_ok_and(|it| crate::is_deleted(&it, &path_of(fd)));
        let table = &self.files.table;
        let written = table
            .select(|it| it.found.kind == Kind::Regular && it.found.flags & libc::O_ACCMODE == libc::O_RDWR);
        for fd in written {
            let is_own = self.remember(Question::about(libc::SYS_unlink, fd as usize), |session| {
                is_nameless(fd) && !super::scratch::is_open_elsewhere(session.files.table[fd].inode)
            });
            // A rank that has started again has made it again.
            if is_own && is_nameless(fd) {
                let shown = self.files.table[fd].found.shown;
                let all = self.files.table.files().filter(|it| it.found.shown == shown);
                all.for_each(|it| it.state = State::Scratch);
            }
        }
    }

    pub fn note_early_mappings(&mut self) {
        let early = &mut self.files.early_mappings;
        if early.files.is_empty() || early.is_replaying {
            return;
        }
        let (mut files, mapped) = (std::mem::take(&mut early.files), mapped());
        files.retain(|path, _| mapped.contains(path));
        for (path, known) in files.iter_mut().filter(|(path, known)| !is_as_known(path, known)) {
            *known = self.identify_for_script(&show(path), libc::O_RDONLY, 0);
        }
        self.files.early_mappings.files = files;
    }

    /// This process has just been restored.
    pub fn replay_early_mappings(&mut self) {
        if self.files.comes_from_archive() {
            // They may be copies, whose contents the restore has just checked.
            self.files.early_mappings.is_replaying = false;
            self.note_early_mappings();
        }
        let early = &mut self.files.early_mappings;
        early.is_replaying = !early.files.is_empty();
    }

    /// Whether the path has the file with the same contents, or a copy of it if it is gone. To look would drop a lock.
    fn is_only_touched(&mut self, found: &Found) -> bool {
        self.files.table.files().all(|it| it.found.at.id != found.at.id || it.locks.locks.is_empty())
            && self.find_copy_of_input(found).is_some()
            && self
                .find_or_copy(found, Duration::ZERO)
                .is_some_and(|it| path_of(it.as_raw_fd()) == found.at.path)
    }

    /// Call before anything that depends on them may leave the rank.
    pub(super) fn check_early_mappings(&mut self) {
        let early = &mut self.files.early_mappings;
        if !early.is_replaying {
            return;
        }
        let mut files = std::mem::take(&mut early.files);
        for (path, known) in files.iter_mut().filter(|(path, known)| !is_as_known(path, known)) {
            match (version_at(path), known) {
                (Some(now), Some(found)) if self.is_only_touched(found) => found.version = now,
                _ => self.recorder.halt(format!(
                    "it had mapped {} before MPI_Init, and that has changed since its checkpoint. Map it after MPI_Init",
                    show(path)
                )),
            }
        }
        self.files.early_mappings = EarlyMappings { files, is_replaying: self.recorder.is_in_replay() };
    }
}
