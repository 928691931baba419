# The launcher's lines were taken for a rank's append

## How it showed

Found by an independent test of files, stdin and commands. A rank appended to the log to which `regrow run` printed too. Its successor found a newline in doubt inside Regrow's line about the restart, and left it out, with code 0. Longer output passed for a torn append, and halted the job.

## Cause

A successor takes bytes that no rank claims for its own, and the launcher claimed nothing.

## Fix

A console that appends to a file notes its ranges in the job directory, at most four times a second, on a thread of its own (`undo/src/printed.rs`). A successor waits up to 5 s for a note that covers what it searches.
A claim before each write would have made printing wait for the job directory, also during an outage of that. What a launcher prints in the last quarter of a second before it dies, or through `tee`, still counts as an outsider's.

## Test

`tests/cases/files/append-lost-to-the-launchers-own-line` and `append-beside-the-console-halts`.
