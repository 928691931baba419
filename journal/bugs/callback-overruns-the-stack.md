# A callback overran the library's stack

## How it showed

An independent review of commit 7481b8d found it.
With no failure and a stack limit of 512 MiB, a reduction's function with an automatic array of 80 MB got `SIGSEGV`. A smaller overrun would have
written over the library's variables.

## Cause

Callbacks run on the library's stack, which was a static array of 64 MiB.

## Fix

The stack is mapped at its first use, above a guard of 1 MiB. It is as large as the stack limit, from 64 MiB up to 1 GiB, but beyond 64 MiB it takes
no more than a sixteenth of a limit on memory.

## Cost

Up to 1 GiB of address space under `ulimit -s unlimited`, which a capture has to look through. This was not measured.

## Test

`mpi::a_callback_may_use_as_much_stack_as_the_program_even_after_a_restore`.
An independent review tried `ulimit -v`, `ulimit -d` and `mlockall`, each with an unlimited stack. `mlockall` makes the whole stack resident.
