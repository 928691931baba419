# nscd spoilt every checkpoint

## How it showed

Found by an independent test of the state of restored processes. After one `getpwuid`, one loss halted the job, and a confirmed archive never resumed.

## Cause

The C library maps nscd's cache, which changes with each lookup. The image had only its hash.

## Fix

An image holds the machine's files that are mapped or open. See [What an image holds](../what-an-image-holds.md).

## Test

`tests/cases/check build process/nscd-spoils-every-checkpoint-and-archive`.
