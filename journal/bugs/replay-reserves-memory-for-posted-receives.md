# Replay reserved memory for copies that it never made

## How it showed

An independent test of the core found it. With 70 posted receives of 8 MiB, one kill ended the job under `ulimit -d`.

## Cause

Room was reserved for each message that had no match yet.

## Fix

One that goes straight to its receive gets none.

## Test

`record/replay-reserves-memory-for-posted-receives`.
