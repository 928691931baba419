# Compression

On real machines a stream gives 46 to 330 MB/s, and checkpoints would write 580 TB to each store in three weeks. On one computer with
no core to spare, [CPU time is the limit](storing-checkpoints.md#full-cores) instead, and the halo benchmark's state is noise. So
compression has to save bytes where it can, and cost nothing where it cannot.

**Each block of 128 KiB is compressed with LZ4, once, by the machine that took the checkpoint, if a sample says that it pays.** It stays so on the
wire, in the store and when it is forwarded. Only a fetch expands it.

All figures are from a 32-core virtual machine with a load of 180 to 320. So they are CPU times, which differ by a third from run to run, and wall times say little.
**Real networks and disks were not tried.**

## Which method

The images are checkpoints of four ranks, taken from the store of a build that did not compress: `estuary -w 4 -m 256` (rank 0 has much land),
`coast --cells 1536`, the Veros test, whose memory is mostly Python's, and `halo -m 256`. A *shuffle* puts the first bytes of all doubles together, then the second, and so on.

| What is left of | MiB | LZ4 | Shuffle, LZ4 | Shuffle, zstd 1 | **Chosen by sample** | s/GiB to compress | to expand |
|---|--:|--:|--:|--:|--:|--:|--:|
| estuary, rank 0 | 205 | 0.40 | 0.36 | 0.32 | **0.39** | 0.75 | 0.54 |
| estuary, rank 1 | 225 | 0.86 | 0.67 | 0.65 | **0.69** | 0.70 | 0.31 |
| coast | 16 | 0.49 | 0.42 | 0.40 | **0.42** | 0.59 | 0.37 |
| Veros | 54 | 0.35 | 0.45 | 0.34 | **0.33** | 1.63 | 0.61 |
| halo | 257 | | | | **1.00** | 0.02 | 0 |

    cargo run --release -p regrow-compress --example ratio -- FILE...

The three other columns are from the C libraries through their Python bindings, on the same blocks. zstd took 1.2 to 2.2 times as long as LZ4 to compress, for
a few points, so it was not built in. `lz4_flex` has no `unsafe` and no dependencies. The guess was that the shuffle always helps. It hurts a heap of objects, so 4 KiB
of each block are tried both ways, and the block is left alone unless one saves an eighth. A block of zeroes becomes 64 bytes, and a fetch does not write it.

**The whole checkpoint is sampled first,** at 64 pages. Even the halo benchmark has a few blocks that compress, and one is enough to make a fetch from the machine's own
vault copy the file where it could have handed it over. A checkpoint that would not shrink by an eighth takes the path that it always took, though its blocks of zeroes have since been [left out too](unchanged-blocks.md).

## Once for k copies

The deposits of a checkpoint run at different speeds. These ways were reasoned about, and only the last was built:

- Keeping all compressed blocks until the slowest deposit has them takes up to another image of memory.
- Compressing within staging has the daemon write to memory that the rank may already be using for its next capture.
- Sending from the local copy makes every copy depend on one disk.
- **A window** of 128 blocks, at most 14 MiB, which the fastest deposit waits for.

A peer that hangs must not stop the others, so waiting is limited to 2 s and then 16 ms a block. After that the slowest is left behind and compresses
for itself. The limit is squeezed from both sides. The first choice, 4 ms, would have left healthy peers behind at the 80 MB/s that eight ranks shared on real machines.
At 32 ms the protocol would take the vaults that wait for slow ones. Both of those are calculated.

## What it costs

CPU seconds for each GiB of checkpoint, before and after, with three vaults in one process and their stores on tmpfs. Each is the median of seven, and includes both ends.

| | Storing three copies | Fetching from another vault | Fetching from its own |
|---|---|---|---|
| halo | 2.49, 2.45 | 1.37, 1.34 | 0.16, 0.10 |
| estuary, rank 0 | 2.72, 2.34 | 1.27, 1.68 | 0.12, 0.96 |
| estuary, rank 1 | 2.01, 2.21 | 1.33, 1.40 | 0.06, 0.86 |
| coast | 1.80, 2.32 | 1.18, 1.27 | 0.07, 1.01 |
| Veros | 1.51, 2.56 | 1.27, 1.54 | 0.08, 1.15 |

    git checkout f203bcb8 && cargo run --release -p regrow-vault --example checkpoint_cost -- /dev/shm FILE...

Moving fewer bytes pays for much of the compressing. **A rank that restarts on its own machine loses about 0.2 s for 256 MiB,** because one thread expands its copy into
a new file. Over a link of 330 MB/s, a fetch saves 1.0 to 2.2 s a GiB, and at 46 MB/s seven times that (calculated).

A whole job agrees. This is `estuary -w 4 -m 256` on five machines and a spare within one computer, with k = 3, the store on tmpfs and a checkpoint every 4 s.
There are three runs of each, and the times are from `rank_restarted` to `rank_restored` in `regrow events`:

| For each checkpoint of a rank | Before | After |
|---|---|---|
| MiB sent | 447 | 209 |
| MiB stored | 671 | 313 |
| CPU seconds in vaults | 0.50, 0.51, 0.43 | 0.47, 0.42, 0.47 |
| ms to restore a killed rank | 54, 82, 194 | 582, 203, 427 |
| ms to restore the rank of a killed machine | 56, 56, 57 | 1,216, 271, 264 |

The first run after had twice the load of the first before. The times before are too short for a transfer, so in the last row too the rank presumably restarted beside a copy.
Expanding in several threads, or straight into the new process, would be the next thing to try.

At these ratios 580 TB become 190 to 400 TB, so the aim of 100 TB also needs a longer interval.

## Checks, and what is left out

A block's checksum is of the bytes as they are stored, so arrivals and scrubbing expand nothing. A compressed block also carries the checksum of its original, which a
fetch checks, so a fault of the codec cannot reach a rank. The fuzz target `block` feeds the decoder.

- Long tails, which have files of their own, are not compressed in stores.
- A store must still have room for a whole checkpoint when a deposit begins. The rest is given back at its end.
- An archive is written from a fetched checkpoint, and so compresses it a second time. Meanwhile the expanded file is in the store's directory, or else in memory.
