# Failure detection

**Problem.** A silent machine must be replaced within 5 s at 512 machines, and a busy one never. `lost` is
final, so a wrong verdict costs a machine, and several could cost the job.

This is the first design, with its figures. At size, [cold paths](cold-paths.md) changed who is pinged, when a watcher reports, and
what a verdict takes.

## Design

1. **Anybody suspects**: SWIM's random probes, heartbeats to the next two machines by id, and hints of broken
   connections. A report to the voters proves nothing, since the reporter may be the one that is cut off.
2. **Each voter holds an inquest.** It pings the machine five times a second, itself and through two random
   others. One round trip by any path clears it. Thirty ticks (3 s) without one make it overdue.
3. **A refused knock shortens that to three ticks** ([now five](bugs/rejecting-firewall.md)). The voter opens a TCP connection. The kernel accepts it
   for a daemon that is busy or paused, and refuses it for one that is gone. A reset alone is not trusted.
4. **The leader proposes, and the rules decide.** The overdue are lost only if the job can do without every
   machine that is silent. Otherwise it waits, and halts after `--wait-for-machines`.

Time is counted in ticks that the observer really ran, so one that was paused finds nobody late.

## What each part buys

Simulated: 16 machines, one powered off (the leader in half of the runs), 400 seeds, time until all know.
Each row removes one part.

| | Least | Median | Most | Test that then fails |
|---|---|---|---|---|
| All parts | 3.31 s | 3.61 s | 3.80 s | |
| SWIM without heartbeats | 3.32 s | 3.71 s | 6.00 s | none, with their 30 seeds |
| Only the leader holds inquests | 3.31 s | 3.93 s | 4.22 s | a killed daemon is lost within 1 s, even if it led |
| No pings through others | 3.31 s | 3.61 s | 3.80 s | one bad link to the leader loses nobody |
| No adjournment when a cut begins to heal | 3.31 s | 3.61 s | 3.80 s | a cut that heals one machine at a time loses none |

SWIM alone is as quick on average, but has a tail past the 5 s target.

## Opening the inquest sooner

Of the 3.6 s above, 0.6 s passed before any inquest began: a watcher sent three pings a beat apart, and reported at the beat
after that. Now it asks again on the very next tick, and reports after three ticks. That is still three lost pings, an idle
job sends no more than before, and the inquest keeps its whole 3 s. The other tables here are from before this change.

| Simulated, 400 seeds | Least | Median | Most | Lost by a pause of 3.1 s | By one of 2.5 s, with 15% loss | By 30% loss |
|---|---|---|---|---|---|---|
| Pings a beat apart | 3.31 s | 3.61 s | 3.80 s | 0 | 0 | 0 |
| Pings a tick apart | 3.21 s | 3.37 s | 3.51 s | 0 | 0 | 0 |

Counting the watcher's silence towards the 3 s would save 0.3 s more. It was not built: one bad link would then shorten the
timeout of the machine behind it.

## At size

Simulated: four ranks a machine, links of 0.2 to 1.2 ms, no CPU time, one seed, sampled every 5 ms.

    MACHINES=1000 cargo test --release -p regrow-control --test network scale -- --nocapture

| Machines | 32 | 512 | 1,000 |
|---|---|---|---|
| Start, after the last daemon | 5 ms | 5 ms | 5 ms |
| Idle, the busiest machine's messages a second | 45 | 44 | 44 |
| and bytes a second, before sealing | 2,692 | 2,632 | 2,658 |
| A proposal is known to all | 5 ms | 5 ms | 5 ms |
| A killed daemon is known to all as lost | 0.28 s | 0.31 s | 0.25 s |
| A silent machine | 3.78 s | 3.50 s | 3.54 s |
| A silent leader | 3.60 s | 3.56 s | 3.54 s |
| A silent rack (8, 32 and 32 machines) | 3.73 s | 3.73 s | 3.70 s |
| Most connections that any machine ever had | 0 | 19 | 19 |
| All have left, after the end | 10 ms | 15 ms | 20 ms |

Measured, one run each: the test in `crates/node/src/member/tests.rs` with its size changed. These are real member
threads in one process, with encrypted sockets on loopback and a roster of 4,096 ranks, but no data path.

