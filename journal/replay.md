# Replay, and the stall

**Problem.** A silent machine must stall the job for at most 12 s at `--checkpoint-every 10s`. The first figures had 7 s, but
half an interval after a checkpoint, and with steps twice as slow as now. The faster the steps, the more of them there are to
replay. All figures here are from commit ea84fbb with `--receipts ahead`, on a quiet and freshly started 32-core virtual machine
(AMD EPYC), with the store on tmpfs, unless they say otherwise.

## The race: one spare, or spread over many machines

The other side is in commit 4c0072f, as the feature `spread-replay` of `regrow-control`. It gives each lost rank another
machine: one goes to the spare, and three to survivors, whose own ranks are asleep during the stall. Each machine is confined
to four cores for its four ranks and its daemon. A machine is killed 5 s after a checkpoint has become durable.

    bench/desk regrow 'regrow --build SPREAD' --fault killed --phase 0.5 --cores-per-machine 4 --store tmpfs

| Three runs each, by turns | Stall s | Restore s | Replay s | That work first took, s | A step afterwards, us |
|---|---|---|---|---|---|
| One spare | 7.88, 7.92, 7.59 | 0.15, 0.10, 0.11 | 7.10, 7.11, 6.86 | 8.19, 8.41, 8.19 | 313, 316, 328 |
| Spread | 5.51, 5.23, 5.36 | 0.29, 0.25, 0.27 | 4.62, 4.37, 4.46 | 8.40, 7.78, 8.39 | 417, 436, 390 |

**Spreading wins the stall by 2.5 s, and loses the job.** Three machines are left with five ranks on four cores, and every
step then takes 32% longer, so the gain is gone in about 10 s (calculated). One spare stays. Spreading would pay if the ranks
moved to the spare afterwards. That is a second restart, just after a checkpoint, and was not built.

The race also shows that a spare with no core left for its daemon replays in 0.85 of the original time, and not in 0.55.

## Where a stall goes

    bench/all stall --failures 5

| Struck after a durable checkpoint, s | Stall s | Detection | Restore | Replay | That work first took |
|--:|--:|--:|--:|--:|--:|
| 9.5 | 12.81 | 3.48 | 0.12 | 9.21 | 13.12 |
| 1.2 | 11.18 | 3.25 | 0.86 | 7.07 | 12.71 |
| 3.5 | 7.61 | 3.28 | 0.35 | 3.99 | 7.15 |
| 7.9 | 11.71 | 3.33 | 0.41 | 7.96 | 12.19 |
| 5.6 | 10.22 | 3.35 | 0.44 | 6.43 | 14.81 |

The worst of these misses the target by 0.8 s. Replay took 0.58 of the original time in all.

- **Detection** is `--failure-timeout` and 0.35 s. It was 0.3 s longer until [the inquest opened sooner](failure-detection.md).
  Nothing but a shorter timeout can take much more off, and that would replace machines that had only paused.
- **Restore** is now small. Fetching the checkpoint while the inquest is still open would be safe, but could save only these
  0.1 to 0.9 s, and was not built. Replay cannot start early: it needs the seal, which ends the old incarnation.
- **Replay is mostly the program's own arithmetic.** In `perf record` of the four replaying ranks, 54% of the samples were in
  the yardstick's `main`, 14% in zeroing new pages, and about 15% in waiting for each other through the daemon. Decoding
  receipts was 1%. The daemon was mostly idle too, so re-sent payloads keep up, and their windows were left as they are.
- **The work to replay is the interval, plus the time that a checkpoint takes to become durable.** The last column less the
  first is that time: 3.6, 3.7 and 4.3 s, each second of which adds 0.6 s to the worst stall. Twice, for the first checkpoint
  after a recovery, it was 9 and 11 s. Repairs and whole tails, which share the vault's one core, are the likely cause; that
  was not tested. This is where the stall can still be shortened most.

Why was replay slow in the first figures, when the survivors checkpointed? On a shared computer, and before
checkpoints were made cheaper, a profile of the spare early in a replay had 82% of its samples in the vault's threads, which
were storing the inherited checkpoints again and taking others' copies. Its ranks were still being loaded. In the profile
above the vault has 19%.

## Replay without the daemon

**Problem.** Lanes made the first run faster and left replay as it was, which then took 1.1 times as long, with no neighbour to wait for.
In `perf record` a replaying rank spent 15% of its time in one place: waking its daemon, in every step. Windows, digests and receipts were a few percent each.

