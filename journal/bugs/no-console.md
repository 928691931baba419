# With no console, a rank blocked once its output had filled its log

## How it showed

An independent review of commit 7481b8d found it.
After `regrow run` had been killed, a rank that had printed as much as `--log-spill` waited for good, while `regrow status` said that the job was running.

## Cause

Only a console could let a daemon free output. Without one, output was left in the job directory only at an exit.

## Fix

A daemon also leaves it there when it has no room for more and no console, and then frees it (`Outgoing::make_room`). A later console takes those pieces first.
An archive no longer holds them, so `regrow resume` carries them over with the journal.

At first a machine with only a copy of the job directory did that too, so output that used to wait in the log was missing at the console, and lost with the machine. A daemon now makes room
only if it is alone, or finds another's mark in `started`. A mark holds its own inode number, so one that was copied does not count. With a copy the rank still waits for a console, which is a known issue:
its output could go on only into the checkpoints, without bound.
To leave it in the copy was tried, and lost it with the machine. The only other place is the vaults of other machines, which would need a new kind of deposit, and a way for consoles to fetch it. The wait loses nothing, and `regrow attach` ends it.

## Cost

The job directory keeps such pieces beside the journal, so that output takes twice its room. A console that has only a copy of it reports them missing.
A file system that numbers its inodes anew on each machine counts as not shared. Speed was not measured.

## Test

`output::a_rank_goes_on_without_a_console_when_its_log_is_full_and_can_be_restarted`, and the tests after it.
An independent review killed consoles, ranks and machines just as a piece was left, and the output was whole. It found that a replay is compared with no console too, by the receipts, and that a copy lost output.
