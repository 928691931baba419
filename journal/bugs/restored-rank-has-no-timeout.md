# A restored rank runs past its `timeout`

## How it showed

The known issues admitted it. After a failure under `timeout 1h ./model`, the model ran on past the hour, and the job exited with 0.

## Cause

The processes that wait for a rank are restored only as it exits, so nothing acts on their timers.

## Options

| Option | Verdict |
|---|---|
| Restore those processes with the rank, as its parents | The real fix. The restored rank is the daemon's child, and every rule for a lost script rests on that. Not built |
| Read the arguments of `timeout`, and send its signal | Mends one program, and its restored image would not know that it had fired, so the code would be wrong |
| Halt when the timer expires | Every resume from a later archive would halt again |
| **Leave a doubt when it expires** | Chosen |

## Fix

Each such process publishes its first timer as it is captured (`script/alarm.rs`). A rank that has lost its script compares that with the job's time, which leaves out stops, at each capture and as it exits.

## Cost

A job that outlasts such a limit after a restart or a resume exits with 1.

## Test

`companions::a_job_does_not_succeed_if_a_restored_rank_has_run_past_a_timer_of_its_wrapper`. `known_issue_a_time_limit_around_the_program_outlives_a_failure` is still expected to fail.
