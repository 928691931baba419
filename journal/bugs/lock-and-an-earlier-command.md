# A command that had long ended halted the recovery of a rank with a lock

## How it showed

An independent review found it, once [HDF5 had its locks again](hdf5-lock-switched-off.md). Rank 0 ran a command that cannot be watched. Later rank 1, which kept its own HDF5 file open, was killed, and the job halted.

## Cause

Such a command respects no record of a lock, so it must not have run while the lock was free. The successor took the lock to have been free ever since it was taken, or since the latest capture.

## Fix

A successor now counts only commands that had not ended when its predecessor is known to have had the lock. Two things show that.

- The rank announced a change to a file afterwards.
- It answered a roll call. When such a command has ended, its own rank looks which holders of locks are still alive, by the file that each keeps locked in `JOB/holders`, and writes them down in `claims/alive`.
  A process that ends loses that lock before those of its descriptions. So the answer counts only for such locks, only for the incarnation that last saw them, and only if one kernel keeps both: that of a machine's own disk, or an NFS server's.

The first rule was tried once before. An independent tester showed that it lost an update, with exit code 0: such a command claims every file, and its claim then explained an outsider's change to a file that the lock guarded.
A command that ran after the recovery did the same, with or without that rule. Such a claim now explains only a change that is stamped later than the retaking of the lock, and only if the command ran after that.

## Still open

The job halts if such a command runs during the recovery, since it may have taken the lock. So it does after one that has ended, if the rank has neither changed a file nor been captured since, and no roll call counts:
for a lock of `F_SETLK`, for another file system, if over 256 other ranks hold locks, or in a successor that has not been captured yet.
If a file server's calendar is ahead, an outsider's change in the last moments of a recovery can still pass for that of a later command.
An independent tester found a new halt: such a command copies a recent file with its time after the recovery, and the rank writes over the copy. `unrecorded::so_it_may_if_it_keeps_the_files_time` is expected to fail.
The time of change would not help, since a later command can move that on for an outsider's file too. The lost update was worse, so the fix stays. In 80 kills beside such commands that tester lost no update.

## Cost

After each command that cannot be watched, its rank lists the locks, opens up to 256 files and writes one. That was not measured, and no file server has been tried. A lock's receipt and its place in a checkpoint have more fields.
If such a command has written a file since the lock was taken or the rank was captured, the successor halts before it changes that file, as it does after a user's edit.

## Test

`hdf5::a_writer_survives_a_failure_after_a_command_that_cannot_be_watched` and `a_writer_that_has_not_written_since_an_unwatched_command_survives_a_failure`. `so_does_one_that_fails_during_such_a_command` is expected to fail.
In `unrecorded`, `an_outsider_does_not_get_a_ranks_lock_unnoticed_after_an_unwatched_command` and `an_outsider_does_not_get_a_ranks_lock_unnoticed_before_an_unwatched_command` show the lost updates, and `but_such_a_command_may_change_a_file_just_after_a_recovery` that no halt has been added there.
