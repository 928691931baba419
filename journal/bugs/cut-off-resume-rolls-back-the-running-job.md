# A resume that was cut off rolled the running job back

## How it showed

An independent test of files on NFS found it. A machine was cut off while `regrow resume` started there, and the job was resumed elsewhere. When the link healed, the first resume cut the running job's files back.

## Cause

As in [the paused resume](paused-resume-cuts-a-running-jobs-files.md).

## Fix

The same. The handler lists the legs, which makes NFS ask its server.

## Test

`tests/cases/check build nfs/cut-off-resume-rolls-back-the-running-job`.
