# A command that had long ended halted the recovery of a rank with a lock

## How it showed

An independent review found it, once [HDF5 had its locks again](bug-hdf5-lock-switched-off.md). Rank 0 ran a command that cannot be watched. Later rank 1, which kept its own HDF5 file open, was killed, and the job halted.

## Cause

Such a command respects no record of a lock, so it must not have run while the lock was free. The successor took the lock to have been free ever since it was taken, or since the latest capture.

## What was tried

**This bug is open.** A fix counted only commands that had ended after the rank last began to change a file, since it still had its locks then.
An independent tester showed that this lost an update, with exit code 0: such a command claims every file, and its claim then explained an outsider's change to a file that the lock guarded. So the fix was undone.
It could come back if that check ignored such claims, which has not been tried.

## Test

`hdf5::a_writer_survives_a_failure_after_a_command_that_cannot_be_watched` and the next are expected to fail. `unrecorded::nor_does_it_after_a_command_that_cannot_be_watched` shows the lost update.
