# A step on full cores

**Decision:** each rank has [a core to return to](binding.md#a-core-to-return-to), the daemons of one computer wake on different cores, and four small changes shorten the step itself.
`one-machine` went from 1.56 to 1.40. **No gain in `named` is established, and every target is still missed.** The last section says what stops each.

## The problem

The halo benchmark's median step was shorter than Open MPI's, and its mean was longer. Each rank stamped each part of each step by the cycle counter, and `perf record --switch-events` showed what took the cores.
Unless it says otherwise, a run has 20 ranks as five machines on 20 cores of a quiet virtual EPYC without AVX-512, and a log that is still growing. Figures are microseconds, and several are several runs.

| At eabd8d7e | Receives | Sends | Wait | Work | Clock | Median step | Mean step |
|---|--:|--:|--:|--:|--:|---|---|
| MPICH in shared memory | 0.6 | 9 | 16 | 114 | 0.1 | 141, 141 | 148, 146 |
| Open MPI | 0.8 | 57 | 40 | 106 | 0.1 | 206, 206 | 214, 216 |
| Regrow | 1.8 | 32 | 36 | 107 | 1.8 | 184, 186 | 232, 236 |
| bound | 1.7 | 31 | 36 | 107 | 1.7 | 181, 190 | 214, 233 |
| bound, with no `MPI_Wtime` | 1.8 | 28 | 28 | 107 | | 169, 178 | 196, 207 |

## The tail

A daemon works for 1.3 ms or more at each tick, and no function has a tenth of that. The guess had been that the five stops overlap. **But daemons that write to each other were drawn to one core,**
where they ran one after another, for 3 to 7 ms in each 100. Now each sleeps on a core of its own, and the busiest core typically loses 2 to 3 ms. That helps only where daemons share a computer, as in benchmarks.

| Mean step, without the first fifth of a run | One computer | Another |
|---|---|---|
| Open MPI | 224 | 226, 225 |
| no rank returns; eabd8d7e | 221, 232 | 235, 214 |
| only daemons apart | | 222, 223 |
| only a core for each rank | 227, 222 | **262**, 223 |
| both | | **291**, 215 |
| a core for each rank, and ticks of 250 ms | 211, 213 | |
| bound | 211, 210 | |

**The runs in bold spent long with two ranks on one core.** The pause between a rank's returns then doubled up to 2 s, for the sake of a core that another job has taken.
Probably ticks drove it up, and a rank that was pausing stayed on the core of one that had returned. The pause is now fixed. On a noisy computer, by turns, the mean step then took
293, 299 and 315, against 361, 339 and 344 before and 350, 322 and 314 at eabd8d7e. The first build also had [logs that grow together](log-growth.md), so that does not prove the cause.

- **Longer ticks were not kept.** At this pace forecasts last for only about 140 ms without waking a daemon (calculated), and a send that waits in vain for the next would wait longer.
- **The vault's threads took their CPUs from the sleeping main thread,** and so got one. An independent test found that.

## The step itself

[The variants](patches/full-cores-switches.patch) were switched every 13 ms within a run. The step took 188.5.

| Change | Median, in two runs | |
|---|---|---|
| Most polls leave out connections that are in a run of datagrams | -2.5, -1.3 | kept |
| A carried frame is published together with its piece | -1.6, -1.0 | kept |
| A quarter of the confirmations of datagrams | -1.4, -0.9 | not kept, since it needs four times the socket's buffer |
| Yielding only after 330 us; 64 looks at the rings between polls | -1.4, -0.8; -1.3, -0.5 | not kept |
| All of those | -1.8, -1.9 | so they do not add up |
| No `MPI_Wtime` | -12.0, -10.4 | |

Three more were kept. Sums of a halo's messages use 256-bit registers, and fell from about 3 us a step to under 2 in profiles. The ring of carried receipts gets its pages in batches, which was not timed.
A row of the table has its bytes and holders in itself. For 256 ranks in one process, on a busy computer, a step of carrying took 43 and 42 us against 49 and 55, in one run.
A build with full link-time optimization had not ended after 330 s on 32 cores, and was not timed.

## What stops each row

| Row | Limit |
|---|---|
| `named`, 0.83 | That is a mean of 178 to 186, which is the median by itself. Of that the program has 120, the kernel's two writes and two reads about 22, carrying 11, and the rest of the library about 15 (estimated from profiles). Any MPI has 6 to 10 more from noise, and ticks add 5. So this design ends near 0.9. It would take RDMA, or one write for all of a machine's ranks |
| `timers`, 1.05 | Its median is 1.10 of Open MPI's. It has one message in a write, so no batching pays for the log, the cipher and two readings. Ticks and a growing log are the rest |
| `one-machine`, 1.10 | No receipt becomes safe on lanes, so each rank keeps every other's, and its list goes to four loggers. The daemons took a fifth of a core at eabd8d7e. To save a machine's receipts as one batch would end that, but changes what a gather may assume. Not built. Sparing the standby loggers those lists would save about 3% (calculated) |
| `testall`, 1.20 | With 10 ranks, the median step took 279 against 172 with protection off. About 45 of that is the kernel's, for two asks and two answers, which alone makes 1.26. Much of the rest is probably waiting for a logger that still computes. Asks as datagrams would save about 15 (calculated) |
| `latency`, 1.4 | A rank works for about 0.35 us a message, and no function has a tenth of that. Open MPI takes 0.17 or 0.42 in all, by where its cores are |
| Halos up to 8 KiB, 0.95 | Not profiled. At 7 KiB a short run fills new pages of the log at 250 MB/s for each rank |
| The 99th percentile, 1.2 | A tick comes in one step of 500, and delays several. With a growing log's stops that is about 1%. Bound ranks had 375 and 480, against Open MPI's 391 |

## Whole runs

    bench/same-cores OLD build named --seconds 6 --turns 3

The other rows had 2 or 3 seconds. The later build still had the pause that doubled.

| Over the peer | eabd8d7e | 16dcb645 |
|---|---|---|
| `named` | 1.05, 1.09, 1.02 | 1.02, 0.99, 1.08 |
| its loop alone; its 99th percentile | 1.06; 2.26 | 1.00; 1.79 |
| `timers` | 1.22, 1.33, 1.21 | 1.18, 1.22, 1.22 |
| `one-machine` | 1.54, 1.72, 1.56 | 1.34, 1.40, 1.44 |
| `testall` | 1.47, 1.51, 1.55 | **1.64, 1.52, 1.68** |
| `latency`, us | 0.47, 0.47, 0.74 | 0.52, 0.74, 0.67 |
