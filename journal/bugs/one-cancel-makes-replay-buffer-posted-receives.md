# One cancelled receive made replay copy every posted message

## How it showed

An independent test of the core found it. A rank that used 40% of its limit ran out of memory in replay.

## Cause

A cancelled receive's buffer must stay untouched. The receipt did not name the receive, so no message went straight to any.

## Fix

The receipt has its number.

## Test

`record/one-cancel-makes-replay-buffer-posted-receives`.
