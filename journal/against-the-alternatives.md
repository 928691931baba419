# Against restart files and checkpoints in memory

**Finding:** the goal was to lose at most half as much time as the better of the two. **It is missed.** [Alternatives](../docs/alternatives.md#a-race) has the summary.

## The race

    bench/alternatives build --seconds 50 --turns 1 --seed N

All run the halo benchmark with 20 ranks of 256 MiB, as five machines on the same 20 cores of a quiet virtual machine (Zen 3). Two machines fall silent, at the same steps for all.
Every run that ended gave Open MPI's answer. These are seconds beyond Open MPI's time with no loss and no checkpoint.

| Seed | 0 | 1 |
|---|--:|--:|
| Build | dcfbaf2f | 3a70f467 |
| Losses, at these shares of the steps | 42%, 88% | 7%, 92% |
| Open MPI's whole time | 48.8 | 50.8 |
| Regrow, with default settings | 29.6 | 18.6 |
| Regrow, with a checkpoint every 8 s | | 11.7 |
| Checkpoints in memory, every 4 s | 28.7 | 22.7 |
| every 8 s | 26.5 | 23.0 |
| every 16 s | 35.8 | |
| Restart files, every 8 s | | 26.1 |
| every 15 s, and 16 | 30.4 | 29.9 |
| every 30 s | over 45: a limit on the whole command ended it | |

## Why not half

- **All wait as long to find a silent machine:** 6 to 7 s for two. That alone is over half of the 11 to 13 s that the goal allows.
- **The survivors of a coupled job wait for the replay.** That takes [0.7 to 0.8](replay.md#how-far-replay-is-from-its-limit) of the first run, where a relaunch takes all of it.
- **Regrow's default interval expects fewer losses** than one in 25 s, until it has seen some. The rivals were given theirs.
- **Its gain is in the steps,** and not in the recovery. Its usual step took 180 us, and the others' 208 to 222, which is worth about 8 s here. Its slow steps give much of that back.

The race favours the rivals in what is hard to stage. A watchdog relaunches them 3 s after the fault, with no queue. They start in a moment, with no mesh to read.
Restart files come back from the page cache, and only 5 GiB is written each time. A site without those advantages loses more with them, by amounts that were not measured.
It is also a storm. At one loss in six hours all three would lose a few percent at most (calculated), and the speed of the steps decides.

## Making it fair

| As first written | Why that was changed |
|---|---|
| The rival shipped its copies on threads of the lowest priority | That was for a computer with cores to spare. Beside ranks that spin, such a thread gets about 0.3% of a core (calculated) |
| Restart files were written again at once after a relaunch | A loss takes none of them |
| The interval ran from the start of a checkpoint | A slow disk could have left no time for work |
| The lost machine's copies were deleted after the watchdog's 3 s | That counted against the rival |
| Only the rivals had a choice of intervals | The first turn showed that this decides the race |

**A wrong guess:** that restart files would be far behind, with five machines on one disk. They came within 4 s of the checkpoints in memory.

## On nine machines

The rivals run under MPICH, as [trials of `bench/scale`](../bench/README.md#hundreds-of-real-machines). Seven virtual machines of 8 cores had eight ranks of 256 MiB each, and two were spares.
Machines fell silent after 25 and 60 s. Each row is one run of 14,000 steps, at 08924231.

| | Seconds | Lost, against MPICH |
|---|--:|--:|
| MPICH, with no loss | 121.9 | |
| Regrow with protection off and no loss | 88.3 | |
| **Regrow, with default settings** | 185.5 | **63.6** |
| Restart files every 20 s, on each machine's own disk | 262.4 | 140.5 |
| Checkpoints in memory every 20 s | not ended after 483, at about two thirds of its steps | over 360 |

**This does not show the goal of half,** since each rival had only one interval, and a machine broke before longer ones could run. Against its own time with protection off Regrow lost 97 s, of which its two stalls were 19 and 21.
The rival in memory ships two whole copies of each rank, which is probably too much for such links in 20 s.
