# A library was loaded twice by its path in /proc/self/maps

## How it showed

Found by an independent test of the state of restored processes. With no failure, a rank that opened a library by that path got a second copy with fresh variables. threadpoolctl, which passes `RTLD_NOLOAD`, ended a Python job.

## Cause

`/proc/self/maps` names the kept copy, and the daemon took that for a new original.

## Fix

The path of a kept file stands for that file.

## Test

`tests/cases/process/library-from-maps-is-loaded-twice-with-no-failure`.
