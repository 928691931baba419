# A program or a Python that was killed behind a wrapper was no failure

## How it showed

An independent tester killed the program alone, before `MPI_Init`, behind `./model; cat out > final`. The last line ran on a stale file. With one rank the job exited with 0, with several it hung, and
with `set -e` it ended with 137. A script also went on, and the job exited with 0, if a Python before or after the program was killed.

## Cause

A script's wait asked only whether the dead child had called `MPI_Init`, or was above the process that had.

## Fix

Each program that is linked with MPI notes itself and its ancestors on the board as it starts. If one of those dies of `KILL`, `TERM`, `HUP` or `INT` before `MPI_Init`, the wait ends the
incarnation. The rank is then restarted, or the job halts, as after any failure at that point.

A parent is not told who has sent the signal, and scripts kill their own helpers. So every watched process of a job notes whom it signals, on its own board and on the victim's, and such a death is no failure.
Nor is that of a process which has used up its `ulimit -t`. The first attempt halted a script that killed its Python with `env -i kill`. So a script that starts a program which cannot be watched is taken to have
signalled every process that it has then, but for that program's ancestors.

## Cost

Such a process makes a few more system calls as it starts, and so does each `kill`. The board has two new tables. A helper that is linked with MPI, and that a user or a script on another computer kills before `MPI_Init`, now restarts the rank, and that can halt the job.

## The part that was undone

At first the rule also held for any Python or Julia, and after the program. An independent tester showed that this halted jobs with no fault. A script can end its own Python in ways that are not noted: by `killall`, by a limit
that the Python sets itself, by closing its terminal, by an earlier watchdog that cannot be watched, by two signals whose notes share a slot, or by a `timeout` that strikes a group just as the Python starts.
A monitor that was killed while the rank ran, and was reaped after it, also halted the finished job. No list of such ways would be complete, so that part was undone, and a killed Python is again like any other command.

## Still open

A script still goes on if any other command is killed, such as `cp`. Nothing tells that from a monitor which a user has ended on purpose, and a halt for that would strike jobs that are right. It was not tried.
`nor_does_a_script_go_on_without_any_other_command_that_is_killed` is expected to fail. The same holds for a program that is killed before it has loaded its libraries, one that dies of another signal such as `SEGV`, one whose parent cannot be
watched or waits with `waitid`, one beside which the script has started a program that cannot be watched, and a Python in the background while the rank runs. If such a script exits with 0 before `MPI_Init`, the other ranks wait for ever.
Each of these has a test that is expected to fail, among the seven after that one. No fix was tried for them.

A Python that is killed before or after the program is open again, with three tests that are expected to fail. So is a Python model before its `MPI_Init`.

Before `MPI_Init`, the ways above are still taken for a failure if the helper is linked with MPI, or has started a program that is. `and_before_the_program_too` is expected to fail. The fix stays, since the old bug gave a wrong answer.

These trials also showed [an older bug](two-writers-of-the-outbox.md), which has been fixed since.

## Test

`wrappers::a_program_that_is_killed_before_mpi_init_is_restarted` and the test after it failed without the fix. `a_script_may_kill_its_own_pythons` and `a_script_may_kill_the_pythons_of_another_rank` show that it does not go too far.
So do the two tests after those, and `a_monitor_that_was_killed_beside_the_rank_may_be_reaped_after_it`, which come from the tester's scripts.
