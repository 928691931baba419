# Logger saturation

**Problem.** A machine of the target job makes 320,000 receipts a second. If none can be forecast, each must reach k loggers
before the next send leaves. What does that cost, how long does it take, and where is the limit?

All figures here are from one computer of 32 cores that other work shared, at load averages of 100 to 400. Counts and CPU
times bear that well. The tails of latencies do not. [Another entry](scale.md#loggers) has the figures from real machines.

## How it is measured

`bench/receipt-load` is a **load generator**: an ordinary rank, which writes delivery receipts with random sources, sequence
numbers and receives (14 B each) in bursts each millisecond. No messages lie behind them. Everything after the outbox is real,
and so are its checkpoints. After a failure it checks each receipt that it inherits against the one that it wrote.

A rank stamps the first receipt that holds sends in each call, and the daemon times each from that stamp until k loggers have
it. So time spent waiting for the daemon counts. Every job has that histogram in `regrow status --json`.

## Results

Five machines of eight ranks, k = 3, so each daemon is also a logger for four others. Commit 1290a10.

| `bench/loggers` with | Saved a second on each machine | p50 | p99 | Daemon's cores | ns a receipt |
|---|--:|--:|--:|--:|--:|
| `--seconds 65` | 320,000 | 0.34 ms | 5.9 ms | 0.40 | 1,239 |
| `--rate 400000`, three runs | 3,200,000 | 0.51 ms | 29 ms | 0.72 | 225 |
| | 3,200,000 | 0.58 ms | 94 ms | 0.69 | 214 |
| | 3,170,000 | 410 ms | 1,700 ms | 0.47 | 148 |
| `--rate 1000000000`, three runs | 5.8, 7.0 and 7.7 million | 400-490 ms | 620-920 ms | 0.76-0.97 | 127-132 |

In the third run at ten times the need the generators fell 2.4 s behind while the daemons were half idle. Other work had the
cores or the disk; which is not known. Flat out, the time to saved is only that of the 4 MiB that a rank may have unsaved.
At the need most of the CPU is the courier looking for work between bursts: the receipts themselves take 0.04 of a core
(calculated from 130 ns). A machine sends 59 B for each receipt, since all four of its partners get it.

## The bottleneck, as it moved

Flat out for 12 s. The two sides of each step were run by turns, three times each.

| Step | ns a receipt, before | after | Largest daemon |
|---|--:|--:|---|
| One `VecDeque` for each rank (f408cbe), to segments of 256 KiB (0413c04) | 238-243 | 277-283 | 3.1 GiB, to 1.8 |
| Deliveries are checked and copied, a run at a time, and not decoded into events and encoded again (8304329) | 286-302 | 185-190 | |
| Trimmed segments are used again (1290a10) | 169-179 | 127-132 | 1.8-2.1 GiB, to 2.1-2.2 |

The first step made things slower, which was not expected: a ring buffer reuses its pages, and each new segment faulted its own in.
It also freed 640 MiB in one go at each checkpoint, and p99.9 at the need was 205 ms. With the third step it was 12 ms (one run each).
What is left is the kernel's copying, and checking each receipt.

Two things were tried before the second step, and not committed. A hand-made `postcard` writer gained 1 to 4%. Link-time optimisation
with one codegen unit gained 20% (295-305 ns to 235-244). It would change how the capture code is compiled, so it awaits a run of every test.

## Standby loggers

The two loggers that are not waited for got their receipts every 50 ms: 450 KB at once, ahead of urgent ones on the same link.
Now they get them at 2 KiB a rank (89b1551). Six runs each by turns, on links of 400 Mbit/s:

    bench/slow-links build 400 target/release/receipt-load

| | p90, ms | p99, ms |
|---|---|---|
| every 50 ms | 1.5, 1.8, 3.3, 3.7, 5.6, 7.4 | 4.4, 6.9, 7.4, 9.7, 20, 24 |
| at 2 KiB | 0.2, 0.2, 0.3, 0.6, 2.4, 17 | 0.3, 0.3, 2.2, 4.0, 13, 254 |

The worst run is the new side's, and its cause is not known. In five of the six pairs the new side was better on both.

## What bounds a logger's memory

A rank's receipts are kept 2k times until its next checkpoint is durable: by each of 2k-1 loggers, and once more by its own
daemon. At the need that is 644 MiB for each logger in a 30 s interval, and 818 MiB for the daemon. Forecasts make it far less.

32 MiB of receipts bring on a checkpoint, but **nothing bounded them while that was being stored**. With every disk call taking
4 s and one rank writing a million a second, a logger had 65, 187 and 308 MiB after 9, 18 and 27 s. Now a rank waits once it has
64 MiB uncovered and a checkpoint on its way, and the logger stayed at 64. So the bound is 2k times 64 MiB for each rank on a machine.

## A failure under load

`bench/loggers --silence` stops a machine, which is both a host and everybody's logger. Every inherited receipt was right.

| Rate on each machine | Commit | Receipts replayed by a rank | Caught up after | Survivors' p99, and longest |
|--:|---|--:|--:|---|
| 320,000 | 1290a10 | 1.1 million | 6.0 s | 4.4 ms, 123 ms |
| 800,000 | da026bd | 2.0 million (27 MiB) | 7.5 s | 172 ms, 393 ms |
| 3,200,000 | da026bd | 1.4 million | 6.0 s | 1.5 s, 2.4 s; they made 3.0 million |

Detection is 3.2 to 3.4 s of that. A restored rank releases nothing until its receipts are saved again, so on a slow link
this counts: eight ranks with 17 MB each, read once and sent to four loggers at 50 MB/s, would take 14 s (calculated).
