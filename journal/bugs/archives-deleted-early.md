# Archives that were still needed could be deleted

## How it showed

An independent review found both by reading. A leg that was cut off could write an index, give that archive up, and delete it after a resume had gone on from it.
One machine that did not see the job directory had both archives taken off the list, and the next archive then deleted both.

## Cause

Only pruning asked whether the job had been resumed. It also took the roster's list for all that was valid.

## Fix

Every deletion of an archive or a part asks first. If the list has only one archive, pruning keeps the newest older one that is whole, with the records for taking files back to it.

## Cost

One more look at the job directory for each deletion, which was not measured.

## Test

`a_leg_that_was_cut_off_cannot_delete_the_archive_that_the_next_goes_on_from` and `the_newest_whole_archive_that_was_taken_off_the_list_stays_until_two_newer_ones_are_valid`
in `crates/job/tests/directory.rs`.
An independent review resumed one job eight times, after power cuts, stops and a damaged archive, and found two valid archives and nothing else each time.
