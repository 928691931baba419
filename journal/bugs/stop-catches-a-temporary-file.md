# A stop caught a short-lived temporary file

## How it showed

The seeded test of stops, backups and power cuts found it. A rank was captured between `mkstemp` and `unlink`, its `TMPDIR` went with the allocation, and `resume --check` gave 2.

## Cause

An archive does not hold files that have names.

## Fix

A capture waits for up to half a second while the rank's latest such file has its name. One that lasts longer, or that `mkstemp` did not make, is still missed.

## Test

`between_legs::random::`
