# A line that a quiet thread had timed halted a replay

## How it showed

An independent test of [placed output](diverged-rank-writes.md) found it. The main thread printed a line once a worker had finished. Replay outran the worker, and halted.

## Cause

Only a thread that used a descriptor or MPI made output unplaced.

## Fix

So does any thread that lives across one of the rank's calls.

## Test

`record/line-timed-by-a-quiet-thread-halts-a-replay`.
