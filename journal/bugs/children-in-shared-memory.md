# Replay forgot a child's stores to the C library, and those of a child of `clone`

## How it showed

An independent tester attacked [the digest around `vfork`](vfork-stores.md), and killed the rank afterwards.

- The child called `rand` or `strtok`, or left an `errno` that the rank read. The job printed another value, and exited with 0.
- So it did after a store by a child of `clone` with `CLONE_VM`, with or without `CLONE_VFORK`.
- While another thread called `popen`, a `vfork` often took 3 s, and left the mark that halts a replay.

## Cause

The digest left out the C library, and was taken only for `vfork` itself. And `posix_spawn` blocks every signal before it waits for its turn to start a child, so its thread could not be parked.

## Fix

The digest covers the C library's variables too, but for `stderr` and those of the calling thread. The child's `errno` is in the receipt.
A program's own `clone` that shares the memory and suspends the rank is watched as `vfork` is. One that runs beside the rank counts as shared memory.
A thread that waits to start a child lets in the signal that parks it. That it had this blocked is also what tells `posix_spawn` from the program's own `clone`.

**Still open.** If a child takes over 5 s, the other threads go on, and their stores leave the mark. The child may be waiting for one of them, and nothing tells whose a store is.
A thread that blocks the signal by a bare system call leaves it too, and delays each `vfork` by 3 s.

## Cost

Such stores now halt the job at a failure before the next checkpoint. So does a child of `clone` whose stack is not in its caller's frames, since that is the rank's memory too.
Each start of a child makes one or two more system calls. The receipt has a new field.

## Test

In `unrecorded`, `a_childs_store_to_a_variable_of_the_c_library_is_not_forgotten` and the three tests after it failed without the fix. `and_its_rank_survives_a_failure_afterwards` is expected to fail.
A second independent tester killed ranks and machines after `system`, `popen`, `posix_spawn`, `execute_command_line`, Python's `subprocess` and `multiprocessing.Process`, and children of `vfork` that set signals, redirect, close descriptors or fail, and found nothing.
