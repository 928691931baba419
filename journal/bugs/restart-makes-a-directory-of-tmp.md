# A restart made a directory of `$TMP`

## How it showed

An independent test of the fixes for archives found it, before any release had it. `TMP` named a file that the program would write. After one rank had been restarted, a directory was in the way.

## Cause

[The fix for `TMPDIR`](resumed-model-dies-without-the-old-tmpdir.md) made whatever such a variable named.

## Fix

Only what was a directory at a rank's first start is made again.

## Test

`tests/cases/check build operator/restart-makes-a-directory-of-tmp`.
