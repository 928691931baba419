# Archives

**Problem.** Checkpoints and receipts die with the machines. A halt, a power cut or a time limit must leave something to go on from, and
the program's files must be put back to match it, although the job may have run on for an hour.

## The cut

| Option | Why not, or why |
|---|---|
| Each rank's latest durable checkpoint, with receipts up to a later line | No pause. But files are then at no single state: replay touches none, so they would have to match the end of the receipts, and two ranks that append to one file may straddle that line |
| Markers in the streams (Chandy and Lamport) | Consistent for messages, and needs no receipts. One rank's append after its capture may still come before another's append before its own, and no truncation undoes that |
| Freeze every rank until the archive is written | Simple, and stalls the job for as long as a TiB takes |
| **Hold what a rank does after its capture, until all have captured** | Chosen |

Only the last was built. The others were rejected by argument, and not measured.

Everything that leaves a rank already waits in one queue for its receipts, changes to files included. The cut is one more entry in that
queue, which consensus releases. So the cut is a real instant, and the rank itself never waits unless it needs what another has sent since.
A stop is the same cut, never released. A rank that is computing [is not waited for](absent-ranks.md).

**An archive holds no receipts.** Nothing that a rank did after its capture has reached anyone before the cut. So the archive is the state
of a job in which every rank crashed just after a checkpoint, with no later receipt saved, and ordinary recovery handles that: a
resumed rank is incarnation 1, and the archive stands where the program's start would. The cut waits for replays to end, but not for a
restarted rank to stop following forecasts. Those are in its image, and it follows them again. Any other rank starts on new ground.

**It is copied from a vault, and not from staging.** Staging is needed for the next checkpoint, and at the target's rate a sender log fills in
under half a minute (calculated). The cut's captures become durable in an ordinary round, which also leaves their tails out. A rank takes no
later checkpoint until its daemon has opened the vault's copy, and is free after that, however slow the job directory is.

**There is a phase before the cut,** in which ranks finish storing earlier checkpoints. Without it all would be held for the slowest disk.

**Consensus counts the machines' reports,** three each. A tree like that of rounds would be cheaper, but would need its own repair, and
the same path already carries a proposal from every rank at each job's end.

## Legs

A resume does not clear the job directory. It makes a new directory within it, with a new key, by one rename. A daemon of the old leg
that wakes up then writes where nobody reads. That leaves the program's files: paused machines may wake with a quorum of their own, and grant
leases. So once a job has passed a cut, a lease also runs from the daemon's last look for a newer leg. It looks only while ranks ask for leases,
and otherwise every 5 s.

Output after the cut need not come out the same again, and the console's digests would then halt the job. So each leg starts with a copy of
the journal, cut back to the archive. To suppress repeated lines instead would hide up to an hour of progress, and cannot work for lines that differ.

## What it costs

Measured on one computer of 32 cores that others were using. The yardstick, 8 ranks of 64 MiB on 5 machines, k = 3, one disk for everything:

    regrow run -n 8 --machines 5 --checkpoint-every 4s [--archive-every 4s] -- halo -s 20000 -w 200000 -m 64

| Load average | Without archives, s | With, s | First capture to the cut, ms | Cut to valid, s |
|---|---|---|---|---|
| 26 to 33 | 14.5, 13.2, 13.9 | 13.6, 12.8, 15.4 | 0 to 8 | 1.1 to 1.6 |
| 55 to 73 | 17.1, 25.4 | 23.2, 34.9 | 1 to 45 | 0.9 to 1.3 |

The first row is from before the fix below, and shows no difference beyond its noise. In the second the runs with archives are slower by a third,
but the computer was overloaded twice over and the runs without differ by more than that. An archive every 4 s is 900 times as often as one an hour.

With 256 ranks on 128 machines of that computer, one run: 0.25 s from asking to the cut, 1.4 s more until 544 MiB were valid, and `regrow stop`
returned after 2.5 s. It went on to the right answer on 100 machines. Nothing has been measured on separate machines, or on a network file system.

## What went wrong

- Six of the first eight archives were 785 to 892 MiB, and not 524. When one fell due together with a round, ranks that had been asked to
  capture counted as prepared. The cut then gave up their round, and those captures kept their whole tails. A rank that is joining a round now finishes it first.
- At first every archive ended by syncing the whole file system of the working directory, for what children and scripts write. With other programs
  writing to that disk, archives of 20 MB took 33 and 48 s, and four tests ran out of time. It is now done only on a machine that has a rank with
  children or a script, or one that has exited. Those can still wait that long, and longer. On a saturated disk, a test of [absent ranks](absent-ranks.md)
  waited 120 s for the part of a rank that had had a child. Isolation was suspected, wrongly: the rank had taken 106 checkpoints, and its machine's `archivist`
  thread was waiting for a page in the kernel, with no file of the archive begun. `strace -p TID -e inject=syncfs:delay_enter=60s` on that thread gives the same
  picture, and archives go on once it detaches. The log now names this wait. **It has not been shortened.** Syncing by name what children were seen to change
  would end it for most jobs, but would stop covering a program that makes its own system calls. That trades a late archive for one that a loss of power can spoil.
