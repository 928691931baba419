# A resume gave a late rank a private copy of a shared file

## How it showed

An independent test of files found it. A rank was captured some seconds after an archive's cut, and meanwhile another had deleted a file that both had open. After a resume the first wrote to its own copy, and the second read nothing, with exit code 0.

## Cause

The capture kept the deleted file, and the restored rank took that, though the resume had brought the file back.

## Fix

A roll-back marks each file that it brings back by its old id. A rank drops its copy of such a file, and opens the real one.

## Test

`tests/cases/check build files/resume-gives-late-rank-a-private-copy`.
