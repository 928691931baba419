# Replay of many posted receives took cubic time

## How it showed

An independent test posted 4,000 receives for one peer, which sent in another order. Replaying 3 s of that took over 5 minutes.

## Cause

Before each match, `in_the_way` tried every posted receive against every unexpected message, to find the earliest receive that had to come first.

## Fix

It goes by the messages, and stops at the first that some earlier receive takes. That is nearly always the very first, so a match costs one pass over the receives, as it did the first time.

## Test

`messages/replay-of-many-receives-is-cubic`.
