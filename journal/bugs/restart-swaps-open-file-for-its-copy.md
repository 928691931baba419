# A successor was given a copy of a file that still existed

## How it showed

Found by an independent test of files. An open file was renamed and copied back. After a kill the rank read a later change to the copy.

## Cause

An equal file at the old path was preferred to a search for the original.

## Fix

The search comes first. It lasts 10 s if the job has taken that name from a file, and otherwise 1 s, which each input that was staged again now adds to a restart. An outsider that moves the original further than that finds is taken to have deleted it.

## Test

`tests/cases/check build files/restart-swaps-open-file-for-its-copy`, and `inputs::mappings` in `tests/e2e`.
