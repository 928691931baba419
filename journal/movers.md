# Movers: where and when a deposit runs

**Decision:** deposits keep to the CPUs that no rank needs. Where there are none, and a link is the limit, all machines move their blocks on common beats.
A machine's deposits share one limit on their rate, which keeps the links' queues short.
The code is `node/src/tuner/movers.rs`, `node/src/binding/spare.rs`, and `throttle.rs`, `beats.rs` and `priority.rs` in `vault/src`.

## The problem, and the limit

A step ends when its slowest rank does. So whatever takes any rank's core, or sits in a queue ahead of any halo, stops the whole job.
[On nine machines](where-the-time-goes.md) a checkpoint lost 22 s with five of eight cores idle.

With a spare core, the limit is the pause: one copy of the rank, which is 0.04 s for 256 MiB, and 0.1 s when 20 ranks share the memory.
With none it is the pause and the vault's CPU time, about 0.35 s. A slow link should add nothing to either.

## Measuring

    bench/checkpoints build /tmp noise --ranks 5 --cores 8 --link 1600 --profile

The benchmark once took one usual pace for a whole run, and printed negative costs under load. It now uses the pace on either side of each checkpoint.
It first found checkpoints by the longest steps, but noise made longer ones than a pause of 30 ms. It now looks for a row of them, an interval apart. That can still go wrong, so it prints where it found them.

Unless they say otherwise, figures are ms lost by five ranks of 256 MiB of noise, as five machines. They had cores of their own on a computer whose memory and cache were busy. Each line is one run.

## Spare cores

| Five ranks on eight cores | First, second, third |
|---|---|
| The vault's threads go anywhere | 1671, 465, 369 |
| **They keep to two of the three spare cores** | 241, -5, 152 |

