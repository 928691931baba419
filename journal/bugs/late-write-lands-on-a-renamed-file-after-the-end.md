# A late write landed on a renamed file

## How it showed

An independent test of [the fence](../nfs-calls-in-flight.md#the-fence) saw it once. Another rank moved the file, the job ended with 0, and the old byte came back.

## Cause

A file that a search of 200 ms did not find was taken for deleted.

## Fix

The last search lasts 10 s. If it fails, and the job has changed those bytes again, there is a doubt. That is needless if the file was deleted.

## Test

`tests/cases/check build nfs/late-write-lands-on-a-renamed-file-after-the-end`. Without the fix it fails only if the search is slow.
