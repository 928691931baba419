# Independent tests of 0.2.0, and of the fixes after it

Each was made by a model that had not written the code, on the real system, in 15 to 60 minutes on a heavily loaded computer. A find had to repeat, and to pass with its trigger left out.

| Build | Part | Finds | Of those, caused by a fix |
|---|---|--:|--:|
| 917f4ba3 | the core, with the record of messages | 7 | |
| 917f4ba3 | programs, bindings and files | 12 | |
| 917f4ba3 | the operator's tools | 12 | |
| 41f22649 | the state of a restored process | 10 | 9 |
| 41f22649 | NFS and archives | 10 | 8 |
| 2e0411ae | the core, with the record | 5 | 2 |
| f2b79a38 | clocks, wrappers and copies | 6 | 4 |
| 02a887d3 | the core, with the record | 7 | 1 |
| 02a887d3 | programs, bindings and files | 15 | 7 |
| 02a887d3 | the operator's tools | 12 | 1 |
| 2f7e0e43, a0c8927c | replay, encryption, stores and links, with the record | 6 | 6 |
| 2f7e0e43, a0c8927c | Fortran, processes, archives and NFS | 9 | 9 |
| dc7f3680 | stacks, inputs, verdicts and the job directory | 2 | 2 |
| f42da090 | the core, with the record | 5 | at least 3 |
| f42da090 | programs, bindings and files | 8 | not asked |
| f42da090 | the operator's tools | 9, and 7 smaller | at least 2 |
| 760e6e81 to f5d549bd | filters, monitors and commands | 8 | 8 |
| 760e6e81 to f5d549bd | threads, clocks and aborts, with the record | 9 | 7 |
| 760e6e81 to f5d549bd | files that follow a rank | 2 | 2 |
| 28a91acb | a wrapper's first and last lines | 2 | 2 |

No record showed a message that was lost, repeated or reordered. Each find is now in `bugs/`, or among the [known issues](../README.md#known-issues).

Most finds of those who read the fixes came from the fixes themselves. The worst came from a guess that stood in for a proof: that a directory with the same names and lengths is a copy, and that direct appends are kept apart.

## Not yet tried by anyone else

- The fixes for moved directories, shared offsets, replaced inputs, `drain`, `join` and stopped ranks.
- The fixes for the last three rows' finds, the rounds that are only for logs, and a `mkdir` that elects one rank of each node.
- The changes to `full_disks_are_passed_over_and_their_machines_can_still_restore_ranks`, to `block_timers.c`, and to the test whose program dies before `MPI_Init`, which now waits for its script's change.
- The change to `a_resumed_job_halts_if_somebody_else_has_changed_or_replaced_a_large_mapped_file`. It now deletes the original, since a rank follows one that has only been renamed.
- The fixes for Slurm, MPI-IO on NFS and consoles that are cut off, which were at most read.

## Tests that were judged weaker

| Test | What became of it |
|---|---|
| `observations.c` and the simulator's timed workload polled less | Both run with the old mix too |
| The model check left out the receipt for a stream's first bytes | Four scenarios have it again |
| `truncation-under-way-is-skipped` reboots its machine, and `resume-needs-room-for-a-third-copy` accepts a refusal | Their first forms are expected failures |
| `own-write-is-taken-for-an-outsiders` passes if it never meets a write in the cache | It stays, since the fix leaves none there. A case that cuts the link in its place is still to be written |
| The script for `cells%salt` was deleted | For gfortran 11 an expected failure shows only the wrong address, and not the lost message |
| `late.c` lets its delay grow | It would no longer notice a rank that holds out for seconds |
| The test of a damaged piece in `JOB/reads` removed the pieces | It damages them again |
| Three tests of a bad link give `--wait-for-machines 15s` | They stay, since a detour now lasts for that time |
| The simulator's checker of comparisons excuses bytes that a predecessor wrote too | It stays, since the rule now lets those go |
| The test of a stopped rank allows `--wait-for-machines`, in place of 10 s | It stays, since a rank is restarted only after that time |
| The test of an outdated job directory no longer edits a file beside it | That demand is an expected failure |
| The checker `saved` passes over the receipts that bound a log | It stays. They are new, and like forecasts they record no delivery |

## The seven rules, the budget of memory, and one-sided calls

Three independent tests worked on one loaded computer.

| What was tried | What held | What was found |
|---|---|---|
| The coastal example under the batch script and a real Slurm, through 8 losses, 4 time limits, 3 power cuts and a preemption, in two runs. Over 100 random power cuts and stops | MPICH's files, and no false refusal | A resume wrote into another run after the link through which the job was started had been repointed. That is refused now. Two needless doubts after a power cut stay open |
| 23 runs of one-sided calls on 3 to 20 ranks, with some 700 kills, over 40 lost machines, 8 drains and 23 resumes | every check of tickets, locks and order | `MPI_Win_lock_all` deadlocked against exclusive locks, which is mended. One halt under signals has no known cause |
| 18 runs under limits of memory | no daemon was killed, and no answer was wrong | A store on tmpfs stalled the job at its second loss with no spare, after a warning. That stays open |
| Chassis of four, and the sweep of dead stores | 40 machines lost three chassis in turn | 18 machines halted at their third, and the sweep removed empty directories that were no stores. Both are mended |
| The 13 scenarios of `tests/cases/record/check`, with the seed 77301 | all | |

Nobody else has tried the fixes for those last finds, placement by slots, or the simulator's checkers for own schedules.
