# The stored stdin had no checksum

An independent tester stopped a job, cut `JOB/stdin` short or changed a byte of it, and resumed. Rank 0 read on, and the job exited with 0 and another result.

## Cause

It was the only input in the job directory that nothing checked.

## Fix

`job.json` has its checksum. That of a stdin which comes late follows its length in the file that marks its end. A resume checks it before it changes anything,
and refuses. A daemon checks it before each start of rank 0, and fails as it does if the file cannot be opened.
Most programs have long finished with their stdin, so `--accept-wrong-files` waives the check for the rest of the job.

## Cost

`job.json` has a new field, and the mark of a late stdin's end has changed. Each start of rank 0 reads the whole stdin, of up to 256 MiB.
Damage now stops a restart even if the program would never have read those bytes.

## Tests

`a_damaged_stdin_refuses_a_resume_until_it_is_mended`, `so_does_a_damaged_stdin_that_came_late`, `a_damaged_stdin_can_be_accepted` and `a_restarted_rank_is_not_given_a_damaged_stdin`.

## Still open

Rank 0 and its children read the file itself, so damage that comes while they run is read: `nor_does_a_running_rank_read_a_damaged_stdin`. A private copy would
close this, but checkpoints find the file again by its path and identity. That was not tried.
