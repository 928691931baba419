# A drain gave up surviving a rack's loss, and said nothing

## How it showed

An independent test drained racks of 3, 3 and 3 machines to 3, 1 and 1, with no `--force`. The loss of the first rack then halted the job.

## Cause

A drain counted the racks that would be left, and not the machines outside the largest.

## Fix

It needs `--force` if it would take those below k (`shortage` in `control/src/rules/draining.rs`).

## Test

`a_drain_that_leaves_too_few_outside_the_largest_rack_needs_force`.
