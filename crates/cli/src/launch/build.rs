//! A job runs the build that it began with: of its program, of the program's libraries, and of Regrow.

use crate::rights;
use crate::words::{Result, refusal, say};
use regrow_job::{Error, JobDir};
use std::ffi::OsStr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Returns only if this is the `regrow` that made the job in `path`. Otherwise that one takes over the command.
pub fn become_regrow_of(path: &Path) -> Result<()> {
    hand_over(path, |_| ())
}

/// The same, with a word to the user, who may believe that an upgrade has mended the job.
pub fn become_regrow_of_aloud(path: &Path) -> Result<()> {
    hand_over(path, |command| {
        let version = Command::new(command).arg("--version").output().map(|it| it.stdout).unwrap_or_default();
        say(format_args!(
            "the job goes on with the build that started it ({}), and not with this one. No later fix reaches it",
            String::from_utf8_lossy(&version).trim()
        ));
    })
}

fn hand_over(path: &Path, announce: impl FnOnce(&Path)) -> Result<()> {
    let Some(checked) = JobDir::checked(path)? else { return Ok(()) };
    let job = std::path::absolute(path).unwrap_or_default();
    let named = |text: &str| text.replace(&*checked.path().to_string_lossy(), &job.to_string_lossy());
    let other = regrow_node::other_command(JobDir::code_in(&checked.path()));
    let cause = match other.and_then(|it| it.map(|command| checked.pass_on().map(|()| command)).transpose()) {
        Ok(None) => return Ok(()),
        Ok(Some(command)) => {
            announce(&command);
            Command::new(&command)
                .arg0(named(&command.to_string_lossy()))
                .args(std::env::args_os().skip(1))
                .exec()
        }
        Err(cause) => cause,
    };
    let cause = named(&cause.to_string());
    Err(refusal!(
        "the job was made by another build of Regrow, and its copy of that cannot be run: {cause}. Use the `regrow` that made the job."
    ))
}

/// The same, but only for a job that this `regrow` cannot read. Root may look at another user's job, and must not run
/// that user's code to do so.
pub fn hand_over_other_format(path: &Path) -> Result<()> {
    let Err(format @ Error::Format { .. }) = JobDir::open(path) else { return Ok(()) };
    if rights::are_borrowed() || regrow_job::check_job_directory(path).is_err() {
        return Err(refusal!(
            "{format} The job's owner can use this one, which then runs the job's own copy of that."
        ));
    }
    become_regrow_of(path)
}

/// Runs `$1` of the directory `$0` if that is this user's alone, as [`JobDir::checked`] finds out. 126 is the shell's code for
/// a file that it cannot run. A command line cannot hold a [guard](JobDir::guard), since anybody may read it.
const FROM_CHECKED: &str = r#"d=/proc/self/fd/9/; { [ -O $d ] && [ "$(command -p find $d -prune ! -perm /022)" ] && exec "$d$@"; } 9<"$0/."; echo "$0 is out of reach, or is not this user's alone" >&2; exit 126"#;

/// How that ends its complaint.
pub const NOT_ALONE: &str = "is not this user's alone";

/// The start of a command line that runs `executable`, here or on another machine. The name of a job's copy will not do,
/// since whoever may rename a directory above the job's can have that lead elsewhere by then.
pub fn words_to_run(executable: &Path) -> Vec<&OsStr> {
    match split_copy(executable) {
        Some((job, copy)) => {
            vec!["/bin/sh".as_ref(), "-c".as_ref(), FROM_CHECKED.as_ref(), job.as_ref(), copy.as_ref()]
        }
        None => vec![executable.as_ref()],
    }
}

/// The same as a command for this machine.
pub fn command_to_run(executable: &Path) -> Command {
    let words = words_to_run(executable);
    let mut command = Command::new(words[0]);
    command.args(&words[1..]);
    command
}

/// A path by which it is safe to run `executable` again, for as long as what comes with it is kept. `None` for a job's copy
/// whose directory is no longer this user's.
pub fn safe_path_of(executable: &Path) -> Option<(PathBuf, Option<impl Sized>)> {
    let Some((job, copy)) = split_copy(executable) else { return Some((executable.into(), None)) };
    let checked = JobDir::checked(job).ok()??;
    Some((checked.path().join(copy), Some(checked)))
}

/// The job directory and the path within it, if `executable` is a job's copy.
fn split_copy(executable: &Path) -> Option<(&Path, &Path)> {
    let name = regrow_code::Name::in_path(executable.as_os_str().as_encoded_bytes())?;
    let job = executable.ancestors().nth(name.origin().components().count() + 1)?;
    Some((job, executable.strip_prefix(job).ok()?))
}
