# The log of `tee` lost lines with no failure

## How it showed

An independent test of wrappers compared `exec > >(tee log)` with MPICH. The rank wrote over what the wrapper printed while it ran. What a static program printed afterwards was missing, and so was the output of a program that the rank became by `exec`. The job exited with 0.

## Cause

Regrow ends that `tee` and does its work (`script/tee.rs`). The script appended to the log, and the rank wrote at an offset of its own. Only processes with the library copied their writes.

## Fix

The rank appends too if any process above it has the log. A tracer copies its program's writes. Where nothing can copy them, there is a doubt before the program prints.

To leave `tee` running as a companion would mend all three. But a companion that appends raises a fence, so `tee -a` would make every failure halt the job. A relay for each unwatched program would let the script's next line overtake that program's last.

A second independent test found two more wrong logs. The log got a whole buffer before the console did, so what a signal had cut short was logged twice. It now gets what the call has returned. And a tracer let its program close the log's descriptor, as Python's `subprocess` does. It now refuses the same calls as the library.

## Cost

Under such a wrapper the log is written as with `tee -a`. An unwatched program that has the log's pipe leaves a doubt even if it prints nothing. An independent test found that this failed jobs with a silent, trusted tool, so such a one is now traced.

## Still open

The lines of an unwatched program, and of one that the rank becomes (`known_issue_the_log_of_tee_has_what_an_unwatched_program_prints`).

## Test

`the_log_of_tee_has_what_the_wrapper_prints_while_the_program_runs` and the tests after it, in `companions`.
