# The checks after the fixes to 0.2.0

These ran at 045473e1, side by side on one computer with 32 cores, whose load was 60 to 450. One later fix, to [the log of `tee`](bugs/log-of-tee-loses-lines.md), has had only `make test` and its own case.
[The verdicts](verdicts.md) have the runs under random faults, and each promise.

| Check | Right | The rest |
|---|--:|---|
| The cases of the independent tests of 0.2.0, as their authors left them, except on NFS | 119 of 126 | Seven that `tests/cases/cases.txt` lists as open |
| Those on NFS | 16 of 20 | Four could not tell. Their forms in `tests/cases/nfs` were then right |
| The cases from real programs and systems, of 6e84a789 | 31 of 33 | See below |
| `tests/reproducers/*/check` | 169 of 175 | Four of `tests/known-issues.txt`, and the two doubts that [tests/README.md](../tests/README.md#known-issues) names |
| `tests/mpich/run --patience 3` | 1,015 | None failed, and 655 are listed as exceptions |
| `bench/crowd --machines 256 --ranks 512 --steps 12000 -- --failure-timeout 20s` | 1 of 1 | It lost a machine and then a rack of 17. The output was right, and no survivor restarted |
| Jobs of formats 2, 3 and 4, in `old_releases::`, at 3f831bc3 | all | |

Three of the four on NFS wait for a dirty page, which no longer exists, and have been replaced for that. The fourth waits for one rank's move, and ran out of time twice.
In the run that was looked at, the load had made another machine seem slow, whose rank moved instead. The same script was right once the computer was quiet.

Of the two from real systems, one demands that packed ranks go back by themselves, which is no longer the default. It was right with `--rebalance-after 15s`.
The other starts one rank under Linux 6.1, in the emulated computer. It was ended after 600 s, and its output was not kept, so a hang is not ruled out. A second run was right, in 83 s.

`recovery-rereads-its-tail-for-ever` and `slurm-batch-host-is-shut-down` had once stopped before their points, and were right in two runs each. Three other reproducers had to be mended first:
two crashed on dangling links as they copied a job, and one waited for a halt that has become a recovery.

Under such load several cases of `tests/emulated/run` pass their limit of 600 s, and in one `regrow kill` took a resumed job for one that was starting. So `make test` needs the computer to itself.

## Speed with a loss

`bench/same-cores build losses --seconds 150 --turns 1 --touch-memory`, by turns on another, idle computer with 32 cores (AMD EPYC). Each run lost one machine.

| Over Open MPI's | 917f4ba3 | 3f831bc3 |
|---|--:|--:|
| Time | 1.16, 1.13, 1.07 | 1.14, 1.12, 1.15 |
| The 99th percentile of steps | 2.05, 1.79, 1.41 | 1.85, 1.85, 1.88 |

The later build's runs lie within the earlier one's. The cores waited 5.7 s for the host in the first run, and 0.3 s in each other. The goal is 0.8.

Not timed: the dates that a command's record now holds, a rank's turns at a shared offset, appending to the log of `tee`, relative paths in a moved job, and long messages that replay keeps back.

## What `make test` needs

It once ran out of disk with 26 GB free. Over half of a build for the tests was incremental caches, which it now does without, and it keeps only line tables for debugging.
