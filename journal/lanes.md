# Lanes

**Decision:** a rank ships its busy streams by itself, into its neighbour's memory or on one socket to each machine, and any receiver that waits
reads that socket. The daemons make these *lanes*, and keep their own path for everything else. The rules are in `crates/protocol/src/lane`,
the memory and sockets in `crates/shm/src/lane`, and the choice of streams in `crates/node/src/lanes.rs`. This replaces the decision in
[the data path](data-path.md).

## The problem

With a rank on every core, the daemon has none. Each message waited for it to be scheduled, twice, and was copied six times. The halo benchmark
took 1.45 times as long as under Open MPI on the same cores, and 1.25 with protection off. The first race had compared the daemon with ranks
that write once for each message. It had left out ranks that batch their writes.

Unless it says otherwise, a figure here is from 8 ranks as 4 machines on a quiet virtual machine of 8 cores, with
`halo -w 40000 -m 8` changed to read no clock. Such runs last a few seconds, and differ by about 5% from one to the next.
[Performance](../docs/performance.md) has the runs at full size.

## Beside the daemon's path, or in its place

| Option | Verdict |
|---|---|
| One path, driven by whichever process is waiting | not built. The protocol's state would lie in shared memory under a lock, and a rank that is killed or frozen in there would take its neighbours with it |
| **Lanes beside the daemon's path** | chosen. A lane may be lost at any moment, since streams already tolerate loss and repeats. So it is no part of a checkpoint or of recovery |

Three rules keep the proofs. A rank ships only what its daemon has cleared. It claims bytes before it ships them, and commits them before it takes
them, each in one atomic step that fails once the daemon has closed that end. And a daemon closes an end before it answers another incarnation.
No lock is ever taken from a process: a lane whose reader is stuck is retired, and another is made with new memory.
[The simulator](simulator.md), [the model check](model-checking.md) and [real faults](fault-testing.md) say what each found.

## Connections

A prototype with no receipts or checkpoints gave these times over Open MPI's, for 5 machines of 4 on a quiet computer of 32 cores.
The second column is seconds for 5,000 steps on eight virtual machines, where the daemon's path took 12.5, 13.0 and 11.9.

| | One computer | Eight machines |
|---|---|---|
| a connection for each pair of ranks | 0.95, 0.91, 0.97 | 19.3, 15.3, 17.6 |
| one for each pair of machines | 0.81, 0.79, 0.83 | 14.7, 12.3, 10.7 |
| **one from each rank to each machine** | 0.77, 0.75, 0.80 | 15.4, 12.7, 11.2 |

The last also has one writer, so a sender that dies in mid-frame spoils only its own lane. A connection for each direction did as well as one for both.

Should a slow network go back to the daemon's path, which writes once for a whole machine? On eight virtual machines with round trips of about 1 ms,
protection off, and ranks that spin for 50 us, the two could not be told apart. So there is one rule for all networks.

| Seconds | `named`, 2,000 steps | `deep`, 800 | `estuary`, 1,500 |
|---|---|---|---|
| lanes | 3.07, 3.20, 5.44 | 2.38, 2.41, 4.07 | 2.23, 2.74, 4.08 |
| lanes only within a machine | 3.52, 4.09, 5.03 | 2.60, 2.68, 2.82 | 2.44, 2.53, 2.89 |

## Within a machine

Commit a551ea0 has a prototype of both sides, with a cold log and no checksums. These are microseconds one way, in three turns.

| | 16 B | 1 KiB | 64 KiB | 4 MiB |
|---|---|---|---|---|
| **a copy into the receiver's ring** | 0.16, 0.15, 0.15 | 0.35, 0.35, 0.35 | 4.25, 4.22, 4.22 | 311, 271, 268 |
| the receiver reads the sender's log | 0.15, 0.15, 0.15 | 0.33, 0.34, 0.33 | 3.50, 3.49, 3.43 | 225, 222, 217 |

Reading the log saves a fifth on long messages, and nothing on a halo's. But each rank would map its neighbours' logs, and a receiver that computes would keep
their pages from being spilled. The ring was kept. With it, 8 B take 0.62 to 0.74 us.

## Batching

A write costs about 10 us, so the sends of a step to one machine should share one. But nothing of Regrow's runs after `MPI_Isend` has returned,
and the program may compute for an hour. So a send waits for the next only if sends like it have always been followed at once. If that proves wrong, the daemon
ships it at its next tick, up to 100 ms later, and that kind of send needs 16 times the evidence from then on.
[A balance](irregular-traffic.md) has since replaced that rule.

## What was left once the daemon was off the path

The first lanes were no faster than Open MPI: 1.60 to 1.98 s for 8,000 steps, against 1.68 and 1.72, and 1.39 to 1.43 for the prototype.
The median step was as short as the prototype's. The time went in the slow steps.

| Change | Over Open MPI, protection off | Daemons' CPU, ms a second |
|---|--:|--:|
| ranks spin for 5 ms and not 200 us, daemons do not spin, and all look at their ranks in step, every 4 ms | 0.96 to 1.00 | 150 |
| ranks add to [counters](../crates/shm/src/tally.rs) in place of a record for each message, and daemons look every 25 ms | 0.90 to 0.97 | 55 |
| every 100 ms, while nothing else happens | 0.87 to 0.92 | 23 |

