# An append or a deletion missed an outsider's change under a lost lock

## How it showed

Found by an independent test of files, stdin and commands. A rank was killed under a lock, and a waiting outsider added a number to a ledger. The successor appended the same number, or deleted the ledger, with code 0.

## Cause

The check listed the calls that do away with a file's bytes, and lacked these.

## Fix

An append is checked, and so is every file that any other change names, in the rank and in its commands. The job then halts, as for a write. The launcher's own log is exempt from the check of appends.

## Test

`tests/cases/files/append-under-a-lock-misses-the-intruder`, also with `HOW=unlink`.
