# A first launcher that was killed as it started failed the batch job

## How it showed

Who found it was not recorded.
Only `regrow run` was killed, while the first leg started. The batch script requeued the job, and then ended with 2.

## Cause

The script requeued any job that was still starting. A first leg has no archive to go on from, and the script does not start again over a job directory, since the program may have run.

## Fix

In a first leg the script requeues only if no daemon has left its mark in `started`. It puts a file with a sentence of its own in the place of that directory, so that no daemon can found the job, and the next attempt removes a job directory that has such a file.
If a daemon has come, srun outlives the launcher and brings the others, so the script attaches.

## Cost

Older copies of the script lack this.

## Test

`batch::a_first_leg_whose_launcher_was_killed_before_any_daemon_had_started_is_started_again` and the next. Under a real Slurm the launcher was killed once it had described the job, as it ran srun, and after the first mark.

An independent tester found that the script at first took any file called `started` for its mark, and so deleted a directory of the user's that had the job's name and such a file. It now compares what the file says
(`the_script_removes_no_directory_of_the_users_that_has_the_jobs_name`). That tester ran the script without Slurm.
A second killed the first launcher under a real Slurm as it ran srun. The job was requeued, its marked directory was removed, and it finished.
