# Packed ranks wanted one scratch file

## How it showed

An independent test of suspected bugs found it. A wrapper named a file by the local rank. After a loss with no spare two ranks of one computer had that number, and the job halted.

## Cause

Only one file can have a name.

## Fix

[The second gets an alias](../carried-files.md#one-name-for-two-computers-files).

## Test

`carried_files::`, and `tests/cases/check build suspected/packed-ranks-share-a-local-rank-and-a-scratch-file`
