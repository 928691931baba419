# One hung store stopped a recovery or the whole job

## How it showed

An independent review of commit 7481b8d found it.
With one store hung, a rank that was placed on its machine was never restored. With archives, that machine's ranks took no checkpoint for four hours, so the job stood still.
A checkpoint whose tail had been spilled to that store waited for ever. Nothing was reported.

## Cause

Every fetch landed on the machine's own store, and fell back to memory only on an error. Reads for a deposit or an archive had no deadline, and neither had a start.
A recovery gave up only when no fetch was open, which never happened if each failed slowly.

## Fix

Such calls are made on a thread that can be left behind (`vault/src/patience.rs`). A fetch whose store makes no progress for 20 s is made again in memory, and later ones go there at once.
A read that times out counts as a read error. Past its deadline, a recovery tries each vault once more and then halts. A start is reported after a minute, and is tried on
another machine after 15 (`node/src/rank_process/slow_start.rs`). So is a rank whose part of an archive gives no bytes for that long.

At first this made a job on one machine halt when one read for a checkpoint took 15 s, where it used to wait. Such a job now waits for as long as `--wait-for-machines`.
The deadline was also for sixteen reads together, so a store that was only slow had every archive given up. It is now for each read.

## Cost

A thread is started for each read from the store. What that costs was not measured. A job directory that hangs for over 15 minutes during a restore now costs a restart, and in the end halts the job.

## Test

`a_rank_is_restored_on_a_spare_whose_store_hangs` and `archives_and_checkpoints_go_on_while_a_store_hangs` in `faults::hangs`; `a_deposit_whose_read_never_returns_fails_and_says_so`;
`fetches_that_all_fail_slowly_halt_the_job_although_one_is_always_open`; `a_start_that_never_ends_is_reported_and_then_given_up`;
`an_archive_in_a_job_directory_that_hangs_is_given_up`; `a_rank_moves_if_its_own_checkpoint_cannot_read_what_it_has_spilled`, `a_rank_waits_for_its_hung_store_if_there_is_no_other_machine` and `a_store_that_is_slow_but_answers_does_not_spoil_an_archive`.
An independent review hung all stores at once under a spilled log and during a restore, one store during a resume, and the reads of a job's only store, which showed the halt. It also slowed a store down under an archive.

## A needless wait

The promise check's `hung-stores` once [missed its limit](../promise-checks.md) on a very busy computer, after a recovery of 20.5 s. Those 20 s tell a hung store from a slow one, so that a large checkpoint is not put in memory without need.
For a small one they were needless. A checkpoint of up to 32 MiB now goes to memory once one call to the store has taken 3 s. Larger ones wait as before, and so does a spare for a hung copy of its own, for 10 s.

The wait was not the whole cause. At the 750 deliveries a second of that run, 60 s give 45,000 with no recovery at all, and in earlier runs side by side the rate was the same with no hung store. So the scenario can still miss its limit at such a load.

It costs up to 32 MiB for each rank that is restored on a store which stalls for 3 s. `a_step_that_is_allowed_less_is_given_up_before_the_patience_ends` tests the shorter limit. No test bounds the time of the recovery, which depends on the load.

An independent tester made every call to every store take 4 s, and then killed a rank, killed two machines, or stopped and resumed the job. Each gave the right answer. The recoveries took 48 s, and 158 s without this change.
