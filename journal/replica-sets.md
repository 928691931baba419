# Replica sets

**Problem.** Each rank writes to any k of a set of up to 2k-1 machines, and recovery needs all but k-1 of
them. The sets must survive any one rack, load machines evenly, and change little, since each change makes
ranks copy their checkpoints.

## Options

An earlier calculation, for 16 random deaths among 512 machines at k = 3, gave the chance of losing some set as
9.8% with a random set per rank, 1.3% with one per machine, and 0.43% with disjoint groups. It assumed sets of
three. Sets of five are unreadable after any three deaths, so our chances are higher, in the same order.

| Option | Outcome |
|---|---|
| A random set per rank or per machine | not built: the most distinct sets |
| Disjoint groups, recomputed from the list of live machines | not built: one loss shifts every later group |
| Disjoint groups at the start, then repair of only the sets that need it | **chosen** |

At the start, racks are interleaved along a line, which is cut into groups of 2k-1. Each member's set is its
group, rotated to begin with itself. The last group takes the remainder and is a ring, so that every machine is
in exactly 2k-1 sets. A repair keeps the live members, and adds the least loaded machine that the racks allow.

## Numbers

512 machines in 16 racks, k = 3, and a spare joining before each loss:

    cargo test -p regrow-control --test rules load_stays -- --nocapture

| Losses | Distinct sets | Most sets that name one machine | Sets changed |
|---|---|---|---|
| 0 | 108 | 5 | |
| 84 | 191 | 6 | 420, or 5 a loss |

Five is the least possible: four partners' sets, and that of the ranks' new machine. The sets do drift apart,
because a spare chooses its own partners when it joins, and keeps them when it takes over ranks. Giving it the
lost machine's set would keep the groups whole. That has not been tried.

## Racks

With three or more racks, no set has more than k-1 members in one. Where that leaves fewer than 2k-1, the set is
shorter. That gives up standing in for a slow logger, and keeps the promise. With very uneven racks, such as 20, 2
and 2, the small racks are in every set and carry more.

Voters are spread round-robin over racks too, but their number stays 2k-1. So with racks of 10, 1 and 1 at k = 3,
three of five voters share a rack, and losing it halts the job. Fewer voters would not survive k-1 failures.
