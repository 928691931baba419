# A node that rebooted before its daemon was up ended the job under Slurm

## How it showed

An independent review found it in the journal, which admitted it. One node's task hung before its daemon was up, as on a slow file server, and the job started without it. When that node rebooted, srun killed every daemon.

## Cause

A task [left srun](../slurm.md#a-node-that-crashes-and-comes-back) only once its daemon was up, so that it could still say why it could not start.

## Fix

The task's shell closes stdout and stderr before it does anything else. srun still hears of a task's exit, on another connection, and prints its node and code. The launcher then takes the reason from that node's log. A task that cannot write its log has a code of its own.

What remains is Slurm's: the time from its connection to the node until it runs the shell, which includes a site's `TaskProlog`.

## Test

`batch::failures::the_job_outlives_a_node_that_reboots_before_its_daemon_is_up`, which fails without the fix. `batch::launching::mistakes_are_explained` checks the reasons.