| What woke the daemon | Now |
|---|---|
| Each send, though its receiver had it already | The daemon publishes how much each receiver has. Sends before that only add to a counter |
| Each message between ranks that replay together | They have lanes |
| Each wait, for the wait-for probe | The daemon hears of it at its next tick, before which it never asked |
| Each message that was received from a throttled source | Likewise. A source is also throttled only if it holds more than its share of the unexpected messages |

The last was not foreseen. With only the first three, waking was still 10% of the profile, and with all four it was gone. They were not timed one by one on a quiet machine.

Lanes had been kept from replay so that nothing could leave after a send that shows a divergence. That still holds: a stream gets no lane until it has been compared,
and a send that may complete a comparison holds the next on any lane until the daemon has seen it. Survivors' logs still come through the daemons, in large pieces.

Survivors that spin were a wrong guess: they sleep after 5 ms. A program that naps between its polls would replay no faster than it ran, so those naps are left out.
Other sleeps stay, since they may be for a timer, a thread or a child.

688bd76a against these changes, by turns on a quiet 32-core virtual machine:

| Replay over the first run | Before | After |
|---|---|---|
| A halo with one rank and two cores on each machine, 45,000 messages/s | 1.08, 1.13, 1.11 | 0.66, 0.66, 0.68 |
| The same with three readings of the clock in each step | 1.03 | 0.66 |
| `halo -a -w 40000`, 20 ranks on 20 cores, four of them lost | 0.89 | 0.69 |
| The same with named receives of 64 KiB | 0.91 | 0.88 |

Long messages gain nothing. Their replay is copies and page faults in the new log, as their first run is.

`replayed_percent` went 50, 63, 66, 69 in the first four half seconds, since it counted the bytes of receipts, and early forecasts are short. It now counts what receivers have too, and went 0, 11, 22, 36.

### The whole stall

A machine falls silent under `halo -w 40000 -m 256 -s 42000`, with 20 ranks on 20 cores, `--checkpoint-every 5s` and five stores on one disk. Three runs each:

| Seconds | Before | After | Its limit |
|---|---|---|---|
| Silence and verdict | 3.43 to 3.50 | 3.39 to 3.47 | 3, the failure timeout |
| Seal, gather and fetch | 0.56 to 0.63 | 0.55 to 0.63 | about 0.4, for 1 GiB from that disk |
| Restore and replay, while the checkpoints are stored again | 4.95 to 5.27 | 3.78 to 4.27 | the program's arithmetic |
| The gap in the program's output | 9.14 to 9.42 | 7.80 to 8.41 | |
| The last tenth of the steps, which follows | 3.3 to 3.7 | 1.8 to 1.9 | 1.0 |

The last row is most likely lanes that come back at once: attempts used to fail all through replay, and so were 2 s apart by its end.
Detection was left alone. Only 0.4 s of it is not the timeout, and that is what keeps a machine that has paused from being lost.

### The predecessor's lease

A restarted rank changes no file for 2.5 s. That is now counted from the seal, so the fetch overlaps it as replay does, and the rest is counted as time lost.
Loggers could instead say when they last heard the predecessor, which after a silence would leave no wait. That was not built: a replica set that has just been
retired may have heard it later, and the gain is only for failures that leave under 2 s to replay.

## With default settings

**Problem.** A run of three minutes with one loss took 22 s longer than under Open MPI, though its steps were no slower. And one replay had seemed to take as long as the first run.
`bench/timeline` gave these, in one run each, with 20 ranks of 256 MiB on 20 cores of a 32-core virtual machine. Its host was busy in the first.

| Seconds | `--steps 300000 --loss 26`, at b089a400 | `--steps 210000 --loss 38 --checkpoint-every 20`, under `perf` |
|---|--:|--:|
| Start and exit | 1.0 | 1.1 |
| Silence and verdict | 3.5 | 3.4 |
| Fetch and restore | 0.1, with no checkpoint | 0.9 |
| Replay | 19.5, of 25 | 13.2, of 15.5 |
| Slow steps just after it, most likely the checkpoint that had come due | 2.4 | 2.1 |
| One other checkpoint | 1.9 | 2.4 |

