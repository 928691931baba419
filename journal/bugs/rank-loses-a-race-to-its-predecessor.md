# A rank lost a race to its own predecessor

## How it showed

[The simulator of files](../file-simulator.md) found it. A machine froze inside a `mkdir`. The successor's program was told that the directory existed, and the job ended with 0.

## Cause

The successor found the name absent, and so made the call again. The frozen call landed in between.

## Fix

If a call that is made again meets `EEXIST` or `ENOENT` while its predecessor's may still land, the successor judges once more whose change it was.

## Test

`a_frozen_call_may_land_just_before_its_successors` in `tests/file-sim`. That fault wakes the frozen machine at this very moment.
