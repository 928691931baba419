# A halt for silent machines came too early

## How it showed

An independent test paused three machines for 20 s, with `--failure-timeout 12s` and a short `--wait-for-machines`. The job halted after 15 s, though it promises to wait twice the timeout.

## Cause

Only the wait for a quorum had that floor.

## Fix

The floor is in `patience` (`control/src/control/leaving.rs`), which the verdict on silent machines uses too.

## Test

`record/halt-comes-before-twice-the-failure-timeout`.
