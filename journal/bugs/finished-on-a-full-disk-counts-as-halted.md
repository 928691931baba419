# A job that finished on a full disk counted as halted

## How it showed

An independent test of the operator's tools found it. `regrow run` gave 0, `status` said halted, and a resume set the result aside.

## Cause

An exit record takes room, and the failure to write one was only logged.

## Fix

Each leg begins with an empty file, `end-mark`. Whoever cannot write the record of a finish renames that, which takes neither a block nor an inode. The console says that it could note no more.

## Test

`tests/cases/check build operator/finished-on-a-full-disk-counts-as-halted`.
