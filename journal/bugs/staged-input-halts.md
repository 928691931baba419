# An input on every node's disk halted a Fortran model

## How it showed

Found by an independent test of models. The same input was on each node's own disk, open through a default Fortran unit. One lost machine halted the job.

## Cause

Another computer's copy was accepted only for a file that was open for reading alone.

## Fix

It is accepted like any other copy of an input, by its contents and with no claim of a write, if the old computer's list also shows that the job has not changed that name.

## Test

`tests/cases/check build models/staged-input-halts`, and `odd_files::an_input_on_every_computers_disk`, in which a file that was written still halts the job.
