# A job that had finished with a doubt was resumed

## How it showed

An independent test of the operator's tools found it. `resume --check` gave 0, and `resume` set the result aside.

## Cause

A doubt makes the job's code 1, and the resume asked for 0.

## Fix

A job has finished if all its ranks have exited with 0. To go back to before a doubt, the user names the archive with `--archive`.

## Test

`tests/cases/check build operator/finished-with-a-doubt-is-resumed`.
