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
