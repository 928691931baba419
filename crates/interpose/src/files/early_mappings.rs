//! Files that a program behind a script has mapped before `MPI_Init`, and so before recording began.
//!
//! A restore maps them again, and replay reads what they hold by then. So it halts if one has changed since the checkpoint.

use super::location::open_path;
use super::table::{Version, version};
use super::{is_in_system, show};
use crate::Session;
use rustix::fs::CWD;
use std::collections::BTreeMap;
use std::os::fd::AsFd;

#[derive(Default)]
pub struct EarlyMappings {
    /// By their paths, as they were at the latest capture.
    files: BTreeMap<Vec<u8>, Option<Version>>,
    pub is_replaying: bool,
}

/// The user's files that this process has mapped, other than code.
fn mapped() -> Vec<Vec<u8>> {
    let is_users = |path: &Vec<u8>| !is_in_system(path) && regrow_code::Name::in_path(path).is_none();
    let paths = crate::code::mapped_files().into_iter().map(|(.., path)| path);
    paths.filter(is_users).collect()
}

pub(super) fn version_at(path: &[u8]) -> Option<Version> {
    version(open_path(CWD, path).ok()?.as_fd())
}

impl EarlyMappings {
    pub fn adopt(&mut self) {
        self.files = mapped().into_iter().map(|path| (path, None)).collect();
    }

    pub fn note_capture(&mut self) {
        if !self.files.is_empty() && !self.is_replaying {
            let mapped = mapped();
            self.files.retain(|path, _| mapped.contains(path));
            self.files.iter_mut().for_each(|(path, known)| *known = version_at(path));
        }
    }

    pub fn note_restore(&mut self, is_from_archive: bool) {
        if is_from_archive {
            // They may be copies, whose contents the restore has just checked.
            self.is_replaying = false;
            self.note_capture();
        }
        self.is_replaying = !self.files.is_empty();
    }
}

impl Session<'_> {
    /// Call before anything that depends on them may leave the rank.
    pub(super) fn check_early_mappings(&mut self) {
        let early = &mut self.outside.files.early_mappings;
        if !early.is_replaying {
            return;
        }
        if let Some((path, _)) = early.files.iter().find(|(path, known)| version_at(path) != **known) {
            self.recorder.halt(format!(
                "it had mapped {} before MPI_Init, and that has changed since its checkpoint. Map it after MPI_Init",
                show(path)
            ));
        }
        early.is_replaying = self.recorder.is_in_replay();
    }
}
