# Carrying in the simulator and the model check

**Problem.** [Carrying](carrying.md) lets a send leave before the receipts of its clock readings and polls are saved. Its rules had been tried only in a
small model, which shared no code with Regrow and had no corrections, checkpoints, drains, archives, trees or bounds. It was not to become the default until the real
`Carrier`, `Asks`, `Machine` and `Ledger` had passed [the simulator](simulator.md) and [the model check](model-checking.md).

    cargo run --release -p regrow-sim -- --readings                # holders fail while loggers hear nothing
    cargo run --release -p regrow-sim -- --readings --bug ignore-racks
    cargo run --release -p regrow-sim -- scale --readings 4 --forget-safe   # 512 machines: 12 minutes and 8 GB

## Design

**The old checkers were wrong in both directions.** They demanded that every receipt be saved before a send, and they would notice a lost one only if a failure
happened to make an orphan of it. Two new ones judge the invariant itself, at each step: *whoever has a payload or a receipt also has every receipt that it depends on, unless that is safe.*

- `copies` records the bytes that each rank made, and those that really reached a ring, a pool or a logger. It works out what is safe, and reads no safe mark or list of holders.
- `carried` keeps a vector clock of receipts for each payload and receipt, from the programs' diaries. Whoever takes, keeps, logs or inherits one must have its past.
  All that a daemon lets out must have a safe past. A successor must inherit the past of every survivor.

**Bytes on a lane are no longer history when they leave.** A sender and its receiver may be lost together, and the successor may then send others. The first run
had 208 alarms in 2,000 seeds, nearly all from that. Such bytes now join the history once their past is safe.

**Half of the plain seeds carry,** a sixth have logger lanes alone, and a third leave all to the daemons. A daemon saves at each tick, so few faults meet an unsaved receipt. `--readings` therefore
runs programs whose every payload and line holds a hash of all their readings, polls and choices, loses batches of receipts for seconds, and aims at the holders, the gather and the sweep. Each of the
three bounds is tiny in one run of five. Of the first 2,000 seeds, 747 passed on another rank's unsafe receipts, 267 inherited some, 160 filled a ring, and in 20 a logger answered a zombie.

## Deliberate bugs

Each rule has one, and `tests/sim/tests` demands that it be caught. These are the seeds of 1,000 with `--readings` that broke a promise.

| Rule | Bugs | Seeds |
|---|---|--:|
| Lanes carry | `pass-nothing-on`; `carry-nothing-within-machine` | 283; 257 |
| The receiver keeps, and counts holders | `count-too-few-holders`; `ignore-racks`; `take-after-lost-frame` | 478; 44; 76 |
| Batches for loggers carry | `log-without-carried`; `leave-own-out` | 655; 128 |
| All else waits | `print-unsafe`; `resend-unsafe` | 225; 466 |
| A ring outlives its rank | `drop-ring-at-crash` | 4 |
| Seal, then hand over all that is unsafe | `take-after-gather`; `hand-over-wanted-only` | 42; 3 |
| Hear all, in one era, and save again | `gather-from-too-few`; `keep-old-answers`; `trust-gathered` | 62; 15; 391 |
| Only sweeps free | `free-before-sweep` | 38 |
| A sweep ends a repair | `repair-without-sweep` | 0, so it has a story |
| Past a bound, wait | `ship-past-bound`; `take-with-full-ring` | 123; 73 |
| An ask has all, and all must answer | `ask-for-own-only`; `one-answer-for-all`; `ask-across-capture`, with `--archives` | 32; 103; 72 |
| A gather seals and reads logger lanes | `answer-after-seal`; `forget-asks` | 1; 19 |
| A lost logger's answer is void | `ask-lost-loggers` | a story |

`hand-over-wanted-only` passed 500 seeds while the checker looked only at what a successor released. It now looks at what the successor's machine has at its start.

## What it found

1. **With k = 1, a rank that crashed alone lost readings that a survivor depended on.** The rank did not put them in its ring, and its daemon had put off saving them.
   Reading the code had found this minutes before a seed did.
2. **A logger that had been declared lost could still clear a send.** Two such zombies answered an ask after the sweep that ended their repair, and then the asker's machine died.
   The fault was the stand-in's, which had followed the four rules that logger lanes then listed. The real daemon closed such lanes, but a real rank could settle an answer before it noticed. That is the fifth rule.

