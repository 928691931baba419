# Draining, and rehearsals

## The problem

Switching off a machine for maintenance was a failure like any other. It used up one of the k-1 losses that the job could take, cost
a replay of up to a whole interval, and halted the job if a rank there happened to hold a child or a lock.

## Options

1. **Declare the machine lost, after a checkpoint.** Little code. But `can_lose` falls by one until the repair is done. Not built.
2. **Move the process, with its connections and its log.** A second way to bring a rank to life, beside recovery, and one that the
   simulator and the model check know nothing of. Not built.
3. **Restart its ranks elsewhere while the machine is still a member.** Recovery seals and reads it like any replica, and it is let go
   only when no set and no vote names it. `can_lose` needed no change, and calling a drain off has nothing to undo. Chosen.

A restart can halt the job if it comes at a bad moment, and a planned one must not. So each rank is *held* at its last capture: its
daemon puts aside all that it does afterwards. Nothing gets a receipt, so nothing is released and no lease is given, and the successor has
nothing to replay. That capture also says whether it could be restored. The ranks of a drain move together, or not at all.

Holding is done in the pure protocol, and not by parking the process, so that the simulator tests it. A rank with long tails first calls an ordinary
round, and runs on through it. Held, it would stall the job until every other rank's checkpoint was stored too.

## What it costs

The yardstick with 6 ranks of 64 MiB on 6 machines and a spare, all on one shared and busy computer, with stores in memory and a checkpoint
every 10 s. One machine goes 15 s after the start. The stall is the longest gap between progress lines. Runs alternated.

    regrow run -n 6 --machines 6 --spares 1 --job j --checkpoint-every 10s -- ./halo -s 100000000 -w 50000 -m 64 -p 50

| | Stall, s | Until the command returned, s |
|---|--:|--:|
| `regrow drain j m2` | 0.57, 1.30, 0.48 | 2.04, 0.91, 1.32 |
| `regrow kill j --machine m2` | 3.31, 4.40, 2.13 | 0.11, 0.11, 0.12 |

A moved rank that writes files also waits 2.5 s for its predecessor's lease, like any restarted one. No drain has been measured on real machines.

## What the simulator found

`regrow-sim --drains` orders drains at any moment, and aims the usual faults at them. The first rule only kept `can_lose` the same, and
that was not enough. Both cases were mended in the rules, with the checkers and the seeds left as they were.

- With k = 1, a job was drained down to one machine, and a rank that then could not start had nowhere else to try (1 seed of 3,000).
  Two machines must now be left.
- Draining the last machine of a third rack gave up, without a word, the promise to survive a whole rack (9 seeds of 30,000, and 2 of 4,000
  with Raft). That now takes `--force`.

After that no promise was broken in seeds 0 to 100,000, in 15,000 with `--real-control`, or in 300 with `--marathon`. Nor was one in
6,000 with `--archives`.

## Other things that had to be settled

- **The leader.** Raft's leader does not remove itself, so it hands over first. The crate refuses all proposals while a handover is
  pending, which would include the verdict on a successor that had just died. So the handover is sent and at once aborted.
- **Archives** need a capture of every rank, which a held rank cannot give, and a rank at a cut takes no further checkpoint. Each would wait
  for the other, so they take turns.
- **Rehearsals go through consensus,** and not straight to the victims' daemons. Whether the job could survive is then judged at one point in
  its history, with earlier victims counted, and a rack is reached without a connection to each machine. Orders are numbered, and name
  incarnations, so a repeated one is void. The roster only names the victims: the failure is still detected in the usual way.

## Edges, as built

While a machine is drained:

If a rank there has been computing for longer than its checkpoint could wait, the others on its machine go on until it is back. So they do while one replays.
An archive that is being written is finished first, unless it waits for such a rank. Interrupting the command does not stop the drain: run it again to wait.

If a drain is called off:

The checkpoint is taken even so, as the next regular one would have been. A drain cannot know that another process has deleted a
file that a rank has open. Such a rank halts the job when it next uses the file, as after a failure.
