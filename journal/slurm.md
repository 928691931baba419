# Starting daemons under Slurm

A job must outlive any node, and Slurm is built to end a job when a node fails. We ran Debian's Slurm 22.05.8 with
`scripts/private-slurm`, broke it, and built on what it did. All of this is from one shared computer, with `SlurmdTimeout=10` and no
cgroups. `tests/e2e/batch/` repeats most of it.

## What Slurm did

The first experiments ran a shell loop under srun, on three nodes.

| Case | What Slurm did |
|---|---|
| A node is killed; `--no-kill` on sbatch and srun | Took it out of the job 26 s later. The other tasks ran on |
| ... on srun only | Sent SIGTERM to everything, and requeued the job |
| ... on sbatch only | Killed the step, and the script went on to its end |
| A node resets its connection to srun; `--no-kill` on both | **srun killed the whole step at once:** "aborting, io error with slurmstepd" |
| A node is dead, but not yet noticed, when the step starts | After 10 s, **srun killed the whole step** |
| The batch host is killed, and stays down | **Left the job RUNNING,** with its step and without its script. It still was 2 minutes later, when we cancelled it |
| The batch host is killed, and is back at once | Requeued the job: "missing from batch node". With a job only seconds old, that took most of a minute |
| A job that has lost a node is given a new time limit | Refused: "the DB index is being set". This Slurm kept no accounts |
| ... is requeued | Gave it its first number of nodes again |
| Another node is back at once | Kept it in the job, with no task on it |
| A step ends after one of its nodes has died | Kept the job COMPLETING on its first node for 60 s |

We had expected that Slurm ends a job whose batch host fails, and that `--no-kill` on both commands is enough. Both were wrong.

## One step, or one for each node

With an srun for each node, no failure could reach another node's daemon. But an srun here has 8 MiB resident and four threads, and forks a second process. For
512 nodes that is 1,024 processes and up to 4 GiB on the batch host (calculated), with as many steps to create through the controller. We did not build it.
One step does as well once each of its ways of ending early is turned off (`cli/src/launch/slurm/allocation.rs`):

