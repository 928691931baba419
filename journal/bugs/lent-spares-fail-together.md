# Lent spares failed together, and a drain confirmed the batch host

An independent review found both in the manual and the code. At its time limit, an allocation that had lent k spares took them all at once, which could halt the job.
And `regrow drain` said that the batch host could be switched off, though to shut that down ends the allocation.

`regrow join` now follows its time limit, and drains its nodes before that. The launcher notes its node in the job directory, and a drain refuses that one unless it is forced.

**Still open:** a cancelled allocation gives its daemons no time. When the batch host reboots or is shut down, or a node reboots before its daemon has left `srun`, [Slurm itself ends the step or the job](../slurm.md). Nothing new was tried for those.

The test is `batch::failures::lent_nodes_are_drained_before_their_time_is_up_and_the_batch_host_is_not`.
