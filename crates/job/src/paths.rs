//! Paths that go on leading to the same place for as long as a job runs.

use std::io;
use std::path::{Component, Path, PathBuf};

/// As many as the kernel follows.
const MOST_LINKS: u32 = 40;

/// An absolute path that depends neither on the directory that the user was in, nor on a link such as `current`.
///
/// A link in the root, or to an absolute path, stays. Sites use those to give one name to what each machine mounts elsewhere.
pub fn lasting(path: &Path) -> io::Result<PathBuf> {
    let mut links = MOST_LINKS;
    Ok(walk(PathBuf::new(), &std::path::absolute(path)?, &mut links))
}

/// The same, but it leaves a last part that is a link, whose owner has yet to be checked.
pub(crate) fn lasting_name(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match path.parent().zip(path.file_name()) {
        Some((parent, name)) => Ok(lasting(parent)?.join(name)),
        None => lasting(&path),
    }
}

fn walk(mut here: PathBuf, path: &Path, links: &mut u32) -> PathBuf {
    for part in path.components() {
        let next = here.join(part);
        here = match (part, regrow_nfs::read_link(&next)) {
            (Component::ParentDir, _) => match (regrow_nfs::symlink_metadata(&here), here.parent()) {
                (Ok(status), Some(parent)) if status.is_dir() && !here.ends_with("..") => parent.into(),
                _ => next.canonicalize().unwrap_or(next),
            },
            (_, Ok(target)) if target.is_relative() && here.parent().is_some() && *links > 0 => {
                *links -= 1;
                walk(here, &target, links)
            }
            _ => next,
        };
    }
    here
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::symlink;

    #[test]
    fn a_lasting_path_has_no_detour_and_no_link_of_the_users() {
        let home = tempfile::tempdir().unwrap();
        let at = |path: &str| home.path().canonicalize().unwrap().join(path);
        std::fs::create_dir_all(at("runs/7")).unwrap();
        symlink("runs/7", at("current")).and(symlink(at("runs/7"), at("site"))).unwrap();
        for (given, lasts) in [
            ("runs/../job", "job"),
            ("current/job", "runs/7/job"),
            ("site/job", "site/job"),
            ("site/../job", "runs/job"),
        ] {
            assert_eq!(lasting(&at(given)).unwrap(), at(lasts));
        }
    }
}
