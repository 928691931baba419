# A failure during a command halted the job

## How it showed

One machine was lost while its rank waited for `system("sleep 4")` or `system("gzip restart")`, and the job halted. So it did if a restarted rank failed again while it waited for its first lease in order to start a child.

## Cause

The receipts said only that the command had been announced. The wait for the lease, which takes a successor over two seconds, came after that announcement.

## Fix

Each command has a trail, `claims/command-RANK`, in which its processes write down a step before they take it, under their lease (`files/trail.rs`). The announcement has the trail's identity, so
a copy of the job directory proves nothing. A successor waits for the old lease to run out, and runs the command again if it had done nothing lasting. One new file that is still open is deleted first, if the claims
and its time of last access show that nobody else has used it. The file system is synced before the command's status is recorded, and the lease is awaited before any child is announced.

**Still open.** The job halts once the command has finished a file or changed an old one. Archives could take those changes back, but a rank that only reads claims nothing. It may have seen the file
and gone on, and would then disagree with the second run, with exit code 0. To rule that out, every look at a file would have to use the job directory.
It also halts for a child of `popen`, `fork` or `posix_spawn`, whose id and output the program has already been given, and in the moment between a command's status and the receipts that follow it.
A child that a signal handler has reaped has no receipt for its end. One could be made only at a point that timing decides, which replay could not find again. None of these was tried.

## Cost

Each command waits once more for the loggers, and writes one small file in the job directory, which is synced if that is on a file server. Its processes write there again at most twice for each file until their first lasting change, and read the board
at each call. This was not measured. A new file's time of last access is set back by a second or two. A process that relies on the mere presence of a file that a command has not finished may find it missing for a moment. The receipt that announces a command has changed.

## Test

`cut_short`, `loose_ends::a_rank_that_fails_while_it_waits_for_a_lease_has_left_no_child_in_doubt`, and `promises/lost-during-a-child`.
