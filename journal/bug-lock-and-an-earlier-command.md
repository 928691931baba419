# A command that had long ended halted the recovery of a rank with a lock

## How it showed

An independent review found it, once [HDF5 had its locks again](bug-hdf5-lock-switched-off.md). Rank 0 ran a command that cannot be watched. Later rank 1, which kept its own HDF5 file open, was killed, and the job halted.

## Cause

Such a command respects no record of a lock, so it must not have run while the lock was free. The successor took the lock to have been free ever since it was taken, or since the latest capture.

## Fix

The receipt in which a rank announces a change has a time by the clock of the claims. The rank was alive at that time, and had all its locks in the kernel. So only commands that ended after the latest such time count.

A command that ran later still halts the job, since nothing shows that it ran before the failure, or that it left the lock alone. That is still open.

## Cost

None.

## Test

`hdf5::a_writer_survives_a_failure_after_a_command_that_cannot_be_watched`. The next is expected to fail.
