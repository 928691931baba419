# Staging outgrew the memory beside a full store

## How it showed

An independent test of checkpoints filled a store. A rank of 160 MiB and its staging then took 322 MiB of 280.

## Cause

With no room anywhere, staging was allowed what it had resident. That included the end of the last image, beyond the part that had overflowed, so the allowance grew by that much each second.

## Fix

It is allowed no more than it was. The same case now takes 201 MiB at most.

## Tests

`checkpoints/staging-outgrows-memory-on-a-full-store`.
