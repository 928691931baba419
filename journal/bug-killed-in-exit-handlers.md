# A rank that was killed in its exit handlers lost its files

## How it showed

An independent tester killed a rank after it had called `exit`, behind a wrapper that was not watched or that waited with `waitid`, and did not pass the program's code on. The rank's file was empty, and the job exited with 0.

## Cause

Regrow's own exit handler told the daemon that the rank was leaving. It runs before older handlers, destructors and the flush of stdio. From then on the daemon relied on the parent to report a signal, which only a watched `wait4` does.

## Fix

A rank whose calls are recorded no longer says so. It has left only once it makes `exit_group`, which it already noted on the board. With protection off nothing has changed.

## Cost

Such a kill now halts the job, since those wrappers cannot be brought back. An exit handler that ends the process by its own `syscall` instruction can be taken for a kill, as such an exit elsewhere can.

## Test

`wrappers::a_kill_in_an_exit_handler_is_a_failure_whatever_waits_for_the_rank` failed without the fix. `an_exit_behind_such_a_wrapper_is_no_failure` shows that it does not go too far.
