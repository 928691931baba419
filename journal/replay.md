# Replay, and the stall

**Problem.** A silent machine must stall the job for at most 12 s at `--checkpoint-every 10s`. The first figures had 7 s, but
half an interval after a checkpoint, and with steps twice as slow as now. The faster the steps, the more of them there are to
replay. All figures here are from commit ea84fbb with `--receipts ahead`, on a quiet and freshly started 32-core virtual machine
(AMD EPYC), with the store on tmpfs, unless they say otherwise.

## The race: one spare, or spread over many machines

The other side is in commit 4c0072f, as the feature `spread-replay` of `regrow-control`. It gives each lost rank another
machine: one goes to the spare, and three to survivors, whose own ranks are asleep during the stall. Each machine is confined
to four cores for its four ranks and its daemon. A machine is killed 5 s after a checkpoint has become durable.

    bench/desk regrow 'regrow --build SPREAD' --fault killed --phase 0.5 --cores-per-machine 4 --store tmpfs

| Three runs each, by turns | Stall s | Restore s | Replay s | That work first took, s | A step afterwards, us |
|---|---|---|---|---|---|
| One spare | 7.88, 7.92, 7.59 | 0.15, 0.10, 0.11 | 7.10, 7.11, 6.86 | 8.19, 8.41, 8.19 | 313, 316, 328 |
| Spread | 5.51, 5.23, 5.36 | 0.29, 0.25, 0.27 | 4.62, 4.37, 4.46 | 8.40, 7.78, 8.39 | 417, 436, 390 |

**Spreading wins the stall by 2.5 s, and loses the job.** Three machines are left with five ranks on four cores, and every
step then takes 32% longer, so the gain is gone in about 10 s (calculated). One spare stays. Spreading would pay if the ranks
moved to the spare afterwards. That is a second restart, just after a checkpoint, and was not built.

The race also shows that a spare with no core left for its daemon replays in 0.85 of the original time, and not in 0.55.

## Where a stall goes

    bench/all stall --failures 5

| Struck after a durable checkpoint, s | Stall s | Detection | Restore | Replay | That work first took |
|--:|--:|--:|--:|--:|--:|
| 9.5 | 12.81 | 3.48 | 0.12 | 9.21 | 13.12 |
| 1.2 | 11.18 | 3.25 | 0.86 | 7.07 | 12.71 |
| 3.5 | 7.61 | 3.28 | 0.35 | 3.99 | 7.15 |
| 7.9 | 11.71 | 3.33 | 0.41 | 7.96 | 12.19 |
| 5.6 | 10.22 | 3.35 | 0.44 | 6.43 | 14.81 |

The worst of these misses the target by 0.8 s. Replay took 0.58 of the original time in all.

- **Detection** is `--failure-timeout` and 0.35 s. It was 0.3 s longer until [the inquest opened sooner](failure-detection.md).
  Nothing but a shorter timeout can take much more off, and that would replace machines that had only paused.
- **Restore** is now small. Fetching the checkpoint while the inquest is still open would be safe, but could save only these
  0.1 to 0.9 s, and was not built. Replay cannot start early: it needs the seal, which ends the old incarnation.
- **Replay is mostly the program's own arithmetic.** In `perf record` of the four replaying ranks, 54% of the samples were in
  the yardstick's `main`, 14% in zeroing new pages, and about 15% in waiting for each other through the daemon. Decoding
  receipts was 1%. The daemon was mostly idle too, so re-sent payloads keep up, and their windows were left as they are.
- **The work to replay is the interval, plus the time that a checkpoint takes to become durable.** The last column less the
  first is that time: 3.6, 3.7 and 4.3 s, each second of which adds 0.6 s to the worst stall. Twice, for the first checkpoint
  after a recovery, it was 9 and 11 s. Repairs and whole tails, which share the vault's one core, are the likely cause; that
  was not tested. This is where the stall can still be shortened most.

Why was replay slow in the first figures, when the survivors checkpointed? On a shared computer, and before
checkpoints were made cheaper, a profile of the spare early in a replay had 82% of its samples in the vault's threads, which
were storing the inherited checkpoints again and taking others' copies. Its ranks were still being loaded. In the profile
above the vault has 19%.
