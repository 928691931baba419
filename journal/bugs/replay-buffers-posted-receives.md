# Replay kept a second copy of a message whose receive was posted

## How it showed

An independent test posted a receive of 400 MiB, called `MPI_Allreduce`, and then waited. Under a limit of which the program used 40%, its replay ran out of memory.

## Cause

Replay matches a message only when it needs to, and until then kept it on the heap like an unexpected one.

## Fix

Where MPI's rules of order leave only one named receive for a message, its bytes go straight into that buffer (`destined_receive` in `protocol/src/rank/mailbox/replay.rs`). The match is still made when it was before.

The first version did not mend the case, since the message had begun to arrive before its receive was posted again. Posting now redirects the rest.
That version also walked all unexpected messages at each arrival for a receive of `MPI_ANY_TAG`. An independent test found a replay that took 15 s for 0.45 s of work. It now only counts them.

## Still open

A message that a wildcard may take, and any message in a replay that cancels a receive, is still copied.

## Test

`messages/replay-buffers-posted-receives` and `record/replay-with-any-tag-is-quadratic`. The simulator checks every payload that takes the new path.
