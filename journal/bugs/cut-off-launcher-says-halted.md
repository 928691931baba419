# A launcher that was cut off said that the job had halted

An independent test of the operator's tools cut off a launcher over ssh. After `--wait-for-machines` it exited with 70, while the job ran on and `regrow status` beside it knew that.

## Cause

A console heeded the signs of life in the job directory only if `SLURM_JOB_ID` was set.

## Fix

That condition is gone. Every console waits while the job directory shows signs of life, or is out of reach too. It still gives up if its directory shows none, as a copy does.

## Cost

A console whose job directory has been deleted, and whose machines are all silent, waits until it is interrupted. It did so under Slurm already.

## Test

`faults::network::a_launcher_that_is_cut_off_stays_while_the_job_shows_signs_of_life_and_gives_the_jobs_code`.
Two earlier tests demand that a launcher which gives up leaves its daemons running. They now also hide the signs of life from it, and demand the same.
