# A Python in the background corrupted the rank's outbox

## How it showed

It was found in the trials of [another fix](killed-behind-a-wrapper.md). With no fault, `python3 x.py & ./model` halted 2 of 30 jobs of four ranks. The rank was restarted as if for `SIGSEGV`, and its replay diverged.

## Cause

The first Python to start is recorded as the rank, until a program takes that place. The Python looked whether it still had the place only as each call began. If it lost it in the middle of a call, it went on writing
to the outbox, at a position that the program had used too. One that was just starting could even take the place back, and one that was exiting could leave the program's place vacant.

## Fix

A process takes the kernel's lock on the link while it starts as the rank, and as it calls `MPI_Init`. Until then it also takes it for each record and each wait for a lease, and looks under the lock whether it still has the place.
If it has not, it leaves the link alone. Nobody but a second caller of `MPI_Init` takes the place from a process that has called that.

A process that loses the place in the middle of a change to a file has no receipt for it. So it makes the change under the script's lease, and notes it as [the second of two Pythons](two-pythons-at-once.md) would.

The lock is not held for a whole call, since a Python may be waiting in it for the very program that wants the place.

## Cost

Each record before `MPI_Init` takes two more system calls. That was not measured. The link has one more word, where there was padding.

A program waits for a Python that has the lock. That takes two seconds in `./model | python3 x.py` if the Python was the first to start. It lasts for as long as the Python is paused, if that happens just then.
A failure before the first checkpoint halts the job if the Python was in the middle of a change as it lost the place.

## Test

`wrappers::a_program_takes_the_ranks_place_from_a_busy_python` and `and_from_one_that_is_just_starting` run eight ranks each, and failed without the fix, though that is a matter of chance.

Forty more jobs of four ranks, with four kinds of wrapper, had no restart. Of forty whose script was killed at about the moment of the handover, eleven finished with the right file, the others halted, and none wrote a line twice.
Such kills halted 18 of 32 jobs before the fix. A script with a process beside the rank cannot be brought back, and [two that ran at once](two-pythons-at-once.md#still-open) may not run again.
