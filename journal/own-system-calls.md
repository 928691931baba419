# A program's own system calls

## The problem

Regrow records a rank's system calls by patching the C library. A `syscall` instruction anywhere else went unrecorded, so replay made it again,
and a job could exit with 0 and a line appended twice. Of 14 ocean and climate codes none makes such calls itself, but GNU's OpenMP runtime has 38,
and Rust, Go and the sanitizers have many.

The [first answer](bugs/own-system-calls.md) scanned the code, and guarded the calls that it found. After three rounds of testing it had 698 lines
and twelve tests that were expected to fail. A scan cannot find generated code, and a guard cannot tell a successor what to leave out.

## Options

| Way | Result |
|---|---|
| Scan the code, and refuse what cannot be proved harmless | It proves none of libgomp's 38 calls harmless. netCDF loads libcrypto, which has four possible calls outside any function |
| A seccomp filter in the rank | Every child inherits it, and dies at `exec`, since the handler is gone |
| An inherited filter, with a tracer for other programs | It would see static programs too. But it broke set-user-ID helpers and `strace -f`, and cannot work where tracing is forbidden |
| Syscall User Dispatch | **Chosen.** The kernel sends `SIGSYS` in place of any call from outside one range of code. It ends at `exec`, so other programs inherit nothing. It needs Linux 5.11 |

Older kernels get no second mechanism, and a protected job is refused there. No release had started on a kernel before 6.7, so nobody lost by that.

The range is Regrow's library. The C library's calls are made from stubs inside it, and the handler sends any other call to the same code
(`interpose/src/gate`). That replaced 880 lines, and all twelve tests pass.

## What it costs

Linux 7.3 and glibc 2.36, on a busy computer. The first two rows are the best of 50 rounds of 2,000 calls of `getuid`.

| | Protection off | On |
|---|--:|--:|
| A call through the C library | 119 ns | 167 ns |
| An own call | 108 ns | 2,728 ns |

In the prototype an empty OpenMP region took 1.2 to 1.7 µs without dispatch, about 10 µs with libgomp's calls trapped, and 1.9 µs with that library
patched like the C library. So it is patched.

## What had to be mended

| What went wrong | Now |
|---|---|
| Trapping the return from a signal took a second frame, and overflowed a small signal stack | That call has a stub too |
| A trap is fatal while `SIGSYS` is blocked. Where the clock needs a system call, even the vdso traps, and a thread that stepped out of it for a capture had every signal blocked | No mask holds `SIGSYS`, Regrow's own included. The program's action for it is kept apart |
| A library with over 1 GiB of static arrays can lie between Regrow's and the C library. The prototype then went without dispatch, and said nothing | Jumps go through relays, and a process without dispatch counts as unrecorded |
| Unwinders pass a doubtful address to `rt_sigprocmask` to learn whether it can be read, and taking `SIGSYS` out of that mask would crash | A call that the kernel will refuse is left alone |
| From glibc 2.41, `pthread_cancel` acts only on a thread that is at the library's own instruction. With Debian 13's library, the test that cancels four kinds of wait hung | The library's handler is shown each caller that an unwinder finds |
| glibc 2.41 takes random numbers from the vdso of newer kernels. They went unrecorded, and one failure halted the job | The loader's pointer to that function leads to a system call |

For `pthread_cancel`, clearing `SA_RESTART` was considered: the library also acts on `EINTR`. But a signal that comes between its check and the stub's
call would be lost, and the thread would wait for ever.

## What is not followed

An own `clone`, `fork` or `sigaltstack`, or a 32-bit call, comes from a runtime with stacks of its own, such as Go's, which may have no room for a signal's frame.
Dispatch is then switched off in all threads at once, by the byte that the kernel consults, and the process counts as one that cannot be watched.

## The pass for tests

Tests and audits need calls that replay cannot touch, for example to note what each incarnation did. A call goes unrecorded if `nopl 0x77726772(%rax)` follows it.
Can that harm a user? Compilers and assemblers pad with `nopl` only with a displacement of zero, so the seven bytes come only from an author who wants them.
They give a program no power that it lacks, since it may switch dispatch off itself. One harm was real: looking at those bytes would crash on code that
ends with its mapping, or is mapped only to be run. So the kernel is first asked whether they can be read.

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

A program's own `syscall` instructions are recorded too. The kernel traps each with `SIGSYS`, which costs about 3 µs, so that signal can be handled but not blocked.
A process that makes a 32-bit call, or its own `clone`, `fork` or `sigaltstack`, counts as unwatched. A call that is newer than Linux 6.14 fails with `ENOSYS` and a warning. `MADV_GUARD_INSTALL` fails with `EINVAL`, as before Linux 6.13.

A rank that has been restarted or resumed skips LeakSanitizer's search for leaks, which knows its threads by their first ids. The search itself makes a rank unwatched. Valgrind cannot run a rank.

A system call needs about 5 KiB of the caller's stack, and a checkpoint needs room for a signal on each thread's. Outside the thread that called `MPI_Init`, a call needs 9 KiB if the stack has 64 KiB or more, or a library of coroutines has made it without `makecontext`.
Handlers run on a stack of Regrow's in place of an alternate stack of under 64 KiB. One that interrupts the main thread in a system call may run on another, of 8 MiB.
