//! Takes back what one script has changed, from inside its rank, while the job goes on. The caller must prove that nobody
//! else has used those files. The records are those of cut 1 in a directory of their own.

use crate::keeping::apart;
use crate::record::Was;
use crate::rolling::past::identify;
use crate::{Error, OnDoubt, Report, Undo, as_path};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::OnceLock;

const CUT: u64 = 1;

/// Comes before each change that this process makes from now on.
pub(crate) static GUARD: OnceLock<fn() -> rustix::io::Result<()>> = OnceLock::new();

/// A roll-back calls the C library, which must not be taken for the program's doing.
fn unnoticed<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, String> {
    let mut result = None;
    let run = || {
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        result = Some(work());
        Ok(())
    };
    apart::run(run).map_err(|errno| errno.to_string())?;
    result.expect("it has run").map_err(|error| match error {
        Error::Doubtful(doubts) => crate::rolling::some_of(&doubts, "; "),
        other => other.to_string(),
    })
}

impl Undo {
    pub fn apart(job: &Path, directory: &Path) -> Undo {
        Undo { directory: directory.into(), ..Undo::in_job(job) }
    }

    /// Every path under which a change can be seen, or a directory above it.
    pub fn changed(&self) -> Result<BTreeSet<Vec<u8>>, String> {
        unnoticed(|| {
            let Some(past) = self.past_at(CUT)? else { return Ok(BTreeSet::new()) };
            if let Some(file) = past.files.values().find(|file| file.original.names > 1) {
                let path = as_path(&file.original.path).display();
                return Err(Error::Doubtful([format!("{path} has other hard links")].into()));
            }
            let of_files = past.files.values().flat_map(|file| file.names.iter().chain(&file.places));
            let mut changed = BTreeSet::from_iter(of_files.cloned());
            for (path, name) in &past.names {
                // `mv file directory` first tries for the directory's own name.
                let is_as_it_was = match &name.was {
                    Was::Directory(id, then) if !name.is_cleared => {
                        let is_alike = |now: rustix::fs::Stat| {
                            (now.st_mode & 0o7777, (now.st_uid, now.st_gid))
                                == (then.mode & 0o7777, then.owner)
                        };
                        identify(path)?.is_some_and(|now| now.1 == *id)
                            && rustix::fs::lstat(&path[..]).is_ok_and(is_alike)
                    }
                    _ => false,
                };
                changed.extend((!is_as_it_was).then(|| path.clone()));
            }
            Ok(changed)
        })
    }

    /// `guard` waits until this process may change files.
    pub fn take_back(&self, guard: fn() -> rustix::io::Result<()>) -> Result<Report, String> {
        let _ = GUARD.set(guard);
        unnoticed(|| self.roll_back(CUT, OnDoubt::Refuse))
    }

    pub fn start_afresh(&self) -> Result<(), String> {
        unnoticed(|| self.shelf(CUT).remove())
    }
}
