# Model checking

**Problem.** Sealing, trimming and recovery go wrong only when several rare things meet. The simulator samples
long runs, so it cannot say that no such meeting exists. `tests/model-check` visits every state of short ones.

    cargo test -p regrow-model-check                              # the small scenarios, and the deliberate bugs
    cargo run --release -p regrow-model-check LARGE_RECEIPTS      # any scenario of src/catalogue.rs

## What is checked

The real `Machine` on every daemon, and the real `Ledger` for every roster. An abstract model (TLA+, or
stateright) was considered and not built: it would check a second description, which drifts from the code.

Cloning and hashing whole machines for each state would be slow. But a system with 25 million states has only
19,000 distinct states of one machine. So each is numbered, the real code runs once for each pair of state and
input, and a step of the search is a table look-up. That gives 80,000 to 330,000 states a second on one core.

| Property | Means |
|---|---|
| `SavedIsKept` | what any incarnation counted as saved, even a zombie, every later one replays |
| `DurableIsKept` | no incarnation starts before a checkpoint that an earlier one counted as durable |
| `FreedIsNotNeeded` | no sender has freed what the receiver's newest incarnation lacks |
| `StreamsAgree` | what a receiver has is what its sender's newest incarnation sends |
| `NewGroundIsNew` | whatever any incarnation ships, even a zombie, every later one has sent again before it breaks new ground |
| `SuccessorIsToldAll` | a receiver takes no more from a lane than the sender's successor is first told |
| `RecoveryIsPossible` | no rank halts; and from each state where nothing more would happen by itself, with zombies dead and timeouts firing, every program finishes and settles on one set |

## What "every state" covers, and what it does not

- **Faults** come in the scenario's order, each at any moment. A machine is lost only while `can_lose` allows it.
- **Packets** may be delayed for any time, or for ever, and pass those of any other kind or pair of machines.
  A budget of *mishaps* covers passing a packet of the same kind, being repeated, a transfer that breaks off,
  and a late answer. Otherwise an answer arrives with its request, and what a daemon says to itself arrives at once.
  A packet that its receiver would ignore just now is dropped, unless its rank has yet to start.
- **Rosters** are heard late and with versions skipped. Machines without a rank never hear of one, which is
  the worst case for sealing, except in the scenarios about stale rosters.
- **Clocks** stand still, but for 50 ms at each receipt, so that standby loggers get it too. Timeouts fire only
  in the final run to recovery, on one schedule. Retries that race with faults are left to the simulator.
