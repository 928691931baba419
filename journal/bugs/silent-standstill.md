# A recovery that stood still said `running`, and nothing more

## How it showed

An independent review of commit 7481b8d and an independent check of the promises both found it.
While a restarted rank [read its tail for ever](tail-read-for-ever.md), `regrow status` said `running`, and the events said that the rank had caught up.

## Cause

The rank [counted as caught up too early](stop-after-a-recovery.md), and nothing watched how long it waited.

## Fix

The job says `recovering` until the rank's receivers have answered and its replay has reached them. A rank that has not caught up, and has waited 30 s for one thing, gives a warning that names it (`machine/standstill.rs`):
its checkpoint or its receipts and the machines that should deliver them, its loggers, a receiver's answer, its own store, or a message. A wait for a rank that is recovering too is left to that rank to explain.
These warnings have a limit of their own, so that they crowd out no others.

## Cost

It was not measured. It halts nothing: the deadlines for machines, fetches and disks do that.

## Test

`a_recovery_that_stands_still_says_what_it_waits_for` and `a_replay_that_stands_still_says_what_it_waits_for` in `crates/protocol/tests/machine/restarts.rs`.
