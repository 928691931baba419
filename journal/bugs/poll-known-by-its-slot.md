# Replay could disagree on whether a poll was forecast

## How it showed

The simulator found replays that diverged, as soon as a poll was forecast only if it had succeeded before. The earlier rule, for a poll that had missed, had the same fault, which no seed had met.

## Cause

A poll was known by the slot of its first request. A receive that the program has freed leaves its slot when its message comes, so later requests can get other slots in replay.
The two runs then numbered their choices differently.

## Fix

At first each request was given a name that only the program's own calls decided. Now [no poll is forecast](poll-blocks.md), so none has to be known again.

## Cost

That of the other fix.

## Test

`a_poll_is_known_again_whenever_a_forgotten_receive_completes`, in `crates/protocol/tests/engine`, and the simulator's seeds.
