# A power cut took a command's file from an archive

## How it showed

An independent test of the operator's tools found it. What a command had written to a second disk before a stop was gone after a power cut, and the resume ended with 0.

## Cause

The daemon did not know where commands had written.

## Fix

[One list has all that must be synced](../syncing-own-disks.md).

## Test

`tests/cases/check build operator/power-cut-loses-a-commands-file-from-an-archive`.
