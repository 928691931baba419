# A backup that was unpacked over its job lost records

## How it showed

An independent test of the operator's tools found it. After a stop, a backup, another leg and `tar x` in place, the resume went on from the later archive, and ended with 0 without that leg's records.

## Cause

The token showed that there had been a restore, but not from when.

## Fix

`undo/published` has the number of the latest archive, and a restore puts an older one there. A copy is refused if its archive is later than that.

## Test

`tests/cases/check build operator/backup-unpacked-over-the-job-loses-records`.
