# A mapped input never resumed after a reboot

## How it showed

Found by an independent test of the operator's tools. Every resume halted with "has changed or gone", though nothing had.

## Cause

A resume renewed the boot id of each open file that was still on the computer's own disk, but not that of a mapped one.

## Fix

Mappings are renewed with the open files.

## Test

`tests/cases/check build operator/mapped-input-never-resumes-after-a-reboot`.
