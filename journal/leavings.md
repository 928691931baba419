# Uninitialised memory in messages

**Decision:** the library keeps off the program's heap and stack, and clears scratch registers as it returns.

## The problem

Replay is checked against a digest of what was sent the first time. Real programs send bytes that they never wrote: the
corners of a halo, the padding of a structure. Veros does, and at first its replay halted as diverged although its answer was
right. Those bytes hold whatever was there before, and if that was Regrow's, it depends on timing and on whether the rank is replaying.

Not checking was no option, since the digest is what stands between an unrecorded clock and a wrong answer.

## What it took

`tests/programs/leavings.c` sends 16 KiB of untouched stack and heap in each round. One rank is killed after a checkpoint.

| Step | Replay |
|---|---|
| A heap of the library's own | diverges, though this is enough for Veros |
| And its own stack, for the engine alone | diverges |
| And that stack from each MPI entry point on; scratch registers cleared; the frame of a diverted system call wiped | agrees |

The last three went in together, so which of them is needed was not measured. The wrong guess was that only the engine's frames
depend on timing. The bindings hold addresses from a heap that they share with it, and a diverted call saves every vector register.

## Too clean a stack

That broke two of ScaLAPACK's testers, `xssyevr` and `xcheevr`: 105 of 136 cases failed with "IL, IU, VL or VU altered". It looks as if
they compare uninitialised variables with copies, which fails for a NaN, and as if under MPICH the library's frames happen to
overwrite that NaN. Each call now zeroes 2 KiB below its caller. That is the same on replay, and they pass again.

## Before the first checkpoint

Killed before its first checkpoint, the same program at first still diverged. A new process has a new stack canary, and copies of
it lie about on its stack, beside the loader's timings.

| Option | Why not |
|---|---|
| A checkpoint at `MPI_Init` | leaves a window, and costs every job one |
| Set the kernel's random bytes, by `ptrace` at `exec` | often forbidden |
| **Record the canary, put it back in the thread and on the stack, and wipe the stack below** | chosen |

The C library's pointer guard is still new each time, since libraries have used it before Regrow is loaded. A program that
sends the remains of a `setjmp` halts. So does one that draws from `rdrand` itself: only `std::random_device` in the shared
libstdc++ is diverted.

## How deep a diverted call is wiped

The replay from the start diverged in 21 of 84 runs on a busy computer, and in 16 of 30 on an overloaded one. With a build in 64 code units it did in none of 370.

| Tried | Runs that diverged |
|---|--:|
| Wipe 4,000 bytes after a sleep: a guess | 13 of 93 |
| That, and all of `MPI_Wtime` on the library's stack: another guess, undone | 45 of 100 |
| **Wipe deeply after every diverted call that had a session, and start the runtime out of line** | 0 of 128, on a less busy computer |

Guessing cost more than looking. The program was made to keep each buffer that it sent, and both incarnations' copies were read from `/proc/PID/mem`.
In the one divergence that was caught, one word differed, in the first round, 5,296 bytes down: a pointer into the library's heap. That is just beyond the
registers and the 1,536 bytes of frames that were wiped, where the first `malloc` has a diverted call.

The disassembly also showed frames of 5.7 KB on every way in, since the start of the runtime had been inlined there. They put the wipe of each session below the frames that needed it.
Out of line, `MPI_Wtime` touches 2.3 KB of the program's stack in place of 7.9.

Wiping just as deep as a call went would be wrong. Replay may take another path, and would then keep leavings of the program's own that the first run had zeroed.

## Registers that are all zero

With `--network verbs` the replay from the start diverged in 3 of about 70 runs on a busy Zen 4, and without in none of 45. One was caught as above. Twelve bytes differed, in the first round, where the loader
had saved registers to bind a function: one incarnation had stored MXCSR and the SSE registers there, and the other had not. `xsavec` leaves them out if the processor knows that all are zero, which presumably an interruption can make it forget.
With a one in `xmm15`, `xgetbv` showed them as in use in 300 of 300 tries, so each call now returns that way. Then none of 114 runs diverged. Why verbs should make it likelier is not known.

## Other threads

A painted stack shows that a second thread's diverted calls leave up to some 300 bytes just beyond the wipe, about 5 KiB down. A deeper wipe was not built.
Timing decides whether such a thread sleeps at a barrier, and so whether its stack is wiped at all.

The kernel still traps calls of `futex` in Debian 12's libgomp, 801 in 200 regions, though `patch` means to divert them. Each leaves a signal's frame on the stack, also on the main thread's. Why they are not diverted was not found.
