# The first machine to return from a lost rack stored every rank

## How it showed

An independent review of commit 7481b8d found it.
With three racks, one was lost and came back. Its first machine became a preferred logger and vault of all 120 ranks, and stayed so when the others were back. The median machine had 6.

## Cause

A rack of one machine counted like any other, so every set needed that machine. A set that had enough racks was never looked at again.

## Fix

A machine that is in twice the usual number of sets is the last choice, and sets are moved off one that is in more (`control/src/rules/partners.rs`).
Where a set cannot do without such a machine, it comes last. It then only stands in: it gets receipts in batches, which nobody waits for, and a checkpoint only if other stores fail.
Only where all racks but one are tiny are their machines preferred by more, because nothing else survives the loss of the large one.

At first such a set stayed one member short. An independent review found that this lost no data, but that with k = 2 and racks of 6, 6 and 1, one broken store then halted the job.

## Cost

Until its rack has enough machines, the first to return is a stand-in for nearly every rank, and so is connected to their machines. Sets change once more as the rack fills. Not measured.

## Test

`no_machine_of_a_returning_rack_becomes_everyones_replica_and_any_rack_can_be_lost_meanwhile` and the next in `crates/control/tests/rules/placing.rs`.
A second review added `nor_does_the_first_machine_back_stand_in_for_everyone`, which is expected to fail: that cost is **still open**, since the only cure that was tried left sets short.
There is no other. Two racks can hold only 2k-2 members of a set that outlasts the loss of either, so every whole set that does needs a machine of the third.
