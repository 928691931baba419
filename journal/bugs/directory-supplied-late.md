# A directory that replaced another in a race stayed after a resume

## How it showed

One of the project's own tests found it.
The property test `a_directory_may_move_between_any_look_and_its_call` failed once in some thousands of cases. After a roll-back, a directory had a subdirectory that it had not had at the cut.

## Cause

One process was about to rename `f` over the empty directory `e`, while there was no `f`. Another then moved a directory to `f`. Nothing recorded that the names which so came into `e` were new.

## Fix

A rename whose source is missing, and whose target is a directory, records that directory as if it were being moved. Any name in it without a record is then known to be new.

## Cost

Such a rename, which nearly always fails, takes as long as moving the target would.

## Test

`tests::crashes::a_directory_that_was_not_there_at_the_look_may_replace_an_empty_one` in `crates/undo`.
An independent review read the fix and ran these tests again, but tried no new case.
