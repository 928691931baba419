# Each line of output exactly once

## The problem

A restarted rank prints again all that it printed since its checkpoint. A rank that dies may take printed lines with it
before anyone has seen them. A rank that was wrongly declared dead goes on printing. And the launcher, which shows the
output, may die too, while the job goes on for weeks.

## Options

Only the last was built. The others were rejected on reasoning, not on measurement.

| Option | Why not |
|---|---|
| Forward each rank's pipe to the launcher, as other MPIs do | repeats lines on replay, loses them in a crash, and lets a line out before the receipts that it depends on are saved |
| Each daemon writes its ranks' output to files in the job directory | needs a shared file system, and 8,192 files to poll at 4,096 ranks |
| Count lines, and skip that many after a restart | a checkpoint can fall inside a line, and a lost line is still lost |
| **Treat stdout and stderr as two more destinations in the sender log** | chosen |

Output then has every property of a message at no extra cost. It is held until earlier receipts are saved, it is in the
checkpoint until its receiver has it durably, and it has the same bytes at the same positions in every incarnation. The
receiver is the *console*, `regrow attach`. It takes each position once.

## The console

**Its checkpoint is a journal** in the job directory. It tells a sender that bytes are covered only after syncing them
there. One file for all streams means one sync for all ranks; syncs are at least 10 ms apart, because a rank's exit waits
for one but a chatty job should not get one per line.

**The journal is also the only queue to the terminal.** A thread follows the file and prints it. So a stdout that nobody
reads costs no memory and does not slow the job, and a later or second `attach` is the same code: it follows the file from
the start, and collects only when it gets the lock. The price is that the journal is as large as the job's output.

**Lines are assembled when printing,** not when collecting, so covering never waits for a newline. Unfinished lines are held
up to 64 MiB in all. Beyond that the longest is let out early, which is the one case in which a line can be split.

**With no console,** output waits in the sender log. A rank that exits with no console at work leaves the rest in the job directory, in files named
by position. So when an offer starts beyond what the journal has, the console must look for those files before it reports a gap.

**A gap** is real only if the journal was lost, or was written in another copy of the directory. The console then starts
from the sender's base, and says so.

## Knowing that the job is over

`regrow run` ends its daemons when the console says that the job is over, so a wrong guess destroys a healthy job.

- A committed end, from any machine or farewell, counts at once.
- The farewell of a daemon that was cut off counts only after 8 s of asking round finds no quorum, and only if the roster
  has not moved on since. Without the second condition, one old farewell would turn any later, brief loss of quorum into a halt.
- Refused connections mean death only after 2 s, and for `run` only if none of its own daemons is running: a firewall refuses too.
- Silence is measured in time that the console was awake, or Ctrl-Z and `fg` would halt the job.

## A view is as large as the job

At 4,096 ranks on 512 machines a view is about 270 KiB. Three things followed from that. The figures are from one computer
with 32 cores that was doing other work too, with the real member thread and a stand-in for the ranks and the courier.

- **Farewells share their view.** One each would be 135 MiB (calculated). Kept once for each roster version, all 512 farewells take 359 KiB.
- **The console watches five machines,** and probes one more each second, though it collects from all.
- **`status` decoded only views that were newer** than the one that it had, which took it from 0.87-1.17 s to 0.32-0.34 s at 512 machines.

The views still crossed the network, about 280 MiB at 1,000 machines (calculated). [Relays](relays.md) tells how that was removed.

## Consoles with copies of the job directory, as built

`regrow attach` prints from the start of the journal in the job's directory. If that directory is a copy, and is lost
with the launcher's machine, another `attach` goes on from the first line that had not been collected, and says so.
The journal is the only copy of what has been collected. A damaged part of it is skipped, and reported. The daemons serve one console at a time,
so a second one with its own copy of the directory gets nothing until the first has gone.
A rank that exits waits for a console that is at work. If there is none, or it has been silent for 10 s, the rest of the output is
left in the job's directory on that rank's machine, and a console with another copy does not see it. So is output that fills a rank's log, but only where
other machines share that directory. Otherwise the rank waits for a console.

The receipts hold a digest of stdout, which is a sum over its lines, and the bytes of stderr. A successor's stderr begins with those, and leaves out the lines that it repeats.
Each exit tells consensus where the rank's two streams end, so every console can check that it has printed them whole.

## The rules in full

As of 0.3.0. [The manual](../docs/guarantees.md) has the short form.

A console exits with 0 only if it has printed all that every rank wrote. Otherwise its last line says what is missing, and it exits with 1 in place of 0.
After `MPI_Abort`, it can be sure of that only for the rank that aborted and those that had exited.
An abort waits for a failed rank to replay, so that its last lines are not lost. The first abort's code stands meanwhile, and other ranks get no new lease on files.

A replay must print the same lines to stdout, in any order, so threads may race to print whole lines. A failure in the middle of such a race halts the job.
A replay may write anything to stderr, where every line of each incarnation appears, except those that repeat a predecessor's.
But if a rank writes over 64 MiB there between two checkpoints, a replay that differs halts the job or leaves a doubt.

The console keeps all output in the job directory, and `regrow attach` prints that from the start. It has two copies there, and a part that is damaged in both is skipped and reported.
Where machines have copies of the job directory, only one console gets output at a time, and it lacks whatever went into another copy.
