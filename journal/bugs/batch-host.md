# A job ended with its batch host, or kept its nodes without it

## How it showed

An independent review of commit 7481b8d found it.
Under Slurm the job ended as FAILED, and was not requeued, if the batch host was shut down in order, or woke after a deputy had taken over.
A job that lost its quorum while a deputy looked after it kept its allocation until the time limit.

## Cause

Slurm ends the allocation when it hears that the batch script has ended. In a shutdown SIGTERM ends the script, and has srun kill the daemons' step. On a node that wakes, Slurm itself
kills the script. The deputy cancelled only a job whose end was committed, which takes a quorum.

## Fix

- The batch script traps SIGTERM, and requeues the job if Slurm still shows it as running. After `scancel`, a preemption or the time limit it does not.
  A node that can no longer ask Slurm cannot report the script's end either, and counts as crashed.
- As it takes over, a deputy submits a job of one task that depends on the failure of this one, and requeues it. A requeue keeps all the job's options, which a second `sbatch` would not.
  It excludes the old batch host, whose slurmd refused the job as "already running", so that Slurm held it. That job does nothing after `scancel`, or if the job has been requeued since.
- A deputy also gives the nodes back if no daemon answers, and most of the nodes that Slurm still counts have left a farewell. Slurm's list of steps is no help, since
  it shows a step as running for as long as one of its nodes is dead.

The script also wakes a launcher that was paused before it waits for that, and requeues a job whose launcher was killed before any daemon had started.

## Cost

In both cases the whole job waits in the queue, and goes on from its newest archive: nothing that a user can do keeps Slurm from ending it. SIGTERM to the script alone now requeues the job.
The small job must start before Slurm forgets the failed one, which is five minutes by default. If a site refuses it, the deputy says so. Older copies of the script lack the trap.

## Test

`batch::requeueing::the_script_requeues_a_job_whose_batch_host_is_shut_down`, `batch::requeueing::a_job_is_requeued_if_its_batch_host_wakes_after_a_deputy_has_taken_over`
and `batch::failures::without_its_batch_host_a_job_that_loses_its_quorum_gives_its_nodes_back_too`.
An independent review saw the first of these, and the two tests of a paused and a killed launcher, fail with the old script.
