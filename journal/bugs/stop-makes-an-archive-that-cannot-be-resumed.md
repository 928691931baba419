# A stop made an archive that could not be resumed

## How it showed

An independent test of files found it. One rank was captured with an input open, and another replaced that before its own capture. The stop gave 75, and every resume halted.

## Cause

A capture keeps an open file only if that is gone already, and undo records begin at the cut. So neither had it.

## Fix

Before it writes a rank's part of any archive, the daemon looks for each file that the capture found. If one is gone and no record brings it back, the attempt is given up. In the next, that rank captures 1.5 s after the others, since a program may replace the file in every step. The seventh such failure refuses the stop.

## Test

`tests/cases/check build files/stop-makes-an-archive-that-cannot-be-resumed`. `copied_jobs::a_job_that_replaces_an_open_file_in_every_round_goes_on_after_a_stop`.
