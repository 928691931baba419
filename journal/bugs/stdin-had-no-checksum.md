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

## What a second tester found

The refusal says to copy the original over the file, but if that had been deleted, the resumed rank halted: it looked for its stdin by identity, and the copy was another file.
A rank, its mappings and its script now take the stored stdin by its path, for which the checksum vouches. The test is `a_stdin_can_be_mended_with_another_file`.

A late stdin was not checked if the mark of its end was gone. Every such job has one, so that now counts as damage, and stops a restart or a resume even if the program never reads its stdin.
The test is `a_late_stdin_whose_end_mark_is_gone_is_refused`. No format has changed.

## Still open

Rank 0 and its children read the file itself, so damage that comes while they run is read: `nor_does_a_running_rank_read_a_damaged_stdin`. A private copy would
close this, but checkpoints find the file again by its path. That was not tried.

An end mark that has been emptied, or that begins with no digit, looks like that of a stdin which never came, so the data is not checked. A restored rank that has seen it come
reads on: `nor_is_a_damaged_stdin_read_whose_end_mark_has_been_emptied`. Such a rank would have to look at the mark again. That was not tried.

A write to `/dev/stdin` reaches the stored file, and is then taken for damage: `a_job_that_has_written_to_its_stdin_can_be_resumed`. Such a job survived a failure before there was a checksum.
The open would have to be given `/dev/null` before it can empty the file, in ranks, scripts and children alike. That was not tried.
