# Clocks that tick

**This has been [removed](bugs/timers-under-ticks.md), and clocks are always exact.** What follows describes the code up to 4cbc498.

**Decision:** a clock is exact while it is seldom read. Otherwise each place that reads it is shown its own time once in a tick, and
the readings between make no receipt. The code was in `crates/interpose/src/time`.

## The problem

An [exact reading](clocks.md) is a receipt, so the next send waits for the loggers. Models read `CPU_TIME` or `system_clock` around
every exchange. Then every exchange waits a round trip, and wakes a daemon that has no core of its own. [Predicted readings](forecast-clock.md) showed
intervals in the wrong steps. The aims were a cost of about 1%, no interval off by more than the reported resolution, each timer's total over 20 s
within 5%, and no weaker recovery for a program that sends its timings.

## The race with readings that travel

The other design keeps every reading exact, and holds no send for it. Readings go with a machine's payloads, and are passed on until they are saved.
Commit 603f200 has a prototype of its **best case**, in which a reading is a receipt that holds no send and wakes no daemon. It leaves out
the bytes on payloads, passing them on, the waits when that goes too far, and all of recovery. It was measured on top of 914593b, with:

    bench/clocks build 'REGROW_CLOCKS=travel build' 'REGROW_CLOCKS=exact build' --seconds 4 --turns 3 --slots 1

That is five machines of one rank. **The computer was heavily loaded** (a load of 50 to 140 on 32 cores), so only differences of a factor mean much.

| Program | Clock | Seconds, in three turns | Receipts that hold sends, a second and rank |
|---|---|---|--:|
| `timers.f90` | never read | 7.83, 4.45, 3.75 | 3 to 6 |
| | ticks | 7.90, 4.12, 3.00 | 370 to 510 |
| | travels, at best | 8.83, 6.15, 3.60 | 3 to 7 |
| | exact, and holds sends | 20.6, 18.9, 16.8 | 7,000 to 8,600 |
| `halo.c` | never read | 3.12, 3.33, 3.11 | 12 to 13 |
| | ticks | 3.23, 3.40, 3.18 | 89 to 94 |
| | travels, at best | 4.89, 3.50, 3.71 | 8 to 12 |
| | exact, and holds sends | 9.26, 8.04, 8.53 | 1,900 to 2,200 |

Longer runs of `timers.f90` were no clearer: 19.8, 7.1 and 19.3 s with no readings, 17.0, 8.2 and 27.6 s with ticks, and 9.5, 20.2 and 23.1 s with readings that travel.

Processor time depends less on the load. This is what one reading added to a rank's own, in three runs of a loop that reads a clock before each small send:

| Call | MPICH | Ticks | Travels, at best |
|---|--:|--:|--:|
| `MPI_Wtime` | 0.02 to 0.04 us | 0.26 to 0.52 | 0.25 to 0.27 |
| `getrusage`, which `CPU_TIME` calls | 0.72 to 0.79 us | 1.6 to 2.2 | 2.4 to 2.6 |

So both designs are much faster than holding every send, and these runs do not show the other's best case to be faster than ticks. Ticks were
kept, as they need no change to payloads or to recovery. They pay with accuracy: readings that travel would get every interval and every timer right.

The aim of 1% is **not shown**. Ticks added 2 to 4% to these short runs of `halo.c`. In `timers.f90`, twenty readings in a step of 1.1 ms are about 3%
before any hold (calculated), and plain MPI pays nearly half of that too.

## Who is shown the time

The obvious clock advances at the first reading after each tick, as a sampling profiler does. That gives a timer with a small share a few
large samples. So time is owed to the place at which each interval ends, and each place is paid its own.

These figures are **simulated**, by `cargo test -p regrow-interpose ticks -- --nocapture`. Each is the worst total in ten runs of 20 s, in which a
receipt holds a send for 125 us. The sampling clock has as many holds. The cost counts one rank's holds, and nothing else.

| Loop | Sampled | Each place is paid its own | Cost |
|---|--:|--:|--:|
| twenty timers of 0.2 to 30 us around ten exchanges | 206% | 0.8% | 1.0% |
| the same, in a program that has asked for the resolution | 97% | 0.2% | 4.1% |
| the same as the first, with holds of 2 ms | 164% | 0.8% | 10.7% |
| four loops that take turns | 6% | 1.1% | 0.8% |
| kernels of 300 and 1,500 us, chosen at random and timed at one place | 18% | 1.0% | 0.8% |
| such kernels of 100, 200 and 600 us | 15% | 4.5% | 1.0% |
| the same, with holds of 1,125 us, as they are counted where daemons have no cores | 52% | **25%** | 1.6% |
| the same, with holds of 2 ms | 50% | **23%** | 2.8% |
| two such kernels of equal length | 14% | **12%** | 0.8% |
| ten such kernels of equal length | 32% | **41%** | 0.8% |

