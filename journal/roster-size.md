# What a decision costs each daemon

**Problem.** Every daemon applies every decision, and a round's commit is one, every few seconds. Each copied the whole roster:
4,096 placements with a list apiece, and 512 machines with two strings. A quiet daemon has under 2 MiB of memory of its own.

    MACHINES=512 cargo test --release -p regrow-control --test network keeps_little -- --nocapture

That runs real control planes on a simulated network, with 8 ranks a machine. It counts one's heap, with its view, and times its calls.
The times are from one run each on an overloaded shared computer, with caches that hundreds of daemons take turns in. *Before* is
that test on commit 991e4de.

| Machines | 8 | 512 | 1,000 |
|---|--:|--:|--:|
| Heap while calm, KiB, on the fullest of one rack | 12 | 299 | 593 |
| *before* | 18 | 669 | 1,296 |
| Heap after a rack's loss, KiB, on the fullest | 39 | 533 | 842 |
| *before* | 55 | 1,021 | 1,662 |
| A commit, us, on the median machine | 8 | 73 | 112 |
| *before* | 9 | 516 | 1,092 |
| A rack's loss and repair, ms, on the median machine | 0.4 | 10 | 18 |
| *before* | 0.4 | 49 | 66 |
| 10 s idle, ms, on the busiest | 0.4 | 1.5 | 3.6 |
| *before* | 0.6 | 8.7 | 14.4 |

It is still linear: 0.6 KiB for each other machine, and at 512 machines under a ten-thousandth of a core with a commit each second.

## Options

| | |
|---|---|
| A persistent vector, or chunks behind `Arc` | Not built. Copies would be cheap, but each daemon would still hold 4,096 placements, and send them to the console |
| **Runs of equal neighbours, each behind an `Arc`** | Chosen. A machine's ranks are one run. A commit copies nothing, and a change to a rank 16 bytes a run. Finding a rank is a binary search |

Beside that:

- Past decisions are kept encoded, and the list of founders is dropped at the start.
- The leader looked over all machines for better voters on every tick. It now does so after a decision.
- `can_lose` led the profile of a repair. It now skips each rank's latest set, unless there are suspects.
- The leader spaces its batches by 50 us a machine, not 20. By turns at 512 machines, a rack's repair took 15.6, 9.9 and 11.2 ms
  against 19.0, 14.5 and 14.5.

## The two trees

**The tree of rounds** was the hosts in order of id, so a loss shifted all that followed, and each new edge is a new connection.
Calculated for 512 hosts, over 1,000 draws: one replacement made 81 new edges, and a rack's made 390. The roster now keeps the tree, and
a newcomer takes the empty place, which makes 2 and 62.

**The tree of decisions** followed the list of machines, and passed over empty seats. With racks listed in blocks, the first held its
whole top, and its loss would have left the leader with 232 children (calculated). Racks are now interleaved, and the last machine moves
up into an empty seat.

## At 10,000 machines

Extrapolated: 6 MiB in each daemon, and a millisecond a commit. First to hurt would be the start, at which every founder greets five
voters twice a second, and a rack's repair, in which each daemon searches all machines for each new partner.
