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

## Racks that nobody has named

**Problem.** Without a topology each machine was a rack of its own, and the line was the racks' names in alphabetical order. So a group was nine neighbours, and the
first voters were the first five machines. An independent test lost three neighbours of 15 machines, which halted the job, while three that lay apart did not. Four nodes in one chassis are common.

| Option | Outcome |
|---|---|
| Give presumed names to stretches of the list, and treat those as racks | not built. Carried receipts would travel until they had left a stretch, which [costs bytes](carrying.md#bytes), and `status`, `drain` and `kill --rack` would show racks that nobody had named |
| Order machines by their names | not built. It would place newcomers too, but a hosts file's order is the user's own statement |
| Deal the list into the groups like cards, rack after rack | **chosen.** One rule serves named racks, unnamed ones, and a cluster under one switch |

With n machines and sets of nine there are n/9 groups, so the members of a set are n/9 apart, and a stretch of twice that has at most two. A group that is larger than a set is a ring,
of which a set takes evenly spaced members. The first voters are n/5 apart, from 15 machines on.

| Machines | 15 | 18 | 26 | 40 | 64 | 130 |
|---|--:|--:|--:|--:|--:|--:|
| Neighbours that can be lost at once, anywhere in the list | 3 | 4 | 4 | 8 | 14 | 28 |
| The same after 84 losses and returns | | | | 4 | | 14 |

    cargo test -p regrow-control --test rules places::

A repair keeps any k members out of one stretch of n/9 machines, or of four, even if that takes a machine with more load. At first it only chose newcomers so. But when 20 machines lost a chassis, the 16 that were left
had no such choice, and the crowded sets stayed after the four had returned, so a second chassis halted the job. Crowding is now a flaw that every later repair mends.
An independent test then halted 18 machines at their third chassis. With 18 to 20 the members that a repair keeps can leave no room for a ninth: 17 of 18 series of eight losses got there, and none with 21 to 47 machines.
Such a set is now drawn from its first group again. While machines are missing, a list under 24 can still be too short, so the manual promises that many live ones.
A machine that returns under its name has its old place, and one with a new name is near none.
Places choose only among candidates for a vote, and never oust a voter: nearness is not transitive, so a greedy choice might then never settle.

**What is left.** Under 18 machines a set has over half of them, and a chassis halts the job. Narrower sets would mend that, for a quarter more bytes in the stores.

### Presuming a chassis

Spread sets were not enough. A carried receipt counted as safe on three machines of one chassis, and a checkpoint could lean on a chain within one. So the job waited `--wait-for-machines` for a lost chassis, and might then halt.

| Option | Outcome |
|---|---|
| Presume that places 0 to 3 are a rack, and 4 to 7, and so on | not built. One head node at the top of the list shifts every chassis |
| Two such grids, two places apart | not built. Places 1 to 4 are in neither |
| **Any four neighbours** | chosen. Nearness is then not transitive, so no rack's name can stand for it |

A holder's short name is now its place, and a receipt is safe once its holders span five places. An entry still names only k-2 holders, so it keeps the farthest. The frame is no longer.
For a leaning checkpoint, a hop to a near machine counts as one within the rack, and the rack has four machines and any that were lost from those places. That covers more paths than need be, and never fewer.
Nothing is presumed if the list is under 18 machines or too short to spread the sets, or if at the start three racks are named and one has two machines.

The simulator's checker demands the five places by itself, and catches `ignore-chassis`. At first it also demanded them of k loggers, where sets were too crowded for that. The job waits for such a chassis. The rule for leaning checkpoints is argued from the model of racks, and was not searched with overlapping ones.
