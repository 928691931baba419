//! What a roll-back would leave otherwise than at the cut, found before anything is touched.

use super::past::{Past, identify};
use crate::record::{Was, parent};
use crate::{Error, Undo, as_path};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// What to do about changes that cannot be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDoubt {
    Refuse,
    /// The user has accepted that the job may meet files from its future.
    GoOn,
}

impl Past {
    /// Returns the doubts that the user has accepted. Each continues "after the archive".
    pub fn check(&self, undo: &Undo, on_doubt: OnDoubt) -> Result<BTreeSet<String>, Error> {
        let (mut doubts, mut gone, mut claimed) = (self.unseen.clone(), BTreeSet::new(), BTreeSet::new());
        for (path, name) in &self.names {
            // A new file would stay in a directory that has been moved, where a rank that has it open finds it again.
            if !self.names.contains_key(parent(path))
                && !as_path(parent(path)).is_dir()
                && (name.was != Was::Nothing || undo.misses(as_path(parent(path))))
            {
                gone.insert(path);
            }
        }
        for (path, computer) in self.remote.iter().filter(|_| undo.goes_on_remotely) {
            let (path, computer) = (as_path(path).display(), as_path(computer).display());
            doubts.insert(format!(
                "the job left {path} on the own disk of {computer}, which only a resume there can reach"
            ));
        }
        for top in self.mounts.iter().map(|top| as_path(top)).filter(|top| !is_mounted(top)) {
            // A file server has the directories themselves.
            for (path, id) in self.entered.iter().filter(|(path, _)| as_path(path).starts_with(top)) {
                let is_temporary =
                    undo.places.iter().any(|(it, is_cwd)| !is_cwd && as_path(path).starts_with(it));
                if !is_temporary
                    && identify(&[path, &b"/."[..]].concat())?.is_none_or(|(_, now)| now.inode != id.inode)
                {
                    doubts.insert(format!(
                        "the job made files in {}, which is not mounted here",
                        top.display()
                    ));
                }
            }
        }
        for file in self.files.values() {
            for path in &file.names {
                if !claimed.insert(path) {
                    return Err(Error::Ambiguous(as_path(path).into()));
                }
                let is_lost = !file.places.contains(path) && self.is_untouched(path);
                if is_lost && identify(path)?.is_some() {
                    return Err(Error::Tampered(as_path(path).into(), "replaced"));
                }
                gone.extend((is_lost || file.places.is_empty() && file.whole.is_none()).then_some(path));
            }
            let path = as_path(file.names.first().expect("it was there at the cut"));
            if let Some(place) = file.places.first().map(|it| as_path(it)) {
                let len = regrow_nfs::metadata(place).map_err(Error::io("look at", place))?.len();
                if !file.can_grow_from(len) {
                    return Err(Error::Tampered(path.into(), "cut short"));
                }
            }
            // Only on the job directory's file system can a link hold it while it has none of its names.
            let is_copied = match file.places.is_empty() {
                true => file.whole.is_some(),
                false => self.anchor(file).is_none() && file.original.id.volume != 0,
            };
            let (path, user) = (path.display(), rustix::process::geteuid());
            if is_copied && file.has_other_names() {
                doubts.insert(format!(
                    "the job parted {path} from its other hard links, which cannot be found"
                ));
            }
            if is_copied && !user.is_root() && file.original.attributes.owner.0 != user.as_raw() {
                doubts.insert(format!(
                    "the job removed {path}, which was another user's, and would come back as yours"
                ));
            }
        }
        doubts.extend(self.changed_by_others()?);
        doubts.extend(gone.into_iter().map(|path| moved_or_deleted(path)));
        if doubts.is_empty() || on_doubt == OnDoubt::GoOn { Ok(doubts) } else { Err(Error::Doubtful(doubts)) }
    }
}

/// The dot has an automounter mount it.
fn is_mounted(top: &Path) -> bool {
    let device = |path: &str| regrow_nfs::metadata(top.join(path)).ok().map(|it| it.dev());
    top.parent().is_none() || device(".") != device("..")
}

pub fn moved_or_deleted(path: &[u8]) -> String {
    format!("the job changed {}, which has since been moved or deleted", as_path(path).display())
}

impl Undo {
    /// Whether a directory is gone that held more than temporary files. Those of a batch job go with its allocation or its machine.
    fn misses(&self, gone: &Path) -> bool {
        // A name within a file has a record too, though it could not be made.
        if !regrow_nfs::symlink_metadata(gone).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return false;
        }
        let device =
            |path: &Path| path.ancestors().find_map(|it| regrow_nfs::metadata(it).ok()).map(|it| it.dev());
        let around = self.places.iter().filter(|(place, _)| gone.starts_with(place));
        match around.max_by_key(|(place, is_cwd)| (place.components().count(), is_cwd)) {
            Some(&(_, is_cwd)) => is_cwd,
            None => self
                .places
                .iter()
                .filter_map(|(it, is_cwd)| is_cwd.then_some(it))
                .chain([&self.job])
                .any(|it| device(it) == device(gone)),
        }
    }
}
