# Log tails: inside each checkpoint, or after receivers' notices

[Own schedules](own-schedules.md) have since replaced the rounds of this entry.

**Decision:** after the notices. Checkpoints are taken in rounds, leave out what their receivers have just captured, and become
durable together, by a commit. Whole tails remain as the fallback, unless they are [heavy](large-logs.md).

## The problem

A sender's log dies with it, so its checkpoint has to hold whatever its receivers might still need. A receiver frees nothing until
its own checkpoint is durable, which is seconds after the sender's capture. So every checkpoint held all traffic since the last:
[a generation of the yardstick](first-figures.md) was 24 GiB, of which 15 were the ranks' memory. Each payload was sent once, and stored k times.

Pauses had a second problem. Checkpoints fell due at multiples of the interval, so those overlapped. But at the default 30 s and 1 GiB
it is the filling log that brings them on, and then each receiver was asked apart.

## The mechanism

If S leaves out what R has captured, S's checkpoint is right only if R's is used too. In a halo exchange these dependencies form cycles.

| Option | |
|---|---|
| Recovery works out the latest set of checkpoints that fit together | It would have to seal survivors' vaults, and nobody could free anything on less than the same proof. Not built |
| Gossip that all are stored | Recovery cannot tell whether someone has heard, and freed. Not built |
| Each machine reports to the consensus group | Every machine receives every decision, so the cost would grow with the job. Not built |
| **Reports go up a tree, and the root proposes one commit** | chosen |

1. Any rank that needs a checkpoint has its machine call the open round, along a tree with fan-out 8.
2. Each rank that joins tells its senders what its capture has taken. A sender that has heard from its receivers shortens its tails, and
   stores a *provisional* checkpoint.
3. A machine is ready when every capture that it announced is on k vaults. When the root and all below it are, it proposes `Commit`.
4. Any restart or new replica set gives the round up, in the same decision. So the roster that creates an incarnation says for good
   which of its predecessors' checkpoints count.

**Nobody is waited for who has promised nothing.** A rank that is computing, has exited, or has no reason to checkpoint is absent.
Its senders keep their tails for it, and the round commits without it. The first plan made every round all or nothing, which
among 8,000 ranks would seldom be all.

**The roster keeps two numbers,** the open round and the last committed one. That is enough because no round commits while a
provisional checkpoint from one that was given up could still be the best that recovery finds (`Host::is_ready`).

**A hot pair does not drag the job along.** A rank joins if a sender has asked it to, if its senders keep a 64th of `--log-memory` for
it, or if a quarter of its interval has passed. So whoever pauses, pauses at the same moment, and a quiet rank at most four times in an interval.

