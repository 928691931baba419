# A paused Python holds up the program

An independent tester found it, and it is still open. A script paused a busy Python in the background and then started the program, which waited in 3 jobs of 6 until that Python went on.

## Cause

Until `MPI_Init`, whoever has the rank's place takes a lock on the rank's link for each record, and so does a process that takes the place over. Before that lock, the two could write at once, which damaged the link with no fault at all.
To take the place from a paused holder would bring that back as it wakes, so the lock stays. The wait costs time, and never the answer.

## Test

`wrappers::a_python_that_is_paused_in_the_background_does_not_hold_up_the_program` is expected to fail.
