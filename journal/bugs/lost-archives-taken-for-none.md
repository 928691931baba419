# Lost archives were taken for none

An independent tester deleted `JOB/archives` after a power cut in the first leg. `regrow resume --check` said that the job had no archive, with the code 1
that tells a batch script to start afresh, and did not say to bring them back.

Only a daemon's farewell, or a later leg, recorded that there had been an archive. Now the first archive leaves the empty file `JOB/was-archived` before it is
confirmed, and a resume that finds that and no archive refuses. This costs one file, and two syncs in a job's life.

The test is `archives_that_are_gone_after_a_power_cut_are_not_taken_for_none`.
