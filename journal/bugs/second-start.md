# The batch script started again over half-written files

## How it showed

An independent review of commit 7481b8d found it.
Slurm requeued a job within its first `--archive-every`, which is an hour. The example's script moved the job directory aside and started again.
A file to which the model appends 40 lines had 65, and Slurm said `COMPLETED`.

## Cause

No change to a file is recorded before the first archive, and the script took "no archive" for "never ran".

## Fix

The script refuses, with code 2 and advice, if there is a job directory with no archive. It no longer moves anything. So that this is rare, a job with
`--archive-every` begins its first archive after a minute at the latest.

## Cost

One more archive in a job's first leg, and changes to files are recorded from then on. A requeue before that archive is complete needs the user.

## Test

`batch::the_script_does_not_start_again_over_an_attempt_that_has_no_archive`, and `the_first_comes_after_a_minute_however_long_the_interval` in
`crates/protocol/tests/machine/archiving.rs`.
An independent review read the change, and found no fault in it.
