# A lock was taken during a recovery

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
A rank failed while it or its script held a lock. A static child of another rank, or a process outside the job, took the lock and updated a counter in
another file. The restored rank then wrote over that update, and the job exited with 0.

## Cause

The kernel frees the locks of a process that dies, and only watched processes respect the record of them. A successor looked only at the locked file
itself. A script's own lock stayed free until the program ended.

## Fix

A successor that takes a lock again halts if a child that cannot be watched may have run since the lock was last seen. A rank whose script alone has a
lock halts when it is restored, unless that is from an archive, and says so at its first checkpoint.

A process outside the job can still take a rank's own lock for the seconds of a recovery. The kernel keeps no history of locks, so only a halt at
every failure with a lock would be certain, and that would end each job under `flock FILE ./model` at its first failure. So a successor notes the time for which its lock may have been free.
While it holds that lock, it halts before it writes, empties or replaces a file that was last written in that time, unless a claim explains that. This is the usual lost update.
A random program showed that nothing explained the writes to a scratch file which was then linked, so the link claims them.

The rank's own claims from before the failure explain nothing if the file was written later than its predecessor's log of claims. Both stamps must come from one file system, and on a file server they must be over 2 s apart.

These parts are open:

- **The rank only reads the file, or the outsider only reads,** but for [one case](#a-file-that-is-read-twice). No check afterwards can be right. The kernel keeps no history of locks, so the run leaves the same traces as one in which a user edits a namelist, or looks at a file,
  with no lock at all. Ordinary jobs do that while HDF5 holds a lock, and must survive.
- **Another rank has claimed the file too, or the failure struck within a change to it, or the stamps cannot be compared.** A claim then explains the file's time, whoever caused it. To tell them apart, every claim of every job would have to
  record the file's new stamp, at a round trip to the server for each change. That was not tried.

The daemon could keep a copy of each locked description, so that the lock outlives the rank. That was not tried either. It helps neither a POSIX lock nor the loss of a machine, where the server frees the lock by itself.

## Cost

Such a script no longer survives a failure, and its rank is not moved by a drain. `flock FILE ./model` is not affected, since the program inherits
that lock. A rank that holds a lock across a failure looks at each file before it changes it, which was not measured. It halts needlessly if a user or another rank's script had changed that
file between the last checkpoint and the recovery, since a successor is not told when its predecessor died. That now includes a file which the rank had written before them.
A rank with a lock makes one more entry among its claims when it syncs writes that it had already published.

## Test

`locks::a_failure_with_a_lock_halts_the_job_if_a_child_that_cannot_be_watched_may_have_taken_it` and
`scripts::a_lock_that_the_script_alone_has_halts_the_job_at_a_failure`.

An independent review tried `flock FILE ./model`, which survives a failure. `unrecorded::an_outsider_does_not_get_a_ranks_lock_unnoticed_during_a_recovery` now passes. So does `an_outsiders_update_between_two_of_the_ranks_writes_does_not_go_unnoticed`, which failed without the comparison of stamps. That has not been tried on a file server.
`an_outsider_that_takes_such_a_lock_does_not_change_what_the_rank_reads` is expected to fail.
A second review ran scripts that take a lock and prepare a file, which survive a failure unless another rank's script prepares it later. `a_file_that_was_changed_while_the_rank_still_had_its_lock_halts_nothing` shows that halt, and is expected to fail.
An independent tester killed two ranks 48 times at random while they wrote, synced and mapped files under locks of their own and a shared one. No update was lost, and no job halted.

## A file that is read twice

A program that locks an empty file can only mean to guard other files. So the rank now remembers which files it reads under such a lock. If one of them was last written while the lock may have been free, no claim explains that,
and the rank had not opened that version before it failed, the job halts before the next read. `an_outsiders_change_to_a_file_that_the_rank_reads_twice_does_not_go_unnoticed` had been expected to fail, and now passes.

That leaves a lock on a file with data, a lock that the program inherits, and a file that is first read after the failure. In each, an ordinary job leaves the same traces: one that is steered while HDF5 holds a lock,
one that is steered under `flock FILE ./model`, and one whose input arrives as it runs. `a_user_may_steer_a_rank_that_fails_with_a_lock_on_its_data` and the expected failure after it differ only in whether the writer had the lock, which nothing records.

It costs a needless halt if a user edits such a file shortly before a failure, without the lock. Each read looks through the rank's open files, and a rank with such a lock keeps about 50 bytes for each file that it reads. Neither was measured.

An independent tester killed a rank that held such a lock and read its input at each step, while its script or its commands made that input again. None of that halted the job, and nor did a user's edit that the rank had read since.
An edit just before the failure did halt it.
