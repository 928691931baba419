# The data path

**Decision:** payloads go through the daemon, which writes once to each peer in a round. Ranks own no sockets.
Busy streams have since been moved to [lanes](lanes.md).

Unless a section says otherwise, figures are from three alternating runs on a quiet 32-core virtual machine (AMD EPYC), in the
desk shape, of `halo -s 8000 -w 40000 -m 8`, in which no checkpoint falls. They are seconds for the steps.

## The race

A daemon adds two hand-overs between cores to each message, and needs a core. In return several messages share a system call.

Commit 0709b75 has the other side, and 5675457 removes it. There each rank has a TCP connection to every remote rank and
writes from the program's buffer, with no log, digest or checksum. That is its best case, and works only with protection off.
Ranks that are given one address still reach each other through their daemon; with an address each, all is TCP. Both sides
had the short spin. To repeat the race at that commit:

    bench/desk openmpi regrow-off 'regrow-off REGROW_DIRECT=7600,127.9.0.1,127.9.0.2,127.9.0.3,127.9.0.4,127.9.0.5'

| Protection off | 32 cores | CPU s | 20 cores | 5 real machines of 8 cores, 1,500 steps |
|---|---|---|---|---|
| **through the daemon** | 1.93 1.82 1.81 | 46 45 45 | 2.43 2.44 2.46 | 3.27 2.52 2.73 |
| own sockets between machines | 2.00 1.85 1.82 | 46 45 44 | 3.91 3.82 3.94 | 2.71 2.57 2.42 |
| own sockets for everything | 1.97 1.97 1.92 | 39 39 38 | 2.04 1.97 2.01 | |
| Open MPI | 2.19 2.02 1.92 | 48 43 41 | 2.04 1.92 1.99 | |

| Allreduce in the desk shape, us, median | 8 B | 1 KiB | 8 KiB | 64 KiB | 1 MiB |
|---|--:|--:|--:|--:|--:|
| through the daemon | 109 | 150 | 208 | 535 | 5,462 |
| own sockets for everything | 133 | 141 | 105 | 334 | 3,539 |
| Open MPI | 82 | 84 | 182 | 327 | 2,921 |

- **With a core for the daemon it wins or ties on halos,** even against a side that does none of protection's work. The real
  machines' runs overlap.
- **Own sockets win by 18% when ranks fill every core and the network is fast,** and by 1.5 to 2 times on long messages, where
  one courier copies for four ranks. They also take 15% less CPU.
- To have that with protection, each rank would have to hear from its loggers, hold its own sends, and answer a recovering
  peer while the program computes, which takes a thread. Its sockets would have to be made again after a restore, and be
  fenced and authenticated for each pair of ranks. So the daemon stays, and on a fast network it should be left a core.

## The first touch of the log

With receipts out of the way, protection still cost 20%: until its first trim a log writes only new pages, and the rank and
then the courier fault on each 4 KiB. One process with two mappings of a memfd, on a shared Intel machine:

| us for each 4 KiB | first mapping | second mapping | freeing |
|---|--:|--:|--:|
| faults | 2.6 to 12.5 | 1.1 to 1.4 | 0.8 to 1.0 |
| `MADV_POPULATE_WRITE` | 2.2 to 2.4 | 0.2 to 0.3 | 0.8 to 0.9 |
| `MADV_COLLAPSE` | 0.7 to 2.0 | 0.03 to 0.06 | 0.01 to 0.02 |

So a thread keeps up to 8 MiB of huge pages ahead of each growing log (`node/src/log/prepare.rs`).

| Protection on | Seconds | Median step, us |
|---|---|---|
| faults | 2.24 2.19 2.19 | 265 260 263 |
| **prepared** | 2.25 2.08 1.91 | 251 244 224 |
| prepared, and the rank prefetches its next lines as it waits | 2.03 1.93 1.97 | 237 227 233 |
| prepared, with the short spin | 2.01 1.91 1.97 | 228 226 228 |

