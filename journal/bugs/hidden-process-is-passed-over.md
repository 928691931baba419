# A background process that showed no parent was passed over

## Found

By a review of changes to the tests, from reading. It was not shown in a job.

## Cause

A capture looks at the processes beside a rank, and one that `--trust` does not name makes a failure halt the job. A process whose parent could not be read was taken to have ended.
So one that `/proc` hides, as with `hidepid`, was left out in silence if a trusted one ran too.

## Fix

It is passed over only if signal 0 finds no such process.

## Test

`a_process_that_shows_no_parent_is_passed_over_only_if_it_has_ended` in `crates/interpose`
