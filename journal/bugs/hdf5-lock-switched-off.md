# HDF5's file lock was switched off

## How it showed

An independent tester of the libraries found it. Four ranks added results to one file with HDF5's serial driver, and took turns by its lock. Every call succeeded and the job exited with 0, with no failure, but the file held 1 of 8 results.

## Cause

Every rank, script and child was given `HDF5_USE_FILE_LOCKING=FALSE`, from a time when locks did not outlive a failure.

## Fix

The variable is no longer set. HDF5's locks are like any others.

## Cost

A rank with an HDF5 or netCDF-4 file open now holds a lock, so [the limits of locks](../../docs/limits.md#what-cannot-be-restored) apply to it. Its successor waits until the failed machine has lost that lock, which takes an NFS server 90 s.
If a paused machine keeps it for five minutes, the job halts. No file server has been tried. Where nothing relies on the lock, `--env HDF5_USE_FILE_LOCKING=FALSE` gives the old behaviour.

That halt is still open where the successor cannot [end the paused process](paused-holder-of-a-lock.md). The successor cannot go on without the kernel's lock, since it cannot tell its predecessor from another process that has taken it, and HDF5 would refuse the next open.

Such a rank also met the halts for [a command that cannot be watched](lock-and-an-earlier-command.md) and for [a late start](lock-holder-starts-late.md), of which the second has been narrowed.
The one for copies of the job directory is open: the other ranks cannot see its record of the lock, and it cannot see whether they have asked for that lock. To mend it, locks would have to be recorded by the daemons.
`a_writer_survives_a_failure_where_a_machine_has_a_copy_of_the_job_directory` is expected to fail.

## A command that only reads

An independent tester also found that a failure during `ncdump` then halted the job, since a command that had used a lock was not run again.
A shared `flock` ends with the command, so it leaves a trace only if another process has learnt of it. The trail now names each such file, and a process of the job notes in `claims/refused` when it is refused an exclusive lock, before it asks again.
The successor runs the command again unless one of its files is there, a program that cannot be watched has run meanwhile, or a rank has only a copy of the job directory. Any other lock still ends the trail, and so does one on a file that the rank has open.

The first run may keep its lock on a paused machine. So for the rest of that leg, a request for that file waits as it does [for a replaced rank](lock-of-a-replaced-rank.md) instead of being refused, and halts the job after five minutes.
Each refused request for an exclusive lock costs one more try and the opening of a file in the job directory, as does each query for one on a file server. A command's shared lock costs a look at its rank's descriptors and a write there. None of that was measured.

The tests are `hdf5::a_rank_survives_a_failure_in_a_command_that_has_read_a_file`, and in `cut_short`, `one_that_had_only_shared_a_lock_is_run_again` and the two after it.
`so_it_does_in_one_that_shares_a_lock_on_a_file_of_the_ranks` is expected to fail.

## Test

`hdf5::hdf5s_lock_keeps_a_second_writer_out_even_after_the_holder_has_failed`.

An independent tester ran netCDF-4 and h5py models through kills, lost machines, drains, stops and crashes, and found nothing. Pauses showed [another bug](lock-of-a-replaced-rank.md).
