# A resumed job halted if the holder of a lock started 30 s late

## How it showed

An independent review found it, once [HDF5 had its locks again](hdf5-lock-switched-off.md). Each rank kept its own HDF5 file open. In a resume the reading of one rank's checkpoint was held up for 38 s while the others opened new files, and the job halted.

## Cause

After a resume, no rank takes a lock until all have written down those that they hold. A rank that had exited before the archive never starts, and could not be told from a late one. So the others gave up after 30 s, and the late rank had to halt the job.

## Fix

The daemon that loads the checkpoint of a rank that had exited makes an empty log of claims for it. The others now wait ten minutes.

A rank that is later still halts the job as before. The wait has a limit because a rank with a copy of the job directory is never seen to start.

## Cost

If a resumed job has a machine with such a copy, its first lock waits ten minutes instead of 30 s. No lock waits any longer for a rank that had exited.

## Test

`hdf5::a_writer_may_start_long_after_the_others_in_a_resume` and the next. The one after that is expected to fail.

An independent tester resumed jobs with exited ranks, with locks of scripts and children, with a holder that started 3 s late, twice in a row, on fewer machines and with failures afterwards, and none stood still.
