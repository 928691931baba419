# Random programs of file calls

## The problem

An independent review got wrong files with exit code 0 from one killed rank. Our tests of files had passed, because each was
written by somebody who had the mechanism in mind. We needed a test that knows only POSIX, and that is fast enough for 100,000
programs. [tests/README.md](../tests/README.md#random-programs-of-file-calls) says how to run it.

## Choices

**Many programs in one job.** A restarted rank waits 2.5 s for its lease. With one kill for each of 100,000 programs that is 69 hours
of waiting, so up to 200 programs share a job, each in its own directory, and every kill strikes them all at different points. The price
is that only one of them is inside a call at each kill, and that the interpreter has to change directory between programs. So one
job in eight of the `ordered` class has at most four programs. So has every job that may halt, since a halt hides all else.

**The kernel says what is right, and a model says what may be asked.** A model of contents, errors and their order of precedence would
be a second file system, with its own bugs. Ours knows only names, descriptors and locks. Each call reads or writes some aspects of
some inodes, and each turn of a rank has a vector clock, so the model can turn down a call that races with another rank's. Then every
order that the messages allow gives one result, and the reference can be the simplest: one process for each rank, one call at a time, and no MPI.
The reference also checks the model, which foresees whether each call on a name or a descriptor succeeds.

**Ranks wait for their faults.** Before each call the interpreter reads a symbolic link, by a system call that bypasses the C library.
That is not recorded, so it holds a rank that is replaying as well as one that is live.

**A tracer, and not hooks in Regrow.** Once a rank is at its line, `ptrace` lets it make a few more system calls, and kills it before or after
one. That reaches every point between Regrow's own system calls without knowing what they are. `ambush.c` reaches only the moment after
a change in one directory.

**Each job leaves out a quarter of the kinds of call, and each program a quarter of the rest.** Otherwise the commonest defect is the only one seen.

## Testing the tester

`--unprotected` runs the job with protection off, and delays the ranks that would have been killed. Its first run, of 8,932 programs, had
3 that differed. All were one race that the model had allowed: `linkat` through `/proc/self/fd` while another rank removes the file's only name.
With that barred, 26,419 programs and 4.6 million calls agreed (`tests/random-files --batches 300 --unprotected`).

## A job that seemed to hang

Seed 1258 went 120 s without ending or coming to its next kill, once in a long run and then in 12 of 12 runs on a computer with a load of 45 to 155. It had not stopped.
Its 45,562 lines run on disk with an archive every second, so most changes first sync a record of how to undo them, and its kills lie far apart.
In one sample a sync took 10 to 190 ms. The six jobs that were examined had all changed a file within seconds of being given up.
Given 900 s, to find out whether it ends, it came out right in 460 s, with all six kills.

## What it does not do

- A killed machine shares the page cache of the survivors, so no write is lost with it. `tests/e2e/faults` has tests of that.
- All ranks see one kernel's file system, so inode numbers and handles agree between machines, and nothing is cached as over NFS.
- No program has threads, children or writable mappings, or opens another rank's descriptor under `/proc`. None is stopped and resumed.

## What it found in 7d0a127

That is the commit that the review had looked at. Its commonest defects hid the others, so each row comes from a run that left some calls out.

| Finding | Needs a kill | Known from the review |
|---|---|---|
| `sendfile`, `copy_file_range`, `splice`, flags of `pwritev2` and `RENAME_EXCHANGE` fail | no | yes |
| With archives, `stat` shows a link too many | no | yes |
| Calls through `/dev/fd`, `/proc/self/fd`, `/proc/self/cwd`, `__pycache__` or `x.py` are made again in replay: wrong files, or "replay diverged" | yes | in part |
| An unlinked file that two ranks share becomes private | yes | yes |
| Ranks that wait for each other through files get wrong files, or hang | yes | yes |
| A file or a working directory that another rank has moved halts the job | yes | as a wrong answer |
| After a restart, a directory that had been listed to its end and is rewound lists nothing | yes | no |
| `O_TMPFILE` without `O_EXCL` fails, and `openat2` is refused with no warning | no | no |
| `lseek` on an `O_PATH` descriptor succeeds | no | no |
| A restored scratch file has mode 0600, whatever it had | yes | no |
| `F_GETFL` gains or loses `O_NONBLOCK` | yes | no |
| `setxattr` with `XATTR_CREATE` fails with `EEXIST`, if the rank is killed just after it | yes | no |
| A read-only `MAP_SHARED` mapping halts the job as if it had been written to | yes | no |

The review's wrong answer from a directory that is moved and made again did not come up in these runs. It needs a new file of the old one's
size, and the halt in the table came first.

Two mistakes of our own showed there. A rank that was waiting to be killed at its fourth change could finish the job first, so it now
waits at its last line. And a program whose `chdir` had wrongly failed went on to climb out of its directory by `..`, and made files
beside it. A rank now gives a program up when a call fails that it relies on, and the trees lie eight directories deep.

## On NFS

In the [emulated computer](emulated-computer.md), six of the first 13 jobs failed. None reported a wrong file. NFS does not delete a file that is open, but renames it to `.nfs` and a number.

| Failure | Jobs | Cause |
|---|--:|---|
| An `ordered` job halted, for a deleted file that it had open | 4 | that is the documented limit on a file server, and the class did not know it |
| The model did not foresee the reference's `ENOTEMPTY` | 1 | a hidden name keeps its directory from being removed |
| `fstat` of a scratch file showed one link, and none after a restore | 1 | the copy has no hidden name |

| Option | Verdict |
|---|---|
| Treat every deleted file as the rank's memory | another machine may have it open, and its writes would be lost unseen |
| Excuse that halt where the model shows its cause | written, and dropped. A halt hides all else, and the other two failures remain |
| **Have the model turn down what would show the hidden name, and change no verdict** | chosen, as `--nfs` |

That leaves the halt itself untested on NFS. With it, eleven jobs on NFS 4.2 were right. In a later run of eight, one was given up before its first fault, while three emulators and other jobs shared three cores.
Its daemons took three minutes to come up. That run was not repeated.

## When a job is given up

A job used to be given up 120 s after its last fault. That measured the disk: under heavy load, seed 1258 took 460 s and was right. Now the
120 s begin again whenever a rank is seen at a later line than ever before. Lines are finite, so every job that never ends is still given up.

The first version looked only when the time had run out, which let a job stand still for up to twice the limit. An independent review
provoked these with seed 40, no other faults, and `REGROW_TEST_PATIENCE=12`, once each on a loaded machine:

| Provoked | One look for each limit | Twelve looks (chosen) |
|---|---|---|
| One rank is stopped for good, and the others are left to run | given up after 24 s | after 14 s |
| One rank is stopped for 18 s (`--batch 25`) | **passes** | given up after 12 s |
| One rank is killed soon after each restart | Regrow ended the job itself | given up after 23 s and 293 kills |
| One rank runs for 10 ms in each second, for 30 s (`--batch 25`) | not tried | passes |

One rank's passing stall is counted only from when the others have stopped too, since a rank that waits for another looks the same.