**Falling back** stores the same capture again with its whole tails: at once if the round is given up, and otherwise after 10 s and four times
the rank's own deposit. If a sender's log is full, it is 1 s and twice the deposit. The rank is not paused again, but its image is sent again.
Sending only the missing tails would make one checkpoint two files, for repair and recovery too. That was not built.
Vaults have since learnt to [share long tails](absent-ranks.md#tails) between copies, but not images.

## The race

Whole tails are what every commit before 47b13b4 does. This is that commit against its parent, cff774e, by turns on a 32-core virtual
machine that ran nothing else: the desk shape, 256 MiB of state, the store on tmpfs. Both are from before receipts were written ahead
by default, and before the vault's transfers were made cheaper. Bytes are those sent to other machines, from `regrow status --json`.

    regrow run -n 20 --machines 5 --checkpoint-every 10s -- halo -s 76000 -w 40000 -m 256
    regrow run -n 20 --machines 5 --log-memory 256MiB -- zipf -s 20000 -w 40000 -m 256

| | | Tails, MB | Of the payload | Wall s | CPU s | Checkpoints of a rank |
|---|---|--:|--:|--:|--:|---|
| `halo`, 11,773 MB of payload | whole | 20,645; 20,820; 23,171 | 175-197% | 58.2; 48.1; 44.6 | 1,535; 1,219; 1,149 | 5; 4; 4 |
| | rounds | 1.5; 1.1; 1.2 | 0.01% | 45.1; 44.4; 34.8 | 1,105; 1,105; 874 | 4; 4; 3 |
| `zipf`, 3,313 MB | whole | 5,842 each time | 176% | 21.4; 22.5; 19.8 | 548; 576; 523 | 5, and 1 of the quietest |
| | rounds | 1.5; 1.8; 1.3 | 0.05% | 23.1; 20.6; 16.6 | 582; 532; 439 | 5 |

**The tails are gone.** At the median, time and CPU fall by 8 and 9% on the yardstick, and by 3 or 4% on `zipf`, but the host's own load
moved the runs by more than that. Notices of all kinds stay at 5 to 8 MB. What is left beside the images is receipts: 10.5% of the
payload on the yardstick and 9.2% on `zipf`, when each is written after its delivery.

The moments of the pauses come from other runs, on a shared and overloaded computer, where the times mean little. They have
the default interval, so that the log brings every checkpoint on. Tails count all three copies, and come from the daemons' logs.

| | | Tails, MB | Wall s | CPU s | Store GiB | Ranks at each pause | First to last capture, s |
|---|---|--:|--:|--:|--:|---|---|
| `halo -s 30000`, log of 192 MiB | whole | 12,079; 10,539; 12,079 | 26.3; 46.0; 28.0 | 499; 589; 478 | 40-41 | 20, 20 | 0.07-0.48 |
| | rounds | 0.3; 0.4; 0.4 | 22.0; 44.7; 32.1 | 449; 550; 388 | 30 | 20, 20 | 0.04-0.17 |
| `zipf -s 14000`, log of 256 MiB | whole | 6,746 each time | 18.5; 21.2; 16.1 | 337; 374; 333 | 32 | 19, 19, 19, 9 | 0.05-0.21 |
| | rounds | 0.8; 0.5; 0.4 | 17.1; 20.8; 13.3 | 324; 344; 288 | 30 | 20, 20, 20 | 0.03-0.06 |

Nothing spilled and nothing fell back. The guess that uneven traffic would scatter the old pauses was mostly wrong: the busiest sender
asks nearly everyone at once. It cost one pause in four.

Where checkpoints are the bottleneck, one run each:

| | | Tails, MB | Checkpoints with whole tails | Peak of the stores |
|---|---|--:|--:|--:|
| `halo -m 128`, log of 24 MiB | whole | 6,337 | 180 of 180 | 16.5 GiB |
| | rounds | 1.5 | 0 of 160 | 15.1 GiB |
| `flood ring 100`, log of 16 MiB | whole | 1,780 | 49 of 49 | 0.5 GiB |
| | rounds | 2.8 | 0 of 35 | 0.1 GiB |
| `sizes 64 1`, log of 16 MiB | whole | 6,654 | 92 of 92 | 8.2 GiB |
| | rounds, as first written | 4,946 | 76 of 98 | 8.3 GiB |
| | rounds | 1,439 | 20 of 84 | 7.5 GiB |

**What failed.** At first a rank whose sender was stopped took its checkpoint alone if it had missed the round. It was then busy when the next
began, and missed that too. Now it waits a little for the next round if its own tails are long.

**A wrong guess.** Messages larger than `--log-memory` were thought to fill the store with tails. It is mostly images: the program's buffers are
large, and each 16 MiB that it sends needs another checkpoint of them. That remains. The cure is a larger `--log-memory`.

## The cost of a round

A machine exchanges a few messages of some bytes with at most 9 others, and one notice for each stream. In the simulated control plane, the
busiest machine sent 1,492 bytes while a commit spread to 128 machines, and 1,494 with 1,000:

    MACHINES=1000 cargo test -p regrow-control --test network scale -- --nocapture

What a commit costs each daemon is in [the roster's size](roster-size.md).

## How it was checked

Seeds 0 to 200,000 of [the simulator](simulator.md) broke no promise, nor did 4,000 with `--real-control --marathon`. Seven seeds in eight have a
provisional checkpoint, and faults are aimed at notices, commits and falling back. `tests/sim/tests/rounds.rs` tells the stories.

Four deliberate bugs are caught by both the simulator and [the model](model-checking.md). Seven safeguards were also taken out, one at a time:

| Taken out | Of 15,000 seeds, broke a promise |
|---|--:|
| a rank that is falling back holds up the next commit | 1 |
| so does one whose predecessors' sets are still listed | 1 |
| recovery ignores provisional checkpoints of forgotten incarnations | 3 |
| a new replica set gives the round up, even with no restart | 2 |
| no provisional checkpoint during a repair | 1 |
| a late question is not answered from a later capture | 0 |
| no tail is shortened while replay is unchecked | 0 of 30,000 with `--diverging` |

The last two rest on reasoning alone.

## How long a full log waits, as built

- A logger that falls silent delays its ranks by about 10 ms, once. A rank whose log is full waits for its receivers' checkpoints,
  and so for a vault to be passed over: a quarter of a second if its machine is silent, and a few seconds if only its disk hangs. If their round cannot be committed, they become durable without it:
  at once if one of their own vaults is silent, and otherwise after twice the time of their own deposit and a quarter of a second, or up to a second if their tails are long.
  So does the rank's own checkpoint, which keeps pages of its log. Tails of over 64 MiB wait a second for each 32 MiB, and those that may not fit the stores wait for `--wait-for-machines`.

A rank with *heavy* tails, of over 64 MiB or more than the stores have room for, avoids that (`hosted_rank/heavy_tails.rs`). It waits for the commit, discards a capture whose round
is given up, and calls no round during a repair. No round commits without it until it has a later checkpoint, since recovery would then trust the discarded one.

At between half and three quarters of its budget a sender log asks its receivers to checkpoint (`node/src/log`).
When nearly full it grows if memory is free, or else spills to the store, up to `--log-spill` and the room there, or until a whole budget has been received and only awaits checkpoints.
Then the rank gets no more pages, and its send waits.

A rank that exits long before the others takes a last checkpoint with no image, so that it never has to run again.
