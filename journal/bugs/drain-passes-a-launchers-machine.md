# `drain` said that a launcher's machine could be switched off

## How it showed

Found by an independent test of the operator's tools. After code 0, an orderly shutdown ended or halted the job. That was so for the host of a launcher over ssh, the batch host of lent nodes, and a batch host that had been drained by force.

## Cause

A shutdown sends a launcher SIGTERM, and it ends its daemons. `drain` knew only of the job's own batch host, and only while that had a daemon.

## Fix

Each launcher notes its machine, and `drain` refuses that machine without `--force`. A lender's is accepted once all that it has lent are drained too. It is not asked whether the launcher still lives, since a wrong guess would end the job.

## Test

`ssh::the_job_outlives_a_machine_and_the_launcher` and `batch::failures::lent_nodes_are_drained_before_their_time_is_up_and_the_batch_host_is_not`.
