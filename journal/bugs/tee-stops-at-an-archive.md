# The log of `tee` ended at the first archive

## How it showed

An independent review of commit 7481b8d and an independent check of the promises both found it.
With `./model | tee log` and no failure, the log ended at the first change to a file after an archive or a resume, and the job exited with 0. A pipe
from `popen` stopped being recorded at the same point, so a later failure halted the job.

## Cause

The thread that keeps what a file held at the archive has a table of descriptors of its own. It closes its descriptors 0, 1 and so on through the C
library, and `route` took those for the program's.

## Fix

`route` leaves every call of that thread alone.

## Cost

One load from memory for each diverted call. It was not measured.

## Test

`loose_ends::tee_goes_on_logging_after_an_archive` and `loose_ends::a_pipe_from_a_child_is_still_recorded_after_an_archive`.

An independent review tried `2>&1 | tee -a` with a child's output, archives, a kill and a resume.
