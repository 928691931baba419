//! A batch system may give each allocation a `TMPDIR` that nobody else can make. Paths that begin with the job's first one
//! then lead to another directory, for the rest of the job. No other path is ever led elsewhere.
//!
//! ```text
//! JOB/undo/moved   each such path, and where it leads
//! ```

use crate::{Error, Undo, as_path, undo_log};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

const FILE: &str = "moved";

#[derive(Default, Serialize, Deserialize)]
pub struct Redirects(BTreeMap<Vec<u8>, Vec<u8>>);

/// `None` if there is no such file. This does not call the C library, and needs a descriptor only if there is one.
pub(crate) fn decode<T: serde::de::DeserializeOwned>(path: &Path) -> rustix::io::Result<Option<T>> {
    regrow_nfs::refresh(path);
    let Some(status) = crate::recording::found(rustix::fs::stat(path))? else { return Ok(None) };
    let bytes = undo_log::read_at(crate::directory::open_unnoticed(path)?, 0, status.st_size as u64)?;
    postcard::from_bytes(&bytes).map(Some).map_err(|_| rustix::io::Errno::BADMSG)
}

impl Redirects {
    /// `undo` is [`Undo::directory`]. This does not call the C library.
    pub fn read(undo: &[u8]) -> rustix::io::Result<Option<Redirects>> {
        decode(&as_path(undo).join(FILE))
    }

    /// Where `path` leads.
    pub fn of(&self, path: &Path) -> PathBuf {
        self.follow(path.as_os_str().as_bytes()).map_or_else(|| path.into(), |it| as_path(&it).into())
    }

    /// The same, if that is elsewhere.
    pub fn follow(&self, path: &[u8]) -> Option<Vec<u8>> {
        let within = |(from, to): (&Vec<u8>, _)| Some((to, as_path(path).strip_prefix(as_path(from)).ok()?));
        let (to, rest): (&Vec<u8>, _) = self.0.iter().rev().find_map(within)?;
        let mut followed = PathBuf::from_iter(as_path(to).iter().chain(rest)).into_os_string().into_vec();
        followed.extend(path.last().filter(|&&it| it == b'/'));
        Some(followed)
    }
}

impl Undo {
    pub fn redirects(&self) -> Result<Redirects, Error> {
        let read = Redirects::read(self.directory.as_os_str().as_bytes());
        Ok(read.map_err(Error::io("read", self.directory.join(FILE)))?.unwrap_or_default())
    }

    pub fn redirect(&self, from: &Path, to: &Path) -> Result<(), Error> {
        let (mut all, [from, to]) =
            (self.redirects()?, [from, to].map(|it| it.as_os_str().as_bytes().into()));
        all.0.insert(from, to);
        self.replace(FILE, &postcard::to_stdvec(&all).expect("a Vec has room"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_parts_of_a_path_are_led_elsewhere() {
        let redirects = Redirects([("/local/7".into(), "/tmp/new".into())].into());
        let follow = |path: &str| redirects.follow(path.as_bytes()).map(|it| String::from_utf8(it).unwrap());
        assert_eq!(follow("/local//7/./plots/").as_deref(), Some("/tmp/new/plots/"));
        assert_eq!(follow("/local/7").as_deref(), Some("/tmp/new"));
        assert_eq!(follow("/local/77"), None);
    }
}
