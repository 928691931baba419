# Nobody is awake

**Decision:** whatever an operator would have had to do in three weeks is done by the launcher or the batch script, or is said on the first day.

The job had survived 103 losses in a row on one computer. A review then listed what would end it at a site: spares that run out, a halt that gives up the allocation, one node's hung mount, a long outage,
and habits of the program that show only at its first failure. All figures here are from one shared computer, with Slurm 22.05 from `scripts/private-slurm`.

## Spares

At four losses a day, two spares run out on 76% of days (Poisson). Twelve run out on 0.03%, which is 0.6% for 21 days. `launch/spares.rs` has that sum.

| Option | Verdict |
|---|---|
| The script works out its own `--nodes` | `#SBATCH` lines are fixed before anything runs. So the manual has a table, and `doctor` and each start say the number |
| `--spares auto` also at a resume | The rate that is learnt would take nodes from ranks whose number cannot change. A resume needs no `--spares`: what the ranks leave is spare. That also keeps the script fit for jobs of earlier releases, whose own `regrow` knows no new option |
| Requeue when the spares are gone | It brings a whole allocation, after a wait in the queue for 524 nodes. Kept only for a halt that has left too few |
| Ask for a node at every loss, as `ask-for-node` does | With twelve spares, nearly all of those nodes would be paid for and never used |
| **Ask when under a third of the spares are left** | Chosen. Each request is a job of one node, so its end is one loss. Slurm's queue is the only record of requests, so a standby launcher goes on with them |
| Turn on `--rebalance-after` in the script | It also restarts healthy ranks. With a spare always on its way, ranks are seldom packed, and the next leg deals them afresh |

Hosts that ssh reaches are now tried again like nodes that Slurm has kept. A standby launcher does both too.

## Halts

The script resumes in place, three times in one allocation at most. No list of curable halts was made: `regrow resume` already refuses what needs a person, and a halt that repeats costs three archive intervals.
The traps had to move before the first start. Otherwise the warning of the time limit could have come between two legs, and killed the script.

## A mount that hangs

[Restarting a stopped rank](bugs/stopped-rank-stalls-the-job.md) had been tried, and undone, since it turned a wait into a halt. The difference here is evidence that another machine would do better.

| Option | Verdict |
|---|---|
| Lose a machine whose rank has been in a file system for five minutes | In an outage of the server that loses all of them in turn |
| Find the file that the rank waits for | `/proc` gives a pointer or a descriptor. And a rank may wait for its daemon's lease instead, or nothing but the archives may wait |
| Take the silence of other machines for proof that they are well | They may not have that mount, or may not have used it |
| **Witnesses ask the same paths, throughout the wait** | Chosen. A client that is only the last to recover from an outage then gets the whole wait too |

`statfs` is the question, since NFS and FUSE always pass it on. A server that answers that and hangs on one file, as for one lost target of Lustre, is not found. The rank is then reported as before.
Without archives a machine is lost only for a rank that waits, since a halt would cost such a job everything. The lost daemon waits for its mount before it joins again, or it would be the next spare.
This costs each machine two calls in 10 s. `faults::mounts` hangs one machine's working directory with FUSE.

The same reports tell a rank that most machines share its errors, and its five minutes then do not run. Only the job directory and the working directories count for that.
Otherwise one dead mount that the job does not use would turn every such halt into an endless wait. The case `operator/long-outage-that-all-machines-see-halts` has six minutes of errors.

## Habits

| Option | Verdict |
|---|---|
| A warning for each habit: threads that read clocks, OpenMP's reductions | Most programs that have them send nothing that depends on them, and GNU's sum is inline |
| `--rehearse` in the script | It answers by halting the job, and at first before there is an archive |
| **A [bundle](bundles.md) of a running rank, replayed beside the job** | Chosen. It finds whatever changes a send, and restarts nothing. It misses what changes only a file, and what the model does later |

A monitor's append changes no send, so it has a warning of its own.

## Left as it was

- A resume on NFS 3 already went on under a lost machine's lock, as `tests/emulated/cases/lost-lock.sh` shows. Only the list of known issues said otherwise.
- A full job directory still halts the job.

## No batch host

`salloc --no-shell --no-kill -N7` and `REGROW_ALLOCATION` ran a job from outside the allocation. Its first node was killed: the job lost 5.5 s, and Slurm kept the other six. That was run once.
Such an allocation cannot be requeued and has no warning of its limit, so the manual's script stays a batch script.

## The whole

`tests/unattended build` submits the manual's script to eight nodes, with no ninth, and six ranks. It has three real time limits, twelve crashed nodes, and one halt, for which every daemon gets `SIGKILL`.
It was run twice. Each time nine nodes were borrowed back, and the files were those of an undisturbed run. Its legs are too short for `--check-replay 5m`, which `site::` tests.

| Cells | Tides | Worked, in five legs | Lost to the twelve failures |
|---|---|---|---|
| 128, with the halt just after a resume | 539 | 11 min 13 s | 50.4 s |
| 256, as the test is now | 63 | 11 min 33 s | 54.6 s |

The first version of the standby launcher read its allocation from variables that describe only its own step, and so exited at once. Six tests of `batch::` found that, and this one could not: it never loses the batch host.

## A machine that comes back, as built

A daemon that was only paused or cut off learns that it has been replaced, and starts again by itself as a spare. If the cut outlasts `--wait-for-machines`,
it goes on trying only if the history in its job directory says that the job has gone on, or if that directory hangs. With no launcher,
`regrow node tide --name n04` brings a machine back after a reboot. The file server, the name server or the machine's address may come back later than that.
So a daemon that has run before says in its log why it `cannot start yet`, and tries again each second for `--wait-for-machines`.

| The daemon | Waits out | And then exits with |
|---|---|---|
| starts again by itself | any error | 70 |
| is started under a name that the job has had | an address, a name, a store or the job's copy of Regrow that cannot be had yet | 2 |
| is started under any name | a job directory whose file system fails, as with `ENOTCONN`, `EIO` or `ESTALE`, for five minutes | 2 |

A daemon whose name is held by a machine at another address waits, and joins once that one falls silent.
A command that is wrong is refused at once, as is a second daemon on one port. A job directory that is not mounted looks like a wrong path,
so a boot script should wait for the mount.
