# A stop caught a short-lived temporary file

## How it showed

The seeded test of stops, backups and power cuts found it. A rank was captured between `mkstemp` and `unlink`, its `TMPDIR` went with the allocation, and `resume --check` gave 2.

## Cause

An archive does not hold files that have names.

## Fix

A stop's capture waits for up to half a second while the rank's latest such file has its name. One that lasts longer, or that `mkstemp` did not make, is still missed.

At first every capture waited, for eight attempts. An independent test found that this voided the cuts of periodic archives, of which 1 in 21 was written, and delayed a stop by eight steps of any length.
`process/drafts-from-mkstemp-spoil-every-archive` and `process/scratch-file-delays-a-stop-by-eight-steps` show those. A periodic archive may therefore still catch such a file.

## Test

`between_legs::random::`
