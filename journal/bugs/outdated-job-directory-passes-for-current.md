# An outdated job directory passed for current

## How it showed

An independent test of archives found it. A job's copy ran on, or a snapshot put its directory back. A resume of the older directory then worked on files from its future, and ended with 0.

## Cause

Every bit in such a directory is as in a job that stopped there. Its own times showed a move, until any command made a name in it.

## Fix

The witness must be with the files. Each resume stamps their directories, and one that finds an unknown stamp looks for an old file that was modified since. An open output that has changed its length with no record is refused too.

A file in the user's home would be put back by the very snapshots that matter, and one in the working directory would show in the program's listings. A stamp on each output would be exact, but would stay in the user's results. So a snapshot from within the last leg still passes, if no open output shows it.

## Test

`between_legs::an_old_job_directory_is_refused_though_the_files_that_have_gone_on_were_not_open`, and the test after it.
