# The launcher never exited while a store hung

## How it showed

An independent test froze the store of a daemon on the launcher's computer. The job finished, and `regrow run` stayed until the thaw.

## Cause

No signal ends a process that is inside a frozen file system, and after its last `SIGKILL` the launcher waited with no limit.

## Fix

That wait has the same limit as those before it (`cli/src/launch/daemons.rs`). The daemon goes when its disk wakes.

## Test

`checkpoints/run-never-ends-with-a-hung-store`.
