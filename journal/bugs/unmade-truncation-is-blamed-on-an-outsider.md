# A truncation that was never made was blamed on an outsider

## How it showed

The random histories of `crates/undo` found it. A rank failed just before a truncation, an archive followed, and the file was given another length. A resume from before both refused.

## Cause

The truncation's mark is withdrawn by the next change to the same state of the file, but only within one cut.

## Fix

A roll-back also drops the mark if a later cut's record shows that state.

## Test

`cargo test -p regrow-undo resized_after_a_crash`