- **A daemon's time counts several times over.** It used 2% of the cores and cost 12%, since each wake stops one rank, and a step ends with its slowest.
  Each took about 100 us with cold caches, however little there was to do.
- **Credit was written outside the lock on the socket,** so writer and reader met on the kernel's lock and slept, 45 times a second. That is mended, and made no measurable difference.
- Pinning ranks gave nothing. Nor did rarer looks, as long as each message had a record: that was half of the daemon's work.
- Rings of 1 MiB in place of 256 KiB made 1 MiB between machines a tenth to a fifth quicker, and the halo no quicker. They were not kept, for their memory.

## How long to spin

The long spin was the main gain on one computer. It was a disaster on eight virtual machines, whose network is a tunnel that runs on their own cores:

| Protection off, seconds | `named`, 2,500 steps | `estuary`, 2,000 steps |
|---|---|---|
| the daemon's path, at 7d0a127 | 4.83, 7.16 | 4.09, 3.52 |
| lanes, spinning for 5 ms | 8.83, 8.88 | 6.30, 3.87 |
| lanes, spinning for 50 us | 4.46, 5.88 | 3.99, 3.36 |

The first guess was to choose by the least round trip, but the kernel gave that as 50 us there. The cause is that other work needs the cores, so a rank now
measures just that: the gaps between its own looks (`crates/shm/src/spin.rs`). With it, 4,000 steps of `named` took 6.29 and 6.57 s, against 6.51 and 7.03 with the short spin.
3,000 of `estuary` took 5.03 and 7.89 s against 4.57 and 4.69, so it is not as good everywhere.

That rule fed on itself at first. A checkpoint crowds the cores, ranks that then sleep come to share cores, and so they crowd each other when they spin again.
One run of 8 ranks took 37 s in place of 17. Now the cores must be crowded for 60 ms of spinning on end, and two runs with the rule took as long as two without.
That was too slow to notice the tunnel: `named` took 8.6 to 9.2 s on the eight machines, against 7.3 to 8.0 at 7d0a127. So gaps of a fortieth now count, but only where waits are long.

| Eight virtual machines, 64 MiB a rank, no checkpoint due; seconds | `named`, 3,000 steps | `estuary`, 2,000 steps |
|---|---|---|
| 7d0a127, protection off | 5.58, 5.99, 8.11 | 4.30, 5.11, 6.02 |
| lanes, protection off | 5.55, 5.73, 8.32 | 4.33, 4.62, 5.61 |
| lanes, protection on | 7.70, 7.98, 8.46 | 4.29, 4.39, 5.60 |

`named` reads a clock in every step, and `estuary` does not. On one computer the two rules took the same time, in eight pairs of runs. The second of a pair
was always the quicker, by up to 14%, probably because the first had touched its memory.

A daemon that never spins made a master with workers slower than before lanes, since each of its answers waits for the loggers: 2.85 and 2.57 s for
`farm -r master -s 6000`, against 1.86. Spinning for 200 us gave 1.80 and 1.86. Open MPI took 0.88.
Commit e01b137 had the daemon spin while it was woken very often. The halo benchmark then took 99 s in place of about 20 in its one run, so that was removed.
The feedback above was not known yet, and may have been the real cause. **A master with workers is therefore slower than before lanes.**

## Known weaknesses

- [Long messages](long-messages.md) are slower than under Open MPI.
- With protection on, every byte also goes to memory that may never have been touched, and heavy traffic soon waits for checkpoints.
- Under `--encrypt` there are no lanes between machines.
- Daemons tick in step only if their machines' clocks agree.

## Where it is in the code

As of 0.3.0. [The manual](../docs/architecture.md) has the short form.

1. The sender appends to its log as before. If nothing holds the bytes, it ships them itself (`shm/src/lane/sending.rs`): into the receiver's ring within a machine, and otherwise with one write for all its receivers on that machine.
2. Any of those receivers that is waiting reads the socket, and fills the others' rings too (`shm/src/lane/receiving.rs`).
3. Both ends keep their positions in shared memory. The daemons read those ten times a second, and sleep in between.

The daemon ships whatever a rank has left behind. When anything about a lane is wrong, the daemons retire it, and repair its streams as after a lost frame. `protocol/src/lane/mod.rs` has the rules that make this safe.

Between machines, short writes in quick succession go as UDP datagrams. At the first doubt the sender repeats them on the lane's connection (`shm/src/lane/wire/datagrams.rs`).

With `--network verbs` the same records go on in a window of the receivers' memory, which the sender writes by RDMA (`shm/src/lane/window`). The daemons arrange that (`node/src/lanes/windows.rs`).

Each end sums a payload once, into its stream's digest (`protocol/src/rank/envelope.rs`).
A stream that long messages overrun moves to a wider ring, and its sender stays in the MPI call for a while to ship them (`shm/src/rank_end/linger.rs`).
Within a machine the receiver reads the longest straight from the sender's log (`shm/src/lane/loan.rs`).
A waiting rank spins for a while, and then sleeps (`shm/src/spin.rs`). Where ranks fill a machine each has its own core, to which it returns if the scheduler has moved it in with another (`shm/src/displacement.rs`).