- **Ranks** are programs of up to five steps, not the real `Engine`, except [where they forecast](#forecasts). They take no checkpoint during replay,
  never exit or print, and ask for no lease. Windows never fill. A vault writes and syncs in one step.
- **Consensus** is taken to be right. Each machine is a rack of its own. The start of the job is fault-free.
- States are remembered by a 64-bit fingerprint. Two of 26 million share one with a chance of 1 in 50,000.

## Results

No property failed. Times are for one core of a loaded machine. Unless it says otherwise, k = 2 on four machines.

| Scenario | What goes wrong | States | Transitions |
|---|---|---:|---:|
| `ZOMBIE` | a zombie goes on writing; two mishaps | 81,726 | 328,047 |
| `TWO_RECOVERIES` | a move, then a loss | 67,781 | 202,942 |
| `THREE_RECOVERIES` | two moves, then a loss | 280,895 | 1,113,241 |
| `ZOMBIE_CHECKPOINT` | a zombie stores a checkpoint; one mishap | 60,310 | 278,249 |
| `STRAY_CHECKPOINT` | a crash and a loss around a checkpoint; one mishap | 304,421 | 1,495,812 |
| `TRIMMED_RECEIPTS` | a loss around a second checkpoint | 53,770 | 222,037 |
| `DAMAGE` | a damaged copy, then a move; one mishap | 116,426 | 492,254 |
| `DAMAGE_AND_LOSS` | a damaged copy and a loss, which may halt; one mishap | 11,641 | 44,577 |
| `NEW_SET` | a partner is lost, then the home; one mishap | 53,247 | 234,502 |
| `STALE_ROSTERS` | a move and two losses, with replicas retiring | 198,790 | 1,360,980 |
| `RECEIVER_LOST` | the receiver becomes a zombie while it checkpoints | 100,310 | 583,013 |
| `SENDER_LOST` | the sender becomes a zombie | 16,066 | 65,393 |
| `BOTH_LOST` | both crash after the sender's checkpoint; two machines | 19,011 | 95,546 |
| `BOTH_LOST_WHILE_TRIMMING` | both crash around the receiver's checkpoint; two machines | 149,158 | 765,834 |
| `THREE_REPLICAS` | k = 3 on five machines; two losses | 89,462 | 366,226 |

Those 1.6 million states take 7 s in all. These were run once:

| Scenario | What goes wrong | States | Transitions | Seconds |
|---|---|---:|---:|---:|
| `LARGE_RECEIPTS` | three recoveries, with zombies, over two receipts | 24,818,053 | 94,905,497 | 76 |
| `LARGE_THREE_REPLICAS` | k = 3 on six machines; a zombie and a loss around a checkpoint | 26,211,190 | 157,404,816 | 168 |
| `LARGE_BOTH_LOST` | the receiver's machine dies, and the sender crashes | 2,705,863 | 18,842,628 | 33 |
| `LARGE_TRIMMING` | the same, around the receiver's checkpoint | 4,771,317 | 33,087,500 | 45 |
| `LARGE_BOTH_CHECKPOINT` | both checkpoint and both crash; two machines | 414,392 | 2,401,462 | 3 |
| `LARGE_STALE_ROSTERS` | a move and two losses around a checkpoint, with replicas retiring | 1,359,881 | 10,395,424 | 8 |
| `LARGE_CHECKPOINTS` | two recoveries, with zombies, around a second checkpoint | 11,632,909 | 59,453,867 | 53 |
| `LARGE_BOTH_MACHINES_LOST` | k = 3 on five machines; the sender's and the receiver's both die | 694,441 | 4,132,525 | 4 |

With one mishap added, `LARGE_CHECKPOINTS` did not finish in 420 s. Nor did `LARGE_STALE_ROSTERS` with one mishap and
no calm step. Two ranks cost most, because their recoveries are nearly independent and their states multiply.

Those figures are from before [rounds](log-tails.md), and in those scenarios each rank still checkpoints alone. In these, two ranks do
so in a round, with k = 1 on two machines unless it says otherwise. The first three run with the tests.

| Scenario | What goes wrong | States | Transitions |
|---|---|---:|---:|
| `ROUND` | the receiver and the sender crash, before or after the commit | 129,954 | 532,984 |
| `IMPATIENT_ROUND` | the sender's timeouts fire at any moment, and then it crashes | 7,274 | 24,311 |
| `CYCLE` | each leaves out what the other has captured; one crashes | 10,302 | 35,633 |
| `LARGE_ROUND` | k = 2; the sender crashes | 113,678 | 572,685 |
| `LARGE_CYCLE` | both of a cycle crash | 1,904,006 | 9,147,755 |
| `LARGE_IMPATIENT_ROUND` | the timeouts fire, and both crash | 263,275 | 1,131,109 |
| `LARGE_ROUND_ON_NEW_SET` | k = 2 on three machines; a partner dies, and the sender crashes | 1,777,420 | 9,960,236 |
| `LARGE_ROUND_WITH_ZOMBIE` | k = 2 on three machines; the sender becomes a zombie | 3,423,168 | 23,044,018 |

With k = 2 and both crashing, the search did not finish in 600 s on an overloaded machine. The first version of `ROUND` passed with no
provisional checkpoint in it at all, since the receiver had no reason to join. Its four deliberate bugs went unnoticed, which showed that.

## Forecasts

Here each rank runs the real `Engine` too. Its first step forecasts all of its receives and choices, and there is one search for
**every forecast** that it could write: for each wildcard no source or any rank, whether or not that sends anything; any number of the named receives; and
the choices or not. A rank's sends depend on all that it has seen, and all incarnations must ship the same bytes.

Two real engines that recover at once were too many states: the smallest scenario had 862,000, and three others did not finish in 40 s. So
these scenarios are *brisk*. Payloads, batches of receipts, questions, verdicts and rosters take any time, and all else (offers, seals,
checkpoints, decisions) arrives at once, since the scenarios above cover that. A question that gets no answer stays on its way, which
stands for its repeats. Not covered: readings of the clock, holding out, `Waitsome`, synchronous sends, wildcard probes, cancels and the limit on a forecast's reach. Those are left
to the simulator.

No property failed. k = 2 unless it says otherwise. The first seven run with the tests. Times are for one core of a shared computer.

| Scenario | What goes wrong | Forecasts | States | Transitions | Seconds |
|---|---|---:|---:|---:|---:|
| `FORECAST_LOST` | a machine dies before or after a wildcard's forecast, or its correction, is saved | 3 | 50,160 | 188,527 | 0.5 |
| `FORECAST_ZOMBIE` | a zombie runs on by its forecast | 3 | 206,404 | 917,974 | 0.8 |
| `FORECAST_CYCLE` | both forecast and both crash, and may wait for each other; k = 1 | 6 | 362,037 | 1,326,832 | 2 |
| `FORECAST_FALSE_CYCLE` | the same, where a false forecast closes the cycle | 12 | 1,048,686 | 3,905,716 | 6 |
| `FORECAST_OVERTAKEN` | a loss, with tags out of order and a wildcard before a named receive | 9 | 370,704 | 1,405,765 | 3 |
| `FORECAST_POLLS` | a loss around two polls, of which the first is forecast | 4 | 107,679 | 409,341 | 0.8 |
| `FORECAST_PROBE` | a loss around a forecast probe that follows a wildcard | 6 | 145,977 | 572,711 | 0.9 |
| `LARGE_FORECAST_FALSE_CYCLE` | `FORECAST_FALSE_CYCLE` with k = 2 | 12 | 2,951,893 | 11,415,204 | 22 |
| `LARGE_FORECAST_CYCLE` | `FORECAST_CYCLE` with k = 2 | 6 | 850,674 | 3,216,880 | 6 |
| `LARGE_FORECAST_BOTH_LOST` | one's machine dies, and the other crashes | 6 | 1,801,918 | 7,156,203 | 12 |
| `LARGE_FORECAST_TWO_ZOMBIES` | both are moved, and run on until they hear | 6 | 390,057 | 1,655,058 | 5 |
| `LARGE_FORECAST_ZOMBIE` | a zombie, from before its forecast; one mishap | 3 | 4,707,548 | 24,755,477 | 11 |
| `LARGE_FORECAST_TWICE` | a zombie, and its successor crashes too | 3 | 14,995,456 | 77,122,562 | 60 |
| `LARGE_FORECAST_CHECKPOINT` | two crashes around captures, also while retracing; k = 1 | 3 | 60,740 | 200,032 | 0.3 |
| `LARGE_FORECAST_POLL` | a loss around a poll of a forecast receive | 6 | 641,303 | 2,558,636 | 4 |
| `LARGE_FORECAST_RACE` | three ranks; two race for receives that `Waitany` drains, and the receiver dies | 16 | 1,455,200 | 7,596,994 | 11 |
| `LARGE_FORECAST_UNHURRIED` | `FORECAST_LOST`, but not brisk | 3 | 1,003,802 | 4,503,248 | 8 |
| `LARGE_FORECAST_CIRCLE` | three ranks restart, and a question goes round; one has a zombie; only one machine hears of rosters late; k = 1 | 16 | 46,709,706 | 198,074,553 | 130 |

With every machine hearing late, a circle of three did not finish in 500 s.

## Lanes

Here ranks run the real `Gate`, `Backlog` and `Merger` of a [lane](../crates/protocol/src/lane/mod.rs). Claiming, shipping, taking from
the inbox, taking from a lane and being heard by the daemon are steps of their own, so the daemon may act between any two. A rank that is frozen
in mid-frame is one whose next step comes late, and a locked socket is a piece that comes late or never. A budget of *whims* lets a driver
open or close an end, lose a piece, or leave a rank's bytes to its daemon, at any moment. A rank ships rubbish in place of bytes that its
daemon has freed. Not covered: credit, throttles, the cuts of archives, and more than one lane from a rank.

No property failed. The first eight run with the tests. k is 1 or 2, and times are for one core of a shared computer.

| Scenario | What goes wrong | States | Transitions | Seconds |
|---|---|---:|---:|---:|
| `LANE` | no fault; two whims | 11,852 | 30,794 | 0.3 |
| `LANE_SENDER_LOST` | the sender becomes a zombie that keeps its lane | 208,548 | 868,784 | 2 |
| `LANE_RECEIVER_LOST` | the receiver does, and may checkpoint what came on it | 6,155 | 21,951 | 0.1 |
| `LANE_REOPENED` | a restarted sender gets a lane again; two whims | 51,522 | 177,276 | 0.9 |
| `LANE_RECEIVER_REOPENED` | a restarted receiver does | 77,452 | 247,263 | 0.5 |
| `LANE_BOTH_LOST` | both checkpoint, and both crash | 397,677 | 1,770,324 | 3 |
| `LANE_FENCE` | a zombie is fed on a lane by a source whose daemon has not heard of that send | 56,686 | 203,409 | 0.8 |
| `LANE_FORECAST` | a rank answers on a lane by its forecast, and dies | 37,130 | 136,887 | 0.9 |
| `LARGE_LANE` | four whims and a mishap | 652,327 | 2,516,310 | 5 |
| `LARGE_LANE_IMPATIENT` | the sender's timeouts fire twice, at any moments | 469,590 | 1,521,965 | 3 |
| `LARGE_LANE_TRIMMING` | the daemon frees bytes that the rank has claimed; four whims | 352,567 | 1,117,531 | 2 |
| `LARGE_LANE_SENDER_LOST` | `LANE_SENDER_LOST` with two whims | 10,130,214 | 49,556,252 | 59 |
| `LARGE_LANE_SENDER_UNHURRIED` | `LANE_SENDER_LOST`, not brisk | 3,697,203 | 17,762,092 | 18 |
| `LARGE_LANE_RECEIVER_UNHURRIED` | `LANE_RECEIVER_LOST`, not brisk, with a whim | 7,113,092 | 38,474,291 | 69 |
| `LARGE_LANE_REOPENED` | `LANE_REOPENED`, not brisk, with three whims | 861,050 | 3,956,095 | 4 |
| `LARGE_LANE_ROUND` | `LANE_BOTH_LOST` in a round | 1,726,666 | 7,799,791 | 18 |
| `LARGE_LANE_FENCE` | `LANE_FENCE`, not brisk, with a whim | 2,729,224 | 12,579,642 | 22 |
| `LARGE_LANE_FENCE_AFTER_ACK` | the successor's ack reaches the source before its question | 917,244 | 3,942,838 | 6 |
| `LARGE_LANE_CYCLE` | a lane each way; both forecast, and both crash | 17,996,779 | 65,222,120 | 102 |

The other 23 large scenarios were run again on the protocol with lanes, and held in 293 million states.

Two blind spots were closed on the way. A byte now depends on its place in its stream, since otherwise a repeated byte looks like the next one.
And a daemon that disowns its rank now counts as a halt.

Of [eleven missing safeguards](simulator.md#lanes) that the simulator had not noticed, these scenarios caught two: an outlet that is not closed by the fence
or a roster (`LANE_FENCE`), and one that is not closed by a successor's ack (only `LARGE_LANE_FENCE_AFTER_ACK`).

## Deliberate bugs

Each is made by forging what a machine hears, says or stores. `tests/model.rs` demands the counterexample.

| Bug | Breaks |
|---|---|
| one logger counts for all; a seal that does not seal; one answer counts for all; a partly copied log is trusted; settling early; retiring on a stale roster | `SavedIsKept` |
| one vault counts for all; a seal that does not seal; what recovery found is not stored again; damage is hidden; a commit is forgotten | `DurableIsKept` |
| a sender frees what has merely arrived; a checkpoint leaves out the tail; an uncommitted checkpoint is trusted; committing early; falling back with short tails | `FreedIsNotNeeded` |
| a send passes its unsaved receipt, through the daemon or on a lane | `StreamsAgree` |
| a send passes its unsaved forecast; a verdict whatever has been sent; a verdict from a source that is still retracing; no fence | `NewGroundIsNew` |
| a lane passes an unsaved forecast; an outlet stays open after the fence; the fence ignores claims, or counts only what has left | `NewGroundIsNew` |
| an inlet stays open after a successor is answered; closing it overlooks the last commit | `SuccessorIsToldAll` |
| a vault acknowledges what it never wrote; settling before the checkpoint is copied; a question is never passed on | `RecoveryIsPossible` |

With two ranks the missing fence goes unnoticed, and rightly: see [the simulator](simulator.md#forecasts). It takes `LARGE_FORECAST_CIRCLE`
and half a minute.

Two of the others went unnoticed at first, and both times the bug had never taken effect. The unsaved send went to a
stream that did not exist yet. And a receiver says what has arrived only when asked, so there was no notice to forge.

The search also ran off the end of its stack, because one counter (whose turn it is to forward a checkpoint)
grew at every tick while nobody held a copy. That was harmless, and it is now bounded.

## The shared memory, under loom

`crates/shm/src/interleavings` runs the real `DaemonEnd` and `RankEnd`, with `sync.rs` swapped for loom's atomics, a
futex and an eventfd without timeouts, and an inbox of 64 bytes. Three tests try every schedule, and five allow
two or three preemptions. The daemon's sleep is a copy of the main loop's, and a full outbox, which is polled, is not covered.

**It found a lost wake-up.** A rank took a piece and read `inbox_is_full` with no fence between, while the daemon
set the flag and read the rank's position. Each could miss the other, and the daemon would sleep until its next tick.
The rank now fences before that read, and only when it has no other reason to ring.

It also gave one false alarm: loom does not order a store against a concurrent swap, so each side could read its own value
of a bell for ever. The stand-in makes those stores swaps.

Six weakenings were tried by hand, and each failed a test: no fence in `doze`, in `ring` or before `inbox_is_full`; and a
relaxed store of `written`, `read` or `missed`.