Idle cores alone did nothing, since the vault has more threads than there are of those. Nor did [an earlier trial](storing-checkpoints.md#cores) of this gain anything, when every message still went through the daemon.

| Question | Chosen | Why |
|---|---|---|
| Bind the ranks? | No | The scheduler moves an unbound rank off a mover's core, as another is then idle. With no spare core, binding gained nothing: 417 and 489, against 371 and 330 |
| Bind the event loop? | No. Up to half of the spare CPUs are left out of the movers' | Ranks and every other thread would inherit its CPUs |
| Which cores? | Whole ones, evenly spread. Otherwise the ranks' sibling threads | An unbound rank should not have to leave its socket. **Hardware threads and sockets were tested only on a made-up topology** |
| Always? | Not if they would take over half an interval, after a log has been full, or for a stop or a move | A checkpoint that is durable later lengthens replays. Two spare cores of 128 would need 38 s for ranks of 256 MiB (calculated) |

A change of place reaches only the work that begins after it. Unbound ranks with several threads are counted as one core each, so their movers are confined for nothing.

## The throttle

The old one had a limit for each destination, with a floor of 40% of the best rate to it. By reading, it had two faults that five machines of one rank hid.
A destination that had once had the link to itself kept a floor of 40% of the whole link, so seven floors were far above it. And a connection that began behind a full queue took that for the least round trip.

Now one limit serves the machine, since one mover feeds all of a checkpoint's shares at the pace of the slowest anyway. It follows the longest mean delay to any destination, and the least round trip outlives connections.
It engages only once a queue has been seen. Whatever the delay, it rises while less than 55% of the link is achieved, and it is lifted for a repair, a stop, a move or a full log.

`bench/router` gives each machine a link of 200 MB/s with a queue of 20 ms in each direction. A checkpoint needs 1.8 s of it. TCP is BBR. These are the second checkpoints:

| | Three spare cores | None |
|---|--:|--:|
| At 50d663ca | 1020 | 1292 |
| One limit, tolerating 150 us | 694, 818 | 1387 |
| And beats | | 1328, with ranks bound but the daemons not |
| **Tolerating 60 us** | 685, 375 | **1024** |

The last rows also have [the single pass](checkpoints-in-memory.md), and the runs differ in how the daemons were bound, so this shows a direction and no more. The slow steps last about 3 s, which is 1.6 times what the link needs.

- **A mean delay of 150 us kept the link 95% busy,** and steps of 215 us took half as long again. The last tenth of a link is not worth having.
- **The first version starved deposits on real machines.** On a link of 170 MB/s whose round trips jitter by themselves, one machine sent 20 MB/s, and redundancy was not back 37 s after a loss, where it had taken 12 to 27.
  By reading, the capacity was taken in the first 0.2 s, while a deposit gathered speed, and could grow only in periods without delay. It was also lowered on trial when the link stayed full, and one calm period made that final.
  Now probes with no limit repeat while the limit is at a bound, for up to a twentieth of the time in the end, and the capacity never falls. The figures above are from before that change.
  **The price:** a link that loses over a third of its capacity for good has a full queue at every checkpoint.
- Jitter still counts as a queue, so on such a network deposits run at the floor. A percentile of the idle round trips would be a better base than their least, and was not built.
- A priority in the socket does nothing in a switch with one queue, or in a tunnel. A window in place of a rate would need a wakeup for every block, which beats forbid.

## Beats

A thread whose socket is full, or empty, sleeps until the next multiple of 100 ms on the calendar's clock, or of a half, a quarter or an eighth of that if the buffers could not bridge it.
They apply only on the ranks' cores, once the throttle has engaged, and not when memory is short. This is half a millisecond to a letter, with `M` for a mover, `r` for a receiver and `o` for the rest of the daemon:

    core 1  ........oorMMMMMMrrrrrMMMMo..........
    core 2  ........oorrrrMMMM.Mo................
    core 3  ........orrrMMMoMo...................
    core 4  ........oorrrrMMMMM..................
    core 5  ........oorrrrMMMMrMMM...............

A receiver that does not read has its acknowledgements delayed, which the throttle would take for a queue. `SO_RCVLOWAT` prevents that, and widens the buffer with no privilege.
The sender's buffer is held to `net.core.wmem_max`. Where that is 208 KiB, a stream of over 17 MB/s gets no beats (calculated).

**A wrong guess.** Beats at first seemed to gain nothing. The benchmark's daemons were in separate network namespaces, so each believed that it had four spare cores, and they never used beats.

## Twenty ranks

On a quiet 32-core EPYC virtual machine, one run each, with the single pass and copies in memory:

| Ranks of | 20 cores | Target | 30 cores | Target |
|---|---|--:|---|--:|
| 256 MiB of noise | 1282, **806, 687** | 450 | 249, 167, 211 | 200 |
| 128 to 384 MiB, like a model's | 723, 464, 466 | 450 | | |
| 1 GiB of noise, whose copies went to one disk | 2333, and no second | 1800 | 685, but it never became durable | 700 |

With default settings, `bench/timeline build --state MIB --steps 230000 --loss 30` has 47.8 s of steps. One run each:

| MiB | In all | Start | Exit | Checkpoints | Stall, of which detection is 3.5 s |
|--:|--:|--:|--:|---|--:|
| 32 | 60.6 | 0.2 | 0.3 | 0.33, 0.18, 0.15, 0.19 | 10.9 |
| 256 | 62.5 | 0.4 | 0.4 | 1.42 | 11.8 |
| 1024 | cut off at 85 | | | | |

**The replay is the largest part,** and only a cheaper checkpoint shortens it. One of 32 MiB costs a quarter of what one of 256 does, and not an eighth. That fixed part was not traced.
These runs came before copies were [partly kept in memory](checkpoints-in-memory.md), which changed the figures for 1 GiB.

The exit needed no change. Five ranks of 400 MiB that ended in the middle of a deposit were gone 0.45 s after their result. The 14 to 23 s that ranks of 1 GiB once took were probably the shared disk's, and were not timed again.

## Nine machines

**The target there, of 3 s lost, is missed.** With six ranks of 1 GiB on eight cores, at e42beb1b, a checkpoint still lost about 20 s, and was not durable when the job ended 41 s later.
It had gone at 125 MB/s, which is the throttle's floor, while steps fell from 370 a second to between 60 and 250. Half of the cores were idle.
That is one run, and with protection off the same network sank from 450 steps a second to 150 by itself. The first 25 s, in which staging took new pages, were still at 210.

So a mean rate below the link's is not enough there. The likely cause, which was not confirmed: that network is one process on each machine, with packets of 60,000 bytes, and the kernel sends two at a time.
Each burst holds the link for 0.6 ms, whatever the rate. Some 40 connections are paced without regard to each other, so their bursts collide, and a step of 2.7 ms waits for the worst queue of any machine.

### One pacer for the machine

So each write was given a turn on one clock for the whole machine, and marked so that the kernel would not join it to the next ([the patch](patches/one-pacer.patch), on eabd8d7e).
The network's pace wanders too much to compare runs. So one job of six ranks of 128 MiB on each of nine machines took 18 checkpoints, 20 s apart, and went through five ways in turn. Each machine sent 0.9 GiB for one.

    bench/scale pack KIT ADDRESSES --machines 9 --rack 1 --ranks 6 --state 128 --flags '--checkpoint-every 20s' --steps noise=90000 --only noise-on

| | Seconds lost, against the pace on either side | Seconds until the last machine had sent |
|---|---|---|
| **The kernel paces each connection, as before** | 4.0 for the job's first; 3.0, 1.3, 1.0 | 7.5; 5.0, 4.5, 5.0 |
| The same in bursts of 16 KB | 5.2, 2.7, 2.4, 2.5 | 7.5, 4.5, 5.5, 5.5 |
| One pacer, with 16 KB | 5.2, 4.2, 2.7, 3.9 | 8.0, 8.0, 5.5, 5.5 |
| One pacer, with 44 KB | 3.2, 3.0, 3.2 | 4.5, 5.5, 6.0 |
| No limit | 3.2, 1.6, 2.6 | 4.5, 3.5, 4.5 |

**The guess was wrong: shorter bursts lose more.** That network is a process on each machine, so its limit is most likely its work for each packet, which deposits and halos share however they are spaced.
The old way was kept. Deposits take 1.15 times as long under it as with no limit, which meets that target. **What stops the other is the bytes.** Even the best checkpoint lost a fifth of its length,
and ranks of 1 GiB need 40 s of such a link, which makes 8 s. No network with a real switch could be had.

## What stands in the way

- **With no spare core, the cost is the daemons' CPU time.** That was 2.8 s for a GiB with 20 ranks, against 1.55 with five, which points at the memory. Only fewer copies help.
- **A slow link still costs three times the limit** on full cores. The simulated router's own work is on the ranks' cores there, at its own moments, as a real card's interrupts would be.
- Beats were chosen by a simulation of 4,096 ranks, in which unaligned work cost a deposit's whole length. They have run on five.

## The rules, as built

Checkpoints are sent and stored on the cores, or else the hardware threads, that no rank needs. The ranks then lose little more than their pause. That takes one spare CPU for each 8 GiB of a machine's ranks at an interval of 32 s, more at a shorter one, and one for the daemon itself.
With fewer, checkpoints use the ranks' cores. Bind ranks that have several threads, as with `--cpus-per-rank`, or each is taken to need one core.

Where a link is the limit, checkpoints slow down to keep its queue short for the program's messages, to no less than about half of the link. They take all of it, and any core, while a failure is repaired.
On the ranks' cores, all machines then do that work at the same moments. That needs clocks that agree within a millisecond or two, and on fast links a `net.core.wmem_max` of 2 MiB or more.