Both have a story in `tests/sim/tests/carrying.rs`. Then 107,000 seeds raised six alarms, all of them the checkers' fault:

- A rank and its daemon may record the same miss, so a log does not always say whose receipt it ends with.
- The answers to a gather that a new era has voided are held by nobody.
- A job that has had fewer than three racks may rightly have counted holders within one.
- A successor that never saved its inheritance binds nobody, and the next may inherit more.
- Stderr that came with a checkpoint was given the past of the next line (two alarms).

After that, 163,100 seeds broke no promise: 117,000 with `--readings`, of which 47,000 had drains, archives and resumes, Raft or diverging programs, and 46,100 of the older kinds.

Not simulated: the rings' memory and checksums, one frame shared by several streams, a rank that is frozen between writing a record and publishing it, and the pacing of asks.

## The model check

Ranks run the real `Carrier` and `Asks`. Every machine hears of rosters, and may do so late. k is 2, on three machines. No property failed. The first five run with the tests.

| Scenario | What goes wrong | States |
|---|---|--:|
| `CARRIED` | a reading's machine dies | 1,922 |
| `CARRIED_ZOMBIE` | it goes on as a zombie | 19,905 |
| `CARRIED_SWEPT` | it dies while sweeps free the holders | 2,826 |
| `CARRIED_ON` | a holder passes the news on and crashes, and then the reading's machine dies | 13,042 |
| `ASKED` | a zombie asks its logger | 558,868 |
| `LARGE_CARRIED_UNHURRIED` | a zombie, with gathers and sweeps that take any time | 2,032,855 |
| `LARGE_CARRIED_SWEPT` | a zombie, with sweeps | 36,957 |
| `LARGE_CARRIED_TWICE` | the successor crashes too | 21,813 |
| `LARGE_ASKED_SWEPT` | a zombie asks, with sweeps | 1,021,303 |

With k = 3 and two losses on five machines, `LARGE_CARRIED_BY_THREE` did not finish in 15 minutes of a shared core, nor `LARGE_CARRIED_AND_LOGGED` in 200 s. They serve to catch two of the five deliberate bugs.
So a receipt's second hop is covered by the simulator alone.

## What it costs at scale

4,096 ranks on 512 machines trade a message with four neighbours, after 200 us of work and four readings. A machine has eight ranks of a row, and a rack a band of four rows.

| Racks | Carried with each message between machines | The busiest daemon's protocol bytes, for each |
|--:|--:|--:|
| 16 | 4,650 | 3,491 |
| 1, so that any k machines will do | 993 | 801 |

**The goal was 300 bytes, and it is missed by far.** The [count in lockstep](carrying.md#bytes) gives 440 with eight neighbours, which at first looked like a contradiction. With four neighbours it gives 3,185.
With diagonals, three messages share a frame, and there are paths on which a safe mark overtakes a receipt. Without them a receipt floods its rack. [Shared marks](carrying.md#shared-marks) have since stopped that.
The simulated ranks also carry the corrections of `Waitany`, and are not in lockstep.

| Loss | Gathers, from the busiest machine | Sweeps, from the busiest machine | From all knowing to full redundancy |
|---|--:|--:|--:|
| a machine, of one rack | 48 kB in 18 frames | 128 bytes in 42 frames | 0.15 s |
| a rack of 16 | 10.2 MB in 828 frames | 408 bytes in 136 frames | 0.15 s |

A sweep is a frame of 3 bytes each way on each edge of the tree. A gather costs what is unsafe, since each answer has the past of what was asked for.

## Where the checks are looser than they need be

Carrying made several checks wrong, and they were replaced. An independent review, by reading, found that they could be stricter. Three now are.

- A job that ends with 0 beyond the limits is again compared with the failure-free run.
- `history` compares a delivery that is not safe yet with the bytes that its sender shipped.
- `cleared` demands that a successor inherits each receipt that a send on a lane waited for, even if only logger lanes or holders had it.

None of them found a fault. These are left.

- The audit's `choices` excuses a receive that was undone if its sender was replaced too, but does not ask that both failed before one repair.
- The check of the promises excuses such a message by any machine that ever had the sender, and not by the one that sent it.
- The simulator's `redundancy` does not see deliveries on logger lanes.
- No test shows that digests halt a replay which reads a clock after other sends, as the engine once did. `SkipFence` has no story with carrying.
