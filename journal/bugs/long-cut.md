# A machine that was cut off for long never came back

## How it showed

An independent review of commit 7481b8d found it.
A machine was cut off for longer than `--wait-for-machines`. Its daemon exited and logged that no rank could be recovered, while the job went on without it.

## Cause

A daemon without a quorum cannot tell from the network whether the job has halted or gone on, and it assumed the first.

## Fix

It now looks in the job directory first. If the history says that it was declared lost, and nobody has left a farewell since, it starts again as a spare, and looks again after each further wait.
So it does if the directory hangs. While there is no console to keep the history, rank 0's machine adds to it after each loss.

An independent review found that such a daemon stayed for ever if the job then died without a farewell, as in a power cut. It answered `regrow resume`, which refused because the job was "still running".
So once a machine has been lost, rank 0's machine changes the file `sign-of-life` eight times in each `--wait-for-machines`. A daemon that has waited in vain to join leaves unless that has changed meanwhile.

**Still open** with a copy of the job directory, or with a file server that gives errors. Such a machine knows no more than the last survivor of a job that has halted, which must leave no process behind.

## Cost

If the whole job later dies without a farewell, that daemon stays for up to twice `--wait-for-machines`, and keeps a resume waiting as any survivor does. The job directory has one more small file.

## Test

`faults::returning::a_machine_returns_after_a_cut_that_is_longer_than_the_job_would_have_waited` and the next two. `and_with_its_own_copy_of_the_job_directory` is expected to fail.
A second review read the sign of life against a hung or full directory, a move of rank 0 and calendars that differ. At worst the machine that is cut off leaves, and the job has a spare fewer.
