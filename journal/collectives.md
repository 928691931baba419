# Collectives

## The problem

Collectives must give the same bits whatever the timing and placement, replay exactly, and suit 4,096 ranks. Logging
changes their price. Every byte that a rank forwards is logged again, and every round waits for a receipt to be saved.

## They are ordinary messages

Each collective is built from logged sends and from receives that name their source. So recovery knows nothing of
collectives, and no match depends on timing. Nothing uses the placement, which changes when a machine is lost.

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
| Barrier | dissemination to 7 at a time, log8 P rounds | | |
| Bcast | binomial tree; the root logs n log P | scatter, then allgather; nobody logs more than 2n | 64 KiB |
| Allreduce, Reduce, Reduce_scatter | whole operands; n log P | halving, then doubling; 2n | 16 KiB |
| Allreduce | swapped among 8 subtrees at a time, log8 P rounds | as above | 1 KiB |
| Scan, Exscan | doubling; n log P | the same | |
| Allgather(v) | Bruck's, in place; log P rounds, n bytes | the same | |
| Gather(v), Scatter(v) | bundles along a binomial tree | directly; a gather's root hears from 16 at a time | 1 KiB a block |
| Alltoall | Bruck's, 8 ways; log8 P rounds | pairwise, 16 receives at a time | P bytes a block, from 256 to 1,024 |
| Alltoallv, Alltoallw | [likewise](many-peers.md), among more than 64 ranks | pairwise, skipping empty blocks | likewise, block by block |

**Only the thresholds of the allreduce and the all-to-all are measured; the others are guesses.** Moving one never changes a result. These are
microseconds for one allreduce, with protection off: two runs on five real machines of 8 ranks, and the median of three in the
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
algorithms. Halving with the *nearest* partner first gives the very tree that whole operands take: `((0 1) (2 3)) (4 5)`
for six ranks. The price is that shares end up in bit-reversed order, so `Reduce_scatter` needs one more hop.
`tests/programs/mpi/reductions.c` checks the order with an operation that does not commute, and compares the bits.

**Gatherv in a tree.** Only the root knows the lengths, which is why MPICH's is linear: 4,095 partners for one rank, and here
a connection from every machine. A bundle that describes itself needs no lengths, and its size is bounded because long
blocks only leave a marker in it.

## Known weaknesses

- Between the groups of an intercommunicator, gather, scatter and allgather are linear.
- `Comm_split` gathers 8 bytes from every rank on every rank: 32 KiB at 4,096.
- The trees of `Bcast`, `Reduce` and `Scan` are binary. Wider ones are untried.
- The tests run at up to 67 ranks. `bench/programs/patterns.c` has checked the commonest collectives at 4,096.
