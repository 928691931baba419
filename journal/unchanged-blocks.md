# Unchanged blocks

Every block of every checkpoint was sent and written, although a model's grids and coefficients never change. On real machines
[the bytes are what a checkpoint costs](real-machines.md). The halo benchmark rewrites all of its memory, so whatever finds such blocks must cost it nothing.

**A vault begins a deposit with the digests of its earlier copy, and is not sent the blocks that match.** A block of zeroes is now 64 bytes even where nothing else is worth compressing.

With a state of which a third is constant, a sixth zero and half smooth fields that change, three checkpoints on five machines sent 0.57 images each and stored 0.85, the first included.
Noise sends 1.34 and stores 1.68, and in whole copies 2.01 and 3.02. That state is made of sines, and a real model's was not tried. On one computer the job lost
[no less time](storing-checkpoints.md#disks-and-shares) than with noise, since compression and digests take the cores that the bytes would have.

    bench/checkpoints build /tmp model

## Which digest

A wrong match would be a wrong result, with no sign of it. These are ms for a GiB in blocks of 128 KiB, on one core of an EPYC virtual machine, the best of three:

| | In the cache | From memory |
|---|--:|--:|
| a copy | 11 | 47 |
| CRC-32, which every block gets anyway | 21 | 47 |
| XXH3, 128 bits | 27 | 58 |
| **BLAKE3** | 133 | 180 |
| POLYVAL | 261 | 275 |
| SHA-256 | 656 | 652 |

XXH3 tempted, but promises nothing for small, regular changes, and three weeks compare thousands of millions of blocks on each machine. So it is 128 bits of BLAKE3, and
**the CRC decides who pays**: a block gets a digest only if its CRC is that of the last checkpoint, or if it was zero or absent then. So noise pays once, 35 to 100 ms for 256 MiB, and a
block that stops changing is sent once more than it need be. The CRC never decides what is left out. A test makes a change that it cannot see.

## Where they are kept

These were reasoned about, and only the last was built.

- **In place,** in the file that is written over. That file is two checkpoints old and is not scrubbed, and fixed places would undo compression.
- **In the earlier copy's file.** A third that is constant would keep all of it, and no file could be written over.
- **In a segment,** as long tails are. The second checkpoint copies them there within the store, checking each, and later ones refer to it. A segment that is less than three quarters needed is copied again.

Parity has the digest of its blocks' digests, so it too is left out. A digest also covers whether the block may be compressed, since parity is of the bytes as stored.

Blocks are matched by position. One more page of heap would move every array, so a capture now starts a long run of pages at a round offset, at a cost of under 1% of staging.
**A program whose memory keeps growing or moving by more than that gains nothing.** Cutting blocks by their contents would mend that, and was not tried.

One bug was found by reading. The short last block of an image was inherited as a fetch reads it, filled up with the earlier copy's tails, and the new copy could not be fetched.
The tests had unchanged blocks, and tails, but never both.

## Tried, and left out

Second differences of the doubles' bits, without the planes of bytes that are zero, as a third method of [compression](compression.md). The commit is "Try second differences for smooth doubles".

| What is left of, and s/GiB | Without | With |
|---|---|---|
| a field of sines | 0.57, 0.39 | 0.47, 0.14 |
| coast, two ranks | 0.56, 0.64 and 0.16, 0.48 | 0.53, 0.52 and 0.17, 0.38 |
| estuary, two ranks | 0.43, 0.75 and 0.35, 0.61 | 0.43, 0.62 and 0.35, 0.51 |

It shines only on the data that it was written for.
