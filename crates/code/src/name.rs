//! The name of a kept file: `DIGEST.FORM/ORIGINAL/PATH`, which is also its path within the store.
//!
//! It is enough to make the file again from an unchanged original. So a machine whose copy of the job
//! directory lacks a file can still restore a checkpoint that maps it.

use crate::Form;
use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    /// Of the kept bytes.
    pub(crate) digest: u128,
    pub(crate) form: Form,
    /// Absolute, and without links. So two paths that led to one file still do, and the loader loads it once.
    pub(crate) origin: OsString,
}

impl Name {
    /// `None` unless `path` is that of a kept file, in whichever job directory.
    pub fn in_path(path: &[u8]) -> Option<Name> {
        let starts = (0..path.len()).filter(|&at| at == 0 || path[at - 1] == b'/');
        starts.rev().find_map(|at| {
            let (head, origin) = path[at..].split_at(path[at..].iter().position(|&byte| byte == b'/')?);
            let (digest, form) = str::from_utf8(head).ok()?.split_once('.')?;
            Some(Name {
                digest: u128::from_str_radix(digest, 16).ok().filter(|_| digest.len() == 32)?,
                form: Form::ALL.into_iter().find(|it| it.word() == form)?,
                origin: OsStr::from_bytes(origin).into(),
            })
        })
    }

    pub fn origin(&self) -> &Path {
        Path::new(&self.origin)
    }

    pub fn form(&self) -> Form {
        self.form
    }

    /// Wherever the two were installed.
    pub fn is_same_build(&self, other: &Name) -> bool {
        self.digest == other.digest
    }

    pub(crate) fn relative_path(&self) -> PathBuf {
        let mut path = OsString::from(format!("{:032x}.{}", self.digest, self.form.word()));
        path.push(&self.origin);
        path.into()
    }
}
