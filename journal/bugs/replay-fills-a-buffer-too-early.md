# Replay filled a buffer before the send that asks for its message

## How it showed

An independent test of messages posted a receive, read the old contents of its buffer, and only then asked for the message. MPI forbids that, but it works under any MPI. After one loss the sum was wrong, with code 0.

## Cause

To [save a copy](replay-buffers-posted-receives.md), replay put a message in its buffer as soon as it came.

## Fix

It now does so only if the message's size, times the most receives that have been open, is over the 8 MiB that unexpected messages may take.

That left larger messages wrong. A forecast does not say when its message came, so replay cannot tell one that came before a send from one that came after it.
But a stream keeps its order. If a call cannot end without more of a source's stream, a predecessor that ended it had all that came before, and so had it in those buffers.
If no predecessor ended it, the source has sent those messages without anything that the rank does later. Either way they may go to their buffers then.

So such a message is given its receive as before, but its bytes are kept back until the rank waits for that source (`protocol/src/rank/mailbox/destinations.rs`).
Meanwhile they count as unexpected, so the source is throttled and the rest stays in its log. Which receive gets which message does not change.

## Cost

Replay copies the start of each such message once more, and may take up to 32 MiB more. Sources that send long messages at once are taken one after another, beyond the first 8 MiB.

## Still open

A throttle yields to a source whose log is full, and to one that owes the acknowledgement of a synchronous send. Beyond 32 MiB the bytes then go to their buffers.
To keep them all back would bring back the [lack of memory](replay-buffers-posted-receives.md) for programs that keep MPI's rules.

## Tests

In `replaying`: `replay_fills_no_buffer_before_the_send_that_asks_for_its_message` and `replay_fills_no_large_buffer_before_the_send_that_asks_for_its_message`.
`memory` in the engine's tests has the throttle, the bound and the expected failure.
