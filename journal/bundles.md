# Bundles: replaying one rank alone

**Decision:** as a rank dies, its daemon collects a checkpoint, the receipts and each source's bytes from the daemons that hold them. `regrow replay` stands in for a daemon, with the real code for one rank, in namespaces where every mount is read-only.

## The problem

A rank that met a NaN on day 12 left an exit code. The job held all that it takes to run that rank again, and threw it away.

## Collecting

| Option | |
|---|---|
| Restart the rank once more, and copy what its daemon gives it (a study's design) | Not built. It changes consensus, delays the end by a replay, and cannot serve a live rank |
| Collect when the job has ended | Kept only for the rank that ended it, if that has no bundle yet. An exit is held for a second, and a crash is replayed twice. Meanwhile senders capture and free, and a restart's deposit overwrites the older checkpoint |
| **Collect as the process dies, over a channel of its own** | Chosen. The protocol only gains two functions that read. The copying overlaps the second for which an exit is held anyway |

Thousands of ranks may fail at once, so a daemon first takes one of three places in `JOB/bundles`. A bundle is withdrawn if its rank gets further, or if the job ends with 0.
The first version copied the kept code before it followed NaNs. After a crash that was too slow: the rank had been restarted, and the bundle of its neighbour reached back 0.1 s in place of 1.5.
So all that a job may free is now taken first, and a crashed rank's log is held until its bundle is written.

## Reaching back a whole interval

To reach back T at every moment, with a checkpoint every T, takes the messages of 2T just before a capture. A log holds T + D, where D is the time that a checkpoint takes to become durable. No reuse of pages avoids that.

| Option | |
|---|---|
| Trim logs one checkpoint late | 2T + D for every job, which doubles them. Rejected |
| Spill the freed bytes to the store | Writes all traffic once more, 38 MB/s for each rank of the main job. Not built |
| Make the messages again, by replaying the whole job from its earlier checkpoints | It costs nothing until a failure. But a halo crosses the whole job within an interval, so it needs every rank in a sandbox. Not built |
| Leave freed bytes in their pages until the next capture, if the log is under 256 MiB | The first version. It doubled the main job's logs at an interval of a few seconds, and gave larger ones nothing |
| **The same for any log, until that would raise its peak by a half** (32 MiB at least, 256 MiB at most) | Chosen. It copies nothing, and stays within the budget. A small log reaches back T, and a larger one T/2 + 3D/2, or less beyond 512 MiB. The bundle says when it is short |

Two ranks that send each other 38 MB/s, as the main job's do, with `--checkpoint-every 3s`. This is the memory of one rank's link, in one run on a loaded computer. Time was not measured.

| | MiB |
|---|--:|
| `--bundles off` | 133 |
| by default, which reaches back at least half an interval | 197 |
| `--bundle-memory 1GiB`, which reaches back a whole one | 261 |

At first the past was dropped whenever a budget fell, which on a busy machine is often, however much room was left. Now only a want of free pages does that.

The earlier checkpoint costs no room. A vault already kept a superseded file for the next deposit to write over, and now lets it be fetched until then. By then the later checkpoint is a whole interval old.

## Replaying

Given its receipts alone, a rank would go live at their end and look for its files. So the stand-in appends a receipt that no call reaches, and the rank replays for good.
`interpose` needed one comparison, and no mode of its own. Sends are checked by the one digest that a rank keeps of all its streams, so a divergence is found at the end, and not named by receiver.

| To change no file | |
|---|---|
| A mode in `interpose` | It would miss children and raw calls |
| Landlock | It does not cover `chmod`, times or attributes |
| **User and mount namespaces, all read-only** | Chosen. Where a site forbids those, the replay is refused |

A rank reads the key's file to make sure of its job directory, so freed memory may hold the key. Every aligned word of it is wiped as the checkpoint is copied.
The secrets of the rank's own lanes stay. They open only those sockets, and the key cannot be worked out from them.

**A wrong guess:** that to unmask the trap in each thread would do. A checkpoint is often taken within a diverted call, whose stub puts the old MXCSR back, and `--trap-nan` then missed the NaN in some runs. The stub now applies a mask.

## Following NaNs

Messages have no types. Only the bits that the processor gives a new NaN count, since the integer -1 is a NaN too. Streams have no times either, so the earliest is taken to be that with the most after it.
Counting bytes once led the walk astray in the coastal example, probably since a few long collectives share the streams of its halos. It now counts messages, and goes on through any source that is within eight of the earliest.
A NaN soon returns to the rank that made it, so the walk may end in a circle, and then both ranks are bundled.

## What remains

- A model that checks for NaNs less often than it is checkpointed has its cause before the bundle. A capture could report that the invalid flag has just been raised, and have a bundle written then. That needs no past, so it would serve large logs too. Many healthy programs raise the flag, though.
- A computer with more instruction sets than the job's is refused too, as for any restore.
- A write-protected input is known only by its digest if it was read before `MPI_Init`, or if there was no room in `JOB/reads`. The replay then needs the original.
- Under a load of ten runnable threads for each core, one `regrow replay` or `grep` in the tests was once ended by a signal. It did not come again in ten replays, and the cause is unknown.
- Sources are asked one after another. A rank that hears from thousands may lose the earlier checkpoint meanwhile. No job of more than a few machines was tried.

## The bounds, as built

A bundle begins at the checkpoint before the latest, and so reaches back one to two [intervals](../docs/sizing.md#the-interval-and-the-logs-budget). It begins at the latest, and says why, in these cases:

- **A sender's log is large.** What a log keeps for bundles may raise its peak by a half, but by at least 32 MiB and at most 256 MiB, and only within its budget.
  So a rank that sends under 32 MiB in an interval keeps a whole one, and one that sends up to 512 MiB keeps at least half of one. For a whole one, give `--bundle-memory` what a rank sends in an interval.
- The rank or one of its senders has just been restarted.
- The interval had over 8 MiB of receipts.

- Bundles are written for the first three ranks that fail, for the one that ends the job, and for up to two in which a NaN began. That may take a minute at most, and half of the disk's free space.
  Each has the rank's memory and a copy of the program and its libraries. The job's exit code never depends on it.
- A job that is interrupted, or halts with no rank having failed, leaves none, nor does `mpiexec` on one machine, nor a rank behind a script that fails before `MPI_Init`. `--bundles off` turns them off. After a resume, a rank's new bundle replaces its old one.
