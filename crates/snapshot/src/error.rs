//! Why a capture or a restore did not happen.

use std::io;
use std::path::PathBuf;

use rustix::io::Errno;

/// What a capture that had no room for an image names as unrestorable.
pub const TOO_LARGE: &str = "more memory than its machine has room to copy";

/// After any of these the process runs on unharmed, and staging holds no image.
#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error(
        "the process holds what no checkpoint can bring back: {}. It could not be recovered from this \
         point. Have the program release that before it communicates",
        .0.join("; ")
    )]
    Unsupported(Vec<String>),
    #[error("could not {doing}: {source}. No checkpoint was taken")]
    System { doing: &'static str, source: io::Error },
}

/// After any of these the calling process is still itself.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// Why the caller could not locate a file.
    #[error("{0}")]
    Missing(String),
    #[error("the checkpoint is damaged: {0}. Use another copy of it")]
    Damaged(&'static str),
    #[error(
        "the checkpoint was taken while the process held what cannot be brought back: {}. Have the \
         program release that before it communicates",
        .0.join("; ")
    )]
    Unrestorable(Vec<String>),
    #[error(
        "the checkpoint holds no image, because memory was short when the job could not go on without a \
         checkpoint. Name a larger disk with --store, or use more machines"
    )]
    NoImage,
    #[error(
        "this machine differs from the one that took the checkpoint: {0}. The program could crash or \
         compute different bits here. Use a machine of the same kind"
    )]
    Platform(String),
    #[error(
        "the process was started with a larger stack than the {} KiB that this machine allows, and could \
         overflow it here. Raise `ulimit -Hs`",
        .allowed >> 10
    )]
    StackLimit { allowed: u64 },
    #[error(
        "{} is not the file that the process was using: {how}. Going on could give a wrong answer. Put \
         the same file at that path on every machine",
        .path.display()
    )]
    FileChanged { path: PathBuf, how: String },
    #[error(
        "could not {doing} {}: {source}. The process was using it when the checkpoint was taken. Keep it \
         on a file system that every machine shares",
        .path.display()
    )]
    File { doing: &'static str, path: PathBuf, source: io::Error },
    #[error("could not {doing}: {source}. The checkpoint was not restored")]
    System { doing: &'static str, source: io::Error },
}

/// A failed system call, described without allocating.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Failure {
    doing: &'static str,
    errno: Errno,
}

pub(crate) trait Doing<T> {
    /// `doing` completes the sentence "could not ...".
    fn doing(self, doing: &'static str) -> Result<T, Failure>;
}

impl<T> Doing<T> for Result<T, Errno> {
    fn doing(self, doing: &'static str) -> Result<T, Failure> {
        self.map_err(|errno| Failure { doing, errno })
    }
}

impl From<Failure> for CaptureError {
    fn from(failure: Failure) -> Self {
        Self::System { doing: failure.doing, source: failure.errno.into() }
    }
}

impl From<Failure> for RestoreError {
    fn from(failure: Failure) -> Self {
        Self::System { doing: failure.doing, source: failure.errno.into() }
    }
}
