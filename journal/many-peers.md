# A rank with thousands of peers

## The problem

A halo has eight streams for each rank. A gather gives one rank 4,095, and an all-to-all gives every rank that many: 32,768 each
way on one daemon. Whatever is small for each stream, or done for each in every tick, then decides what the daemon costs.
[Limits](../docs/sizing.md#many-peers) has the bounds that came out of this.

Every figure here is from one shared computer of 32 cores, with load averages in the hundreds, so trust the counts more than
the times. *Before* is d6d0c6b. Memory is of the greediest process, in MiB.

    build/bin/mpicc -O2 bench/programs/patterns.c -o patterns
    bench/footprint build/bin/regrow run -n 1024 --machines 128 --checkpoint-every 1h --failure-timeout 20s -- \
        ./patterns ring:8:140 byhand:64 ring:8:180

## What one all-to-all left behind

That command is a quiet ring, 64 bytes from each rank to each by hand, and the ring again. One run of each:

| | The first ring | The second, before | The second, now |
|---|--:|--:|--:|
| a daemon's share of a core, in three samples | 1.5% | 4.9, 4.1, 5.4% | 2.1, 1.6, 2.8% |
| a rank's shared memory | 0.1 | 4.2 | 0.3 |
| a daemon's memory | 2.1 | 14.8 | 15.1 |
| the whole job's memory | 3,500 | 9,802 | 5,961 |
| offers and wants, MB in all | | 190 | 125 |

**Scans.** Each tick looked at every stream twice, for reminders. Now a stream is listed while it is unsettled, sums are kept as they
change, and streams are looked over only for a roster that ends a round. At most 128 streams a tick are reminded, and 256 receivers at
a time asked for a notice: when thousands are unanswered, the answers are on their way.

**Pages.** Each destination began a page of its own. That touched 4 KiB at once, and in time the whole 64 KiB, for good: 256 MiB
for each of 4,096 ranks (calculated). One common page for all small streams would need an index entry for each message, as large as
the message. So a stream gets *runs* of doubling length from a common page, until it has earned whole pages (`shm/src/runs.rs`).
A capture starts all runs afresh, so that a stream that has fallen silent pins nothing.

**Connections** were never closed, and each costs two keep-alive packets every 2 s. A bare close looks like a death, and loses what
crosses it, so both ends say goodbye first (`transport/src/mesh/parting.rs`). With checkpoints every 8 s and a machine killed after the
all-to-all, the most sockets went from 160 to 24, and a daemon's share of a core back to between 1.3 and 1.9%. The wait is two checkpoint
intervals, because the tree of a round is used only once in each. The last 16 are kept, so nothing changes in a small job.

**Not reclaimed:** a stream's positions stay for the life of the job, since either end may be restarted and ask. A daemon grew by
12.8 MiB for 8,192 streams each way and by 26.8 for 16,384: 1.7 KiB for a pair. With checkpoints, and 15 exchanges, it was 3.3 KiB.

## Windows

A receiver's sources share 8 MiB of windows. The count of those that shared it never fell, so after one gather rank 0 had
4 KiB for its halos too, for ever: a round trip for each 4 KiB.

| Option | |
|---|---|
| The receiver forgets a quiet source | Unbounded: each source in turn gets 4 MiB, keeps it, and all then use it at once |
| and the sender lets an unused window lapse (3eb89ef) | Still unbounded, which was found by reasoning after it had landed. Sources that come one by one while the rank waits for another each leave 4 MiB unmatched |
| and a throttled source keeps its share | Bounded, but in a gather all are throttled, and the one that is awaited crawls |
| **and the rank says where the message that it waits for ends** | That much goes straight into the program's buffer, so it needs no share |

`tests/sim/tests/windows.rs` has a story for each row, which fails without that row's rule. With 1 MiB from each of 1,023 ranks on
32 machines, to a rank 0 that starts a second late (`-d 1000 named:1048576 any:1048576`), in three alternating runs:

| | named, s | any source, s | rank 0 | its daemon |
|---|---|---|---|---|
| before | 5.7, 4.9, 5.1 | 6.9, 5.6, 5.5 | 58, 52, 46 | 25, 32, 34 |
| now | 2.3, 2.1, 2.1 | 2.2, 2.2, 2.3 | 66, 62, 64 | 38, 39, 42 |

It holds more than before, because a window now opens at once to what its source has ready.

A wildcard receive also looked at every source that had something unmatched. Unmatched messages are now indexed by arrival. That
was found by reading, and not timed. So was a capture's list of sources, which past about 38,000 (calculated) did not fit in the outbox.

## All-to-all collectives

The best stream is one that is never opened, so short blocks are relayed (`mpi/src/collective/relay.rs`). At 1,024 ranks on 128
machines, seconds for one call, in three alternating runs:

| | Directly | Relayed, 2 ways a round | Relayed, 8 ways |
|---|---|---|---|
| `Alltoall`, 8 B | | 0.09, 0.10, 0.11 | 0.11, 0.15, 0.12 |
| `Alltoall`, 256 B | | 0.30, 0.34, 0.32 | 0.35, 0.33, 0.32 |
| `Alltoall`, 1 KiB, after the first call | 1.84, 1.87, 1.84 | | 0.84, 0.97, 0.94 |
| `Alltoallv`, up to 64 B | 2.21, 2.41, 2.24 | | 0.13, 0.11, 0.09 |

Eight ways win nothing here, and lose a little at 8 B. They were kept for what one computer cannot show: 4 rounds in place of 12 at
4,096 ranks, and each block logged 3.5 times in place of 6 (calculated). Relaying 1 KiB sends 2.6 times the bytes and raises a rank from
3.5 to 11 MiB, while a daemon falls from 32 to 9.5 MiB, and from 150 sockets to 53. Longer blocks were not tried. Sorting the
blocks in buffers that serve every round (75add75) only brought the rank to 9 MiB, and was slower at 8 B in two runs of three.

In `Alltoallv` nobody knows whether others have short blocks, so among more than 64 ranks a sparse exchange now pays for a
barrier. That was not timed, and 64 is a guess.

With 8 ranks on each, the machines that the busiest one talks to (calculated from the algorithms):

| Ranks | 64 | 256 | 1,024 | 4,096 | 4,400 | 8,000 | 80,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| a short `Allreduce` | 7 | 10 | 15 | 21 | 27 | 29 | 35 |
| `Barrier`, or a relay | 7 | 17 | 29 | 35 | 44 | 44 | 60 |

## 4,096 ranks on 512 daemons

One run, with no checkpoint, since this computer has too few process ids for the threads of a round. In it rank 0 starts half a second
late for the first four rows. The times are of 32 cores doing the work of 512.

| | Seconds |
|---|---|
| ten messages of 8 B from each: named, any source | 0.6, 1.7 |
| 64 KiB from each: named, any source | 2.2, 1.2 |
| 1 MiB from each, named | 5.0 |
| `Gather` of 512 B, `Gatherv` of up to 16 KiB | 0.5, 1.4 |
| three lines printed by each | 0.3 |
| `Alltoall` of 8 B, `Alltoallv` of up to 64 B | 1.2, 1.0 |

Rank 0 peaked at 85 MiB, and its daemon at 113 MiB and 602 descriptors, with 4 GiB waiting to be received. The all-to-all by hand did not
fit in this computer at that size. At 2,048 ranks on 256 daemons it took 2.9 s, and a daemon 29 MiB and 347 descriptors.

## The price for a small job

None could be told from the noise. The yardstick with `-b 64 -s 60000`, 8 ranks and their daemon on one core, took 4.7 to 7.2 s of user
time before (median 5.7) and 4.8 to 6.0 s after (5.2), in five alternating runs. A profile puts the new bookkeeping near 1% of that.

## The bounds, as built

| For each | Takes | At 4,096 ranks, 8 to a machine, all talking to all (calculated) |
|---|---|---|
| peer of a rank, in its daemon | 2 to 3.5 KiB, for the rest of the job | up to 110 MiB a daemon |
| peer of a rank, in the rank and its checkpoints | about 1 KiB, likewise | 4 MiB a rank |
| destination, in the sender log | up to twice what was sent, and at most one page more; within `--log-memory` | |
| source, sent ahead of its receiver | 4 KiB, or 8 MiB over the number of ranks if that is more, up to 256 KiB. The n-th source that is busy at once may have 8 MiB / n, up to 4 MiB | under 90 MiB a receiver |
| machine that a daemon talks to | one descriptor; up to 32 KiB of buffers when idle, and 256 KiB and what the windows allow when busy | 511 descriptors |

- What is sent ahead waits in the receiver's daemon while the rank computes, and in the rank, beyond 8 MiB of other unexpected messages,
  while it waits for something else. The rest stays in the senders' logs.
- A connection that has been idle for twice `--checkpoint-every` (at least 10 s, and 2 minutes at most or if that is not given) is closed, until 16 are left.
- A rank has at most 32 lanes in and 13 out. For each of its receivers a lane takes 1.25 MiB of address space, and 256 KiB of memory. With long messages that rises to 1.5 MiB.

## Descriptors and collectives, as built

A daemon raises `ulimit -n` to the hard limit, and refuses to start with under 1,024. Allow one descriptor for each machine, twelve for each rank that it has or may take over, and 200 more. `regrow doctor` checks that.
Lanes take up to 38 more for each rank, but only of what is left over.

Collectives with short blocks use a number of peers that grows with the logarithm of the job. Short is up to 1 KiB in a gather or a scatter, and in an all-to-all as many bytes as there are ranks, from 256 to 1,024.
An all-to-all of longer blocks, on an intercommunicator or written by hand **connects every machine to every other**, and the network must bear that.