The last four rows miss the aim. Nothing but the lengths of their intervals tells those timers apart.

A place is the return addresses near the top of the stack. At first that was all, and the test had to unroll its ten exchanges to pass. But
a loop over fields may have a timer for each pass, and they all take equally long. So a place is also split by a register or word of the stack that cycles,
which is the loop's counter. Finding it takes 64 readings. Those were at first pooled, which left one timer 5.4% short on a loaded computer. They are now exact.

Intervals of over 262 us are owed their time apart, by octaves, so that kernels at one place get their own. On a loaded computer that left up to 4.8% of a timer
unpaid in octaves that seldom came again, and 6 to 11% of a short timer in two runs. A stall among its first intervals does that in the simulation. Both are now paid sooner.

## What a hold really costs

The figures above count one rank's holds, each at its time to saved. On a quiet computer with a rank on every core, 70 holds a second cost the halo benchmark
15 to 20%, though each was saved in about 200 us. A hold wakes every daemon several times, and each wake stops a rank. So a millisecond is now added to the cost of a hold where daemons have
no cores. That left about 27 holds a second, and 5 to 11% (24.0 and 25.8 s against 22.9 and 23.2 with no clock, for 8 ranks).

Most of those are payments out of turn, to bands of slow steps, which ranks do not share. A budget of one in the time of 1,000 holds cut them to a
quarter in the simulation. But three timers then missed 5%, one by 17%, so it was not kept.

Most slow steps are slow because the rank has waited, often for another's hold. So an interval's length now leaves out the time spent waiting for messages.
`estuary -t` then had sends held in about a seventh as many steps. The halo benchmark took 13.3 and 13.8 s against 12.4 and 12.7 with no clock, in runs so
short that half of their holds are the exact readings at the start.

On a loaded computer, the test of two kernels at one place then missed 5% in about one job of three, and did so without the change above too. A stall of the short kernel
fell in a band that both share, and was paid to either. So a site that clearly has several timers now pays its stalls at once. Twelve such jobs then
passed, with 3.2% at worst. In the simulation that raises the cost of three such kernels from 1.0 to 1.9%, and from 2.8 to 20% with holds of 2 ms.

On eight virtual machines, whose calendars were up to 67 ms apart, ticks are not shared either. There the benchmark took about twice as long with protection
as without, and one rank had sends held for its clock in 577 of 4,000 steps. After the changes above it took about 1.4 times as long.
**Ticks are therefore not yet nearly free.** Readings that travel deserve a second race, on a quiet computer.

## Replay

A reading that has not moved leaves no trace, so nothing says how many a predecessor made after its last receipt, and its messages may
depend on them. Each receipt therefore permits a number of them, and a successor shows as many unmoved until it is proved to be on new ground.
`tests/programs/sent_timings.c` sends the readings of every kind of clock, while ranks and two machines at once are killed.

The first proof of new ground was wrong. It was the end of replay, which shows only that no *message* left beyond that point. But a write that continues a file
ends replay and makes no receipt, so a predecessor may have gone on reading the clock, writing and printing. An independent review found that a rank which
stamps the lines of its own log halted after six of seven kills. The proof is now a send, or a look outside that needs a receipt (`Engine::may_trail_predecessor`).
A predecessor could let nothing out after either without a receipt that the successor would have had. `tests/programs/stamps.c` is killed at such lines.

## Names made from the time

The same review named 300 files by `gettimeofday` in a timed loop, with no fault, and was left with 290. The clock crept by nanoseconds, which that call drops.
Three rules replace that. The alternatives were reasoned about, and not built.

- **The calendar is a clock of its own.** Most programs time with another clock and seldom ask for the date, which is then exact.
- **A ticking calendar creeps by a microsecond for each reading,** and a reading waits until a microsecond has passed since the last. Without the wait a short timer
  would be overpaid, and the clock could run ahead. Creeping for each call or send, as the other clocks do, would let replay take more or fewer readings,
  but a poll or a send can be much shorter than a microsecond.
- **After a rank makes a name, no reading is silent** for a second of the calendar, or a millisecond of another clock. Regrow cannot see how much of a reading
  the program keeps. Making only the next reading exact would not do, since that is usually a timer's, and the one for the next name is stale again. And a jump to the true
  time would give one timer what all are owed. So each place is paid its own debt, and the totals stay right. The span is counted in the time that is shown,
  so a successor keeps to it too. Writes to a file that is already open do not count, or a program that keeps a log would never tick.

## Later changes

[Timers that share a place](bugs/shared-timers.md) are now told apart where a register or the stack says which is read, and an interpreter's clocks are exact.
The figures above are from before that.
Clocks then ticked only with `--clock-slack`, and now [never do](bugs/timers-under-ticks.md).
