# A power cut made the job's lines a stranger's

## How it showed

An independent test of the operator's tools found it. With the job directory and a synced log on two disks of one computer, the resume after a power cut refused, and blamed somebody else for the last lines.

## Cause

Marks in a job directory on an own disk were synced only for files on a server.

## Fix

They are synced for a file on any other file system but tmpfs. So in that layout, once there is an archive, each write that lengthens a file costs a sync of a directory.

## Test

`tests/cases/check build operator/power-cut-makes-the-jobs-lines-a-strangers`.
