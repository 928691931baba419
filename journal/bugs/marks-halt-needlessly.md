# Marks for signals, datagrams and `vfork` halted jobs that used to survive

## How it showed

An independent review tried the fixes for [signals and `vfork`](replay-lacks-what-is-unrecorded.md) and for [datagrams](replay-compares-too-little.md). The loss of one rank or machine halted the job if:

- the program had a handler for `SIGHUP`, `SIGINT` or `SIGCONT`, and the machine was ended by one of the first two, or by `SIGCONT` and `SIGTERM` as Slurm and systemd do
- it had a handler for `SIGCONT` or `SIGWINCH`, and had been paused or had got the latter
- a second thread sent heartbeats as datagrams, or the program had bound its socket to any port before it sent one
- a handler of `SIGCHLD` set a variable just after a `vfork`

Besides, a signal whose handler had an alternate stack of 8 KiB crashed the rank. Its successor knew nothing of that signal.

## Cause

Each left a mark, though the signal asked nothing of the program or was the machine's own end, or though the store was not the child's. The mark was written on the handler's stack.

## Fix

`SIGTSTP`, `SIGCONT` and `SIGWINCH` leave no mark, like the kernel's signals. `SIGHUP` and `SIGINT` first wait as `SIGTERM` does, so that a daemon which gets them too ends the rank before it has seen them.
On an alternate stack the mark is written from a stack of Regrow's.

A second thread counts its datagrams in its memory, and writes the count to the job directory before each. A successor leaves out those that are counted there. The order of several threads
is not the same in replay, so a third thread still leaves a mark. A port that the kernel has chosen counts as none.

Signals are [blocked around a program's own `vfork`](vfork-stores.md), so no handler's store is taken for the child's.

## Cost

`SIGHUP` and `SIGINT` reach a program two seconds late. Each datagram of a second thread waits for a read and a synced write in the job directory, which was not measured.

## Test

In `unrecorded`: `the_signals_of_a_pause_or_a_terminal_do_not_halt_a_replay`, `a_hangup_or_an_interrupt_leaves_a_daemon_that_gets_it_too_the_time_to_end_the_rank`,
`a_signal_is_handled_and_marked_on_a_small_alternate_stack`, `the_datagrams_of_one_other_thread_are_sent_once`, `a_rank_that_has_sent_a_datagram_from_any_port_is_replayed` and
`a_handlers_store_is_not_taken_for_that_of_a_child_of_vfork`.
`nor_is_that_of_a_handler_which_runs_just_before_the_child` was expected to fail, and [now passes](vfork-stores.md).
A second review shut down, killed and paused machines under C and Fortran models with eight wrappers, and found [a gap for `SIGHUP` and `SIGINT`](hangup-to-a-wrapper.md).
