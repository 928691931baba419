# A resume took an empty or old `JOB/undo` for there having been no change

An independent tester killed a job after its third archive, and emptied `JOB/undo`. The resume put nothing back, and the job exited with 0 and had
some seventy lines twice in its logs. The same happened if `JOB/undo` was brought back from an earlier backup, which is what the refusal for a missing one advised.

## Cause

The tally that shows the loss of a record lay beside the records, and was lost or replaced with them.

## Fix

Whoever tallies a record also does so in `JOB/tallies`, and a resume requires every record that is in either tally. Unlike a mark for each archive, this also
shows a backup that was made after the newest archive, and it still lets an empty `JOB/undo` do after a stop. The messages say how new a backup must be.

## Cost

The job directory has a new directory. The first change to a thing after an archive makes one more append, and the first of all makes three more syncs.
A job whose records are lost is refused even by `--accept-wrong-files`, as it already was for the loss of one.

## Test

`records_that_are_gone_or_out_of_date_are_not_taken_for_there_having_been_no_change`.

## Still open

If the tallies are as old as the records, the job directory is just what it would be had the job changed nothing more, so nothing in it can show the difference.
The program's files cannot either, since users may change those that the job has not. `nor_are_they_if_their_tallies_are_as_old` shows this.
A tally may also lack entries that collided on NFS, or were in a cache when the power failed. An old backup passes if it lacks only those records.
