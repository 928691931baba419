# Real machines

One computer cannot show a restore on another kernel's address layout, a link that really falls silent, or a disk that loses
power. These runs were on virtual machines with round trips of 1 to 2 ms and no shared file system. Each had a copy of the
job directory and ran `regrow node JOB --name NAME`; one also ran `regrow attach`. All used k = 3 and the default timeouts.

## One machine destroyed

Seven machines of 4 cores, one of them a spare, at about commit fdddc22:

    regrow init JOB --hosts hosts -n 32 --checkpoint-every 5s -- ./halo -s 10000 -w 200000 -p 2500 -a

One was destroyed after step 2,500. Its five ranks caught up on the spare 2.6 s after the verdict, the longest step took 6.2 s,
and every line was MPICH's.

## Sixteen machines in four racks

Twice, with two jobs running at once, these happened in turn: a machine lost power and came back with its old disk; machines were
paused and cut off for 10 to 15 s, two at once among them; one disk was held to 1 MiB/s and 10 operations a second; a machine
could hear but not send; two racks were cut off from the other two for 12 or 20 s; and a rack of four went for good.

| Commit | Cores each | Job | Restarts | Outcome |
|---|---|---|---|---|
| f9e347c | 2 | the yardstick with wildcards, 24 ranks, 100,000 steps | 15 | every line as under Open MPI |
| f9e347c | 2 | `tests/programs/orphans.c`, 32 ranks | 19 | no orphan |
| 8fdc2a6 | 4 | `audit/programs/traffic.c`, 24 ranks, 2,500 steps | 15 | `audit/check` finds promises 1 to 5 held, over 340,821 messages |
| 8fdc2a6 | 4 | the yardstick as above, 32 ranks, which ended before the last two faults | not counted | MPICH's `RESULT` |

| Fault | Declared lost after | Redundancy back after a further |
|---|---|---|
| loss of power, with the machine answering again at once | 0.6 s | 0.3 to 1.1 s |
| pause or cut | 3.4 to 3.9 s | 0.8 to 4.4 s |
| a rack | 3.2 to 3.9 s | 0.8 to 3.1 s |
| half of the machines cut off | never: the job waited, and restarted nothing | |

## What they showed

No bug. But steps were slow: a median of 4 ms on 4 cores, and 5.4 ms (83 ms for the slowest
1%) on 2 cores. The machines' network runs on those same cores, and ranks and daemons look for work for 200 us before they sleep.
That was our guess at the cause. Later, on 8 cores, [no spin at all was no faster](data-path.md#spinning), while receipts
written after delivery made a step of 1.3 ms one of 3.7.

A checkpoint never had to be read back after a loss of power, since a daemon that restarts discards its store. So these runs say
nothing about whether `fsync` is called in the right places.
