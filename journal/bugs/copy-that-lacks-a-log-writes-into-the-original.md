# An incomplete copy of the working directory was passed over

## How it showed

An independent test of the fixes for archives found it. The job directory stayed, and the working directory was moved away and copied without one log. The resume wrote into the original, and ended with 0.

## Cause

A directory was either a complete copy or a stranger's.

## Fix

If it has some of the original's files, but is not equal to it, the resume refuses and names both. [Only equal contents prove a copy](sibling-run-passes-for-a-copy.md).

## Test

`tests/cases/check build operator/copy-that-lacks-a-log-writes-into-the-original`.
