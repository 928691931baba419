# A parted rank read a stale mapping

## How it showed

An independent test of programs and files found it. One rank wrote a file that its neighbour had mapped. After a recovery they were on two machines, and the job ended with 0 and old values.

## Cause

An NFS client never asks about a page that is mapped, and pages were dropped only as a mapping was made.

## Fix

Whenever the rank may have been told of a change, it asks the server about each unprotected file that it has mapped for reading, and drops the pages of one that may have changed. That is a round trip for each such file in each wait or poll.

## Test

`tests/cases/check build nfs/parted-rank-reads-a-stale-mapping-on-nfs`
