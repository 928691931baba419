# A standby launcher requeued a script that started afresh

Found by an independent test of the operator's tools. A plain `mpiexec` script had `regrow resume` in a comment. After its batch host had failed, it was stopped and requeued, and the model emptied the stopped job's output.

The script is now split into words as by a shell, and comments and what is printed do not count. No reading of a script is certain, so the job must also have a name that its user chose, or have been resumed before.
A script that only runs such a job again is refused, since its directory is taken.

The test is `a_script_that_only_mentions_a_resume_cannot_resume` in `regrow-cli`.
