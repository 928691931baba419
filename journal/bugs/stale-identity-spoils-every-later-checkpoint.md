# An input that was staged anew spoilt every later checkpoint

## How it showed

Found by an independent test of checkpoints. A write-protected file was mapped, unmapped, written anew and mapped again. A confirmed archive then never resumed.

## Cause

The hash of any write-protected file was remembered by device, inode and name for the life of the process.

## Fix

Only a kept copy, whose path says what it holds, is spared the `stat` at each capture.

## Test

`tests/cases/check build checkpoints/stale-identity-spoils-every-later-checkpoint`.
