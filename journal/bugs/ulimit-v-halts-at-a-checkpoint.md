# A checkpoint ran into `ulimit -v`

## How it showed

Found by an independent test of checkpoints. A model that took half of its address space halted at its second checkpoint, with no failure.

## Cause

The capture mapped all of staging, kept that mapping, and gave up if there was no room for it.

## Fix

Under any such limit staging is written with `pwrite`, as at a first capture.

## Test

`tests/cases/check build checkpoints/ulimit-v-halts-at-a-checkpoint`.
