//! Words of the reasons to halt that both halves use, and that the report looks for.

/// In a reason to halt, it keeps the report from saying that nothing wrong was written.
pub const MAY_BE_WRONG: &str = "so the file may be wrong";

/// In the reason of a rank that cannot find a file which its predecessor had open.
pub const CANNOT_REOPEN: &str = "and that cannot be opened again";

/// Begins each reason of [`diverged`].
pub const DIVERGED: &str = "its replay diverged";

const BLAME: &str = "The program, or a script around it, depends on something that Regrow does not record, such as \
                     threads that race, a hardware random number or uninitialised memory. docs/limits.md lists these";

/// The reason to halt with, when replay does not repeat the first execution.
pub fn diverged(how: &str) -> String {
    format!("{DIVERGED}: {how}. {BLAME}")
}

/// A reason of [`diverged`], up to where it blames the program.
pub fn without_blame(reason: &str) -> Option<&str> {
    Some(reason.split_once(BLAME)?.0)
}
