# A script or a child on a paused machine changed files after it was replaced

## How it showed

An independent review of commit 7481b8d found it.
A machine was paused in a wrapper or in a command, and woke after it had been replaced. `> out` then emptied the finished output, or a line was
appended a second time, and the job exited with 0.

## Cause

Scripts and children never looked at a lease, so the window was as long as they ran.

## Fix

The daemon puts each lease on the board, and renews it when a process asks there. A watched process waits for it before each call that may change a
file. Such a request does not join the rank's queue, since these processes make no receipts. One whose daemon has gone ends itself.

The gap between the look at the lease and the call is [another bug](paused-before-a-call.md).

## Cost

A change by a script or a child waits for the daemon's next tick and for the loggers, up to about 0.1 s, if no lease is in force. The first change by
a script that runs again waits 2.5 s for its predecessor's lease. Each of their diverted calls reads the board twice more. It was not measured.

## Test

`loose_ends::a_script_changes_no_file_without_a_lease` and `loose_ends::a_child_changes_no_file_without_a_lease`.

An independent review had scripts and children write after the program's end, and after the job's. It found that [a limit on the size of files](board-under-a-size-limit.md) killed them.
