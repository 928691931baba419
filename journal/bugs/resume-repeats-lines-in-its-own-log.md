# A resume repeated lines in its own log

## How it showed

A review of the fix for common logs found it. The job's later lines stayed if it had written them by seeking to the end, or if no earlier launcher had printed to that file.

## Cause

Only appends to a launcher's log were noted.

## Fix

Writes at a position are noted there too. In any other file, the marks now show whether the job's additions are in one piece, which is then taken out.

## Test

`undoing::a_log_that_ranks_share_with_the_resume_loses_only_their_later_lines`
