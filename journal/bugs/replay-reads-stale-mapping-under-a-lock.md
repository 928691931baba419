# Replay read a stale mapping under a lock

## How it showed

Found by an independent test of files. A rank read through a small mapping what another had written under the same lock. Its replay saw the older bytes.

## Cause

Taking a lock did not count as learning something, so no look at the mappings followed.

## Fix

It does now.

## Test

`tests/cases/check build files/replay-reads-stale-mapping-under-a-lock`.
