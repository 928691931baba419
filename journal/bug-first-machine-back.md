# The first machine to return from a lost rack stored every rank

## How it showed

With three racks, one was lost and came back. Its first machine became a preferred logger and vault of all 120 ranks, and stayed so when the others were back. The median machine had 6.

## Cause

A rack of one machine counted like any other, so every set needed that machine. A set that had enough racks was never looked at again.

## Fix

A machine that is in twice the usual number of sets is the last choice, and sets are moved off one that is in more (`control/src/rules/partners.rs`).
A set that only such a machine could complete stays one short, until another joins. No rack has over k-1 of its members, so any rack can still be lost.
Only where all racks but one are tiny do their machines take more, because nothing else survives the loss of the large one.

## Cost

A rank whose set is one short waits while k-1 of its members are silent, until they have been replaced. Sets change once more as the rack fills. Not measured.

## Test

`no_machine_of_a_returning_rack_becomes_everyones_replica_and_any_rack_can_be_lost_meanwhile` in `crates/control/tests/rules/placing.rs`.
