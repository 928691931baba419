# Packed ranks elected one leader too few

## How it showed

The documents admitted it, and an independent test showed it. Ranks elected a leader for each node by `mkdir` on its own disk. After one loss with no spare, a total was wrong, with code 0.

## Cause

Ranks of two nodes come to share one disk. Only the command `mkdir` left a doubt, and the call did not.

## Fix

At first the call left the doubt too. Now it succeeds for the first rank of each node, though another node's has made the directory (`interpose/src/files/inventory/election.rs`).
One node's ranks may be on several computers, and each could win there. So they take turns by a link in the job directory, and the lists say who was first. That costs a few requests to the file server, which were not measured.

Two nodes' ranks then have one directory between them. If one removes it, the other's `rmdir` would fail and its next election go wrong, so that leaves a doubt.

## Still open

Files that two nodes' ranks name alike halt the job. That needs a view of the disk for each node, and neither way to it was built.

| View | What stands in the way |
|---|---|
| A mount namespace with an overlay | It needs user namespaces, and a rank in one gets no kept code |
| Another name for the later group's file | Listings, the records for a resume, unwatched programs and the user would all see that name |

## Test

The case `suspected/packed-ranks-elect-one-leader-too-few`, and `own_disks::a_mkdir_elects_one_rank_of_each_first_computer_after_they_have_been_parted_and_packed`, which has replaced the test that demanded the doubt.
