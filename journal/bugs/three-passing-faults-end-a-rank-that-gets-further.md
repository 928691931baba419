# Three passing faults ended a rank that was getting further

## How it showed

An independent test sent `SIGBUS` three times to a rank that sends nothing, with five or six checkpoints between them. The job ended for "a fault in the program".

## Cause

Only sends and receives counted as getting further.

## Fix

If a rank is restored from a checkpoint that is at least three later than the last time, its earlier faults count as deaths of unknown cause (`control/src/rules/crashes.rs`).
Fifty of those still end the job, so a real fault cannot go on for ever by checkpointing on its way.

## Test

`faults_with_several_checkpoints_between_them_are_not_at_the_same_point`.
