# SSSD halted a recovery

## How it showed

Found by an independent test of the state of restored processes. After one `getpwuid`, one lost machine halted the job.

## Cause

SSSD's module keeps the node's cache mapped, and that counted as a file of the job's.

## Fix

`/var/lib/sss` counts as part of the operating system, so it is not recorded, and [an image holds it](../what-an-image-holds.md).

## Test

`tests/cases/check build process/sssd-halts-a-recovery`.
