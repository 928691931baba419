//! Why a job directory could not be made or read.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{0} already holds a job. To go on with it, use `regrow resume {0}`. To start afresh, name a new directory."
    )]
    InUse(PathBuf),
    #[error("{0} is not empty, so it cannot become a job directory. Name a new or an empty one.")]
    NotEmpty(PathBuf),
    #[error(
        "{0} is not a job directory. Name the one that `regrow run` or `regrow init` made, by its path from here."
    )]
    NotAJob(PathBuf),
    #[error(
        "{path} has format {found}, and this Regrow reads {}. Use the Regrow that wrote it.",
        crate::FORMAT
    )]
    Format { path: PathBuf, found: u32, metrics_port: Option<u16> },
    #[error("{path} is damaged ({reason}). Copy it again from where `regrow init` wrote it.")]
    Damaged { path: PathBuf, reason: String },
    #[error(
        "the {0} {1} belongs to another user, who could read or alter the job through it. Name a directory of your own, or a new one."
    )]
    Foreign(&'static str, PathBuf),
    #[error(
        "other users may write in the {0} {1}, and could read or alter the job through it. Close it with `chmod go-w {1}`, or name a new directory."
    )]
    Exposed(&'static str, PathBuf),
    #[error("another `regrow resume` has just taken up the job in {0}. Watch that with `regrow attach`.")]
    Overtaken(PathBuf),
    #[error("cannot {action} {path}: {cause}. Check its permissions and its file system.")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
}

impl Error {
    /// Whether the file system failed, as one does whose server is out of reach. The path may be quite right.
    pub fn is_outage(&self) -> bool {
        use rustix::io::Errno;
        const OUTAGES: [Errno; 10] = [
            Errno::IO,
            Errno::NOTCONN,
            Errno::STALE,
            Errno::TIMEDOUT,
            Errno::CONNABORTED,
            Errno::CONNREFUSED,
            Errno::SHUTDOWN,
            Errno::HOSTDOWN,
            Errno::HOSTUNREACH,
            Errno::NETUNREACH,
        ];
        matches!(self, Error::Io { cause, .. } if Errno::from_io_error(cause).is_some_and(|it| OUTAGES.contains(&it)))
    }

    pub(crate) fn io(action: &'static str, path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Error {
        move |cause| Error::Io { action, path: path.into(), cause }
    }
}
