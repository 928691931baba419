# Appends of parted ranks erased each other

## How it showed

It was a known issue, from reading. Three ranks of one machine were resumed on three, and their common log had 77 of 90 records, with code 0.

## Cause

Only one NFS client keeps appends apart.

## Fix

Ranks [take turns](../nfs-appends.md) through the job directory.

## Test

`tests/cases/check build nfs/appends-of-parted-ranks-erase-each-other`, and a test in `append/turn.rs`.
