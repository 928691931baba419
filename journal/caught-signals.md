# Fatal signals that the program catches

## The problem

A rank that a signal kills is restarted. But gfortran's runtime catches `SIGBUS` and prints a backtrace first. That reads files, which is recorded, and
replay does not do it again, so one such signal halted the job. Intel's runtime catches `SIGSEGV` and `SIGTERM` and exits with a code, which ended the job "with no failures".
Both were seen with the real libraries.

## Options

Only the last was built.

| Way | Why not |
|---|---|
| Know the runtimes by their libraries' names | Intel's can be linked statically, and PETSc and some models have handlers of their own |
| Run the handler in a copy of the process first, and see whether it returns | The copy shares file offsets and mappings with the rank and its daemon |
| End the rank at the handler's first effect | A handler that prints a line and sets a flag is a request that the program understands |
| Decide by the signal and its sender | **Chosen** |

A signal of a crash from outside the job, or the kernel's report of a memory error, kills the rank without its handler. So does `SIGTERM`, `SIGINT`, `SIGHUP`, `SIGQUIT`,
`SIGXCPU` or `SIGXFSZ` from outside if its handler is the one for `SIGSEGV`, since such a handler is there to report a death.

A fault that the processor raises still goes to the handler. That may mend it, as a garbage collector does, and the user needs the backtrace of a real crash.
So a fault that does not repeat, in a program whose handler reads files, still halts the job.

A handler that only prints a line and raises the signal again cannot be told beforehand from one that lives on. What it writes to stdout is held
until it returns or does anything else (`interpose/src/last_words.rs`). If the rank is dying by then, the line goes to stderr, which replay does not compare.
The first version let the line go too early, because Regrow closes a file of its own as the handler raises the signal.

## Pending signals and traps, as built

A pending signal comes back as it was, for the thread that it was for.
`SIGALRM`, `SIGCONT` and those that stop a process come back without their sender. A `SIGTERM` from another process is taken for the machine's, and does not come back.
A `SIGHUP` or a `SIGINT` from another process reaches the program two seconds late, since it may be ending the whole machine. One from the system restarts the rank instead, and in a script both count as `SIGTERM`, as does `SIGQUIT`.
The exception is a user's `SIGINT` to a bash that has no trap for it, which drops it while it waits for a command.
A checkpoint at which over 64 are pending cannot be restored. `mlockall` no longer applies to new mappings, and `/proc/self/task` has other numbers.

A rank that dies of a signal after `MPI_Init` is restarted, whatever its wrapper would do next. One that its own script ends, as `timeout` does, has not failed, unless
that script has had a `SIGTERM` from outside the job. A trap for `USR1`, `USR2`, `ALRM` or `TERM` may act once the rank has outlived the signal by a second (three for `TERM`).
Once a script has had a trapped signal, or has done anything beside the program, a failure halts the job until a checkpoint has found it simply waiting again. A resume from before that leaves a [doubt](../docs/halts.md#doubts).
One whose second thread uses a file, or that alone has a lock, never counts as waiting again.
A second thread that only computes or sleeps goes on from where it was captured, when the program ends. That is a run in which it was slow, so its timers are late.
If the script has handled a signal from outside, and ends before `MPI_Finalize`, a job that would exit with 0 halts.

## The rules in full

As of 0.3.0. [The manual](../docs/halts.md) has the short form.

A rank that a signal kills is restarted. That includes signals which the runtimes of gfortran and Intel Fortran would catch. The program's handler does not run for:

- `SIGSEGV`, `SIGBUS`, `SIGFPE`, `SIGILL`, `SIGABRT`, `SIGTRAP` or `SIGSYS` from outside the job, or a memory error that the kernel reports;
- `SIGTERM`, `SIGINT`, `SIGHUP`, `SIGQUIT`, `SIGXCPU` or `SIGXFSZ` from outside the job, if it is the same function as the handler of `SIGSEGV`.

The program's own faults do reach its handler, and if that exits with a code, so does the job. If it reads files, as for a backtrace, a fault that does not repeat halts the job. The handler of a shared libgfortran is exempt, unless stderr is a file.

The job ends only if the rank dies this often without getting any further, in sends and receives. Faults that are three checkpoints or more apart do not count as being at the same point.
