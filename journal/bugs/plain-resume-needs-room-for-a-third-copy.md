# A plain resume needed room for a third copy

## How it showed

An independent test of the fixes for archives found it. A job had rewritten 100 MiB since its archive, the disk had 60 MiB free, and the resume refused.

## Cause

The resume could not tell the job's bytes from an edit, so it insisted on setting all aside.

## Fix

It now writes over [only the job's bytes](../the-jobs-own-bytes.md). With no room it does without their copy, unless the file was modified after the job's last change.

## Test

`tests/cases/check build operator/plain-resume-needs-room-for-a-third-copy`
