# Unwatched programs

## The problem

A static program, a set-user-ID one or one whose environment was cleared does not load Regrow's library. Three tests showed a wrong
answer with code 0 after such a program: a file that it had left on a lost machine's own disk, a signal to a stranger that had a
failed rank's id, and the time of a resume on a file that had been put back. A fourth took a restarted script to have ended.

## Options

| Option | Result |
|---|---|
| Guess what it writes, from its arguments and its working directory | Built earlier. It missed any other file, and halted jobs for files that others had changed there |
| Trace it, or give it a seccomp filter | Breaks set-user-ID helpers and `strace -f`, and cannot work where tracing is forbidden. [Built later](bugs/static-command-spoils-a-recovery.md), with the mark for those cases |
| Doubt the job at once | Every job with a static tool would exit with 1, with no failure |
| Doubt any restart in a job that has run one | One static tool on rank 0 would spoil every long job |
| **Mark its computer, and doubt a restart from or on that** | Chosen. With 84 of 512 machines lost, a tool on one of them spoils about one job in six (calculated), and `--trust` spares that |

The mark and the restart may come in either order, and on different machines. Two files, each written before the other is read, would
not do on NFS, whose clients remember that a name was absent. So both marks have one name: the program makes a file, the restart makes
a directory, and the server tells whoever is second. Symbolic links would have held a text too, but tools that copy a job directory follow them.

The daemon makes the restart's mark, since a rank that has ended is restored without a process. A copy of the job directory lacks other
computers' marks, so a rank also carries its own in its checkpoints and receipts.

## What ordinary wrappers run

| Command | What it runs | What Regrow does |
|---|---|---|
| `module load`, Lmod 8.6 | its helpers, with `LD_PRELOAD` set to nothing | puts the library back into any list that has lost it |
| `module load`, Environment Modules 5.2 | the same, if `MODULES_RUN_QUARANTINE` names that variable | likewise |
| `ldd` | the loader itself, with `--verify` and `LD_TRACE_LOADED_OBJECTS` | exempts those two |
| Python's `find_library` | the static `ldconfig -p`, with an empty environment | exempts `-p`. Any use of `ldconfig` was exempt before, though it can make links |
| `time`, `numactl`, importing `numpy` and `mpi4py` | only dynamic programs | nothing |

The library is not put back if the variable has been removed, since that is how a user runs a program without it.

## What went wrong

The first version read 64 KiB of each program several times before its `exec`. A loop that ran `sleep 1` then read 60 kB a second more,
counted as busy, and kept an ended job waiting. It now reads 4.5 KiB.

## Watchers of a script's id

A restarted rank's script has no process until the program ends. For unwatched watchers the daemon used to keep it as a zombie, which answered `kill -0`
and nothing else, and watched listings had to hide that zombie. The mark covers those watchers, so both went. A listing of `/proc`, and a moved rank's question
about a script of another computer, leave a doubt. A halt was the other choice, but most listings are for a log and decide nothing.

## The rules in full

As of 0.3.0. [The manual](../docs/scripts.md) has the short form.

These are *unwatched*:

- a traced program from when it takes a lock, maps a file for writing, makes a write-protected file, lists processes, uses an unusual `ioctl`, or changes its user or namespaces;
- such a program if the machine forbids `ptrace`, if `--trust` names it, or if `regrow run` or a wrapper's `exec` starts it;
- a program that is set-user-ID or set-group-ID, has capabilities, or is not for x86-64;
- one under `env -u LD_PRELOAD`, which is the way to keep Regrow out of a program. If the variable is only emptied or replaced, Regrow puts its library back;
- one in a container that lacks the library or `/proc`. If that lacks the job directory too, there is a doubt at once;
- one that starts threads or processes without the C library, uses asynchronous I/O, or makes a mapping writable that it inherited from the rank.

A launcher in Go, such as Apptainer, runs from its own path, and not from a kept copy.
`ldd` and `ldconfig -p` are exempt. Any other counts as a change to every file, so a resume from an earlier archive refuses, and a rank that fails in the middle of a change meanwhile halts the job. It also marks its computer, with a warning.
