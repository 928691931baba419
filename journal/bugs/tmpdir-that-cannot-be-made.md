# A resumed job had no TMPDIR if its first could not be made

## How it showed

A review of the fix for a missing `TMPDIR` found it. Some sites make one for each allocation, where users may not.

## Cause

The environment is part of a rank's memory, and the daemon could only try to make the directory.

## Fix

The resume treats it [as a directory that was moved](absolute-paths-lead-into-a-sibling-run.md), to a new one within its own `TMPDIR`.

## Test

`between_legs::a_resumed_job_has_a_tmpdir_though_its_first_cannot_be_made`
