# A halt blamed the start for a later deed

## How it showed

An independent test killed a rank whose wrapper had made a directory at the start, and had a process in the background, long after the first checkpoint. The halt said that the rank had failed before its first checkpoint.

## Cause

A receipt says only that some fence stands, and the words come from the first fence that has a file. That of the start is never removed, and the fence for a companion that another rank watches has none.

## Fix

`require_none` passes over the start's fence in a rank that was restored from a checkpoint. Whether the job halts is unchanged.

## Test

`companions::a_halt_for_a_companion_does_not_blame_what_the_wrapper_had_done_at_the_start`.
