# A copy that had lacked a file never resumed

## How it showed

An independent test of the operator's tools found it. A copy that lacked an open file halted, as documented. The file was put back, and every later resume halted too.

## Cause

Only the first resume of a copy decided which file stands for which.

## Fix

Each resume from that archive looks again for those that were missing, and checks their lengths.

## Test

`tests/cases/check build operator/copy-never-resumes-after-a-late-file`. `copied_jobs::a_file_that_comes_late_to_a_copy_must_have_its_length_too`.
