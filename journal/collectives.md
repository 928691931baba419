# Collectives

## The problem

Collectives must give the same bits whatever the timing and placement, replay exactly, and suit 4,096 ranks. Logging
changes their price. Every byte that a rank forwards is logged again, and every round waits for a receipt to be saved.

## They are ordinary messages

Each collective is built from logged sends and from receives that name their source. So recovery knows nothing of
collectives, and no match depends on timing. A replay must make the same sends wherever it runs, so they use only the
job's *first* placement. That is in the job's description, and a resume keeps it. After ranks have moved it may cost time, but never a result.

## One body for the blocking, nonblocking and persistent forms

| Option | |
|---|---|
| Write each algorithm twice | Twice the code, and two orders of reduction to keep the same |
| A schedule: a list of sends, receives and copies, as MPICH's nonblocking collectives have | A gather cannot look at what arrived before choosing its next step. `Comm_idup` needs a special step |
| `async fn`, with no executor (chosen) | The compiler makes the schedule. The blocking form polls it on the stack, and the nonblocking one boxes it |

A background collective advances only inside a call of the program's, when a recorded `wait_any` or `test_any` says so.
Replay therefore takes each step at the same point. With nothing in the background, waiting records no choice.

## Algorithms

For P ranks and n bytes. The rounds and bytes are calculated.

| Collective | Short | Long | Changes at |
|---|---|---|---|
| Barrier | [by levels](#the-shape-of-the-machines), 8 groups at a time | | |
| Bcast | by levels; one copy to every 8 ranks of a machine | shares, level by level, so each byte reaches a machine once; nobody logs much more than 2n | 64 KiB |
| Reduce | by levels, towards the root | shares, level by level; 2n | 16 KiB |
| Allreduce, Reduce_scatter | by levels, with whole operands | likewise | 1 KiB |
| Scan, Exscan | doubling; n log P | the same | |
| Allgather(v) | Bruck's, in place; log P rounds, n bytes | like a long Bcast, if there are several machines | 64 KiB, and 4 KiB a block |
| Gather(v), Scatter(v) | bundles along a binomial tree | directly; a gather's root hears from 16 at a time | 1 KiB a block |
| Alltoall | Bruck's, 8 ways; log8 P rounds | pairwise, 16 receives at a time | P bytes a block, from 256 to 1,024 |
| Alltoallv, Alltoallw | [likewise](many-peers.md), among more than 64 ranks | pairwise, skipping empty blocks | likewise, block by block |

**Only the threshold of the all-to-all is measured; the others are guesses.** Moving one never changes a result. These are
microseconds for one allreduce before it followed the machines, with protection off: two runs on five real machines of 8 ranks, and the median of three in the
desk shape.

| | 8 B, real | 1 KiB, real | 8 KiB, real | 64 KiB, real | 8 B, desk | 1 KiB, desk | 64 KiB, desk |
|---|---|---|---|---|--:|--:|--:|
| binary tree, halving from 16 KiB | 2727 2645 | 2709 2911 | 4258 4461 | 6962 6797 | 109 | 136 | 507 |
| 4 at a time | 2645 3909 | 3644 4358 | | | 109 | 150 | |
| **8 at a time** | 1961 3597 | 2371 2953 | | | 113 | 168 | |
| 8 at a time up to 8 KiB, and no halving at 64 KiB | 2246 2114 | 2190 2234 | 4318 4188 | 18645 18868 | | | |
| MPICH; Open MPI on the desk | 2908 3337 | 10300 11275 | 9749 12471 | 12433 14753 | 82 | 84 | 327 |

A wide round wins about a fifth on a slow network, in three runs of four, and on one computer it wins nothing. It computes the
same tree, so the bits are the same. The barrier was widened by analogy, and not timed.

**One order of reduction.** The usual long allreduce halves with the farthest partner first, and the usual reduce rotates
its tree to the root. Then the bits depend on the count and the root, and operations that do not commute need other
algorithms. Here every algorithm computes one tree: `((0 1) (2 3)) (4 5)` for six ranks.
The price is that shares end up out of rank order, so `Reduce_scatter` needs one more hop.
`tests/programs/mpi/reductions.c` checks the order with an operation that does not commute, and compares the bits.

**Gatherv in a tree.** Only the root knows the lengths, which is why MPICH's is linear: 4,095 partners for one rank, and here
a connection from every machine. A bundle that describes itself needs no lengths, and its size is bounded because long
blocks only leave a marker in it.

## The shape of the machines

A write to another machine costs some microseconds of a core, however many messages it carries, and a message within a machine far less.
So `collective/hierarchy.rs` groups consecutive members, 8 at a time: first within a machine, and then whole machines. A machine
of 6 is no subtree of the order of reduction. It therefore passes on one value for each of the largest subtrees within it, and the bits are as before.

These are calculated, for an allreduce on 5 machines of 4.

| Option | Rounds on the network | Writes by the busiest rank |
|---|--:|--:|
| Short: subtrees of 8 seats, whatever the machines (before) | 2 | 3 or 4 |
| Short: a leader for each machine | 1 | 4 |
| **Short: each rank writes to one other machine, for all ranks there** | 1 | 1 |
| Long: halving and doubling (before); the busiest rank sends 3n | 6 | 6 |
| **Long: a share for each rank of a machine, cut again among the machines; each sends 1.9n** | 2 | 8 |
| **Up to about 64 KiB: the same, but every machine works out the whole result** | 1 | 4 |

## Segments

A send that does not fit in its lane is left to the daemon as soon as it returns, since the program might then compute for an hour.
So the daemons copied and checked much of every long reduction. Within a machine, shares now go 64 KiB at a time (`Link::exchange`).

These are CPU seconds of all the daemons' event loops, from `perf record`, for 200 allreduces of 4 MiB on 8 ranks with `--log-memory 256M`.
The computer was overloaded, so the elapsed times meant nothing. The ranks' own copying changed by less than the noise.

| | 2 machines of 4 | 4 machines of 2 |
|---|---|---|
| whole shares | 3.0, 3.3 | 3.8, 4.0 |
| **segments within a machine** | 1.6, 2.2 | 2.9, 2.8 |

Wide rings and loans have since made such short segments a cost, so they [are now 512 KiB](long-messages.md#what-was-changed).

Segments between machines too were built first, and did about as well on loopback. But they allow only 64 KiB on its way to each member,
which by calculation would leave a real link idle for half the time or more.

What remains is mostly the log. In a short run its pages are all touched for the first time, and an allreduce of 64 KiB or more took
two to ten times as long as under Open MPI, on that overloaded computer. Once the log was warm, clearing scratch memory and combining were an eighth to a fifth
of a rank's work on the bytes, and the rest was copies and checksums.

## Indexed datatypes

A datatype with a block for each cell of a mesh took 20 times MPICH's time to make, since its constructor kept a whole shape for each block. Blocks of one length are now one list of places,
which packing walks in a tight loop, and other blocks are joined one by one. Making, packing and freeing five types of two million blocks took 147 and 344 ms on a busy computer, against MPICH's 419 and 315.
The process had 149 MiB, against 138.

## Known weaknesses

- Only members that are consecutive in a communicator count as sharing a machine. One that interleaves machines gains nothing.
- What a member sends to several others is logged once for each.
- `Scan`, `Alltoall`, gathers and a short `Allgather` do not follow the machines.
- Between the groups of an intercommunicator, gather, scatter and allgather are linear.
- `Comm_split` gathers 8 bytes from every rank on every rank: 32 KiB at 4,096.
- The tests run at up to 67 ranks. `bench/programs/patterns.c` has checked the commonest collectives at 4,096.
