# A killed resume lost others' lines of a common log

## How it showed

A review of the fix for common logs found it. With `strace -P LOG -e inject=write:signal=KILL regrow resume`, the log lacked all that the launcher and the scheduler had printed since the archive, and the next resume exited with 0.

## Cause

A resume cut the log back to its length at the archive, and then appended others' lines again. The marks of the job's appends also outlived that step, so a resume that was killed later had the next one take lines out a second time.

## Fix

The resume saves a plan in `JOB/undo/common-log`, removes those marks, writes others' lines over the job's with zeroes after them, saves the plan again, and cuts the log there. The next resume finishes a plan before it reads any record.
The write can be repeated. The zeroes tell a log that has not been cut from one that has been cut and has grown again. Lines that came after the kill are moved by a new plan. A log that has been replaced or begun anew is left alone.

| Not chosen | Why |
|---|---|
| Rename a new file into its place | The scheduler and the resume itself have the old one open |
| Save the lines, cut, and append | After a kill, others' new lines cannot be told from a part of those, and would come before them |
| Move each late line by a new plan | A busy log would never let the resume end |

**Still open:** a line that another program appends just as the log is cut can be lost, since appenders take no lock. That is a gap of two system calls. With a kill in that gap, so can those of the few syncs before it.

## Cost

About eight more syncs for each such log, and room for twice the others' lines.

## Test

`undoing::a_common_log_keeps_others_lines_though_a_resume_is_killed_as_it_changes_that`. `tests::common_logs` in `crates/undo` kills two roll-backs at every pair of steps.
