//! Why a job's files could not be put back.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{} cannot be put back as at the archive, because {record} is damaged or missing. A resumed job would \
         give wrong results. Copy the job directory's `undo` from a backup that was made after the job ended, \
         or start the job afresh.",
        file.as_ref().map_or("the job's files".into(), |file| file.display().to_string())
    )]
    Damaged { record: PathBuf, file: Option<PathBuf> },
    #[error(
        "{0} was changed by the job after the archive, and has since been {1} by something else. It cannot be \
         put back as it was, and nothing has been touched. Bring back the job's own file, or move this one away \
         if the job no longer needs it, and resume again."
    )]
    Tampered(PathBuf, &'static str),
    #[error(
        "{0} has different inode numbers on different machines, so the job's changes to it cannot be taken back. \
         Start the job afresh, with its files on a file system that numbers them alike everywhere."
    )]
    Ambiguous(PathBuf),
    #[error(
        "{0} is missing, so what the job did to its files after the archive cannot be taken back. Bring it back \
         from a backup that was made after the job ended. If the job was stopped at that archive, an empty directory \
         will do."
    )]
    Missing(PathBuf),
    #[error(
        "not all files can be put back, so a resumed job could give wrong results. After the archive {}. None of \
         the program's files has been touched. Bring back what was moved away. Put anything else right by hand, or \
         make sure that it does not matter, and resume with --accept-wrong-files.",
        crate::rollback::some_of(.0, "; ")
    )]
    Doubtful(BTreeSet<String>),
    #[error(
        "the job directory, or its `undo`, is a copy or comes from a backup, and {}. A resumed job could give wrong \
         results, so nothing has been touched. Resume the original, and `regrow stop` it before you copy it with its \
         files. Or make sure that the files are as at the archive, and resume with --accept-wrong-files.",
        crate::rollback::some_of(.0, "; ")
    )]
    Copy(BTreeSet<String>),
    #[error(
        "the job directory seems to be older than the program's files: {}. If it comes from a snapshot, or a copy of the job \
         has run since, a resumed job would give wrong results, so nothing has been touched. Resume the newer one. Or make \
         sure that the files are as the job needs them, and resume with --accept-wrong-files.",
        crate::rollback::some_of(.0, "; ")
    )]
    Outdated(BTreeSet<String>),
    #[error(
        "a backup from before archive {0} has been put over the job directory, so the program's files may be of either \
         time. Nothing has been touched. Remove the job directory and those files, and restore the backup again."
    )]
    Mixed(u64),
    #[error(
        "the job was writing {0}, which is now shorter or older than at the stop. Nothing has been touched. Put the \
         job's own version back. Or make sure that it does not matter, and resume with --accept-wrong-files."
    )]
    Older(PathBuf),
    #[error(
        "{copy} seems to be a copy of the job's directory {original}, but is not equal to it. Nothing has been \
         touched. Make them equal. Or go on in the original: move the other away, or resume with --accept-wrong-files."
    )]
    PartialCopy { copy: PathBuf, original: PathBuf },
    #[error(
        "the job needs {0}, which is gone. What has its path now is not known to hold the same. Nothing has been touched. \
         Put the original back, or complete the copy. If you are sure that it is as at the stop, resume with --accept-wrong-files."
    )]
    Unproven(PathBuf),
    #[error(
        "something is appending to {0}, which is to be put back as at the archive. Nothing of that file is lost. End that \
         program, and resume again."
    )]
    Growing(PathBuf),
    #[error(
        "cannot leave a stamp in {cwd}, nor in the directory that has the job directory in it: {cause}. Without one, an old \
         copy of the job directory could pass for current. Make one of them writable, and try again."
    )]
    Unstamped { cwd: PathBuf, cause: io::Error },
    #[error("the job's files can no longer be put back as at archive {0}. Resume from a later archive.")]
    Forgotten(u64),
    #[error(
        "the job's files have been taken back beyond archive {wanted}, and cannot go forward. Resume from \
         archive {reached}."
    )]
    Passed { wanted: u64, reached: u64 },
    #[error(
        "cannot {action} {path}: {cause}. Nothing is lost. Check its permissions and its file system, and try \
         again."
    )]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
}

impl Error {
    pub(crate) fn io<E: Into<io::Error>>(
        action: &'static str,
        path: impl Into<PathBuf>,
    ) -> impl FnOnce(E) -> Error {
        move |cause| Error::Io { action, path: path.into(), cause: cause.into() }
    }
}
