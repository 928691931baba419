# A paused machine's lock on another disk stalled the job

## How it showed

An independent test of suspected faults found it. The successor waited five minutes and halted.

## Cause

A lock was borrowed only if it was on the job directory's file system, or both were on NFS 3.

## Fix

A lock on an own disk shows that its process still lives, and so has its other locks too. A job directory on one server and a lock on another remain open.

## Test

`tests/cases/check build suspected/paused-machines-lock-on-scratch-stalls-the-job`
