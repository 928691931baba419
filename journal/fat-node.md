# A fat node

**Finding:** one daemon serves 32 ranks on full cores with a quarter of a core for its event loop. At 128 ranks that thread would do for a program that reads no clock in its steps,
and would not for one that does. **The event loop was not split,** since the work that grows should not be done at all.

## The question

New clusters have 128 cores in a machine, and Regrow has one daemon there, with one event loop. All earlier figures had 4 to 24 ranks on a machine.

    bench/fat-node build --shapes 1x8 1x16 1x32 3x10 --workloads named unclocked --seconds 15 --state 32 --touch-memory

The build was 3a70f467, on a quiet virtual machine with 32 cores (Zen 3). Each row is one run, with a core for each rank and none to spare.
Machines without ranks were the loggers and vaults. On a cluster each daemon does that for others, so their work is added to that of the daemon with the ranks.
Shares are in percent of one core, with the busiest second in brackets. MPICH ran for a second, all in shared memory.

| Clock read in each step | Ranks | Messages/s a rank | Over MPICH's | Event loop | Its ns for each message | All threads |
|---|---|--:|--:|--:|--:|--:|
| no | 8 | 57,781 | 0.94 | 3.1 (4) | 67 | 15 (71) |
| no | 16 | 51,181 | 0.91 | 5.5 (9) | 67 | 29 (176) |
| no | 32 | 29,074 | 0.77 | 8.7 (16) | 94 | 48 (316) |
| yes | 8 | 52,383 | 0.84 | 5.5 (8) | 131 | 16 (76) |
| yes | 16 | 44,693 | 0.80 | 12.4 (17) | 173 | 31 (177) |
| yes | 32 | 25,103 | 0.67 | 26.3 (34) | 327 | 62 (245) |
| yes | 10 on each of 3 machines | 28,338 | 0.69 | 3.9 (8) | 138 | 17 (114) |

40,000 messages a second could not be had with 32 ranks, even from MPICH. The thread for gossip and consensus took about 1% in each run. Nearly all of the rest is brief threads, which come in bursts with the checkpoints and use several cores at once.

An earlier run of dcfbaf2f, with clocks and ranks of 128 MiB, gave the event loop 5.6, 13.4 and 24.4%. Its rates were 52,362, **32,132** and 24,230. Why the second was so low is not known.

## At 128 ranks

This is *extrapolated*, for 40,000 messages a second from each rank, which is 5.1 million in all.

| Cores that the event loop would need | At the cost of a message with 32 ranks | If that cost goes on rising as it did from 16 to 32 |
|---|--:|--:|
| no clock in a step | 0.5 | 0.9 |
| a clock in each step | **1.7** | **6** |

The cost rises because no carried receipt becomes safe within one machine. So each rank keeps every other's reading, and its list goes to each of its loggers: [the work grows with the square of the ranks](short-path.md#a-daemon-that-read-every-receipt).
A job on one machine is the worst case for that. With three machines a message cost what it did with 8 ranks on one, but those had only 10 ranks each, and most of a fat node's ranks have no neighbour elsewhere.
What a job does once the loop is full was not tried.

| Option | Verdict |
|---|---|
| Several event loops, each with some of the ranks | not built. It would take 2 to 6 of the ranks' cores, and the ranks would still do their own part of the square |
| [One table of receipts for a machine](full-cores.md#what-stops-each-row) | not built, and the one to build. It makes the work linear for the daemon and for the ranks, but changes what a gather may assume |
