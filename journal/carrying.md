# Carrying

**Decision:** the receipt of an *observation* (a reading of a clock, the outcome of a poll, or a choice among requests) holds no send on a lane. It rides ahead of the
payloads that may depend on it, until k machines in two racks have it. This is family-based logging with a rule for racks. Deliveries still hold sends.
The rank's rules are in `crates/protocol/src/carry`, and its frames and ring in `crates/shm/src/carrying`. [Gathers and sweeps](gathers-and-sweeps.md) has the daemon's half.

## The problem

Since clocks [became exact](bugs/timers-under-ticks.md), each send after a reading waited for three daemons. Most real models read a clock in every step, and the halo benchmark
took 3.2 times as long as under Open MPI. Without its reading it was about level.

| Option | Verdict |
|---|---|
| Clocks that tick | [built before](ticking-clocks.md), and removed, since timers' totals came out wrong |
| Send at once, and let the digests catch a lost reading | not built. A program that sends its timings would halt at nearly every loss |
| Carry for one hop, and hold at the second | not built. Every step has a second hop |
| The rank [asks its loggers](logger-lanes.md) itself | built, for what cannot be carried. It still costs a round trip in each step |
| **Carry until safe** | chosen. It waits for no round trip |

## The roofline

With 20 ranks on five machines, a rank takes in eight frames a step, of a dozen or two entries and marks each. At 15 ns for each that is about 2 us of a step of 200 (calculated).
The daemon is the greater danger. It has no core of its own, and a step ends with its slowest rank. To decode each entry once would take it 2 ms at each tick, and all ranks would wait (calculated).
So in the steady state it decodes almost nothing:

- A rank's own receipts reach it as bytes, through one ring and one counter. Positions count those bytes, so an entry can be cut without decoding it.
- The rank says up to where its ring of kept entries is safe. The daemon reads only the rest, and everything only for a recovery.

## The shape

| Question | Choice | Why |
|---|---|---|
| What has a stream had? | one cursor into the list of the table's growths | a cursor for each origin costs a pass over the table at every send. Now a send with nothing to carry compares a few words, and the streams of a halo share one frame |
| Who holds an entry? | up to k-2 machines besides its sender, which all have the whole of it | the design had a mark for each holder. Without those an older part may go one hop further, and an entry names one holder at most if k is 3 |
| How are machines named? | 16 bits of their random identity, and a hash of the rack | two that collide count as one, which is on the safe side. So the roster numbers nothing |
| What if a frame is missing? | each piece says how many frames its stream has had | to seed its checksum with that count, as designed, would keep a neighbour that reads the socket from checking it |
| What if a frozen rank wakes after a seal? | it publishes each record by an exchange, which a seal makes fail | the daemon then needs to know nothing of the piece that follows |
| What if a send has no lane? | it is held, as before | the daemon's path carries nothing, and this way the wait is counted |

## Bytes

`cargo run --release -p regrow-protocol --example carried_bytes` runs the ranks' code for a halo of 4,096 ranks on 512 machines, with readings of four bytes.
A payload has 940. These are bytes for each message between machines, with the entries and bare marks among them, for eight neighbours.

| Racks, as bands of rows | Readings a step | Marks go one hop | Marks go back to all holders |
|--:|--:|---|---|
| 16 | 1 | 385 (18.3 and 14.9) | 291 (12.4 and 14.1) |
| 16 | 4 | 604 | **440** |
| 16 | 20 | 1,775 | 1,236 |
| 8 | 4 | not run | 1,304 (41.8 and 24.2) |
| 4 | 4 | 7,397 (261 and 48) | not run |
| 512 | 4 | 197 (5.2 and 7.3) | 212 (5.2 and 9.4) |

**The goal of 300 bytes at four readings is missed.** Of the 440, receipts are 198, and headers and marks the rest. A receipt spreads through its rack until it has left it.
**With four neighbours it is 1,023 bytes,** in 32 entries, since no messages share a frame.

- Tighter headers would give about 380 (calculated), for a coding in which entries depend on each other. Not built.
- One entry for each machine would let a receipt cross between two machines once, and not on each of eight ranks' lanes. That should meet the goal. But it needs a table that a machine's ranks
  write together, and a payload would depend on a frame in another rank's socket. [Lanes](lanes.md) were designed so that a frozen or wild rank cannot hurt its neighbours in that way. Not built.

