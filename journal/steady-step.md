# The step between checkpoints

**Decision:** all routine work falls on the same moments of the calendar (`crates/beat`), and forecasts are renewed so early that they wake no daemon.
That took a quarter off the halo's slowest steps. **No gain in its mean step is established,** and a dozen other changes gained nothing.
Three [later changes to the rings](#rings-that-stay-warm) gain about 3 us a step in small jobs.

## The problem

With no checkpoint due, the halo benchmark took 0.97 of Open MPI's time, `timers` 1.25, and the slowest 1% of steps 1.8. The targets were 0.90, 1.10 and 1.3.

Runs here have 20 ranks as five machines, on 20 of a quiet virtual machine's 32 cores (AMD EPYC). They last 2 to 25 s, with logs that are still growing.
**Equal runs differ by 10%.** So most changes were switched on and off within one run, every 100 steps, on all ranks at once. Two such variants that are the same differ by up to 2 us.

## Where a step goes

These are microseconds for each rank, from one run of each program under `perf record`. They are from before payloads were checked only once at each end.

| | A step of the halo | An exchange of `timers` |
|---|--:|--:|
| the program | 117.6 | 52.9 |
| two writes to sockets | 17.5 | 15.8 |
| reads, with the acknowledgements that they send | 12.6 | 5.5 |
| `getrusage` in the kernel | | 2.0 |
| copies | 4.1 | 2.1 |
| checksums and frames' headers | 5.6 | 2.5 |
| the rest of the library, carrying included | 20 | 12 |
| new pages for the log and the ring | 2.0 | 1.3 |
| daemons | 0.6 | 0.5 |
| waiting: polls, yields and the loop around them | 37 | 41 |
| **sum** | **216** | **135** |
| Open MPI, in other runs | 215 to 227 | 94 to 108 |

A mean hides what the slowest rank pays, for which all others wait. Timed as the job sees them:

| | Halo, us a step | How it was found |
|---|--:|---|
| the median step | 188 to 210 | Open MPI's is 207 to 214 |
| of that, reading a clock and carrying its receipt | 10.6, 10.1, 10.1 | by leaving out `MPI_Wtime`. The table alone takes 2 us with warm caches |
| stops in the 8 ms after a tick | 3 to 4 | each daemon works for about 1 ms, spread evenly over its functions |
| other stops of over 1 ms | 3.5 to 5 | they are gone with protection off, so probably a growing log's huge pages |
| shorter stops | 2 to 6 | Open MPI has 1 to 3 |

So the halo misses 0.90, or 198 us, by about 10, which is the stops. A log that has stopped growing should give back 4.

`timers` misses 1.10 by about 15 us an exchange, of which stops are 5. Open MPI makes the same two writes there, but on connections that carry data both ways, and so needs no packet
for an acknowledgement. A lane sends one for every second write, which costs 6 us. And with one message in a write, no batching pays for the log, the checksums and carrying.

## Waking less often

A plan of forecasts was renewed with 4,096 receives left, which is one calm tick of the halo. So each renewal woke a daemon and its loggers, and shortened their next tick.
Now a plan is topped up after each 2,048 receives, with 10,240 left and the same bound. The member thread, the watchdog, the console and idle spares each had moments of their own, and now share the ticks'.

| | Before | After |
|---|--:|--:|
| a daemon's event loop, with one rank: ms and wakes in a second | 12.1 to 13.1, 117 to 138 | 5.1, 53 to 61 |
| the console's | 4.8, 58 | 1.4, 24 |
| the halo's mean step, us | 205, 212, 228, 210 | 201, 206, 207 |
| its 99th percentile; Open MPI's is 308 to 361 | 401, 562, 477, 469 | 331, 345, 414 |
| the same on a busy host, where Open MPI's was 762 and 796 | 1,080, 1,621 | 678, 655 |
| the same in runs of 2.5 s, their start included | 888, 935, 822 | 968, 874, 1,182 |

The other rows leave out the first tenth of a run. With forecasts that wake the daemon again, four short runs had 832, 861, 868 and 888, against 715, 868, 762 and 901: no gain of that change alone is established.

## What gained nothing

| Change | Halo, us more for each step, in three runs |
|---|---|
| none | 0.4, -0.6, -2.2 |
| Reno in place of BBR on lanes | -0.3, 0.5, -1.5 |
| `TCP_QUICKACK` off, again and again | 1.2, 4.9, 4.5 |
| acknowledging when idle | 0.3, 2.6, 4.8 |
| copying a short write into one piece | -0.1, 0.3, -1.8 |
| reading one socket for each poll | 0.9, 2.1, 2.4 |
| polling sockets less often than rings | 0.1, 0.3, 5.2 |
| always yielding; never | 0.1, 0.8, 0.6; -1.0, 1.1, -1.2 |
| prefetching the log; rings that are to be written | 1.2, 1.6, -0.2; 0.2, 1.5, -1.2 |
| prefetching what has arrived in a ring; in all rings at once | -1.9, -0.2, -3.1; -1.1, 0.3, -1.0. The second cost Zipf 14 |

Between two bare processes, a write and a read of 3 KB took 8 to 12 us by TCP, and 5 to 5.6 by UDP. Lanes on datagrams might so gain 7 us a step, but would need their own repair of losses. Not built.

Two changes were committed and then reverted. Figures are the mean and the 99th percentile, in two runs that switched every second or so.

| | Halo | `timers`, ten exchanges |
|---|---|---|
| neither | 206/345, 207/414 | 1,301/4,090, 1,276/4,137 |
| all ranks take their logs' huge pages at the same moments, twice a second | 209/413, 216/637 | 1,310/3,786, 1,277/3,098 |
| a rank that the scheduler has moved goes back to the core where it had been for 100 ms | 206/339, 206/339 | 1,262/3,498, 1,377/3,609 |
| both | 213/587, 209/383 | 1,252/3,071, **1,602**/3,829 |

The guess behind the second was that the scheduler never leaves two ranks on one core for 100 ms. But with both changes, two of three whole runs of `timers` took 1,630 us a step. Probably two ranks had settled on one core, and kept returning to it.

**Ranks stay [unbound](binding.md).** On one computer, bound ranks were quicker in five pairs of five, by 6 to 14%, but that build took its huge pages all at once. On another, the halo took 213, 229 and 212 us bound,
against 212, 228 and 210 before any change, and `timers` 1,315, 1,266 and 1,222 against 1,306, 1,269 and 1,189.

## Rings that stay warm

These runs had five cores of a busy computer, and an incremental build, which inlines less than a release. Changes were switched every 20 or 50 steps.
Figures are microseconds more for each step, in the mean of the quickest 60 or 90%, in two runs. Two variants that are the same differ by up to 0.7.
A run of 20 ranks showed nothing, since its host took a sixth of the cores. Its median steps were 193 to 227 us, 193 to 199 with protection off, and 207 to 217 under Open MPI.

| Change | 4 ranks as 2 machines | 5 as 2, all to all | 5 as 5 |
|---|---|---|---|
| the step itself | 149, 146 | 137, 138 | 147, 146 |
| **an empty ring is rewound after 6 KiB** | -1.2, -1.4 | 0.2, -1.8 | -1.1, -1.4 |
| **a socket's reader skips its own ring** | -1.4, -1.8 | 0.4, 0.1 | -0.4, -0.5 |
| **a receiver prefetches the frames that it is about to take** | 0.7, -1.1 | -0.4, -1.6 | -0.3, -0.1 |
| one fence for a carried frame and its payload | 0.7, 0.1 | -0.5, -1.4 | -0.6, -0.2 |
| no fences at all, which is unsound | -0.3, -0.5 | | |
| prefetching the rings that a read will fill | -0.2, -0.2 | -0.6, -0.6 | -0.1, 2.4 |
| `epoll` in place of `ppoll` | 1.0, 1.1 | 0.3, 0.3 | 0.9, 0.4 |
| not reading a socket that a neighbour has read since the poll | 1.1, -0.6 | -0.8, -0.7 | -0.1, 0.4 |
| reading without a poll, after a send | | -0.5, -0.6 | -0.1, 1.0 |
| peeking, so that the acknowledgement comes after the rings are filled | | -0.2, -1.2 | 0.3, 0.6 |
| leaving out `MPI_Wtime` | -3.5, -2.7 | | |

The three in bold were kept. With the first two, the median step of `timers` on five machines went from 988 and 1,101 us to 925 and 1,038. Open MPI's was 775 and 855.
That is one pair of runs with `perf` and one without. Open MPI sent next to no bare acknowledgements there, and Regrow's took 3 us of each exchange.

**The first two begin only after a ring's first lap.** That lap gives the ring all its pages, as it always did. Without it a stream would take some 240 KiB less memory,
but the fault tests know that a lane is in use by those pages, and waited for ever.

In a ping-pong within a machine, 8 B took 750 to 1,170 ns one way, and 1 KiB 1,460 to 1,630. Open MPI took 160 or 400, and 270 or 830, probably by where the host had put the two cores.

| Change; ns less, in four runs | 8 B | 1 KiB |
|---|---|---|
| **prefetching what is about to be taken** | 35, 19, -6, 15 | 40, 104, 102, 68 |
| **prefetching the next frame's first line at each look** | 63, 51, 0, 36 | 12, 63, 61, 54 |
| two readings of the clock fewer in each wait | -5, 0, 17, 12 | 13, 17, 22, 30 |
| not wiping the program's stack, which replay needs | 12, 15, 10, 9 | 11, 20, 11, 18 |

The rest is spread over some sixty functions, none with a tenth of it. Link-time optimisation with one codegen unit took about 80 ns off the incremental build's 8 B,
and the library alone then took nearly four minutes to build. It stays off.

A wrong guess: that huge pages for the program's heap would shorten its own work. One rank's median step was 114 to 116 us, with them or without.
