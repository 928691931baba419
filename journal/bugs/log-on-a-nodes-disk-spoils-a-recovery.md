# A log on a node's disk spoilt a recovery

## How it showed

An independent test of models' habits found it. One machine was lost, the log had only its later lines, and the job exited with 1.

## Cause

No file followed a rank to another computer.

## Fix

[A rank carries its small files](../carried-files.md).

## Test

`carried_files::`, and `tests/cases/check build models/log-on-a-nodes-disk-spoils-a-recovery`
