# A resume took back an edit beside the job's bytes

## How it showed

An independent test of archives found it. A job wrote a few bytes of a file and crashed, and its user then edited others in the same MiB. The resume put the whole MiB back, and left the edit only in `JOB/set-aside`.

## Cause

The records said what a block had held, but not which of its bytes the job had written over.

## Fix

Those ranges [are noted too](../the-jobs-own-bytes.md), and only they are put back. After a power cut the notes of many small writes may be incomplete. An edit among those still makes the resume refuse.

## Test

`cargo test -p regrow-undo edits::`
