# Replay forgot some stores by a child of `vfork`, and did not compare some of its commands

## How it showed

Who found it was not recorded.
A child of `vfork` stored in a large array, or on the heap of a rank with threads. After a failure the job printed the old value, and exited with 0. A timer's handler that ran just before the child was
taken for it, which halted the job needlessly. And a replay that had another command for Python's `subprocess`, or for a `vfork` beside threads, went on as if it had run that one.

## Cause

The [digest around the call](replay-lacks-what-is-unrecorded.md) covered only the variables and the first heap. Other threads and handlers ran meanwhile, so with threads it was mostly ignored.
[Words](replay-compares-too-little.md) were compared by their addresses, which threads and interpreters do not keep in replay.

## Fix

The digest covers every page that the program can write and has touched (`interpose/src/children/variables.rs`). From before the first digest until after the second, the caller's signals are blocked and the other
threads are parked as for a checkpoint (`snapshot/src/pause.rs`). So any change is the child's, and leaves the mark that halts a replay. The child first restores the signal mask. It might wait for a parked thread, so those
go on after 5 s, and their stores then leave the mark.

To make `vfork` a `fork` would be simpler, and POSIX allows it. But a job with no failure would then lose the store, and give another answer than under MPICH. Launchers report a failed `exec` in that way.

The words of a command are now taken as soon as `vfork` returns, when the caller still has them all. Replay must have each at the same point, at the same address or else anywhere in the program's memory.

## Cost

A program's own `vfork` reads all the memory that the rank has used, twice, with its other threads stopped. With 1 GiB that took 1.0 s on a loaded computer, against 0.012 s before, and with a few megabytes no difference showed. A failure in that time finds the child in doubt, and halts the job.
`system`, `popen`, `posix_spawn` and Python's `subprocess` take no digest, though a library that Python has loaded does.
A replay in which a word has moved searches the memory until it has found it. A word so short that it is also there by chance passes even if the command differs. A child's store still halts the job at a failure before the next checkpoint.

## Test

In `unrecorded`: `a_store_by_a_child_of_vfork_in_a_large_array_is_not_forgotten`, `nor_is_one_beside_other_threads`, `nor_is_one_in_a_library_that_python_has_loaded`, `nor_is_that_of_a_handler_which_runs_just_before_the_child` and
`so_is_what_a_child_of_vfork_runs_beside_threads_or_for_python`. `the_stores_of_other_threads_and_words_that_have_moved_halt_no_replay_of_vfork` and `a_child_of_vfork_may_wait_for_another_thread` guard against needless halts and hangs.
An independent tester ran a dozen kinds of command through Python's `subprocess`, and `vfork` beside threads that allocate, sleep, start threads, or serve timers and asynchronous reads. All survived a kill,
but for a command that held a [reading of a clock beside a second thread](readings-in-a-timed-wait.md). Stores to shared mappings halted the job. The tester also found [three bugs](children-in-shared-memory.md).
