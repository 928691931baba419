# A script that tested for its own log could not run again

## How it showed

Who found it was not recorded.
With `exec 3>log; [ -f log ] && echo note >&3`, a failure before the first checkpoint halted the job.

## Cause

The file still holds what the first run wrote later, and its status shows that length. So [every look at it halted](script-sees-its-own-writes.md).

## Fix

A script that runs again keeps a hollow file in the job directory for each file that it empties, and lengthens that with each write (`script/lengths.rs`). A status has the length and the times of that.
The bytes that are left out may have been another writer's, such as a Python that has opened the file itself, and then the length was wrong. So the job halts unless the script has itself written all of them, in order, by `MPI_Init` or by its own end.
It can change no file before that.

**Still open.** A script that edits a file in place halts, as it did before either fix: `sed -i` makes a file with a random name and renames it, and the line before it would write the old bytes over the new.
The second run would need a private copy of each such file, which every later look and every program would have to find. That was not tried.

## Cost

Only a script that runs again pays: one file in the job directory for each that it empties of up to 1 MiB, and one write there for each of its own. This was not measured.

## Test

`scripts::a_script_that_tests_for_its_own_unfinished_log_runs_again` and `it_is_told_the_length_and_the_time_that_the_log_had_then` failed without the fix. `a_length_that_lacks_what_python_had_written_halts_the_job` guards the earlier one.
`a_script_that_edits_its_input_in_place_runs_again` is expected to fail.
An independent tester tried `ls`, `du`, `find`, links and files that Python had written, which were right or halted, and found [two bugs](script-looks-through-a-descriptor.md).
