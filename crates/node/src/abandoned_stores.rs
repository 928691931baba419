//! Deletes the checkpoints that this user's earlier jobs have left on this machine. They hold all of their ranks' memory.
//!
//! A machine that loses power cannot clear its store, and each job or leg draws a new name for its own. So no daemon
//! would ever use that directory again.

#![allow(clippy::disallowed_methods, reason = "its only entry takes a `Blocking`")]

use crate::blocking::Blocking;
use std::fs;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How the default store's name begins, and that of the documented batch script, and how many random letters follow.
const DRAWN_NAMES: [(&str, usize); 2] = [("regrow-", 16), ("regrow-store-", 8)];
/// A store that has changed since may be about to get its own daemon back, which would find it locked.
const QUIET: Duration = Duration::from_secs(600);

/// Clears the stores beside the job's `store` whose daemons are gone, which their locks show.
pub fn clear_beside(store: &Path, _: &Blocking) {
    // On a shared file system another machine's lock may not show.
    let is_local =
        |path: &&Path| regrow_nfs::open(path).is_ok_and(|it| regrow_undo::is_on_own_disk(it.as_fd()));
    let Some(above) = store.parent().filter(is_local) else { return };
    for (other, _) in own_directories(above).filter(|(path, _)| path != store && has_drawn_name(path)) {
        let is_quiet = |found: &fs::Metadata| {
            found.modified().is_ok_and(|changed| changed.elapsed().is_ok_and(|age| age > QUIET))
        };
        let machines = Vec::from_iter(
            own_directories(&other)
                .filter(|(path, found)| is_quiet(found) && regrow_vault::Vault::has_files_in(path)),
        );
        machines.iter().for_each(|(machine, _)| crate::clear_store_after_daemon(machine));
        if !machines.is_empty() {
            let _ = fs::remove_dir(other);
        }
    }
}

/// Those in which no other user could put a link, to lead this elsewhere.
fn own_directories(parent: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> + use<> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?))).filter(|(_, found)| {
        found.is_dir() && found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0
    })
}

fn has_drawn_name(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    DRAWN_NAMES.iter().any(|&(start, length)| {
        name.strip_prefix(start).is_some_and(|it| it.len() == length && it.chars().all(char::is_alphanumeric))
    })
}
