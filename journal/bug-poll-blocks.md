# A poll blocked after a restart or a resume

## How it showed

A rank called `MPI_Iprobe` in every step, for news from a rank that was computing or asleep. Once both had been restarted, the probe
blocked until the other came back to MPI, and the whole job stood still.

## Cause

The poll was forecast to succeed, because another poll had succeeded since it last missed. Replay follows a forecast until the source
says that it was in vain, and a source that is itself in replay cannot say so.

## Fix

A poll that missed the last time, or has never been made, is not forecast, so a successor breaks new ground there. A resumed rank
[starts on new ground](bug-clock-stands-still.md), where it neither follows forecasts nor keeps others waiting for an answer.

A poll that succeeded the last time is still forecast. If the rank and its source are both restarted, it waits until
the source's replay has sent the message or ended. Nothing else can show that the predecessor's did not succeed. The only other remedy is to forecast no poll, which was not built.

## Cost

Such a poll makes a receipt when it succeeds, and no longer a correction each time that it misses. Each poll searches a list of up to 64, and a loop of more different polls than that is not forecast. Neither was measured.

## Test

`a_poll_that_missed_the_last_time_does_not_wait_for_its_source_after_a_restart`, in `crates/protocol/tests/engine`.
An independent review added `a_poll_that_was_never_made_before_does_not_wait_for_its_source_after_a_restart`, which now passes.
`nor_does_a_poll_that_succeeded_the_last_time` is expected to fail.
