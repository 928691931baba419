# Logger lanes

## The problem

A send behind a delivery that was not forecast waits until that receipt is saved. On the daemon's path that wakes the rank's daemon, two others, and the first again.
With a core for each rank and none to spare, each of those takes some rank's core. Daemons timed that path at 400 to 900 us, on a loopback whose round trip is some 20 us.
A delivery's receipt cannot be carried, because no send may follow it unsaved.

All figures are for 20 ranks as 5 machines on 20 cores of an otherwise idle virtual AMD EPYC, with no checkpoint due, unless they say otherwise.
They are the mean microseconds of a step, and a row of several gives every run. A step of `master` or `server` is 19 tasks of about 110 us.

## The design

The rank writes its unsafe receipts to k-1 members of its replica set, and any waiting rank there keeps them and answers. `protocol/src/lane/asks.rs` has the five rules.
The simulator found the fifth: two loggers that had been declared lost went on answering a rank that had not yet looked at its lanes.

| Question | Chosen | Not chosen |
|---|---|---|
| What is written | carrying's entries, so that gathers recover them and sweeps free them | batches for the loggers' own logs, whose positions a rank does not know |
| Where they are kept | undecoded, in a ring of the lane's own | the answering rank's table. Ranks take turns at the socket, so each would have gaps |
| The wire | a TCP socket to each logger, made like any lane's | UDP would need a key in the rank. Riding on the lanes for payloads would save a master two writes in six, but the ask must go before its payloads. Neither was built |
| Descriptors | those that lanes for payloads leave free, and give way to them | more fixed numbers, which programs would lose |
| A send returns before its answer has come | the rank learns after which calls its program comes straight back. After others it stays, for up to 200 us. A timer wakes the daemon if it guessed wrong | always staying would cost a master a round trip for each task. With no timer, a wrong guess would cost up to 100 ms |

## How often to ask

The first rule was to ask when idle, or 60 us after a held send. It was slower than the daemon's path. A master's time goes on writes, and shipping one batch
takes those 60 us, so it asked for every task or two. The daemon's path batches well, and does its writes on other cores.

| | Protection off | Daemon | Ask after 25 us | 60 us | 150 us |
|---|---|---|---|---|---|
| `master` | 242 202 222 465 | 502 520 | 784 713 | 605 601 675 662 | 493 497 |
| `server` | 669 680 659 537 | 529 535 | 1507 | 1106 987 974 954 | 615 |

But the halo benchmark took 373 us with 60, and 338 if it asked at once. So a rank whose holds overlap now asks when it has no more mail, or after 300 us,
which gave 9 to 18 sends an ask. Any other asks at once.

These gained nothing that the noise would show, against 576 and 480 for `master`: asking for the next batch before shipping the last (563 552), staying idle for
30 or 70 us before asking (477 480; 637 472), and looking for answers only when idle (472 274).

## The race

`bench/delayed 1000` made the long round trips. It queues packets in netfilter, since the kernel had no netem.

| | Protection off | Daemon | Logger lanes | Carrying |
|---|---|---|---|---|
| halo, which reads a clock in each step | 240 221 | 804 845 | 402 389 | 254 251 |
| the same, round trips of 1 ms | 844 841 | 2709 2727 | 2495 2438 | 869 871 |
| `master` | 215 574 | 558 567 | 576 480 | |
| the same, round trips of 1 ms | 573 | 2597 | 2662 | |
| the same, on 8 cores | 513 | 941 | 731 | |
| the same, on 30 cores | 683 | 395 | 472 | |
| the same, tasks ten times as long | 1074 | 1692 | 1608 | |
| the same, and 5 ranks on 5 machines | 1372 | 1709 | 1720 | |
| `server` | 752 732 | 652 597 | 746 600 | |
| the same, round trips of 1 ms | 1280 | 2816 | 2800 | |
| the same, on 30 cores | 732 | 267 | 345 | |

**Whatever can be carried is carried:** that won on both kinds of link. For the rest, the job chooses.

- With cores to spare, daemons are awake anyway, and make no logger lanes.
- Otherwise each rank times its answers against its daemon's time to saved, and leaves its sends to the daemon while that is the quicker. With one computing rank on
  each logger, the master asked 17 times in 4,695 sends.
- Each path stands in for the other when that is late. At first only a rank that slept asked in place of a late daemon. A fault test found that, with a server that polls.

On long round trips a master pays a second one for each task, and one for a worker on its own machine, which otherwise pays none. No pessimistic protocol avoids that.

## Workers that slept

`master` above took either 215 or 574 us with protection off, and an answer took anything from 44 to 160. The first guess was that the host placed the virtual cores badly.
It was the [rule for crowded cores](lanes.md), feeding on itself again. Workers that sleep cost the master a wake-up in each write, so they wait longer, and they crowd those that spin.
One worker slept 9,600 times in 8,000 steps. Ranks now end their respites at the same moments, and judge nothing for 150 ms after.

| | As it was | Ending together | With the 150 ms (**chosen**) | Never sleeping early |
|---|---|---|---|---|
| `master`, protection off | 258 356 253 | 194 245 276 | 208 265 243 | 237 247 249 |
| with logger lanes | 524 465 530 | 416 304 301 | 295 310 288 | 290 260 291 |
| on the daemon's path | | | | 539 528 566 |
| `server`, protection off | 447 618 | | 438 454 | 301 381 |
| with logger lanes | 435 394 | | 492 419 | 357 293 |
| on the daemon's path | | | | 692 475 |
| `zipf`, carrying: whole run over Open MPI's | 1.61 1.29 | | 1.06 1.11 | 0.96 1.27 |
| `zipf`, with 256 MiB a rank and a checkpoint every 2 s | 1142 1272 | | 1085 1083 | 847 903 |
| `wildcard`, `waitany`, `waitsome`: whole runs over Open MPI's | 1.12, 1.12, 1.13 | | 1.15, 1.13, 1.09 | |

So `master` takes 1.2 times as long as with protection off, and `server` 1.0. The last column would be better still here, above all around checkpoints.
But the rule is there for networks that run in software, and no such cluster was tried again, with it or without.

## What is left

- The last row misses its target of 0.95. A step takes 20 to 30 us more than under Open MPI, and is about as long as with named receives. Rank 0 of `wildcard` had no send to ask its loggers for.
  Not holding out for forecast choices made `waitany` and `waitsome` no quicker (1.14 and 1.13, against 1.08 and 1.09).
- With 5 ranks on 5 machines and 5 cores, where loggers compute and the master leaves nearly all to its daemon, `master` took 530 486 481 524 us with carrying and logger lanes,
  and 469 478 450 423 with neither. Which of the two costs that tenth was not found.

## A test with the wrong witness

The two tests that stop the master's daemon failed in 3 of about 90 runs on a loaded computer, and often needed dozens of tries. The release before did no better in the same trial.
The master did go on dealing, to ranks 1 to 3. But the witness was rank 4, which looks for files, so its sends are held. When it sleeps its daemon ships them, by way of the receiver's daemon, which was the stopped one.
The tests now read rank 3's count of tasks from its memory, and ask for 20 of its own where they asked for 20 in all. Sixty runs then passed, in 3 s each.
The first guesses were the new datagrams and the rule for gray machines. Neither was involved.
