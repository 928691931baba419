# A rank told others which message came first before that was saved

## How it showed

An independent test paused three of five loggers. A rank went on telling another, some 550 times a second, whose message `MPI_Waitany`, `MPI_Test` or `MPI_Iprobe` had found first.
When both ranks were then lost, the replay told another order.

## Cause

The outcomes of polls and of choices among requests counted as observations, and so were [carried](../carrying.md) with the next message and did not hold it.
But they say in which order messages were received, and nothing may leave that depends on an unsaved receipt.

## Fix

The engine no longer lets a caller say that its outcome may be carried. Only a glance at a clock is (`protocol/src/rank/engine/readings.rs`). A poll that found nothing holds the next send too.

A send that follows a poll, or a choice that was not forecast, now waits for a round trip to the loggers. [Performance](../../docs/performance.md) has the figures.

## Still open

Readings of clocks are still carried, unless the job has `--receipts loggers`. `promises/sent-before-saved` is expected to fail.

## Test

`record/sends-before-the-order-of-delivery-is-saved`. The simulator's checker `saved` lets only readings be carried, and catches the deliberate bugs `CarryChoices` and `CarryMisses`.
