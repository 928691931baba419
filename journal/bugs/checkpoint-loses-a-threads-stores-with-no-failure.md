# A checkpoint lost a thread's stores

## How it showed

Found by an independent test of checkpoints. A second thread worked in a private mapping of 16 MiB, whose file was replaced by an identical copy. Cells were wrong, with code 0 and no failure.

## Cause

Before a capture, the rank mapped the copy over the live mapping and copied its memory back, while other threads ran.

## Fix

A capture changes no mapping. The image names the copy's path, and only a restore maps it. See [What an image holds](../what-an-image-holds.md).

## Test

`tests/cases/check build checkpoints/checkpoint-loses-a-threads-stores-with-no-failure`.
