# A program's own system calls are made twice

**This bug is open.**

## How it showed

A program appended a line with a `syscall` instruction of its own. After a failure or a resume the line was there twice, and the job ended with 0.

## Cause

Only the C library's instructions are diverted.

## What was tried

A fix exists, and is not merged. It diverts the file calls of the program, of its libraries and of those that `dlopen` loads, where the bytes are proved to be code.
Other calls, such as libgomp's futexes, go on where they were. It makes both cases right. To halt at the mere sight of such an instruction would halt programs that never reach it.

It cannot hold together with a recorder that uses such instructions to write down what each incarnation really did, as the audits' do, and copies of them that
are kept outside this project. The recorder opens a file named after its real process id and appends to it. That is the very call that the fix must record, so replay finds another
name in it, and halts the job as diverged. Nothing in the instruction tells a recorder from a model. The project's own recorders can move their instruction out of
every function, which the fix does for them. Any other copy has to do the same first.

## Test

`files/own-system-call` and `files/own-system-call-after-an-archive`, which are [expected to fail](../tests/README.md#known-issues).
