# A launcher that was cut off ended a healthy job

## How it showed

Only `regrow run` could not reach the daemons' ports, for `--wait-for-machines`. It ended them all, and advised trying `regrow attach`.

## Cause

The launcher ended its daemons, and deleted their store, however it had concluded that the job was over.

## Fix

After a guess from silence alone it leaves the daemons and the store, as if it had been killed. Daemons with no quorum halt by themselves. Those on its own machine that are stopped are still ended, and so is each `ssh`.

## Cost

Daemons that are paused on other machines stay until they wake. A default store is then left behind. A batch script that exits on code 70 still ends its allocation.

## Test

`faults::network::a_launcher_that_is_cut_off_leaves_the_job_running`. An independent review added `ssh::a_launcher_that_is_cut_off_leaves_the_daemons_though_it_ends_their_logins`. It has not been tried under srun.
