# A second sync succeeded after a failed one

## How it showed

An independent check of suspected bugs found it. With protection off, the second `MPI_File_sync` reported success for bytes that were lost.

## Cause

The file counted as synced once a sync had been tried.

## Fix

The error is kept, and each later sync and the close give it.

## Test

`tests/cases/check build suspected/second-sync-succeeds-after-a-failed-one`.
