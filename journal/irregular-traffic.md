# Traffic that does not repeat

**Decision:** a send waits for the next one to its machine while a balance of saved writes and delays is above zero (`shm/src/lane/batching.rs`).
A look that had a socket to read is no sign of crowded cores (`shm/src/spin.rs`).

## The problem

`zipf` took 1.02 to 1.39 times as long as under Open MPI. A step waits for the busiest rank, whose largest cost in a profile was `sendmsg`.
TCP's counters showed 133 writes a step, which is about one for each message between machines. The [first rule](lanes.md#batching) let a send wait only if its kind had
*always* been followed at once, and here chance decides which send is a machine's last.

| Rule; 20 ranks on 5 loaded cores | Writes in a step of `zipf` | Of the halo |
|---|--:|--:|
| Always followed at once | 131 to 136 | 42 to 45 |
| A balance for each kind of send | 136 to 142 | 41 to 43 |
| **The same, by a clock that stands still during writes** | 82 at first, and 62 after 6,000 steps | not counted |

The balance alone gained nothing there. Writes on the other lanes made the gaps long, so a burst that was not batched did not look like one. The clock was not tried without the balance.

A wrong guess was that the old penalty, sixteen times the evidence for each lost core, would end the halo's batching in a long run. In 60,000 steps it did not.

Waiting ranks also read sockets for their neighbours and answer [asks](logger-lanes.md). That can take over 15 us, which the rule for crowded cores took for a lost core.

## Times

These are of `bench/same-cores`, with 20 ranks on 20 of a quiet virtual machine's 32 cores (AMD EPYC), in three turns with no checkpoint. "Before" is 7df1f67e.
Each cell has the mean step in microseconds, and then the whole run over the peer's. All got quicker from turn to turn, and "before" always ran first.

| | Peer | Before | Batching alone | Both changes |
|---|---|---|---|---|
| `zipf`, 4 s | 532, 586, 592 | 1,010, 649, 453; 1.74, 1.07, 0.80 | 432, 398, 356; 0.83, 0.71, 0.65 | 426, 373, 348; **0.82, 0.68, 0.63** |
| `named`, 3 s | 236, 223, 239 | 286, 268, 237; 1.14, 1.15, 0.98 | | 263, 242, 236; 1.08, 1.06, 0.97 |
| `wildcard`, 3 s | 241, 233, 227 | | | 259, 248, 230; 1.05, 1.05, 1.01 |
| `waitany`, 3 s | 232, 230, 223 | | | 242, 246, 233; 1.03, 1.06, 1.03 |

| Against protection off | Before: off | on | Both changes: off | on |
|---|---|---|---|---|
| `master`, 2 s | 271, 215, 225 | 417, 250, 288; 1.47, 1.17, 1.27 | 278, 264, 196 | 343, 254, 298; 1.24, 1.02, 1.47 |
| `server`, 2 s | 500, 509, 341 | 410, 666, 446; 0.87, 1.32, 1.29 | 419, 345, 296 | 422, 386, 344; 1.04, 1.13, 1.15 |
| `named`, round trips of 1 ms | | | 815, 799, 792 | 847, 825, 828; 1.08, 1.09, 1.08 |

So the change to crowding made `server` quicker in five pairs of six, and `zipf` by 1 to 6%. No gain is established for `master`.

## `master` had not become slower

It had measured 1.70 and 1.84 on a busy host, and about 1.2 at 6efbe015. By turns on a quiet one, 6efbe015 took 1.55, 1.21 and 1.61, and b089a400 took 1.37 and 1.26.
A third run of that was cut off by its time limit, with no figures. Equal runs differ as much as the builds.

## What is left

- **`master`** is at its target of 1.30 in the median, and not in every run. Protection adds about 65 us to a step of 19 tasks. With a core to itself and its workers on four, the master spent
  42 us of a step of 324 in `sendto`, which writes its asks, 67 in writing payloads, and 70 in reading results and answers.
- **`wildcard` and `waitany`** miss 0.95 by 14 to 30 us a step, and take no longer than `named`, whose [step is accounted for](steady-step.md). In a profile on crowded cores the library had 29 us of each rank's step
  with named receives, 34 with `Waitsome`, 38 with wildcards and 40 with `Waitany`. No function had more than 1 us of the difference.
- **`waitsome`** took 1.05 and 1.06 at b089a400, with steps 17 and 14 us longer than Open MPI's. **`coast`** took 1.06 and 1.15, of which its loop took 0.99 and 1.09, and its start and exit 0.3 to 0.4 s more than Open MPI's. It was not profiled.
