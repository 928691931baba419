# A confirmed stop never resumed after a mapped file had been moved or replaced

## How it showed

Found by comparing what a stop and `resume --check` look for with what a restore needs. If another rank replaced a mapped file between the capture and the cut, the stop gave 75 and the resume halted.

## Cause

The daemon looked only for open files at the cut. Besides, `resume --check` searched for a large mapped file that had been renamed, and the restore did not.

## Fix

The daemon looks for mapped files too, and a restore searches for 10 s.

## Test

`tests/cases/check build files/stop-misses-a-mapped-file-that-is-replaced`, and `a_restore_finds_a_mapped_file_that_has_been_renamed` in `tests/e2e`.
