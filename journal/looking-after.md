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
