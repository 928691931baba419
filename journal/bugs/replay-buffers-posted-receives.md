# Replay kept a second copy of a message whose receive was posted

## How it showed

An independent test posted a receive of 400 MiB, called `MPI_Allreduce`, and then waited. Under a limit of which the program used 40%, its replay ran out of memory.

## Cause

Replay matches a message only when it needs to, and until then kept it on the heap like an unexpected one.

## Fix

Where MPI's rules of order leave only one named receive for a message, its bytes go straight into that buffer (`protocol/src/rank/mailbox/destinations.rs`). The match is still made when it was before.

The first version did not mend the case, since the message had begun to arrive before its receive was posted again. Posting now redirects the rest.
That version also walked all unexpected messages at each arrival for a receive of `MPI_ANY_TAG`. An independent test found a replay that took 15 s for 0.45 s of work. It now only counts them.

A wildcard gets the source that its receipt names. One with no receipt gets the first that its forecast allows, and keeps that on new ground.

## Still open

A message is still copied if an earlier wildcard that accepts it is forecast to get another source, which has yet to send. That forecast may be false.

## Test

`messages/replay-buffers-posted-receives`, `record/replay-buffers-posted-wildcards` and `record/replay-with-any-tag-is-quadratic`. The simulator checks every payload that takes the new path.
