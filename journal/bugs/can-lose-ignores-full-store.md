# `can_lose` counted a store that takes no copy

## How it showed

An independent test of checkpoints filled one of five stores. `status` said that two machines might fail, and two losses halted the job. A store that gave `EIO`, or hung in writes, was not even named.

## Cause

The rule counted live machines. Only three kinds of error put a store out of use, and only reads were watched for a hang.

## Fix

Any failed write, any write that has hung for 30 s, and a failed trial put a store out of use (`vault/src/fullness.rs`). `can_lose` and drains count the stores that are in use.
One test had waited for the untrue 2, and now demands 1.

## Tests

`checkpoints/can-lose-ignores-full-store`, `a_store_that_hangs_on_writes_is_reported_and_does_not_count` and `a_machine_whose_store_takes_no_copy_is_none_to_spare`.
