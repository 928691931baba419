# A resume missed four kinds of change

## How it showed

An independent tester of the operator's tools cut the power and resumed two jobs, which exited with 0 and wrong files. One lengthened a mapping by `mremap`, and added to counters there. They were added to twice.
The other ran a static program by `fexecve`, and was not refused. The tester also saw that `futimesat` kept no record. Fixing these showed that a rank's own `exec` kept none either.

## Cause

Only the range of the `mmap` was kept. A rank did not follow a mapping that `mremap` had moved, so it missed a later `mremap` or `mprotect` too. The other three calls were missing from the lists of those that need a record.

## Fix

- A rank makes the call to `mremap` itself, follows the mapping, and keeps its new range (`move_mapping`). A child or a script that may have a writable mapping asks the kernel which file is there.
- `execveat` is judged as `execve` is, by the program and its environment. So it is in a script that runs again, which now halts before it repeats such a program.
- `futimesat` and a rank's own `exec` keep their records.

## Cost

A child or a script that has mapped a file for writing reads `/proc/self/maps` at each `mremap` that lengthens anything, as `realloc` of a large block does.

## Test

In `undoing`: `what_is_stored_in_a_mapping_that_has_grown_is_taken_back` and the six after it.

An independent tester lengthened or shortened a mapping at every step, across a stop, a power cut and the death of the rank. Each job gave the right answer, but for the one that had stored through the mapping and was killed, which halted.
The tester only read the change to `fexecve`.
