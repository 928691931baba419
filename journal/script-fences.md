# Scripts are fenced, and not repeated

## The problem

A script's processes run side by side, so one sequence of receipts cannot hold what they do. Until this change, a script that failed before its
first checkpoint ran again under a watch that tried to make the second run look like the first. It hid the names that the first run had made, showed
unfinished logs at their earlier lengths, gave `mktemp` its old seed, compared pipes and restarted the program with its old environment. Each Python
in the script was the rank for as long as it ran, and handed the receipts to the next under a lock.

That took 1,358 lines in `script/`, and more in the rank, the link and the table of files. Every round of testing found another way to tell the second run from the first:
through a hard link, a descriptor's name, a seek, a file's time, or two Pythons at once. Seven known issues were left. All of it bought
one thing, the survival of a failure during the start. With 84 lost machines in three weeks and a start of 60 s, that is 0.3% of jobs (calculated), which lose a minute each.

## The rule

A rank that has a script records nothing until `MPI_Init`, and waits there for a durable checkpoint. A failure before that starts it afresh, as if it were merely late.
That is sound if nobody can have noticed the first start, so the first thing that anybody could notice raises a fence. The lines after the program have a second fence.

| What a fresh start may do otherwise | Why that gives no wrong answer |
|---|---|
| read files that have changed meanwhile | a slow first start would have read the same |
| get another process id, time or random number | it has told nobody of the first |
| print something else to stdout | stdout is compared, and the job halts |
| print something else to stderr | stderr is not compared, so the console might show one seed while the run uses another. To print there raises the fence |
| read stdin again | rank 0's stdin is stored, and begins again |
| find what it wrote, locked or signalled | those raise the fence, by the same test as in a command |

## The options

**Where the fence is kept.** A file in the job directory was the plan, with "any fence that could stand is taken to stand" where that directory is only a copy.

| Way to know that no fence was raised | Outcome |
|---|---|
| Each incarnation's daemon leaves a mark, and a missing mark means a copy | That existed. But a machine that never came up leaves none either, so one dead node at the start would have halted every job with a wrapper. The successor must also wait 2.5 s for its predecessor's lease before it may believe the directory |
| **The daemon saves the fence as a receipt too, before the script goes on** | Chosen. It is exact with copies, needs no wait, and replaced the marks. An incarnation that has been replaced can save no receipt, so it can raise no fence late. The file only holds the words for the report |

**A Python without a script.** To treat it as a script would have been one case less. But it would lose replay from its start, and what it makes before `MPI_Init`, such as
a lock of `multiprocessing`, could not be restored. So it is recorded like any program that the daemon starts. Such a program raises the fence when it first starts a process or calls `exec`,
and from then on sends the daemon nothing until it calls `MPI_Init`. That leaves one writer of the outbox with no lock.

**Killed commands.** Two tables on the board told a program that was killed from outside before `MPI_Init` from one that its script had ended. They were wrong both ways, in
nine known cases. MPICH lets the script go on in all of them, and now Regrow does. Where MPICH then hangs, because only some ranks have ended, the job halts. After `MPI_Init` the
daemon watches the rank's own process, so no wrapper hides its death.

## What went wrong on the way

- Recording now begins while the program may have threads. One that opened a file just as the rank listed its descriptors would have kept an unrecorded one. `script/joining` holds such calls back.
  Its first place, at the top of `intercept`, could deadlock with a thread in `dlopen`, which holds the lock that `dlsym` needs. This was found by reading.
- The check of piped input had a second effect: it let `seq 50000 | ./model` finish writing, so that the script could be captured. That part was put back.
- A test demanded that a rank survive with a thread that appends all through `MPI_Init`. That is the old limit on threads that use files beside calls to MPI, and the job halts as diverged.
  The test now demands that nothing is repeated.
- A file that is mapped before `MPI_Init` is no longer recorded. A restore checks its contents, but another rank could still change it during replay. Replay now looks at its time before each call to MPI.
- The test of wrappers that hide a crash failed on a busy computer, with code 0. With protection off, the rank had died before its daemon could open a descriptor for it. The daemon now also
  asks, when the script ends, whether the rank had said that it was exiting. A test pauses the daemon to show that.
- A child of `fork` that called `MPI_Init` went on with a copy of its parent's records and recorded nothing. It still runs, and its failure now halts the job.

Where a sandbox forbids `kcmp`, two of a script's descriptors with the same file, flags and offset were taken to be one. Now such a script counts as one that cannot be brought back, unless the rank
has the descriptor too, which gives a sure test.

## A script that does more than wait

The rank kept its script's images once, at the first checkpoint, and a trap's fence fell when the script waited again. An independent tester ran about 50 wrappers under kills, lost machines,
drains and stops. These ended with 0 and a wrong file, all because the restored image was out of date:

| The script | After a kill or a resume |
|---|---|
| has a trap that waits for the program, and then saves its result | the result was never saved |
| has a trap that sets a variable, or one that bash holds until the program ends | the trap was forgotten |
| is a Python with a handler of `SIGUSR1` or `SIGALRM` | likewise |
| is a Python with a thread that appends to a log | lines were written twice |
| is a Python with a thread that only watches for a file | it had not seen the file |

A process now withdraws its image and raises a fence before any of those. The next capture collects the images again if all are back in their waits. The script knows no epoch, so that fence holds
a time, which a successor compares with when its images were collected. A permanent fence would have been shorter, but a batch system's notice is followed by a stop, and each such resume would have had a doubt.

These fences, and those of a rank's signals, handlers and datagrams, were only files. A rank that moved to a copy of the job directory went on as if there were none. To take them all to stand there would
have halted every move of a Python or a Fortran program, since those always have handlers. So the daemon makes a receipt of each. Nothing waits for that to be saved: the daemon's answer would also
release a rank that waits for later receipts. With copies, a machine that is lost within that round trip therefore still loses the fence.

## Rare halts, as built

A program or a Python that has no script is replayed from its start, until it starts a process or calls `exec`.
In a sandbox that forbids `kcmp`, a script cannot be restored if it has a file open twice that the program has not.

The job also halts if a restored script uses a deleted file or a pipe that several processes had open, or if a restored program calls `exec` or exits from a signal handler that has interrupted Regrow.
So it does in replay if a file that the program mapped before `MPI_Init` has changed since the checkpoint.
From a failure until the program ends the script has no process. `kill -0` on its old id succeeds, and any other use of that id halts the job.
A listing of processes on that computer, as by `ps`, leaves a [doubt](../docs/halts.md#doubts), and so does a rank that has moved and asks after a script of another computer.
