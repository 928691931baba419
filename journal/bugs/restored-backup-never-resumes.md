# A restored backup never resumed

## How it showed

An independent test of the operator's tools found it. After `tar`, `rm -r` and `tar x` of a stopped job with its working directory, `resume --check` gave 0 and every resume halted.

## Cause

As in [the copy that wrote into the original](copy-writes-into-the-original.md), with the original gone. The check also looked only for regular files.

## Fix

The same, and the check looks for directories too.

## Test

`tests/cases/check build operator/restored-backup-never-resumes`. `copied_jobs::a_check_misses_a_working_directory_that_is_gone`.
