# A resume took back the user's `chmod`

## How it showed

Found by an independent test of the operator's tools. After a power cut the user made an output private, and the resume made it readable again, with no word.

## Cause

The record of a file has all its attributes at the cut, and a roll-back set them all, whichever the job had changed.

## Fix

Before the job first changes a file's mode or extended attributes, and again before it first changes its owner or group, it records how they were. A roll-back gives each part what that record has, and otherwise leaves it. Access control lists go with the mode.
A roll-back that must loosen a mode in order to write makes the same record, in case it is killed. Jobs whose library makes no such records are treated as before.

To record the mode that the job asks for would also keep a `chmod` that follows the job's own. That gains nothing, since the resumed job makes its call again.

A set-user-ID bit that the kernel has cleared for the job's write now stays cleared. The resumed job's write would clear it again.

**Still open:** a file that the job has replaced or deleted comes back as it was, since the user's `chmod` was of another file. So does a directory that the job has moved, or whose attributes it has set.

## Cost

One more record after each archive, and one for the first `chmod` or `chown` of each older file.

## Test

`between_legs::a_resume_keeps_a_mode_that_the_user_has_given_to_an_output` and the next, and `the_users_mode_outlasts_roll_backs_that_are_killed_and_the_jobs_later_mode` in `crates/undo`.
