# A stdin that had not come at a stop never came

## How it showed

A review of the documents found it. The stop gave 75, and each resume halted as rank 0 read on.

## Cause

Only the first launcher could store a late stdin.

## Fix

A resume reads its own in that place, once rank 0 wants it. An empty one does not count, since a scheduler gives that to every command.

## Test

`late_input::stdin_that_had_not_come_at_a_stop_may_come_after_the_resume_and_none_is_not_taken_for_it`
