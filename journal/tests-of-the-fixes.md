# Independent tests of 0.2.0, and of the fixes after it

Each was made by a model that had not written the code, on the real system, in 15 to 45 minutes on a heavily loaded computer. A find had to repeat, and to pass with its trigger left out.

| Build | Part | Finds | Of those, caused by a fix |
|---|---|--:|--:|
| 917f4ba3 | the core, with the record of messages | 7 | |
| 917f4ba3 | programs, bindings and files | 12 | |
| 917f4ba3 | the operator's tools | 12 | |
| 41f22649 | the state of a restored process | 10 | 9 |
| 41f22649 | NFS and archives | 10 | 8 |
| 2e0411ae | the core, with the record | 5 | 2 |
| f2b79a38 | clocks, wrappers and copies | 6 | 4 |

No record showed a message that was lost, repeated or reordered. Each find is now in `bugs/`, or among the [known issues](../README.md#known-issues).

Three quarters of the later finds came from the fixes themselves. The worst came from a guess that stood in for a proof: that a directory with the same names and lengths is a copy, and that direct appends are kept apart.

## Not yet tried by anyone else

- The fixes for the last row's finds.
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
