# The launcher of an earlier leg deleted the new leg's undo records

## How it showed

An independent tester found it. A job and its launcher were cut off from the file server just before the end, and the operator resumed the job elsewhere.
When the old launcher had the server again, it deleted every undo record, so that no archive could be used any more. It exited with 0, though the resume had taken its results back.

## Cause

A console frees the undo records of a job that has finished. It asked only whether another job had taken the directory, and not whether this one had been resumed.

## Fix

It frees them only if it can see that there is no later leg. If there is one, it says so and exits with 1.

## Cost

If the job directory cannot be read at that moment, the records stay and take up room.

## A resume that has yet to begin

A second independent tester paused a resume after it had judged the job, and before it had begun its leg. The old launcher still deleted the records, and the new leg could never start.
It now waits up to 20 s for that resume's lock. If that stays held, it keeps the records and exits with 1, since the results that it would report may be taken back. `archives::a_launcher_that_ends_keeps_the_records_of_a_resume_that_has_yet_to_begin` shows that.

## Test

`archives::the_launcher_of_a_job_that_had_finished_unseen_cannot_harm_the_resumed_one`.
