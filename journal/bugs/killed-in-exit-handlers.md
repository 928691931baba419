# A rank that was killed in its exit handlers lost its files

## How it showed

An independent tester killed a rank after it had called `exit`, behind a wrapper that was not watched or that waited with `waitid`, and did not pass the program's code on. The rank's file was empty, and the job exited with 0.

## Cause

Regrow's own exit handler told the daemon that the rank was leaving. It runs before older handlers, destructors and the flush of stdio. From then on the daemon relied on the parent to report a signal, which only a watched `wait4` does.

## Fix

A rank whose calls are recorded no longer says so. It has left only once it makes `exit_group`, which it already noted on the board. With protection off nothing has changed.

## Cost

Such a kill now halts the job, since those wrappers cannot be brought back. The board has a new word.

## What a second tester found

An exit handler that ended the process by its own `syscall` instruction was taken for a kill. The restored rank exited in the same way without bringing its script back, so with no fault the last lines never ran, and the job exited with 0.

Now a rank whose ancestors have been captured in their waits says again that it is leaving, since those report a kill themselves. And a restored rank notes on the board that its script is lost. If it then exits with 0 unseen, the daemon halts the job.
`an_exit_handler_may_end_the_rank_by_its_own_instruction` and `such_an_exit_of_a_restored_rank_does_not_drop_the_last_lines_in_silence` failed without these changes.

## Still open

That halt is needless, and `the_last_lines_run_after_such_an_exit_of_a_restored_rank` is expected to fail. Behind a script that cannot be captured, such an exit can still be taken for a kill, which halts the job too.

## Test

`wrappers::a_kill_in_an_exit_handler_is_a_failure_whatever_waits_for_the_rank` failed without the fix. `an_exit_behind_such_a_wrapper_is_no_failure` shows that it does not go too far.
