# A program's own system calls are made twice

**This bug is open.**

## How it showed

A program appended a line with a `syscall` instruction of its own. After a failure or a resume the line was there twice, and the job ended with 0.

## Cause

Only the C library's instructions are diverted.

## What was tried

A trial diverted the instructions of the program and of the libraries that it is linked with, in the same way as the C library's, if they concern files.
It made both cases right. To halt at the mere sight of such an instruction would halt programs that never reach it.

The trial was not kept, because it blinds the checks. The recorders of both audits, and about ten test programs, use such instructions on purpose, to
write down what each incarnation really did. Five tests failed with the trial for that reason. Those programs must first hide their calls in another way,
such as in code that they generate, and an independent review must find them as strict as before.

## Test

`files/own-system-call` and `files/own-system-call-after-an-archive`, which are [expected to fail](../tests/README.md#known-issues).
