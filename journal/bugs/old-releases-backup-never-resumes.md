# A restored backup of format 4 never resumes

## How it showed

An independent test of the fixes for archives found it. A job that 917f4ba3 had stopped was restored with its working directory. After the upgrade, `resume --check` still gave 0, and every resume halted.

## Cause

[That bug](restored-backup-never-resumes.md) is in the code that the job keeps, and that its ranks are restored with.

## Fix

None. The old id of the working directory is only in the ranks' memory, so a later `regrow` cannot tell them what stands for it. The changelog says how to restore such a job.

## Test

`tests/cases/check build operator/old-releases-backup-never-resumes` is expected to fail.
