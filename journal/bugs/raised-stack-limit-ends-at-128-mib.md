# A stack whose limit the program had raised ended at 128 MiB

## How it showed

Found by an independent test of programs. The program crashed with no failure, where MPICH ran it.

## Cause

Without randomization, the kernel puts the first mapping 128 MiB below the stack.

## Fix

Ranks run with the layout in which mappings go upwards, and the sender logs are mapped out of its way. Commands inherit that layout, which the thread sanitizer of GCC 12 refuses.

## Test

`own_calls::small_stacks` in `tests/e2e`.
