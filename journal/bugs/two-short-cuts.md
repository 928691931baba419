# Two short cuts of one link cost a machine

## How it showed

An independent review of commit 7481b8d and an independent check of the promises both found it.
A link was down for 4 s, worked for 8 s, and was down for 4 s. One of its ends was replaced, which a single cut of 8 s does not bring about.

## Cause

Failures less than 15 s apart counted as one unbroken run, whatever got through between them.

## Fix

After a failure, the next connection to that peer is tried with a frame of 64 KiB, which the peer ignores. The run ends once that has been acknowledged and a frame has come back (`node/src/links.rs`).
Traffic alone is not enough: a link that loses only large packets carries short frames between its failures, and must still be reported.

## Cost

64 KiB for each connection that follows a failure. A link that cannot carry that much now stays bad after a failure, even if the job sends nothing so long.

## Test

`faults::network::a_link_that_works_between_two_short_cuts_costs_no_machine`. The tests before it hold the links that must still be reported.
An independent review ran the case again, with the audit's resets and cuts.
