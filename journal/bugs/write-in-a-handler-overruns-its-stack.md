# A write in a handler overran its stack

## How it showed

Found by an independent test of the state of restored processes. A handler on an alternate stack of 8 KiB wrote a line, which overwrote 428 cells of a field. A coroutine and a thread with as little room did the same.

## Cause

A diverted call used and wiped over 8 KiB of whatever stack it was made on.

## Fix

A stack for signals of under 64 KiB is replaced by a larger one. Once a rank has made so small a stack for a thread or by `makecontext`, its calls move to spare stacks. They still need about 5 KiB of the caller's, for the registers.

To move every call of every program was not tried. A handler that interrupts a call runs on its stack, and garbage collectors scan from there.

## Test

`tests/cases/check build process/write-in-a-handler-overruns-its-stack`, and `own_calls::small_stacks` in `tests/e2e`.
