# A partial copy with subdirectories was passed over

## How it showed

An independent test of the fixes for archives found it. The working directory was renamed, and copied back without a log. All its files were in a subdirectory. The job went on in the backup, with 0.

## Cause

The refusal of a partial copy looked only at the top of the directory.

## Fix

The whole trees are compared. [Only equal contents prove a copy](sibling-run-passes-for-a-copy.md).

## Test

`tests/cases/check build operator/partial-copy-with-subdirectories-writes-into-the-original`.
