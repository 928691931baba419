# Deleted files came back in another order

## How it showed

Found by an independent test of the operator's tools. A job deleted its inputs after an archive. After a resume it listed them in another order.

## Cause

A resume makes names again in the order of their paths. ext4 lists names by their hashes, so that makes no difference there. tmpfs and XFS list them by when or where they were entered.

## What was tried

To make them in a recorded order. An experiment made four files, deleted some, made those again in every possible order, and compared the listings.

| Deleted | Orders that give the old listing on ext4 | On tmpfs |
|---|---|---|
| all four | 24 of 24 | 1 of 24 |
| the second and the third | 2 of 2 | 0 of 2 |
| the second | 1 of 1 | 0 of 1 |

So no order will do unless the job has emptied the directory. No call puts a name at a chosen place. A resume would have to rename the files that the job has never touched, which may be other people's. XFS was not tried.

What is left is to sort every listing that a job gets, from its start. That would differ from a run under MPICH, and make each listing read the whole directory first. It was not built.

**Still open.**

## Test

`between_legs::known_issue_a_resume_puts_deleted_files_back_in_the_order_in_which_they_were_listed` is expected to fail.
