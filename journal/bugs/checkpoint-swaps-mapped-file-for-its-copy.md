# A checkpoint swapped a mapped file for its copy

## How it showed

Found by an independent test of files. A mapped file was renamed and copied back, and the copy was later changed. The rank computed with that change, with no failure.

## Cause

The [same exchange](checkpoint-loses-a-threads-stores-with-no-failure.md) took whatever had the old path and equal contents.

## Fix

The exchange is gone. A restore may still map such a copy by its path, so a successor now puts the file that it has found behind every mapping that the kernel shows to be of another.

## Test

`tests/cases/check build files/checkpoint-swaps-mapped-file-for-its-copy`, and `inputs::mappings` in `tests/e2e`.
