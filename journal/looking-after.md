# Waits, deadlocks, hooks and rehearsals

## The problem

A deadlocked job said "running" for ever. A model that could not be replayed showed that at its first failure, perhaps on day 12, and the
message blamed random numbers for an OpenMP reduction.

## Who knows what a rank waits for

Only the last of these was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Each wait writes its peer and tag to shared memory | Every message pays, and `Waitany` has no bound on its peers |
| The daemon asks, and the rank answers | A survey needs two rounds, and a stopped rank never answers |
| **The rank describes a wait once nothing has come for 100 ms** | A call pays one store for its name, and a wait one reading of the clock |

The description rides in the report that `status` already collects, so `regrow waits` is one survey.

## What counts as a deadlock

Timing alone would blame a long computation. So ranks that have been blocked for 15 s are taken as stuck, and each is freed again that could be woken by one that is not.
A wildcard can be woken by any rank, since the daemon knows no communicators. A rank that polls may have a timeout, so it is never stuck. Two more rules keep failures out of it:
a rank whose sends await its loggers is not stuck, and the finding must hold at two looks in a row, with no recovery and no silent machine.
A checkpoint wakes every rank, so it must not restart the count.

## Hooks and rehearsals

Both are in the job's description, so that whichever console collects the output carries them out. The number of the last event that was handed to the hook is written before the
command runs: to ask Slurm twice for a node is worse than to miss one.

No runtime knows where a model's time steps begin. One rehearsal at once would replay only the start of a large model, and one after minutes would
never happen in a short trial. So there are two, both of rank 0, which usually does most.

The causes of a divergence are judged by the libraries that the process has mapped and its number of threads. Symbols would not do better for OpenMP:
gcc compiles a reduction of one variable to a bare `cmpxchg`. A library that is linked statically is missed.

## The commands, as built

`regrow doctor` checks these:

| Topic | What is checked |
|---|---|
| job | whatever `run` would refuse; [the spares that it needs](../docs/slurm.md#spares), racks, and Slurm's `--no-kill` |
| program | its MPI and its libraries' MPI, static linking, missing libraries and symbols, [calls that Regrow lacks](../docs/mpi-support.md#not-supported), and signs of [what cannot be restored](../docs/limits.md#what-cannot-be-restored) |
| machines | that Regrow runs on each |
| system | [the kernel and the C library](../docs/limits.md#systems); that a job of one rank really starts, stops and resumes on each computer, in `$TMPDIR` |
| cpus | the same CPU features; two cores for each daemon |
| memory, store | room [by these formulas](../docs/sizing.md), within control groups; that the store can be synced, how fast, and that it is not shared |
| files | that the job directory and the working directory are shared; room for archives |
| limits, clocks | `ulimit` as a daemon would have it; calendars within 5 s |
| ports | TCP and UDP between machines, with large packets. In a job of more than 65, each calls at most 64 others |

Under `regrow kill`:

A rank gets `SIGKILL`, unless it has exited already. A machine's daemon kills its ranks and itself, and the others have to find that out. With `--silent` its
connections stay open, as after a power cut, so that takes `--failure-timeout`. The command returns once the job has agreed, and
the events say that it was a rehearsal. The machine [comes back](../docs/looking-after.md#a-machine-that-comes-back) like any other, but not one of `--machines`.

`--on-event` runs its command in the directory where it was given, sends its output to stderr, and reports one that fails. Those that are still due 10 s after the job's end are started in order, without waiting for each other.

`regrow waits` shows a wait once it has lasted 0.1 s or 1,000 polls.
If a recovering rank has waited 30 s for one thing, a warning says what that is, and who should deliver it.
