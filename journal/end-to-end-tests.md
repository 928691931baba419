# Testing recovery from outside

## The problem

A fault test can pass for the wrong reason: the fault lands after the job has finished, the rank is restarted from the
beginning rather than from a checkpoint, the program has found the system's MPICH, or the program's answer does not depend
on the order that was supposed to be recorded. The yardstick has the last weakness by design: its digest is the same in any
arrival order, so it passes with no receipts at all.

## What was chosen

**A program with no right answer.** `tests/programs/orphans.c` folds every outcome that timing decides into a history, which
then chooses what is sent and how the next message is received. Both ends of each channel keep a digest of what crossed it,
so a rank that replays differently from what a peer saw is caught at its next message. To see that the check fires, one
rank's record of its 200th send was altered by one: under MPICH the receiver reported the orphan.

**Faults follow progress.** A test waits for an output line or a count of checkpoints, and at the end demands that exactly
the ranks that it hit have a new incarnation. Holding the program at a gate until the fault is in would be surer, but a gate
(a file to poll, say) is an input that Regrow does not record, so it would itself make replay diverge. Instead each run has a
floor in time that no speed-up of Regrow removes: a pause in each round, or for the yardstick, arithmetic scaled to the cores.

**Restored, not restarted.** `process_state.c` creates a file exclusively when it starts, so starting it twice fails.

**MPICH's answers are recorded.** MPICH spins, so 32 ranks of it cannot run on a two-core machine in useful time. Recording
all of `tests/answers.txt` took 53 s on 32 cores. That requires answers that are the same on any x86-64, so the coastal
model avoids fused multiply-adds and libm's sine, and reduces only maxima and whole numbers. Its output under MPICH was
byte for byte the same on 1 rank as on 7 ranks of 2 threads.

**CPU time includes the daemons.** They detach, so `time` misses them. `bench/desk` makes itself a subreaper, and reaps
every descendant before it reads its children's usage.

## What went wrong

The first coastal model was checked over one tide, and was unstable from hour 18 of the second: it carried the mean of two
cells' surfaces across a face. Every comparison still passed, because nonsense is reproduced bit for bit like anything else.
Reading the demo's output found it. With the upstream surface, 40 tides at 96 cells, 20 at 192 and 6 at 384 all stay within
2 m in their last tide, and the model now stops if its levels or currents run away.
