# Replay filled a buffer before the send that asks for its message

## How it showed

An independent test of messages posted a receive, read the old contents of its buffer, and only then asked for the message. MPI forbids that, but it works under any MPI. After one loss the sum was wrong, with code 0.

## Cause

To [save a copy](replay-buffers-posted-receives.md), replay put a message in its buffer as soon as it came.

## Fix

It now does so only if the message's size, times the most receives that have been open, is over the 8 MiB that unexpected messages may take.

## Still open

Beyond that size the program's error still gives a wrong answer. A forecast does not say when its message came, so replay cannot tell one that came before a send from one that came after it.

## Test

`replaying::replay_fills_no_buffer_before_the_send_that_asks_for_its_message`.
