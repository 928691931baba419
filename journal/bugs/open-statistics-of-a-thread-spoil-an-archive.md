# A thread's open statistics spoilt an archive

## How it showed

Found by an independent test of the state of restored processes. A rank kept `/proc/self/task/TID/stat` open, and the resume could not open it again.

## Cause

The path had the thread's old id.

## Fix

Such a file is opened again once the threads are back. If its thread has ended, or if it is under `/sys/fs/cgroup` and the new allocation lacks it, it goes on showing what it did at the capture.

## Test

`tests/cases/check build process/open-statistics-of-a-thread-spoil-an-archive`.