- `--no-kill`, `--kill-on-bad-exit=0` and `--wait=0`, since a site may set other defaults. `SLURM_OOM_KILL_STEP=0` is for newer releases, and untested.
- `SLURM_PTY_PORT`. The reset is what a node does that has rebooted, when anything next comes on an old connection. srun's source spares the step only if
  this variable is set, for the sake of `srun --pty`. It is not documented. It now covers only the moment before a daemon has [left srun](#a-node-that-crashes-and-comes-back).
- A roll call: a step of `echo` goes first, and the daemons start only where it answered. Starting the daemons twice would not do, since a daemon's
  second life is a spare's. At one failure in six hours and 300 s to notice, 1.4% of starts would meet a dead node (calculated).
  If Slurm notices the dead node between our asking for the nodes and that step, it refuses the step, and the roll is called again.
  A test met that race once on a loaded machine, before it was handled.
  The roll call also brings each node's `SLURM_TOPOLOGY_ADDR`, which saves parsing a topology in each of its formats.
- Daemons write their own logs. Through srun those would end with the batch host.
- `--cpu-bind=none`, since ranks inherit from their daemon. With `TaskPlugin=task/affinity`, a plain srun bound each task to one CPU, and our ranks were not bound.
- srun reads some dozens of `SLURM_*` variables as options, and sbatch sets several. All are removed, and the job is named by `--jobid`.

What remains is that killing srun ends the step. We accept that: the archive covers it.
Once, on 128 nodes within this computer, a job of a third of a second took two seconds from `regrow run` to its exit. Nothing larger has been tried.

## A node that crashes and comes back

The table above says that a node which is back at once is kept, with no harm. That came from a wrong crash: we killed processes, whose sockets then sent a FIN, and a crashed kernel sends none.
When a node registers without its step, the controller has srun test its connection to that node. One that has been closed is not tested. One that is reset, or silent, makes srun
kill the whole step ("Aborting, io error and missing step"), whatever its options. So any node that rebooted within `SlurmdTimeout` halted the job.
`private-slurm kill` now takes a node's sockets from its processes before it kills them. They stay silent until the reboot, and are then reset when they are next used.

| Option | At 512 to 1,000 nodes | Verdict |
|---|---|---|
| A step for each node | An srun has 8.6 MiB resident (4.1 of its own), four threads and a second process. That is 1,024 to 2,000 processes and 2 to 4 GiB on a node that also has ranks (calculated), and as many steps at each start | Safe, and too heavy. It is used only for nodes that return |
| A step for each rack | 16 to 32 sruns | One reboot would cost a rack, which is all that the job can lose at once |
| Take a lost node out with `scontrol update` | One request for each loss | It races with the reboot, needs the controller at that moment, and gives the node away |
| Kill srun and its helper once the job runs | Nothing | Slurm 22.05 lets such a step run on, but nobody would learn of its end or could signal it |
| Have srun hang up on each node | Nothing, and 512 to 1,000 fewer connections to the batch host | Chosen |

Only the last was built. srun closes its connection to a node once the stdout and stderr of all tasks there have ended. So each task closes both, [before anything else](bugs/slurm-node-reboots-before-its-daemon-is-up.md).
On 64 nodes within this computer, srun then had no connection left. Slurm's newest source (26.11) has the same logic, but only 22.05 was run.

Two tries failed first, because the step's own daemon keeps the task's stderr open for its messages:

- Closing both in the task ended only stdout.
- `--error=none` and `--error=/dev/null` still send stderr to srun, which throws it away.

Only a name with a task's or node's number in it is opened on the node. One in the job directory would fail the whole step if one node lacked that directory, so it is in `/dev/shm`,
and is deleted at once. Slurm's own messages from the nodes are lost with it.

The launcher used to end daemons through srun's stdin, which goes with the connection. Now `--disable-status` has srun pass on SIGINT.

With `ReturnToService` at 0 or 1, Slurm takes a node that has rebooted out of the job. With 2 it keeps it, and the launcher starts a spare there in a step of its own. It does not ask Slurm which nodes are back, since
`PrivateData` may hide that. It tries each lost node after 5 s, and then after a quarter of the time that the node has been away: about 55 tries in three weeks for one that is gone for good.

## Deputies

A job without its batch host went on computing, as it should. But it would then have held its nodes until the time limit, and at the limit nobody
would have got the signal. One choice was to stop and requeue at once. That puts 512 nodes back in the queue for the loss of one, which is
what Regrow is there to avoid. So four nodes run a deputy, in a step of their own. Each asks `squeue` once a minute, and the first that Slurm
still counts takes over. Slurm's list of nodes is the election, so there is none of ours.

## The time limit

At the limit, on `scancel` and on preemption, Slurm sends SIGTERM to every process of the job, ranks included. No archive can be made of
ranks that are dying, so SIGTERM keeps its meaning: end now. The stop has to come earlier, from `--signal=B:USR1`. The trap is in the batch script
and not in `regrow run`, because the script has to tell that stop, after which it requeues, from a user's, after which it must not.

## What still ends a job

| Case | Is there a way? |
|---|---|
| The batch host is shut down in order | None is known. Slurm ends the allocation when it hears that the script has ended. A script that ignores SIGTERM is killed next, which Slurm hears too. The process that tells it is root's |
| It reboots before Slurm has noticed | None is known. The controller requeues the job as the node registers without the script, whatever `--no-kill` says. Taking the node out first races with the reboot |
| An allocation that has lent k nodes is cancelled | Slurm signals its ranks and daemons together, so there is no time to drain. Its nodes would have to count as one rack, on top of their own |
| A requeue before the first archive | Yes, but it is Regrow's to build: changes to files would have to be recorded from the start, and a resume able to begin there. There was no time. The first archive is begun after a minute |

Running the script on a node of its own does not help: that node can fail too. An allocation from `salloc --no-shell` has no batch host, but cannot be requeued, and was not tried.
`batch::requeueing` has expected failures for all but the reboot, whose requeue it demands.

## Knowing of `--no-kill`

Two jobs, with it and without, had the same environment and the same `scontrol show job -d`. So Regrow looks where the option can have been written. Without
accounting, this release does not show sbatch's command line, and there the warning admits its doubt. A needless warning costs a line, and a missing one costs the job.

## ssh

The launcher passed its first tests with a real sshd, which runs in a second network namespace: quoting, environment, a refused key, an absent host, the death of
every ssh, and an interrupt with no quorum. Before those we added `BatchMode` and a limit on connecting, and turned off terminals, whatever the user's configuration says.

## The rules, as built

| What happens | What follows |
|---|---|
| The node has rebooted before then | The job goes on. With `ReturnToService=2` Slurm leaves the node in the allocation, and it [becomes a spare](../docs/slurm.md#more-nodes). With 0 or 1 Slurm takes it out |
| The node failed in the middle of changing a file | The job [watches that file](../docs/files.md#calls-of-a-lost-machine) until `scontrol show node` has a later `BootTime` and `SlurmdStartTime`, even if the node has left the allocation. A site that hides its nodes gives no such proof |
| A node is shut down, and the program or its script has a handler of SIGTERM | That counts as the failure of the node, and the handler never runs |
| You send SIGTERM to a rank alone, or to a wrapper around it | Its handler runs 2 s later, unless that is [there to report crashes](../docs/halts.md#ends-that-are-not-halts). If the job would then end with 0 it halts, since the program may not be done |
| Only `regrow run` cannot reach the daemons | It waits for as long as the job directory shows that the job is running, or is out of its reach too |

Up to k-1 nodes whose daemons cannot start are left out at the start. A start or a resume warns if the chance to run out of spares is over 10%.
A request for a borrowed node has the job's partition, account, QOS, constraint and reservation, and is withdrawn when the job ends.
Lent nodes are drained 10 minutes before their own time limit, or after three quarters of a short one. If their own batch host fails, their allocation lasts until it is cancelled.

Regrow looks for `--no-kill` in the batch script, in `SBATCH_NO_KILL`, and on the command line of `salloc` or `sbatch`. From Slurm 26.11, `--distribution=arbitrary` cancels it, and draws a warning too.

The loss of the batch host ends the allocation in three cases:

- The node is back before Slurm has noticed. Slurm requeues the job.
- The node is shut down while it can still reach Slurm. The script's trap for SIGTERM requeues the job, so use a plain `scancel` to end it.
- The node wakes after a standby launcher has taken over. Slurm kills the old script there, and takes that for the job's failure. So the standby launcher has
  submitted a job of one task, `regrow-requeue`, which waits for such a failure and requeues the job without that node. It has to start within Slurm's `MinJobAge`.

With `enable_stepmgr` the batch host also manages the steps. After its loss, nodes can probably only be borrowed, and the standby launcher does not wait for steps that it cannot list. That has not been run.

Ranks have these variables. `PMI_PORT` is set too, so that a real MPICH fails if one is loaded by mistake.

| Value | Regrow | As MPICH's launcher | As srun |
|---|---|---|---|
| Its rank | `REGROW_RANK` | `PMI_RANK` | `SLURM_PROCID` |
| The number of ranks | `REGROW_SIZE` | `PMI_SIZE` | `SLURM_NTASKS`, `SLURM_NPROCS`, `SLURM_STEP_NUM_TASKS` |
| Its place on its node | `REGROW_LOCAL_RANK` | `MPI_LOCALRANKID` | `SLURM_LOCALID` |
| The ranks on its node | `REGROW_LOCAL_SIZE` | `MPI_LOCALNRANKS` | `SLURM_GTIDS`, as a list |
| Its node | | | `SLURM_NODEID`, `SLURMD_NODENAME` |
| The nodes with ranks | | | `SLURM_NNODES`, `SLURM_TASKS_PER_NODE`, `SLURM_STEP_NUM_NODES`, `SLURM_STEP_NODELIST`, `SLURM_STEP_TASKS_PER_NODE` |