The last three rows cannot be told apart, so there is no prefetching. **Preparing does harm without a spare core.** With 8
ranks on 8 cores, 15,000 steps took 6.33, 5.86, 5.26 and 5.18 s with it, and 5.14, 5.58, 5.15 and 4.96 s without. It is
therefore done only where there is a core for each rank and two for each daemon.

## Spinning

Ranks and couriers look for work, offering their core each time, and then sleep.

| Protection off | 32 cores | Slowest 1%, us | 20 cores |
|---|---|---|---|
| sleep after 200 us | 1.93 1.82 1.81 | 927 424 419 | **2.43 2.44 2.46** |
| sleep after 3 ms | **1.88 1.76 1.74** | 531 391 362 | 2.47 2.31 2.52 |
| 3 ms, and no offer for the first 300 us | 1.93 1.84 1.78 | 668 366 394 | |

On five real machines, 8 ranks on 8 cores, 2,000 steps took 2.85 and 3.42 s with 200 us, 3.52 s with 3 ms, and 3.06 s with no
spin at all, in single runs. So it is 3 ms where cores are to spare, and 200 us elsewhere (`node/src/cores.rs`). On that slow
network 50 us was as fast as 200, for 40% less CPU. But with 6 ranks on 2 cores no spin was 35% slower, and 30 us no faster.

With as many ranks as cores, a courier that has offered its core to a rank probably waits out that rank's whole computation.
Nothing that we tried helped. These are median steps on 20 cores of a shared computer, where the plain way gave 324 to 373 us:

| Tried | us |
|---|--:|
| the courier sleeps at once, so that waking it preempts a rank; the same with a time slice of 100 us | 454; 512 |
| the courier keeps its core for 20 or 50 us after work | 362, 359 |
| ranks are pinned | 357 |
| a waiting rank pulls the courier onto its own core | 418 to 465 |

## What else was tried

| Idea | Result | Kept |
|---|---|---|
| wait up to 10 us for the end of a rank's burst | 10% fewer writes, but 1.98 1.92 1.83 s against 1.88 1.76 1.74 | no |
| Reno in place of BBR | 1.93 1.80 1.80 s, and no change for long messages | no |
| the courier prefetches payloads and inbox lines | 1.93 1.79 1.78 s | no |
| within a machine, copy straight from the sender's page to the inbox | 4 MiB one way took 1.2 to 2.8 ms before and 0.9 to 1.1 after, on different computers | yes |
| write once 128 KiB are queued; fixed fields in payload frames; no lock in an idle round | not measured apart | yes |

A receiver could read its neighbour's pages itself, and save one of three copies. That was not built. Within a machine 1 KiB
already takes 4.4 us one way, against 14 between machines, so it is not what a halo waits for. And each rank would map its
neighbours' logs, whose pages could not be freed or spilled until it had read them.

| NetPIPE between machines, protection off, us one way, median | 8 B | 1 KiB | 64 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|
| Regrow | 11.7 | 14.0 | 65 | 456 | 1,835 |
| Open MPI | 8.6 | 9.0 | 55 | 303 | 1,104 |

With protection, long messages into a log that has not yet been trimmed go only as fast as the machine supplies new memory.
On one virtual machine 1 MiB then took 1.5 ms, against 0.29 with protection off.

## The daemon's network as an interface

A fabric such as libfabric takes a gather list, keeps the memory until a completion, and reports what arrives from a queue.
`DataNetwork` has that shape, and TCP is its only implementation so far. A completed send is the drop of a `Loan`, which keeps
its page from going back to the rank; a list of identifiers would have needed the same bookkeeping in each caller.

Over TCP, a loan could last until the socket takes its bytes, or only until the next write. The first would let a peer that does
not read keep pages from a rank that needs them, so whatever a write leaves is copied. Parts under 8 KiB are always copied. That
threshold has not been measured.
