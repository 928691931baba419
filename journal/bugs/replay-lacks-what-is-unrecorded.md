# Replay lacked a signal, a store by a child of `vfork`, or a system file as it was

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
A rank had handled `SIGUSR1`, had had a child of `vfork` store in its memory and exit, or had read a file in `/usr/local/share` that then changed.
After a failure the job printed another result, and exited with 0.

## Cause

None of these is recorded, and nothing noticed that replay lacked them.

## Fix

A rank's handlers are wrapped. A signal from another process, whether it is handled or taken by `sigwait`, leaves a mark in the job directory, as a file call in a handler
does, and so does a child of `vfork` that exits without having tried `exec` or `chdir`. A successor halts unless its checkpoint is later than the mark. Replay
also halts when it opens a file of the system that has been modified since the checkpoint.

`SIGTERM` is not marked, because a machine that shuts down sends it, and nor are the signals of a crash. `SIGQUIT`, `SIGXCPU` and `SIGXFSZ` are marked when
their handler returns, unless it has raised them again as Fortran's does. `/etc` is not checked, because each machine writes its
own.

Around a program's own call to `vfork`, the rank takes a [digest of its memory](vfork-stores.md), and leaves the mark if that has changed. Stores to the caller's stack are now replayed after a successful `exec` too.

## Cost

A failure halts the job between such a signal and the next checkpoint. Each `sigaction` is diverted. A restarted rank looks at each file of the system
before it opens it. That was not measured.

## Test

In `unrecorded`: `a_signal_that_had_been_handled_is_not_forgotten`, `nor_is_a_store_by_a_child_of_vfork` and
`replay_does_not_read_a_file_of_the_system_that_has_changed`.

An independent review tried name lookups, `syslog`, OpenMP's start and Python's `subprocess`. The last halted if its directory was missing:
`a_child_of_vfork_that_could_not_enter_its_directory_is_replayed`.
For stores: `a_store_by_a_child_of_vfork_that_could_not_enter_its_directory_is_not_forgotten` and `a_child_of_vfork_that_stores_only_to_the_stack_and_runs_a_command_is_replayed`.
`a_rank_whose_threads_are_busy_on_the_heap_survives_a_command_that_vfork_could_not_run` guards against a needless halt.

For other signals: `a_hangup_that_had_been_handled_is_not_forgotten`, `a_warning_of_a_time_limit_or_a_signal_that_was_waited_for_is_not_forgotten` and
`signals_of_its_own_and_one_that_it_dies_of_do_not_halt_a_replay`.
A second review left handlers by `siglongjmp`, an exception and `pthread_exit`, and read a `signalfd`. It found [needless halts and a crash](marks-halt-needlessly.md).
