# A resumed model died for want of its old `TMPDIR`

## How it showed

An independent test with the habits of real models found it. The resumed job's next temporary file failed, and it ended with the model's own error.

## Cause

A restored rank has the environment of the first allocation, and may have copied the path anywhere.

## Fix

Before it restarts a rank, a daemon makes the directories that `TMP`, `TEMP` and each variable that ends in `TMPDIR` name.

**Still open:** where the user may not make that directory, the daemon's log says so, and the program meets the error.

## Test

`tests/cases/check build models/resumed-model-dies-without-the-old-tmpdir`.
