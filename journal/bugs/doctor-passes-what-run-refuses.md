# `doctor` passed jobs that `run` refused, and a refused `run` left its directory

An independent test of the operator's tools found that `doctor` gave 0 for a store that another job used, a store in the new job directory, and a script whose interpreter was missing.
`run` gave 2, 2 and 70. It left a job directory behind, so the same command was refused again once the cause was gone.

## Cause

`run` had no such checks either. Its daemons or ranks met the faults.

## Fix

Both commands call `checks::new_job` and `checks::interpreters`. Each examiner tries its store with the code with which a daemon claims it.
At first `run` tried the stores on its own computer too. That refused a job under Slurm which may start without a few nodes, so it leaves them to its daemons.
An interpreter is not demanded of a login node that runs no rank.

A `run` or `init` that is refused after it has made the job directory removes it. It stays if a rank may have run, since a batch script would then start again over the program's files, or if the refusal names a log in it.

## Test

`doctor::what_run_refuses_is_fatal`, and `a_refused_run_leaves_no_job_directory` in `crates/cli/tests/command`.