**So the length of the replay is most of it, and its speed little.** The program's own arithmetic is about 0.55 of a first run, and these replays took 0.78 and 0.85.
The length follows from the interval, [whose prior was changed](choosing-the-interval.md#the-prior). Detection was left: all but 0.4 s of it is the timeout that keeps a machine that has paused.

What is above the arithmetic was then timed within the four replaying ranks, on five cores of a busy computer:

| | |
|---|---|
| A usual step | 105 to 113 us of arithmetic, 9 of sends and 9 to 21 of receiving. That is 0.6 to 0.7 of a first run |
| The slowest of four | the ranks still wait for each other in every step, and on that computer one of them was nearly always 25 us late |
| Two ranks on one core, though there was one for each | in a fifth of the steps, which then took 341 us in place of 197 |
| A new log's pages | up to 33 ms for a batch, where a log in its second interval needs none |
| Survivors' payloads | waits of 2 to 7 ms in every 700 to 1,400 steps, which is about a window's worth |

None of these was mended. Survivors do not spin: none had 0.04% of a profile. In the second run above, the vaults also used 22 CPU seconds beside the replay, to rebuild and store shares.
Repairs read four times as much as the fetch does, and at the same time. Holding them back would shorten the restore, but lengthen the time with less redundancy, and was not built.

## Loops of polls

A rank that spins on a poll misses about 600,000 times a second, and replay has to return from each of those calls. Each decoded its receipt three times, and polled the lanes' sockets.
Now the next receipt is kept decoded, and a poll within a run of misses looks at nothing else. The two were timed only together.

Here a rank spins for 600 us in each of 3,000 steps, and is then killed. These are seconds until it has done 100 more steps, in single runs on a loaded computer. The first run took 2.1 to 3.2 s.

| The loop | Millions of polls | Before | After |
|---|--:|--:|--:|
| `MPI_Wait`, which is the limit | 0 | 0.15 | |
| `MPI_Test` | 1.5, 1.4 | 0.59 | 0.26 |
| `MPI_Iprobe` | 1.7, 2.2 | 0.65 | 0.45 |
| `MPI_Test`, with a second thread | 1.2, 1.3 | 0.53 | 0.42 |
| `MPI_Test` and `MPI_Wtime` | 1.0 to 1.3 | 0.91 | 0.75, 0.96 |

No gain is established for the last, where each reading is a receipt. Making a live poll linger would leave fewer to replay. It was not built, since it would slow a program that does a little work between its polls many times over.

## How far replay is from its limit

    bench/timeline build --steps 36000 --loss 6 --state 32 --checkpoint-every 100

With no checkpoint there is nothing to fetch or repair, so this times replay alone. On a quiet computer, at 9e443b6d, the gap in the output was 7.60 to 7.98 s in three runs. Of that, 3.45 s is detection.
So 5.7 s of steps were replayed in about 4.35, which is 0.76. A step took 160 us, where it had first taken 210. **The limit is the program's arithmetic, 115 us or 0.55.** This is a profile of the four ranks, on a busier computer:

| | Part | |
|---|--:|---|
| The program's arithmetic | 68% | |
| Waiting | 16% | for the slowest of the four, and a third of it in stops of 6 to 12 ms that all four share |
| MPI calls | 16% | No function has 1%. Nearly every message is unexpected, and so is copied twice and indexed. Copying and summing the sends, which receivers have already, is about 3% |

- **Survivors do not spin.** Fifteen of the 20 cores were idle, and the successor's daemon used half of one.
- **Sends cannot be skipped.** The log must have them again for the receiver's own recovery, and their digest is what catches a replay that diverges.
- **The shared stops look like a feed that runs dry.** A throttled source is let go only when the rank has nothing of it left, or little of anything.
  And a rank takes its whole inbox before it looks at the lanes from the ranks that replay with it.

**So in a replay, a source is let go when 256 of its messages are left.** [A patch](patches/replay-feed.patch) also puts lanes ahead of a backlog. These are the gaps in seconds, by turns on a quiet computer:

| Neither | **Letting go early** | Both | Lanes first, on another day |
|---|---|---|---|
| 7.96, 8.00 | **7.46** | 7.44, 7.58 | 7.64 to 7.90, against 7.60 to 7.98 |

That is a replay of about 0.70 in place of 0.79. An earlier trial of both had 7.48 twice, against 8.06. As it was kept, three runs on another computer had 7.00, 7.55 and 6.81, with nothing beside them. The patch adds nothing, and would be on every message's path, so it is left out.
The price is memory: the sources that are let go may hold up to about half of the limit on unexpected messages between them, beside those that are far ahead.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

- A replay that diverges is caught by 64-bit digests. A restarted rank does nothing new until it has repeated every message that another rank has from it, every line of stdout and every change to a file, and the restarted ranks that it talks to have done the same.
  Something wrong can still precede the halt if a replay fills a log that holds little more than its predecessor's did, or that stays full for `--wait-for-machines`, or waits for a rank that still follows forecasts after an earlier recovery. So it can if it only skips output whose moment timing may decide, as with a wrapper, a child, a handler or a second thread. So the report says that files may be wrong, and a resume takes them back.
