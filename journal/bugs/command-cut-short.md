# A failure during a command halted the job

## How it showed

The documents already admitted it, and an independent check of the promises reproduced it.
One machine was lost while its rank waited for `system("sleep 4")` or `system("gzip restart")`, and the job halted. So it did if a restarted rank failed again while it waited for its first lease in order to start a child.

## Cause

The receipts said only that the command had been announced. The wait for the lease, which takes a successor over two seconds, came after that announcement.

## Fix

Each command has a trail, `claims/command-RANK`, which its processes end, under their lease, before they first do something that lasts (`files/trail.rs`). The announcement has the trail's identity, so
a copy of the job directory proves nothing. A successor waits for the old lease to run out, and runs the command again if it had done nothing lasting.
The file system is synced before the command's status is recorded, and the lease is awaited before any child is announced.

A first version also deleted one new file that was still open, if the claims and its time of last access showed no other use. An independent review got a wrong answer with exit code 0 from that: another rank had
opened the file, and read the first run's half after the second had ended. A file that the command had deleted again was not checked for readers at all.
So a call that may make or change a file now ends the trail whatever is there, as do a device, an unknown `ioctl` and `pidfd_open`.

**Mended since, [by a trail](command-that-had-changed-a-file.md).** The job halted once the command has made or changed a file, as `gzip` does at once. Archives could take those changes back, but a rank that only reads claims nothing. It may have seen the file
and gone on, and would then disagree with the second run, with exit code 0. To rule that out, every look at a file would have to use the job directory.
It also halts for a child of `fork`, for [one whose id or output the program has used](child-of-popen-cut-short.md), and in the moment between a command's status and the receipts that follow it.
None of these was tried. A child that libgfortran has reaped [has been dealt with since](command-not-waited-for.md).

## Cost

Each command waits once more for the loggers, and writes one small file in the job directory, which is synced if that is on a file server. Its processes write there once more at their first lasting change, and read the board
at each call. This was not measured. The receipt that announces a command has changed.

## Test

`cut_short`, `loose_ends::a_rank_that_fails_while_it_waits_for_a_lease_has_left_no_child_in_doubt`, and `promises/lost-during-a-child`.
An independent review tried ranks that open or read the command's file, inherited named pipes, two failures in a row, Python, and a script that tees its output.
An independent review killed ranks in commands that had read a file or a pipe as stdin, written through a mapping or taken a session of their own, and woke a paused one. None acted twice.
`a_rank_survives_a_failure_just_after_the_status_of_a_command` is expected to fail. A seccomp filter holds the rank at that moment.
