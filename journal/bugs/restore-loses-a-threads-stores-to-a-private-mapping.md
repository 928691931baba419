# The end of a replay lost a thread's stores

## How it showed

Found by an independent test of checkpoints. After one loss, cells of a private mapping in which a second thread worked were wrong, with code 0.

## Cause

The real file took the place of replay's copy in three steps, between which other threads ran. A scratch file that was given a name had the same fault.

## Fix

`Replacement::make` in `crates/snapshot` parks the other threads, maps the file elsewhere, copies the private pages, and moves that over the old mapping in one call.

## Test

`tests/cases/check build checkpoints/restore-loses-a-threads-stores-to-a-private-mapping`.
