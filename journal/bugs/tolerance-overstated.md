# Tolerance was claimed that did not exist

## How it showed

An independent review of commit 7481b8d found it.
With `sh -c './model | cat'`, `can_lose` was 2, and the loss of one machine halted the job. With racks of 5, 1 and 1 machines, nothing said that the job could not lose the large one.

## Cause

`can_lose` came from the roster alone. The check of racks only counted them.

## Fix

`regrow status` and `top` give 0 while any rank's daemon reports that its latest capture could not be restored elsewhere, as does that daemon's metric. The report no longer lapses during a capture.
`init`, `run`, `resume` and `doctor` warn of a rack without which fewer than k machines would be left.

## Cost

None. The figure is as old as the rank's latest capture. The events of a repair or a drain still give the figure for replicas alone.

## Test

`kill::a_job_can_lose_no_machine_while_a_rank_cannot_be_restored`, and `a_rack_that_is_too_large_to_lose_is_warned_of` in `crates/cli/tests/command`.
An independent review sampled `can_lose` under `system`, `popen` and wrappers with `flock` and `tee`, and then took a machine away. It was 0 only where that halted the job.
