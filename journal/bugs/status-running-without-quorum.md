# `status` said `running` after most machines had died

An independent test of the operator's tools killed five of seven machines, with every rank. For the whole of `--wait-for-machines`, `status` called the job and each rank `running`.

The state came from the last roster that was decided, and without a quorum no loss can be decided. A survey now calls such a job `recovering`, and the table calls a rank on a silent machine `unknown`.

`kill::status_calls_neither_the_job_nor_a_dead_rank_running_once_the_quorum_is_lost` shows it.
