# A resume returns to a lost machine that was drained

## Found

By an independent test of the operator's commands. A machine fails and is drained, and another joins. After a stop, a plain resume gives ranks to the drained one, and leaves out the one that joined.

## Cause

By reading, `undrained` in `crates/cli/src/commands/resume` leaves out only machines whose drain is done. That of a lost machine stays at an earlier stage.

## Open

There was no time to fix it.

## Test

`operator/resume-returns-to-a-lost-machine-that-was-drained` is expected to fail.
