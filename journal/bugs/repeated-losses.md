# The summary counted repeated losses once

## How it showed

An independent check of the promises found it.
A job in which machines were lost 74 times, each within the recovery from the last, ended with "1 failure (9 machines lost)".

## Cause

Failures that overlap are one, and its machines and crashed ranks were counted by their names.

## Fix

A failure also counts each loss and each crash, and the summary and the report add those up.

## Cost

None.

## Test

`what_fails_again_within_one_recovery_counts_again` in `crates/cli/src/words/timeline/summary.rs`.
An independent review read the change, and found no fault in it.
