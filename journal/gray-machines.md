# Gray machines

**Decision:** a machine that lags far behind its fellow replicas is shunned as a vault, logger and voter at once, which copies nothing. It leaves the replica sets only after two more minutes.

## The problem

Gossip clears a machine that answers at all. Each rank passed over a late logger or vault by itself, again and again, and nobody told the user.
On 250 virtual machines, seven were slow at some time, each for 15 to 90 s. To leave the sets costs about as much copying as a loss, so that must not follow every such spell.

## Who judges

| Option | Verdict |
|---|---|
| A fixed bound on round trips | not built. On a busy computer all pass it |
| Each machine times its own pings, and compares that with its partners' | not built. One whose processors are rationed pings only while it runs, and sees nothing |
| The times of receipts | not built. A quiet rank has none, and a shunned logger's are not awaited |
| Complaints to consensus, which counts them | not built. Each would be a decision that all machines hear |
| **Each machine probes its replicas, and tells each how it compares with the rest** | chosen. The accused counts its accusers, and makes one proposal |

A prober compares members with each other, so its own bad link accuses nobody, and nor does a busy computer. Only the part of a round trip beyond 30 ms counts: a packet that TCP sends again costs 200 ms, and a busy scheduler a few.
It takes half of the probers, and two if there are two, in four windows of 5 s. So one pause does not count. Probes go out at a tick, five times a second, when the daemons are awake anyway.

A vault that has been late stays at the back of its writers' queues for a minute, which says nothing of whether it still is slow. So its machine then times a sync of 4 MiB, once in each window.

**Wrong guesses.** The others were at first judged by the same window alone. In a test in which one probe in 30 stalls everywhere, that named a healthy machine seven times in 50 minutes, since most of the others have a calm window. Their last few now count too.
And at first nobody probed a machine that had left all sets, so it would have seemed well, got duties again, and so on. Four hosts now go on probing it.

## What it gives up

Whole copies would cost more than a slow vault, so a gray one still gets shares if only k others are left. It keeps its vote and its places wherever a rack could not be lost without it.
A spare that is in no set is not probed. Sweeps, gathers and the spreading of decisions still pass through a gray machine.

## Logs spill whatever they hold

A log did not spill once a whole budget only awaited checkpoints, on the guess that it then gained nothing. That holds if checkpoints are always too slow.
But they are mostly late for a while, for somebody else's slow machine, and ranks stood still for 5 to 8 s with their spill unused.

## Measured

Two groups of five machines never exchange a message, and things happen to the first. These are single runs on a busy computer, with own schedules too.

| A machine of the first group | The second group's longest pause, s |
|---|--:|
| is well | 0.05 to 0.19, and once 0.6 |
| has a link of 10 Mbit/s. It was named within 40 s | 0.05, against 5 to 8 before |
| is silent for 2 s, eight times | 0.05 |
| is silent or killed, and replaced | 0.05 and 0.07 |
| loses 5% of its packets | 0.04 |

Their ranks read no clock. Ranks that do go without lanes once a silent machine has kept 32 MiB of receipts from being freed, since a sweep needs every machine.
A pair that read the clock 150 times a step got there within 3 s of a stranger's pause, with `--failure-timeout 60s`. Its longest gap was 0.12 s, but it fell from about 15,000 steps a second to 2,000.
It had its pace back some 15 s after the stranger woke, since a rank that has refused a lane gets none for 20 s. Sweeps among peers alone would end that, and are not built.

## The steps, as built

A machine is *gray* if for 20 s it has answered far later than the other replicas of the machines that use it, or has kept their checkpoints waiting with a store that syncs under 16 MiB/s.

| When | What happens |
|---|---|
| at once | It gets no new checkpoints, no receipt waits for it, and it gives up its vote, as far as other machines and racks allow. Nothing is copied |
| after two more minutes | It leaves the replica sets, and its copies are made again elsewhere |
| after 20 s without trouble | It serves again. That time doubles with each relapse, up to 21 minutes |

The events are `machine_gray` and `machine_well`.
