# A poll blocked after a restart or a resume

## How it showed

An independent review of commit 7481b8d found it.
A rank called `MPI_Iprobe` in every step, for news from a rank that was computing or asleep. Once both had been restarted, the probe
blocked until the other came back to MPI, and the whole job stood still.

## Cause

The poll was forecast to succeed, because another poll had succeeded since it last missed. Replay follows a forecast until the source
says that it was in vain, and a source that is itself in replay cannot say so.

## Fix

No poll is forecast any more, so a successor breaks new ground at the first that has no receipt. A resumed rank
[starts on new ground](clock-stands-still.md), where it neither follows forecasts nor keeps others waiting for an answer.

At first only polls that had missed the last time, or had never been made, were left out. Any other still waited until its source's replay had sent the message or ended,
since nothing else can show that the predecessor's did not succeed. A wildcard receive or `MPI_Waitany`, which may block anyway, can still be delayed in that way.
To take the other message at once would be wrong if the predecessor had got the forecast one and acted on it. The only cure is to forecast neither, and then each of them would hold the next send for a receipt.

## Cost

Each poll that succeeds makes a receipt, which holds the next send. Before [loops of polls](../forecasts.md#loops-of-polls) were forecast, a step of `testall` took 516 us against 155 to 354,
and one of `testany` or `testsome` some five times as long. That is to be expected again, and was not measured anew. The receipt for a forecast poll that missed is gone.

## Test

`a_poll_that_missed_the_last_time_does_not_wait_for_its_source_after_a_restart`, in `crates/protocol/tests/engine`.
An independent review added `a_poll_that_was_never_made_before_does_not_wait_for_its_source_after_a_restart`, which now passes.
So does `a_poll_that_succeeded_before_the_checkpoint_does_not_block_in_the_successor`. That test had restarted the rank from its beginning, where the first poll has to succeed again, and now restores the checkpoint. The tests of polls that hold out went with that code.
Another review saw the changed test fail without the fix, and killed ranks that looped on `MPI_Iprobe`, `MPI_Test` and a clock.
`a_restarted_rank_that_waits_for_any_request_takes_the_one_that_is_complete` and the test after it show that delay, and are expected to fail.
