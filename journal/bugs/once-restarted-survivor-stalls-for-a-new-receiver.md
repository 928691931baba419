# A rank that had once been restarted stalled for a new receiver

## How it showed

An independent test of the core found it. A rank sent its first message to a paused machine, and its sends to all others waited for 6 s.

## Cause

A restarted rank must hear what a receiver has before anything later leaves. That held long after its replay.

## Fix

It holds until the rank has caught up and been compared. By then all that its predecessors sent to have answered.

## Test

`record/once-restarted-survivor-stalls-for-a-new-receiver`.
