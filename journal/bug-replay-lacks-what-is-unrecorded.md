# Replay lacked a signal, a store by a child of `vfork`, or a system file as it was

## How it showed

A rank had handled `SIGUSR1`, had had a child of `vfork` store in its memory and exit, or had read a file in `/usr/local/share` that then changed.
After a failure the job printed another result, and exited with 0.

## Cause

None of these is recorded, and nothing noticed that replay lacked them.

## Fix

The handlers of `SIGUSR1` and `SIGUSR2` are wrapped. A signal from another process leaves a mark in the job directory, as a file call in a handler
does, and so does a child of `vfork` that exits without having tried `exec` or `chdir`. A successor halts unless its checkpoint is later than the mark. Replay
also halts when it opens a file of the system that has been modified since the checkpoint.

The signals that end a process are not marked, because a machine that shuts down sends them. `/etc` is not checked, because each machine writes its
own. A child of `vfork` that stores and then calls one of those is still not noticed.

## Cost

A failure halts the job between such a signal and the next checkpoint. Each `sigaction` is diverted. A restarted rank looks at each file of the system
before it opens it.

## Test

In `unrecorded`: `a_signal_that_had_been_handled_is_not_forgotten`, `nor_is_a_store_by_a_child_of_vfork` and
`replay_does_not_read_a_file_of_the_system_that_has_changed`.

An independent review tried name lookups, `syslog`, OpenMP's start and Python's `subprocess`. The last halted if its directory was missing:
`a_child_of_vfork_that_could_not_enter_its_directory_is_replayed`. `a_hangup_that_had_been_handled_is_not_forgotten` is expected to fail.
So is `a_store_by_a_child_of_vfork_that_could_not_enter_its_directory_is_not_forgotten`, which shows the price of that change.
