# Packed ranks elected one leader too few

## How it showed

The documents admitted it, and an independent test showed it. Ranks elected a leader for each node by `mkdir` on its own disk. After one loss with no spare, a total was wrong, with code 0.

## Cause

Ranks of two nodes come to share one disk. Only the command `mkdir` left a doubt, and the call did not.

## Fix

The call leaves the doubt too, in any process but `mkdir -p` and the usual copying tools. So does a program that ignores the result, since its calls are the same.
The right answer needs a view of the disk for each node's ranks. To feign success would not do, since one node's ranks may be on several computers, and each could win there. Neither was built.

## Test

`own_disks::a_mkdir_that_would_elect_one_rank_for_two_computers_leaves_a_doubt`. `tests/cases/suspected/packed-ranks-elect-one-leader-too-few` is expected to fail.
