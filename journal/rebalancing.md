# Moving ranks and copies back

## The problem

A job with no spare packs a lost machine's ranks onto others. Every rank waits for its neighbours, so one machine with three ranks on two cores slowed the whole job,
and did so for good, even once the machine was back and idle. Three weeks lose some 84 machines, so spares do run out. Replica sets drifted too: a repair keeps
what it can, so the survivors of a group move up into its first places, and a newcomer gets the last.

## Which ranks move

| Option | Verdict |
|---|---|
| Drain the crowded machines | No. It restarts their own ranks too, 72 in place of 8, and takes the machines out of the job |
| Level the counts of ranks | No. It overrides uneven `slots`, and scatters neighbours |
| Remember the *blocks* that the start dealt, and send a block's *guests* together to one idle machine | Chosen. Only ranks that a failure has already displaced restart, and the layout is the first one again, which collectives are arranged for |

Which block is at home on a machine is worked out from the roster, so nothing has to be kept in step with it. A first version took the block with a rank in its first incarnation.
The simulator refuted that in 2 of 300 seeds: the ranks of a founder that never came are guests in their first incarnation, and a rank that was where it had been dealt was moved instead.

## How, and when

The move is a drain's: the rank is held at a checkpoint, so there is nothing to replay, and its old set stays until the new one has everything. What differs is that nobody has asked.

- **It gives way.** Any silence, loss, drain, stop or `regrow archive` calls it off, which has nothing to undo.
- **Ranks do not wait for each other.** A drain holds all until the last is ready, for up to five minutes. One restart for each rank would instead give up a round and void the gathers 256 times for a rack.
  So those that are ready go together, after at most two reviews of a second.
- **A rank refuses for what merely could go wrong,** such as a lock that an outsider may be waiting for. It judges that in the capture itself, so the answer is about the very state that would be restored.
  HDF5's locks are let through, or no writer of netCDF-4 would ever move.
- **It can be undone.** A machine that has rebooted may lack a mount. Daemons report those of known kinds, and it waits until it has them. For any other, a rank that cannot find its open file there goes back.
- **A machine earns trust.** It waits 15 s after its first failure in a day, and eight times as long after each further one. One that fails every hour gets ranks three times.

The leader calls a review only when the ledger says that one is due, so a balanced job makes no decisions for this.

With six machines of two ranks of 16 MiB, on three cores of a busy computer, a move began 15.1 s after the machine had joined, and its ranks ran again 1.2 s later.
With three machines of one rank and one core, the halo made 2,425 steps/s while packed, and 4,925 and 4,835 in the two 8 s from 20 s after the return. Its other undisturbed stretches made 4,103 to 4,948, so this computer was too noisy to show the last few percent.

`regrow-sim --rebalancing --drains` found one more bug, in 1 of 150 seeds. The drain of an idle machine can begin and end in one decision, so a move to that machine saw no drain, and went ahead.

## Speed after a return

A halo at 66ae782b: six machines with two ranks of 16 MiB and two cores each, no spare, stores on tmpfs, and `--log-memory 256M --checkpoint-every 10s`.
One machine is killed, and then started again. Each figure is steps/s over 8 s, on a 32-core EPYC virtual machine.

| Run | Whole | Packed | From 31 s after the return |
|---|--:|--:|--:|
| 1 | 3,655 | 1,906 | cut off by the limit on the whole set of runs |
| 2 | 3,496 | 1,878 | 3,552 |

## Copies

The greatest duty of a machine after 84 losses and returns, in percent of its share, from `cargo test -p regrow-control --test rules after_84 -- --nocapture`:

| Machines, racks | Among the first k of sets | The same, with spreading | In sets at all | With spreading |
|---|---|---|---|---|
| 512, 16 | 166 | 100 | 120 | 100 |
| 24, 3 | 200 | 100 | 120 | 100 |
| 12, 1 | 200 | 100 | 120 | 100 |

Dealing all sets anew would copy every checkpoint of the job. So places are handed over one by one, each machine taking one at a time. Three commits after each loss were too few for 12 machines (133%), and six were enough.
A new set gives up the open round, so this is done in the decision that commits one, when none is open.

## Slow machines

| Signal | Verdict |
|---|---|
| The ranks for which the others wait | No. That is also what an uneven model looks like |
| A rank's time for a step, against its own past | No. Work moves about in a model, as a storm does |
| Instructions for each cycle | No. It depends on the code, and few clusters allow the counters |
| The speed of a fixed chain of multiplications, times the share of their demand that the scheduler gives the ranks | Chosen. Neither depends on how much work a rank has |

What ranks lose to each other and to their daemon is left out, so a crowded machine is not a slow one. Daemons with the same CPUs of one computer count as one machine, so `--machines` never has a slow one, however loaded the computer.
In the job of three machines above, one stray process halved the speed, to 2,400 steps/s, and its machine was named within 48 s. It was measured at 58%, which the first threshold of 60% only just caught.
The threshold is now 65%, and no higher because a busy processor's clock can be a third below an idle one's (not measured). In case that is wrong for some model, a block is moved for slowness once a day at most.
Slow memory, a slow network, and time that a hypervisor takes are not seen.

## Bound ranks

A restart would give a rank a free core, at the price of a checkpoint. Instead the daemon sets the affinity of its threads from outside, and leaves the new set on the board.
The rank needs that too: OpenMP binds later threads by the numbers that it learnt at the start, and a capture would take the new affinity for the program's own choice.

## Where lost ranks go

An independent test lost a machine with 16 ranks beside two idle spares, of 2 and of 16 slots. All 16 ranks went to the small one, since placement counted only ranks.

A machine's *room* is now its slots, or its cores if the list gives none. An idle machine takes a whole block if it has room for it, or as much room as the lost one had: ranks that shared cores before
should not use up two spares. Otherwise each rank goes where it leaves the fewest ranks for each slot, which fills free slots first, and then crowds machines in proportion.

Memory only chooses among spares that are equal in that. The roster has what was free as each daemon started, and not what the ranks need. Scaling a spare's room by its memory was rejected:
a spare with half the memory would have sent half of a small job's ranks to crowd the survivors.

## The rules, as built

Times that are marked * are for `--rebalance-after 15s`, and grow with it.

A lost or drained machine's ranks go to a spare that has the slots for them, or the cores if it has no slots given. One with as much memory comes first.
With no such spare they fill any free slots, and are then packed onto machines in proportion to their slots. When a machine returns or a spare joins, those ranks go to it together, and no other rank restarts.
If there are too few idle machines, the most crowded are relieved first. An idle machine gets no ranks in this way:

- if it has other CPU features, a full store, or too few cores or too little memory to be better;
- while it lacks an NFS, Lustre or other shared mount that all machines with ranks have;
- for 2 minutes* after its second failure within a day, and eight times as long after each further one, up to a day;
- for an hour after it was lost for its links, and for a day after a rank could not run there.

A rank that cannot start on its new machine, or cannot find a file there that it had open, goes back.

With `--rebalance-after`, if a machine is idle, all the slow one's ranks move to it. The slow one stays in the job, and is the last choice for ranks for an hour. Ranks move for slowness once a day at most.

A rank that refuses a move is asked again after 30 s*, and then twice as late each time, up to six hours. A slow machine's ranks move together or not at all.

After losses, some machines keep checkpoints and receipts for more ranks than others. Once the job is calm, those with over 1.15 times their share hand some over, where the racks allow. No rank restarts for that.

The events are `move_begun`, then `rank_moved` or `move_called_off`; `machines_crowded`, `machine_slow` and `machine_keeps_up`; and `copies_spread`.
