# What a checkpoint costs on full cores

**Decision:** ranks do not spin while deposits need their cores (`crates/node/src/tuner/crowding.rs`). Four ways to move or code the bytes more cheaply were built, gained nothing clear, and are kept as patches.
The target of 0.45 s is missed: a checkpoint of 256 MiB loses about 0.72.

## The problem

Twenty ranks of 256 MiB on 20 cores lost 0.7 to 0.95 s at a checkpoint, against a target of 0.45. Their daemons used 2.8 CPU seconds for a GiB, and [five vaults alone](one-pass.md) only 1.2.

## The limit

Each thread of a small C program went once over 256 MiB of huge pages, on a 32-core EPYC virtual machine. Its host was not idle. These are single runs, in seconds until the last thread had finished:

| | One thread | Twenty at once |
|---|--:|--:|
| Read | 0.018 | 0.10 |
| Write, from the cache | 0.028 | 0.12 to 0.15 |
| The same past the caches | 0.006 | 0.04 |
| Copy, by `rep movsb` | 0.024 | 0.17 |
| The same past the caches | 0.016 | 0.09 to 0.12 |
| A loop of AES instructions, in registers | 0.069 | 0.16 to 0.23 |

**That explains the factor of two.** Twenty threads get about 55 GB a second between them, so each has a fifth of what one gets alone, and arithmetic runs at under half its speed. The 32 CPUs are most likely hardware threads.
The halo benchmark's own steps notice neither, since they are one chain of dependent multiplications.

A checkpoint with a 3+2 code must copy the rank, read the copy, seal and open 1.33 times as much, and keep 1.67. With twenty at once the pause is 0.09 s. The rest, by the profile below, is 0.08 s of AES,
0.06 s of coding and checksums, and 0.11 s to read, receive and keep. **So the limit is 0.34 s with nothing for TCP, which takes another 0.27.** The target of 0.45 leaves TCP two fifths of that.
A code of 6+2, as in a larger job, sends 1.17 and keeps 1.33.

## Where the time went

`perf record` of three checkpoints on a busier computer, with [stores past the caches](#tried-and-left-out). The vaults had 2.1 CPU seconds for a GiB.

| | Part |
|---|--:|
| The sockets' pages: making, clearing, filling and freeing them | 26% |
| AES-GCM, at both ends | 15% |
| The kernel's copy to the holder | 9% |
| Coding, with the library's copies | 7% |
| Reading staging | 7% |
| Writing shares to their pages | 6% |
| CRC-32, at both ends | 4% |
| The rest, nearly all of it TCP and the scheduler | 26% |

Clearing alone was 16%, since this kernel clears every page that it hands out, as Debian's and Ubuntu's do. And ranks had 3.5 of the 20 cores during a deposit, mostly to spin.

## What each change gains

    bench/checkpoints build /tmp noise --checkpoint-every 3s --seconds 17

These ran by turns on a quiet computer. Each cell is one run, in ms lost: the first checkpoint, and the mean of the third to fifth.

| | | | | Mean of later ones |
|---|---|---|---|--:|
| 9e443b6d | 1282, 813 | 1026, 788 | 985, 716 | 772 |
| Stores past the caches, and the send ring | 1216, 818 | 1091, 815 | | 816 |
| The same, and **no spinning** | 992, 724 | 1097, 776 | 1013, 753 | 751 |
| That without the ring | 1075, 716 | 1038, 747 | 1051, 701 | 722 |

**Only the end of spinning gains, about 65 ms.** A rank [notices crowded cores by itself](lanes.md), but only after 60 ms of spinning, and then tries again. Now its daemon tells it, for as long as a checkpoint
is being stored and the daemon has over a third of the ranks' cores. So behind a slow link or disk, ranks spin as before.

## Tried, and left out

Each of the first two removed a line of the profile, and the job lost as much as before. The likely reason, which was not confirmed: a byte that one core writes and another reads goes through memory
whichever instruction moves it, so the wait only shows under another name.

- **Stores past the caches** ([the patch](patches/past-caches.patch)), for captures and arriving shares. The mover also put its machine's own share straight into its pages.
  On one quiet computer later checkpoints went from 898 ms to 832, and on the next they gained nothing. The pause stayed at 0.10 s, though the copy alone had been a third quicker.
- **A send ring** ([the patch](patches/send-ring.patch), on top of that one). Blocks were sealed into 2 MiB of a file in memory and sent by `sendfile`, and the holder said how far it had read. So the kernel made, cleared and filled no pages.
  It lost 30 ms more. A first trial by `vmsplice`, on a busy computer, had seemed to gain a quarter. A real network card, which reads the ring itself, may tell another story.
- **A code of our own** ([the patch](patches/cauchy-code.patch)). The library copies each block in and out, so a Cauchy code whose first two rows need only shifts and XORs seemed sure to win.
  For a stripe of 3+2 it took 43 us with SSE2, against the library's 38, since it read the stripe once for each row. With AVX2 it took 29, which would have saved 2% of a checkpoint.
- **Sockets of 256 KiB** lost 886 and 788 ms, against 848 and 831, in one run.
- **No share at home** was not built. Staging already has the whole checkpoint, so four shares of a 3+1 code on other machines outlast as many losses. That would save a fifth of the pool and about a tenth of the work (calculated).
  But staging is overwritten at the next capture, and repairs would need new rules.

## Every target, and what stops it

These are single runs on a quiet computer unless a range is given, with the first two patches, which change nothing clear.

| Seconds lost | Measured | Target | What stops it |
|---|---|--:|---|
| 256 MiB on 20 cores | 0.70 to 0.75 | 0.45 | the limit above, and TCP |
| The same with unequal ranks that compress | 0.89, then 0.47 to 0.58 | 0.45 | the largest rank has 384 MiB |
| 256 MiB on 30 cores | 0.16, 0.17, 0.20 | 0.2 | **met** |
| The first checkpoint, over later ones | 1.39 to 1.50 on 20 cores; 0.9 on 30 | 1.3 | It clears 13 GiB of new pages, which takes 0.3 s whenever it is done. Cheaper later ones only raise the ratio |
| 1 GiB on 20 cores | 4.2 for the first. The benchmark could not place the later ones | 1.8 | four times the above is 2.9, and the first has new pages |
| 1 GiB on 30 cores | 1.9, 2.5, 2.2 | 0.7 | The pause is 0.4. Twenty such ranks of noise need 107 GiB with staging and two generations, so [some shares go to the one disk](checkpoints-in-memory.md). [That disk is the limit](large-ranks.md#the-limit) |
| The row `losses` with 32, 256 and 1,024 MiB, as a ratio | 1.04; 1.09 to 1.15; about 1.7 to 1.9 | 0.95, 0.95, 1.10 | For the first two, [one loss costs 1.07 at every limit](where-the-time-goes.md#the-least-that-one-loss-can-cost), unless steps beat Open MPI's. For the last, [the memory and the disk](large-ranks.md#the-limit) |
| Nine machines | [1.0 to 3.0 for 128 MiB](movers.md#one-pacer-for-the-machine) | 3 for 1 GiB | the bytes, on a network that is a process |

[Two losses in 2 GiB with no disk](checkpoints-in-memory.md#what-it-gains) is an end-to-end test. [Where the time goes](where-the-time-goes.md#twenty-ranks-on-one-computer) has the row `losses`.
