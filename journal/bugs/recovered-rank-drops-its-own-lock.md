# Regrow's look at a file dropped the program's lock

## How it showed

Found by an independent test of files, stdin and commands. A successor took its `lockf` lock again, looked for an append in doubt, and then wrote with no lock. An outsider's line landed inside its block.

## Cause

The search opened and closed the file. Each of some twenty such places had to remember to renew the locks.

## Fix

That search, and reads of a file that is open for writing only, run on a thread with its own table of descriptors, where a close drops nothing. After any other opening the locks are renewed as the session ends, and the job halts if another process has taken one (`interpose/src/files/reopening.rs`).

## Test

`tests/cases/files/recovered-rank-drops-its-own-lock`.
