# A smaller spare changed the answer's bits

## How it showed

The documents admitted it, and an independent test showed it. A program split a sum by its count of cores, and was drained onto a spare with one.

## Cause

`sched_getaffinity` went to the kernel. Only `sched_setaffinity` was translated.

## Fix

Both are translated, from and to [the first computer's CPUs](../first-identity.md). The three files by which the C library counts processors have their first contents. So a rank on a smaller spare starts as many threads as before, which costs speed.

## Test

`tests/cases/suspected/smaller-spare-changes-the-bits`, and `identity::` in `tests/e2e`, which also starts ranks and scripts afresh there.
