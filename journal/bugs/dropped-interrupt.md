# An interrupt that bash had dropped halted the job

## How it showed

An independent review of the fix for hangups showed it by a test.
A user's `SIGINT` reached a bash wrapper that had no trap for it. The wrapper and the program went on to their ends, and the job then halted.

## Cause

Bash sets a handler of its own while it waits for a command, and [every handler counted as a trap](hangup-to-a-wrapper.md).

## Fix

Regrow remembers which handler the present one has displaced. If bash is in a wait without job control, and that was the default or the one which it keeps for `trap ... EXIT`, there is no trap, and the signal does not count.
It counts after all if a command then dies of `SIGINT`, or if bash sends one, as it does to itself in the builtin `wait`. The system's `SIGINT` is still a failure of the rank.

**Still open.** A trap that does nothing halts the job at its end. From outside the shell it cannot be told from `trap 'exit 0' INT`, which skips the last lines, so no fix was tried.

## Cost

One `readlink` for each wait of such a script, which was not measured. A program under such a wrapper that gets the user's `SIGINT` too, and ends early with 0, now ends the job with 0, as it does with no wrapper.

## Test

`endings::an_interrupt_that_a_wrapper_has_dropped_halts_nothing` and the test after it failed without the fix. `an_interrupt_for_which_a_wrapper_skips_its_last_lines_still_halts_the_job` and the test after it
guard the earlier fix. `nor_does_one_whose_trap_does_nothing` is expected to fail.
An independent tester interrupted 14 wrappers with traps, pipes, subshells, `wait` and `timeout`. None exited with 0 without its last lines. One that had set a trap for `INT` and then reset it halted needlessly.
`trap - INT` sets the handler that bash otherwise keeps for `trap ... EXIT`. That is now known by its name, which bash exports for its loadable builtins, at the cost of one `dlsym` for each wait of a script with a trap.
A bash that exports no names still halts the job. `a_dropped_interrupt_halts_nothing_if_the_wrapper_has_set_a_trap_and_reset_it` failed without this.
A second independent tester interrupted nine wrappers that reset the trap, with a trap for `EXIT` or `ERR`, a function, a loop, `wait`, `timeout`, a pipe and a subshell. None exited with 0 without its last lines.
