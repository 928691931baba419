# A nonblocking collective got the tag of a persistent one

## How it showed

An independent review of commit 7481b8d found it.
With no failure, the 2^31st nonblocking collective on a communicator swapped its data with a persistent collective that was still alive.

## Cause

Both kinds took their tags from one count, which wraps.

## Fix

Nonblocking collectives have positive tags, and persistent ones negative tags. If the persistent count comes round to a request that has not been
freed, the call fails. Skipping the tag would not do, since members free their requests at different times.

## Cost

Persistent collectives have other tags in their envelopes.

## Test

`comm::tags::tests::no_collective_gets_the_tag_of_a_persistent_one_when_the_counts_wrap` in `regrow-mpi`.
An independent review started persistent collectives in different orders on different ranks.
