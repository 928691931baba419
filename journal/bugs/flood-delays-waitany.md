# A flood delayed `MPI_Waitany`

## How it showed

An independent review found it by reading. A test of one engine confirms it. In a job the longest delay that was seen is 0.26 s.

## Cause

A `Waitany` that holds out for its forecast took pieces until its inbox was empty. Only then did its driver look at the deadline, or take a checkpoint.

## Fix

It returns to its driver after 256 pieces, as a poll does.

## Cost

None is known. Speed was not measured.

## Test

`a_flood_does_not_keep_a_rank_that_holds_out_from_its_deadline` in `crates/protocol/tests/engine`.
An independent review read it, and found that replay takes the same answers from the same receipts.
