# A rank outlived its daemon

## How it showed

Under two levels of script, a daemon that was killed left the inner shell and the rank running, with their memory and locks.

## Cause

Only the first process and the rank asked to die with their parents.

## Fix

Each process above the rank asks that when it is captured, and again when it is restored.

## Cost

An inner script now dies with an outer one that exits without waiting for it, as a rank always has.

## Test

`scripts::a_rank_under_two_scripts_ends_with_its_daemon`.
