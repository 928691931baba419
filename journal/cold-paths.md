# Cold paths

**Problem.** On an overlay network, the first packet to a peer that has been idle for half a minute may take seconds, most of all
when many machines start sending at once. [The large simulated job](rack-loss.md) showed that the control plane lived on such packets.
SWIM probed a random machine every 0.4 s, so the busiest had 292 peers in 30 s. Each inquest asked two random relays five times a
second, so a rack's loss had a voter talk to 517. And a verdict rested on 3 s of silence over just those paths.

    MACHINES=512 SEEDS=12 cargo test --release -p regrow-control --test network busy -- --nocapture

Simulated. The first packet on a path waits for up to 5 s. After the start, a fifth of the machines at a time stand still for up to
2 s, and the voters drop all datagrams for up to 1.5 s. *Before* is that test on commit 991e4de.

| 512 machines, 12 seeds | Before | Now |
|---|--:|--:|
| Runs that lost a healthy machine | 3, all at the start | 0 |
| Most connections on one machine, for the start | 117 to 160 | 21 to 30 |
| The start is known to all after | 5.7 to 10.3 s | 11.8 to 13.9 s |

The start is slower, as it now comes down the tree over several cold paths, and is not fetched from the voters.

## Options

| | |
|---|---|
| A longer timeout | Adds to every stall |
| Every machine keeps its paths to the voters warm | Not built: a voter's load would grow with the job |
| Reports and pings are routed over warm paths | Not built: the failure breaks those routes too |
| **Fixed neighbours, whose word a verdict needs** | Chosen |

1. **A machine talks to a few fixed others:** two watchers in other racks and those that it watches, its row of the tree, and its
   parent and children. SWIM runs within the row. Voters keep the paths between them warm. Proposals climb the tree.
2. **A watcher reports after 1 s,** not 0.3, so that a round of checkpoints does not set all of them on the voters.
3. **It testifies after 3.2 s,** if it has heard the leader's pulse meanwhile. It waits up to 6 s longer for a machine that has never
   answered it.
4. **A verdict takes two witnesses and 1 s of the voter's own pings,** or one witness and 3 s, or none and 30 s. One answer by any
   path still clears the machine. So a report that is held up for a second or two delays nothing.
   [Since then](bugs/rack-cut-off-slowly.md), witnesses of one rack count as one, and the 3 s begin anew with each answer.
5. Relays are the machine's watchers and the voter's row.

With first packets that wait for up to 2 s, on 256 machines, in 24 seeds:

| | Decided after | Known to all, later by |
|---|---|---|
| One machine | 3.31 to 3.50 s | up to 0.36 s |
| A rack | 3.42 to 4.49 s | 0.34 to 1.63 s |
| The leader's rack | 3.41 to 4.16 s | 0.53 to 1.22 s |

A rack that was cut off one machine's side at a time, over 20 s, took no other with it in 24 seeds.

## What went wrong on the way

- The longer wait for a machine that has never answered was at first 6 s in any job. A small one then took 9 s to miss a machine that
  died at the start. It is now 50 ms a machine, so a small job has little of this protection.
- An answer to a ping from just before a daemon was killed could close its inquest, in 1 of 600 runs. The earlier report had hidden
  that. Pings are now numbered.
- In 1 of 3,000 runs a killed leader was not replaced within a second. A late heartbeat was blamed, wrongly. Two voters stood for
  election one tick apart, which is no time if their ticks are not in step. With two ticks, 10,000 runs pass.

## Many bad links at once

An all-to-all on 256 real machines made their network drop about a twentieth of its links for minutes. The rule for
[one bad link](fault-testing.md) then replaced hundreds of machines in 2.5 minutes, up to 38 in a second and often the healthy end. Each came
back as a spare, was given ranks, and was lost again.

Now only the end with more bad links goes, and not while another host has twice as many. They go one at a time: after 10, 30, 70, 150
and 310 s at the soonest. One that comes back is the last choice for an hour. Nothing is judged but on a fresh complaint, so the job goes
on when the links return. After `--wait-for-machines`, one end of every bad link goes at once if the job can do without them, and
otherwise it halts. A fixed number of losses was the simpler rule, but would halt a job that only has to give up one rack.

`crates/control/tests/network/links.rs` has links that come back, machines that stay sick, and a network that is sick all over. The old
rule, at commit 6ef26b0, fails the first and the last. The new one has not met a real sick network.

## A second expiry is not a failed cure

After `--wait-for-machines`, one end of each overdue link is replaced, and at first that was done only once. On an overloaded computer the
audit saw a job halt with three spares left: a second link expired a millisecond after the first, and had not been reported as overdue. Now
the cure counts as having failed only if a link expires at a machine that it gave ranks to.

## Bad links, as built

- Where many links are bad, the machines with the most are replaced one at a time, at least 20 s apart and then twice as long each time,
  and the job goes on by itself if the links come back. After `--wait-for-machines` it replaces one end of each at once if it can,
  and otherwise halts. It also halts if the trouble follows the ranks to their new machine. For an hour, a machine that was lost for its links is the last choice for ranks and replicas.
