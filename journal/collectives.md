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
| Barrier | dissemination, log P rounds | | |
| Bcast | binomial tree; the root logs n log P | scatter, then allgather; nobody logs more than 2n | 64 KiB |
| Allreduce, Reduce, Reduce_scatter | whole operands; n log P | halving, then doubling; 2n | 16 KiB |
| Scan, Exscan | doubling; n log P | the same | |
| Allgather(v) | Bruck's, in place; log P rounds, n bytes | the same | |
| Gather(v), Scatter(v) | bundles along a binomial tree | directly; a gather's root hears from 16 at a time | 1 KiB a block |
| Alltoall | Bruck's; log P messages | pairwise, 16 receives at a time | 256 B a block |
| Alltoallv, Alltoallw | pairwise, skipping empty blocks | the same | |

**The thresholds are guesses**, not measured on a cluster. Moving one never changes a result.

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
- Trees are binary. While each round waits for a receipt, a wider one may be faster for short operands. That is untried.
- The checks have run at up to 67 ranks. Only the shape of the binomial tree is tested at 4,096.