### Shared marks

With four neighbours, the news that a receipt is safe follows it along a row two steps behind, and never caught up. So the ranks of a machine now share their safe marks, in a table with a check on each.
That news then crosses a machine in one step. Nothing depends on the table, so a rank that is frozen or wild can only make receipts travel further.
A rank uses it only when 32 rows have changed since its last frame. The halo benchmark, with a rack for each of five machines, has 20.

| Bytes a message, at four readings | Before | After |
|---|--:|--:|
| four neighbours, 16 racks | 3,185 | 1,023 |
| four neighbours, 512 racks | 1,393 | 561 |
| eight neighbours, 16 racks | 440 | 439 |
| [the simulator](simulating-carrying.md#what-it-costs-at-scale), four neighbours, 16 racks | 4,650 | 1,278, and 1,604 from the busiest machine |

In lockstep, the first column is after 12 steps, and the second after 40. A rack's gathers now cost the busiest simulated machine 3.9 MB in place of 10.2.
The simulator drives this code, and catches a mark that is used for another incarnation. The model check leaves it out.

## Time

These are from `bench/same-cores build ROW --seconds 4 --turns 1` on a quiet computer, three times. The runs have no checkpoint, and logs that are still growing.

| Row | Whole run | Over |
|---|---|---|
| `named`, the halo benchmark | 1.12, 1.11, 1.03 (3.2 before) | Open MPI |
| `timers` | 1.40, 1.40, 1.42 (6.2 before; 1.13 with protection off, in one run) | Open MPI |
| `waitany` | 1.17, 1.11, 1.05 | Open MPI |
| `testall` | 1.21, 1.25, 1.28 | protection off |
| `server` | 0.86, 0.84, 0.67 | protection off |

With round trips of 1 ms (`bench/delayed 1000`), 12,000 steps of the halo took 1.37, 1.04 and 1.06 times as long as with protection off. The first was the first run on a new virtual machine.
A shorter run on a busy host gave 1.6.

A profile of two rows beside protection off gave these microseconds for a rank and step. The rest of the difference is waiting for neighbours.

| Cause | `named`, in a step of 290 | `timers`, in a step of 1,800 with ten exchanges |
|---|--:|--:|
| reading and keeping entries | 5 | 31 |
| making frames and their checksums | 2 | 10 |
| the daemon | 3 | 15 |
| page faults, mostly of the growing log | 4 | 20 |

## What went wrong

- **With k = 1 nothing was kept,** on the guess that the daemon would have read the outbox. But recovery reads only loggers and rings, and the first fault test halted.
- **One forgotten entry pinned the ring.** A mark went one hop, so a rank that got an entry by a route that was not used again, as in an allreduce, never heard that it was safe.
  Its daemon then read all that followed, and sent it to the loggers. Now a rank passes on the news that something which it took to be unsafe is safe. That also stops floods sooner, as the table shows.
  Where messages go only one way, or fewer than k machines have ranks, the daemon still reads every entry.
- **Decoding was slow for a reason that no source shows.** The decoder returned its entry through memory, and the caller's wide loads stalled on its narrow stores. It is now always inlined.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

An *observation* is a reading of a clock. Its receipt rides on lanes, ahead of each message that may
depend on it, until it is *safe*: saved, or held by k machines, which are not all in one rack, if the job has three, or one chassis. So whoever has a message or a receipt also has every receipt
that it depends on, unless that is safe. Recovery gathers those from the machines that can hold them, and replay observes the same again.

Output, changes to files, checkpoints, exits and messages that take no lane carry nothing. They wait until the rank's own receipts are saved, and those that it has taken are safe.

A daemon saves an observation's receipt within a tenth of a second and a round trip, if k loggers answer. Until then it is lost with its holders, which can be any k machines
that are not all in one rack or chassis. So the job waits `--wait-for-machines` for that many silent machines, even if every replica set can do without them. Then it goes on only if
the replays repeat all that others have from those ranks. Otherwise it halts, and names the lost machines.
Ranks that are lost together may have exchanged observations that are lost with them, and that their replays make afresh. No survivor, output or file has seen those.
