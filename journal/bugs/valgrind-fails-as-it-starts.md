# Valgrind fails as it starts

## How it showed

An independent test of profiling layers found it. Under Valgrind 3.19 a rank dies of `SIGSYS`, or of `SIGSEGV` with `--protection off`.

## Cause

Valgrind makes every call of the program from its own code, and keeps the handlers of signals to itself. So Syscall User Dispatch traps Valgrind, which has no way to handle that.

Without protection, `rustix` asks the kernel for the auxiliary vector by `PR_GET_AUXV`, which Valgrind passes through. That names a vdso which Valgrind has unmapped, and the first clock reading crashes.

## Still open

No fix was built. A protected rank would need a checkpoint of Valgrind itself.
The feature `use-libc-auxv` might mend the unprotected one, but every rank would then call `dlsym` in its first clock reading, wherever that is. Run Valgrind under MPICH, which the same binary can use.

## Test

`linking::known_issue_a_program_runs_under_valgrind` is expected to fail.