| | 512 members on 32 shared cores | 64 members and 32 busy loops on 2 cores |
|---|---|---|
| Start | 0.57 s | 0.22 s |
| The killed leader is known to all as lost | 0.80 s | 0.49 s |
| Another killed daemon | 0.32 s | 1.03 s |
| A silent machine | 3.65 s | 3.58 s |
| Healthy machines lost | 0 in 6 s | 0 in 32 s |

## A leader whose daemon has started again

With `--failure-timeout 60s` an independent test killed the leader, whose new daemon was up within a second, and the job stood still for 20 s. The voters give up on a leader at once only if its port
refuses them, and the new daemon had taken that port. Its request to join went to the dead leader. So they waited for an election, which is a third of the timeout.

A later daemon at a member's address already proves that member dead. Whoever hears such a greeting about the leader now tells the voters, and keeps the request until a leader takes it.
The first voter that is left stands at once. It repeats the news first, since one that still follows the dead leader would refuse its vote. Shorter ticks were not tried: they would cost every job traffic.
In the simulated network of `cargo test -p regrow-control --test network within_a_tick`, the old daemon is lost within one tick in all 40 runs.

## Limits

- Gossip replaces neither end of one bad link between machines that others can reach. The data path reports such a link
  itself: see [Breaking real jobs](fault-testing.md).
- Only the member thread is watched from outside. A daemon whose courier hangs has to notice that itself, and exit.
- A firewall that rejects, and [lets nothing out either](bugs/rejecting-firewall.md), looks like a dead daemon: a machine behind it is replaced in
  under a second, if the job can do without it.
- Without a quorum nothing can be decided, so each machine waits the whole `--wait-for-machines`, even if the
  missing voters are known to be dead.
- Recorded datagrams can be replayed. That is harmless, but for the hello of a daemon that the roster does not
  list (never admitted, or lost over 128 losses ago), under a name that nobody holds. That adds a machine
  which does not exist, until it is found silent.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

**Some ranks count as failed though they still run.** Nothing that they do afterwards counts.

- Their machine has been silent for `--failure-timeout`, even if it was only paused or cut off.
- Their machine has had bad links for 10 s, or could open no connection for its checkpoints for half of `--wait-for-machines`.
  One bad link is first gone round, through a third machine and more slowly, for `--wait-for-machines`. A recovery that needs that link for its checkpoint moves to another machine. If messages still pass there, it does so after `--wait-for-machines`.
  Where many links are bad, machines are replaced ever more slowly. After `--wait-for-machines` the job replaces one end of each if it can, and otherwise halts.
- Their checkpoints' connections have failed for twice `--wait-for-machines`, as when their machine loses large packets.
- Their machine's store has lost part of their sender log, or cannot take a checkpoint that does not fit in memory and cannot wait.

Only with `--rebalance-after` is a rank moved off a crowded or slow machine. It gets a new process, and repeats no step that anyone has seen.

**Survivors can be delayed** by these:

| Cause | Delay |
|---|---|
| A logger falls silent, or is slow. | about 10 ms each time, until it counts as gray |
| k or more of a rank's replicas are silent. | until they answer |
| A rank's log is full, and one of its receivers, or of theirs, is silent or cannot store its checkpoint. | from a quarter of a second to a few seconds. Tails of over 64 MiB add a second for each 32 MiB, and those that may not fit the stores `--wait-for-machines` |
| A neighbour is stopped or killed while it reads a lane for its machine. | up to half a second |
| The network loses a rank's last short message before that rank computes for long. | until the rank next sends there or waits, and at most about 3 s |
| A rank fails before a busy receiver has taken all that it had sent. | the rest comes when replay has got a second beyond it |
| Ranks that talk to each other fail together. | their new messages come when the slowest has replayed, or, if they are more than 25, when no rank is recovering |
| A machine that a recovery needs is paused or cut off: that of a rank which the lost one has talked to, or, if a machine was lost, a logger. After the loss of a dozen machines, any. | the recovery waits until it answers, or counts as failed |
| A machine that leads the voters, or passes their decisions on, is paused during a recovery. | up to a third of `--failure-timeout` |
| Any machine is silent while a rank makes or takes 32 MiB of receipts of clock readings. | that rank does without lanes, and is several times slower, until up to 20 s after the silence |
| One link is bad. | about 7 s, once |
