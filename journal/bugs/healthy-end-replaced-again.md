# The healthy end of a bad link was replaced again and again

## How it showed

An independent review of commit 7481b8d found it.
A machine with one busy link lost its large packets. The other end was replaced, and then so was the machine that had taken over its ranks.

## Cause

Between two ends with equally many bad links, the one with fewer ranks or the lesser id went.

## Fix

An end that was spared earlier in the same trouble goes first (`control/src/rules/links.rs`). The first choice is still blind, since one link does not show which end is at fault.

## Cost

The ledger has one more field.

## Test

`the_end_that_was_spared_is_lost_if_the_trouble_stays_with_it` in `crates/control/tests/rules/losses.rs`.
An independent review read it.
