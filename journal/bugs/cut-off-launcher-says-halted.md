# A launcher that was cut off said that the job had halted

An independent test of the operator's tools cut off a launcher over ssh. After `--wait-for-machines` it exited with 70, while the job ran on and `regrow status` beside it knew that.

## Cause

A console heeded the signs of life in the job directory only if `SLURM_JOB_ID` was set.

## Fix

Every console now waits while the job directory shows signs of life. It still gives up if its directory shows none, as a copy does.

At first every console also waited while that directory was out of reach. An independent test deleted the directory of a job whose machines were all silent, and its launcher waited for ever.
A directory that is unmounted looks just the same, so only a console under Slurm waits then, as before (`a_console_gives_up_on_silent_machines_whose_job_directory_is_gone`).

## Test

`faults::network::a_launcher_that_is_cut_off_stays_while_the_job_shows_signs_of_life_and_gives_the_jobs_code`.
Two earlier tests demand that a launcher which gives up leaves its daemons running. They now also hide the signs of life from it, and demand the same.
