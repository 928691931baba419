# A mount that had been dead all along halted the job

## How it showed

An independent review found that a rank waited for five minutes and halted the job if the program looked at a mount that fails for good, as one in a search path may. Such a program used to pass over it.

## Cause

A `stat` or an `open` that changes nothing had been made to [wait out an outage](suspicions-batch.md), and a dead mount gives the same errors.

## Fix

The rank remembers the directories in which such calls have had an answer (`outside/src/files/dead_mounts.rs`). The full wait is for a mount that holds one of those, or the working directory.
Any other is waited for once, for 20 s. The program then gets its errors as it would without Regrow, and the user a warning.

## Cost

An outage of over 20 s reaches the program if it strikes the rank's very first look at a mount. Nothing tells that from a dead one. A dead mount still halts the job if it is reached through a symbolic link, or once the rank has
looked in 4,096 directories. Each look by a relative path costs one more `readlink`, which was not measured.

Both of the first two are known issues. For the first no rule can be right: until it ends, an outage is the same as a dead mount, so a wait that ends with the error is wrong for one, and a wait that ends with a halt for the other.
A longer wait would narrow the gap, and delay each job that has a dead mount by as much. For the second, following links was considered and not built. The rank knows only the directories that have answered, so inputs that are linked into
the working directory would count as a mount that never has, and a halt would become the first issue.

## Test

`faults::outages::a_mount_that_has_never_answered_gives_the_program_its_error`.
An independent review added `an_outage_of_two_minutes_is_waited_out_at_the_first_look_too` and `a_dead_mount_behind_a_symbolic_link_gives_the_program_its_error`, which are expected to fail.