- The first test of a paused leg passed with the leases left unfenced, because the resumed job wrote over what the old one had. It now also wakes
  the old leg while no other runs, compares the files, and fails without the fence.

## How it is checked

`regrow-sim --archives` archives every run, stops a third of them, and goes on from one of the archives in a second run under the same faults. The
checker `cut` looks at streams and at changes to files, and the second run must have the right answer, messages and output. 87,100 seeds, some
with `--forecasts`, `--drains`, `--real-control` or `--marathon`, broke no promise. The model check does not cover archives.

## When one is given up, as built

**Nobody waits for a rank that is computing,** sleeping or stopped. After 0.1 s it is *isolated*: its messages are kept from it until its
next call captures it. It has then learnt nothing and changed nothing since the cut, so its capture completes the archive, even hours later. Until
then the archive is not valid, no other is begun, and the other ranks run and take checkpoints as usual.

A rank cannot be isolated while it might change a file: in the middle of a call on one, while a child process runs, while it has a file
mapped for writing, before `MPI_Init` and after its exit. The others wait for it for at most 2 s, once, and then the archive is given up.
So a job in which some rank always has a long-running child gets an archive only from `regrow stop`.

**A busy local disk delays an archive.** Where the working directory is on a machine's own disk, and a rank there has had a child or a script, or has exited,
that whole file system is synced first. The job runs on meanwhile. If other programs keep the disk saturated, this can take minutes, and the machine's log says that it waits.

An archive is given up, and a stop refused, if a capture shows that its rank [could not be restored](../docs/limits.md#what-cannot-be-restored). That includes a child that it has yet to
wait for, though not [a monitor in the background](../docs/scripts.md#monitors), and an open file that has been deleted, or replaced by anything but [a copy](../docs/files.md#inputs). The exception is a file of at most 64 MiB that can still be read, if it is an input that nobody has changed since it was opened,
or if no rank may read what another writes there and the script does not have it open. The archive contains that, and a resumed rank or script gets a copy of its own.
A change to the copy halts the job if another rank may read that file.

An archive is also given up if a rank is restarted meanwhile, if it cannot be written, if it is not complete after four hours, or if ranks
do not finish their earlier checkpoints in time. That time is a 32nd of the interval and at least 5 s, and doubles with each failure in a row, up to 16 times
as long. A line in the job's log says why. The next attempt comes after a quarter of the interval. The archives that there are stay as they are.

## Stopping and resuming, as built

An archive is given up before it takes the last 256 MiB or so of its disk. It cannot see a quota coming. It is also given up if an open file is deleted or replaced between a rank's capture and the cut. In the next attempt that rank is captured last.

`regrow stop` goes on if a machine is lost meanwhile, or if the command is killed after it has asked.
It waits for a rank in a long computation for `--wait-for-machines`, and at least 10 s, and the other ranks go on meanwhile. If another has begun one by then, it gets as long again, and the others wait for it.

Without options or an allocation, `regrow resume` uses the machines on which the last leg began, with one that has joined in the place of each that was drained.
After `--no-start`, a daemon that is started before the program's files have been put back waits for that, for as long as `--wait-for-machines`. A resume refuses if:

- any machine of the job still answers, another resume is at work, or the job has finished. One that was lost on another computer is waited for, for 10 to 30 s;
- the job was stopped with a lock on a file, and another process has kept one there for five minutes, as a reader of HDF5 or netCDF-4 does;
- both the job's copy of a program or library and its original are lost;

A script asks with `regrow resume JOB --check`, which changes nothing. With the resume's options it makes the resume's checks, but for those of ports and the store:

| Exit code | Meaning |
|---|---|
| 0 | It can be resumed |
| 1 | No job has run there, or it never had an archive |
| 2 | It cannot be resumed now: it is running, its description or its archives are damaged, gone or unreadable, a file cannot be put back, a file or directory that a rank had open is gone, locked or [not the same](../docs/files.md#inputs), or something has changed |
| 3 | It has finished, perhaps with [doubts](../docs/halts.md#doubts). Only `--archive N` takes it back to before one. A job that ended with 0 by `MPI_Abort`, or without `MPI_Finalize`, counts as finished only if it has no archive |

**The environment** stays that of the first leg. A machine that lacks the directory in `TMPDIR`, `TMP` or `TEMP` makes it. If the resume's own computer runs ranks and cannot make it,
the job's paths to it lead to a new directory within the resume's `TMPDIR`.

**Damage.** Every byte of an archive has a checksum. `resume` passes over a damaged one, says so, and uses the one before. It refuses if it cannot read one, since that may pass.

**Machines that were only paused or cut off** cannot reach the resumed job, which has a new key, or change its files, unless [a write is frozen inside their kernel](../docs/guarantees.md#assumptions).
For that, ranks look for their key in the job directory before they change a file. So do not move the key of a job that has an archive: its changes to files would wait, and after five minutes its daemons would leave.
Likewise, a resume that was paused or cut off begins no further change once another has taken over, and exits with 2. One call of it may still land, so the job ends with a [doubt](../docs/halts.md#doubts), unless you switch that computer off and delete its file in `JOB/cut-off-resumes`.
