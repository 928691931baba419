# A program or a Python that was killed behind a wrapper was no failure

## How it showed

An independent tester killed the program alone, before `MPI_Init`, behind `./model; cat out > final`. The last line ran on a stale file. With one rank the job exited with 0, with several it hung, and
with `set -e` it ended with 137. A script also went on, and the job exited with 0, if a Python before or after the program was killed.

## Cause

A script's wait asked only whether the dead child had called `MPI_Init`, or was above the process that had.

## Fix

Each Python, Julia or MPI program notes itself and its ancestors on the board as it starts. If one of those dies of `KILL`, `TERM`, `HUP` or `INT` before `MPI_Init` or after the program, the wait ends the
incarnation. The rank is then restarted, or the job halts, as after any failure at that point.

A parent is not told who has sent the signal, and scripts kill their own helpers. So every watched process of a job notes whom it signals, on its own board and on the victim's, and such a death is no failure.
Nor is that of a process which has used up its `ulimit -t`. The first attempt halted a script that killed its Python with `env -i kill`. So a script that starts a program which cannot be watched is taken to have
signalled every process that it has then, but for that program's ancestors.

## Cost

Such a process makes a few more system calls as it starts, and so does each `kill`. The board has two new tables. A Python that a user, or a script on another computer, kills before or after the program now restarts the rank, and that can halt the job.

## Still open

A script still goes on if any other command is killed, such as `cp`. Nothing tells that from a monitor which a user has ended on purpose, and a halt for that would strike jobs that are right. It was not tried.
`nor_does_a_script_go_on_without_any_other_command_that_is_killed` is expected to fail. The same holds for a program that is killed before it has loaded its libraries, one that dies of another signal such as `SEGV`, one whose parent cannot be
watched or waits with `waitid`, one beside which the script has started a program that cannot be watched, and a Python in the background while the rank runs. If such a script exits with 0 before `MPI_Init`, the other ranks wait for ever.
Each of these has a test that is expected to fail, among the seven after that one. No fix was tried for them.

These trials also showed [an older bug](bug-two-writers-of-the-outbox.md), which has been fixed since.

## Test

`wrappers::a_program_that_is_killed_before_mpi_init_is_restarted` and the four tests after it failed without the fix. `a_script_may_kill_its_own_pythons` and `and_it_may_kill_those_of_another_rank` show that it does not go too far.
