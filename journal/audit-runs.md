# Runs of the audit

These are past runs of [the audit](../audit/README.md), as they were written down at the time. [Checks of the frozen promises](promise-checks.md) has the later ones.
The latest check, [before release 0.3.0](#before-release-030), is at the end of this page.

## A run on twenty virtual machines

Twenty virtual machines of two cores, in four racks, ran the jobs, with four as spares. One more was the console, and another the file server.
Their kernel has no NFS, so **NFS is still untested**: the file system was GlusterFS 10 with one brick, mounted through FUSE with no cache, with
names cached for 1 s and writes behind, or with names cached for 3 s and missing ones for 30 s. A loss of power dropped what had not been synced
in the stores and in the server's export. Each daemon was started by `regrow node`, with its log on its own disk.

`traffic` (32 ranks), `scribe` (16, with children) and the coastal model (16, with its netCDF files) ran side by side: 24 jobs, 3.3 million
recorded messages, 607 recorded restarts. Most faults were tried once. The last two rows, and the resumes on "other" machines, used ten of the twenty.

| Commit | Faults | Verdict |
|---|---|---|
| f5a0eb5 | power lost on one machine, on two and on a rack; returns with an old disk and an empty one; a rack cut off; one-way cuts; 2% of packets lost, with delay and reordering; a disk of 10 operations a second; a clock 4 s ahead; a rack drained and switched off; `kill`; `stop` with copies of the job directory | held; that `stop` refused, and the job went on |
| f5a0eb5 | the whole site's power, twice, with a resume on other machines | **36, 46 and 48 broken** for children's files |
| 48f3445 | the file server paused for 25 s; a machine and a rack paused for 18 and 20 s; the racks split two against two; power lost just before a `stop`; three racks lost | held; the last halted with 70, and was resumed |
| 5482d1c | a rack's power; a rack cut off one way; a pause beside a loss of power; the site's power twice, and the server's during a resume; twelve machines killed and wiped | held; the last halted with 70, and was resumed |
| 5482d1c | a clock an hour behind; a rack cut off for 30 s, from the file server too; a machine destroyed | held |
| 5482d1c | the file server paused for 40 s, and a machine's power lost meanwhile | held |
| 5482d1c | every rack cut off from the others and from the file server for 40 s | **15 broken** |

Promises 1 to 5 held in all sixteen recorded jobs that finished, and only ranks of failed or drained machines, or those that were killed, restarted.
All seven runs of the model gave the output and the files of an undisturbed run, byte for byte. On the mounts with a cache, `scribe` reads stale bytes from the file that all
ranks keep open, with no failure too. Those readings are put down to the file system; all its other readings and all its files were checked.

What was found, the first three while trying the mounts on one computer:

| What happened | Since |
|---|---|
| A rank with an open file that has no name could not be checkpointed, and halted its job | mended in f5a0eb5, and seen to hold |
| An archive was sometimes given up with "File exists", as machines raced to make its directory | mended in 48f3445, and not seen again |
| With archives and cached names, a rank read the old contents of a file that another had replaced: 13 times in 79 steps | mended in 48f3445; none in 165 steps |
| After the site's loss of power, all that children had written was gone, since `syncfs` does not reach a FUSE server. One resume refused; another job **ended with 0 and 14 wrong files** | mended in 5482d1c, and seen to hold |
| Cut off from both its quorum and the file server, every daemon hung in one call, and exited after 15 s. Both jobs with a shared directory halted, and were resumed; the one with copies went on | mended in 221e012: see below |
| `status --json` can say `lost` of a drained machine that had been lost before, and once gave a `can_lose` of 2 beside two suspects. While a rack is being lost, the log can say that "too few machines are left to survive another loss" when many are | mended, with tests on one computer; not yet repeated on real machines |

Otherwise `status` and every machine's metrics, sampled each second or two in the first job, followed the faults. `status` took at most 1.4 s there.

**Repeated at 221e012,** on nine machines in three racks, with the daemons' logs in the shared job directory. All racks were cut off from each other and
from the server for 40 s, and then for 24 s; one rack was cut off alone for 30 s; and a machine lost its power. No daemon was ended by its watchdog.
`traffic` (574,000 messages, 17 restarts) and the model went through all of it to the right answer. `scribe` halted twice with 70, was resumed
both times, and ended with the right files:

- After the cut of 40 s the mounts dropped their connections and gave errors, so an undo record could not be written.
- Its rank 3 was cut off in the middle of a rename, and not fenced. The successor waited until the cut had healed, and then halted since "another rank
  may have changed that name too", though no other rank uses it.

Of the rack that was cut off alone, two machines came back as spares. The third's daemon exited with 2, and no reason reached its log on the server.
[Six ways to that exit](real-machines.md#a-daemon-that-came-back-before-its-file-server) have since been reproduced on one computer, and mended.

## The last run, on ten virtual machines

This followed the rewriting of the file layer. Nine machines of two cores, in three racks and with three as spares, ran the jobs. The tenth was the console
and the file server. Round trips took about 2 ms. The file system was GlusterFS 10.3 with one brick, mounted on each machine in three ways: with no cache,
with the kernel keeping names and attributes for 1 s, and with the default caches. `traffic` and `scribe` had 12 ranks, and mostly archives.
Beside them ran `shared_files.c` and `rivals.c` of `tests/programs`. Most faults were tried once.

| Commit | Faults | Verdict |
|---|---|---|
| ad750e6 | none | **36 broken**: removing a symbolic link waited for 300 s, and halted. Mended in 2c24a82. The other rows of this commit left links out of `scribe` |
| ad750e6 | ranks killed, and a machine's power lost | held. With no cache, `moved`, `named`, `tried`, `awaited`, `token` and `rivals` passed, and `nameless` halted as it must |
| ad750e6 | the file server paused for 40 s | no job halted. But ranks that use no files stood still from their next checkpoint on, which looks at each mapped file |
| ad750e6 | the file server killed for 40 s | `traffic` went on. **`scribe` halted**, since a checkpoint could not look at its open files, and the report **wrongly said that there was no archive** |
| both | a rack cut off for 30 s, and for 60 s with three ranks inside `rename` | held, and every daemon came back as a spare |
| both | ranks killed, power lost and a rack cut off, with only copies of the job directory | held |
| f5d0d2b | two machines' power; `stop` and `resume`; the whole site's power | held, as far as it can be told: the audit had not synced `scribe`'s inputs, and lost them |
| both | a resume after a halt or a crash, on machines that had kept their mounts | **48 broken** with the default caches |
| f5d0d2b | ranks killed again and again while all append the same line | **36 broken** with either cache: 5 or 6 lines lost in each of three jobs, of 36 to 39 kills. None with no cache, in 65 kills |

Promises 1, 2, 4 and 5 held in all ten recorded jobs with faults, and 3 in the five of `traffic`. **The wrong files came with code 0 and no warning.** Their causes:

- **A size may be a second old,** even after `statx` with `AT_STATX_FORCE_SYNC`, or in a file that has just been opened. It was true after `fsync`. The clock of the
  claims, an append's announcement and the length in an undo record all trust it. So a successor lost lines, one resume cut off a line from before its archive,
  and another refused without cause. 7d0a127, from before the rewriting, loses lines in both ways too.
- **A machine keeps what it cached before a resume put the files back.** Ranks read bytes from their own files that had been written after the archive, while
  the server had the right ones. Once a `rename` that had been taken back returned 0 and did nothing, probably for a name that was still cached.

With the default caches `moved`, `awaited` and `rivals` fail with no fault, also at 7d0a127, and `scribe` reads stale bytes from the file that all ranks keep open.
That is put down to the file system.

With no faults or archives, `scribe` made 0.25 steps a second with no cache and 1.19 with the default ones, where 7d0a127 made 0.72 and 3.37. Each is one run
of 18 steps, on machines whose network runs on their own cores.

## The last whole runs

At 221e012, beside a whole `make test`, 189 of 190 scenarios held. **`forecast-storm` reported 4 and 32 broken, through a fault of the audit.**
Records were named by pid, and pids wrapped round within seconds: rank 6 had 23 incarnations and 22 records, one of
which has a gap of six seconds, with four other incarnations in it. Split there by hand, the record passes `check` and the clock's check.
A record is now named by its process's pid, start time and boot, and so is each process that the audit fails on purpose. `same-pid` forces
the collision: with the old names it breaks promise 4 in the same way, and with the new ones it holds.

At 5482d1c, on 14 cores of a shared computer with `--at-once 9`, and with all files in tmpfs: 190 scenarios, 5.4 million recorded messages,
3.2 million uses of files, 315 resumes and 4,262 restarts, in 13 minutes. **Every scenario held**, and so did 62 promises. The other six
(27 to 29, 45, 62 and 68) are not checked here.

In the whole run before it, at f5a0eb5, 189 held and `sick-for-good` broke 43, and with it 20. Three links were bad for good, and the job
halted with 70 where it could have done without one end of each. 132e348 changed that rule, and the scenario is unchanged. It had also
held before, at 949e38b, so one run in which it holds is weak evidence of the cure.

## Checks that were replaced after they had failed

These six were then judged against the documents by an auditor who had not changed them.

| Scenario | What was wrong with the check | What it demands now |
|---|---|---|
| `old-run-out-of-reach` | it took the old leg's late restarts for the new leg's | they are told apart by their daemons, and none may change a file once the new leg runs |
| `few-calls-large` | it took the whole view, which one daemon is asked for, for output | one daemon may send a view: less than half of what a rank prints |
| `resume-pauses` | a rank that is paused while it is restored records only after its successor has | the same as before, with that rank in its right place |
| `kill` | the command returns when the job has agreed, not when the ranks are dead | they die, they alone restart, once each, and the events say why |
| `wrong-jobs` | it wanted the word "version" | each command names both formats, and says what to do |
| `no-room-*` | nothing: a file was wrong after a mere warning. Hard links were left out for a while | they are back. Files are right, or `resume` refuses and changes nothing |

Before those, `crowd-few-descriptors` and `few-calls` followed changes to the documents (at least 1,024 descriptors; up to 32 connections),
and `clock.py` came to wait for a restarted rank's documented jump to the true time.

[An independent review](end-to-end-tests.md#an-independent-review-of-the-tests-that-were-replaced) has judged the changes since: records that are named by
pid, start time and boot; the exact `MPI_Wtime`, which made three `forecast-losses` scenarios with a slack needless; and undo data that is all copies. Each is as strict as what it replaced.

## Before release 0.3.0

An independent check, by someone who wrote none of Regrow. All machines were processes on one computer, at a load average of 50 to 220 on 32 cores.
**No job that ended with 0 had a wrong answer, file or line, no message was lost, repeated or reordered, and no survivor was restarted.**

| Commit | What ran | Seeds | Runs | Bad |
|---|---|---|--:|--:|
| dcfbaf2f | `tests/cases/record/check`, every kind: 2.9 million messages, 503 faults, 437 restarts | 730100 | 26 | 1 |
| dcfbaf2f | the same, [extended](#the-extended-record) to what is new: 6.0 million messages, 1,968 faults, 1,633 restarts, 39 resumes | 730200 to 730651 | 77 | 1 |
| dcfbaf2f | `audit/frozen/check --minutes 0`: 11.8 million messages, 1,410 faults | 731000 | 134 | 9 |
| dcfbaf2f | `audit/run --quick`, and 38 of its longer scenarios, among them all that stop a checkpoint at each phase | | 69 | 0 |
| dcfbaf2f | threads that share wildcards, and OpenMP's sums, in programs of an earlier check: 69 recoveries | 7301 to 7305 | 5 | 0 |
| 3a70f467 | the extended record: 1.6 million messages, 400 faults, 28 resumes | 730700 to 730724 | 15 | 1 |
| **97ec8511** | `tests/cases/record/check`, every kind: 7.1 million messages, 574 faults, 518 restarts | 740100 | 26 | 0 |
| **97ec8511** | the extended record: 3.6 million messages, 491 faults, 402 restarts | 740200 to 740330, and 730710 | 19 | 0 |

Two changes to the code came after 97ec8511, and were not run here: the version's number, and 1650a558, which refuses more of gfortran's descriptors.

### The promises

| The brief, or [the guarantees](../docs/guarantees.md) | Verdict |
|---|---|
| A receipt is saved only on k machines, and nothing that depends on an unsaved one is sent | held for deliveries, polls and choices. **Broken for readings of clocks,** which are carried by design |
| With up to k-1 machines or one rack lost, the bits are the same, and no message is lost, repeated or reordered | held. But **one failure halts** a wrapper in its last lines, and a rank with a writable shared mapping, as is known |
| Survivors never roll back | held, if a machine that is silent for the timeout counts as failed |
| They pause only for a recovering peer | held for bystanders, within 1 s. The delays that the guarantees list fall short of the brief's words |
| A payload is freed only after its receiver's checkpoint is durable | held |
| Beyond that the job halts and says why, and so it does if a replay differs | held |
| A carried reading that a survivor has seen is replayed | held |
| A checkpoint outlasts k-1 machines or a rack, as shares in memory or in stores | held |
| Each rank has its own schedule, and strangers are not captured with it | held |
| The interval lies between 5 s and 5 minutes, and follows the neighbours' | held, in intervals of up to a minute |
| Bad copies and full stores are found, and `can_lose` is true | held |
| A store that hangs stops only what needs it | the ranks went on, but **missed the check's rate** (below) |
| Files, clocks, random numbers and commands are replayed, and stdout has each line once | held |
| Clocks are exact | **missed the check's bound** (below) |
| A resume gives the same bits and files; a drain costs no tolerance; the summary counts every failure; strangers cannot disturb a job | held |
| The same with one-sided calls, `MPI_THREAD_MULTIPLE`, OpenMP's sums, Open MPI's ABI and datagrams | held. But **one failure halts** a rank whose thread watches its window while another is in MPI, which is new (below) |
| The same over verbs | held on the mock. No adapter was tried |
| Slurm and ssh, NFS, speed, and the brief's size | not checked here |

Of [the frozen list](../audit/frozen/PROMISES.md), 81 held, and P2, P7, P10, P30 and P36 were reported as broken. It checked nothing of P55, P59, P67, P69 to P75, P85 to P87, P94, P95, P101, P102 and P104.
The cases `bystanders-stand-still-for-a-silent-machine`, `recovery-waits-for-a-machine-that-it-does-not-need` and `checkpoints-follow-other-ranks-schedules` passed. No check had to be replaced for assuming rounds.

### The bad runs

No existing check was changed for these, and each verdict stands.

- Seven of the frozen runs showed the open bugs above: five for carried readings, and the two halts.
- `hung-stores` wants 50,000 deliveries in 60 s. The lost rank was back after 10 s and all went on, but more slowly than that, at a load average of 120. At 50, two such jobs side by side made 7,630 deliveries a second with the store hung, and 7,620 without.
- `timers` allows 5%, and kernels of 0.3 ms showed 5.2% and 5.6% too much. On a less busy computer that was 1.9% and 2.3%, beside 0.2% under MPICH. So part is the load, and part the cost of a recorded reading.
- `withheld` saw an empty file appear while its rank had two loggers. The rank's diary had ended before the loggers were paused, and the events show that it then waited 986 ms for its predecessor's lease. So the file depended on no unsaved receipt, and the write after it was held. The check allows only 0.6 s for such a call.
- The first run with `MPI_THREAD_MULTIPLE` halted as diverged. The new load was at fault: its second thread sent readings of `clock_gettime`, which are [not recorded](../docs/limits.md#what-is-not-recorded) there. It now reads only `MPI_Wtime`.
- **`operator` with threads and windows halted as diverged after one rank was killed, and that is an open bug.** A second thread read its own window after `Win_sync`, while the main one was in MPI and could serve that window. The first run found five messages there, and the replay's diary ends after four. The cause is inferred from that. Later runs with threads leave that look out, so their passing says nothing of it.

Three more runs have no verdict, and are not in the table. One was asked to compare a file that its load never writes. Two of the audit's were cut short with the rest of a whole run, and held when they were run to their end.

### The extended record

[A patch](patches/record-of-new-features.patch) against dcfbaf2f adds these to the record's load and checker. Most runs combined several.

    LOAD_FLAGS='-DWINDOWS -DCALLERS=2 -fopenmp' LOAD_CC=mpicc.openmpi STORES=/var/tmp tests/cases/record/check build --seed 730500

| Addition | Runs at dcfbaf2f |
|---|--:|
| `-DWINDOWS`: origins race for tickets under every kind of lock, and accumulate in active epochs | 30 |
| `-DCALLERS=N`: each thread runs the whole load, with a diary of its own | 16 |
| `-fopenmp`: all that is sent depends on sums by `reduction`, `atomic` and `critical` | 9 |
| built by Open MPI's compiler | 7 |
| over the mock of an adapter, which tears every write | 16 |
| `STORES`: beside a disk, where shares stay in memory | 26 |
| `datagrams`: some are dropped, damaged or sent twice. None was reordered, since the kernel had no netem | 4 |
| `wishes`: one or two ranks of 200 MB among small ones, with no interval given | 2 |
| `overlaps=1`: writes that overlap in part, in one file for all ranks, through stops and second failures. This checks 32bbf25f | 7 |

**The record's hash was weaker than it claimed.** Each send reset it, so a message depended only on what its sender had seen since the one before. The judge still compared every message. The patch mends that, and all but the first few extended runs had it.

By reading, a wish lapses after twice its own length, so short ones lapse first. A machine that keeps a long interval can then follow its one slowest neighbour after all. That costs only time, and was not seen.

### Late fixes

| Fix | Tried | Result |
|---|---|---|
| 59f119f1, closed directories on own disks | six more ways to close, open, move and link one | four doubts and a halt. Exit 0 came only where the mode was as at first |
| 3a70f467, late writes | another rank overwrites by a write, a mapping, a child, a truncation, a link, a rename or a copy. The call lands before a reboot, a return, the end or two resumes | exit 1 in all 22 |
| 6b26c30a, gfortran's spans | read only | no way was found to overrule a true span. An unset one was still trusted under another `malloc`, which led to 1650a558 |
| 8a781a58 and bb459607, long replays and the logs' share of memory | long messages with an interval of 100 s, and ranks of 50 MB, with a `/proc/meminfo` that shows 500 or 900 MiB free | right in five runs. No real limit on memory was tried |

### The long runs

These ran on a loaded computer, with dcfbaf2f or 55641c5a.

| Run | Result |
|---|---|
| `tests/chaos --endure 84 --seed 270110` | the answer was right, and nothing grew |
| MPICH's whole suite | 1,517 passed, none failed, and 153 are listed |
| The cases of `make test-long` | 82 passed, 7 failed as expected, and 6 failed otherwise |

Of those six, `coast@3` and `coast@4.2` met a limit of 900 s that has [since been replaced](slow-computers.md), and `coast` has passed once since. Two cases of stale names could not tell, because the cache had expired, and passed on a calm computer.
Two had premises that no longer held, and were mended: a child's late write, and the partners' memory.

Two models that never talk ran as five machines each, with logs of 256 MiB, at 08924231. While machines of one were paused, killed, lost packets or had slow disks, the other's longest pause was 0.11 s. In the calm it was 0.14 s.
