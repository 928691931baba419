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
the ranks that it hit have a new incarnation. The job is [held](#holding-a-job-until-its-fault-has-struck) until then.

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

## Holding a job until its fault has struck

At first a program could not wait for the test, since a file that it polled was an input that Regrow did not record. So each run had
a floor in time instead: a pause in each round, or for the halo benchmark, arithmetic scaled to the cores. That is a race, and on a
fresh machine `while_a_rank_captures_itself` lost it. A faster data path would have lost it more often. Files are recorded now.

| Option | Why not |
|---|---|
| Longer jobs | still a race, and every run pays for the slowest machine |
| A gate, at `MPI_Finalize` or at a chosen call | the fault finds nothing in flight and no receipt unsaved, which is the easy case |
| Slowing the job ever more as it nears its end | needs no change to the answer, but the later a test is, the more idle is the job that it breaks |
| **Going on at full speed until told to stop** | chosen. Its cost is that the length of a run is known only afterwards |

Only the last was built. A program of ours keeps its old length as a minimum, and asks nothing before the last tenth of it, so a test
that is on time runs as it did. Where the answer depends on the length, the undisturbed run now comes second. `process_state.c` and the
coastal model are still compared with MPICH's recorded answer if they end at the recorded length, and otherwise with a run under MPICH of the same length.

The halo benchmark has to stay as it is, and its answers at 32 ranks can only be recorded. So `repeat.c` runs its `main` again and again,
and every run must print the recorded answer. It is linked in with `--wrap`. A preloaded library would also serve for a binary, but it
comes after Regrow's own, and so never sees `MPI_Init`. The wrapper frees what `main` leaves, or each run would add a MiB to every checkpoint.

**The proof is to be late.** With `REGROW_TEST_DELAY=15`, a test idles for 15 s while its job runs. Without the hold, 9 of the 11 tests in
`recovery.rs` then failed. With it, 224 tests ran, on a machine with a load of 60 to 150. All passed but one, which had met
[a race with Slurm](slurm.md) in Regrow itself. The 21 that run without privilege had to be run a second time, since the machine's
`/dev/null` had lost its permissions. With the programs' pauses cut to a tenth, 26 of the held tests passed too, but the load was such that this shows less.

**A wrong guess.** Holding the job did not mend `while_a_rank_captures_itself`: it then waited for 200 s in vain. It had recognised a capture by
how far the staging file was written, and each capture is copied over the last, so it could only ever see the first. The program now keeps
changing its memory, and the test stops the rank when the staging file has changed only part of the way.

The audit's loads always ran until told. Only its failure-free runs relied on being slow: they could be asked for a step beyond their last.

## Pids are not names

The audit named each incarnation's record by its pid. In one run the pids wrapped round, two incarnations shared a record, and the second's
replay looked like a survivor that had rolled back. The list of processes that were failed on purpose had the same flaw the other way
round: it excused any later process with that pid. A counter or a random number cannot be the name, since a restored process inherits its
memory and cannot tell that it is new. The name is now the kernel's: pid, start time and boot, read for each event.

`audit/run --only same-pid` sets `ns_last_pid` in a pid namespace, so that a rank draws its old pid three times. With the old names the audit said
"rank 6 (pid 382) went from event 4696 to 3541", and with the new ones all holds. A forged record shows that the later process is no longer excused.

The end-to-end tests check that a rank's pid changes only with its incarnation, but for one change from a script to its child at `MPI_Init`.
They traced that child's ancestry in `/proc`, and so gave a false alarm if it had exited between two looks. Such a child is now
trusted, but only in a job whose program is a script.

## An independent review of the tests that were replaced

Someone who had written none of them read every change to an existing test, checker or audit check since 7d0a127. Each either
follows a documented change in what Regrow does, or holds a job, with the one exception below. These had become weaker, and were tightened:

| Test | What it had lost | Now |
|---|---|---|
| `process_state` and the coastal model | a late run was compared with Regrow itself | with MPICH, at any length |
| every job's check of pids | it trusted a new process that had already exited | only where there is a script |
| the job that is copied whole | its check of survivors. It also moved directories out of its own, and so would have failed its third run | both mended |
| locks in `drain.rs` | `regrow kill` of the holder | the lock is held after that too |
| `patterns.rs` | the result of any one run would do | every run prints one |
| a deleted file whose copy is damaged or lost | that the roll-back itself refuses, names the file and changes nothing | all three |
| a stop that meets a rank which cannot be isolated; "not recovered" in a report | their only cases | a case each |
| the audit's false clocks | none was nearly as fine as the new bound | one that is 2 us off is caught |
| `same-pid` | in 30 restarts the rank never drew its old pid, since it aimed at one pid, which another thread could take first | every restart draws from the same unused pids. Under load it was checked in two runs of three |

**The exception** is `open_files_are_still_known_by_name_where_their_inodes_differ`. It put copies in the place of a rank's files, to stand for a file system
that gives each machine other inode numbers. A file's identity now includes that number, so the job halts there, where it used to go on. The test that took its
place resumes a copy of a whole job, which is another matter.

Of the eleven tests in `shared_files.rs`, nine failed on 7d0a127 in one run. The database failed in four runs of five.
`a_file_that_another_rank_has_removed_is_not_created_again` passed in all five, since the call's receipt had been saved before the kill. It now also has the daemon stop within the call. With those steps, that build makes the token twice.

## Where the time goes

All of these figures are from a machine of 32 cores that others were using, so they show proportions at best.

| Part | Before | Change |
|---|---|---|
| compiling the crates' tests | 23 minutes of CPU time | with 16 cores or more it runs beside the jobs, at a low priority |
| running them | 196 s, with about one core busy | likewise beside the jobs |
| the end-to-end tests | one rank to a core, though most wait for timeouts or in pauses | two ranks to a core. On two cores they always had up to sixteen |
| the halo benchmark in `promises.rs` | 10,000 steps, so as to last | runs of 1,000, until every rank has two more checkpoints after the recovery |
| `audit/run --quick` | two scenarios at once, and about 2 minutes | one for every four cores, and 49 s |
