# A failure while a rank waited for a child of `popen` halted the job

## How it showed

Who found it was not recorded. It is what [an earlier fix](command-cut-short.md) had left open.
A rank was killed while it waited for the first output of `popen("sleep 4; hostname")`, and the job halted. The same command survived with `system`.

## Cause

Only `system` kept [a trail](command-cut-short.md), and replay gave the program the id of a child that no longer existed.

## Fix

A child of `posix_spawn`, which `popen` uses, has a trail too. After its start the rank makes one numbered call that misses. Nothing leaves a rank before its misses are saved.
So a successor that finds this call live knows that nobody has seen the id, or anything that came of the child. If the trail is clean too, it records that the start is void, and starts the child again.

**Still open.** The job halts once the rank has read from the child, or has sent, printed or used a file since its start, because a second child would have another id and might print something else.
Python's `subprocess` always reads from a pipe as it starts a child, so it gains nothing. A child of `fork` runs the program's own code, on its mappings, and was left alone. Neither was tried.

## Cost

Each `popen` and `posix_spawn` now costs what `system` does: one small file in the job directory, which is synced on a file server, and a look at the board for each call of the child's until it first leaves a trace. This was not measured.
The receipts of a start have changed.

## Test

`cut_short::a_child_of_popen_or_posix_spawn_that_has_changed_nothing_is_started_again` failed without the fix, and the test after it guards the limits. `so_it_does_in_a_child_of_popen_from_which_it_has_read` is expected to fail.

An independent tester killed ranks whose children had read stdin, an inherited file or a named pipe, or had written to an inherited file, a scratch file or a file that `posix_spawn` had opened. Others had a session of their own, were static,
or were started by a second thread or after `MPI_Finalize`. Each job gave the right answer or halted. Of 30 jobs that started children in a loop while ranks were killed at random or a machine fell silent, 28 were right and two halted.
