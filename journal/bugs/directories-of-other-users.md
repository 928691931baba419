# Another user's store or job directory was used

## How it showed

An independent review of commit 7481b8d found it.
Another user made the store first, and swapped a file that was about to be reused for one of their own, or for a link. They read a rank's memory, or had a
file of the job's user replaced by a checkpoint. One who made the job directory first had `regrow resume --check` run their program.

## Cause

Nothing looked at a directory's owner or mode. The name of the default store followed from that of `mpiexec`'s job directory. The vault opened files again by name.

## Fix

`job/src/ownership.rs` refuses a job directory or a store that is not this user's alone, or a link to it that is another's, before any use. The vault does the same for
a machine's own directory. It follows no link, opens only this user's files, and neither writes nor sweeps once another directory has its path.
A new job directory is made with mode 0700, and so are the directories of kept code. Whatever the umask, no other user may write in a directory within it. The default store has a random number of its own.

The directories above are not checked, since a group's project directory has to work. A member of that group can still rename a running job's directory.
So a daemon checks the owner and the key again before and after it opens each part of an archive, and gives the archive up if they are not the job's.

## Cost

A store that the user has made under a umask of 002 is refused until it is closed, and so is a file system that shows every file as somebody else's.
Each new checkpoint file takes two more `stat` calls, which was not measured.

## Test

`crates/cli/tests/command/other_users.rs`, and the last two tests in `crates/vault/tests/vault/reuse.rs`.
An independent review ran jobs without privilege, in a setgid directory and with a umask of 0, and found `logs/` and `started/` open to anyone who was let into the job directory.
A second review swapped the directory of a running job, whose next archive went into the new one. `archives::nothing_is_archived_in_a_directory_that_has_taken_the_place_of_a_running_jobs` is for that.
